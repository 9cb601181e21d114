//! The read-back, which takes each run of the file once that is synced, when the drive has time.

use std::collections::BTreeSet;
use std::time::Duration;

use tidecast_console::access_pattern::READ_BACK_RUN;
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;

use crate::volume::{FileId, Volume};

const RUN: u64 = READ_BACK_RUN as u64;

pub(crate) struct ReadBack {
    layout: Layout,
    file: FileId,
    synced: BlockSet,
    /// Runs, by their numbers.
    due: BTreeSet<u32>,
    checked: BlockSet,
    last: u32,
}

impl ReadBack {
    pub fn new(layout: Layout, file: FileId) -> Self {
        let checked = BlockSet::empty(layout.length().div_ceil(RUN) as u32);
        let synced = BlockSet::empty(layout.blocks());
        Self { layout, file, synced, due: BTreeSet::new(), checked, last: 0 }
    }

    pub fn note_synced(&mut self, block: BlockIndex) {
        let per_run = (READ_BACK_RUN / self.layout.block_size()) as u32;
        let run = block / per_run;
        self.synced.insert(block);
        self.checked.remove(run);
        let blocks = run * per_run..self.layout.blocks().min((run + 1) * per_run);
        self.due.extend(self.synced.next_absent_in(blocks).is_none().then_some(run));
    }

    /// Uses the time for which the drive has had nothing to do.
    pub fn catch_up(&mut self, volume: &mut Volume, now: Duration) {
        while let Some(&run) = self.due.range(self.last..).next().or(self.due.first())
            && let Some(idle) = volume.idle_before(now)
        {
            self.read(volume, idle, run);
        }
    }

    pub fn unchecked(&self) -> BlockSet {
        self.checked.complement()
    }

    pub fn read(&mut self, volume: &mut Volume, now: Duration, run: u32) -> Duration {
        self.due.remove(&run);
        if !self.checked.insert(run) {
            return now;
        }
        self.last = run;
        let start = u64::from(run) * RUN;
        volume.read(now, self.file, start..self.layout.length().min(start + RUN), false)
    }
}
