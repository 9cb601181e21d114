//! A link's *witnesses*, and the samples that they have lately sent.
//!
//! An access link's are homes, drawn by lot, so that no console has a say in being one. A higher link's
//! are links directly below it, each of which passes on what its own have in common.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::crowding::{LATEST_SLOTS, SLOT, Sample};
use tidecast_wire::time::Time;

use super::branch::Branch;
use super::title_cost::TitleCost;

/// An access link has between so many witnesses and twice as many, if it has the consoles.
pub(super) const WITNESSES: u32 = 8;
/// So many samples of each are kept, which bounds what a flood of them costs.
const KEPT: usize = 4;
/// A sample says nothing of the link after this long.
const LIFE: Duration = Duration::from_millis(1500);
/// A late one is kept until the other witnesses have reported too.
const LATE_LIFE: Duration = SLOT.saturating_mul(LATEST_SLOTS as u32);

/// Whether a console that has drawn this lot is a witness, among so many.
pub(super) fn is_witness(lot: u32, consoles: u32) -> bool {
    lot.is_multiple_of(1 << (consoles / WITNESSES).max(1).ilog2())
}

/// One witness's sample of a title's packets.
#[derive(Clone)]
pub(super) struct Testimony {
    pub branch: Branch,
    pub title: Arc<TitleCost>,
    pub sample: Sample,
}

/// The samples of one slot, with one at most from each witness.
pub(super) struct Slot<'a> {
    pub number: u64,
    /// When the first came.
    pub heard: Time,
    pub testimonies: Vec<&'a Testimony>,
}

#[derive(Default)]
pub(super) struct Samples {
    /// In the order in which they came.
    entries: Vec<Entry>,
    has_news: bool,
}

struct Entry {
    heard: Time,
    testimony: Testimony,
    /// Whether it came from this edge's own consoles, and whether the other edges have it.
    is_own: bool,
    is_told: bool,
}

impl Samples {
    pub fn add(&mut self, now: Time, testimony: Testimony, is_own: bool) {
        let Testimony { branch, ref sample, .. } = testimony;
        let mut same = self.entries.iter().enumerate().filter(|it| it.1.testimony.branch == branch);
        if same.clone().any(|(_, it)| it.testimony.sample.slot == sample.slot) {
            return;
        }
        if let Some((oldest, _)) = same.next().filter(|_| same.count() + 1 == KEPT) {
            self.entries.remove(oldest);
        }
        self.entries.push(Entry { heard: now, testimony, is_own, is_told: !is_own });
        self.has_news = true;
    }

    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// Forgets those that are too old, and takes the rest as read.
    pub fn review(&mut self, now: Time) {
        let life = |it: &Entry| if it.testimony.sample.is_late { LATE_LIFE } else { LIFE };
        self.entries.retain(|it| now - it.heard < life(it));
        self.has_news = false;
    }

    /// The earliest first.
    pub fn slots(&self) -> impl Iterator<Item = Slot<'_>> {
        let mut slots = BTreeMap::<u64, Slot<'_>>::new();
        for Entry { heard, testimony, .. } in &self.entries {
            let number = testimony.sample.slot;
            let empty = Slot { number, heard: *heard, testimonies: Vec::new() };
            slots.entry(number).or_insert(empty).testimonies.push(testimony);
        }
        slots.into_values()
    }

    /// What the other edges have yet to hear, of the slots for which this edge's own witnesses have sent so many.
    pub fn tell(&mut self, fewest: usize) -> Vec<Testimony> {
        let mut counts = BTreeMap::<u64, usize>::new();
        for entry in self.entries.iter().filter(|it| it.is_own) {
            *counts.entry(entry.testimony.sample.slot).or_default() += 1;
        }
        let is_due = |it: &&mut Entry| !it.is_told && counts[&it.testimony.sample.slot] >= fewest;
        let tell = |it: &mut Entry| {
            it.is_told = true;
            it.testimony.clone()
        };
        self.entries.iter_mut().filter(is_due).map(tell).collect()
    }
}
