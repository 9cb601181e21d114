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
use std::sync::{Arc, Mutex};

use tidecast_wire::code::{HashList, OLD_ROW, ROW_BYTES};
use tidecast_wire::pages::Pages;
use tidecast_wire::proof::{NO_SIBLING, Node};

use super::format::{self, Format, HEADER_LEN, Header, Tally};
use super::region_file::RegionFile;
use super::regions::Region;
use super::scan::{PIECE, Scan};
use super::{EachBatch, SymbolCounts, Threads, hotfix};
use crate::work_file::{WorkFile, naming, next_data};
use crate::{Generation, Layout, ReceivedRow, RowId, lock, room};

pub struct Rows {
    pub store: Arc<RegionFile>,
    header: Header,
    /// The hash list of the version that the rows are of, while that is not this one.
    old_hashes: Mutex<Option<HashList>>,
}

impl Rows {
    /// Keeps the rows that `file` has of this object, or of an earlier version of the same length and runs.
    pub fn open(file: WorkFile, layout: &Layout) -> io::Result<Self> {
        let named = named_in(file.file());
        let format = Format::new(layout);
        let header = Header::of(layout);
        let other = named.filter(|named| *named != header);
        let old_hashes = other.filter(|other| other.is_dealt_like(&header)).and_then(|old| {
            let mut nodes = vec![NO_SIBLING; HashList::len_of(layout)];
            file.file().read_exact_at(nodes.as_flattened_mut(), format.hash_list).ok()?;
            let old = Layout::new(old.object, old.length, layout.block_log2()).ok()?;
            HashList::prove(&old, nodes).ok().filter(|list| !list.nodes().is_empty())
        });
        if other.is_some() && old_hashes.is_none() {
            file.file().set_len(0).map_err(naming("can't empty", file.path()))?;
            file.sync()?;
        }
        let store = RegionFile::new(file, layout).into();
        let rows = Self { store, header, old_hashes: old_hashes.into() };
        let mut buffer = Pages::new(PIECE);
        (0..rows.store.coding.generations()).for_each(|it| rows.recover(it, &mut buffer));
        if !rows.has_old_rows() && (named.is_none() || other.is_some()) {
            rows.store.write(&header.bytes(), 0)?;
        }
        Ok(rows)
    }

    pub fn file(&self) -> &WorkFile {
        &self.store.file
    }

    /// The bytes of a generation's rows.
    pub fn bytes_of(&self, generation: Generation) -> u64 {
        self.tally(generation).bytes.into()
    }

    /// The generation that has fewest rows, of those that have any.
    pub fn emptiest(&self) -> Option<Generation> {
        let used = (0..self.store.coding.generations()).filter(|it| self.bytes_of(*it) > 0);
        used.min_by_key(|generation| self.bytes_of(*generation))
    }

    pub fn has_coded_rows(&self) -> bool {
        self.store.regions().iter().any(|region| region.tally.symbols != [0; 16])
    }

    fn tally(&self, generation: Generation) -> Tally {
        self.store.regions()[generation].tally
    }

    fn recover(&self, generation: Generation, buffer: &mut [u8]) {
        let (region, mut bytes) = (self.store.format.region(generation), [0; format::TALLY_LEN]);
        let read = self.file().file().read_exact_at(&mut bytes, Format::tally_offset(generation));
        let synced = (read.ok())
            .and(self.store.format.read_tally(generation, self.store.symbol_size, &bytes))
            .unwrap_or_default();
        let (mut tally, mut end) = (synced, region.start + u64::from(synced.bytes));
        let scan = Scan::new(&self.store, generation, end..region.end);
        let has_data = |piece: &Range<u64>| {
            next_data(self.file().file(), piece.start).is_some_and(|at| at < region.end)
        };
        for piece in scan.pieces().take_while(has_data) {
            let its_end = scan.read(piece, buffer, &mut |rows| {
                self.usable(rows, 0).iter().for_each(|row| tally.count(row));
            });
            end = its_end.unwrap_or(end);
        }
        tally.bytes = tally.old_bytes.max((end - region.start) as u32);
        self.store.regions()[generation] = Region::found(tally, synced);
    }

