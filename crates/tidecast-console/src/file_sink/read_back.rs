//! Reads synced blocks back from the disk itself, since a disk can lose a write and report success.

use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::{io, thread};

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::pages::Pages;

use super::reader::ProvenReader;
use super::survey::unless_cancelled;
use crate::data_file::DataFile;
pub use crate::proof::RUN;
use crate::{Control, Layout, lock};

/// With one read at a time, the disk would idle while each is checked.
const READS_AT_ONCE: usize = 2;

/// The number of an aligned run of the file.
pub type Run = u32;

pub struct Checker {
    pub layout: Layout,
    pub data: Arc<DataFile>,
    pub held: ProvenReader,
}

impl Checker {
    pub fn runs(&self) -> Range<Run> {
        0..self.layout.length().div_ceil(RUN as u64) as Run
    }

    pub fn run_of(&self, block: BlockIndex) -> Run {
        block / self.blocks_per_run()
    }

    pub fn blocks_in(&self, run: Run) -> Range<BlockIndex> {
        run * self.blocks_per_run()..self.layout.blocks().min((run + 1) * self.blocks_per_run())
    }

    /// The blocks of these runs that have changed or can't be read.
    pub fn wrong_blocks(
        &self,
        runs: impl Iterator<Item = Run> + Send,
        control: &Control,
    ) -> io::Result<Vec<BlockIndex>> {
        let (runs, wrong) = (Mutex::new(runs), Mutex::new(Vec::new()));
        let check = || {
            let mut buffer = Pages::new(RUN);
            while let Some(run) = { lock(&runs).next() }
                && !control.is_cancelled()
            {
                let found = self.wrong_in(run, &mut buffer);
                lock(&wrong).extend(found);
            }
        };
        thread::scope(|scope| {
            for _ in 1..READS_AT_ONCE {
                let _leaves_more_to_do = thread::Builder::new().spawn_scoped(scope, check);
            }
            check();
        });
        unless_cancelled(control).map(|()| std::mem::take(&mut *lock(&wrong)))
    }

    pub fn wrong_in(&self, run: Run, buffer: &mut [u8]) -> Vec<BlockIndex> {
        let start = u64::from(run) * RUN as u64;
        let length = (self.layout.length() - start).min(RUN as u64) as usize;
        let read = self.data.read_from_disk(buffer, start..start + length as u64);
        let mut found = buffer[..read.map_or(0, |()| length)].chunks(self.layout.block_size());
        let is_wrong =
            |block: &_| !found.next().is_some_and(|it| self.held.is_as_proven(*block, it));
        self.blocks_in(run).filter(is_wrong).collect()
    }

    fn blocks_per_run(&self) -> u32 {
        (RUN / self.layout.block_size()) as u32
    }
}
