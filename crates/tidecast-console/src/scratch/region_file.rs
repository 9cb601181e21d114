//! The regions of a scratch file, behind the buffers in which their rows gather. Any thread may use it.
//!
//! No lock on [`Regions`] is held during a write. A region is marked busy instead, so that only one thread
//! writes or erases it at a time, while more rows gather.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::{pwritev, retry_on_intr};
use tidecast_wire::code::Coding;

use super::buffer::{Buffer, Draining};
use super::format::{Format, MAX_STORED_ROW, Tally};
use super::regions::{Regions, WRITERS_LEAD};
use crate::page_cache::{self, PAGE};
use crate::work_file::{WorkFile, naming};
use crate::{Generation, Layout, ReceivedRow, lock, room};

/// Room is set aside this much at a time, or else the generations would be interleaved row by row.
pub const RESERVATION: u64 = 4 << 20;

pub struct RegionFile {
    pub file: WorkFile,
    /// The file again, if the title is too large for the page cache.
    direct: Option<File>,
    suits_direct_writes: bool,
    pub format: Format,
    pub coding: Coding,
    pub symbol_size: u16,
    regions: Mutex<Regions>,
    /// Signals that a region is no longer busy, and that one is due to be written.
    freed: Condvar,
    due: Condvar,
    /// Whether threads are running [`Self::write_until_dismissed`].
    has_writers: AtomicBool,
    /// Whether a row has come since the last [`Self::tick`].
    has_grown: AtomicBool,
    /// Held for the whole of a sync, and while tallies are written.
    syncing: Mutex<()>,
    tallying: Mutex<()>,
}

type Locked<'a> = MutexGuard<'a, Regions>;

impl RegionFile {
    /// It takes its regions for empty.
    pub fn new(file: WorkFile, layout: &Layout) -> Self {
        let direct = page_cache::is_too_large(layout.length())
            .then(|| file.open_direct(File::options().read(true).write(true)));
        let (freed, due, has_writers, has_grown, syncing, tallying) = Default::default();
        Self {
            suits_direct_writes: page_cache::suits_direct_writes(file.file(), layout.length()),
            file,
            direct: direct.flatten(),
            format: Format::new(layout),
            coding: Coding::new(layout),
            symbol_size: layout.symbol_size() as u16,
            regions: Regions::new(Coding::new(layout).generations()).into(),
            freed,
            due,
            has_writers,
            has_grown,
            syncing,
            tallying,
        }
    }

