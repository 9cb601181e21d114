//! Writing a new archive from the copies of the history.
//!
//! A confirmed change is in most voters' copies, so the newest of any majority's has them all. The
//! edges leave the old archive before their copies are taken, so that no later change is confirmed there.

use std::collections::BTreeMap;
use std::fs;

use futures_util::future::join_all;
use tidecast_fleet::{
    Archive, ArchiveError, ArchiveId, BadEntry, COPY_FILE, Chain, Flaw, LocalCopy,
};
use tidecast_trust::{ArchiveAddress, ArchiveKey, FleetDir};
use tidecast_wire::ids::EdgeId;

use super::link::{FLEET_WAIT, Link};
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
#[derive(Clone, Copy, Debug)]
pub struct Seeded {
    /// How many entries it has.
    pub entries: u64,
    /// Whether no fleet can start from the old one.
    pub old_is_closed: bool,
}

pub(super) async fn seed(
    fleet: &FleetDir,
    address: &ArchiveAddress,
    from: Seed,
) -> Result<Seeded, Error> {
    let key = fleet.archive_key()?;
    let folder = LocalCopy::open(fleet.path())?.chain(&key)?;
    let mut copies = Copies {
        folder,
        archives: Vec::new(),
        edges: BTreeMap::new(),
        vouching: Vec::new(),
        latest: ArchiveId::default(),
    };
    copies.ask_edges(fleet, &key, None).await;
    let old = history::open(fleet.archive()?, fleet).ok().map(|old| Archive::new(old, &key));
    // It is usually lost or damaged, and whatever it has left is one more copy.
    if let Some(old) = &old
        && let Err(ArchiveError::Moved(place)) = copies.read(old, &key).await
        && place != address.to_string()
    {
        return Err(Error::Refused(ArchiveError::Moved(place).to_string()));
    }
    let chain = copies.choose(from)?;

    let store = history::prepare(address, fleet).await?;
    let (archive, unusable) = (Archive::new(store.clone(), &key), history::unusable(&*store));
    let in_the_way = |cause| {
        Error::Refused(format!("{}. Move that aside, or seed another place", unusable(cause)))
    };
    let held = copies.read(&archive, &key).await.map_err(in_the_way)?;
    let mut shared = 1..=held.head().slot.min(chain.head().slot);
    if let Some(slot) = shared.find(|slot| held.place(*slot) != chain.place(*slot)) {
        return Err(in_the_way(BadEntry { slot, flaw: Flaw::Diverges }.into()));
    }

    let id = copies.latest.max(copies.folder.archive()).next();
    copies.ask_edges(fleet, &key, Some(id)).await;
    let chain = copies.choose(from)?;
    archive.seed(&chain, id).await.map_err(&unusable)?;
    if !chain.contains(copies.folder.head()) {
        let copy = fleet.path().join(COPY_FILE);
        let aside = copy.with_extension(format!("given-up-{}", id.generation));
        fs::rename(copy, &aside)
            .map_err(|cause| tidecast_trust::Error::Io { path: aside, cause })?;
    }
    LocalCopy::open(fleet.path())?.save(&chain, 0)?;
    let old_is_closed = match old {
        Some(old) => close(&old, &key, id, address).await,
        None => false,
    };
    Ok(Seeded { entries: chain.head().slot, old_is_closed })
}

/// Retires the old archive, unless it is the new one, perhaps by another name. Returns whether that worked.
async fn close(old: &Archive, key: &ArchiveKey, new: ArchiveId, place: &ArchiveAddress) -> bool {
    match old.catch_up(&mut Chain::new(key)).await {
        Ok(id) if id == new => true,
        Err(ArchiveError::Store(_) | ArchiveError::Empty) => false,
        _ => old.retire(&place.to_string()).await.is_ok(),
    }
}

struct Copies {
    folder: Chain,
    archives: Vec<Chain>,
    edges: BTreeMap<EdgeId, Chain>,
    /// An edge that lost its disk vouches for nothing, even once it has fetched another edge's copy.
    vouching: Vec<EdgeId>,
    /// The latest archive that any of them knows of.
    latest: ArchiveId,
}

impl Copies {
    /// Takes an archive's entries up to any gap, and returns them.
    async fn read(&mut self, archive: &Archive, key: &ArchiveKey) -> Result<Chain, ArchiveError> {
        let mut chain = Chain::new(key);
        let outcome = archive.catch_up(&mut chain).await;
        self.archives.push(chain.clone());
        match outcome {
            Ok(id) => self.latest = self.latest.max(id),
            Err(
                ArchiveError::Empty | ArchiveError::Entry(BadEntry { flaw: Flaw::Missing, .. }),
            ) => {}
            Err(error) => return Err(error),
        }
        Ok(chain)
    }

    async fn ask_edges(
        &mut self,
        fleet: &FleetDir,
        key: &ArchiveKey,
        leave_for: Option<ArchiveId>,
    ) {
        let ask = async |edge| Some((edge, copy_of(fleet, edge, key, leave_for).await.ok()?));
        let answers = join_all(fleet.edges().iter().map(|edge| ask(edge.id))).await;
        self.edges.clear();
        self.vouching.clear();
        for (edge, (chain, archive, vouches)) in answers.into_iter().flatten() {
            self.vouching.extend(vouches.then_some(edge));
            self.latest = self.latest.max(archive);
            self.edges.extend((chain.head().slot > 0).then_some((edge, chain)));
        }
    }

    fn choose(&self, from: Seed) -> Result<Chain, Error> {
        let refused = |cause: String| Err(Error::Refused(cause));
        let all = self.edges.values().chain(&self.archives).chain([&self.folder]);
        let candidates = match from {
            Seed::MostVoters | Seed::Newest => all.cloned().collect(),
            Seed::Edge(edge) => Vec::from_iter(self.edges.get(&edge).cloned()),
            Seed::Folder => vec![self.folder.clone()],
        };
        // An edge's copy may end with entries that lost their slots, but all of these were confirmed.
        let has_confirmed = |newest: &Chain| {
            let mut heads = self.archives.iter().chain([&self.folder]).map(Chain::head);
            let lacking = heads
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
        let has_copy = |edge| self.vouching.contains(&edge);
        if from == Seed::MostVoters && !newest.state().members.voters.is_quorum(has_copy) {
            let edges = Vec::from_iter(self.vouching.iter().map(|edge| edge.0));
            return refused(format!(
                "it takes the copies of most voters, and only the edges {edges:?} gave one. Start the \
                 others, or go on from entry {} with --give-up-later-changes",
                newest.head().slot
            ));
        }
        Ok(newest.clone())
    }
}

/// An edge's copy, the latest archive that it knows of, and whether it vouches for the copy.
async fn copy_of(
    fleet: &FleetDir,
    edge: EdgeId,
    key: &ArchiveKey,
    leave_for: Option<ArchiveId>,
) -> Answer<(Chain, ArchiveId, bool)> {
    let (link, mut chain) = (Link::connect(fleet, edge).await?, Chain::new(key));
    if let Some(next) = leave_for {
        let Done {} = link.ask(&Request::LeaveArchive { next }, FLEET_WAIT).await?;
    }
    loop {
        let request = Request::OwnCopy { after: chain.head().slot };
        let OwnCopy { sealed, archive, vouches } = link.ask(&request, FLEET_WAIT).await?;
        if sealed.is_empty() {
            return Ok((chain, archive, vouches));
        }
        let pushed = sealed.into_iter().try_for_each(|entry| chain.push(entry));
        pushed.map_err(|flaw| Failure::NotNow(flaw.to_string()))?;
    }
}
