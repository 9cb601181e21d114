//! Threads that read blocks and rows, so that those which serve consoles and send channels never wait for
//! the disk.

use std::ops::Range;
use std::sync::Arc;
use std::{io, thread};

use crossbeam_channel::Sender;
use tidecast_sender::{Blocks, Read};
use tidecast_store::Wait;
use tidecast_wire::code::{CodedRow, Generation, HashList, RowId};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::studio::CopyId;

use crate::BlockCache;
use crate::memory::STACK_BYTES;
use crate::warmer::Warmer;

/// Reads that may wait for a thread. Any more fail, and are asked for again later.
const MAX_QUEUED: usize = 16 << 10;

type Job = Box<dyn FnOnce(&BlockCache) + Send>;

/// A queue of reads, in front of a cache. Its threads end with its last clone.
#[derive(Clone)]
pub struct Disk {
    cache: BlockCache,
    jobs: Sender<Job>,
    /// For pieces that are read without a thread.
    buffer: Vec<u8>,
    warmer: Warmer,
}

impl Disk {
    /// Starts so many threads, which are called `name`.
    pub fn start(name: &str, cache: BlockCache, threads: usize) -> io::Result<Self> {
        let (jobs, queue) = crossbeam_channel::bounded::<Job>(MAX_QUEUED);
        for _ in 0..threads {
            let (queue, cache) = (queue.clone(), cache.clone());
            let work = move || queue.into_iter().for_each(|job| job(&cache));
            thread::Builder::new().name(name.to_owned()).stack_size(STACK_BYTES).spawn(work)?;
        }
        Ok(Self { cache, jobs, buffer: Vec::new(), warmer: Warmer::default() })
    }

    /// Has it tell `warmer` which titles its channels need.
    pub(crate) fn warmed_by(self, warmer: Warmer) -> Self {
        Self { warmer, ..self }
    }

    fn request<T: Send + Sync + 'static>(
        &self,
        read: impl FnOnce(&BlockCache) -> Option<T> + Send + 'static,
    ) -> Read<T> {
        let (pending, completion) = Read::pending();
        // A job that finds no room is dropped, which fails its read.
        let _ = self.jobs.try_send(Box::new(|cache| completion.complete_with(|| read(cache))));
        pending
    }
}

impl Blocks for Disk {
    fn holds(&mut self, copy: &CopyId) -> bool {
        self.cache.object(copy).is_some()
    }

    fn can_send(&mut self, copy: &CopyId) -> bool {
        self.cache.object(copy).is_some_and(|object| object.is_precoded(&copy.layout))
    }

    fn read_row(&mut self, copy: &CopyId, generation: Generation, id: RowId) -> Read<CodedRow> {
        let Some(object) = self.cache.object(copy) else { return Read::ready(None) };
        // Handing the work to a thread would cost about as much as doing it.
        let layout = copy.layout;
        match object.read_row(&layout, generation, id, Wait::Never) {
            Ok(row) => Read::ready(Some(row)),
            Err(_) => {
                self.request(move |_| object.read_row(&layout, generation, id, Wait::ForDisk).ok())
            }
        }
    }

    fn keep_warm(&mut self, copies: Vec<CopyId>) {
        self.warmer.want(copies);
    }

    fn read_hashes(&mut self, copy: &CopyId) -> Read<Arc<HashList>> {
        let Some(object) = self.cache.object(copy) else { return Read::ready(None) };
        match object.cached_hashes() {
            Some(hashes) => Read::ready(Some(hashes)),
            None => self.request(move |_| object.read_hashes().ok()),
        }
    }

    fn read_block(&mut self, &copy: &CopyId, index: BlockIndex) -> Read<Arc<ProvenBlock>> {
        match self.cache.cached(&copy, index) {
            Some(block) => Read::ready(Some(block)),
            None => self.request(move |cache| cache.block(&copy, index)),
        }
    }

    fn cached_piece(
        &mut self,
        copy: &CopyId,
        index: BlockIndex,
        piece: Range<usize>,
    ) -> Option<&[u8]> {
        self.cache.cached_piece(copy, (index, piece), &mut self.buffer)
    }
}
