//! Writing a new archive from the copies of the history.
//!
//! A confirmed change is in most voters' copies, so the newest of any majority's has them all. The
//! edges leave the old archive before their copies are taken, so that no later change is confirmed there.
//! That can't be undone, so all that can fail for another reason comes first. Every step can be repeated.
//!
//! It first follows the marks in each place that the folder or an edge names, and writes the entries that are known
//! to be confirmed. If a mark leads to no whole archive and no group runs, the edges may have been restored. So it
//! then refuses, unless most voters have heard of that mark's ID.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::UNIX_EPOCH;

use futures_util::future::join_all;
use tidecast_archive::Location;
use tidecast_fleet::{
    Archive, ArchiveError, ArchiveId, BadEntry, COPY_FILE, Chain, Flaw, Format, LocalCopy, Place,
};
use tidecast_trust::{ArchiveAddress, ArchiveKey, FleetDir};
use tidecast_wire::ids::{EdgeId, Name};

use super::link::{FLEET_WAIT, Link};
use super::old_archives::{self, Mark, open};
use super::protocol::{Answer, Done, Failure, OwnCopy, Request};
use super::{Error, history};

/// Which copies a new archive is made from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seed {
    /// Those of most voters, which loses nothing.
    MostVoters,
    /// Whichever can be had. Any later change is given up.
    Newest,
    /// This edge's alone.
    Edge(EdgeId),
    /// That in the fleet's folder alone.
    Folder,
}

/// A new archive.
#[derive(Clone, Debug)]
pub struct Seeded {
    /// How many entries it has.
    pub entries: u64,
    /// Whether the folder or an edge named another place.
    pub has_moved: bool,
    /// Whether its group outlasts the restart of any one edge. If not, most voters need the new place to start one.
    pub has_spare: bool,
    /// Words for each old place from which a fleet could still start, and each title that is given up.
    pub warnings: Vec<String>,
}

pub(super) async fn seed(
    fleet: &FleetDir,
    named: Option<&ArchiveAddress>,
    from: Seed,
) -> Result<Seeded, Error> {
    let address = named.unwrap_or(fleet.archive()?);
    let (key, target) = (fleet.archive_key()?, Location::here(address));
    let mut copies = Copies::gather(fleet, &key).await?;
    if let Some(place) = copies.used_instead_of(address).filter(|_| named.is_none()) {
        return Err(Error::Refused(ArchiveError::Moved(place.to_string()).to_string()));
    }
    copies.check_readable()?;
    let chain = copies.choose(from)?;
    if from == Seed::MostVoters {
        let found = async { open(&target, fleet, &key)?.catch_up(&mut chain.clone()).await };
        copies.check_moves(&chain, &target, found.await.ok())?;
    }

    let store = history::prepare(address, fleet).await?;
    let (archive, unusable) = (Archive::new(store.clone(), &key), history::unusable(&*store));
    let in_the_way = |cause| {
        Error::Refused(format!("{}. Move that aside, or seed another place", unusable(cause)))
    };
    let held = Trail::follow(target.clone(), fleet, &key).await;
    held.check_fit_for(&chain).map_err(in_the_way)?;
    let (was_empty, is_marked_in_vain) = (held.id.is_none(), held.is_circular);
    let in_target = held.chain.clone();
    copies.add(held);
    archive.prefill(&chain, copies.known_confirmed(&chain)).await.map_err(&unusable)?;

    let id = copies.latest.max(copies.folder.archive()).next();
    copies.ask_edges(fleet, &key, Some((id, &target))).await;
    let unfinished = |cause: Error| {
        Error::Refused(format!(
            "{cause}. The edges may have left the old archive, so run this again"
        ))
    };
    let mut chain = copies.choose(from).map_err(unfinished)?;
    let mut lost = copies.adopt_orphans(&mut chain, in_target);
    archive.seed(&chain, id).await.map_err(&unusable).map_err(unfinished)?;
    if is_marked_in_vain {
        archive.reopen().await.map_err(&unusable)?;
    }
    copies.replace_folders(&chain, fleet)?;

    copies.places.retain(|place| *place != target);
    let mark = |place: &Location| Mark { place: place.clone(), moved_to: target.clone(), id };
    old_archives::owe(fleet, &Vec::from_iter(copies.places.iter().map(mark)))?;
    let mut warnings = old_archives::settle(fleet).await?;
    if let Some(rival) = archive.moves().await.map_err(&unusable)?.pop() {
        return Err(unusable(ArchiveError::Moved(rival.place)));
    }
    lost.extend(copies.all().flat_map(|copy| copy.titles_lost_to(&chain)));
    warnings.extend(lost.iter().map(|title| {
        format!("the title {title} is given up, as this history has withdrawn it or has no place for it. Publish it again if you want it")
    }));
    if was_empty
        && copies.configured.is_empty()
        && matches!(address, ArchiveAddress::Bucket { .. })
        && address == fleet.archive()?
    {
        warnings.push(format!(
            "no edge says on which server {address} was. If that was another, destroy it there"
        ));
    }
    let has_moved = address != fleet.archive()? || copies.configured.iter().any(|it| *it != target);
    let (voters, current) = (&chain.state().members.voters, &copies.current);
    let can_stop = |edge: &EdgeId| voters.is_quorum(|it| it != *edge && current.contains(&it));
    let has_spare = voters.new.len() == 1 || voters.new.iter().all(can_stop);
    Ok(Seeded { entries: chain.head().slot, has_moved, has_spare, warnings })
}

