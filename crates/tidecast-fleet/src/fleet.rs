//! The handle through which an edge uses the fleet.

use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use quinn::{RecvStream, SendStream};
use tidecast_trust::{Certificate, Credentials, EdgeConfig, KeyAndCertificate, console_id};
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::{ConsoleId, EdgeId, ObjectId};
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::time::{FleetTime, Time};
use tidecast_wire::token::TokenKeys;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::archive::Relocation;
use crate::error::{Error, Rejection};
use crate::format::Format;
use crate::history::command::Command;
use crate::history::edit::Edit;
use crate::history::entry::{ArchiveId, Place, Stamp};
use crate::history::memory::MemoryLimit;
use crate::history::roster::Members;
use crate::history::state::State;
use crate::node::{CALL_TIMEOUT, Call, Input, Node, Outcome, Position, Standing, TICK};
use crate::outlook::Outlook;
use crate::runtime::handle::{Event, Running, View};
use crate::runtime::thread;
use crate::status::FleetStatus;
use crate::transport::certificates;
use crate::transport::listener::Inbox;
use crate::transport::service::Service;

/// How long [`Fleet::seen_at_once`] tries for a quorum.
const BRIEF_READ: Duration = Duration::from_millis(100);
/// No lockout takes this long while the fleet has a quorum.
const LOCKOUT_TIMEOUT: Duration = Duration::from_secs(25);
/// A wall clock that is further off than this is not being synchronised.
const CLOCK_TOLERANCE_S: i64 = 10;

/// This edge's part in the fleet. It stops when the last clone is dropped.
#[derive(Clone)]
pub struct Fleet {
    pub(crate) node: Running,
    stop: watch::Sender<bool>,
}

impl Fleet {
    /// Reads the local copy and binds the peer address. It waits for neither other edges nor the archive.
    ///
    /// The calling runtime drives bulk streams. The node and datagrams have a thread of their own.
    pub async fn start(config: &EdgeConfig) -> Result<(Self, Inbox), Error> {
        Self::start_within(config, None).await
    }

    /// As [`Self::start`], for an edge whose memory is limited.
    pub async fn start_within(
        config: &EdgeConfig,
        memory: Option<MemoryLimit>,
    ) -> Result<(Self, Inbox), Error> {
        let (stop, stopping) = watch::channel(false);
        let (node, inbox) = thread::spawn(config.clone(), memory, stopping).await?;
        Ok((Self { node, stop }, inbox))
    }

    /// Resolves if the node stops because the history has outgrown that `memory`.
    pub async fn outgrown(&self, memory: Option<MemoryLimit>) -> Option<Error> {
        let (most, mut view) = (memory?.spare.max_revoked(), self.node.view.clone());
        view.wait_for(|view| view.is_outgrown).await.ok().map(|_| Error::NoRoom(most))
    }

    /// About how many bytes of memory the history can take.
    pub fn footprint(&self) -> u64 {
        self.node.view.borrow().footprint
    }

    /// Says how many bytes of its spare memory this edge's consoles take, so that the leader leaves them those.
    pub async fn note_crowd(&self, bytes: u64) {
        self.node.events.send(Event::Input(Input::Crowd(bytes))).await.ok();
    }

    /// What the fleet has agreed on. It is empty until this edge has caught up with a leader.
    pub fn catalogue(&self) -> watch::Receiver<Arc<Catalogue>> {
        let mut catalogue = self.node.catalogue.clone();
        catalogue.mark_unchanged();
        catalogue
    }

    /// The fleet's time at `now`, while other edges bear this one's clock out. A tighter anchor can move it back slightly.
    ///
    /// The edge has a lease while the catalogue has an epoch at that time.
    pub fn fleet_time(&self, now: Time) -> Option<FleetTime> {
        self.node.mesh.clocks.timing().fleet_time(now)
    }

    /// The earliest and the latest that the time of day can be, by the edges' wall clocks.
    pub fn wall_clock(&self) -> RangeInclusive<SystemTime> {
        self.node.mesh.clocks.wall.bounds(tidecast_net::now())
    }

    /// The time of day for a [`Stamp`], if the edges' clocks agree on it.
    pub fn stamp_time(&self) -> Option<u64> {
        self.node.mesh.clocks.wall.agreed(tidecast_net::now()).map(|time| time.as_millis() as u64)
    }

