//! The handle through which an edge uses the fleet.

use std::collections::HashSet;
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use quinn::{RecvStream, SendStream};
use tidecast_trust::{
    Certificate, Credentials, EdgeConfig, KeyAndCertificate, Peer, Roster, console_id,
};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::receipt::Receipt;
use tidecast_wire::time::{FleetTime, Time};
use tidecast_wire::token::TokenKeys;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::error::Error;
use crate::log::command::{Command, Edit, HoldReason, Position, Revocation, Stamp};
use crate::log::fact::{Advice, Place, Standing, Subject};
use crate::log::records::{Records, Showing};
use crate::log::state::State;
use crate::node::Node;
use crate::protocol::Change;
use crate::start;
use crate::status::FleetStatus;
use crate::tasks::changes::{CHANGE_TIMEOUT, confirmed, submit};
use crate::tasks::membership::Members;
use crate::tasks::{certificates, currency, reads, rejoin, revocations};
use crate::transport::listener::Inbox;
use crate::transport::service::Service;

/// How long [`Fleet::seen_at_once`] tries for a majority.
const BRIEF_READ: Duration = Duration::from_millis(100);

/// This edge's part in the fleet. It stops when the last clone is dropped.
///
/// Any edge can make a change: it is passed to the leader. A change returns once it is synced on a
/// majority and shows in this edge's catalogue.
#[derive(Clone)]
pub struct Fleet {
    pub(crate) node: Arc<Node>,
    stop: watch::Sender<bool>,
}

impl Fleet {
    /// Opens the log and binds the peer address. It does not wait for other edges.
    ///
    /// The calling runtime drives bulk streams. The log and datagrams have a thread of their own.
    pub async fn start(config: &EdgeConfig) -> Result<(Self, Inbox), Error> {
        let (stop, stopping) = watch::channel(false);
        let (node, inbox) = start::spawn(config.clone(), stopping).await?;
        Ok((Self { node, stop }, inbox))
    }

    /// What the fleet has agreed on. It is empty until this edge has caught up with a leader.
    pub fn catalogue(&self) -> watch::Receiver<Arc<Catalogue>> {
        self.node.applied.catalogue.subscribe()
    }

    /// The fleet's time at `now`, once this edge has anchored it. A tighter anchor can move it back slightly.
    ///
    /// The edge has a lease while the catalogue has an epoch at that time.
    pub fn fleet_time(&self, now: Time) -> Option<FleetTime> {
        self.node.clock.at(now)
    }

    /// The earliest and the latest that the time of day can be, by the edges' wall clocks.
    pub fn wall_clock(&self) -> RangeInclusive<SystemTime> {
        self.node.mesh.clocks.wall.bounds(tidecast_net::now())
    }

    /// Whether the catalogue has every change that was confirmed over two seconds before `now`.
    pub fn is_current(&self, now: Time) -> bool {
        currency::is_current(&self.node, now)
    }

    /// Sends 1 to [`MAX_DATAGRAM`](crate::MAX_DATAGRAM) bytes to every other edge, unreliably. It never blocks.
    pub fn broadcast(&self, datagram: Bytes) {
        self.node.mesh.broadcast(datagram);
    }

    /// Opens a bulk stream to another edge. It fails within 250 ms if that edge is known to be down.
    pub async fn open(
        &self,
        edge: EdgeId,
        service: Service,
    ) -> Result<(SendStream, RecvStream), Error> {
        self.node.mesh.open(edge, service).await
    }

    /// Resolves once [`Self::catalogue`] shows every change that was confirmed before the call.
    pub async fn catch_up(&self) -> Result<(), Error> {
        let position = self.current().await?.position();
        confirmed(&self.node, async { Some(Ok(position)) }).await.map(drop)
    }

    /// What a command that begins now has seen: every change that has been confirmed.
    pub async fn seen(&self) -> Result<Place, Error> {
        Ok(self.current().await?.place())
    }

    /// The same, or with no majority in reach, as much as this edge knows to be committed.
    pub async fn seen_at_once(&self) -> Place {
        timeout(BRIEF_READ, reads::barrier(&self.node)).await.ok();
        let committed = self.node.store.contents().last_committed();
        let known = committed.max(self.node.applied.state.borrow().applied);
        Place::of(known.filter(|_| !self.node.gate.is_shut()))
    }

    /// If the log has this entry, the index before which it has all that followed.
    pub async fn whole_until(&self, place: Place) -> Result<Option<u64>, Error> {
        Ok(self.current().await?.history.whole_until(place))
    }

    /// Makes an edit, unless another command has edited the same thing since the stamp's `seen`.
    ///
    /// If an edge has missed it, this waits until that edge has stopped answering consoles.
    pub async fn edit(&self, stamp: impl Into<Stamp>, edit: Edit) -> Result<(), Error> {
        // A restore is many edits, and the marks that follow them wait for all.
        let waits = !matches!(edit, Edit::Restore(_) | Edit::Show(_));
        let position = self.command(Command::Stamped(vec![(stamp.into(), edit)])).await?;
        if waits {
            sleep(currency::time_to_stop(position)).await;
        }
        Ok(())
    }

