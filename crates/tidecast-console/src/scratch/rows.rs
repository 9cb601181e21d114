//! Coded rows in one sparse file, with a region for each generation that is only appended to.
//!
//! A decode then reads one run of the disk, and one sync covers every generation. Invariants:
//! - A row counts only if its checksum holds, so no crash can make a wrong row.
//! - A tally only saves reading its region at a resume. Rows past it are found by reading, and rows
//!   that it counts wrongly are missed at the decode, and received again.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};
use tidecast_wire::code::{Coding, HashList, MAX_ROWS, OLD_ROW, ROW_BYTES};
use tidecast_wire::pages::Pages;
use tidecast_wire::proof::{NO_SIBLING, Node};

use super::format::{self, Format, HEADER_LEN, MAX_STORED_ROW, TALLY_LEN, Tally};
use super::scan::{self, Scan};
use super::{EachBatch, SymbolCounts, Threads, hotfix};
use crate::page_cache::{self, PAGE};
use crate::work_file::{WorkFile, naming, next_data, sync_folder_of};
use crate::{Generation, Layout, ObjectId, ReceivedRow, RowId, lock, room};

/// Rows are gathered into aligned writes, which cost the system half as much from 64 KiB on. All
/// generations' buffers together take at most this, and each one is between these sizes.
const GATHERED: usize = 16 << 20;
const WRITE: (usize, usize) = (16 << 10, 256 << 10);
/// Until the first decode, those buffers have the decoder's memory too.
const LENT: usize = MAX_ROWS as usize * ROW_BYTES;
/// Rows stay in memory for no longer than this, while more come.
pub const GATHER_TIME: Duration = Duration::from_secs(1);
/// Room is set aside this much at a time, or else the generations would be interleaved row by row.
pub const RESERVATION: u64 = 4 << 20;

pub struct Rows {
    pub file: WorkFile,
    /// Reads past the page cache, once rows have left that.
    direct: OnceLock<Option<File>>,
    format: Format,
    coding: Coding,
    symbol_size: u16,
    /// The hash list of the version that the rows are of, while that is not this one.
    old_hashes: Mutex<Option<HashList>>,
    regions: Vec<Mutex<Region>>,
    /// The size of each buffer from the first decode on.
    later_write_len: OnceLock<usize>,
    /// `None` until a row is kept.
    last_flush: Mutex<Option<Instant>>,
    is_unsynced: AtomicBool,
    /// Held for the whole of a sync.
    syncing: Mutex<()>,
}

#[derive(Default)]
struct Region {
    tally: Tally,
    /// `None` until it is first added to.
    tail: Option<Tail>,
    /// Whether the file lacks any of that.
    is_dirty: bool,
    reserved: u64,
    /// How many times it has been emptied.
    discards: u32,
}

/// A region's last bytes, from the start of a page, since the system would first read a page that is
/// written in part.
struct Tail {
    buffer: Pages,
    len: usize,
}

impl Rows {
    /// Keeps the rows that `file` has of this object, or of an earlier version of the same length.
    pub fn open(file: WorkFile, layout: &Layout) -> io::Result<Self> {
        let named = named_in(file.file());
        let (format, coding) = (Format::new(layout), Coding::new(layout));
        let other = named.filter(|named| *named != (layout.object(), layout.length()));
        let old_hashes =
            other.filter(|(_, length)| *length == layout.length()).and_then(|(object, length)| {
                let mut nodes = vec![NO_SIBLING; HashList::len_of(layout)];
                file.file().read_exact_at(nodes.as_flattened_mut(), format.hash_list).ok()?;
                let old = Layout::new(object, length, layout.block_log2()).ok()?;
                HashList::prove(&old, nodes).ok().filter(|list| !list.nodes().is_empty())
            });
        if other.is_some() && old_hashes.is_none() {
            file.file().set_len(0).map_err(naming("can't empty", file.path()))?;
            file.sync()?;
        }
        let (symbol_size, old_hashes) = (layout.symbol_size() as u16, old_hashes.into());
        let mut scratch = Self {
            file,
            direct: OnceLock::new(),
            format,
            coding,
            symbol_size,
            old_hashes,
            regions: Vec::new(),
            later_write_len: OnceLock::new(),
            last_flush: Mutex::default(),
            is_unsynced: false.into(),
            syncing: Mutex::default(),
        };
        let mut buffer = Pages::new(scan::BUFFER);
        let recover = |generation| scratch.recover(generation, &mut buffer).into();
        scratch.regions = (0..coding.generations()).map(recover).collect();
        if !scratch.has_old_rows() && (named.is_none() || other.is_some()) {
            scratch.write(&format::header(layout), 0)?;
        }
        Ok(scratch)
    }

