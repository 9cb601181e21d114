//! Coded rows, as an edge makes them and as a console receives them.

use std::cell::RefCell;
use std::fmt;
use std::ops::{Deref, DerefMut};

use crc_fast::CrcAlgorithm;

use super::fingerprint::OWN_CODE;
use super::{Equations, Generation, MAX_COLUMNS, ROW_BYTES, Row, RowId};
use crate::ids::ObjectId;
use crate::layout::Layout;
use crate::processor::vectorised;

/// The symbols that a console holds of one row.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct ReceivedRow<Bytes = Vec<u8>> {
    /// The generation that the row belongs to.
    pub generation: Generation,
    /// The row's id.
    pub id: RowId,
    /// Bytes in each symbol. The row's last is cut at [`ROW_BYTES`].
    pub symbol_size: u16,
    /// A bit for each column whose symbol is here.
    pub columns: u16,
    /// Those symbols end to end, in rising order of column.
    pub bytes: Bytes,
}

impl<Bytes: AsRef<[u8]>> ReceivedRow<Bytes> {
    /// The same row, with its symbols in another place.
    pub fn with_bytes<Other>(&self, bytes: Other) -> ReceivedRow<Other> {
        let Self { generation, id, symbol_size, columns, .. } = *self;
        ReceivedRow { generation, id, symbol_size, columns, bytes }
    }

    /// Each symbol, after its column. It stops early if the bytes are too few.
    pub fn symbols(&self) -> impl Iterator<Item = (usize, &[u8])> {
        let (size, mut rest) = (usize::from(self.symbol_size), self.bytes.as_ref());
        let columns = (0..MAX_COLUMNS).filter(|column| self.columns >> column & 1 == 1);
        columns.map_while(move |column| {
            Some((column, rest.split_off(..size.min(ROW_BYTES.checked_sub(column * size)?))?))
        })
    }
}

impl<Bytes> fmt::Debug for ReceivedRow<Bytes> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "ReceivedRow({} of generation {}, {:#06x})",
            self.id, self.generation, self.columns
        )
    }
}

/// What decides the bytes of an object's rows. One object in runs of two lengths has two sets of rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CodedObject {
    id: ObjectId,
    run_spans: u8,
}

impl From<&Layout> for CodedObject {
    fn from(layout: &Layout) -> Self {
        Self { id: layout.object(), run_spans: layout.run_spans() }
    }
}

/// A whole row that was made from checked precoded rows. Only this can be sealed, since other bytes
/// would make a second packet for one nonce.
#[derive(Clone, PartialEq, Eq)]
pub struct CodedRow {
    object: CodedObject,
    generation: Generation,
    id: RowId,
    bytes: RowBuffer,
}

impl CodedRow {
    /// The object that it belongs to.
    pub fn object(&self) -> CodedObject {
        self.object
    }

    /// The generation that it belongs to.
    pub fn generation(&self) -> Generation {
        self.generation
    }

    /// Its id.
    pub fn id(&self) -> RowId {
        self.id
    }

    /// Its bytes.
    pub fn bytes(&self) -> &Row {
        &self.bytes
    }

    /// What a console holds if it gets the symbols in the mask `columns`.
    pub fn received(&self, symbol_size: usize, columns: u16) -> ReceivedRow {
        let symbols = self.bytes().chunks(symbol_size).enumerate();
        let (mut bytes, mut held) = (Vec::with_capacity(ROW_BYTES), 0);
        for (column, symbol) in symbols.filter(|(column, _)| columns >> column & 1 == 1) {
            bytes.extend_from_slice(symbol);
            held |= 1 << column;
        }
        let (generation, id, symbol_size) = (self.generation, self.id, symbol_size as u16);
        ReceivedRow { generation, id, symbol_size, columns: held, bytes }
    }
}

impl fmt::Debug for CodedRow {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CodedRow({} of generation {} of {})", self.id, self.generation, self.object.id)
    }
}

/// What is stored beside a precoded row to show that it has not changed or moved.
///
/// It is the row's CRC-64, XORed with a hash of its object, runs, place and code. A CRC is linear, so the checks
/// of several rows give the check of their XOR, and an edge checks one row for each that it sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowCheck(pub u64);

impl RowCheck {
    /// The check of the precoded row at `place` in a generation.
    pub fn of(object: CodedObject, generation: Generation, place: u16, row: &Row) -> Self {
        Self::with_crc(object, generation, place, crc(row))
    }

    pub(super) fn with_crc(
        object: CodedObject,
        generation: Generation,
        place: u16,
        crc: u64,
    ) -> Self {
        Self(crc ^ place_hash(object, generation, place))
    }
}

/// A precoded row, or its check, is not what was stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a precoded row doesn't match its check")]
pub struct Rotten;

/// The precoded rows that make one row.
pub struct RowSum {
    object: CodedObject,
    generation: Generation,
    id: RowId,
    terms: Vec<u16>,
}

impl RowSum {
    /// The sum for the row `id` of a generation whose code is `equations`.
    pub fn new(
        object: CodedObject,
        generation: Generation,
        equations: &Equations,
        id: RowId,
    ) -> Self {
        Self { object, generation, id, terms: equations.terms(id) }
    }

    /// The places of its precoded rows.
    pub fn terms(&self) -> &[u16] {
        &self.terms
    }

