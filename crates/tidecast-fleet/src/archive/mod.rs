//! The fleet's history in a create-only store.
//!
//! The store holds `log/SLOT` for each entry, `ids/ID` for each time that it was founded or seeded, and `epochs/N`
//! for each key epoch. Entry 1 is written last, and never by an edge, so a store that lacks it counts as down.
//!
//! A cold start may write its backlog as a *batch*: one object, named for its first slot, that holds the next slots
//! too. No one else can take those, since a writer creates an object only after it has seen all of the one before.
//! Only a put from before a rollback of the archive can land among them, and the batch then counts.

pub mod following;
mod succession;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::{try_join, try_join_all, try_join3};
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};
use tidecast_archive::{Created, Store};
use tidecast_trust::ArchiveKey;

use crate::history::chain::{BadEntry, Chain, page};
use crate::history::entry::{ArchiveId, Place, entry_name};
use crate::history::memory::{MemoryLimit, fits};
use crate::history::seal::{Flaw, Seal};

/// Objects that are read or written at once.
const AT_ONCE: usize = 32;
/// A reader checks so many of the last entries that it has already.
const OVERLAP: u64 = 32;
/// It takes a larger one on the word of the next, or the reads of a cold start would fill the line.
pub const LARGE_ENTRY: usize = 16 << 10;

/// A shorter backlog is written an entry at a time, since a batch costs every later read a round trip.
const LEAST_BATCH: usize = 8;
/// A batch takes no entry that would make it larger than this.
const BATCH_BYTES: usize = 4 << 20;

/// A bucket lists 1,000 names in a round trip, so the slots are listed in parts of this many at once.
const LISTED_TOGETHER: usize = 900;

/// A store, with the key to what it holds.
#[derive(Clone)]
pub struct Archive {
    store: Arc<dyn Store>,
    seal: Seal,
    memory: Option<MemoryLimit>,
}

/// An archive's word of its successor.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Move {
    /// Where that is.
    pub place: String,
    /// Its ID, unless version 0.5 left the word.
    pub id: Option<ArchiveId>,
}

/// What an edge was told of a move.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Relocation {
    /// The place that its config named then. A config that names another is the later word.
    pub from: String,
    /// The new place, as a mark in the old one would name it.
    pub to: String,
    /// The archive that moved there. A later one may be elsewhere.
    #[serde(default)]
    pub archive: ArchiveId,
}

/// Why an archive can't be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    /// The store failed, or did not answer.
    #[error("the archive can't be reached: {0}")]
    Store(String),
    /// It has no entry 1.
    #[error("the archive is empty: it is not mounted, or it was lost and must be seeded again")]
    Empty,
    /// The fleet has moved to a later one.
    #[error(
        "the archive is not the fleet's latest: another was seeded, or its seeding did not finish"
    )]
    Replaced,
    /// The fleet has left it for the one at this place.
    #[error(
        "the archive has moved to {0}: run `tidecast seed-archive --archive {0}` if the fleet's folder does not know that"
    )]
    Moved(String),
    /// It lacks an entry that another edge has found in its own.
    #[error(
        "the archive lacks entry {0}, which another edge has written to its own: this is only a copy, or it was rolled back"
    )]
    Lacks(u64),
    /// An edge that has been shut out must learn no later change.
    #[error("this edge's certificate is revoked, so it no longer uses the archive")]
    Revoked,
    /// One of its entries can't be used.
    #[error("the archive's {0}")]
    Entry(#[from] BadEntry),
}

impl From<tidecast_archive::Error> for ArchiveError {
    fn from(error: tidecast_archive::Error) -> Self {
        Self::Store(error.to_string())
    }
}

/// What an edge wants of its archive. [`Archive::perform`] carries it out.
#[derive(Clone, Debug)]
pub struct ArchiveRequest {
    pub(crate) archive: ArchiveId,
    pub(crate) relocation: Option<Relocation>,
    pub(crate) job: Job,
    /// Whether the last answer, a moment ago, showed all that a write would check first.
    pub(crate) is_checked: bool,
}

#[derive(Clone, Debug)]
pub enum Job {
    /// Reads what a chain lacks, and checks its end.
    Read(Known),
    /// Reads a slot that should be filled.
    Get(u64),
    /// Reads the object that begins at a slot, which may well be empty.
    Probe(u64),
    /// Creates entries in order if the archive has the entry `after`, and stops at one that it holds differently.
    Write { after: Place, entries: Vec<Bytes>, may_batch: bool },
    /// Claims an epoch's number for the secret with this hash.
    Mark(u64, u64),
    /// Creates an object that nobody reads, with this random number in its name.
    Trial(u64),
}

