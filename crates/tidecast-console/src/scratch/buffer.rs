//! A generation's rows that are still in memory, in chunks of the pool.

use std::io::IoSlice;
use std::sync::Mutex;

use tidecast_wire::pool::{CHUNK, Chunk, Pool};
use tidecast_wire::processor::{CACHE_LINE, prefetch, streaming};

use crate::lock;
use crate::page_cache::PAGE;

#[derive(Default)]
pub struct Buffer {
    chunks: Vec<Chunk>,
    len: usize,
}

/// A buffer that is read once, on any threads, and gives each chunk back as soon as that has been read.
pub struct Draining {
    /// Where it starts in the file.
    pub start: u64,
    chunks: Vec<Mutex<Option<Chunk>>>,
}

impl Buffer {
    pub fn len(&self) -> usize {
        self.len
    }

    /// What it takes of the pool.
    pub fn memory(&self) -> usize {
        self.chunks.len() * CHUNK
    }

    /// It takes all its chunks first, since the pool's lock would wait for each store before it.
    pub fn append(&mut self, pool: &Pool, parts: [&[u8]; 3]) {
        let (start, added) = (self.len, parts.iter().map(|it| it.len()).sum::<usize>());
        self.len += added;
        self.chunks.resize_with(self.len.div_ceil(CHUNK), || pool.take());
        let mut chunks = self.chunks[start / CHUNK..].iter_mut().map(|chunk| &mut chunk[..]);
        let mut room = chunks.next().map_or(&mut [][..], |first| &mut first[start % CHUNK..]);
        // A store to part of a line waits for the rest of it.
        prefetch(&room[..room.len().min(CACHE_LINE + 1)]);
        streaming(|streamer| {
            for mut bytes in parts {
                while !bytes.is_empty() {
                    if room.is_empty() {
                        room = chunks.next().expect("it has taken enough");
                    }
                    let piece =
                        bytes.split_off(..bytes.len().min(room.len())).expect("it has so many");
                    streamer.copy(room.split_off_mut(..piece.len()).expect("they fit"), piece);
                }
            }
        });
    }

    /// Fills `bytes` from `offset` on, as far as it goes.
    pub fn read(&self, mut offset: usize, mut bytes: &mut [u8]) {
        while !bytes.is_empty() && offset < self.len {
            let source = &self.chunks[offset / CHUNK][offset % CHUNK..];
            let (piece, rest) = bytes.split_at_mut(bytes.len().min(source.len()));
            piece.copy_from_slice(&source[..piece.len()]);
            (offset, bytes) = (offset + piece.len(), rest);
        }
    }

    /// Its bytes, filled up with zeros to a whole page.
    pub fn pages(&mut self) -> Vec<IoSlice<'_>> {
        let (len, padded) = (self.len, self.len.next_multiple_of(PAGE));
        let chunks = self.chunks.iter_mut().zip((0..).step_by(CHUNK));
        let slices = chunks.map(|(chunk, start): (&mut Chunk, usize)| {
            let pages = &mut chunk[..CHUNK.min(padded - start)];
            pages[CHUNK.min(len - start)..].fill(0);
            IoSlice::new(pages)
        });
        slices.collect()
    }
}

impl Draining {
    pub fn new(buffer: Buffer, start: u64) -> Self {
        Self { start, chunks: buffer.chunks.into_iter().map(|it| Some(it).into()).collect() }
    }

    /// Fills `bytes` from `offset` in the buffer on, as far as it goes. No byte may be read twice.
    pub fn read(&self, mut offset: usize, mut bytes: &mut [u8]) {
        while let Some(chunk) = self.chunks.get(offset / CHUNK).filter(|_| !bytes.is_empty()) {
            let (mut chunk, within) = (lock(chunk), offset % CHUNK);
            let (piece, rest) = bytes.split_at_mut(bytes.len().min(CHUNK - within));
            let source = chunk.as_ref().expect("no byte is read twice");
            piece.copy_from_slice(&source[within..][..piece.len()]);
            chunk.take_if(|_| piece.len() == CHUNK);
            (offset, bytes) = (offset + piece.len(), rest);
        }
    }
}
