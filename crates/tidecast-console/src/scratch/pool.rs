//! Memory that all generations' buffers share, in chunks.

use std::io::IoSlice;

use tidecast_wire::pages::{Chunk, HUGE_PAGE, Pages};

use crate::page_cache::PAGE;

/// Each buffer wastes half of one of these, and a write has a segment for each.
pub const CHUNK: usize = 16 << 10;

/// It grows as it is asked to. Its user keeps it within bounds.
#[derive(Default)]
pub struct Pool {
    free: Vec<Chunk>,
    lent: usize,
    /// How many times it has been emptied.
    era: u32,
}

/// Bytes in the pool's chunks.
#[derive(Default)]
pub struct Buffer {
    /// Each with the pool's era.
    chunks: Vec<(Chunk, u32)>,
    len: usize,
}

impl Pool {
    /// The memory that buffers have.
    pub fn used(&self) -> usize {
        self.lent * CHUNK
    }

    /// The memory that it has from the system.
    pub fn size(&self) -> usize {
        self.used() + self.free.len() * CHUNK
    }

    /// Starts afresh. The memory that it had goes back to the system once its buffers are recycled.
    pub fn empty(&mut self) {
        *self = Self { era: self.era.wrapping_add(1), ..Self::default() };
    }

    pub fn append(&mut self, buffer: &mut Buffer, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let within = buffer.len % CHUNK;
            if within == 0 {
                buffer.chunks.push((self.take(), self.era));
            }
            let (piece, rest) = bytes.split_at(bytes.len().min(CHUNK - within));
            buffer.chunks[buffer.len / CHUNK].0[within..][..piece.len()].copy_from_slice(piece);
            (buffer.len, bytes) = (buffer.len + piece.len(), rest);
        }
    }

    pub fn recycle(&mut self, buffer: Buffer) {
        for (chunk, _) in buffer.chunks.into_iter().rev().filter(|(_, era)| *era == self.era) {
            self.free.push(chunk);
            self.lent -= 1;
        }
    }

    fn take(&mut self) -> Chunk {
        if self.free.is_empty() {
            self.free.extend(Pages::new(HUGE_PAGE).into_chunks(CHUNK).rev());
        }
        self.lent += 1;
        self.free.pop().expect("it has just grown")
    }
}

impl Buffer {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Fills `bytes` from `offset` on, as far as it goes.
    pub fn read(&self, mut offset: usize, mut bytes: &mut [u8]) {
        while !bytes.is_empty() && offset < self.len {
            let source = &self.chunks[offset / CHUNK].0[offset % CHUNK..];
            let (piece, rest) = bytes.split_at_mut(bytes.len().min(source.len()));
            piece.copy_from_slice(&source[..piece.len()]);
            (offset, bytes) = (offset + piece.len(), rest);
        }
    }

    /// Its bytes, filled up with zeros to a whole page.
    pub fn pages(&mut self) -> Vec<IoSlice<'_>> {
        let (len, padded) = (self.len, self.len.next_multiple_of(PAGE));
        let chunks = self.chunks.iter_mut().zip((0..).step_by(CHUNK));
        let slices = chunks.map(|((chunk, _), start): (&mut (Chunk, u32), usize)| {
            let pages = &mut chunk[..CHUNK.min(padded - start)];
            pages[CHUNK.min(len - start)..].fill(0);
            IoSlice::new(pages)
        });
        slices.collect()
    }
}