/// What a reader has already.
#[derive(Clone, Debug)]
pub struct Known {
    slots: u64,
    /// The large entries among the last that it checks, but for the very last.
    large: Entries,
}

impl Known {
    /// A chain's first so many slots.
    pub fn of(chain: &Chain, slots: u64) -> Self {
        let last =
            (slots.saturating_sub(OVERLAP) + 1..slots).map(|it| (it, chain.sealed(it).clone()));
        Self { slots, large: last.filter(|(_, sealed)| sealed.len() > LARGE_ENTRY).collect() }
    }
}

/// The answer to an [`ArchiveRequest`].
#[derive(Clone, Debug)]
pub struct ArchiveReply(pub(crate) Found);

#[derive(Clone, Debug)]
pub enum Found {
    Tail(Tail),
    /// What a slot holds: the last of the object that was asked for, or the one at which a write stopped.
    Slot(u64, Option<Bytes>),
    /// The archive holds what was written.
    Same,
    /// The epoch's number is claimed for another secret.
    OtherMark,
}

/// Objects that have been read already, by name.
type Fetched = BTreeMap<String, Bytes>;
/// Entries by slot, in order.
type Entries = Vec<(u64, Bytes)>;

/// An archive's last entries.
#[derive(Clone, Debug)]
pub struct Tail {
    pub archive: ArchiveId,
    pub entries: Entries,
    /// How many slots from the first are filled, with no gap.
    pub unbroken: u64,
}

impl Tail {
    /// Adds to a chain the entries that it lacks. If that fails, the chain keeps the good ones before the bad.
    pub fn extend(&self, chain: &mut Chain) -> Result<(), BadEntry> {
        let head = chain.head().slot;
        let (held, new) = self.entries.split_at(self.entries.partition_point(|it| it.0 <= head));
        if let Some((slot, sealed)) = held.iter().find(|(slot, it)| chain.sealed(*slot) != it) {
            chain.open_after(chain.place(slot - 1).expect("it has the next"), sealed)?;
            return Err(BadEntry { slot: *slot, flaw: Flaw::Diverges });
        }
        let unbroken = new.iter().zip(head + 1..).take_while(|(entry, next)| entry.0 == *next);
        chain.extend(unbroken.map(|(entry, _)| entry.1.clone()))?;
        match chain.head().slot {
            last if last == head + new.len() as u64 => Ok(()),
            last => Err(BadEntry { slot: last + 1, flaw: Flaw::Missing }),
        }
    }
}

impl Archive {
    /// The archive in a store. Its calls take as long as the store's do.
    pub fn new(store: Arc<dyn Store>, key: &ArchiveKey) -> Self {
        Self { store, seal: Seal::new(key), memory: None }
    }

    /// Has it give up a read that would outgrow an edge's memory.
    pub(crate) fn within(self, memory: Option<MemoryLimit>) -> Self {
        Self { memory, ..self }
    }

    /// Writes a whole chain, and can be repeated. A fleet's first archive has the default ID.
    ///
    /// It fails, with nothing written, if the store holds any of the chain's slots differently.
    pub async fn seed(&self, chain: &Chain, id: ArchiveId) -> Result<(), ArchiveError> {
        self.prefill(chain, chain.head().slot).await?;
        self.write_id(id).await?;
        self.write_entry(chain, 1).await
    }

    /// The first step of seeding, for the entries up to a slot. It makes no archive of an empty store.
    pub async fn prefill(&self, chain: &Chain, up_to: u64) -> Result<(), ArchiveError> {
        let mut held = self.slots(up_to).await?;
        held.retain(|slot| *slot <= chain.head().slot);
        let entries = self.get_all(held, &Fetched::new()).await?;
        let held = Vec::from_iter(entries.iter().map(|(slot, _)| *slot));
        Tail { archive: chain.archive(), entries, unbroken: 0 }.extend(&mut chain.clone())?;
        let lacking = (2..=up_to).filter(|slot| held.binary_search(slot).is_err());
        let writes = Vec::from_iter(lacking.map(|slot| self.write_entry(chain, slot)));
        stream::iter(writes).buffered(AT_ONCE).try_collect().await
    }

    /// Makes a write wherever edges make theirs. The chain must just have been read from this archive.
    pub async fn try_writes(&self, chain: &Chain) -> Result<(), ArchiveError> {
        self.try_a_write(rand::random()).await?;
        self.write_entry(chain, 1).await
    }

