//! A coded row as the bytes that C stores.
//!
//! They are a version byte, the generation (4), the row's id (8), its symbol size (2), its columns (2),
//! its symbols, and a checksum (8) that also covers the object's hash and runs. Integers are big-endian.

use tidecast_wire::code::ReceivedRow;
use tidecast_wire::layout::Layout;
use twox_hash::XxHash3_64;

const VERSION: u8 = 1;

pub(crate) fn write(layout: &Layout, row: &ReceivedRow, bytes: &mut Vec<u8>) {
    bytes.clear();
    bytes.push(VERSION);
    bytes.extend(row.generation.to_be_bytes());
    bytes.extend(row.id.to_be_bytes());
    bytes.extend(row.symbol_size.to_be_bytes());
    bytes.extend(row.columns.to_be_bytes());
    bytes.extend(&row.bytes);
    bytes.extend(checksum(layout, bytes));
}

/// Fills `row`, unless the bytes are damaged, or of another object, length of run or symbol size.
pub(crate) fn read(layout: &Layout, bytes: &[u8], row: &mut ReceivedRow) -> Option<()> {
    let (bytes, _) = bytes.split_last_chunk().filter(|(it, sum)| checksum(layout, it) == **sum)?;
    let (generation, bytes) = bytes.strip_prefix(&[VERSION])?.split_first_chunk()?;
    let (id, bytes) = bytes.split_first_chunk()?;
    let symbol_size = layout.symbol_size() as u16;
    let (columns, symbols) = bytes.strip_prefix(&symbol_size.to_be_bytes())?.split_first_chunk()?;
    (row.generation, row.id) = (u32::from_be_bytes(*generation), u64::from_be_bytes(*id));
    (row.symbol_size, row.columns) = (symbol_size, u16::from_be_bytes(*columns));
    symbols.clone_into(&mut row.bytes);
    Some(())
}

fn checksum(layout: &Layout, bytes: &[u8]) -> [u8; 8] {
    // Runs of one span give the seed 0, with which version 0.6 wrote its rows.
    let object =
        XxHash3_64::oneshot_with_seed(u64::from(layout.run_spans() - 1), &layout.object().0);
    (XxHash3_64::oneshot(bytes) ^ object).to_be_bytes()
}
