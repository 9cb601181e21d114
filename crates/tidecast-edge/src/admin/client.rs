//! The operator's side.

mod call_offs;
mod consoles;
mod downloads;
mod feed;
mod one_edge;

mod titles;

pub use consoles::Ban;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{join_all, select_ok};
use serde::de::DeserializeOwned;
use tidecast_fleet::{Archive, Chain, Edge, Format, Genesis, LocalCopy, Members, Place, Stamp};
use tidecast_trust::{ArchiveAddress, FleetDir, Heard, KeyAndCertificate};
use tidecast_wire::catalogue::{Branch, Move};
use tidecast_wire::ids::{EdgeId, Name};
use tidecast_wire::layout::Layout;
use tidecast_wire::network_map::NetworkMap;
use tidecast_wire::product::Product;
use tidecast_wire::studio::{Studio, StudioId};
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::link::{
    EDGE_WAIT, FLEET_WAIT, Link, RETRY, ask_all, ask_edge, ask_fleet, ask_fleet_if, ask_rest,
};
use super::maintenance::Locks;
use super::protocol::{
    Branches, Detail, Done, Failure, Given, Head, Network, Passed, Recognised, Report, Request,
    Studios, TimeOfDay, Titles, TrustedKeys,
};
use super::roster::Roster;
use super::{
    BuildIndex, Error, Health, Progress, PublishOptions, Published, Seed, Seeded, Status, Step,
    TitleStatus, certificates, history, old_archives, publish, seeding, status, unconfirmed,
};

/// The most consoles in one edit. So many of the longest names fit one message.
pub const BATCH: usize = 16_384;
/// If the edges' clocks leave more doubt than this, no certificate is dated by them.
const SURE_TIME: Duration = Duration::from_secs(10);

/// Runs admin commands against a fleet. Calls block, and several threads may make them at once.
///
/// A command that changes the fleet works with a minority of edges down, is tried for 30 s through
/// elections, and is safe to run again. It never undoes a command that began after it.
#[derive(Debug)]
pub struct Client {
    fleet: FleetDir,
    runtime: Runtime,
    /// What the command had seen when it began.
    seen: Option<Stamp>,
    knows_better: bool,
    /// Those of [`Self::if_spare`], while it runs.
    locks: Mutex<Option<Locks>>,
}

impl Client {
    /// Checks the operator's credentials. No edge is contacted yet.
    pub fn new(fleet: &FleetDir) -> Result<Self, Error> {
        fleet.admin_tls().and(fleet.revocations())?;
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build();
        Ok(Self {
            fleet: fleet.clone(),
            runtime: runtime.map_err(Error::Start)?,
            seen: None,
            knows_better: false,
            locks: Mutex::default(),
        })
    }

    /// Begins a command: no later edit of this client undoes a change that comes after this call.
    /// Without it, that holds from the start of each edit's own call. It also learns the fleet's edges.
    pub fn begin(&mut self) -> Result<(), Error> {
        self.ask(Request::Head {}).map(|head| self.begin_at(head))
    }

    /// The same for a ban, which is tried for 90 s even with every edge down.
    pub fn begin_patiently(&mut self) -> Result<(), Error> {
        self.ask_all(Request::Head {}).map(|head| self.begin_at(head))
    }

    fn begin_at(&mut self, head: Head) {
        self.seen = Some(head.stamp());
        let Head { members, .. } = head;
        self.knows_better |= Roster { members, is_current: true }.apply_to(&mut self.fleet);
    }

    /// Goes on with the edges that a status has named.
    pub fn follow(&mut self, status: &Status) {
        self.knows_better |= status.roster.apply_to(&mut self.fleet);
    }

    /// Whether it has learnt that the fleet has other edges than its folder lists.
    pub fn knows_better(&self) -> bool {
        self.knows_better
    }

