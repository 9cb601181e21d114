//! The third file of a copy: its precoded rows, from which channels' rows are made.
//!
//! The file starts with a page that holds a seal once every generation is written and synced. Each
//! generation then has an equal share: its rows end to end, and then their checks.
//! The seal only saves a restart from reading it all, since every row that is used is checked.
//! The bytes follow from the object and its runs alone, so writers need no lock, even in different processes.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, OnceLock};

use rustix::fs::{Advice, fadvise, fstatfs};
use tidecast_wire::code::{
    CodedRow, Coding, Generation, Precoder, ROW_BYTES, Row, RowCheck, RowId,
};
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::processor::prefetch;
use tidecast_wire::proof::ProvenBlock;

use crate::files::{Wait, reserve, uncache};
use crate::{ReadError, lock};

const PAGE: u64 = 4096;
const TMPFS_MAGIC: u64 = 0x0102_1994;
const ROW: u64 = ROW_BYTES as u64;
const CHECK_BYTES: usize = size_of::<RowCheck>();
/// Rows in each read or write of a whole generation.
const ROWS_AT_ONCE: usize = 64;

/// An open file of precoded rows. It may be empty, or have holes or rot.
pub(crate) struct PrecodedFile {
    pub layout: Layout,
    coding: Coding,
    pub file: File,
    /// Whether it is on a tmpfs, which never waits, and yet refuses a read that may not.
    is_in_memory: bool,
    precoder: OnceLock<Precoder>,
    /// Each generation's checks, once a row of it has been read.
    checks: Vec<Mutex<Option<Arc<[RowCheck]>>>>,
}

/// Why a generation could not be precoded.
#[derive(Debug)]
pub(crate) enum NotPrecoded {
    /// One of its blocks is bad.
    Source(ReadError),
    /// The file would not take it.
    Disk(io::Error),
}

/// Where a generation's first precoded row lies in its object's file. The others follow it.
/// For the generation past the last, the length of the file.
pub fn precoded_offset(layout: &Layout, generation: Generation) -> u64 {
    let rows = u64::from(Coding::new(layout).precoded_rows(0));
    let share = rows * ROW + (rows * CHECK_BYTES as u64).next_multiple_of(PAGE);
    PAGE + u64::from(generation) * share
}

/// The length of an object's file.
pub(crate) fn precoded_len(layout: &Layout) -> u64 {
    precoded_offset(layout, Coding::new(layout).generations())
}

impl PrecodedFile {
    pub fn new(layout: &Layout, file: File) -> Self {
        // A row's terms lie all over its generation, so reading ahead would only waste the disk.
        let _ = fadvise(&file, 0, None, Advice::Random);
        let coding = Coding::new(layout);
        let checks = (0..coding.generations()).map(|_| Mutex::default()).collect();
        let is_in_memory =
            fstatfs(&file).is_ok_and(|it| u64::try_from(it.f_type) == Ok(TMPFS_MAGIC));
        Self { layout: *layout, coding, file, is_in_memory, precoder: OnceLock::new(), checks }
    }

    /// Takes all the room that the file needs.
    pub fn reserve(&self) -> io::Result<()> {
        reserve(&self.file, precoded_len(&self.layout))
    }

    /// Whether the file was finished, and still has its length.
    pub fn is_sealed(&self) -> bool {
        let mut seal = [0; 32];
        self.file.metadata().is_ok_and(|found| found.len() >= precoded_len(&self.layout))
            && self.file.read_exact_at(&mut seal, 0).is_ok()
            && seal == self.layout.object().0
    }

    /// Makes every generation durable, and then records that.
    pub fn seal(&self) -> io::Result<()> {
        self.file.sync_all()?;
        self.file.write_all_at(&self.layout.object().0, 0)?;
        self.file.sync_data()
    }

    /// Makes a row. It fails with [`io::ErrorKind::InvalidData`] if it meets rot.
    pub fn row(&self, generation: Generation, id: RowId, wait: Wait) -> io::Result<CodedRow> {
        let precoder = match wait {
            Wait::ForDisk => self.precoder(),
            Wait::Never => self.precoder.get().ok_or(io::ErrorKind::WouldBlock)?,
        };
        let (sum, checks) = (precoder.sum(generation, id), self.kept_checks(generation, wait)?);
        sum.terms().iter().for_each(|place| prefetch(&checks[usize::from(*place)]));
        let start = precoded_offset(&self.layout, generation);
        let offset = |place: u16| start + u64::from(place) * ROW;
        if matches!(wait, Wait::ForDisk) {
            // The disk then seeks all the terms at once.
            for &place in sum.terms() {
                let _ = fadvise(&self.file, offset(place), ROW.try_into().ok(), Advice::WillNeed);
            }
        }
        let wait = if self.is_in_memory { Wait::ForDisk } else { wait };
        let read = |place, row: &mut Row| {
            wait.read(&self.file, row, offset(place)).map(|()| checks[usize::from(place)])
        };
        sum.read(read)?.map_err(|rotten| {
            // The rot may be in the checks, which are about to be written again.
            lock(&self.checks[generation as usize]).take();
            io::Error::new(io::ErrorKind::InvalidData, rotten)
        })
    }

