//! Keeps reads under way for the rows that a layer will send next.
//!
//! While rows come from memory, each is made just before its turn, so that it is still in the
//! processor's cache. Once one has to wait for the disk, they are all read well ahead.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use crate::base::blocks::{Blocks, Read};
use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::code::CodedRow;
use tidecast_wire::processor::prefetch;
use tidecast_wire::schedule::Schedule;
use tidecast_wire::studio::CopyId;

/// A read from the disk may take this long without holding the layer up.
const LEAD: Duration = Duration::from_millis(200);
/// How long a layer keeps that lead after a read has waited.
const WARY: Duration = Duration::from_secs(30);

pub(super) struct ReadAhead {
    copy: CopyId,
    schedule: Schedule,
    /// The packet that starts the first of the rows.
    first: u64,
    /// Consecutive rows of the layer.
    rows: VecDeque<Read<CodedRow>>,
    /// For how many more reads it keeps the lead.
    wary_for: usize,
}

impl ReadAhead {
    pub fn new(copy: CopyId, schedule: Schedule) -> Self {
        Self { copy, schedule, first: 0, rows: VecDeque::new(), wary_for: 0 }
    }

    /// The row that packet `number` carries, or `None` if its stored copy is bad.
    pub fn row(&mut self, number: u64, blocks: &mut dyn Blocks) -> Poll<Option<&CodedRow>> {
        self.move_to(number);
        if self.rows.is_empty() {
            self.read_next(blocks);
        }
        self.rows[0].poll()
    }

    /// Starts to load the symbol of packet `number`. A row that was read ahead has left the cache.
    pub fn prefetch(&self, number: u64) {
        let (at, columns) = (number.wrapping_sub(self.first) as usize, self.copy.layout.columns());
        if let Some(Poll::Ready(Some(row))) = self.rows.get(at / columns).map(Read::poll) {
            row.bytes()
                .chunks(self.copy.layout.symbol_size())
                .nth(at % columns)
                .into_iter()
                .for_each(prefetch);
        }
    }

    /// Starts reads for the rows from packet `number` on, but no more than the layer sends in `most`.
    /// A read from memory is done on this thread, so filling the lead at once would hold packets up.
    pub fn top_up(&mut self, number: u64, most: Duration, blocks: &mut dyn Blocks) {
        self.move_to(number);
        let lead = if self.wary_for > 0 { LEAD } else { Duration::ZERO };
        let lacking = (1 + self.rows_in(lead)).saturating_sub(self.rows.len());
        (0..lacking.min(self.rows_in(most))).for_each(|_| self.read_next(blocks));
    }

    /// Drops the rows before that of packet `number`, or all of them if the layer has gone back.
    fn move_to(&mut self, number: u64) {
        let columns = self.copy.layout.columns() as u64;
        if !(self.first..self.first + columns).contains(&number) {
            let passed = number.wrapping_sub(self.first) / columns;
            self.rows.drain(..passed.min(self.rows.len() as u64) as usize);
            self.first = number - number % columns;
        }
    }

    fn read_next(&mut self, blocks: &mut dyn Blocks) {
        let place =
            self.schedule.place(self.first + (self.rows.len() * self.copy.layout.columns()) as u64);
        let read = blocks.read_row(&self.copy, place.generation, place.row);
        let waits = read.poll().is_pending();
        self.wary_for = if waits { self.rows_in(WARY) } else { self.wary_for.saturating_sub(1) };
        self.rows.push_back(read);
    }

    fn rows_in(&self, span: Duration) -> usize {
        let packets = self.schedule.packets() as f32 * span.div_duration_f32(EPOCH_LENGTH);
        (packets / self.copy.layout.columns() as f32).ceil() as usize
    }
}
