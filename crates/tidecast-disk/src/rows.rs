//! The scratch file: rows gather in memory, and are written a generation's buffer at a time.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_console::access_pattern::{self as real, Format, Run, WritePolicy};
use tidecast_wire::code::{Coding, Generation};
use tidecast_wire::layout::Layout;
use tidecast_wire::pool::CHUNK;

use crate::volume::{FileId, MEMORY, PAGE, Volume};

pub(crate) struct Rows {
    file: FileId,
    format: Format,
    policy: WritePolicy,
    run: Run,
    fits_cache: bool,
    regions: Vec<Region>,
    /// The generations that have rows in memory, and since when, oldest first. An entry is stale if its region has another time.
    buffered: VecDeque<(Generation, Duration)>,
    /// The memory that buffers take, and that the decoder has.
    memory: u64,
    decoder: Option<usize>,
    /// Until when a fast disk's buffers leave the decoder all its memory.
    reserved_until: Duration,
    /// Direct writes that other threads are making: when each returns, and its bytes. Then their bytes in all.
    in_flight: (VecDeque<(Duration, u64)>, u64),
    /// The bytes that were written since the last sync, and to how many regions.
    unsynced: (u64, usize),
    next_tick: Duration,
}

#[derive(Clone, Copy, Default)]
struct Region {
    /// The bytes of its rows, and how many of those have been written.
    len: u64,
    written: u64,
    since: Option<Duration>,
    is_unsynced: bool,
}

impl Region {
    fn memory(&self) -> u64 {
        let bytes = self.since.map_or(0, |_| self.len - self.written + self.written % PAGE);
        bytes.next_multiple_of(CHUNK as u64)
    }
}

impl Rows {
    pub fn new(volume: &mut Volume, layout: &Layout, write_rate: Option<u64>) -> Self {
        let (generations, policy) =
            (Coding::new(layout).generations() as usize, WritePolicy::new(write_rate, 0));
        Self {
            file: volume.create(real::RESERVATION),
            format: Format::new(layout),
            policy,
            run: Run::default(),
            fits_cache: layout.length() <= MEMORY / 2,
            regions: vec![Region::default(); generations],
            buffered: VecDeque::new(),
            memory: 0,
            decoder: None,
            reserved_until: Duration::ZERO,
            in_flight: Default::default(),
            unsynced: (0, 0),
            next_tick: Duration::ZERO,
        }
    }

    pub fn len_of(&self, generation: Generation) -> u64 {
        self.regions[generation as usize].len
    }

    pub fn is_buffered(&self, generation: Generation) -> bool {
        self.regions[generation as usize].since.is_some()
    }

    pub fn keep(
        &mut self,
        volume: &mut Volume,
        mut now: Duration,
        generation: Generation,
        bytes: u64,
    ) -> Duration {
        let Region { len, since, .. } = self.regions[generation as usize];
        let is_renewed = self.run.renews(generation, bytes as usize) && self.policy.is_slow;
        let since = since.filter(|_| !is_renewed);
        if since.is_none() {
            self.buffered.push_back((generation, now));
        }
        let region = self.change(generation, |region| {
            (region.len, region.since) = (len + bytes, since.or(Some(now)));
        });
        if self.policy.is_full((region.len - region.written) as usize) {
            now = self.write(volume, now, generation);
        }
        now = self.evict(volume, now);
        if now >= self.next_tick && volume.synced_at(self.file).is_some_and(|at| at <= now) {
            now = self.tick(volume, now);
        }
        now
    }

    /// Gives the decoder its memory, and a fast disk the generation's last rows.
    pub fn prepare_to_decode(
        &mut self,
        volume: &mut Volume,
        mut now: Duration,
        generation: Generation,
    ) -> Duration {
        if !self.policy.holds_rows() && self.regions[generation as usize].since.is_some() {
            now = self.write(volume, now, generation);
        }
        let Region { len, written, .. } = self.regions[generation as usize];
        if len - written > len / 2 {
            self.change(generation, |region| region.since = None);
        }
        self.decoder = Some(real::DECODER);
        if !self.policy.holds_rows() {
            self.reserved_until = now + real::DECODE_RUN;
        }
        self.evict(volume, now)
    }

