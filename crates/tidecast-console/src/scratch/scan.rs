//! Finds the undamaged rows in part of a region, in pieces that any thread can take by itself.
//!
//! Pieces don't overlap, since a hard disk would have to go back for each. A row that lies across two is
//! put together by whichever thread has the second of them.

use std::collections::HashMap;
use std::iter;
use std::ops::Range;
use std::sync::Mutex;

use tidecast_wire::code::Loader;

use super::buffer::Draining;
use super::format::{self, MAX_STORED_ROW};
use super::region_file::RegionFile;
use crate::{Generation, ReceivedRow, lock};

/// What is read at once.
pub const PIECE: usize = 1 << 20;

type Row<'a> = ReceivedRow<&'a [u8]>;

pub struct Scan<'a> {
    file: &'a RegionFile,
    generation: Generation,
    range: Range<u64>,
    pub draining: Option<Draining>,
    /// For each border between two pieces of which one has been read, that one's bytes next to it.
    borders: Mutex<HashMap<u64, Vec<u8>>>,
}

impl<'a> Scan<'a> {
    pub fn new(file: &'a RegionFile, generation: Generation, range: Range<u64>) -> Self {
        Self { file, generation, range, draining: None, borders: Mutex::default() }
    }

    pub fn pieces(&self) -> impl Iterator<Item = Range<u64>> + use<> {
        let Range { start, end } = self.range;
        let starts = (start - start % PIECE as u64..end).step_by(PIECE);
        starts.map(move |at| at.max(start)..end.min(at + PIECE as u64)).filter(|it| !it.is_empty())
    }

    /// Gives `each` a piece's rows, and returns where the last of them ends. They come a few at a time,
    /// so that they stay in the processor's cache from their check to their use.
    pub fn read(
        &self,
        piece: Range<u64>,
        buffer: &mut [u8],
        each: &mut dyn FnMut(Vec<Row<'_>>),
    ) -> Option<u64> {
        let bytes = self.file.read(self.generation, piece.clone(), self.draining.as_ref(), buffer);
        let (mut rows, mut last) = (self.rows_in(bytes).peekable(), None);
        let head = rows.peek().map_or(bytes.len(), |(_, place)| place.start).min(MAX_STORED_ROW);
        let before = self.join(piece.start, &bytes[..head], false, each);
        while rows.peek().is_some() {
            let batch = rows.by_ref().take(Loader::BATCH);
            each(batch.inspect(|(_, place)| last = Some(place.end)).map(|(row, _)| row).collect());
        }
        let tail = last.unwrap_or(0).max(bytes.len().saturating_sub(MAX_STORED_ROW));
        let after = self.join(piece.end, &bytes[tail..], true, each);
        after.or(last.map(|end| piece.start + end as u64)).or(before)
    }

    /// Takes the bytes on one side of a border. With both, it gives `each` the row across it, and returns its end.
    fn join(
        &self,
        border: u64,
        side: &[u8],
        is_before: bool,
        each: &mut dyn FnMut(Vec<Row<'_>>),
    ) -> Option<u64> {
        let mut borders = lock(&self.borders);
        let Some(other) = borders.remove(&border) else {
            borders.insert(border, side.to_vec());
            return None;
        };
        drop(borders);
        let sides = if is_before { [side, &other] } else { [&other, side] };
        let bytes = sides.concat();
        let (row, place) = self.rows_in(&bytes).next()?;
        each(vec![row]);
        Some(border - sides[0].len() as u64 + place.end as u64)
    }

    /// Each undamaged row, and its place.
    fn rows_in<'b>(&self, bytes: &'b [u8]) -> impl Iterator<Item = (Row<'b>, Range<usize>)> {
        let mut at = 0;
        iter::from_fn(move || {
            while at < bytes.len() {
                if let Some((row, len)) = self.file.format.read_row(self.generation, &bytes[at..]) {
                    at += len;
                    return Some((row, at - len..at));
                }
                at += format::next_marker(&bytes[at..]);
            }
            None
        })
    }
}
