//! Finds the undamaged rows in part of a region, in pieces that any thread can take by itself.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::format::{self, Format, MAX_STORED_ROW};
use crate::page_cache::PAGE;
use crate::{Generation, ReceivedRow};

/// A piece has the rows that start in this many bytes. They stay in the processor's cache from
/// their check to their use.
pub const PIECE: usize = 512 << 10;
/// What is read for one piece.
pub const BUFFER: usize = PIECE + MAX_STORED_ROW.next_multiple_of(PAGE);

pub struct Scan<'a> {
    pub file: &'a File,
    pub format: &'a Format,
    pub generation: Generation,
    pub range: Range<u64>,
}

impl Scan<'_> {
    /// Where each piece starts.
    pub fn pieces(&self) -> impl Iterator<Item = u64> + use<> {
        (self.range.start - self.range.start % PAGE as u64..self.range.end).step_by(PIECE)
    }

    /// A piece's rows, and where the last of them ends.
    pub fn rows<'a>(
        &self,
        piece: u64,
        buffer: &'a mut [u8],
    ) -> (Vec<ReceivedRow<&'a [u8]>>, Option<u64>) {
        let (bytes, mut rows, mut end) = (self.read(piece, buffer), Vec::new(), None);
        let mut at = self.range.start.saturating_sub(piece) as usize;
        while at < PIECE.min(bytes.len()) {
            let Some((row, taken)) = self.format.read_row(self.generation, &bytes[at..]) else {
                at += format::next_marker(&bytes[at..]);
                continue;
            };
            at += taken;
            end = Some(piece + at as u64);
            rows.push(row);
        }
        (rows, end)
    }

    fn read<'a>(&self, piece: u64, buffer: &'a mut [u8]) -> &'a [u8] {
        let length = (self.range.end - piece).min(BUFFER as u64) as usize;
        let pages = &mut buffer[..length.next_multiple_of(PAGE)];
        if !self.file.read_at(pages, piece).is_ok_and(|read| read >= length) {
            // The file ends here, or the disk is failing. What it can't read counts as damaged.
            for (page, offset) in pages.chunks_mut(PAGE).zip((piece..).step_by(PAGE)) {
                let read = self.file.read_at(page, offset).unwrap_or(0);
                page[read..].fill(0);
            }
        }
        &buffer[..length]
    }
}
