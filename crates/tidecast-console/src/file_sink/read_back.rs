//! Reads a finished file back from the disk itself.
//!
//! A disk can lose a write and report success, and nothing tells reliably whether another program has
//! changed a file. So no earlier check stands in for this one.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Mutex;
use std::{io, thread};

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::pages::Pages;

use super::reader::ProvenReader;
use super::survey::unless_cancelled;
use crate::page_cache::{self, PAGE};
use crate::work_file::{WorkFile, read_direct};
use crate::{BlockReader, Control, Layout, lock};

/// The most in one read. It is a multiple of every block size.
pub const RUN: usize = 1 << 20;
/// With one read at a time, the disk would idle while each is checked.
const READS_AT_ONCE: usize = 2;

struct Checker<'a> {
    layout: Layout,
    file: &'a File,
    held: &'a ProvenReader,
}

/// Reads every block of a whole and synced file, and returns those that have changed or can't be read.
pub fn wrong_blocks(
    layout: Layout,
    partial: &WorkFile,
    held: &ProvenReader,
    control: &Control,
) -> io::Result<Vec<BlockIndex>> {
    // For a file system that has no direct I/O, and for pages that were read before a direct write.
    page_cache::release(partial.file());
    let direct = read_direct(partial.path(), partial.file());
    let checker = Checker { layout, file: direct.as_ref().unwrap_or(partial.file()), held };
    let wrong = checker.wrong_blocks(control);
    unless_cancelled(control).map(|()| wrong)
}

impl Checker<'_> {
    fn wrong_blocks(&self, control: &Control) -> Vec<BlockIndex> {
        let (count, per_run) = (self.layout.blocks(), RUN / self.layout.block_size());
        let runs = (0..count)
            .step_by(per_run)
            .map(|first| first..count.min(first + per_run as BlockIndex));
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
        std::mem::take(&mut lock(&wrong))
    }

    fn wrong_in(&self, run: Range<BlockIndex>, buffer: &mut [u8]) -> Vec<BlockIndex> {
        let start = self.layout.block_range(run.start).start;
        let length = (self.layout.block_range(run.end - 1).end - start) as usize;
        let read = self.file.read_at(&mut buffer[..length.next_multiple_of(PAGE)], start);
        let mut found = buffer[..read.unwrap_or(0).min(length)].chunks(self.layout.block_size());
        run.filter(|block| !found.next().is_some_and(|it| self.held.is_as_proven(*block, it)))
            .collect()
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