    /// Whether the catalogue has every change that was in force over two seconds before `now`.
    pub fn is_current(&self, now: Time) -> bool {
        let mesh = &self.node.mesh;
        // Any minority of the wall clocks may be wrong.
        mesh.clocks.timing().is_current(now)
            && (mesh.gatekeeper.is_alone.load(Relaxed) || mesh.clocks.wall.is_borne_out(now))
    }

    /// The time since 1970 before which the catalogue has every change: when the edge asked for the last quorum read
    /// that it has applied.
    pub fn complete_until(&self) -> Duration {
        let clocks = &self.node.mesh.clocks;
        let asked = clocks.timing().read_at();
        asked.map_or(Duration::ZERO, |asked| clocks.wall.earliest_at(asked, tidecast_net::now()))
    }

    /// Sends 1 to [`MAX_DATAGRAM`](crate::MAX_DATAGRAM) bytes to every other edge, unreliably. It never blocks.
    pub fn broadcast(&self, datagram: Bytes) {
        self.node.mesh.send_datagram(None, datagram);
    }

    /// Sends the same kind of datagram to one edge.
    pub fn send_datagram(&self, edge: EdgeId, datagram: Bytes) {
        self.node.mesh.send_datagram(Some(edge), datagram);
    }

    /// Opens a bulk stream to another edge. It fails within 250 ms if that edge is known to be down.
    pub async fn open(
        &self,
        edge: EdgeId,
        service: Service,
    ) -> Result<(SendStream, RecvStream), Error> {
        self.node.mesh.open(edge, service).await
    }

    /// Resolves once [`Self::catalogue`] shows every change that was in force before the call.
    pub async fn catch_up(&self) -> Result<(), Error> {
        self.node.call(Call::CatchUp).await.map(drop)
    }

    /// What a command that begins now has seen: every change that has been committed.
    pub async fn seen(&self) -> Result<Place, Error> {
        self.catch_up().await?;
        Ok(self.node.view.borrow().committed.head)
    }

    /// The same, or with no quorum in reach, as much as this edge knows to be committed.
    pub async fn seen_at_once(&self) -> Place {
        timeout(BRIEF_READ, self.catch_up()).await.ok();
        self.node.view.borrow().committed.head
    }

    /// Makes an edit, unless another command has edited the same thing since the stamp's `seen`. Any edge can.
    ///
    /// It waits up to 4 s for the archive. If an edge has missed the edit, it then waits until that edge has stopped
    /// answering consoles.
    pub async fn edit(&self, stamp: Stamp, command: impl Into<Command>) -> Result<Outcome, Error> {
        let Command { edit, intent } = command.into();
        let edit = match edit {
            Edit::Revoke(consoles) => Edit::Revoke(spelled_plainly(consoles)),
            Edit::SetNetwork(map) => self.map_edit(map, stamp.seen).await?,
            other => other,
        };
        let call = Call::Edit(stamp, Command { edit, intent }.into());
        Ok(self.node.call(call).await?.expect("an edit has an outcome"))
    }

    /// Fails as an edit in this format would, so that a command can be refused before it has done any work.
    pub async fn require(&self, format: Format) -> Result<(), Error> {
        self.node.call(Call::Require(format)).await.map(drop)
    }

    /// The state with every change so far, confirmed or not. A command that changes things goes by this.
    pub fn committed(&self) -> State {
        self.node.view.borrow().committed.clone()
    }

    /// The state after the last change that is confirmed.
    pub fn confirmed(&self) -> State {
        self.node.view.borrow().confirmed.clone()
    }

    /// Whether its copy of the history has this entry.
    pub async fn has_entry(&self, place: Place) -> Result<bool, Error> {
        self.node.inspect(move |node| node.chain().contains(place)).await
    }

    /// The bytes of a build's index or preview, if the history keeps them.
    pub async fn index(&self, object: ObjectId) -> Result<Option<Bytes>, Error> {
        self.node.inspect(move |node| node.chain().index(object)).await
    }

    /// Sets the map, unless the fleet has one.
    pub async fn seed_network(&self, map: Arc<NetworkMap>) -> Result<(), Error> {
        self.seed(Edit::SeedNetwork(map), |state| state.catalogue.network.is_some()).await
    }