    /// Makes every row so far survive a power cut.
    pub fn sync_if_changed(&self) -> io::Result<()> {
        let _alone = lock(&self.syncing);
        if self.is_unsynced.swap(false, Relaxed) {
            self.sync().inspect_err(|_| self.is_unsynced.store(true, Relaxed))?;
            if self.direct.get().is_some() {
                page_cache::release(self.file.file());
            }
        }
        Ok(())
    }

    /// Syncs the rows, and then writes the tallies that count them.
    fn sync(&self) -> io::Result<()> {
        let synced = self.flush()?;
        self.file.sync()?;
        let regions: Vec<_> = self.regions.iter().map(lock).collect();
        let mut tallies = Vec::with_capacity(regions.len() * TALLY_LEN);
        for (generation, (region, (tally, discards))) in (0..).zip(regions.iter().zip(synced)) {
            let tally = if region.discards == discards { tally } else { Tally::default() };
            tallies.extend(self.format.tally(generation, self.symbol_size, &tally));
        }
        self.write(&tallies, Format::tally_offset(0))
    }

    /// The room that a generation's rows take.
    pub fn bytes_of(&self, generation: Generation) -> u64 {
        lock(&self.regions[generation as usize]).tally.bytes.into()
    }

    /// The generation that has fewest rows, of those that have any.
    pub fn emptiest(&self) -> Option<Generation> {
        let used = (0..self.coding.generations()).filter(|it| self.bytes_of(*it) > 0);
        used.min_by_key(|generation| self.bytes_of(*generation))
    }

    pub fn has_coded_rows(&self) -> bool {
        self.regions.iter().any(|region| lock(region).tally.symbols != [0; 16])
    }

    /// Keeps synced rows out of the page cache.
    pub fn leave_cache(&self) {
        self.direct.get_or_init(|| self.file.open_direct(File::options().read(true)));
        page_cache::release(self.file.file());
    }

    /// Writes every row that is still in memory, and returns each region's tally and discards then.
    fn flush(&self) -> io::Result<Vec<(Tally, u32)>> {
        let flush = |generation: Generation| {
            let mut region = lock(&self.regions[generation as usize]);
            self.write_tail(generation, &mut region).map(|()| (region.tally, region.discards))
        };
        (0..self.coding.generations()).map(flush).collect()
    }

    fn write_len(&self) -> usize {
        let first = || first_write_len(self.regions.len());
        self.later_write_len.get().copied().unwrap_or_else(first)
    }

    /// Gives the decoder its memory, and shares the rest among the generations that need many rows.
    fn shrink_tails(&self) -> io::Result<()> {
        let is_unfilled = |&generation: &Generation| {
            self.bytes_of(generation) < u64::from(self.coding.rows(generation)) * ROW_BYTES as u64
        };
        let unfilled = (0..self.coding.generations()).filter(is_unfilled).count();
        self.later_write_len.get_or_init(|| later_write_len(unfilled));
        for (generation, region) in (0..).zip(&self.regions) {
            let mut region = lock(region);
            self.write_tail(generation, &mut region)?;
            region.tail = None;
        }
        Ok(())
    }

    /// Writes a region's tail, and keeps only its last page, if that is not full.
    fn write_tail(&self, generation: Generation, region: &mut Region) -> io::Result<()> {
        let end = u64::from(region.tally.bytes);
        if region.is_dirty {
            self.reserve(generation, region, end);
        }
        let (Some(Tail { buffer, len }), true) = (&mut region.tail, region.is_dirty) else {
            return Ok(());
        };
        let pages = &mut buffer[..len.next_multiple_of(PAGE)];
        pages[*len..].fill(0);
        self.write(pages, self.format.region(generation).start + end - *len as u64)?;
        buffer.copy_within(*len - *len % PAGE..*len, 0);
        (*len, region.is_dirty) = (*len % PAGE, false);
        Ok(())
    }

