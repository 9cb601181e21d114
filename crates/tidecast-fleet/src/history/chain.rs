//! A chain of sealed entries in memory. Each has been opened, and follows the one before it.

use std::ops::RangeInclusive;

use bytes::Bytes;
use tidecast_trust::ArchiveKey;
use tidecast_wire::ids::ObjectId;

use super::entry::{
    Appendix, ArchiveId, Body, Entry, Genesis, Place, Repeats, Verdict, entry_name, object_of,
};
use super::lists::RestOfList;
use super::memory::{MemoryLimit, consoles_in_genesis, fits, footprint};
use super::seal::{self, Flaw, Seal};
use super::state::State;
use crate::codec;
use crate::format::Format;

/// A page takes no further entry that would bring it over this size.
const PAGE_BYTES: usize = 1 << 20;
/// A limited edge measures its memory each time that its entries have grown by this much.
const MEASURE_EVERY: u64 = 64 << 10;
/// What a console of the first entry takes beside the bytes of its name.
const BESIDE_A_NAME: u64 = 80;

/// A fleet's history from entry 1 on.
#[derive(Clone)]
pub struct Chain {
    seal: Seal,
    entries: Vec<(Place, Bytes)>,
    state: State,
    /// The state after the last of them that was said to be confirmed. It only shortens replays.
    confirmed: State,
    /// The last checkpoint that was stored of them.
    pub(super) checkpointed: Checkpointed,
    /// The size of its entries.
    bytes: u64,
    pub(super) memory: Option<MemoryLimit>,
    reads: Format,
}

/// What a chain knows of its last checkpoint.
#[derive(Clone, Copy, Debug, Default)]
pub struct Checkpointed {
    /// The last entry that it covers.
    pub(super) place: Place,
    pub(super) covers_bytes: u64,
    pub(super) own_bytes: u64,
}

/// An entry that can't be added to a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("entry {slot} ({}) {flaw}", entry_name(*slot))]
pub struct BadEntry {
    /// Its number.
    pub slot: u64,
    /// What is wrong with it.
    pub flaw: Flaw,
}

/// What one edge tells another of its chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Summary {
    pub head: Place,
    /// Its last `Start`, and the archive in which that won its slot.
    pub group: Place,
    pub started_in: ArchiveId,
}

impl Chain {
    /// A chain with no entries.
    pub fn new(key: &ArchiveKey) -> Self {
        Self {
            seal: Seal::new(key),
            entries: Vec::new(),
            state: State::default(),
            confirmed: State::default(),
            checkpointed: Checkpointed::default(),
            bytes: 0,
            memory: None,
            reads: Format::NEWEST,
        }
    }

    /// Has it refuse any entry that would outgrow an edge's memory.
    pub(crate) fn within(self, memory: Option<MemoryLimit>) -> Self {
        Self { memory, ..self }
    }

    /// Has it refuse a history in any later format than this.
    pub(crate) fn limit_to(&mut self, format: Format) {
        assert!(self.state.format <= format, "it has read a later format already");
        self.reads = format;
    }

    /// The newest format that it takes.
    pub fn reads(&self) -> Format {
        self.reads
    }

    /// A new history. The nonce is random.
    pub fn begin(key: &ArchiveKey, genesis: Genesis, nonce: [u8; 12]) -> Self {
        let mut chain = Self::new(key);
        chain.push(chain.seal_next(Body::Genesis(genesis), nonce)).expect("it was just sealed");
        chain
    }

    /// Of several copies, the one that has every change which is in force in any.
    ///
    /// It fails if two have starts of groups that conflict, as only the operator can choose between those.
    pub fn newest(copies: &[Self]) -> Result<&Self, BadEntry> {
        let rank = |it: &&Self| (it.archive(), it.state.group.slot, it.head().slot);
        let newest = copies.iter().max_by_key(rank).filter(|it| it.head().slot > 0);
        let newest = newest.ok_or(BadEntry { slot: 1, flaw: Flaw::Missing })?;
        match copies.iter().find(|other| !newest.has_start_of(&other.summary())) {
            Some(other) => Err(BadEntry { slot: other.state.group.slot, flaw: Flaw::Diverges }),
            None => Ok(newest),
        }
    }

    /// Its last entry.
    pub fn head(&self) -> Place {
        self.state.head
    }

    /// What its entries add up to.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// The long lists of consoles of which it has only some parts.
    pub fn unfinished_lists(&self) -> Vec<RestOfList> {
        self.state.unfinished_lists()
    }

    /// What entry 1 says, if it has that.
    pub fn first_state(&self) -> Option<State> {
        self.place(1).map(|_| self.state_at(1))
    }

    /// The archive in which its last group was started.
    pub fn archive(&self) -> ArchiveId {
        self.state.start.archive
    }