    /// Sets the token keys, unless the fleet has had any.
    pub async fn seed_token_keys(&self, keys: TokenKeys) -> Result<(), Error> {
        self.seed(Edit::SeedTokenKeys(keys), |state| state.catalogue.token_keys.is_some()).await
    }

    /// Puts in the history any revoked certificates that this edge has learnt of in another way.
    pub async fn seed_revoked_certificates(&self) -> Result<(), Error> {
        let lists = self.credentials().revocations();
        let has_them =
            |state: &State| lists.is_empty() || state.revoked_certificates.contains(&lists);
        self.seed(Edit::RevokeCertificates(lists.clone()), has_them).await
    }

    /// Whether everything that an edit names has been edited before, which tells a repeat from a mistake.
    pub fn has_edited(&self, edit: &Edit) -> bool {
        self.node.view.borrow().committed.has_edited(edit)
    }

    /// The first epoch that a revocation locks out. It returns once the epoch before that one is in use, which takes
    /// up to 15 s, and once no edge can have keys from before a cold start, which takes up to 25 s.
    pub async fn await_lockout(&self, revocation: Position) -> Result<u64, Error> {
        let locked_out = async {
            sleep(revocation.clones_stop_in).await;
            while !self.node.mesh.clocks.timing().has_locked_out(revocation, tidecast_net::now()) {
                sleep(TICK).await;
            }
        };
        timeout(LOCKOUT_TIMEOUT, locked_out).await.map_err(|_| Error::NoQuorum)?;
        Ok(revocation.next_epoch)
    }

    /// Up to `most` of the consoles that are revoked, in order of identity.
    pub async fn revocations(
        &self,
        after: Option<ConsoleId>,
        most: usize,
    ) -> Result<Vec<ConsoleId>, Error> {
        self.catch_up().await?;
        let revoked = self.node.catalogue.borrow().revoked.clone();
        let from = after.map_or(Bound::Unbounded, Bound::Excluded);
        Ok(revoked.range((from, Bound::Unbounded)).take(most).cloned().collect())
    }

    /// See [`Outlook`].
    pub fn outlook(&self) -> Outlook {
        // In this order, so that the view is no older than the read that made the edge current.
        let (is_current, view) = (self.is_current(tidecast_net::now()), self.node.view.borrow());
        Outlook {
            confirmed: view.confirmed.catalogue.clone(),
            // Until the edge has followed a leader, its chain may be from an old disk.
            committed: if view.confirmed.head.slot > 0 {
                view.committed.catalogue.clone()
            } else {
                Arc::default()
            },
            is_complete: is_current && view.status.current && !view.has_orphans,
        }
    }

    /// The fleet's edges, by every change that was committed before the call.
    pub async fn members(&self) -> Result<Members, Error> {
        self.catch_up().await?;
        Ok(self.known_members())
    }

    /// The same, as far as this edge knows.
    pub fn known_members(&self) -> Members {
        Members::clone(&self.node.view.borrow().committed.members)
    }

    /// Takes another edge out of the fleet, and waits until it has lost its vote. It gets no further key.
    pub async fn remove_edge(&self, edge: EdgeId) -> Result<Outcome, Error> {
        let FleetStatus { edge: own, voters, .. } = self.status();
        if voters == [edge] {
            return Err(Rejection::NeededForQuorum(edge).into());
        } else if edge == own {
            return Err(Error::OwnRemoval);
        }
        let outcome = self.edit(Stamp::new(Place::default()), Edit::RemoveEdge(edge)).await?;
        if outcome.standing == Standing::Confirmed {
            let mut view = self.node.view.clone();
            let is_gone = |view: &View| !view.confirmed.members.edges.contains_key(&edge);
            let gone = timeout(CALL_TIMEOUT, view.wait_for(is_gone)).await;
            gone.ok().and_then(Result::ok).ok_or(Error::NoQuorum)?;
        }
        Ok(outcome)
    }

    /// Starts a group of the remaining voters, once the operator has turned these off.
    ///
    /// A ban that only those edges hold is given up, unless it was [offered](Self::offer). If they return, they propose it again and get their votes back.
    pub async fn continue_without(&self, edges: Vec<EdgeId>) -> Result<(), Error> {
        self.node.call(Call::ContinueWithout(edges.into_iter().collect())).await.map(drop)
    }