    /// Sets the map, unless the fleet has one.
    pub async fn seed_network(&self, map: Arc<NetworkMap>) -> Result<(), Error> {
        self.command(Command::SeedNetwork(map)).await.map(drop)
    }

    /// Sets the token keys, unless the fleet has had any.
    pub async fn seed_token_keys(&self, keys: TokenKeys) -> Result<(), Error> {
        self.command(Command::SeedTokenKeys(keys)).await.map(drop)
    }

    /// Revokes consoles, and returns once the log has them. Unlike [`Self::edit`], the call is queued even
    /// with no majority, and is dropped if one then says that the `caller`'s certificate is revoked.
    pub async fn revoke(
        &self,
        stamp: impl Into<Stamp>,
        consoles: Vec<ConsoleId>,
        caller: Option<&Certificate>,
    ) -> Result<Position, Error> {
        revocations::revoke(&self.node, &stamp.into(), &spelled_plainly(consoles), caller).await
    }

    /// The first epoch that a revocation locks out. It returns once the epoch before that one is in use,
    /// which takes up to `EPOCH_LEAD`.
    pub async fn await_lockout(&self, revocation: Position) -> Result<u64, Error> {
        revocations::await_lockout(&self.node, revocation).await
    }

    /// Up to `most` of the revocations that are in force, in order of identity.
    pub async fn revocations(
        &self,
        after: Option<ConsoleId>,
        most: usize,
    ) -> Result<Vec<Revocation>, Error> {
        let state = self.current().await?;
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        let consoles = state.catalogue.revoked.range((from, Bound::Unbounded)).take(most);
        Ok(consoles.map(|console| state.revocation(console.clone())).collect())
    }

    /// Every subject that may be under a ban, but for consoles and for titles whose bans have no mark.
    pub async fn subjects(&self) -> Result<Vec<Subject>, Error> {
        let state = self.current().await?;
        Ok(spawn_blocking(move || state.subjects()).await.expect("it does not panic"))
    }

    /// The bans that each of these is under.
    pub async fn standings(&self, subjects: &[Subject]) -> Result<Vec<Standing>, Error> {
        let state = self.current().await?;
        Ok(subjects.iter().map(|subject| state.standing(subject)).collect())
    }

    /// Up to `most` of the things that restores have left to the operator, with consoles last.
    pub async fn advice(&self, most: usize) -> Result<Vec<Advice>, Error> {
        let state = self.current().await?;
        Ok(spawn_blocking(move || state.advice().take(most).collect())
            .await
            .expect("it does not panic"))
    }

    /// The size of the blocks that a title had before the log lost it, as a power of two.
    pub fn lost_block_log2(&self, name: &Name) -> Option<u8> {
        self.node.applied.state.borrow().lost_block_log2(name)
    }

    /// The objects of which the log may have lost a publish, whatever the catalogue says of them.
    pub fn objects_in_doubt(&self) -> HashSet<ObjectId> {
        self.node.applied.state.borrow().objects_in_doubt().collect()
    }

    /// Puts numbers in the log, by which an operator can later tell whether it has lost its end.
    pub async fn mark(&self, marks: Vec<u64>) -> Result<(), Error> {
        sleep(currency::time_to_stop(self.command(Command::Mark(marks)).await?)).await;
        Ok(())
    }

    /// Those of `marks` that the log lacks.
    pub async fn unmarked(&self, marks: Vec<u64>) -> Result<Vec<u64>, Error> {
        Ok(self.current().await?.unmarked(marks).into_iter().collect())
    }

    /// Holds the fleet if its log lacks any of `marks`.
    pub async fn hold_unless_marked(&self, marks: Vec<u64>) -> Result<(), Error> {
        let position = self.command(Command::HoldUnlessMarked(marks)).await?;
        sleep(currency::time_to_stop(position)).await;
        Ok(())
    }

    /// Holds the fleet if a console's receipt is for a change that the log has lost. It never blocks.
    pub fn check_receipt(&self, receipt: Receipt) {
        let lacks = |state: &State| state.series_if_lost(&receipt).is_some();
        let stored = self.node.stored.lock().unwrap().clone();
        if stored.as_deref().is_some_and(lacks) || lacks(&self.node.applied.state.borrow()) {
            self.node.receipts.try_send(receipt).ok();
        }
    }

    /// Why the fleet is held, if it is, by every change that was confirmed before the call.
    pub async fn hold(&self) -> Result<Option<HoldReason>, Error> {
        Ok(self.current().await?.hold())
    }

    /// Tells a held fleet whose records it has been given, and returns all that it has been told.
    pub async fn show(&self, showing: Showing) -> Result<Records, Error> {
        self.edit(Stamp::default(), Edit::Show(showing)).await?;
        Ok(Records::clone(&self.current().await?.records))
    }