    /// Whether it has this entry, and so all before it.
    pub fn contains(&self, place: Place) -> bool {
        self.place(place.slot) == Some(place)
    }

    /// The last entry that both have.
    pub(crate) fn fork_with(&self, other: &Self) -> Place {
        let last = self.head().slot.min(other.head().slot);
        let mut places = (0..=last).rev().filter_map(|slot| self.place(slot));
        places.find(|place| other.contains(*place)).unwrap_or_default()
    }

    /// The history that has these entries after a slot of this one, unless they are all this one's, or don't fit there.
    pub fn with_other_entries(
        &self,
        slot: u64,
        entries: impl Iterator<Item = Bytes>,
    ) -> Option<Self> {
        let mut other =
            (slot + 1..).zip(entries).skip_while(|(slot, it)| self.contains(Place::of(*slot, it)));
        let (slot, first) = other.next()?;
        let mut chain = self.prefix(self.place(slot - 1)?.slot);
        chain.extend([first].into_iter().chain(other.map(|it| it.1))).ok().map(|()| chain)
    }

    /// Adds the next entry. Nothing changes if that fails.
    pub fn push(&mut self, sealed: Bytes) -> Result<(), BadEntry> {
        self.extend([sealed])
    }

    /// Adds the next entries, up to any that is bad. It builds a map only once, however often they change it.
    pub fn extend(&mut self, entries: impl IntoIterator<Item = Bytes>) -> Result<(), BadEntry> {
        let outcome = entries.into_iter().try_for_each(|sealed| {
            let slot = self.head().slot + 1;
            self.check_room(&sealed).map_err(|flaw| BadEntry { slot, flaw })?;
            let (body, appendix) = self.open_after(self.head(), &sealed)?;
            let place = Place::of(slot, &sealed);
            self.state.apply(place, (body, &appendix));
            self.bytes += sealed.len() as u64;
            self.entries.push((place, sealed));
            Ok(())
        });
        self.state.settle_map(None);
        outcome
    }

    /// Gives an empty chain its first entries, and the state that they are known to lead to.
    pub(super) fn resume(&mut self, entries: Vec<(Place, Bytes)>, state: State) {
        assert_eq!((self.head().slot, entries.len() as u64), (0, state.head.slot));
        self.bytes = entries.iter().map(|(_, sealed)| sealed.len() as u64).sum();
        (self.entries, self.confirmed, self.state) = (entries, state.clone(), state);
    }

    /// Takes note that its entries up to a slot are confirmed, and returns the state after them.
    pub(crate) fn confirm(&mut self, slot: u64) -> &State {
        if slot != self.confirmed.head.slot {
            self.confirmed = self.state_at(slot);
        }
        &self.confirmed
    }

    /// The next sealed entries after a slot: up to 1 MiB of them, or one that is larger. It is empty only at the end.
    pub fn page_after(&self, slot: u64) -> Vec<Bytes> {
        page(self.after(slot), PAGE_BYTES)
    }

    /// Its entry in a slot.
    pub fn place(&self, slot: u64) -> Option<Place> {
        let Some(index) = slot.checked_sub(1) else { return Some(Place::default()) };
        self.entries.get(index as usize).map(|(place, _)| *place)
    }

    /// The bytes of a build's index or preview, if an entry keeps them.
    pub fn index(&self, object: ObjectId) -> Option<Bytes> {
        let slot = *self.state.indexes.get(&object)?;
        let (_, appendix) = self.open_after(self.place(slot - 1)?, self.sealed(slot)).ok()?;
        appendix.indexes.into_iter().find(|index| object_of(index) == object)
    }

