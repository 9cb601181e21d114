//! Takes a console from its hello to a session, by way of a wait for its title.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::refusal::Refusal;

use super::{Entry, SessionTable, address_of};
use crate::base::blocks::Blocks;
use crate::base::moment::Moment;
use crate::base::places::{CONNECTIONS_PER_IDENTITY, Place};
use crate::base::tuning::PUBLISHERS_PLACES;
use crate::links::DownloadId;
use crate::sessions::admission::{awaits_quorum_read, in_service, inside, released, standing};
use crate::sessions::connections::{Connections, SessionId};
use crate::sessions::identity::Identity;
use crate::sessions::key_slots::lead_of;
use crate::sessions::keyring::keyring;
use crate::sessions::session::{Context, Session};
use crate::sessions::waiter::{Rest, Waiter};

impl SessionTable {
    /// Where a console at this address had better shake hands, if not here.
    pub fn home_edge(&self, address: IpAddr) -> Option<SocketAddr> {
        let home = self.fleet_view.links.better_edge(address, &self.fleet_view.loads)?;
        self.edges[usize::from(address.is_ipv6())].get(&home).copied()
    }

    pub(super) fn follow_edges(&mut self, catalogue: &Catalogue) {
        let families = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
        for (known, family) in self.edges.iter_mut().zip(families) {
            let edges = catalogue.edges_on(catalogue.stack_of(family));
            if known != edges {
                known.clone_from(edges);
            }
        }
    }

    /// Offers a console its title, or has it wait for that.
    pub(super) fn admit(
        &mut self,
        moment: Moment<'_>,
        (session_id, identity): (SessionId, Identity),
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Result<(), Refusal> {
        inside(moment, &identity, address_of(session_id, connections))?;
        let shared = &*self.shared;
        let from = connections.address(session_id);
        let room = (&shared.stats.connections, self.most_places(moment, &identity, from));
        match self.title_for(moment, &identity, blocks, connections) {
            Ok(title) => {
                let place =
                    shared.places.take(&identity.console, room).ok_or(Refusal::Overloaded)?;
                self.begin_session(moment, (session_id, identity, place), title, connections);
                Ok(())
            }
            Err(reason @ (Refusal::UnknownTitle | Refusal::NotReleased)) => {
                let is_due = awaits_quorum_read(moment, &identity, connections);
                let if_full = if is_due { Refusal::Overloaded } else { reason };
                let place = shared.places.take(&identity.console, room).ok_or(if_full)?;
                let links = &self.fleet_view.links;
                let link = links.map.link(links.link_of(address_of(session_id, connections)));
                // One that was sent back to wait has not failed.
                if let Some(title) = moment.catalogue.titles.get(&identity.name) {
                    let id = DownloadId::new(&identity.console, title.id());
                    shared.stats.outcome_counter().begin(moment.now, id);
                }
                let waiter = Waiter::new(identity, place, &link.name, shared);
                self.entries[session_id] = Some(Entry::Waiting(Box::new(waiter), Rest::default()));
                self.review(moment, session_id, blocks, connections)
            }
            Err(reason) => Err(reason),
        }
    }

    /// With how many places taken the edge refuses this caller. Relays and publishers never queue behind consoles.
    fn most_places(&self, moment: Moment<'_>, who: &Identity, from: Option<SocketAddr>) -> u64 {
        let most = self.shared.most_connections();
        if who.is_relay() {
            // The map has only so many, and each may have only a few connections.
            u64::MAX
        } else if who.is_early() {
            let relays = moment.catalogue.network.as_ref().map_or(0, |map| map.relays().len());
            most.saturating_add(PUBLISHERS_PLACES + (relays * CONNECTIONS_PER_IDENTITY) as u64)
        } else {
            let kept =
                from.map_or(0, |from| self.shared.waiting_list().kept_from(moment.now, from));
            most.saturating_sub(kept)
        }
    }

    pub(super) fn end_wait(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Result<(), Refusal> {
        let Some(Entry::Waiting(waiter, _)) = &self.entries[session_id] else { return Ok(()) };
        in_service(moment, &self.fleet_view, connections)?;
        inside(moment, &waiter.identity, address_of(session_id, connections))?;
        let title = self.title_for(moment, &waiter.identity, blocks, connections)?;
        if let Some(Entry::Waiting(waiter, _)) = self.entries[session_id].take() {
            let (identity, place) = waiter.end(&self.shared);
            self.begin_session(moment, (session_id, identity, place), title, connections);
        }
        Ok(())
    }

    /// A console's title, if it may have that now and from this edge.
    pub(super) fn title_for<'a>(
        &self,
        moment: Moment<'a>,
        identity: &Identity,
        blocks: &mut dyn Blocks,
        connections: &dyn Connections,
    ) -> Result<&'a Arc<Title>, Refusal> {
        let title = standing(moment, &self.fleet_view, identity)?;
        released(title, identity, connections.time_of_day().earliest)?;
        if awaits_quorum_read(moment, identity, connections) {
            return Err(Refusal::NotReleased);
        }
        if self.fleet_view.sources.contains_key(&title.id()) && blocks.holds(&title.copy()) {
            Ok(title)
        } else if self.shared.stats.faults.is_lost(&identity.name) {
            Err(Refusal::Lost)
        } else {
            Err(Refusal::Filling)
        }
    }

    pub(super) fn begin_session(
        &mut self,
        moment: Moment<'_>,
        (session_id, identity, place): (SessionId, Identity, Arc<Place>),
        title: &Arc<Title>,
        connections: &mut dyn Connections,
    ) {
        let lineage = identity.lineage(moment.catalogue, connections.time_of_day());
        let session = Session::new(
            (identity, place, address_of(session_id, connections)),
            (keyring(&mut self.keyrings, title).clone(), lead_of(session_id)),
            lineage,
            Context {
                moment,
                shared: &self.shared,
                fleet_view: &self.fleet_view,
                strain: self.strain,
                time: connections.time_of_day(),
                sealing_keys: &self.sealing_keys,
            },
            &mut |offer| connections.tell(session_id, &offer),
        );
        self.entries[session_id] = Some(Entry::Admitted(Box::new(session)));
    }
}