    /// The edges that the log has, by every change that was confirmed before the call.
    pub async fn members(&self) -> Result<Members, Error> {
        let state = self.current().await?;
        let edges = state.membership.nodes().map(|(node, at)| {
            let (id, ipv6_address) =
                (node.edge, state.catalogue.ipv6_edges.get(&node.edge).copied());
            (id, Peer { id, peer_address: at.peer, console_address: at.console, ipv6_address })
        });
        let owners_edges = self.node.owners_edges.lock().unwrap().clone();
        let members = state.membership.nodes().map(|(node, _)| node.edge);
        let joining = members.filter(|edge| !state.catalogue.edges.contains_key(edge)).collect();
        Ok(Members {
            edges: edges.collect(),
            joining,
            removed: state.removed.clone(),
            owners_edges,
        })
    }

    /// Takes note of the edges in the fleet's own folder. Edges whose disks are all empty, or may all be old, wait for this.
    pub fn hear_owner(&self, roster: Roster) {
        *self.node.owners_edges.lock().unwrap() = Some(roster);
    }

    /// Lets an edge join. It enters the catalogue once it is up and has the log.
    ///
    /// It is refused if the fleet has an edge with that ID and other addresses.
    pub async fn add_edge(&self, peer: Peer) -> Result<(), Error> {
        self.change(Change::AddEdge(peer.id, (&peer).into())).await.map(drop)
    }

    /// Takes an edge out of the fleet. It gets no further key.
    pub async fn remove_edge(&self, edge: EdgeId) -> Result<(), Error> {
        let removal = submit(&self.node, Change::RemoveEdge(edge));
        if edge == self.node.id.edge {
            // Its own log may end before it learns that the removal was committed.
            timeout(CHANGE_TIMEOUT, removal).await.map_err(|_| Error::NoQuorum)??;
        } else {
            confirmed(&self.node, async { Some(removal.await) }).await?;
        }
        Ok(())
    }

    /// Tells restarted edges to stop waiting for `edges`, and returns once the fleet has a leader.
    ///
    /// A change that only those edges hold is given up. If they return, they pass on their revocations.
    pub async fn continue_without(&self, edges: Vec<EdgeId>) -> Result<(), Error> {
        rejoin::continue_without(&self.node, edges).await
    }

    /// This edge's certificate, and the revocations that it knows of.
    pub fn credentials(&self) -> Arc<Credentials> {
        self.node.mesh.gatekeeper.credentials.clone()
    }

    /// Syncs a new key and certificate to disk, shows them from now on, and moves this edge's
    /// connections with the others over to them without a gap.
    pub async fn install_certificate(&self, new: KeyAndCertificate) -> Result<(), Error> {
        let credentials = self.credentials();
        spawn_blocking(move || credentials.install(&new)).await.expect("it does not panic")?;
        tracing::info!(serial = %self.credentials().certificate().serial, "showing a new certificate");
        certificates::reconnect(&self.node).await;
        Ok(())
    }

    /// Takes in revocation lists in PEM, ends the connections that they concern, and passes them on.
    /// A list that the authority has not signed is ignored.
    pub fn learn_revocations(&self, lists: &str) {
        self.node.mesh.gatekeeper.learn(lists);
    }

    /// Asks a majority whether a caller's certificate is revoked, which this edge may have missed.
    pub async fn confirm_caller(&self, caller: &Certificate) -> Result<(), Error> {
        timeout(CHANGE_TIMEOUT, certificates::catch_up(&self.node))
            .await
            .map_err(|_| Error::NoQuorum)?;
        self.node.mesh.gatekeeper.check(caller)
    }

    /// The admins' certificates that this edge has admitted since it started, but for those since revoked.
    pub fn admins_seen(&self) -> Vec<Certificate> {
        self.node.mesh.gatekeeper.admins_seen()
    }

    /// This edge's view of the fleet.
    pub fn status(&self) -> FleetStatus {
        FleetStatus::of(&self.node)
    }

    /// Hands over the lead if this edge has it, then closes its connections and its log.
    ///
    /// The peer address is free once the streams that came from the inbox are dropped too.
    pub async fn shutdown(&self) {
        self.stop.send_replace(true);
        self.stop.closed().await;
    }

    /// The state, with every change that was confirmed before the call.
    async fn current(&self) -> Result<State, Error> {
        timeout(CHANGE_TIMEOUT, reads::barrier(&self.node)).await.map_err(|_| Error::NoQuorum)?;
        Ok(self.node.applied.state.borrow().clone())
    }

    async fn command(&self, command: Command) -> Result<Position, Error> {
        self.change(Change::Command(command.encode())).await
    }

    async fn change(&self, change: Change) -> Result<Position, Error> {
        confirmed(&self.node, async { Some(submit(&self.node, change).await) }).await
    }
}

fn spelled_plainly(consoles: Vec<ConsoleId>) -> Vec<ConsoleId> {
    consoles.into_iter().map(|id| console_id(id.as_str()).unwrap_or(id)).collect()
}