    /// The decoder has no more use for so many bytes.
    pub fn release(&mut self, bytes: usize) {
        self.decoder = self.decoder.map(|held| held.saturating_sub(bytes));
    }

    /// Reads as much of the piece at `at` of a region as is not in memory.
    pub fn read(
        &self,
        volume: &mut Volume,
        now: Duration,
        generation: Generation,
        at: u64,
    ) -> Duration {
        let start = self.format.region(generation).start;
        let written = self.regions[generation as usize].written;
        let end = written.next_multiple_of(PAGE).min(at + real::PIECE as u64);
        if end <= at {
            return now;
        }
        volume.read(now, self.file, start + at..start + end, self.fits_cache)
    }

    /// Frees a solved generation's memory. If its decode turns out short, the next reads all from the drive.
    pub fn discard(&mut self, generation: Generation) {
        self.change(generation, |region| (region.written, region.since) = (region.len, None));
    }

    fn is_direct(&self) -> bool {
        !self.fits_cache && !self.policy.is_slow
    }

    fn evict(&mut self, volume: &mut Volume, mut now: Duration) -> Duration {
        let spare = if self.is_direct() { real::WRITERS_LEAD as u64 } else { 0 };
        let decoder = if now < self.reserved_until { Some(real::DECODER) } else { self.decoder };
        while self.memory + spare > self.policy.memory(self.regions.len(), decoder) as u64
            && let Some((generation, since)) = self.buffered.pop_front()
        {
            if self.regions[generation as usize].since == Some(since) {
                now = self.write(volume, now, generation);
            }
        }
        now
    }

    fn tick(&mut self, volume: &mut Volume, now: Duration) -> Duration {
        self.next_tick = now + real::SYNC_INTERVAL;
        self.buffered.retain(|&(it, since)| self.regions[it as usize].since == Some(since));
        let mut done = now;
        for (generation, since) in self.buffered.clone() {
            let Region { len, written, .. } = self.regions[generation as usize];
            if len > written && self.policy.is_overdue((len - written) as usize, now - since) {
                done = self.write(volume, done, generation);
            }
        }
        if self.unsynced.1 > 0 && self.policy.is_worth_syncing(self.unsynced.0, self.unsynced.1) {
            self.unsynced = (0, 0);
            self.regions.iter_mut().for_each(|region| region.is_unsynced = false);
            volume.begin_sync(done, self.file);
        }
        done
    }

    /// Writes a generation's buffer, in whole pages.
    fn write(&mut self, volume: &mut Volume, now: Duration, generation: Generation) -> Duration {
        let Region { len, written, is_unsynced, .. } = self.regions[generation as usize];
        self.change(generation, |it| (it.written, it.since, it.is_unsynced) = (len, None, true));
        self.unsynced.0 += len - written;
        self.unsynced.1 += usize::from(!is_unsynced);
        let start = self.format.region(generation).start;
        let pages = start + written - written % PAGE..start + len.next_multiple_of(PAGE);
        if !self.is_direct() {
            let returns = volume.write(now, self.file, pages);
            if self.policy.is_hurried((len - written) as usize) {
                volume.begin_writing(returns, self.file);
            }
            return returns;
        }
        let ((writes, bytes), mut returns) = (&mut self.in_flight, now);
        writes.push_back((volume.write_direct(now, self.file, pages), len - written));
        *bytes += len - written;
        while let Some((done, len)) = writes.pop_front_if(|_| *bytes > real::WRITERS_LEAD as u64) {
            (returns, *bytes) = (returns.max(done), *bytes - len);
        }
        returns
    }

    fn change(&mut self, generation: Generation, change: impl FnOnce(&mut Region)) -> Region {
        let region = &mut self.regions[generation as usize];
        self.memory -= region.memory();
        change(region);
        self.memory += region.memory();
        *region
    }
}