/// Where an archive's marks lead, and what is there. It is often lost or damaged.
struct Trail {
    /// From the first place to the last.
    places: Vec<Location>,
    /// Whether the marks go round. Version 0.5 could mark an archive as moved to itself.
    is_circular: bool,
    /// The ID that the last mark names, and the one that the last place has.
    named: Option<ArchiveId>,
    id: Option<ArchiveId>,
    /// Its entries up to any that can't be read, and why that can't.
    chain: Chain,
    fault: Option<ArchiveError>,
}

impl Trail {
    async fn follow(start: Location, fleet: &FleetDir, key: &ArchiveKey) -> Self {
        let (places, chain) = (vec![start], Chain::new(key));
        let mut trail =
            Self { places, is_circular: false, named: None, id: None, chain, fault: None };
        trail.fault = trail.read(fleet, key).await.err();
        trail
    }

    async fn read(&mut self, fleet: &FleetDir, key: &ArchiveKey) -> Result<(), ArchiveError> {
        let mut archive = open(self.end(), fleet, key)?;
        while let Some(to) = archive.moves().await?.pop() {
            let next = self.end().follow(&to.place).map_err(ArchiveError::Store)?;
            if self.places.contains(&next) {
                self.is_circular = to.id.is_none();
                self.is_circular.then_some(()).ok_or(ArchiveError::Moved(to.place))?;
                break;
            }
            self.named = self.named.max(to.id);
            self.places.push(next);
            archive = open(self.end(), fleet, key)?;
        }
        self.id = Some(archive.id().await?);
        archive.salvage(&mut self.chain).await.map(drop)
    }

    fn end(&self) -> &Location {
        self.places.last().expect("it begins with one")
    }

    fn check_fit_for(&self, chain: &Chain) -> Result<(), ArchiveError> {
        if self.places.len() > 1 && !self.is_circular {
            return Err(ArchiveError::Moved(self.end().to_string()));
        }
        match &self.fault {
            None
            | Some(
                ArchiveError::Empty | ArchiveError::Entry(BadEntry { flaw: Flaw::Missing, .. }),
            ) => {}
            Some(fault) => return Err(fault.clone()),
        }
        let mut shared = 1..=self.chain.head().slot.min(chain.head().slot);
        let other = shared.find(|slot| self.chain.place(*slot) != chain.place(*slot));
        other.map_or(Ok(()), |slot| Err(BadEntry { slot, flaw: Flaw::Diverges }.into()))
    }
}

struct Copies {
    folder: Chain,
    archives: Vec<Trail>,
    edges: BTreeMap<EdgeId, Chain>,
    /// An edge that lost its disk vouches for nothing, even once it has fetched another edge's copy.
    /// Each of those that do comes with the latest archive that it has heard of.
    vouching: BTreeMap<EdgeId, ArchiveId>,
    /// The edges that are in a group that runs.
    current: Vec<EdgeId>,
    /// The latest archive that any of them knows of.
    latest: ArchiveId,
    /// Every place that may hold an archive of the fleet, the folder's first.
    places: Vec<Location>,
    /// Those of them that edges' configs name, and those that they used before this seeding.
    configured: Vec<Location>,
    in_use: Vec<Location>,
}

impl Copies {
    async fn gather(fleet: &FleetDir, key: &ArchiveKey) -> Result<Self, Error> {
        let folder = LocalCopy::open(fleet.path())?.chain(key)?;
        let (archives, edges, vouching, current, latest) = Default::default();
        let (places, configured, in_use) = Default::default();
        let mut copies =
            Self { folder, archives, edges, vouching, current, latest, places, configured, in_use };
        copies.note(Location::here(fleet.archive()?));
        old_archives::owed(fleet)?.into_iter().for_each(|mark| copies.note(mark.place));
        copies.ask_edges(fleet, key, None).await;
        let trails = copies.places.iter().map(|place| Trail::follow(place.clone(), fleet, key));
        join_all(trails).await.into_iter().for_each(|trail| copies.add(trail));
        Ok(copies)
    }