    /// Writes the fleet's present edges to a folder.
    pub fn save_edges(&self, mut folder: FleetDir) -> Result<(), Error> {
        match (Roster { members: self.members()?, is_current: true }).apply_to(&mut folder) {
            true => Ok(folder.save_edges()?),
            false => Ok(()),
        }
    }

    /// Its folder, with the certificates and the later additions and removals that running edges know
    /// of. That needs no majority, and undoes nothing that the folder has and the fleet has lost.
    pub fn informed_folder(&self) -> FleetDir {
        let (status, mut fleet) = (self.brief_status(), self.fleet.clone());
        let mut reports = status.edges.iter().filter_map(|edge| edge.report.as_ref());
        let current = reports.find(|it| it.fleet.current).map(|it| it.fleet.edge);
        Roster { is_current: false, ..status.roster.clone() }.apply_to(&mut fleet);
        // The folder lacks an earlier edge. Either it never heard of that, or the fleet has lost its removal.
        if status.roster.apply_to(&mut fleet.clone())
            && matches!(self.copy_history_within(EDGE_WAIT), Ok(()) | Err(Error::LostBans(..)))
        {
            status.roster.apply_to(&mut fleet);
        }
        let ask = |edge| self.runtime.block_on(ask_edge(&fleet, edge, &Request::TimeOfDay {})).ok();
        let is_sure = |it: &TimeOfDay| it.latest < it.earliest + SURE_TIME;
        let time = current.and_then(ask).filter(is_sure).map(|time| time.earliest);
        fleet.hear(Heard { time, ..status.heard });
        fleet
    }

    /// Whether an edge is in touch with a majority just now.
    pub fn has_majority(&self) -> bool {
        self.brief_status().has_majority()
    }

    fn brief_status(&self) -> Status {
        self.runtime.block_on(status::gather(&self.fleet, false, Detail::Brief))
    }

    /// Begins the history of a new fleet that has the folder's edges, in the folder's archive.
    pub fn found(&self) -> Result<(), Error> {
        self.found_with(self.fleet.archive()?, Genesis::default())
    }

    /// The same in any archive, for a fleet that starts with more than its edges.
    /// Those that `genesis` does not describe serve consoles, and have no site.
    pub fn found_with(&self, archive: &ArchiveAddress, genesis: Genesis) -> Result<(), Error> {
        self.runtime.block_on(history::begin(&self.fleet, archive, genesis))
    }

    /// Checks every entry of an archive, and that it takes writes. Returns how many it has.
    pub fn check_archive(&self, archive: &ArchiveAddress) -> Result<u64, Error> {
        let store = history::open(archive, &self.fleet)?;
        Ok(self.runtime.block_on(history::check(store, &self.fleet.archive_key()?))?.head().slot)
    }

    /// Fails if the folder's copy of the history has changes that the fleet has lost. Otherwise it
    /// brings that copy up to date, if it can be written.
    pub fn copy_history(&self) -> Result<(), Error> {
        self.copy_history_within(FLEET_WAIT)
    }

    /// The same, unless no majority answers within `wait`.
    pub fn copy_history_within(&self, wait: Duration) -> Result<(), Error> {
        self.runtime.block_on(history::compare(&self.fleet, wait, true))
    }

    /// The folder's copy of the history.
    pub fn folder_copy(&self) -> Result<Chain, Error> {
        Ok(LocalCopy::chain_in(self.fleet.path(), &self.fleet.archive_key()?)?)
    }

    /// Writes a new archive, by default at the folder's place, and has the edges refuse the old one.
    pub fn seed_archive(
        &self,
        archive: Option<&ArchiveAddress>,
        from: Seed,
    ) -> Result<Seeded, Error> {
        self.runtime.block_on(seeding::seed(&self.fleet, archive, from))
    }

    /// Marks the old archives that were out of reach when the fleet left them, and warns of those that still are.
    pub fn mark_old_archives(&self) -> Vec<String> {
        let warnings = self.runtime.block_on(old_archives::settle(&self.fleet));
        warnings.unwrap_or_else(|error| vec![format!("can't mark the old archives: {error}")])
    }