    pub fn regions(&self) -> Locked<'_> {
        lock(&self.regions)
    }

    /// Whether rows pass by the page cache, which takes a tenth of the CPU time. A slow disk needs the
    /// cache more, as that merges and sorts its writes.
    pub fn writes_directly(&self) -> bool {
        self.direct.is_some() && self.suits_direct_writes && !self.regions().policy.is_slow
    }

    pub fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        let (header, room) = (self.format.row_header(row), self.format.region(row.generation));
        if self.is_at_its_end(&self.regions(), row.generation) {
            // So much of it has rotted that the generation starts again.
            self.discard(row.generation)?;
        }
        self.await_disk()?;
        let mut regions = self.regions();
        while !regions.has_room_for_a_row() {
            regions = match regions.due(0) {
                Some(generation) => self.write_buffer(regions, generation)?,
                None => self.freed.wait(regions).unwrap_or_else(PoisonError::into_inner),
            };
        }
        let region = &mut regions[row.generation];
        if region.lacks_last_page() {
            let end = room.start + u64::from(region.tally.bytes);
            let within = end % PAGE as u64;
            region.last_page = vec![0; within as usize];
            let _costs_one_row =
                self.file.file().read_exact_at(&mut region.last_page, end - within);
        }
        self.append(regions, &header, row);
        let regions = self.regions();
        match regions.due(0).filter(|_| !self.has_writers.load(Relaxed)) {
            Some(generation) => self.write_buffer(regions, generation).map(drop),
            None => Ok(()),
        }
    }

    /// The page cache would take gigabytes that the disk has yet to write, and a power cut would cost them all.
    fn await_disk(&self) -> io::Result<()> {
        if self.regions().is_sync_late() {
            drop(lock(&self.syncing));
        }
        let is_late = self.regions().is_sync_late();
        if is_late { self.sync() } else { Ok(()) }
    }

    /// Keeps a row if that takes neither the disk nor a wait, and returns whether it did.
    pub fn try_keep(&self, row: &ReceivedRow) -> bool {
        let Ok(regions) = self.regions.try_lock() else { return false };
        let is_ready = regions.has_room_for_a_row()
            && (self.has_writers.load(Relaxed) || regions.due(0).is_none())
            && !regions[row.generation].lacks_last_page()
            && !regions.is_sync_late()
            && !self.is_at_its_end(&regions, row.generation);
        is_ready.then(|| self.append(regions, &self.format.row_header(row), row)).is_some()
    }

    fn is_at_its_end(&self, regions: &Regions, generation: Generation) -> bool {
        let (room, used) = (self.format.region(generation), regions[generation].tally.bytes);
        room.start + u64::from(used) + (MAX_STORED_ROW + PAGE) as u64 > room.end
    }

    fn append(&self, mut regions: Locked<'_>, header: &[u8], row: &ReceivedRow) {
        regions.append(header, row);
        self.has_grown.store(true, Relaxed);
        let is_due = self.has_writers.load(Relaxed) && regions.due(WRITERS_LEAD).is_some();
        drop(regions);
        is_due.then(|| self.due.notify_one());
    }

    /// Says whether other threads will write the buffers that are due. Those that did are dismissed.
    pub fn employ_writers(&self, employs: bool) {
        let _so_none_misses_it = self.regions();
        self.has_writers.store(employs, Relaxed);
        self.due.notify_all();
    }

    pub fn write_until_dismissed(&self) -> io::Result<()> {
        let mut regions = self.regions();
        while self.has_writers.load(Relaxed) {
            regions = match regions.due(WRITERS_LEAD) {
                Some(generation) => self.write_buffer(regions, generation)?,
                None => self.due.wait(regions).unwrap_or_else(PoisonError::into_inner),
            };
        }
        Ok(())
    }

    /// Writes and syncs what the policy asks for, or everything once the download stands still.
    pub fn tick(&self) -> io::Result<()> {
        if !self.has_grown.swap(false, Relaxed) && !self.regions().is_draining() {
            let synced = self.sync_if_changed();
            // Not before, or rows that come meanwhile would take as much memory again.
            self.regions().pool.release_if_unused();
            return synced;
        }
        let overdue = self.regions().overdue();
        overdue.into_iter().try_for_each(|generation| self.flush(generation))?;
        let ((bytes, count), policy) = {
            let regions = self.regions();
            (regions.unsynced(), regions.policy)
        };
        if count > 0 && policy.is_worth_syncing(bytes, count) { self.sync() } else { Ok(()) }
    }

    /// Makes every row so far survive a power cut.
    pub fn sync_if_changed(&self) -> io::Result<()> {
        let flushed = self.flush_all();
        let is_changed = self.regions().unsynced().1 > 0;
        flushed.and(if is_changed { self.sync() } else { Ok(()) })
    }

    /// Syncs the rows that were written, and then writes the tallies that count them.
    pub fn sync(&self) -> io::Result<()> {
        let _alone = lock(&self.syncing);
        let written = Vec::from_iter(self.regions().iter().map(|it| (it.written, it.discards)));
        let covered = self.regions().begin_sync();
        let synced = self.file.sync();
        self.regions().end_sync(covered);
        synced?;
        if self.direct.is_some() {
            page_cache::release(self.file.file());
        }
        let (_alone, mut regions, mut tallies) = (lock(&self.tallying), self.regions(), Vec::new());
        for (generation, (tally, discards)) in (0..).zip(written) {
            let region = &mut regions[generation];
            region.synced = if region.discards == discards { tally } else { Tally::default() };
            tallies.extend(self.format.tally(generation, self.symbol_size, &region.synced));
        }
        drop(regions);
        self.write(&tallies, Format::tally_offset(0))
    }

    /// Frees the memory that a decode needs, until [`Self::end_loading`].
    ///
    /// If most of the generation is in memory, the decoder takes that over as it reads, so it is returned. It
    /// is written first, unless the caller `may_lose` it.
    /// A write that fails costs its rows, and the next reports the failure.
    pub fn begin_loading(&self, generation: Generation, may_lose: bool) -> Option<Draining> {
        let mut regions = self.once_idle(generation);
        (regions.decoded, regions.is_loading) = (Some(Instant::now()), true);
        let region = &regions[generation];
        let start = self.format.region(generation).start + region.buffer_start();
        let is_mostly_here = region.buffer.len() > region.tally.bytes as usize / 2;
        let mut taken = None;
        if is_mostly_here && may_lose {
            taken = Some(regions.drop_unwritten(generation));
        } else if is_mostly_here && regions.buffered > regions.memory() {
            let buffer;
            (regions, buffer, _) = self.write_and_return(regions, generation);
            taken = Some(buffer);
        }
        self.due.notify_all();
        while regions.buffered > regions.memory() {
            regions = match regions.due(0) {
                Some(generation) => self.write_and_return(regions, generation).0,
                None => self.freed.wait(regions).unwrap_or_else(PoisonError::into_inner),
            };
        }
        taken.map(|buffer| Draining::new(buffer, start))
    }

    pub fn end_loading(&self) {
        self.regions().is_loading = false;
    }

    /// Writes the rows of a generation that are still in memory.
    pub fn flush(&self, generation: Generation) -> io::Result<()> {
        let regions = self.once_idle(generation);
        if regions[generation].buffer.len() == 0 {
            return Ok(());
        }
        self.write_buffer(regions, generation).map(drop)
    }

    /// Reads part of a region, from the file or from memory, which is `draining` if there is that.
    /// `buffer` must start on a page.
    pub fn read<'a>(
        &self,
        generation: Generation,
        range: Range<u64>,
        draining: Option<&Draining>,
        buffer: &'a mut [u8],
    ) -> &'a [u8] {
        let first = range.start - range.start % PAGE as u64;
        let end = (range.end - first) as usize;
        // Where the file's part ends, and where memory's begins in the buffer that starts there.
        let split = |in_memory: u64| {
            let split = in_memory.clamp(first, range.end);
            ((split - first) as usize, split.saturating_sub(in_memory) as usize)
        };
        let stored = if let Some(draining) = draining {
            let (stored, skipped) = split(draining.start);
            draining.read(skipped, &mut buffer[stored..end]);
            stored
        } else {
            let regions = self.once_idle(generation);
            let (stored, skipped) = split(match &regions[generation] {
                region if region.buffer.len() == 0 => range.end,
                region => self.format.region(generation).start + region.buffer_start(),
            });
            regions[generation].buffer.read(skipped, &mut buffer[stored..end]);
            stored
        };

        let file = self.direct.as_ref().unwrap_or(self.file.file());
        let pages = &mut buffer[..stored.next_multiple_of(PAGE)];
        if stored > 0 && !file.read_at(pages, first).is_ok_and(|read| read >= stored) {
            // The file ends here, or the disk is failing. What it can't read counts as damaged.
            for (page, offset) in pages.chunks_mut(PAGE).zip((first..).step_by(PAGE)) {
                let read = file.read_at(page, offset).unwrap_or(0);
                page[read..].fill(0);
            }
        }
        &buffer[(range.start - first) as usize..end]
    }

    pub fn discard(&self, generation: Generation) -> io::Result<()> {
        let mut regions = self.once_idle(generation);
        let used = regions.empty(generation);
        if used == 0 {
            return Ok(());
        }
        let erase = || {
            let tally = self.format.tally(generation, self.symbol_size, &Tally::default());
            // A row that stayed would be found again, and taken for one of whichever version is current.
            let erased = self.file.erase(self.format.region(generation), used);
            let _alone = lock(&self.tallying);
            self.write(&tally, Format::tally_offset(generation)).and(erased)
        };
        self.while_busy(regions, generation, erase).1
    }

    /// Gives all the room back, on any file system, and returns whether there was anything to give.
    pub fn discard_all(&self) -> io::Result<bool> {
        let _alone = lock(&self.syncing);
        let idle = self.freed.wait_while(self.regions(), |all| all.iter().any(|it| it.is_busy));
        let mut regions = idle.unwrap_or_else(PoisonError::into_inner);
        (0..self.coding.generations()).for_each(|generation| _ = regions.empty(generation));
        let had_bytes = !self.file.is_empty();
        self.file.file().set_len(0).map_err(naming("can't empty", self.file.path()))?;
        Ok(had_bytes)
    }

    /// Writes outside the regions.
    pub fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        room::check_length(self.file.file(), offset + bytes.len() as u64)?;
        self.file.write(bytes, offset)
    }

    fn flush_all(&self) -> io::Result<()> {
        (0..self.coding.generations()).try_for_each(|generation| self.flush(generation))
    }

    fn once_idle(&self, generation: Generation) -> Locked<'_> {
        let idle = self.freed.wait_while(self.regions(), |regions| regions[generation].is_busy);
        idle.unwrap_or_else(PoisonError::into_inner)
    }

    /// Unlocks the regions for some `work` on one that is idle.
    fn while_busy<'a, T>(
        &'a self,
        mut regions: Locked<'a>,
        generation: Generation,
        work: impl FnOnce() -> T,
    ) -> (Locked<'a>, T) {
        regions[generation].is_busy = true;
        drop(regions);
        let outcome = work();
        let mut regions = self.regions();
        regions[generation].is_busy = false;
        self.freed.notify_all();
        (regions, outcome)
    }

    /// Writes the buffer of a region that is idle. If that fails, its rows are lost, and received again.
    fn write_buffer<'a>(
        &'a self,
        regions: Locked<'a>,
        generation: Generation,
    ) -> io::Result<Locked<'a>> {
        let (regions, _, outcome) = self.write_and_return(regions, generation);
        outcome.map(|()| regions)
    }

    fn write_and_return<'a>(
        &'a self,
        mut regions: Locked<'a>,
        generation: Generation,
    ) -> (Locked<'a>, Buffer, io::Result<()>) {
        let (region, base) = (&mut regions[generation], self.format.region(generation).start);
        let (start, tally) = (region.buffer_start(), region.tally);
        // No room is set aside past what the generation should need.
        let needed = u64::from(self.coding.rows(generation)) * MAX_STORED_ROW as u64;
        let wanted = u64::from(tally.bytes).next_multiple_of(RESERVATION).min(needed);
        let unreserved = std::mem::replace(&mut region.reserved, wanted).max(start)..wanted;
        region.touched = region.touched.max(tally.bytes.into());
        let mut buffer = regions.take_buffer(generation);
        let is_hurried = regions.policy.is_hurried(buffer.len());
        let (mut regions, outcome) = self.while_busy(regions, generation, || {
            if !unreserved.is_empty() && self.coding.generations() > 1 {
                let (offset, len) = (base + unreserved.start, unreserved.end - unreserved.start);
                // The write that follows reports whatever matters, such as a full disk.
                let _ = fallocate(self.file.file(), FallocateFlags::empty(), offset, len);
            }
            let written = self.write_pages(&mut buffer, base + start);
            is_hurried.then(|| page_cache::start_writing(self.file.file()));
            written
        });
        regions.unsynced_bytes += buffer.len() as u64;
        regions.buffered -= buffer.memory();
        match outcome {
            Ok(()) => regions[generation].written = tally,
            Err(_) => drop(regions.drop_unwritten(generation)),
        }
        (regions, buffer, outcome)
    }

    fn write_pages(&self, buffer: &mut Buffer, offset: u64) -> io::Result<()> {
        room::check_length(self.file.file(), offset + buffer.len().next_multiple_of(PAGE) as u64)?;
        let direct = self.direct.as_ref().filter(|_| self.writes_directly());
        match direct.map(|file| write_all(file, &mut buffer.pages(), offset)) {
            // Direct I/O refuses pages on a disk whose sectors are larger.
            Some(Err(error)) if error.kind() != ErrorKind::InvalidInput => Err(error),
            Some(Ok(())) => Ok(()),
            _ => write_all(self.file.file(), &mut buffer.pages(), offset),
        }
        .map_err(naming("can't write", self.file.path()))
    }
}

fn write_all(file: &File, mut slices: &mut [IoSlice<'_>], mut offset: u64) -> io::Result<()> {
    while !slices.is_empty() {
        let written = retry_on_intr(|| pwritev(file, slices, offset))?;
        if written == 0 {
            return Err(ErrorKind::WriteZero.into());
        }
        IoSlice::advance_slices(&mut slices, written);
        offset += written as u64;
    }
    Ok(())
}
