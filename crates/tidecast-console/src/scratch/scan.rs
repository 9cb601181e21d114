//! Finds the undamaged rows in part of a region.

use std::ops::Range;
use std::os::unix::fs::FileExt;

use super::format::{self, Format, MAX_STORED_ROW};
use crate::work_file::WorkFile;
use crate::{Generation, ReceivedRow};

/// One read, which stays in the processor's cache while its rows are checked.
const READ: usize = 256 << 10;
/// What is skipped of bytes that the disk can't read.
const SECTOR: usize = 4096;

pub struct Scan<'a> {
    pub file: &'a WorkFile,
    pub format: &'a Format,
    pub generation: Generation,
    pub range: Range<u64>,
}

/// The bytes from an offset on, which hold every row that starts in the first [`READ`] of them.
type Piece = (u64, Vec<u8>);

impl Scan<'_> {
    /// Gives `each` the rows, and returns where the last one ends.
    pub fn run(&self, each: &mut dyn FnMut(&mut ReceivedRow)) -> u64 {
        let (mut row, mut end) =
            (ReceivedRow { generation: self.generation, ..Default::default() }, self.range.start);
        let mut piece = self.read(self.range.start, Vec::new());
        while let Some((offset, bytes)) = piece {
            let mut at = end.saturating_sub(offset) as usize;
            while at < READ.min(bytes.len()) {
                let Some(taken) = self.format.read_row(&bytes[at..], &mut row) else {
                    at += format::next_marker(&bytes[at..]);
                    continue;
                };
                at += taken;
                end = offset + at as u64;
                each(&mut row);
            }
            piece = self.read(offset + READ as u64, bytes);
        }
        end
    }

    /// The piece at the first offset from `offset` on that is in no hole.
    fn read(&self, offset: u64, mut bytes: Vec<u8>) -> Option<Piece> {
        let offset = self.file.next_data(offset).filter(|offset| *offset < self.range.end)?;
        bytes.resize((self.range.end - offset).min((READ + MAX_STORED_ROW) as u64) as usize, 0);
        match self.file.file().read_at(&mut bytes, offset) {
            Ok(length) if length == bytes.len() => {}
            // The file ends here, or the disk is failing. What it can't read counts as damaged.
            _ => {
                for (sector, offset) in bytes.chunks_mut(SECTOR).zip((offset..).step_by(SECTOR)) {
                    let length = self.file.file().read_at(sector, offset).unwrap_or(0);
                    sector[length..].fill(0);
                }
            }
        }
        Some((offset, bytes))
    }
}