    /// Adds to a chain the entries that it lacks, and returns the archive's ID. An empty chain checks every entry.
    pub async fn catch_up(&self, chain: &mut Chain) -> Result<ArchiveId, ArchiveError> {
        self.unless_moved(self.salvage(chain)).await
    }

    /// The same, even if the fleet has left it.
    pub async fn salvage(&self, chain: &mut Chain) -> Result<ArchiveId, ArchiveError> {
        let tail = self.read(Known::of(chain, chain.head().slot)).await?;
        tail.extend(chain)?;
        Ok(tail.archive)
    }

    /// Does what an edge asks. Nothing is written unless this is the archive that the edge means.
    pub async fn perform(&self, request: ArchiveRequest) -> Result<ArchiveReply, ArchiveError> {
        let is_meant = || self.check_is(request.archive);
        let last_of = |slot, ((), mut held): ((), Entries)| match held.pop() {
            Some((last, sealed)) => Found::Slot(last, Some(sealed)),
            None => Found::Slot(slot, None),
        };
        let found = match request.job {
            Job::Read(known) => match self.unless_moved(self.read(known)).await? {
                tail if tail.archive < request.archive => return Err(ArchiveError::Replaced),
                tail => Found::Tail(tail),
            },
            Job::Get(slot) => last_of(slot, try_join(is_meant(), self.find(slot, |_| true)).await?),
            Job::Probe(slot) => last_of(slot, try_join(is_meant(), self.object(slot)).await?),
            Job::Write { after, entries, may_batch } => {
                let mut held = Entries::new();
                if !request.is_checked {
                    let is_after = |sealed: &Bytes| Place::of(after.slot, sealed) == after;
                    held = try_join(is_meant(), self.find(after.slot, is_after)).await?.1;
                    let first = held.first().map(|(_, sealed)| sealed);
                    if !first.is_some_and(is_after) {
                        return Ok(ArchiveReply(Found::Slot(after.slot, first.cloned())));
                    }
                }
                self.write(after.slot, &entries, held, may_batch).await?
            }
            Job::Trial(random) => {
                is_meant().await?;
                self.try_a_write(random).await?;
                Found::Same
            }
            Job::Mark(epoch, hash) => {
                if !request.is_checked {
                    is_meant().await?;
                }
                // Each leader of a group must write the same bytes. A mark that does not open is only damaged.
                let name = format!("epochs/{epoch:010}");
                let other = self.claim(&name, &self.seal.close(&name, &hash, [0; 12])).await?;
                let other = other.filter(|other| self.seal.open::<u64>(&name, other).is_ok());
                other.map_or(Found::Same, |_| Found::OtherMark)
            }
        };
        Ok(ArchiveReply(found))
    }

    async fn try_a_write(&self, random: u64) -> Result<(), ArchiveError> {
        let name = format!("epochs/trial-{random:016x}");
        Ok(self.store.create(&name, Bytes::from_static(b"trial\n")).await.map(drop)?)
    }

    async fn write_entry(&self, chain: &Chain, slot: u64) -> Result<(), ArchiveError> {
        match self.claim(&entry_name(slot), chain.sealed(slot)).await? {
            None => Ok(()),
            Some(_) => Err(BadEntry { slot, flaw: Flaw::Diverges }.into()),
        }
    }

    /// Word of a move comes before any other fault.
    async fn unless_moved<T>(
        &self,
        read: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        try_join(self.check_not_moved(), read.map(Ok)).await?.1
    }

    /// It takes one round trip if the archive has no batch, and at most one entry past the `known`.
    async fn read(&self, known: Known) -> Result<Tail, ArchiveError> {
        let read = self.read_listed(&known, known.slots).await;
        let has_gap = match &read {
            Ok(tail) => tail.entries.last().is_some_and(|(last, _)| *last > tail.unbroken),
            Err(error) => *error == BadEntry { slot: 1, flaw: Flaw::Missing }.into(),
        };
        // A listing in parts can skip entries if the bucket's order is nearly sorted, so only a whole one shows a gap.
        if has_gap && known.slots > LISTED_TOGETHER as u64 {
            return self.read_listed(&known, 0).await;
        }
        read
    }

