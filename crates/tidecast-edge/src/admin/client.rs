//! The operator's side.

use std::cell::Cell;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::select_ok;
use serde::de::DeserializeOwned;
use tidecast_fleet::{
    Advice, Fact, HoldReason, Members, Place, Position, Records, Revocation, Showing, Stamp,
    Standing, Subject,
};
use tidecast_trust::{FleetDir, KeyAndCertificate, Peer};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::link::{
    EDGE_WAIT, FLEET_WAIT, Link, RETRY, ask_all, ask_all_until, ask_edge, ask_fleet, ask_fleet_if,
};
use super::maintenance::Locks;
use super::protocol::{
    Detail, Done, Failure, Held, Lockout, LogEnd, Network, Report, Request, Revocations, Standings,
    Subjects, TimeOfDay, Titles, ToDo, TrustedKeys, Unmarked, Whole,
};
use super::{
    Error, Health, Progress, PublishOptions, Published, Status, Step, TitleStatus, certificates,
    publish, status,
};

/// The most consoles or facts in one edit. So many of the longest names fit one message.
pub const BATCH: usize = 16_384;
/// And so many marks.
const MARK_BATCH: usize = 100_000;
/// How much longer than the nearest edge the others may take to answer.
const FURTHER_EDGES: Duration = Duration::from_millis(100);
/// How long a revocation waits for an edge with a newer log. After that, queueing it matters more.
const BETTER_EDGE: Duration = Duration::from_secs(5);

/// Runs admin commands against a fleet. Calls block, and several threads may make them at once.
///
/// A command that changes the fleet works with a minority of edges down, is tried for 30 s through
/// elections, and is safe to run again. It never undoes a command that began after it.
#[derive(Debug)]
pub struct Client {
    fleet: FleetDir,
    runtime: Arc<Runtime>,
    stamp: Option<Stamp>,
    /// Those of [`Self::if_spare`], while it runs.
    locks: Mutex<Option<Locks>>,
}

impl Client {
    /// Checks the operator's credentials. No edge is contacted yet.
    pub fn new(fleet: &FleetDir) -> Result<Self, Error> {
        fleet.admin_tls()?;
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build();
        Ok(Self {
            fleet: fleet.clone(),
            runtime: runtime.map_err(Error::Start)?.into(),
            stamp: None,
            locks: Mutex::default(),
        })
    }

    /// A client for the one edit that has this stamp. Any other client's edits are in no record, and
    /// have seen what was confirmed before their calls.
    pub fn stamped(&self, stamp: Stamp) -> Self {
        Self {
            fleet: self.fleet.clone(),
            runtime: self.runtime.clone(),
            stamp: Some(stamp),
            locks: Mutex::default(),
        }
    }

