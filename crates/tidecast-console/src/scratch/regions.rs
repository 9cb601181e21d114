//! What each generation's region holds, how much of that is still in memory, and which to write next.

use std::collections::BTreeSet;
use std::mem;
use std::ops::{Index, IndexMut};
use std::time::{Duration, Instant};

use tidecast_wire::pool::{CHUNK, Pool};

use super::buffer::Buffer;
use super::format::{MAX_STORED_ROW, Tally};
use super::policy::{DECODE_RUN, DECODER, Run, WritePolicy};
use crate::page_cache::PAGE;
use crate::{Generation, ReceivedRow};

/// Threads that write keep this much memory free, which is 35 ms of a gigabit line.
pub const WRITERS_LEAD: usize = 4 << 20;
const ROOM_FOR_A_ROW: usize = (PAGE + MAX_STORED_ROW).next_multiple_of(CHUNK);
/// A slow disk takes about 2 s.
const LONGEST_DECODE: Duration = Duration::from_secs(5);
/// A disk that takes longer to sync is not keeping up.
const LONGEST_SYNC: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Regions {
    regions: Vec<Region>,
    pub pool: Pool,
    /// What buffers have of the pool, with those that are being written. The decoder has the rest.
    pub buffered: usize,
    /// Whether the decoder is taking its memory.
    pub is_loading: bool,
    pub policy: WritePolicy,
    run: Run,
    /// When the last decode began.
    pub decoded: Option<Instant>,
    /// The bytes that no finished sync has covered, and when the one that is running began.
    pub unsynced_bytes: u64,
    sync_began: Option<Instant>,
    /// The regions that have rows in memory, in the order in which they are to be written.
    queue: BTreeSet<(Urgency, Generation)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Urgency {
    Full,
    Since(Instant),
}

#[derive(Default)]
pub struct Region {
    pub tally: Tally,
    /// The rows that have been written, and those that have been synced too.
    pub written: Tally,
    pub synced: Tally,
    /// Its last bytes, from the start of a page, since the system would first read a page that is
    /// written in part. It is empty unless some are yet to be written.
    pub buffer: Buffer,
    /// While that is empty, the bytes that it will start with, if they are known.
    pub last_page: Vec<u8>,
    urgency: Option<Urgency>,
    /// Whether a thread is writing or erasing it.
    pub is_busy: bool,
    /// How far the file may have bytes of it, and how far room was set aside.
    pub touched: u64,
    pub reserved: u64,
    /// How many times it has been emptied.
    pub discards: u32,
}

impl Region {
    /// One that has these rows in the file.
    pub fn found(tally: Tally, synced: Tally) -> Self {
        Self { tally, written: tally, synced, touched: tally.bytes.into(), ..Self::default() }
    }

    /// Whether its last page must be read from the file before a row is added.
    pub fn lacks_last_page(&self) -> bool {
        self.buffer.len() == 0 && self.last_page.len() != self.tally.bytes as usize % PAGE
    }

    /// Where its buffer starts.
    pub fn buffer_start(&self) -> u64 {
        u64::from(self.tally.bytes) - self.buffer.len() as u64
    }
}

impl Regions {
    pub fn new(generations: Generation) -> Self {
        Self { regions: (0..generations).map(|_| Region::default()).collect(), ..Self::default() }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Region> {
        self.regions.iter()
    }

    /// The most memory that buffers may have now.
    pub fn memory(&self) -> usize {
        let is_in_run = || self.decoded.is_some_and(|at| at.elapsed() < DECODE_RUN);
        let is_reserved = self.is_loading || (!self.policy.holds_rows() && is_in_run());
        let decoder = if is_reserved { DECODER } else { self.pool.used() - self.buffered };
        let is_decoding = decoder > 0 || self.is_draining();
        self.policy.memory(self.regions.len(), is_decoding.then_some(decoder))
    }

    /// Whether decodes are using up the rows that are held in memory.
    pub fn is_draining(&self) -> bool {
        self.policy.holds_rows() && self.decoded.is_some_and(|at| at.elapsed() < LONGEST_DECODE)
    }

    pub fn has_room_for_a_row(&self) -> bool {
        self.buffered + ROOM_FOR_A_ROW <= self.memory()
    }

    pub fn append(&mut self, header: &[u8], row: &ReceivedRow) {
        let region = &mut self.regions[row.generation as usize];
        let memory_before = region.buffer.memory();
        let is_renewed = self.run.renews(row.generation, row.bytes.len()) && self.policy.is_slow;
        region.buffer.append(&self.pool, [&mem::take(&mut region.last_page), header, &row.bytes]);
        self.buffered += region.buffer.memory() - memory_before;
        region.tally.bytes += (header.len() + row.bytes.len()) as u32;
        region.tally.count(row);
        let urgency = match region.urgency {
            _ if self.policy.is_full(region.buffer.len()) => Urgency::Full,
            Some(urgency) if !is_renewed => urgency,
            _ => Urgency::Since(Instant::now()),
        };
        self.set_urgency(row.generation, Some(urgency));
    }

    /// The generation to write now, so that `spare` bytes of memory stay free. It is the one whose rows
    /// are oldest. Writes then sweep across the file, and a buffer is twice the average size when it goes.
    pub fn due(&self, spare: usize) -> Option<Generation> {
        let &(urgency, generation) = self.queue.iter().find(|(_, it)| !self[*it].is_busy)?;
        let is_short = self.buffered + spare.max(ROOM_FOR_A_ROW) > self.memory();
        (urgency == Urgency::Full || is_short).then_some(generation)
    }

    /// The generations whose rows have waited too long.
    pub fn overdue(&self) -> Vec<Generation> {
        let overdue = self.queue.iter().filter(|(urgency, generation)| match urgency {
            Urgency::Full => true,
            Urgency::Since(at) => {
                self.policy.is_overdue(self[*generation].buffer.len(), at.elapsed())
            }
        });
        overdue.map(|(_, generation)| *generation).collect()
    }

    /// The bytes that were written since the last sync, and to how many regions.
    pub fn unsynced(&self) -> (u64, usize) {
        let changed = self.iter().filter(|region| region.written != region.synced);
        changed.fold((0, 0), |(bytes, count), it| {
            (bytes + u64::from(it.written.bytes.saturating_sub(it.synced.bytes)), count + 1)
        })
    }

    /// Whether no more rows should be taken before a sync has ended.
    pub fn is_sync_late(&self) -> bool {
        self.unsynced_bytes >= self.policy.most_unsynced(self.regions.len())
            || self.sync_began.is_some_and(|at| at.elapsed() > LONGEST_SYNC)
    }

    /// Returns the bytes that it will cover.
    pub fn begin_sync(&mut self) -> u64 {
        self.sync_began = Some(Instant::now());
        self.unsynced_bytes
    }

    pub fn end_sync(&mut self, covered: u64) {
        self.sync_began = None;
        self.unsynced_bytes -= covered;
    }

    /// Takes a generation's buffer, to write it.
    pub fn take_buffer(&mut self, generation: Generation) -> Buffer {
        self.set_urgency(generation, None);
        let region = &mut self[generation];
        let buffer = mem::take(&mut region.buffer);
        region.last_page = vec![0; buffer.len() % PAGE];
        buffer.read(buffer.len() - region.last_page.len(), &mut region.last_page);
        buffer
    }

    /// Forgets the rows of a generation that have not been written, and returns their buffer.
    pub fn drop_unwritten(&mut self, generation: Generation) -> Buffer {
        let buffer = self.take_buffer(generation);
        self.buffered -= buffer.memory();
        let region = &mut self[generation];
        (region.tally, region.last_page) = (region.written, Vec::new());
        buffer
    }

    /// Forgets all of its rows, and returns how many bytes of its region must be erased.
    pub fn empty(&mut self, generation: Generation) -> u64 {
        self.drop_unwritten(generation);
        let discards = self[generation].discards + 1;
        mem::replace(&mut self[generation], Region { discards, ..Region::default() }).touched
    }

    fn set_urgency(&mut self, generation: Generation, urgency: Option<Urgency>) {
        let old = mem::replace(&mut self[generation].urgency, urgency);
        if old != urgency {
            old.inspect(|old| _ = self.queue.remove(&(*old, generation)));
            self.queue.extend(urgency.map(|urgency| (urgency, generation)));
        }
    }
}

impl Index<Generation> for Regions {
    type Output = Region;

    fn index(&self, generation: Generation) -> &Region {
        &self.regions[generation as usize]
    }
}

impl IndexMut<Generation> for Regions {
    fn index_mut(&mut self, generation: Generation) -> &mut Region {
        &mut self.regions[generation as usize]
    }
}