    /// A generation's rows of a previous version and of this one, each with what is to be added to their ids.
    fn scans(&self, generation: Generation) -> io::Result<[(Scan<'_>, RowId); 2]> {
        // Then no crash during a decode costs a row.
        if !self.store.regions().policy.holds_rows() {
            // Rows that find no room are missed at the decode, like any that are lost.
            let failure = self.store.flush(generation).err();
            failure.filter(|error| !room::is_out_of_room(error)).map_or(Ok(()), Err)?;
        }
        let (start, tally) = (self.store.format.region(generation).start, self.tally(generation));
        let [old_end, end] = [tally.old_bytes, tally.bytes].map(|it| start + u64::from(it));
        let parts = [(start..old_end, OLD_ROW), (old_end..end, 0)];
        Ok(parts.map(|(range, mark)| (Scan::new(&self.store, generation, range), mark)))
    }

    fn usable<'a>(
        &self,
        rows: Vec<ReceivedRow<&'a [u8]>>,
        mark: RowId,
    ) -> Vec<ReceivedRow<&'a [u8]>> {
        let marked = rows.into_iter().map(|row| ReceivedRow { id: row.id | mark, ..row });
        marked.filter_map(|row| self.fitted(row)).collect()
    }

    /// A row, if it is of use. After a change of the title's MTU, only whole rows are.
    fn fitted<'a>(&self, mut row: ReceivedRow<&'a [u8]>) -> Option<ReceivedRow<&'a [u8]>> {
        if row.symbol_size != self.store.symbol_size && row.bytes.len() == ROW_BYTES {
            let columns = ROW_BYTES.div_ceil(self.store.symbol_size.into());
            (row.symbol_size, row.columns) = (self.store.symbol_size, u16::MAX >> (16 - columns));
        }
        (row.symbol_size == self.store.symbol_size).then_some(row)
    }

    /// Keeps what is of use of a generation's rows, given the old and the new hash of each span. To
    /// do it again, as after a power cut, changes nothing.
    fn carry_over(&self, generation: Generation, old: &[Node], new: &[Node]) -> io::Result<()> {
        let changed = hotfix::changed_between(&self.store.coding, generation, old, new);
        if changed.iter().all(|bits| *bits == 0) {
            return Ok(());
        }
        let tally = self.tally(generation);
        let (mut older, mut newer) = (Tally::default(), tally);
        if tally.old_bytes > 0 {
            newer = Tally::default();
            self.read(generation, &mut |row| {
                if row.id & OLD_ROW == 0 { &mut newer } else { &mut older }
                    .count(&ReceivedRow { id: row.id & !OLD_ROW, ..row.with_bytes(()) })
            })?;
        }
        let columns = ROW_BYTES.div_ceil(self.store.symbol_size.into());
        let kept = |symbols, changed, bytes| {
            let symbols = hotfix::worth(&self.store.coding, generation, columns, symbols, changed)?;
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
        let Some((tally, dropped)) = best else { return self.store.discard(generation) };
        if !dropped.is_empty() {
            let start = self.store.format.region(generation).start;
            let range = start + u64::from(dropped.start)..start + u64::from(dropped.end);
            self.file().erase(range, dropped.len() as u64)?;
        }
        let region = &mut self.store.regions()[generation];
        (region.tally, region.written) = (tally, tally);
        Ok(())
    }

    pub fn symbols(&self) -> Vec<SymbolCounts> {
        let counts = Vec::from_iter(self.store.regions().iter().map(|it| it.tally.symbols));
        if self.has_old_rows() { vec![[0; 16]; counts.len()] } else { counts }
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
                    self.store.discard_all()?;
                }
                Err(error)
            })?;
        }
        self.store.write(hashes.nodes().as_flattened(), self.store.format.hash_list)
    }

    /// The tallies must say which rows are old before the header stops saying that all are. The header
    /// must change before the hash list does, and before any new row comes.
    fn change_version(&self, old: &HashList, new: &HashList) -> io::Result<()> {
        for generation in 0..self.store.coding.generations() {
            self.carry_over(generation, old.nodes(), new.nodes())?;
        }
        self.store.sync()?;
        self.file().sync()?;
        self.store.write(&self.header.bytes(), 0)?;
        self.file().sync()?;
        self.store.write(new.nodes().as_flattened(), self.store.format.hash_list)?;
        self.file().sync()
    }

    pub fn changed_spans(&self, generation: Generation) -> impl Iterator<Item = u32> {
        let changed = self.tally(generation).changed;
        hotfix::spans_in(&self.store.coding, generation, changed)
    }

    pub fn read(
        &self,
        generation: Generation,
        each: &mut dyn FnMut(&ReceivedRow),
    ) -> io::Result<()> {
        let mut buffer = Pages::new(PIECE);
        for (scan, mark) in self.scans(generation)? {
            for piece in scan.pieces() {
                scan.read(piece, &mut buffer, &mut |rows| {
                    let rows = self.usable(rows, mark);
                    rows.iter().for_each(|row| each(&row.with_bytes(row.bytes.to_vec())));
                });
            }
        }
        Ok(())
    }

    pub fn read_on(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<()> {
        self.read_scans(&self.scans(generation)?, threads, each);
        Ok(())
    }

    /// The same for a decoder that takes its memory from the pool. Returns whether it has given up
    /// rows that were never written, which it does only if the caller `may_lose` them.
    pub fn hand_over(
        &self,
        generation: Generation,
        may_lose: bool,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<bool> {
        let [old, (mut new, mark)] = self.scans(generation)?;
        // Rows of a previous version could not be kept again.
        let may_lose = may_lose && self.tally(generation).old_bytes == 0;
        new.draining = self.store.begin_loading(generation, may_lose);
        let has_given_up = may_lose && new.draining.is_some();
        self.read_scans(&[old, (new, mark)], threads, each);
        self.store.end_loading();
        Ok(has_given_up)
    }

    fn read_scans(&self, scans: &[(Scan<'_>, RowId)], threads: &Threads<'_>, each: &EachBatch<'_>) {
        let pieces = scans.iter().flat_map(|part| part.0.pieces().map(move |piece| (part, piece)));
        let pieces = Mutex::new(pieces);
        threads(&|buffer| {
            while let Some(((scan, mark), piece)) = { lock(&pieces).next() } {
                scan.read(piece, buffer, &mut |rows| each(&self.usable(rows, *mark)));
            }
        });
    }
}

/// What a file has rows of.
pub fn named_in(file: &File) -> Option<Header> {
    let mut header = [0; HEADER_LEN];
    file.read_exact_at(&mut header, 0).ok().and(Header::read(&header))
}