    /// Publishes a file. It returns once a majority of edges have synced it and the log lists it.
    pub fn publish(
        &self,
        file: &Path,
        name: Name,
        options: PublishOptions,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Published, Error> {
        self.publish_expecting(file, None, name, options, progress)
    }

    /// The same, but it sends nothing unless the file has the `expected` hash.
    pub fn publish_expecting(
        &self,
        file: &Path,
        expected: Option<ObjectId>,
        name: Name,
        options: PublishOptions,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Published, Error> {
        let options = (options, self.stamp()?);
        self.runtime.block_on(publish::file(&self.fleet, file, expected, name, options, progress))
    }

    /// Publishes an object that one edge at least has, as after [`tidecast_store::import`].
    pub fn publish_held(
        &self,
        layout: Layout,
        name: Name,
        options: PublishOptions,
    ) -> Result<Published, Error> {
        self.runtime.block_on(publish::held(&self.fleet, layout, name, (options, self.stamp()?)))
    }

    /// How far the log reaches now, for a [`Stamp`].
    pub fn seen(&self) -> Result<Place, Error> {
        self.ask(Request::Seen { at_once: false }).map(|LogEnd { seen, .. }| seen)
    }

    /// The same with no need of a majority, and whether there was one. It is tried for 90 s.
    ///
    /// With no majority it goes by the longest log that it hears of, and waits a little if that `is_too_old`.
    pub fn seen_at_once(&self, is_too_old: impl Fn(Place) -> bool) -> Result<(Place, bool), Error> {
        let (longest, began) = (Cell::new(Place::default()), Instant::now());
        let check = async |end: LogEnd| {
            if end.is_current {
                return Ok(end);
            }
            longest.set(end.seen.max(longest.get()));
            sleep(FURTHER_EDGES).await;
            match longest.get() {
                seen if began.elapsed() < BETTER_EDGE && is_too_old(seen) => {
                    Err(Failure::Silent("its log is out of date".into()))
                }
                seen => Ok(LogEnd { seen, ..end }),
            }
        };
        let request = Request::Seen { at_once: true };
        let end = self.runtime.block_on(ask_all_until(&self.fleet, &[], &request, &check))?;
        Ok((end.seen, end.is_current))
    }

    /// The time by which the fleet releases titles and judges tokens.
    pub fn time_of_day(&self) -> Result<TimeOfDay, Error> {
        self.ask(Request::TimeOfDay {})
    }

    /// The same by the first edge to answer, with no need of a majority.
    pub fn time_of_day_at_once(&self) -> Option<TimeOfDay> {
        let edges = self.fleet.edges().iter();
        let asked =
            edges.map(|edge| Box::pin(ask_edge(&self.fleet, edge.id, &Request::TimeOfDay {})));
        self.runtime.block_on(select_ok(asked)).ok().map(|(time, _)| time)
    }

    /// Every subject that may be under a ban, but for consoles and for titles whose bans have no mark.
    pub fn subjects(&self) -> Result<Vec<Subject>, Error> {
        self.ask(Request::Subjects {}).map(|Subjects { subjects }| subjects)
    }

    /// The bans that each of these is under.
    pub fn standings(&self, subjects: &[Subject]) -> Result<Vec<Standing>, Error> {
        let mut all = Vec::new();
        for batch in subjects.chunks(BATCH) {
            let Standings { standings } =
                self.ask(Request::Standings { subjects: batch.to_vec() })?;
            all.extend(standings);
        }
        Ok(all)
    }

    /// Gives the log what a record says of changes that it has lost.
    pub fn restore(&self, mut facts: Vec<Fact>) -> Result<(), Error> {
        facts.sort_by_key(Fact::precedence);
        // A fact names up to 16 marks, which a console's name alone does not.
        facts.chunks(BATCH / 4).try_for_each(|batch| {
            let stamp = Stamp { mark: Some(rand::random()), ..Stamp::default() };
            self.change(Request::Restore { stamp, facts: batch.to_vec() })
        })
    }

    /// If the log has this entry, the index before which it has all that followed.
    pub fn whole_until(&self, place: Place) -> Result<Option<u64>, Error> {
        self.ask(Request::WholeSince { place }).map(|Whole { until }| until)
    }

    /// Tells a held fleet whose records it has been given, and returns all that it has been told.
    pub fn show(&self, showing: Showing) -> Result<Records, Error> {
        self.ask(Request::Show { showing })
    }

    /// What restores have left to the operator, up to [`MAX_ADVICE`](super::MAX_ADVICE) things.
    pub fn advice(&self) -> Result<Vec<Advice>, Error> {
        self.ask(Request::ToDo {}).map(|ToDo { advice }| advice)
    }

    /// Asks every edge at once. Dead or frozen edges hold it up by 0.4 s, or 3 s if all are.
    pub fn status(&self) -> Status {
        self.runtime.block_on(status::gather(&self.fleet, false, Detail::Full))
    }

    /// The same, with [`Status::links`].
    pub fn status_with_links(&self) -> Status {
        self.runtime.block_on(status::gather(&self.fleet, true, Detail::Full))
    }

    /// The map of the provider's network that is in effect.
    pub fn network(&self) -> Result<Arc<NetworkMap>, Error> {
        self.ask(Request::Network {}).map(|Network { map }| map)
    }

    /// Replaces the map. Downloads in progress follow it within a second.
    pub fn set_network(&self, map: NetworkMap) -> Result<(), Error> {
        self.change(Request::SetNetwork { stamp: self.stamp()?, map: Arc::new(map) })
    }

    /// The keys that may sign consoles' tokens.
    pub fn token_keys(&self) -> Result<TokenKeys, Error> {
        self.ask(Request::TokenKeys {}).map(|TrustedKeys { keys }| keys)
    }

    /// Has every edge trust these keys too.
    pub fn add_token_keys(&self, keys: Vec<TokenKey>) -> Result<(), Error> {
        self.change(Request::AddTokenKeys { stamp: self.stamp()?, keys })
    }

    /// Has every edge refuse the tokens that a key signed, on open connections too.
    pub fn remove_token_key(&self, key: Fingerprint) -> Result<(), Error> {
        self.change(Request::RemoveTokenKey { stamp: self.stamp()?, key })
    }

    /// Has an edge take up a new key and certificate. That needs no majority, and ends no connection.
    pub fn install_certificate(&self, edge: EdgeId, new: KeyAndCertificate) -> Result<(), Error> {
        let request = Request::InstallCertificate { new };
        let installed = self.runtime.block_on(ask_edge(&self.fleet, edge, &request));
        installed.map(|Done {}| ()).map_err(|failure| match failure {
            Failure::Refused(cause) => Error::Refused(format!("edge {edge} refused: {cause}")),
            failure => Error::EdgeUnreachable(edge, failure.to_string()),
        })
    }

    /// Hands the folder's revocations to the edges, until a majority of those that are not `shut_out`
    /// have them on disk. It returns the rest of them, which learn from the others.
    pub fn spread_revocations(&self, shut_out: &[EdgeId]) -> Result<Vec<EdgeId>, Error> {
        self.runtime.block_on(certificates::spread(&self.fleet, shut_out))
    }

    /// Every title, withdrawn ones too, by name.
    pub fn list(&self) -> Result<Vec<TitleStatus>, Error> {
        let Titles { titles } = self.ask(Request::Titles {})?;
        // Any edge can count its copies, but only a majority can say what is published.
        let counted = self.status().titles;
        let with_copies = |title: TitleStatus| {
            let found = counted.binary_search_by(|other| other.name.cmp(&title.name)).ok();
            match found.map(|at| &counted[at]).filter(|other| other.object == title.object) {
                Some(counted) => TitleStatus {
                    release_at: title.release_at,
                    withdrawn: title.withdrawn,
                    channels: title.channels,
                    ..counted.clone()
                },
                None => title,
            }
        };
        Ok(titles.into_iter().map(with_copies).collect())
    }

    /// Gives a title another release time. Downloads in progress stop if that time is still to come.
    pub fn reschedule(&self, name: Name, release_at: u64) -> Result<TitleStatus, Error> {
        self.ask(Request::Reschedule { stamp: self.stamp()?, name, release_at })
    }

    /// Takes a title down, and has the edges free its object.
    pub fn withdraw(&self, name: Name) -> Result<(), Error> {
        self.change(Request::Withdraw { stamp: self.stamp()?, name })
    }

    /// Removes consoles, and returns the first key epoch that locks them out.
    pub fn revoke(&self, consoles: Vec<ConsoleId>) -> Result<u64, Error> {
        self.await_lockout(self.begin_revoking(&consoles)?)
    }

    /// The first step of [`Self::revoke`], which returns once the log has the consoles.
    ///
    /// It is tried for 90 s, even with every edge down. An edge takes it before it has a quorum, so
    /// that a fleet that comes back commits it ahead of any new key.
    pub fn begin_revoking(&self, consoles: &[ConsoleId]) -> Result<Position, Error> {
        let stamp = self
            .stamp
            .clone()
            .map_or_else(|| self.seen_at_once(|_| false).map(|(seen, _)| seen.into()), Ok)?;
        // One at a time, or a long list would wait in the edges' queues for longer than a change may.
        let mut batches = consoles.chunks(BATCH);
        let first = batches.next().ok_or_else(|| Error::Refused("no console was named".into()))?;
        let position =
            self.ask_all(Request::Revoke { stamp: stamp.clone(), consoles: first.to_vec() })?;
        let client = self.stamped(stamp);
        batches.try_fold(position, |_, batch| client.revoke_more(batch))
    }

    /// The same for a further [`BATCH`] of a list, which goes to one edge.
    pub fn revoke_more(&self, consoles: &[ConsoleId]) -> Result<Position, Error> {
        self.ask(Request::Revoke { stamp: self.stamp()?, consoles: consoles.to_vec() })
    }

    /// The second step, which takes up to one key epoch.
    pub fn await_lockout(&self, revocation: Position) -> Result<u64, Error> {
        self.ask_all(Request::AwaitLockout { revocation }).map(|Lockout { epoch }| epoch)
    }

    /// The revocations that are in force, in order of identity.
    pub fn revocations(&self) -> Result<Vec<Revocation>, Error> {
        let mut all = Vec::<Revocation>::new();
        loop {
            let after = all.last().map(|last| last.console.clone());
            let Revocations { revocations } = self.ask(Request::Revocations { after })?;
            if revocations.is_empty() {
                return Ok(all);
            }
            all.extend(revocations);
        }
    }

    /// Whether one console is revoked.
    pub fn is_revoked(&self, console: &ConsoleId) -> Result<bool, Error> {
        Ok(self.standings(&[Subject::Console(console.clone())])?.iter().any(|it| it.is_shut_out))
    }

    /// Undoes revocations that [`Self::revocations`] listed, and no later ones of the same consoles.
    pub fn unrevoke(&self, revocations: &[Revocation]) -> Result<(), Error> {
        let (stamp, mut batches) = (self.stamp()?, revocations.chunks(BATCH));
        batches.try_for_each(|batch| {
            self.change(Request::Unrevoke { stamp: stamp.clone(), revocations: batch.to_vec() })
        })
    }

    /// Puts numbers in the log. A log that has one has every change that was confirmed before it.
    pub fn mark(&self, marks: &[u64]) -> Result<(), Error> {
        let mut batches = marks.chunks(MARK_BATCH);
        batches.try_for_each(|batch| self.change(Request::Mark { marks: batch.to_vec() }))
    }

    /// Those of `marks` that the log lacks.
    pub fn unmarked(&self, marks: &[u64]) -> Result<Vec<u64>, Error> {
        let mut lacking = Vec::new();
        for batch in marks.chunks(MARK_BATCH) {
            let Unmarked { marks } = self.ask(Request::Unmarked { marks: batch.to_vec() })?;
            lacking.extend(marks);
        }
        Ok(lacking)
    }

    /// Holds the fleet if its log lacks any of `marks`.
    pub fn hold_unless_marked(&self, marks: &[u64]) -> Result<(), Error> {
        let mut batches = marks.chunks(MARK_BATCH).map(<[_]>::to_vec);
        batches.try_for_each(|marks| self.change(Request::HoldUnlessMarked { marks }))
    }

    /// Why the fleet is held, if it is.
    pub fn hold(&self) -> Result<Option<HoldReason>, Error> {
        self.ask(Request::Held {}).map(|Held { hold }| hold)
    }

    /// The edges that the log has, which may not be those of the folder.
    pub fn members(&self) -> Result<Members, Error> {
        self.ask(Request::Members {})
    }

    /// Lets a fleet that is held serve consoles, once it knows of the folder's revoked certificates.
    pub fn resume(&self) -> Result<(), Error> {
        self.spread_revocations(&self.members()?.joining)?;
        self.change(Request::Resume { stamp: self.stamp()? })
    }

    /// Runs `work`, which takes an edge out, unless that would leave the fleet with no majority or a
    /// title with too few copies. Other operators' steps wait until it has returned.
    pub fn if_spare<T>(
        &self,
        edge: EdgeId,
        step: Step,
        work: impl FnOnce() -> T,
    ) -> Result<T, Error> {
        let locks = self.runtime.block_on(Locks::for_step(&self.fleet, edge, step))?;
        *self.locks.blocking_lock() = Some(locks);
        let outcome = work();
        if let Some(mut locks) = self.locks.blocking_lock().take() {
            self.runtime.block_on(locks.release());
        }
        Ok(outcome)
    }

    /// Within [`Self::if_spare`], checks the fleet again if this command has been held up for so long that
    /// another may have gone first. [`Self::drain`] and [`Self::remove_edge`] do so themselves.
    pub fn still_spare(&self) -> Result<(), Error> {
        self.runtime.block_on(self.renew_locks())
    }

    /// Has an edge send its consoles elsewhere and stop, and returns once it has begun to.
    ///
    /// It does not ask whether the fleet can spare the edge: call it within [`Self::if_spare`].
    pub fn drain(&self, edge: EdgeId) -> Result<(), Error> {
        if !self.fleet.edges().iter().any(|peer| peer.id == edge) {
            return Err(Error::Refused(format!("the fleet has no edge {edge}")));
        }
        let unreachable = |cause: Failure| Error::EdgeUnreachable(edge, cause.to_string());
        let drain = async {
            let link = Link::connect(&self.fleet, edge).await.map_err(unreachable)?;
            self.renew_locks().await?;
            let Done {} = link.ask(&Request::Drain {}, EDGE_WAIT).await.map_err(unreachable)?;
            let serves = |report: Report| report.edge.health != Health::Draining;
            while ask_edge(
                &self.fleet,
                edge,
                &Request::Report { links: false, revoked: String::new(), detail: Detail::Brief },
            )
            .await
            .is_ok_and(serves)
            {
                sleep(RETRY / 10).await;
            }
            Ok(())
        };
        match self.runtime.block_on(async { timeout(FLEET_WAIT, drain).await }) {
            Ok(drained) => drained,
            Err(_) => Err(Error::Refused(format!("edge {edge} has not begun to drain"))),
        }
    }

    /// Adds an edge to the running fleet.
    pub fn add_edge(&self, peer: Peer) -> Result<(), Error> {
        self.change(Request::AddEdge { peer })
    }

    /// Takes an edge out of the running fleet.
    ///
    /// It does not count the copies of titles: call it within [`Self::if_spare`].
    pub fn remove_edge(&self, edge: EdgeId) -> Result<(), Error> {
        let request = Request::RemoveEdge { edge };
        let removal = ask_fleet_if(&self.fleet, &request, || self.renew_locks());
        self.runtime.block_on(removal).map(|Done {}| ())
    }

    /// Has restarted edges stop waiting for `edges`, which gives up any change that only those hold.
    pub fn continue_without(&self, edges: Vec<EdgeId>) -> Result<(), Error> {
        if self.fleet.edges().iter().all(|peer| edges.contains(&peer.id)) {
            return Err(Error::Refused("that would leave no edge to go on".into()));
        }
        // An edge that is cut off from the others knows of no one who waits for it.
        let request = Request::ContinueWithout { edges: edges.clone() };
        self.runtime.block_on(ask_all(&self.fleet, &edges, &request)).map(|Done {}| ())
    }

    async fn renew_locks(&self) -> Result<(), Error> {
        match &mut *self.locks.lock().await {
            Some(locks) => locks.renew(&self.fleet).await,
            None => Ok(()),
        }
    }

    fn stamp(&self) -> Result<Stamp, Error> {
        self.stamp.clone().map_or_else(|| self.seen().map(Stamp::from), Ok)
    }

    fn ask_all<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.runtime.block_on(ask_all(&self.fleet, &[], &request))
    }

    fn change(&self, request: Request) -> Result<(), Error> {
        self.ask(request).map(|Done {}| ())
    }

    fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.runtime.block_on(ask_fleet(&self.fleet, &request))
    }
}
