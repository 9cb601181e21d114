//! Reads blocks back from the disk itself, since a disk can lose a write and report success.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::pages::Pages;

use super::reader::ProvenReader;
use crate::page_cache::PAGE;
use crate::work_file::WorkFile;
use crate::{Layout, lock};

/// The most in one read. It is a multiple of every block size.
const RUN: usize = 1 << 20;
/// With one read at a time, the disk would idle while each is checked.
const READS_AT_ONCE: usize = 2;

/// Checks blocks as they are synced, on a thread of its own, so that little is left for the end.
pub struct ReadBack {
    synced: Option<Sender<Vec<BlockIndex>>>,
    is_stopped: Arc<AtomicBool>,
    /// It returns whether every block was right.
    thread: Option<JoinHandle<bool>>,
}

struct Checker {
    layout: Layout,
    file: Arc<File>,
    held: ProvenReader,
    is_stopped: Arc<AtomicBool>,
}

impl ReadBack {
    pub fn start(layout: Layout, partial: &WorkFile, held: ProvenReader) -> Option<Self> {
        let (checker, (synced, queue)) = (Checker::new(layout, partial, held), mpsc::channel());
        let is_stopped = checker.is_stopped.clone();
        let check = move || {
            let mut buffers = Pages::new(READS_AT_ONCE * RUN);
            queue.iter().all(|blocks| checker.wrong_blocks(blocks, &mut buffers).is_empty())
        };
        let thread = thread::Builder::new().name("read back".into()).spawn(check).ok()?;
        Some(Self { synced: Some(synced), is_stopped, thread: Some(thread) })
    }

    pub fn add(&self, blocks: Vec<BlockIndex>) {
        let _shows_at_the_end = self.synced.as_ref().map(|synced| synced.send(blocks));
    }

    /// Waits for the blocks that are left, and returns whether all were right.
    pub fn finish(mut self) -> bool {
        self.synced = None;
        self.thread.take().is_some_and(|thread| thread.join().unwrap_or(false))
    }
}

impl Drop for ReadBack {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        self.synced = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Reads every held block, and returns those that have changed or can't be read.
pub fn wrong_blocks(layout: Layout, partial: &WorkFile, held: &ProvenReader) -> Vec<BlockIndex> {
    let (blocks, mut buffers) = (held.blocks().iter().collect(), Pages::new(READS_AT_ONCE * RUN));
    Checker::new(layout, partial, held.clone()).wrong_blocks(blocks, &mut buffers)
}

impl Checker {
    /// A file system that has no direct I/O is read through its cache.
    fn new(layout: Layout, partial: &WorkFile, held: ProvenReader) -> Self {
        let direct = partial.open_direct(File::options().read(true));
        let direct = direct.filter(|file| file.read_at(&mut Pages::new(PAGE), 0).is_ok());
        let file = direct.map_or_else(|| partial.file().clone(), Arc::new);
        Self { layout, file, held, is_stopped: Arc::default() }
    }

    fn wrong_blocks(&self, mut blocks: Vec<BlockIndex>, buffers: &mut [u8]) -> Vec<BlockIndex> {
        blocks.sort_unstable();
        let per_run = (RUN / self.layout.block_size()) as BlockIndex;
        let runs = blocks.chunk_by(|block, next| *next == block + 1 && next % per_run != 0);
        let (runs, wrong) = (Mutex::new(runs), Mutex::new(Vec::new()));
        let check = |buffer: &mut [u8]| {
            while let Some(run) = { lock(&runs).next() }
                && !self.is_stopped.load(Ordering::Relaxed)
            {
                let found = self.wrong_in(run[0]..run[0] + run.len() as BlockIndex, buffer);
                lock(&wrong).extend(found);
            }
        };
        let (own, others) = buffers.split_at_mut(RUN);
        thread::scope(|scope| {
            for buffer in others.chunks_mut(RUN) {
                let _leaves_more_to_do =
                    thread::Builder::new().spawn_scoped(scope, || check(buffer));
            }
            check(own);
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
