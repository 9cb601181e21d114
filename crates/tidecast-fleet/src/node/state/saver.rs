//! Keeping the local copy in step with the chain. Nothing waits for the disk but the word "in force".

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use tidecast_wire::time::Time;

use crate::archive::Relocation;
use crate::copy::{CopyWrite, Notes};
use crate::history::chain::Chain;
use crate::history::entry::{ArchiveId, Stamp};
use crate::node::call::CALL_TIMEOUT;
use crate::node::host::Host;

const RETRY: Duration = Duration::from_millis(500);
/// Entries are copied to be written, so a long history goes in pieces of this size.
const WRITE_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub struct Saver {
    notes: Notes,
    are_notes_new: bool,
    /// How many of the chain's entries the copy has.
    synced: u64,
    writing: Option<Writing>,
    /// When the last write failed, and why.
    failure: Option<(Time, String)>,
}

#[derive(Clone, Copy)]
struct Writing {
    began: Time,
    reaches: u64,
    has_notes: bool,
}

impl Saver {
    pub fn new(synced: u64, mut notes: Notes, has_lost_entries: bool) -> Self {
        // This must be synced before the copy is filled again, which hides the loss.
        let are_notes_new = has_lost_entries && std::mem::take(&mut notes.vouches);
        Self { notes, are_notes_new, synced, writing: None, failure: None }
    }

    pub fn notes(&self) -> &Notes {
        &self.notes
    }

    pub fn synced(&self) -> u64 {
        self.synced
    }

    pub fn are_notes_synced(&self) -> bool {
        !self.are_notes_new && self.writing.is_none_or(|writing| !writing.has_notes)
    }

    pub fn fault(&self, now: Time) -> Option<String> {
        let hangs = self.writing.is_some_and(|writing| now - writing.began > CALL_TIMEOUT);
        let hanging = || {
            let limit = CALL_TIMEOUT.as_secs();
            format!("has waited over {limit} s for a write to its copy of the fleet's history")
        };
        self.failure.as_ref().map(|(_, cause)| cause.clone()).or_else(|| hangs.then(hanging))
    }

    /// Takes note that the chain is level with a leader's or an archive's.
    pub fn vouch(&mut self, chain: &Chain) {
        if self.synced == chain.head().slot && !self.notes.vouches {
            (self.notes.vouches, self.are_notes_new) = (true, true);
        }
    }

    pub fn has_vouched(&self) -> bool {
        self.notes.vouches && self.are_notes_synced()
    }

    pub fn hear_of(&mut self, archive: ArchiveId) {
        if archive > self.notes.archive {
            (self.notes.archive, self.are_notes_new) = (archive, true);
        }
    }

    pub fn leave_for(&mut self, archive: ArchiveId, to: Option<Relocation>) {
        self.hear_of(archive);
        if archive == self.notes.archive && to != self.notes.relocation {
            (self.notes.relocation, self.are_notes_new) = (to, true);
        }
    }

    /// Takes note that the chain has given up its entries after a slot.
    pub fn cut(&mut self, slot: u64, Notes { orphans, indexes, .. }: Notes) {
        self.synced = self.synced.min(slot);
        self.writing.iter_mut().for_each(|writing| writing.reaches = writing.reaches.min(slot));
        self.notes.orphans.extend(orphans);
        self.notes.indexes.extend(indexes);
        self.are_notes_new = true;
    }

    pub fn forget_orphans(&mut self, ids: &BTreeSet<u64>) {
        self.notes.orphans.retain(|(stamp, _)| !ids.contains(&stamp.id));
        self.are_notes_new = true;
    }

    /// Has the copy written again from a slot on. It must not count toward seeding if that is cut short.
    pub fn mend(&mut self, slot: u64) {
        tracing::warn!(slot, "the local copy of the history is damaged; writing it again");
        self.notes.vouches = false;
        self.cut(slot - 1, Notes::default());
    }

    pub fn save(&mut self, chain: &Chain, host: &mut dyn Host) {
        let (now, orphans) = (host.now(), self.notes.orphans.len());
        let slot_of = |stamp: &Stamp| chain.state().decided.get(&stamp.id).map(|(slot, _)| *slot);
        self.notes.orphans.retain(|(stamp, _)| slot_of(stamp).is_none_or(|it| it > self.synced));
        self.are_notes_new |= self.notes.orphans.len() < orphans;
        if self.notes.orphans.is_empty() {
            self.notes.indexes.clear();
        }
        let (head, has_notes) = (chain.head().slot, self.are_notes_new);
        let is_resting = self.failure.as_ref().is_some_and(|(at, _)| now - *at < RETRY);
        if self.writing.is_some() || is_resting || self.synced == head && !has_notes {
            return;
        }
        let notes = has_notes.then(|| self.notes.sealed(chain, host.random().random()));
        let (write, reaches) = CopyWrite::of(chain, self.synced, WRITE_BYTES);
        self.writing = Some(Writing { began: now, reaches, has_notes });
        self.are_notes_new = false;
        host.write_copy(CopyWrite { notes, ..write });
    }

    pub fn finish(&mut self, outcome: Result<(), String>, now: Time) {
        let Some(writing) = self.writing.take() else { return };
        match outcome {
            Ok(()) => (self.synced, self.failure) = (writing.reaches, None),
            Err(cause) => {
                if self.failure.is_none() {
                    tracing::error!("{cause}");
                }
                self.are_notes_new |= writing.has_notes;
                self.failure = Some((now, cause));
            }
        }
    }
}