    fn append(
        &self,
        generation: Generation,
        region: &mut Region,
        mut bytes: &[u8],
    ) -> io::Result<()> {
        while !bytes.is_empty() {
            let end = region.tally.bytes as usize;
            if region.tail.as_ref().is_some_and(|tail| end.is_multiple_of(tail.buffer.len())) {
                self.write_tail(generation, region)?;
            }
            let Tail { buffer, len } = region.tail.get_or_insert_with(|| {
                let (mut buffer, len) = (Pages::new(self.write_len()), end % PAGE);
                let offset = self.format.region(generation).start + (end - len) as u64;
                let _costs_one_row = self.file.file().read_exact_at(&mut buffer[..len], offset);
                Tail { buffer, len }
            });
            let (piece, rest) = bytes.split_at(bytes.len().min(buffer.len() - end % buffer.len()));
            buffer[*len..][..piece.len()].copy_from_slice(piece);
            *len += piece.len();
            (region.tally.bytes, region.is_dirty, bytes) = ((end + piece.len()) as u32, true, rest);
        }
        Ok(())
    }

    fn recover(&self, generation: Generation, buffer: &mut [u8]) -> Region {
        let (region, mut bytes) = (self.format.region(generation), [0; TALLY_LEN]);
        let read = self.file.file().read_exact_at(&mut bytes, Format::tally_offset(generation));
        let mut tally = (read.ok())
            .and(self.format.read_tally(generation, self.symbol_size, &bytes))
            .unwrap_or_default();
        let rest = region.start + u64::from(tally.bytes)..region.end;
        let (mut end, scan) = (rest.start, self.scan(generation, rest));
        let has_data =
            |piece: &u64| next_data(self.file.file(), *piece).is_some_and(|at| at < region.end);
        for piece in scan.pieces().take_while(has_data) {
            let (rows, its_end) = scan.rows(piece, buffer);
            rows.into_iter().filter_map(|row| self.fitted(row)).for_each(|row| tally.count(&row));
            end = its_end.unwrap_or(end);
        }
        Region {
            tally: Tally { bytes: tally.old_bytes.max((end - region.start) as u32), ..tally },
            ..Region::default()
        }
    }