    fn add(&mut self, trail: Trail) {
        self.latest = self.latest.max(trail.id.max(trail.named).unwrap_or_default());
        trail.places.iter().for_each(|place| self.note(place.clone()));
        self.archives.push(trail);
    }

    fn note(&mut self, place: Location) {
        if !self.places.contains(&place) {
            self.places.push(place);
        }
    }

    async fn ask_edges(
        &mut self,
        fleet: &FleetDir,
        key: &ArchiveKey,
        leave_for: Option<(ArchiveId, &Location)>,
    ) {
        let ask = async |edge| Some((edge, copy_of(fleet, edge, key, leave_for).await.ok()?));
        let answers = join_all(fleet.edges().iter().map(|edge| ask(edge.id))).await;
        (self.edges, self.vouching, self.current) = Default::default();
        for (edge, (chain, answer, is_current)) in answers.into_iter().flatten() {
            self.vouching.extend(answer.vouches.then_some((edge, answer.archive)));
            self.current.extend(is_current.then_some(edge));
            self.latest = self.latest.max(answer.archive);
            self.edges.extend((chain.head().slot > 0).then_some((edge, chain)));
            let OwnCopy { place, moved_to, .. } = answer;
            self.configured.extend(place.clone());
            self.in_use.extend(moved_to.clone().or(place.clone()).filter(|_| leave_for.is_none()));
            place.into_iter().chain(moved_to).for_each(|place| self.note(place));
        }
    }

    /// A copy that this build reads only in part would pass for one that is damaged.
    fn check_readable(&self) -> Result<(), Error> {
        for fault in self.archives.iter().filter_map(|trail| trail.fault.as_ref()) {
            if matches!(fault, ArchiveError::Entry(BadEntry { flaw: Flaw::TooNew(_), .. })) {
                return Err(Error::Refused(fault.to_string()));
            }
        }
        Ok(())
    }

    /// Edges that are in no group may have been restored from before a move, unless most have heard of it. Only the
    /// place that the archive moved to then has the later changes, so it must be whole, unless a yet later archive was
    /// `found` at the target.
    fn check_moves(
        &self,
        chain: &Chain,
        target: &Location,
        found: Option<ArchiveId>,
    ) -> Result<(), Error> {
        let voters = &chain.state().members.voters;
        if voters.is_quorum(|it| self.current.contains(&it)) || found > Some(self.latest) {
            return Ok(());
        }
        for trail in self.archives.iter().filter(|trail| trail.places.len() > 1) {
            let end = trail.end();
            // A folder that has missed the move must first be led to its end.
            let goes_further = self.places[0] == *end && !trail.places.contains(target);
            let knows =
                |edge| trail.named.is_some() && self.vouching.get(&edge) >= trail.named.as_ref();
            if trail.fault.is_some() || trail.id < trail.named {
                if voters.is_quorum(knows) {
                    continue;
                }
                let cause = trail.fault.clone().unwrap_or(ArchiveError::Replaced);
                return Err(Error::Refused(format!(
                    "the archive has moved to {end}, and the edges' copies may be from before that. There, {cause}. \
                     Bring it back, name the place that it has moved to since, or go on from entry {} with \
                     --give-up-later-changes",
                    chain.head().slot
                )));
            } else if end != target && !goes_further && !trail.is_circular {
                return Err(Error::Refused(ArchiveError::Moved(end.to_string()).to_string()));
            }
        }
        Ok(())
    }

    /// Where the edges have a whole archive, if none of them uses this address.
    fn used_instead_of(&self, address: &ArchiveAddress) -> Option<&Location> {
        let used = || self.archives.iter().filter(|trail| self.in_use.contains(&trail.places[0]));
        let whole = used().find(|trail| trail.fault.is_none() && trail.id == Some(self.latest))?;
        used().all(|trail| trail.end().address != *address).then(|| whole.end())
    }

    /// The copies that have only confirmed entries.
    fn confirmed(&self) -> impl Iterator<Item = &Chain> {
        self.archives.iter().map(|trail| &trail.chain).chain([&self.folder])
    }

    fn confirmed_heads(&self) -> impl Iterator<Item = Place> {
        self.confirmed().map(Chain::head)
    }