    /// Gives an edge that has no leader the bans in the committed entries after a place. Returns the last that it has seen.
    pub async fn offer(&self, after: Place, entries: Vec<Bytes>) -> Result<Place, Error> {
        self.node.call(Call::Offer(after, entries)).await?;
        self.node.inspect(Node::offered_head).await
    }

    /// Refuses every archive below `next` from now on, also after a restart, and looks for that one where it is told.
    pub async fn leave_archive(
        &self,
        next: ArchiveId,
        to: Option<Relocation>,
    ) -> Result<(), Error> {
        self.node.call(Call::LeaveArchive(next, to)).await.map(drop)
    }

    /// Where it was told that the latest archive is.
    pub async fn relocation(&self) -> Result<Option<Relocation>, Error> {
        self.node.inspect(Node::relocation).await
    }

    /// A [page](crate::Chain::page_after) of this edge's chain. It needs no other edge.
    pub async fn copy_after(&self, slot: u64) -> Result<Vec<Bytes>, Error> {
        self.node.inspect(move |node| node.chain().page_after(slot)).await
    }

    /// The same, of only the entries that are confirmed.
    pub async fn confirmed_after(&self, slot: u64) -> Result<Vec<Bytes>, Error> {
        let page = move |node: &Node| {
            let confirmed = node.confirmed().head.slot.saturating_sub(slot);
            node.chain().page_after(slot).into_iter().take(confirmed as usize).collect()
        };
        self.node.inspect(page).await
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
        certificates::reconnect(&self.node.mesh).await;
        Ok(())
    }

    /// Takes in revocation lists in PEM, ends the connections that they concern, and passes them on.
    /// A list that the authority has not signed is ignored.
    pub fn learn_revocations(&self, lists: &str) {
        self.node.mesh.gatekeeper.learn(lists);
    }

    /// Changes whenever this edge learns of a revocation.
    pub fn revocations_learnt(&self) -> watch::Receiver<u64> {
        self.node.mesh.gatekeeper.learnt.subscribe()
    }

    /// Asks a majority whether a caller's certificate is revoked, which this edge may have missed.
    pub async fn confirm_caller(&self, caller: &Certificate) -> Result<(), Error> {
        // An edge that has just started may have an old disk, and so may all that it can ask.
        if !self.status().caught_up {
            self.catch_up().await?;
        }
        let voters = || self.node.view.borrow().committed.members.voters.clone();
        timeout(CALL_TIMEOUT, certificates::catch_up(&self.node.mesh, voters))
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
        let (status, now) = (self.node.view.borrow().status.clone(), tidecast_net::now());
        let ahead = self.node.mesh.clocks.wall.seconds_ahead(now);
        let (seconds, way) = (ahead.abs(), if ahead > 0 { "ahead of" } else { "behind" });
        FleetStatus {
            reachable: self.node.mesh.reachable(),
            current: self.is_current(now),
            waiting_for: status
                .waiting_for
                .map(|it| self.node.mesh.too_old.awaited(now).unwrap_or(it)),
            clock_fault: (seconds > CLOCK_TOLERANCE_S)
                .then(|| format!("its wall clock is {seconds} s {way} the fleet's")),
            ..status
        }
    }

    /// Hands over the lead if this edge has it, then closes its connections.
    ///
    /// The peer address is free once the streams that came from the inbox are dropped too.
    pub async fn shutdown(&self) {
        self.stop.send_replace(true);
        self.stop.closed().await;
    }

    /// Comparing large maps takes too long for the node's thread.
    async fn map_edit(&self, map: Arc<NetworkMap>, seen: Place) -> Result<Edit, Error> {
        if self.committed().head.slot < seen.slot {
            self.catch_up().await?;
        }
        let state = self.committed();
        Ok(spawn_blocking(move || state.map_edit(map)).await.expect("it does not panic"))
    }

    /// Nothing is proposed again while it only waits for the archive.
    async fn seed(&self, edit: Edit, has_it: impl Fn(&State) -> bool) -> Result<(), Error> {
        if !has_it(&self.node.view.borrow().committed) {
            self.edit(Stamp::new(Place::default()), edit).await?;
        }
        Ok(())
    }
}

fn spelled_plainly(consoles: Vec<ConsoleId>) -> Vec<ConsoleId> {
    consoles.into_iter().map(|id| console_id(id.as_str()).unwrap_or(id)).collect()
}
