//! Memory that all generations' buffers share, in chunks.

use std::io::IoSlice;

use tidecast_wire::pages::{Chunk, HUGE_PAGE, Pages};

use crate::page_cache::PAGE;

/// Each buffer wastes half of one of these, and a write has a segment for each.
pub const CHUNK: usize = 16 << 10;

/// It grows as it is asked to. Its user keeps it within bounds.
#[derive(Default)]
pub struct Pool {
    /// Each with the serial of its huge page.
    free: Vec<(Chunk, u64)>,
    /// The serials of the pages that it has not retired, in rising order.
    pages: Vec<u64>,
    next_serial: u64,
}

/// Bytes in the pool's chunks.
#[derive(Default)]
pub struct Buffer {
    chunks: Vec<(Chunk, u64)>,
    len: usize,
}

impl Pool {
    /// The memory that buffers have.
    pub fn used(&self) -> usize {
        self.size() - self.free.len() * CHUNK
    }

    /// The memory that it has from the system.
    pub fn size(&self) -> usize {
        self.pages.len() * HUGE_PAGE
    }

    /// Keeps only so much of its memory. The rest goes back to the system once its buffers are recycled.
    pub fn retire_beyond(&mut self, bytes: usize) {
        self.pages.truncate(bytes / HUGE_PAGE);
        self.free.retain(|(_, page)| self.pages.binary_search(page).is_ok());
    }

    pub fn append(&mut self, buffer: &mut Buffer, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let within = buffer.len % CHUNK;
            if within == 0 {
                buffer.chunks.push(self.take());
            }
            let (piece, rest) = bytes.split_at(bytes.len().min(CHUNK - within));
            buffer.chunks[buffer.len / CHUNK].0[within..][..piece.len()].copy_from_slice(piece);
            (buffer.len, bytes) = (buffer.len + piece.len(), rest);
        }
    }

    pub fn recycle(&mut self, buffer: Buffer) {
        let chunks = buffer.chunks.into_iter().rev();
        self.free.extend(chunks.filter(|(_, page)| self.pages.binary_search(page).is_ok()));
    }

    fn take(&mut self) -> (Chunk, u64) {
        if self.free.is_empty() {
            let chunks = Pages::new(HUGE_PAGE).into_chunks(CHUNK).rev();
            self.free.extend(chunks.map(|chunk| (chunk, self.next_serial)));
            self.pages.push(self.next_serial);
            self.next_serial += 1;
        }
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
        let slices = chunks.map(|((chunk, _), start): (&mut (Chunk, u64), usize)| {
            let pages = &mut chunk[..CHUNK.min(padded - start)];
            pages[CHUNK.min(len - start)..].fill(0);
            IoSlice::new(pages)
        });
        slices.collect()
    }
}
