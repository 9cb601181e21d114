//! A stored [`State`], which spares a start or a command the replay of all before it.
//!
//! It is only a cache. It is of confirmed entries, and it is used only beside the very bytes of those entries, and only
//! by the version that made it, since another may make more of them. Without it, the entries are replayed.
//!
//! It has two sealed parts: a *cover* that names those entries, and the state. A command that only compares histories
//! reads just the cover.

use bytes::Bytes;

use super::chain::{Chain, Checkpointed};
use super::entry::Place;
use super::memory::fits;
use super::seal::Seal;
use super::state::State;
use crate::codec;

/// What it is sealed under.
const LABEL: &str = concat!("checkpoint of ", env!("CARGO_PKG_VERSION"));
/// A nonce, a slot, a hash and a tag.
pub const COVER_BYTES: usize = 12 + 8 + 32 + 16;
/// The next is due after so many entries.
const DUE_AFTER_ENTRIES: u64 = 128;
/// Or after so many bytes, if those are also an eighth of the last one's.
const DUE_AFTER_BYTES: u64 = 64 << 10;
/// Reading one takes up to so many times its size in memory.
const MEMORY_TO_READ: u64 = 16;

/// A checkpoint that has yet to be sealed, which takes long if the state is large.
pub struct Checkpoint {
    seal: Seal,
    /// The hash of its entries' hashes. The last entry vouches for the others only to a reader that opens them all.
    entries: [u8; 32],
    state: State,
    /// The size of the entries that it covers.
    covers_bytes: u64,
}

impl Checkpoint {
    /// Its bytes, and what to tell the chain once they are stored.
    pub fn sealed(&self, nonce: [u8; 12]) -> (Bytes, Checkpointed) {
        let cover = [&self.state.head.slot.to_be_bytes()[..], &self.entries].concat();
        let state = self.seal.close(&label_of_state(self.state.head), &self.state, nonce);
        let sealed = Bytes::from([self.seal.close_encoded(LABEL, cover, nonce), state].concat());
        let (place, own_bytes) = (self.state.head, sealed.len() as u64);
        (sealed, Checkpointed { place, covers_bytes: self.covers_bytes, own_bytes })
    }
}

impl Chain {
    /// The last slot that its last checkpoint covers, or 0.
    pub fn checkpointed(&self) -> u64 {
        self.checkpointed.place.slot
    }

    /// The state must be one of this chain's, and confirmed.
    pub(crate) fn checkpoint_at(&self, state: &State) -> Checkpoint {
        assert!(self.contains(state.head) && state.map_changes.is_empty());
        let entries = hash_of((1..=state.head.slot).filter_map(|slot| self.place(slot)));
        Checkpoint {
            seal: self.seal().clone(),
            entries,
            state: state.clone(),
            covers_bytes: self.bytes_until(state.head.slot),
        }
    }

    /// Whether a checkpoint at a slot would save enough replay to be worth its own cost.
    pub(crate) fn is_due_a_checkpoint(&self, slot: u64) -> bool {
        let Checkpointed { place, covers_bytes, own_bytes } = self.checkpointed;
        let bytes = self.bytes_until(slot).saturating_sub(covers_bytes);
        let is_due =
            slot >= place.slot + DUE_AFTER_ENTRIES || bytes >= DUE_AFTER_BYTES.max(own_bytes / 8);
        is_due && fits(self.memory, 2 * self.footprint())
    }

    pub(crate) fn note_checkpoint(&mut self, stored: Checkpointed) {
        if self.contains(stored.place) {
            self.checkpointed = stored;
        }
    }

    /// Gives an empty chain the first of these entries, if the checkpoint is sound and is of them.
    pub(crate) fn resume_from(&mut self, checkpoint: &[u8], entries: &[Bytes]) -> Option<()> {
        let own_bytes = checkpoint.len() as u64;
        fits(self.memory, MEMORY_TO_READ * own_bytes).then_some(())?;
        let places = self.covered_by(checkpoint, entries)?;
        let place = *places.last()?;
        let state = self.seal().decrypt(&label_of_state(place), &checkpoint[COVER_BYTES..]).ok()?;
        let state = codec::decode(&state).ok()?;
        self.resume(places.into_iter().zip(entries.iter().cloned()).collect(), state);
        self.checkpointed = Checkpointed { place, covers_bytes: self.bytes(), own_bytes };
        Some(())
    }

    /// The last of these entries, if a checkpoint covers the first and the rest open. It builds no state.
    pub(crate) fn last_of(&self, checkpoint: &[u8], entries: &[Bytes]) -> Option<Place> {
        let covered = *self.covered_by(checkpoint, entries)?.last()?;
        entries[covered.slot as usize..].iter().try_fold(covered, |last, sealed| {
            self.open_after(last, sealed).ok().map(|_| Place::of(last.slot + 1, sealed))
        })
    }

    /// The places of those that a checkpoint's cover names, if they are the first of these entries.
    fn covered_by(&self, checkpoint: &[u8], entries: &[Bytes]) -> Option<Vec<Place>> {
        let cover = self.seal().decrypt(LABEL, checkpoint.get(..COVER_BYTES)?).ok()?;
        let (slot, hash) = cover.split_first_chunk()?;
        let covered = (1..).zip(entries.get(..u64::from_be_bytes(*slot) as usize)?);
        let places = Vec::from_iter(covered.map(|(slot, sealed)| Place::of(slot, sealed)));
        (hash_of(places.iter().copied()) == hash).then_some(places)
    }

    fn bytes_until(&self, slot: u64) -> u64 {
        self.bytes() - self.after(slot).map(|sealed| sealed.len() as u64).sum::<u64>()
    }
}

fn label_of_state(place: Place) -> String {
    format!("{LABEL} at {}", hex::encode(place.hash))
}

fn hash_of(places: impl Iterator<Item = Place>) -> [u8; 32] {
    blake3::hash(&Vec::from_iter(places.flat_map(|place| place.hash))).into()
}
