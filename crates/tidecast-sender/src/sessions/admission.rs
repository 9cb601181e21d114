//! Whether a console may be served a title now.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use tidecast_wire::time::Time;

use tidecast_wire::catalogue::Title;
use tidecast_wire::refusal::Refusal;

use super::connections::Connections;
use super::identity::Identity;
use crate::base::moment::Moment;
use crate::channels::fitness::Fit;
use crate::channels::shared::FleetView;

/// Whether the edge takes new consoles.
pub(crate) fn takes_newcomers(
    moment: Moment<'_>,
    fleet_view: &FleetView,
    connections: &dyn Connections,
) -> Result<(), Refusal> {
    match fleet_view.fitness {
        Fit::Fully => in_service(moment, fleet_view, connections),
        Fit::ForItsOwn | Fit::No => Err(Refusal::Draining),
    }
}

/// Whether it serves the consoles that it has, and the holders of passes.
pub(super) fn in_service(
    moment: Moment<'_>,
    fleet_view: &FleetView,
    connections: &dyn Connections,
) -> Result<(), Refusal> {
    keeps_members(moment, fleet_view)?;
    if may_be_stale(fleet_view, connections) { Err(Refusal::NoQuorum) } else { Ok(()) }
}

/// Whether the edge may have missed a withdrawal or a revocation. It then sends no unicast, and keeps
/// only the members of its channels, whose keys end by themselves.
pub(super) fn may_be_stale(fleet_view: &FleetView, connections: &dyn Connections) -> bool {
    !fleet_view.in_touch || !connections.is_current()
}

pub(super) fn keeps_members(moment: Moment<'_>, fleet_view: &FleetView) -> Result<(), Refusal> {
    if fleet_view.draining || fleet_view.fitness == Fit::No {
        Err(Refusal::Draining)
    } else if !fleet_view.keeps_members || moment.lease().is_none() {
        Err(Refusal::NoQuorum)
    } else {
        Ok(())
    }
}

/// The title, if this console may be served it now. Nothing hands out a key without this.
pub(super) fn standing<'a>(
    moment: Moment<'a>,
    fleet_view: &FleetView,
    Identity { console, name, .. }: &Identity,
) -> Result<&'a Arc<Title>, Refusal> {
    if moment.catalogue.revoked.contains(console) {
        return Err(Refusal::Revoked);
    }
    keeps_members(moment, fleet_view)?;
    let title = moment.catalogue.titles.get(name).ok_or(Refusal::UnknownTitle)?;
    if title.withdrawn { Err(Refusal::Withdrawn) } else { Ok(title) }
}

/// Whether the map lets this console be served at its address. Relays and publishers may be anywhere.
pub(super) fn inside(
    moment: Moment<'_>,
    identity: &Identity,
    address: IpAddr,
) -> Result<(), Refusal> {
    let map = moment.catalogue.network.as_ref();
    if identity.is_early() || !map.is_some_and(|map| map.refuses(address)) {
        Ok(())
    } else if moment.catalogue.revoked.contains(&identity.console) {
        // An outsider would turn to its mirror.
        Err(Refusal::Revoked)
    } else {
        Err(Refusal::Outsider)
    }
}

/// Whether a title's release time has come, by the fleet's wall clock in seconds since 1970.
/// A relay or a publisher need not wait for it.
pub(super) fn released(title: &Title, identity: &Identity, wall_clock: u64) -> Result<(), Refusal> {
    if title.release_at.is_some_and(|at| wall_clock < at) && !identity.is_early() {
        Err(Refusal::NotReleased)
    } else {
        Ok(())
    }
}

/// Whether a release or a move that concerns this console has come due since the edge last asked a majority. It may
/// have been called off at the last moment, so the console gets neither answer until the edge has asked again.
pub(super) fn awaits_quorum_read(
    moment: Moment<'_>,
    identity: &Identity,
    connections: &dyn Connections,
) -> bool {
    let (known, now) = (connections.complete_until(), connections.time_of_day().earliest);
    known < now
        && !identity.is_early()
        && identity.release_times(moment.catalogue).any(|at| known < at && at <= now)
}

/// The edges' addresses in a console's family.
pub(super) fn edges(Moment { catalogue, .. }: Moment<'_>, console: IpAddr) -> Vec<SocketAddr> {
    catalogue.edges_on(catalogue.stack_of(console)).values().copied().collect()
}

pub fn afford_handshake(fleet_view: &FleetView, now: Time, address: IpAddr) -> bool {
    let (links, address) = (&fleet_view.links, address.to_canonical());
    let has_room = links.has_room_for_handshake(now, address);
    if has_room {
        links.charge_handshake(now, address);
    }
    has_room
}
