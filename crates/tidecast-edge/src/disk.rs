//! Threads that read blocks, so that those which serve consoles and send channels never wait for
//! the disk.

use std::{io, thread};

use crossbeam_channel::Sender;
use tidecast_sender::{Blocks, Read};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::ReadyBlock;

use crate::BlockCache;

/// Reads that may wait for a thread. Any more fail, and are asked for again later.
const MAX_QUEUED: usize = 16 << 10;

type Job = Box<dyn FnOnce(&BlockCache) + Send>;

/// A queue of reads, in front of a cache. Its threads end with its last clone.
#[derive(Clone)]
pub(crate) struct Disk {
    cache: BlockCache,
    jobs: Sender<Job>,
    /// For symbols that are read without a thread.
    buffer: Vec<u8>,
}

impl Disk {
    pub fn start(name: &str, cache: BlockCache, threads: usize) -> io::Result<Self> {
        let (jobs, queue) = crossbeam_channel::bounded::<Job>(MAX_QUEUED);
        for _ in 0..threads {
            let (queue, cache) = (queue.clone(), cache.clone());
            let work = move || queue.into_iter().for_each(|job| job(&cache));
            thread::Builder::new().name(name.to_owned()).spawn(work)?;
        }
        Ok(Self { cache, jobs, buffer: Vec::new() })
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
    fn holds(&mut self, layout: &Layout) -> bool {
        self.cache.holds(layout)
    }

    fn read_block(&mut self, &layout: &Layout, index: BlockIndex, parity: u8) -> Read<ReadyBlock> {
        let ready = move |block| ReadyBlock::new(block, parity);
        match self.cache.cached(&layout, index) {
            Some(block) => Read::ready(Some(ready(block))),
            None => self.request(move |cache| cache.block(&layout, index).map(ready)),
        }
    }

    fn read_symbols(&mut self, &layout: &Layout, index: BlockIndex, list: &[u8]) -> Read<Vec<u8>> {
        let list = list.to_vec();
        self.request(move |cache| cache.symbols(&layout, index, &list))
    }

    fn cached_symbols(&mut self, layout: &Layout, index: BlockIndex, list: &[u8]) -> Option<&[u8]> {
        self.cache.cached_symbols(layout, (index, list), &mut self.buffer)
    }
}