    /// Reads by one listing, in as many parts as the `expected` slots need.
    async fn read_listed(&self, known: &Known, expected: u64) -> Result<Tail, ArchiveError> {
        let (known, large) = (known.slots, &known.large);
        let likely = known.saturating_sub(OVERLAP) + 1..=known + 1;
        let likely = likely.filter(|slot| large.iter().all(|it| it.0 != *slot)).map(entry_name);
        let (archive, slots, mut fetched) =
            try_join3(self.id(), self.slots(expected), self.prefetch(likely.collect())).await?;
        let followed = large.iter().filter(|(slot, _)| slots.binary_search(&(slot + 1)).is_ok());
        fetched.extend(followed.map(|(slot, sealed)| (entry_name(*slot), sealed.clone())));
        match slots.first() {
            None => return Err(ArchiveError::Empty),
            Some(1) => {}
            Some(_) => return Err(BadEntry { slot: 1, flaw: Flaw::Missing }.into()),
        }
        let (entries, unbroken) = self.get_tail(&slots, known, &fetched).await?;
        // No edge may take the ID of an archive that is under another key.
        if let Some((slot, sealed)) = entries.first() {
            let opened = self.seal.decrypt(&entry_name(*slot), sealed);
            opened.map_err(|flaw| BadEntry { slot: *slot, flaw })?;
        }
        Ok(Tail { archive, entries, unbroken })
    }

    /// The entries of a [`Tail`], and how many slots are filled with no gap.
    async fn get_tail(
        &self,
        listed: &[u64],
        known: u64,
        fetched: &Fetched,
    ) -> Result<(Entries, u64), ArchiveError> {
        let (early, mut rest): (Vec<_>, _) = (listed.iter()).partition(|slot| {
            **slot > known.saturating_sub(OVERLAP) || may_be_batch(listed, **slot)
        });
        let mut entries = self.get_all(early, fetched).await?;
        // Nothing shows where a damaged batch ends. An old one is left to the leader's checks, as an old entry is.
        let old = known.min(listed.last().copied().unwrap_or(0)).saturating_sub(OVERLAP);
        let is_damaged_batch = |(slot, sealed): &&(u64, Bytes)| {
            listed.binary_search(slot).is_ok()
                && self.seal.decrypt(&entry_name(*slot), sealed).is_err()
        };
        let damaged = entries.iter().take_while(|it| it.0 <= old).find(is_damaged_batch);
        let is_filled = |slot: &u64| {
            damaged.is_some_and(|(first, _)| (*first..=old).contains(slot))
                || rest.binary_search(slot).is_ok()
                || entries.binary_search_by_key(slot, |it| it.0).is_ok()
        };
        let unbroken = (1..).take_while(is_filled).count() as u64;
        let skipped = known.min(unbroken).saturating_sub(OVERLAP);
        rest.retain(|slot| *slot > skipped);
        entries.retain(|(slot, _)| *slot > skipped);
        entries.extend(self.get_all(rest, fetched).await?);
        entries.sort_by_key(|(slot, _)| *slot);
        Ok((entries, unbroken))
    }

    /// Writes the `entries` that follow the slot `after`. The archive is known to have those that are `held`.
    async fn write(
        &self,
        after: u64,
        entries: &[Bytes],
        mut held: Entries,
        may_batch: bool,
    ) -> Result<Found, ArchiveError> {
        // A gap is filled an entry at a time, so that no batch reaches over a later object.
        let batches_after = match may_batch && entries.len() > LEAST_BATCH {
            true => self.slots(after).await?.pop().unwrap_or(u64::MAX),
            false => u64::MAX,
        };
        let (mut next, mut rest) = (after + 1, entries);
        loop {
            for (slot, theirs) in held.into_iter().filter(|(slot, _)| *slot > after) {
                if rest.split_off_first().is_some_and(|own| *own != theirs) {
                    return Ok(Found::Slot(slot, Some(theirs)));
                }
                next = slot + 1;
            }
            // The last entry is a `Start`, which every voter is about to ask for by its own name.
            let Some((_, backlog)) = rest.split_last() else { return Ok(Found::Same) };
            let batch = (next > batches_after).then(|| page(backlog.iter().cloned(), BATCH_BYTES));
            let own = match batch.filter(|batch| batch.len() >= LEAST_BATCH) {
                Some(batch) => self.seal.close(&batch_label(next), &batch, [0; 12]),
                None => rest[0].clone(),
            };
            held = self.unpack(next, self.claim(&entry_name(next), &own).await?.unwrap_or(own));
        }
    }

    /// The entries in the object that is named for a slot. A damaged batch passes for one damaged entry.
    fn unpack(&self, slot: u64, object: Bytes) -> Entries {
        let batch = self.seal.open(&batch_label(slot), &object);
        (slot..).zip(batch.unwrap_or_else(|_| vec![object])).collect()
    }

    async fn object(&self, slot: u64) -> Result<Entries, ArchiveError> {
        let object = self.store.get(&entry_name(slot)).await?;
        Ok(object.map_or_else(Entries::new, |object| self.unpack(slot, object)))
    }

