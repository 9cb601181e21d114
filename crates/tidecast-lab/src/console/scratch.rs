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

use tidecast_console::{Scratch, SymbolCounts};
use tidecast_report::checker::PublishedRows;
use tidecast_wire::code::{Coding, Generation, MAX_COLUMNS, ROW_BYTES, ReceivedRow};
use xxhash_rust::xxh3::xxh3_64;

use crate::precoded::{PrecodedCopy, PrecodedRows};

/// A row's id, its columns, the size of its symbols and its digest. All zeros is none.
type Entry = [u8; 16];
/// Each generation has this much of a sparse file, which is room for any number that it could need.
const ENTRIES_PER_GENERATION: u64 = 1 << 16;

pub(super) struct DigestScratch {
    file: File,
    /// How many entries each generation has.
    entries: Mutex<Vec<u64>>,
    symbols_at_start: Vec<SymbolCounts>,
    copy: PrecodedCopy,
    /// Opened at the first decode.
    rows: OnceLock<io::Result<PrecodedRows>>,
    bad_rows: AtomicU64,
}

impl DigestScratch {
    /// Takes up what an earlier process left in `path`, of symbols of this size.
    pub fn open(path: &Path, copy: PrecodedCopy, symbol_size: usize) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        let generations = Coding::new(&copy.layout).generations();
        let mut entries = vec![0; generations as usize];
        let mut symbols_at_start = vec![SymbolCounts::default(); generations as usize];
        for ((generation, count), symbols) in (0..).zip(&mut entries).zip(&mut symbols_at_start) {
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
        let (entries, rows, bad_rows) = (entries.into(), OnceLock::new(), AtomicU64::new(0));
        Ok(Self { file, entries, symbols_at_start, copy, rows, bad_rows })
    }

    /// How many rows were found to differ from the format's, since the last call.
    pub fn take_bad_rows(&self) -> u64 {
        self.bad_rows.swap(0, Ordering::Relaxed)
    }

    fn entries(&self) -> MutexGuard<'_, Vec<u64>> {
        self.entries.lock().expect("no holder panics")
    }
}

impl Scratch for DigestScratch {
    fn symbols(&self) -> Vec<SymbolCounts> {
        self.symbols_at_start.clone()
    }

    fn keep(&self, row: &ReceivedRow) -> io::Result<()> {
        let count = &mut self.entries()[row.generation as usize];
        if *count == ENTRIES_PER_GENERATION {
            return Err(io::Error::other("a generation has far more rows than it can need"));
        }
        self.file.write_all_at(&pack(row), offset(row.generation, *count))?;
        *count += 1;
        Ok(())
    }

    fn read(&self, generation: Generation, each: &mut dyn FnMut(&ReceivedRow)) -> io::Result<()> {
        let mut entries = vec![Entry::default(); self.entries()[generation as usize] as usize];
        self.file.read_exact_at(entries.as_flattened_mut(), offset(generation, 0))?;
        let rows = self.rows.get_or_init(|| self.copy.open()).as_ref();
        let rows = rows.map_err(|error| io::Error::new(error.kind(), error.to_string()))?;
        let mut bytes = Vec::new();
        for entry in entries.iter().filter(|&entry| *entry != Entry::default()) {
            let (mut row, arrived) = unpack(generation, entry);
            bytes.resize(ROW_BYTES, 0);
            rows.make(generation, row.id, bytes.first_chunk_mut().expect("it has a row's length"));
            keep_columns(&mut bytes, row.symbol_size.into(), row.columns);
            if digest(&bytes) != arrived {
                bytes.iter_mut().for_each(|byte| *byte = !*byte);
                self.bad_rows.fetch_add(1, Ordering::Relaxed);
            }
            row.bytes = bytes;
            each(&row);
            bytes = row.bytes;
        }
        Ok(())
    }

    fn discard(&self, generation: Generation) -> io::Result<()> {
        let count = std::mem::take(&mut self.entries()[generation as usize]);
        let zeros = vec![Entry::default(); count as usize];
        self.file.write_all_at(zeros.as_flattened(), offset(generation, 0))
    }
}

fn offset(generation: Generation, entry: u64) -> u64 {
    (u64::from(generation) * ENTRIES_PER_GENERATION + entry) * size_of::<Entry>() as u64
}

fn digest(bytes: &[u8]) -> u32 {
    xxh3_64(bytes) as u32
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
fn keep_columns(row: &mut Vec<u8>, symbol_size: usize, columns: u16) {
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
    row.truncate(kept);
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

        let scratch = open();
        assert_eq!(scratch.symbols()[0][..3], [3, 3, 2]);
        let rows = read(&scratch);
        assert_eq!((&rows[..3], scratch.take_bad_rows()), (&true_rows[..], 1));
        assert_ne!(rows[3], row(3, u16::MAX));
        scratch.discard(0).unwrap();
        scratch.keep(&true_rows[2]).unwrap();
        assert_eq!(read(&open()), true_rows[2..]);
    }
}