    /// Fails if the folder has missed a move of the archive.
    pub fn check_archive_has_not_moved(&self) -> Result<(), Error> {
        self.runtime.block_on(old_archives::check_not_moved(&self.fleet))
    }

    /// Whether a fleet could start from the archive at an address.
    pub fn is_live_archive(&self, address: &ArchiveAddress) -> Result<bool, Error> {
        let archive =
            Archive::new(history::open(address, &self.fleet)?, &self.fleet.archive_key()?);
        let found =
            self.runtime.block_on(async { tokio::try_join!(archive.id(), archive.moves()) });
        Ok(found.is_ok_and(|(_, moves)| moves.is_empty()))
    }

    /// Publishes a file. It returns once a majority of edges have synced it and the log lists it.
    pub fn publish(
        &self,
        file: &Path,
        name: Name,
        options: PublishOptions,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Published, Error> {
        self.upload(file.try_into()?, name, options, progress)
    }

    /// The same, with what else is known of the file.
    pub fn upload(
        &self,
        file: publish::Upload,
        name: Name,
        options: PublishOptions,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Published, Error> {
        let options = (options, None, self.stamp()?);
        self.runtime.block_on(publish::file(&self.fleet, file, name, options, progress))
    }

    /// Publishes a file that is a build's index or preview. An index opens the parts that came before it.
    pub fn publish_index(
        &self,
        (file, index): (&Path, BuildIndex),
        name: Name,
        release_at: Option<u64>,
    ) -> Result<Published, Error> {
        // Consoles fetch it by unicast.
        let options =
            (PublishOptions { channels: Some(1), release_at }, Some(index), self.stamp()?);
        self.runtime.block_on(publish::file(
            &self.fleet,
            file.try_into()?,
            name,
            options,
            &mut |_| {},
        ))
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

    /// The edges that are running, whatever their version.
    pub fn running_edges(&self) -> Vec<EdgeId> {
        let if_running = async |edge| match Link::connect(&self.fleet, edge).await {
            Err(Failure::Silent(_)) => None,
            _ => Some(edge),
        };
        let asked = join_all(self.fleet.edges().iter().map(|edge| if_running(edge.id)));
        self.runtime.block_on(asked).into_iter().flatten().collect()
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
        self.ask(Request::Network { committed: false }).map(|Network { map }| map)
    }

    /// The map that was set last, though it may wait for the archive.
    pub fn committed_network(&self) -> Result<Arc<NetworkMap>, Error> {
        self.ask(Request::Network { committed: true }).map(|Network { map }| map)
    }

    /// Replaces the map. Downloads in progress follow it within a second.
    pub fn set_network(&self, map: NetworkMap) -> Result<(), Error> {
        self.change(Request::SetNetwork { stamp: self.stamp()?, map: Arc::new(map) })
    }

    /// The keys that may sign consoles' tokens.
    pub fn token_keys(&self) -> Result<TokenKeys, Error> {
        self.ask(Request::TokenKeys { committed: false }).map(|TrustedKeys { keys }| keys)
    }

    /// The same, with those that wait for the archive.
    pub fn committed_token_keys(&self) -> Result<TokenKeys, Error> {
        self.ask(Request::TokenKeys { committed: true }).map(|TrustedKeys { keys }| keys)
    }

    /// The same before a revocation, which waits for a fleet that is down.
    pub fn token_keys_patiently(&self) -> Result<TokenKeys, Error> {
        self.ask_all(Request::TokenKeys { committed: true }).map(|TrustedKeys { keys }| keys)
    }

    /// Whether a key that a [`KeySearch`](tidecast_trust::KeySearch) found is trusted to sign tokens.
    pub fn is_by_token_key(&self, signature: &[u8]) -> Result<bool, Error> {
        let request = Request::IsByTokenKey { signature: signature.to_vec().into() };
        self.ask(request).map(|Recognised { is_trusted }| is_trusted)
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

    /// The edges that the folder's revocations keep out, with the `known` ones, and whether most voters are left.
    pub fn shut_out_edges(&self, known: &[EdgeId]) -> Result<(Vec<EdgeId>, bool), Error> {
        certificates::shut_out(&self.fleet, &self.brief_status(), known)
    }

    /// Hands the folder's revocations to the edges, until most voters that are not `shut_out`
    /// have them on disk. It returns the rest of them, which learn from the others.
    pub fn spread_revocations(&self, shut_out: &[EdgeId]) -> Result<Vec<EdgeId>, Error> {
        self.runtime.block_on(certificates::spread(&self.fleet, shut_out))
    }

    /// Puts the folder's revoked certificates in the history, so that they outlast every disk.
    pub fn archive_revocations(&self) -> Result<(), Error> {
        let lists = self.fleet.revocations()?.to_pem();
        self.change(Request::RevokeCertificates { stamp: self.stamp()?, lists })
    }

    /// Every title, withdrawn ones too, by name.
    pub fn list(&self) -> Result<Vec<TitleStatus>, Error> {
        let Titles { titles } = self.ask(Request::Titles { committed: false, of: None })?;
        // Any edge can count its copies, but only a majority can say what is published.
        let counted = self.status().titles;
        let with_copies = |title: TitleStatus| {
            let found = counted.binary_search_by(|other| other.name.cmp(&title.name)).ok();
            match found.map(|at| &counted[at]).filter(|other| other.object == title.object) {
                Some(counted) => TitleStatus {
                    release_at: title.release_at,
                    withdrawn: title.withdrawn,
                    channels: title.channels,
                    product: title.product,
                    ..counted.clone()
                },
                None => title,
            }
        };
        Ok(titles.into_iter().map(with_copies).collect())
    }

    /// Every title, or one and its parts, with the changes that wait for the archive. Copies are not counted.
    pub fn committed_titles(&self, of: Option<&Name>) -> Result<Vec<TitleStatus>, Error> {
        let Titles { titles } = self.ask(Request::Titles { committed: true, of: of.cloned() })?;
        Ok(titles)
    }

    /// Whether its certificate is a studio's, which sees only its own titles and branches.
    pub fn is_studio(&self) -> bool {
        publish::is_studio(&self.fleet)
    }

    /// The history's studios, or `None` if it can hold none until the fleet's upgrade has ended. Only admins may ask.
    pub fn studios(&self) -> Result<Option<Vec<Studio>>, Error> {
        let mut reports = self.brief_status().edges.into_iter().filter_map(|edge| edge.report);
        if reports.all(|report| report.fleet.format < Format::V0_7) {
            return Ok(None);
        }
        self.ask(Request::Studios {}).map(|it: Studios| Some(it.studios))
    }

    /// How many titles a history that has [studios](Self::studios) had listed before it could.
    pub fn titles_before_studios(&self) -> Result<u32, Error> {
        self.ask(Request::Studios {}).map(|it: Studios| it.titles_before)
    }

    /// Gives a studio its names, which any that it comes `in_place_of` lose.
    pub fn add_studio(&self, studio: Studio, in_place_of: Vec<StudioId>) -> Result<(), Error> {
        self.change(Request::AddStudio { stamp: self.stamp()?, studio, in_place_of })
    }

    /// The branches, each with the moves whose times have come among its builds.
    pub fn branches(&self) -> Result<BTreeMap<Name, Branch>, Error> {
        self.ask(Request::Branches { committed: false }).map(|it: Branches| it.branches)
    }

    /// The same with the moves that wait for the archive, and the branches whose last such move is a rollback.
    pub fn committed_branches(&self) -> Result<(BTreeMap<Name, Branch>, BTreeSet<Name>), Error> {
        let Branches { branches, rolling_back } =
            self.ask(Request::Branches { committed: true })?;
        Ok((branches, rolling_back))
    }

    /// Moves a branch, in place of any move that was still to come. With `None`, removes it.
    pub fn set_branch(&self, name: Name, to: Option<Move>) -> Result<(), Error> {
        self.change(Request::SetBranch { stamp: self.stamp()?, name, to })
    }

    /// Gives a product to builds whose indexes state none, and returns them. A branch stands for its builds.
    pub fn give_product(&self, names: Vec<Name>, product: Product) -> Result<Vec<Name>, Error> {
        let request = Request::GiveProduct { stamp: self.stamp()?, names, product };
        self.ask(request).map(|Given { builds }| builds)
    }

    /// A short-lived token for all that this folder may publish, released or not. To renew one, ask
    /// with the same `serial`.
    pub fn pass(&self, serial: u32) -> Result<String, Error> {
        self.ask(Request::Pass { serial }).map(|Passed { token }| token)
    }

    /// Gives a title another release time. Downloads in progress stop if that time is still to come.
    pub fn reschedule(&self, name: Name, release_at: u64) -> Result<TitleStatus, Error> {
        self.ask(Request::Reschedule { stamp: self.stamp()?, name, release_at })
    }

    /// Takes a title down, and has the edges free its object.
    pub fn withdraw(&self, name: Name) -> Result<(), Error> {
        self.change(Request::Withdraw { stamp: self.stamp()?, name })
    }

    /// The edges that the log has, which may not be those of the folder.
    pub fn members(&self) -> Result<Members, Error> {
        self.ask(Request::Members {})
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
    pub fn add_edge(&self, edge: Edge) -> Result<(), Error> {
        self.change(Request::AddEdge { stamp: self.stamp()?, edge })
    }

    /// Takes an edge out of the running fleet.
    ///
    /// It does not count the copies of titles: call it within [`Self::if_spare`].
    pub fn remove_edge(&self, edge: EdgeId) -> Result<(), Error> {
        let request = Request::RemoveEdge { edge };
        let removal = ask_fleet_if(&self.fleet, &request, || self.renew_locks());
        match self.runtime.block_on(removal) {
            // An edge answers only once the vote has gone too, which may wait for another's archive.
            Err(Error::NoQuorum { .. }) if self.has_removed(edge) => Err(Error::InForce),
            outcome => outcome.map(|Done {}| ()),
        }
    }

    fn has_removed(&self, edge: EdgeId) -> bool {
        let Roster { members, is_current } = self.brief_status().roster;
        is_current && members.removed.contains(&edge)
    }

    /// Has the other edges go on without `edges`, which the operator must have turned off. They get the
    /// changes that this folder has seen wait for the archive.
    pub fn continue_without(&self, edges: Vec<EdgeId>) -> Result<(), Error> {
        if self.fleet.edges().iter().all(|peer| edges.contains(&peer.id)) {
            return Err(Error::Refused("that would leave no edge to go on".into()));
        }
        let request = Request::ContinueWithout { edges: edges.clone(), reads: Format::NEWEST };
        let kept = unconfirmed::chain(&self.fleet)?;
        self.runtime
            .block_on(ask_rest(&self.fleet, &edges, kept.as_ref(), &request))
            .map(|Done {}| ())
    }

    async fn renew_locks(&self) -> Result<(), Error> {
        match &mut *self.locks.lock().await {
            Some(locks) => locks.renew(&self.fleet).await,
            None => Ok(()),
        }
    }

    fn stamp(&self) -> Result<Stamp, Error> {
        match self.seen {
            Some(first) => Ok(first.another()),
            None => self.ask(Request::Head {}).map(|head: Head| head.stamp()),
        }
    }

    /// The end of the history, with every change that is in force.
    pub fn head(&self) -> Result<Place, Error> {
        self.ask(Request::Head {}).map(|Head { place, .. }| place)
    }

    fn ask_all<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.runtime.block_on(ask_all(&self.fleet, &request))
    }

    fn change(&self, request: Request) -> Result<(), Error> {
        self.ask(request).map(|Done {}| ())
    }

    fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.runtime.block_on(ask_fleet(&self.fleet, &request))
    }
}