    /// A slot's entry and those that follow it in its batch, or nothing if it is empty. It looks for a batch only
    /// if the slot's own object is not what was expected.
    async fn find(
        &self,
        slot: u64,
        is_expected: impl Fn(&Bytes) -> bool,
    ) -> Result<Entries, ArchiveError> {
        let own = self.object(slot).await?;
        if own.first().is_some_and(|(_, sealed)| is_expected(sealed)) {
            return Ok(own);
        }
        let listed = self.slots(slot).await?;
        let earlier = listed.iter().copied().filter(|it| *it < slot && may_be_batch(&listed, *it));
        let mut batched = self.get_all(earlier.collect(), &Fetched::new()).await?;
        batched.retain(|(other, _)| *other >= slot);
        Ok(if batched.is_empty() { own } else { batched })
    }

    /// Creates an object, and returns what the store holds instead, if that differs.
    async fn claim(&self, name: &str, bytes: &Bytes) -> Result<Option<Bytes>, ArchiveError> {
        if self.store.create(name, bytes.clone()).await? == Created::New {
            return Ok(None);
        }
        let held = self.store.get(name).await?;
        let held = held.ok_or_else(|| ArchiveError::Store(format!("{name} has vanished")))?;
        Ok(Some(held).filter(|held| held != bytes))
    }

    /// Every slot that has an object, of which about so many are `expected`.
    async fn slots(&self, expected: u64) -> Result<Vec<u64>, ArchiveError> {
        let ends = (0..expected).step_by(LISTED_TOGETHER).skip(1).map(|slot| format!("{slot:020}"));
        let names = self.store.list_in_parts("log", ends.collect()).await?;
        Ok(names.iter().filter_map(|name| name.parse().ok()).filter(|slot| *slot > 0).collect())
    }

    async fn prefetch(&self, names: Vec<String>) -> Result<Fetched, ArchiveError> {
        let found = try_join_all(Vec::from_iter(names.iter().map(|it| self.store.get(it)))).await?;
        Ok(names.into_iter().zip(found).filter_map(|(name, held)| Some((name, held?))).collect())
    }

    async fn get(&self, name: &str, fetched: &Fetched) -> Result<Option<Bytes>, ArchiveError> {
        match fetched.get(name) {
            Some(held) => Ok(Some(held.clone())),
            None => Ok(self.store.get(name).await?),
        }
    }

    async fn get_all(&self, slots: Vec<u64>, fetched: &Fetched) -> Result<Entries, ArchiveError> {
        let get = async |slot| match self.get(&entry_name(slot), fetched).await? {
            // A first entry can be far larger than a batch, and is copied to be opened.
            Some(sealed)
                if sealed.len() > BATCH_BYTES && !fits(self.memory, sealed.len() as u64) =>
            {
                Err(BadEntry { slot, flaw: Flaw::NoRoom }.into())
            }
            Some(sealed) => Ok(self.unpack(slot, sealed)),
            None => Err(ArchiveError::from(BadEntry { slot, flaw: Flaw::Missing })),
        };
        let (mut slots, mut gets) = (slots.into_iter(), FuturesOrdered::new());
        let (mut entries, mut bytes) = (Entries::new(), 0);
        loop {
            // An object's size is known only once it is here, so no more are asked for than would fit.
            let fit = self.memory.map_or(u64::MAX, |it| (it.left)() / BATCH_BYTES as u64);
            let at_once = fit.clamp((bytes < BATCH_BYTES).into(), AT_ONCE as u64) as usize;
            for slot in slots.by_ref().take(at_once.saturating_sub(gets.len())) {
                gets.push_back(get(slot));
            }
            let Some(object) = gets.try_next().await? else { break };
            bytes += object.iter().map(|it| it.1.len()).sum::<usize>();
            // One that lies within a batch is a late put.
            if object.first().map(|it| it.0) > entries.last().map(|it| it.0) {
                entries.extend(object);
            }
        }
        slots.next().map_or(Ok(entries), |slot| Err(BadEntry { slot, flaw: Flaw::NoRoom }.into()))
    }
}

/// What a batch is sealed under, so that it can't be taken for an entry.
fn batch_label(first: u64) -> String {
    format!("batch at {}", entry_name(first))
}

/// A batch's other slots are not listed, but for any late puts.
fn may_be_batch(listed: &[u64], slot: u64) -> bool {
    let (next, most) = (listed.partition_point(|it| *it <= slot), LEAST_BATCH - 1);
    listed.get(next + most - 1) != Some(&(slot + most as u64))
}
