//! The handle through which an edge uses the fleet.

use std::ops::Bound;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use quinn::{RecvStream, SendStream};
use tidecast_trust::{Certificate, Credentials, EdgeConfig, KeyAndCertificate, Peer, console_id};
use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::time::{FleetTime, Time};
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::error::{Error, Rejection};
use crate::log::command::{Command, Revocation};
use crate::log::state::State;
use crate::node::Node;
use crate::protocol::Change;
use crate::start;
use crate::status::FleetStatus;
use crate::tasks::changes::{CHANGE_TIMEOUT, confirmed, submit};
use crate::tasks::{certificates, reads, rejoin, revocations};
use crate::transport::listener::Inbox;
use crate::transport::service::Service;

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

    /// The median of the wall clocks of this edge and those that it has heard.
    pub fn wall_clock(&self) -> SystemTime {
        self.node.mesh.clocks.wall.median(tidecast_net::now())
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

    /// Adds a title to the catalogue, which sets its number.
    ///
    /// If the name already has this object, the title that is there stands, and comes back if it was withdrawn.
    pub async fn publish(&self, name: Name, title: Title) -> Result<Arc<Title>, Error> {
        self.command(Command::Publish(name.clone(), title)).await?;
        let published = self.node.applied.state.borrow().catalogue.titles.get(&name).cloned();
        Ok(published.ok_or(Rejection::UnknownTitle(name))?)
    }

    /// Takes a title down. Its name stays bound to its object.
    pub async fn withdraw(&self, name: Name) -> Result<(), Error> {
        self.command(Command::Withdraw(name)).await
    }

    /// Sets a title's release time, in seconds since 1970. A withdrawn title stays withdrawn.
    pub async fn reschedule(&self, name: Name, release_at: u64) -> Result<(), Error> {
        self.command(Command::Reschedule(name, release_at)).await
    }

    /// Replaces the map of the provider's network.
    pub async fn set_network(&self, map: Arc<NetworkMap>) -> Result<(), Error> {
        self.command(Command::SetNetwork(map)).await
    }

    /// Sets the map, unless the fleet has one.
    pub async fn seed_network(&self, map: Arc<NetworkMap>) -> Result<(), Error> {
        self.command(Command::SeedNetwork(map)).await
    }

    /// Sets the token keys, unless the fleet has had any.
    pub async fn seed_token_keys(&self, keys: TokenKeys) -> Result<(), Error> {
        self.command(Command::SeedTokenKeys(keys)).await
    }

    /// Trusts these token keys too: all of them, or none if one is refused.
    pub async fn add_token_keys(&self, keys: Vec<TokenKey>) -> Result<(), Error> {
        self.command(Command::AddTokenKeys(keys)).await
    }

    /// Stops trusting a token key. Consoles whose tokens it signed get no further channel key.
    pub async fn remove_token_key(&self, key: Fingerprint) -> Result<(), Error> {
        self.command(Command::RemoveTokenKey(key)).await
    }

    /// Revokes consoles, and returns the first epoch that locks them out.
    ///
    /// It returns once the epoch before that one is in use, which takes up to `EPOCH_LEAD`.
    pub async fn revoke(&self, consoles: Vec<ConsoleId>) -> Result<u64, Error> {
        self.revoke_as(consoles, None).await
    }

    /// The same, for an admin. The call is queued at once, and dropped if a majority then says that
    /// the admin's certificate is revoked.
    pub async fn revoke_as(
        &self,
        consoles: Vec<ConsoleId>,
        caller: Option<&Certificate>,
    ) -> Result<u64, Error> {
        let position = revocations::revoke(&self.node, spelled_plainly(consoles), caller).await?;
        revocations::await_lockout(&self.node, position).await
    }

    /// Revokes part of a long list. It returns once the log has them, and [`Self::revoke`] ends the list.
    pub async fn revoke_part(
        &self,
        consoles: Vec<ConsoleId>,
        caller: Option<&Certificate>,
    ) -> Result<(), Error> {
        revocations::revoke(&self.node, spelled_plainly(consoles), caller).await.map(drop)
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

    /// Undoes revocations that [`Self::revocations`] listed. A console that has been revoked again
    /// since then stays revoked.
    pub async fn unrevoke(&self, revocations: Vec<Revocation>) -> Result<(), Error> {
        revocations::undo(&self.node, &revocations).await
    }

    /// Puts numbers in the log, by which an operator can later tell whether it has lost its end.
    pub async fn mark(&self, marks: Vec<u64>) -> Result<(), Error> {
        self.command(Command::Mark(marks)).await
    }

    /// Those of `marks` that the log lacks.
    pub async fn unmarked(&self, marks: Vec<u64>) -> Result<Vec<u64>, Error> {
        Ok(self.current().await?.unmarked(marks).into_iter().collect())
    }

    /// Lets a fleet that was restored from a backup serve consoles.
    pub async fn resume(&self) -> Result<(), Error> {
        self.command(Command::Resume).await
    }

    /// Lets an edge join. It enters the catalogue once it is up and has the log.
    ///
    /// It is refused if the fleet has an edge with that ID and other addresses.
    pub async fn add_edge(&self, peer: Peer) -> Result<(), Error> {
        self.change(Change::AddEdge(peer.id, (&peer).into())).await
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

    async fn command(&self, command: Command) -> Result<(), Error> {
        self.change(Change::Command(command.encode())).await
    }

    async fn change(&self, change: Change) -> Result<(), Error> {
        confirmed(&self.node, async { Some(submit(&self.node, change).await) }).await.map(drop)
    }
}

fn spelled_plainly(consoles: Vec<ConsoleId>) -> Vec<ConsoleId> {
    consoles.into_iter().map(|id| console_id(id.as_str()).unwrap_or(id)).collect()
}