    fn scan(&self, generation: Generation, range: Range<u64>) -> Scan<'_> {
        let file = self.direct.get().and_then(Option::as_ref).unwrap_or(self.file.file());
        Scan { file, format: &self.format, generation, range }
    }

    /// The pieces of a generation's rows, each with what is to be added to its rows' ids.
    fn pieces(&self, generation: Generation) -> io::Result<Vec<(Range<u64>, u64, RowId)>> {
        let mut region = lock(&self.regions[generation as usize]);
        match self.write_tail(generation, &mut region) {
            // The rows that found no room are missed at the decode, like any that are lost.
            Err(error) if room::is_out_of_room(&error) => region.is_dirty = false,
            written => written?,
        }
        region.tail = None;
        let start = self.format.region(generation).start;
        let [old_end, end] =
            [region.tally.old_bytes, region.tally.bytes].map(|it| start + u64::from(it));
        let parts = [(start..old_end, OLD_ROW), (old_end..end, 0)].into_iter();
        let pieces = parts.flat_map(|(range, mark)| {
            let starts = self.scan(generation, range.clone()).pieces();
            starts.map(move |piece| (range.clone(), piece, mark))
        });
        Ok(pieces.collect())
    }

    fn rows_in<'a>(
        &self,
        generation: Generation,
        (range, piece, mark): (Range<u64>, u64, RowId),
        buffer: &'a mut [u8],
    ) -> Vec<ReceivedRow<&'a [u8]>> {
        let rows = self.scan(generation, range).rows(piece, buffer).0.into_iter();
        rows.filter_map(|row| self.fitted(ReceivedRow { id: row.id | mark, ..row })).collect()
    }

    /// A row, if it is of use. After a change of the title's MTU, only whole rows are.
    fn fitted<'a>(&self, mut row: ReceivedRow<&'a [u8]>) -> Option<ReceivedRow<&'a [u8]>> {
        if row.symbol_size != self.symbol_size && row.bytes.len() == ROW_BYTES {
            let columns = ROW_BYTES.div_ceil(self.symbol_size.into());
            (row.symbol_size, row.columns) = (self.symbol_size, u16::MAX >> (16 - columns));
        }
        (row.symbol_size == self.symbol_size).then_some(row)
    }

    /// Keeps what is of use of a generation's rows, given the old and the new hash of each span. To
    /// do it again, as after a power cut, changes nothing.
    fn carry_over(&self, generation: Generation, old: &[Node], new: &[Node]) -> io::Result<()> {
        let changed = hotfix::changed_between(&self.coding, generation, old, new);
        if changed.iter().all(|bits| *bits == 0) {
            return Ok(());
        }
        let tally = lock(&self.regions[generation as usize]).tally;
        let (mut older, mut newer) = (Tally::default(), tally);
        if tally.old_bytes > 0 {
            newer = Tally::default();
            self.read(generation, &mut |row| {
                if row.id & OLD_ROW == 0 { &mut newer } else { &mut older }
                    .count(&ReceivedRow { id: row.id & !OLD_ROW, ..row.with_bytes(()) })
            })?;
        }
        let columns = ROW_BYTES.div_ceil(self.symbol_size.into());
        let kept = |symbols, changed, bytes| {
            let symbols = hotfix::worth(&self.coding, generation, columns, symbols, changed)?;
            Some(Tally { bytes, symbols, old_bytes: bytes, changed })
        };
        let since_older = std::array::from_fn(|at| changed[at] | tally.changed[at]);
        // Each choice has the bytes of the other version's rows, which go.
        let choices = [
            kept(newer.symbols, changed, tally.bytes).map(|it| (it, 0..tally.old_bytes)),
            kept(older.symbols, since_older, tally.old_bytes)
                .map(|it| (it, tally.old_bytes..tally.bytes)),
        ];
        let best =
            choices.into_iter().flatten().max_by_key(|(it, _)| it.symbols.iter().sum::<u32>());
        let Some((tally, dropped)) = best else { return self.discard(generation) };
        if !dropped.is_empty() {
            let start = self.format.region(generation).start;
            let range = start + u64::from(dropped.start)..start + u64::from(dropped.end);
            self.file.erase(range, dropped.len() as u64)?;
        }
        lock(&self.regions[generation as usize]).tally = tally;
        Ok(())
    }

    /// Sets room aside up to `end` of a region, but none past what the generation should need.
    fn reserve(&self, generation: Generation, region: &mut Region, end: u64) {
        let needed = u64::from(self.coding.rows(generation)) * MAX_STORED_ROW as u64;
        let wanted = end.next_multiple_of(RESERVATION).min(needed);
        if wanted > region.reserved && self.regions.len() > 1 {
            let start =
                region.reserved.max(end.saturating_sub(self.write_len() as u64)).min(wanted - 1);
            let offset = self.format.region(generation).start + start;
            // The write that follows reports whatever matters, such as a full disk.
            let _ = fallocate(self.file.file(), FallocateFlags::empty(), offset, wanted - start);
            region.reserved = wanted;
        }
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        room::check_length(self.file.file(), offset + bytes.len() as u64)?;
        self.file.write(bytes, offset)
    }

    fn used(&self, generation: Generation) -> Range<u64> {
        let start = self.format.region(generation).start;
        start..start + self.bytes_of(generation)
    }

    pub fn symbols(&self) -> Vec<SymbolCounts> {
        let counts = self.regions.iter().map(|region| lock(region).tally.symbols);
        if self.has_old_rows() { vec![[0; 16]; self.regions.len()] } else { counts.collect() }
    }

    pub fn has_old_rows(&self) -> bool {
        lock(&self.old_hashes).is_some()
    }

    pub fn learn_hashes(&self, hashes: &HashList) -> io::Result<()> {
        let mut old_hashes = lock(&self.old_hashes);
        if let Some(old) = old_hashes.take() {
            // Rows that could not be marked as old would spoil every decode.
            self.change_version(&old, hashes).or_else(|error| {
                if room::is_out_of_room(&error) {
                    self.discard_all()?;
                }
                Err(error)
            })?;
        }
        self.write(hashes.nodes().as_flattened(), self.format.hash_list)
    }

    /// The tallies must say which rows are old before the header stops saying that all are. The header
    /// must change before the hash list does, and before any new row comes.
    fn change_version(&self, old: &HashList, new: &HashList) -> io::Result<()> {
        for generation in 0..self.coding.generations() {
            self.carry_over(generation, old.nodes(), new.nodes())?;
        }
        self.sync()?;
        self.file.sync()?;
        self.write(&format::header(new.layout()), 0)?;
        self.file.sync()?;
        self.write(new.nodes().as_flattened(), self.format.hash_list)?;
        self.file.sync()
    }

    /// Frees memory before the first decode takes its own.
    pub fn prepare_to_decode(&self) {
        if self.later_write_len.get().is_none() {
            let _the_next_write_reports_a_failure = self.shrink_tails();
        }
    }

    pub fn changed_spans(&self, generation: Generation) -> impl Iterator<Item = u32> {
        let changed = lock(&self.regions[generation as usize]).tally.changed;
        hotfix::spans_in(&self.coding, generation, changed)
    }

    pub fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        let room = self.format.region(row.generation);
        if self.used(row.generation).end + (MAX_STORED_ROW + PAGE) as u64 > room.end {
            // So much of it has rotted that the generation starts again.
            self.discard(row.generation)?;
        }
        let mut region = lock(&self.regions[row.generation as usize]);
        self.append(row.generation, &mut region, &self.format.row_header(row))?;
        self.append(row.generation, &mut region, &row.bytes)?;
        region.tally.count(row);
        drop(region);
        self.is_unsynced.store(true, Relaxed);
        let mut last_flush = lock(&self.last_flush);
        if last_flush.is_some_and(|at| at.elapsed() < GATHER_TIME) {
            return Ok(());
        }
        let is_first = last_flush.replace(Instant::now()).is_none();
        drop(last_flush);
        if is_first { sync_folder_of(self.file.path()) } else { self.flush().map(drop) }
    }

    pub fn read(
        &self,
        generation: Generation,
        each: &mut dyn FnMut(&ReceivedRow),
    ) -> io::Result<()> {
        let mut buffer = Pages::new(scan::BUFFER);
        for piece in self.pieces(generation)? {
            let rows = self.rows_in(generation, piece, &mut buffer);
            rows.iter().for_each(|row| each(&row.with_bytes(row.bytes.to_vec())));
        }
        Ok(())
    }

    pub fn read_on(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<()> {
        let pieces = Mutex::new(self.pieces(generation)?.into_iter());
        threads(&|buffer| {
            while let Some(piece) = { lock(&pieces).next() } {
                each(&self.rows_in(generation, piece, buffer));
            }
        });
        Ok(())
    }

    pub fn discard(&self, generation: Generation) -> io::Result<()> {
        let mut region = lock(&self.regions[generation as usize]);
        let (room, used) = (self.format.region(generation), region.tally.bytes);
        region.empty();
        if used == 0 {
            return Ok(());
        }
        let tally = self.format.tally(generation, self.symbol_size, &region.tally);
        // A row that stayed would be found again, and taken for one of whichever version is current.
        let erased = self.file.erase(room, used.into());
        self.write(&tally, Format::tally_offset(generation)).and(erased)
    }

    /// Gives all the room back, on any file system, and returns whether there was anything to give.
    pub fn discard_all(&self) -> io::Result<bool> {
        let _alone = lock(&self.syncing);
        for region in &self.regions {
            lock(region).empty();
        }
        self.is_unsynced.store(false, Relaxed);
        let had_bytes = !self.file.is_empty();
        self.file.file().set_len(0).map_err(naming("can't empty", self.file.path()))?;
        Ok(had_bytes)
    }
}

impl Region {
    fn empty(&mut self) {
        *self = Self { discards: self.discards + 1, ..Self::default() };
    }
}

/// The hash and length of the object that a file has rows of.
pub fn named_in(file: &File) -> Option<(ObjectId, u64)> {
    let mut header = [0; HEADER_LEN];
    file.read_exact_at(&mut header, 0).ok().and(format::read_header(&header))
}

/// The size of each generation's buffer until the first decode.
pub fn first_write_len(generations: usize) -> usize {
    share_of(GATHERED + LENT, generations)
}

/// The size from then on, if so many generations still need rows.
pub fn later_write_len(unfilled: usize) -> usize {
    share_of(GATHERED, unfilled)
}

/// The size of each buffer, if so many generations share `memory`.
fn share_of(memory: usize, generations: usize) -> usize {
    1 << (memory / generations.max(1)).clamp(WRITE.0, WRITE.1).ilog2()
}