    /// Makes the row. `precoded` gives the precoded row at a place, and the check stored with it.
    pub fn make<'a>(
        &self,
        mut precoded: impl FnMut(u16) -> (&'a Row, RowCheck),
    ) -> Result<CodedRow, Rotten> {
        let (mut sum, mut checks) = (RowBuffer::dirty(), 0);
        sum.fill(0);
        for &place in &self.terms {
            let (row, check) = precoded(place);
            add(&mut sum, row);
            checks ^= check.0;
        }
        self.check(sum, checks)
    }

    /// As [`Self::make`], where `read` copies a precoded row into a buffer, or fails.
    pub fn read<E>(
        &self,
        mut read: impl FnMut(u16, &mut Row) -> Result<RowCheck, E>,
    ) -> Result<Result<CodedRow, Rotten>, E> {
        let (mut sum, mut term) = (RowBuffer::dirty(), RowBuffer::dirty());
        let mut checks = read(self.terms[0], &mut sum)?.0;
        for &place in &self.terms[1..] {
            checks ^= read(place, &mut term)?.0;
            add(&mut sum, &term);
        }
        Ok(self.check(sum, checks))
    }

    /// The sum is checked, not its terms, so bytes that change while they are read are caught too.
    fn check(&self, bytes: RowBuffer, checks: u64) -> Result<CodedRow, Rotten> {
        let Self { object, generation, id, .. } = *self;
        let places = self.terms.iter().map(|&place| place_hash(object, generation, place));
        if crc(&bytes) != places.fold(checks, |sum, place| sum ^ place) {
            return Err(Rotten);
        }
        Ok(CodedRow { object, generation, id, bytes })
    }
}

/// Appends a block or span to `rows`. The object's last row is filled up with zeros.
pub fn push_rows(rows: &mut Vec<Row>, bytes: &[u8]) {
    let (whole, rest) = bytes.as_chunks();
    rows.extend_from_slice(whole);
    if !rest.is_empty() {
        rows.push_mut([0; ROW_BYTES])[..rest.len()].copy_from_slice(rest);
    }
}

/// A row that starts on a cache line, so that no vector that is read or written spans two.
#[derive(Clone, PartialEq, Eq)]
#[repr(align(64))]
struct Aligned(Row);

/// Room for a row, which its thread uses again. To allocate and clear each took a twelfth of a sender's time.
#[derive(Clone, PartialEq, Eq)]
struct RowBuffer(Vec<Aligned>);

/// The most buffers that a thread keeps, which is what a fast one sends between two wakes.
const SPARE_BUFFERS: usize = 32;

thread_local! {
    static SPARE: RefCell<Vec<Vec<Aligned>>> = const { RefCell::new(Vec::new()) };
}

impl RowBuffer {
    /// It may hold an earlier row.
    fn dirty() -> Self {
        SPARE.with_borrow_mut(Vec::pop).map_or_else(Self::new, Self)
    }

    #[cold]
    fn new() -> Self {
        Self(vec![Aligned([0; ROW_BYTES])])
    }
}

impl Deref for RowBuffer {
    type Target = Row;

    fn deref(&self) -> &Row {
        &self.0[0].0
    }
}

impl DerefMut for RowBuffer {
    fn deref_mut(&mut self) -> &mut Row {
        &mut self.0[0].0
    }
}

impl Drop for RowBuffer {
    fn drop(&mut self) {
        // A thread that is ending keeps none.
        let _ = SPARE.try_with(|spare| {
            let mut spare = spare.borrow_mut();
            if spare.len() < SPARE_BUFFERS {
                spare.push(std::mem::take(&mut self.0));
            }
        });
    }
}

fn add(sum: &mut Row, row: &Row) {
    vectorised(
        #[inline(always)]
        || sum.iter_mut().zip(row).for_each(|(sum, byte)| *sum ^= byte),
    );
}

/// CRC-64/ECMA-182 starts from zero and inverts nothing, so it is linear.
pub(super) fn crc(row: &Row) -> u64 {
    crc_fast::checksum(CrcAlgorithm::Crc64Ecma182, row)
}

fn place_hash(object: CodedObject, generation: Generation, place: u16) -> u64 {
    // Runs of one span add nothing, so rows that version 0.6 stored keep their checks.
    let runs = u64::from(object.run_spans - 1);
    let place = runs << 48 | u64::from(generation) << 16 | u64::from(place);
    let mut input = [0; 24];
    input[..8].copy_from_slice(&place.to_le_bytes());
    input[8..].copy_from_slice(&OWN_CODE.as_bytes()[..16]);
    let hash = blake3::keyed_hash(&object.id.0, &input);
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_was_stored_under_another_code_is_rotten() {
        let (object, row) = (CodedObject { id: ObjectId([1; 32]), run_spans: 1 }, [7; ROW_BYTES]);
        let under = |code: &[u8]| {
            let hash = blake3::keyed_hash(&object.id.0, &[&[0; 8], &code[..16]].concat());
            RowCheck(crc(&row) ^ u64::from_le_bytes(*hash.as_bytes().first_chunk().unwrap()))
        };
        let sum = RowSum { object, generation: 0, id: 0, terms: vec![0] };
        assert!(sum.make(|_| (&row, under(OWN_CODE.as_bytes()))).is_ok());
        assert_eq!(sum.make(|_| (&row, under(&[9; 16]))), Err(Rotten));
    }
}
