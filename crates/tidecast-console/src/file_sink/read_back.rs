//! Reads synced blocks back from the disk itself, since a disk can lose a write and report success.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::{io, thread};

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::pages::Pages;

use super::data_file::DataFile;
use super::reader::ProvenReader;
use super::survey::unless_cancelled;
use crate::page_cache::{self, PAGE};
use crate::{BlockReader, Control, Layout, lock};

/// The most in one read, of which a hard disk spends a sixth on its seek. It is a multiple of every block size.
pub const RUN: usize = 4 << 20;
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
        // For a file system that has no direct I/O, and for pages that were read before a direct write.
        page_cache::release(self.data.file());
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
        let pages = &mut buffer[..length.next_multiple_of(PAGE)];
        let read = self.data.direct(|file| file.read_at(pages, start));
        let mut found = buffer[..read.unwrap_or(0).min(length)].chunks(self.layout.block_size());
        let is_wrong =
            |block: &_| !found.next().is_some_and(|it| self.held.is_as_proven(*block, it));
        self.blocks_in(run).filter(is_wrong).collect()
    }

    fn blocks_per_run(&self) -> u32 {
        (RUN / self.layout.block_size()) as u32
    }
}

/// Reads blocks in rising order from a file that was opened for direct I/O.
pub struct DirectReader {
    file: File,
    /// The run that was read last, and its bytes.
    run: Mutex<(Range<u64>, Pages)>,
}

impl DirectReader {
    pub fn new(file: File) -> Self {
        Self { file, run: (0..0, Pages::new(RUN)).into() }
    }
}

impl BlockReader for DirectReader {
    fn read_block(&self, offset: u64, bytes: &mut [u8]) -> bool {
        let (run, buffer) = &mut *lock(&self.run);
        if !run.contains(&offset) {
            let start = offset - offset % RUN as u64;
            *run = start..start + self.file.read_at(buffer, start).unwrap_or(0) as u64;
        }
        bytes.copy_from_slice(&buffer[(offset - run.start) as usize..][..bytes.len()]);
        offset + bytes.len() as u64 <= run.end
    }
}
