//! A lab console's scratch space, which keeps a digest of each row in place of its bytes.
//!
//! Thousands of consoles on one host can't each store a copy. So a row is made again from the host's
//! precoded copy when it is to be decoded, and checked against the digest of what really arrived. One
//! that differs goes to the decoder damaged, as the row that arrived would have.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use tidecast_console::{EachBatch, Scratch, SymbolCounts, Threads};
use tidecast_report::checker::PublishedRows;
use tidecast_wire::code::{Coding, Generation, Loader, MAX_COLUMNS, ROW_BYTES, ReceivedRow, Row};
use twox_hash::XxHash3_64;

use crate::precoded::{PrecodedCopy, PrecodedRows};

/// A row's id, its columns, the size of its symbols and its digest. All zeros is none.
type Entry = [u8; 16];
/// Each generation has this much of a sparse file, which is room for any number that it could need.
const ENTRIES_PER_GENERATION: u64 = 1 << 16;
/// As in the library's own scratch file, a crash loses the rows of this much time.
const GATHER_TIME: Duration = Duration::from_secs(1);

pub(super) struct DigestScratch {
    file: File,
    entries: Mutex<Entries>,
    symbols_at_start: Vec<SymbolCounts>,
    copy: PrecodedCopy,
    /// Opened at the first decode.
    rows: OnceLock<io::Result<PrecodedRows>>,
    bad_rows: AtomicU64,
}

struct Entries {
    /// How many each generation has in the file, and those that it has in memory.
    generations: Vec<(u64, Vec<Entry>)>,
    written: Instant,
}

impl DigestScratch {
    /// Takes up what an earlier process left in `path`, of symbols of this size.
    pub fn open(path: &Path, copy: PrecodedCopy, symbol_size: usize) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let generations = Coding::new(&copy.layout).generations();
        let mut entries = vec![(0, Vec::new()); generations as usize];
        let mut symbols_at_start = vec![SymbolCounts::default(); generations as usize];
        for ((generation, (count, _)), symbols) in
            (0..).zip(&mut entries).zip(&mut symbols_at_start)
        {
            let mut entry = Entry::default();
            while file.read_at(&mut entry, offset(generation, *count))? == entry.len()
                && entry != Entry::default()
            {
                let (row, _) = unpack(generation, &entry);
                let columns = (0..MAX_COLUMNS).filter(|column| row.columns >> column & 1 == 1);
                for column in columns.filter(|_| usize::from(row.symbol_size) == symbol_size) {
                    symbols[column] += 1;
                }
                *count += 1;
            }
        }
        let entries = Entries { generations: entries, written: Instant::now() };
        let (entries, rows, bad_rows) = (entries.into(), OnceLock::new(), AtomicU64::new(0));
        Ok(Self { file, entries, symbols_at_start, copy, rows, bad_rows })
    }

    /// How many rows were found to differ from the format's, since the last call.
    pub fn take_bad_rows(&self) -> u64 {
        self.bad_rows.swap(0, Ordering::Relaxed)
    }

    fn entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect("no holder panics")
    }

    fn flush(&self, entries: &mut Entries) -> io::Result<()> {
        entries.written = Instant::now();
        for (generation, (count, waiting)) in (0..).zip(&mut entries.generations) {
            self.file.write_all_at(waiting.as_flattened(), offset(generation, *count))?;
            *count += waiting.drain(..).len() as u64;
        }
        Ok(())
    }

    /// Makes an entry's row again, at the start of `buffer`.
    fn remake<'a>(
        &self,
        rows: &PrecodedRows,
        (row, arrived): (ReceivedRow, u32),
        buffer: &'a mut Row,
    ) -> ReceivedRow<&'a [u8]> {
        rows.make(row.generation, row.id, buffer);
        let bytes = keep_columns(buffer, row.symbol_size.into(), row.columns);
        if digest(bytes) != arrived {
            bytes.iter_mut().for_each(|byte| *byte = !*byte);
            self.bad_rows.fetch_add(1, Ordering::Relaxed);
        }
        row.with_bytes(bytes)
    }
}

impl Drop for DigestScratch {
    fn drop(&mut self) {
        let _costs_only_the_last_rows = self.flush(&mut self.entries());
    }
}

impl Scratch for DigestScratch {
    fn symbols(&self) -> Vec<SymbolCounts> {
        self.symbols_at_start.clone()
    }

    fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        let mut entries = self.entries();
        let (count, waiting) = &mut entries.generations[row.generation as usize];
        if *count + waiting.len() as u64 == ENTRIES_PER_GENERATION {
            return Err(io::Error::other("a generation has far more rows than it can need"));
        }
        waiting.push(pack(row));
        if entries.written.elapsed() < GATHER_TIME { Ok(()) } else { self.flush(&mut entries) }
    }

    fn read(&self, generation: Generation, each: &mut dyn FnMut(&ReceivedRow)) -> io::Result<()> {
        let all = Mutex::new(Vec::new());
        self.read_on(generation, &|work| work(&mut vec![0; Loader::BATCH * ROW_BYTES]), &|rows| {
            let rows = rows.iter().map(|row| row.with_bytes(row.bytes.to_vec()));
            all.lock().expect("no holder panics").extend(rows);
        })?;
        all.into_inner().expect("no holder panics").iter().for_each(each);
        Ok(())
    }

    fn read_on(
        &self,
        generation: Generation,
        threads: &Threads<'_>,
        each: &EachBatch<'_>,
    ) -> io::Result<()> {
        let (count, waiting) = self.entries().generations[generation as usize].clone();
        let mut entries = vec![Entry::default(); count as usize];
        self.file.read_exact_at(entries.as_flattened_mut(), offset(generation, 0))?;
        entries.extend(waiting);
        let rows = self.rows.get_or_init(|| self.copy.open()).as_ref();
        let rows = rows.map_err(|error| io::Error::new(error.kind(), error.to_string()))?;
        let batches = Mutex::new(entries.chunks(Loader::BATCH));
        threads(&|buffer| {
            while let Some(batch) = { batches.lock().expect("no holder panics").next() } {
                let batch = batch.iter().map(|entry| unpack(generation, entry));
                let batch = batch.zip(buffer.as_chunks_mut().0);
                each(&Vec::from_iter(batch.map(|(row, buffer)| self.remake(rows, row, buffer))));
            }
        });
        Ok(())
    }

    fn discard(&self, generation: Generation) -> io::Result<()> {
        let (count, _) = std::mem::take(&mut self.entries().generations[generation as usize]);
        let zeros = vec![Entry::default(); count as usize];
        self.file.write_all_at(zeros.as_flattened(), offset(generation, 0))
    }
}

fn offset(generation: Generation, entry: u64) -> u64 {
    (u64::from(generation) * ENTRIES_PER_GENERATION + entry) * size_of::<Entry>() as u64
}

fn digest(bytes: &[u8]) -> u32 {
    XxHash3_64::oneshot(bytes) as u32
}

fn pack(row: &ReceivedRow) -> Entry {
    let (columns, size) = (u128::from(row.columns), u128::from(row.symbol_size));
    (u128::from(row.id) << 64 | columns << 48 | size << 32 | u128::from(digest(&row.bytes)))
        .to_le_bytes()
}

/// A row with no bytes, and their digest.
fn unpack(generation: Generation, entry: &Entry) -> (ReceivedRow, u32) {
    let bits = u128::from_le_bytes(*entry);
    let (id, columns, symbol_size) =
        ((bits >> 64) as u64, (bits >> 48) as u16, (bits >> 32) as u16);
    (ReceivedRow { generation, id, symbol_size, columns, bytes: Vec::new() }, bits as u32)
}

/// Cuts a whole row down to the symbols in the mask `columns`.
fn keep_columns(row: &mut Row, symbol_size: usize, columns: u16) -> &mut [u8] {
    let mut kept = 0;
    for (column, start) in (0..ROW_BYTES).step_by(symbol_size).enumerate() {
        let symbol = start..ROW_BYTES.min(start + symbol_size);
        if columns >> column & 1 == 1 {
            if kept < start {
                row.copy_within(symbol.clone(), kept);
            }
            kept += symbol.len();
        }
    }
    &mut row[..kept]
}

#[cfg(test)]
mod tests {
    use tidecast_wire::code::{FIRST_CODED_ROW, Precoded};

    use super::*;
    use crate::precoded::tests::import;

    #[test]
    fn rows_come_back_as_they_arrived_after_a_restart_and_a_wrong_one_stays_wrong() {
        let folder = tempfile::tempdir().unwrap();
        let (object, copy) = import(folder.path());
        let mut bytes = Vec::new();
        object.write_to(&mut bytes).unwrap();
        let (precoded, size) = (Precoded::of(&copy.layout, &bytes), copy.layout.symbol_size());
        let row = |index, columns| precoded.row(0, FIRST_CODED_ROW + index).received(size, columns);
        let open = || DigestScratch::open(&folder.path().join("rows"), copy.clone(), size).unwrap();
        let read = |scratch: &DigestScratch| {
            let mut rows = Vec::new();
            scratch.read(0, &mut |row| rows.push(row.clone())).unwrap();
            rows
        };

        let true_rows = [row(0, u16::MAX), row(1, 0b1_0000_0110_0010), row(2, 1)];
        let mut wrong = row(3, u16::MAX);
        wrong.bytes[5000] ^= 1;
        let scratch = open();
        true_rows.iter().chain([&wrong]).for_each(|row| scratch.keep(row).unwrap());
        drop(scratch);

        let scratch = open();
        assert_eq!(scratch.symbols()[0][..3], [3, 3, 2]);
        let rows = read(&scratch);
        assert_eq!((&rows[..3], scratch.take_bad_rows()), (&true_rows[..], 1));
        assert_ne!(rows[3], row(3, u16::MAX));
        scratch.discard(0).unwrap();
        scratch.keep(&true_rows[2]).unwrap();
        assert_eq!(read(&scratch), true_rows[2..]);
        drop(scratch);
        assert_eq!(read(&open()), true_rows[2..]);
    }
}