    /// Adds to a chain the bans and publishes that no edge could bring back. Returns the titles that it can't hold.
    fn adopt_orphans(&self, chain: &mut Chain, in_target: Chain) -> BTreeSet<Name> {
        // Entries that are in the new place already stay there, as after a seeding that was cut short.
        if in_target.contains(chain.head()) {
            *chain = in_target;
        }
        let goes_further = |other: &Chain, head| other.contains(head) && other.head() != head;
        let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let mut left_out = BTreeSet::new();
        for copy in self.confirmed() {
            // A longer copy may have undone its bans.
            let is_covered = self.edges.values().any(|edge| edge.contains(copy.head()))
                || self.confirmed().any(|other| goes_further(other, copy.head()));
            if !is_covered {
                left_out.append(&mut chain.adopt_orphans_of(copy, now));
            }
        }
        left_out
    }

    /// How many of a chain's entries can't lose their slots before the edges have left the old archive.
    fn known_confirmed(&self, chain: &Chain) -> u64 {
        self.confirmed_heads().filter(|it| chain.contains(*it)).map(|it| it.slot).max().unwrap_or(0)
    }

    /// The folder's copy is kept beside the new one, if it has entries that were given up.
    fn replace_folders(&self, chain: &Chain, fleet: &FleetDir) -> Result<(), Error> {
        if !chain.contains(self.folder.head()) {
            let copy = fleet.path().join(COPY_FILE);
            let mut names = (1..).map(|number| copy.with_extension(format!("given-up-{number}")));
            let aside = names.find(|name| !name.exists()).expect("the numbers have no end");
            fs::rename(copy, &aside)
                .map_err(|cause| tidecast_trust::Error::Io { path: aside, cause })?;
        }
        Ok(LocalCopy::open(fleet.path())?.save(chain, 0)?)
    }

    fn all(&self) -> impl Iterator<Item = &Chain> {
        self.edges.values().chain(self.confirmed())
    }

    fn choose(&self, from: Seed) -> Result<Chain, Error> {
        let refused = |cause: String| Err(Error::Refused(cause));
        let candidates = match from {
            Seed::MostVoters | Seed::Newest => self.all().cloned().collect(),
            Seed::Edge(edge) => Vec::from_iter(self.edges.get(&edge).cloned()),
            Seed::Folder => vec![self.folder.clone()],
        };
        // An edge's copy may end with entries that lost their slots, but all of these were confirmed.
        let has_confirmed = |newest: &Chain| {
            let lacking = self
                .confirmed_heads()
                .find(|head| !newest.contains(*head))
                .filter(|_| matches!(from, Seed::MostVoters | Seed::Newest));
            lacking.map_or(Ok(()), |head| Err(BadEntry { slot: head.slot, flaw: Flaw::Diverges }))
        };
        let newest = match Chain::newest(&candidates).and_then(|it| has_confirmed(it).map(|()| it))
        {
            Ok(newest) => newest,
            Err(BadEntry { flaw: Flaw::Missing, .. }) => {
                return refused("no such copy of the history can be had".into());
            }
            Err(BadEntry { slot, .. }) => {
                return refused(format!(
                    "the copies differ at entry {slot}: choose one with --from"
                ));
            }
        };
        let has_copy = |edge| self.vouching.contains_key(&edge);
        if from == Seed::MostVoters && !newest.state().members.voters.is_quorum(has_copy) {
            let edges = Vec::from_iter(self.vouching.keys().map(|edge| edge.0));
            return refused(format!(
                "it takes the copies of most voters, and only the edges {edges:?} gave one. Start the \
                 others, or go on from entry {} with --give-up-later-changes",
                newest.head().slot
            ));
        }
        Ok(newest.clone())
    }
}

/// An edge's copy, what it says with the last page, and whether it is in a group that runs.
async fn copy_of(
    fleet: &FleetDir,
    edge: EdgeId,
    key: &ArchiveKey,
    leave_for: Option<(ArchiveId, &Location)>,
) -> Answer<(Chain, OwnCopy, bool)> {
    let (link, mut chain) = (Link::connect(fleet, edge).await?, Chain::new(key));
    if let Some((next, place)) = leave_for {
        let request =
            Request::LeaveArchive { next, place: Some(place.clone()), reads: Format::NEWEST };
        let Done {} = link.ask(&request, FLEET_WAIT).await?;
    }
    loop {
        let request = Request::OwnCopy { after: chain.head().slot, reads: Format::NEWEST };
        let page: OwnCopy = link.ask(&request, FLEET_WAIT).await?;
        if page.sealed.is_empty() {
            let is_current = link.ask::<Done>(&Request::Ready {}, FLEET_WAIT).await.is_ok();
            return Ok((chain, page, is_current));
        }
        let pushed = chain.extend(page.sealed);
        pushed.map_err(|flaw| Failure::NotNow(flaw.to_string()))?;
    }
}