    /// Its sealed entries after a slot.
    pub fn after(&self, slot: u64) -> impl Iterator<Item = Bytes> {
        self.entries.iter().skip(slot as usize).map(|(_, sealed)| sealed.clone())
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    pub(crate) fn footprint(&self) -> u64 {
        footprint(self.bytes, self.state.consoles())
    }

    /// Panics if it has no such slot.
    pub(crate) fn sealed(&self, slot: u64) -> &Bytes {
        &self.entries[slot as usize - 1].1
    }

    pub(crate) fn seal(&self) -> &Seal {
        &self.seal
    }

    pub(crate) fn summary(&self) -> Summary {
        Summary { head: self.head(), group: self.state.group, started_in: self.archive() }
    }

    /// Whether the other chain's last group is one of this chain's, or was given up with its archive.
    pub(crate) fn has_start_of(&self, other: &Summary) -> bool {
        self.contains(other.group) || other.started_in < self.archive()
    }

    /// Seals what would be the next entry.
    pub(crate) fn seal_next(&self, body: Body, nonce: [u8; 12]) -> Bytes {
        self.seal_with(body, Appendix::default(), nonce)
    }

    /// The same, with as much of an appendix as the chain lacks.
    pub(crate) fn seal_with(
        &self,
        mut body: Body,
        mut appendix: Appendix,
        nonce: [u8; 12],
    ) -> Bytes {
        assert!(body.format() <= self.state.format, "some edge could not read this entry");
        if let Body::Verdicts(verdicts) = &mut body {
            appendix.repeats = Repeats::take(verdicts, &self.state);
        }
        let Place { slot, hash: previous } = self.head();
        let mut encoded = codec::encode(&Entry { previous, body });
        appendix.indexes.retain(|index| self.index(object_of(index)).is_none());
        if appendix != Appendix::default() {
            encoded.extend(codec::encode(&appendix));
        }
        self.seal.close_encoded(&entry_name(slot + 1), encoded, nonce)
    }

    pub(crate) fn open_after(
        &self,
        previous: Place,
        sealed: &[u8],
    ) -> Result<(Body, Appendix), BadEntry> {
        let slot = previous.slot + 1;
        let bad = |flaw| BadEntry { slot, flaw };
        let plain = self.seal.decrypt(&entry_name(slot), sealed).map_err(bad)?;
        let (entry, rest) = seal::read::<Entry>(&plain).map_err(bad)?;
        if let Some(format) = entry.body.sets_format().filter(|format| *format > self.reads) {
            return Err(bad(Flaw::TooNew(format!("it begins format {format}"))));
        }
        if entry.previous != previous.hash {
            return Err(bad(Flaw::Diverges));
        }
        Ok((entry.body, codec::decode(rest).unwrap_or_default()))
    }

    /// The same chain up to a slot.
    pub(crate) fn prefix(&self, slot: u64) -> Self {
        let (entries, state) = (self.entries[..slot as usize].to_vec(), self.state_at(slot));
        Self {
            seal: self.seal.clone(),
            bytes: entries.iter().map(|(_, sealed)| sealed.len() as u64).sum(),
            memory: self.memory,
            reads: self.reads,
            entries,
            state,
            confirmed: self.last_known_by(slot),
            checkpointed: Some(self.checkpointed)
                .filter(|it| it.place.slot <= slot)
                .unwrap_or_default(),
        }
    }

    /// The state after a slot.
    pub(crate) fn state_at(&self, slot: u64) -> State {
        if slot == self.head().slot {
            return self.state.clone();
        }
        let mut state = self.last_known_by(slot);
        for (place, (body, appendix)) in self.opened(state.head.slot + 1..=slot) {
            state.apply(place, (body, &appendix));
        }
        state.settle_map(self.state.catalogue.network.as_ref());
        state
    }

    /// The state from which a replay reaches a slot soonest.
    fn last_known_by(&self, slot: u64) -> State {
        Some(&self.confirmed).filter(|it| it.head.slot <= slot).cloned().unwrap_or_default()
    }

    pub(super) fn verdicts(
        &self,
        slots: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (u64, Verdict)> {
        self.opened(slots).flat_map(|(_, (body, _))| match body {
            Body::Verdicts(verdicts) => verdicts,
            _ => Vec::new(),
        })
    }

    /// An entry is copied as it is decrypted, and again as it is read. Only the first can name so many consoles that
    /// they must be counted too.
    fn check_room(&self, next: &[u8]) -> Result<(), Flaw> {
        let length = next.len() as u64;
        if self.memory.is_none() || self.bytes % MEASURE_EVERY + length < MEASURE_EVERY {
            return Ok(());
        }
        let check = |consoles: usize| {
            let bytes = 2 * length + BESIDE_A_NAME * consoles as u64;
            fits(self.memory, bytes).then_some(()).ok_or(Flaw::NoRoom)
        };
        check(0)?;
        match self.entries.is_empty() {
            true => check(consoles_in_genesis(&self.seal.decrypt(&entry_name(1), next)?)),
            false => Ok(()),
        }
    }

    pub(super) fn opened(
        &self,
        slots: RangeInclusive<u64>,
    ) -> impl Iterator<Item = (Place, (Body, Appendix))> {
        slots.map(|slot| {
            let (place, sealed) = &self.entries[slot as usize - 1];
            let entry = self.place(slot - 1).and_then(|last| self.open_after(last, sealed).ok());
            (*place, entry.expect("it opened when it was added"))
        })
    }
}

/// The first of some entries, and as many more as fit in `most` bytes.
pub fn page(entries: impl Iterator<Item = Bytes>, most: usize) -> Vec<Bytes> {
    let mut bytes = 0;
    let fits = |sealed: &Bytes| {
        bytes += sealed.len();
        bytes <= most.max(sealed.len())
    };
    entries.take_while(fits).collect()
}
