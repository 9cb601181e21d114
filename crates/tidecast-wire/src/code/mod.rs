//! The erasure code: an endless, systematic code of XORs. `docs/internals/code.md` is its format.
//!
//! An object is cut into rows, which are dealt into generations ([`Coding`]). An edge turns each
//! generation's source rows into precoded rows ([`Precoder`]), and makes any [`CodedRow`] from a few
//! of those. A console gives the symbols that it got to a [`Decoder`], which rebuilds the
//! generation and proves it with the [`HashList`].

mod changes;
mod coding;
mod columns;
mod decoder;
mod equations;
mod fingerprint;
mod hash_list;
mod outline;
mod precoder;
mod program;
mod row;
mod solver;

pub use changes::{MAX_CHANGED_ROWS, OLD_ROW, OLD_ROW_SURPLUS};
pub use coding::{Coding, MAX_RUN_SPANS};
pub use columns::Loader;
pub use decoder::{Decoded, Decoder, Solved};
pub use equations::Equations;
pub(crate) use fingerprint::fingerprint;
pub use hash_list::{Detail, HashList, ProvenSpan, WrongHashList};
pub use precoder::{Precoded, Precoder};
pub use row::{CodedObject, CodedRow, ReceivedRow, Rotten, RowCheck, RowSum, push_rows};

/// Bytes in a row, the unit that is coded.
pub const ROW_BYTES: usize = 16 << 10;
/// The most source rows in a generation, so that a console can decode one in memory.
pub const MAX_ROWS: u32 = 3072;
/// The most symbols that a row is cut into.
pub const MAX_COLUMNS: usize = 16;
/// The id of a generation's first coded row. Its source rows have the ids from 0.
pub const FIRST_CODED_ROW: RowId = 1 << 16;

/// A generation's place in its object.
pub type Generation = u32;
/// A row's name within its generation.
pub type RowId = u64;
/// A row's bytes.
pub type Row = [u8; ROW_BYTES];