    /// Reads a generation in, so that its rows can then be made without waiting.
    pub fn warm(&self, generation: Generation) -> io::Result<()> {
        self.precoder();
        self.kept_checks(generation, Wait::ForDisk)?;
        if self.is_in_memory {
            return Ok(());
        }
        let mut buffer = vec![0; ROWS_AT_ONCE * ROW_BYTES];
        let (start, end) =
            (precoded_offset(&self.layout, generation), self.checks_offset(generation));
        (start..end).step_by(buffer.len()).try_for_each(|offset| {
            let length = buffer.len().min((end - offset) as usize);
            self.file.read_exact_at(&mut buffer[..length], offset)
        })
    }

    /// Whether every row of a generation matches its check.
    pub fn is_sound(&self, generation: Generation) -> bool {
        let Ok(checks) = self.read_checks(generation, Wait::ForDisk) else { return false };
        let (object, start) = ((&self.layout).into(), precoded_offset(&self.layout, generation));
        let mut buffer = vec![[0; ROW_BYTES]; ROWS_AT_ONCE.min(checks.len())];
        let firsts = (0_u16..).step_by(ROWS_AT_ONCE);
        checks.chunks(ROWS_AT_ONCE).zip(firsts).all(|(checks, first)| {
            let rows = &mut buffer[..checks.len()];
            let check = |(row, place)| RowCheck::of(object, generation, place, row);
            self.file.read_exact_at(rows.as_flattened_mut(), start + u64::from(first) * ROW).is_ok()
                && rows.iter().zip(first..).map(check).eq(checks.iter().copied())
        })
    }

    /// Precodes a generation from the blocks that `read` gives, and writes it.
    pub fn precode(
        &self,
        generation: Generation,
        read: impl Fn(BlockIndex, Vec<u8>) -> Result<ProvenBlock, ReadError>,
    ) -> Result<(), NotPrecoded> {
        let mut rows = Vec::with_capacity(self.coding.precoded_rows(generation) as usize);
        let (mut buffer, mut bad) = (Vec::new(), None);
        // Every block is read even after a bad one, so that all are healed in one round.
        for index in self.coding.blocks(generation) {
            match read(index, std::mem::take(&mut buffer)) {
                Ok(block) => {
                    tidecast_wire::code::push_rows(&mut rows, block.data());
                    buffer = block.into_buffer();
                }
                Err(error) => bad = Some(error),
            }
        }
        bad.map_or(Ok(()), |error| Err(NotPrecoded::Source(error)))?;
        // It is not kept, as most titles are never on one of this edge's channels.
        let checks = Precoder::new(&self.layout).precode(generation, &mut rows);
        let checks = checks.map_err(|rotten| NotPrecoded::Disk(io::Error::other(rotten)))?;
        self.write(generation, &rows, &checks).map_err(NotPrecoded::Disk)
    }

    /// Precodes a generation of zeros in a new file, where its rows are zeros already.
    pub fn precode_zeros(&self, generation: Generation) -> io::Result<()> {
        let check =
            |place| RowCheck::of((&self.layout).into(), generation, place as u16, &[0; ROW_BYTES]);
        self.write(
            generation,
            &[],
            &Vec::from_iter((0..self.coding.precoded_rows(generation)).map(check)),
        )
    }

    fn write(&self, generation: Generation, rows: &[Row], checks: &[RowCheck]) -> io::Result<()> {
        let start = precoded_offset(&self.layout, generation);
        let checks: Vec<_> = checks.iter().flat_map(|check| check.0.to_le_bytes()).collect();
        let offsets = (start..).step_by(ROWS_AT_ONCE * ROW_BYTES);
        for (rows, offset) in rows.chunks(ROWS_AT_ONCE).zip(offsets) {
            self.file.write_all_at(rows.as_flattened(), offset)?;
            uncache(&self.file, offset..offset + rows.len() as u64 * ROW);
        }
        self.file.write_all_at(&checks, self.checks_offset(generation))?;
        lock(&self.checks[generation as usize]).take();
        Ok(())
    }

    fn precoder(&self) -> &Precoder {
        self.precoder.get_or_init(|| Precoder::new(&self.layout))
    }

    fn kept_checks(&self, generation: Generation, wait: Wait) -> io::Result<Arc<[RowCheck]>> {
        let kept = &self.checks[generation as usize];
        if let Some(checks) = lock(kept).clone() {
            return Ok(checks);
        }
        let checks = self.read_checks(generation, wait)?;
        Ok(lock(kept).insert(checks).clone())
    }

    fn read_checks(&self, generation: Generation, wait: Wait) -> io::Result<Arc<[RowCheck]>> {
        let mut checks = vec![[0; CHECK_BYTES]; self.coding.precoded_rows(generation) as usize];
        wait.read(&self.file, checks.as_flattened_mut(), self.checks_offset(generation))?;
        Ok(checks.into_iter().map(|check| RowCheck(u64::from_le_bytes(check))).collect())
    }

    fn checks_offset(&self, generation: Generation) -> u64 {
        precoded_offset(&self.layout, generation) + u64::from(self.coding.precoded_rows(0)) * ROW
    }
}

impl std::fmt::Debug for PrecodedFile {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "PrecodedFile({})", self.layout.object())
    }
}
