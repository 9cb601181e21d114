//! Decides which of a generation's rows still count for a new version of the object.
//!
//! A decode can use the rows of one earlier version besides the new one's. So if a generation has rows
//! of two versions, and both differ from the new one, those that are worth less have to go.

use tidecast_wire::code::{Coding, MAX_CHANGED_ROWS, OLD_ROW_SURPLUS};
use tidecast_wire::proof::Node;

use super::SymbolCounts;
use super::format::SpanBits;
use crate::Generation;

/// The spans of a generation whose hashes differ between two lists.
pub fn changed_between(
    coding: &Coding,
    generation: Generation,
    old: &[Node],
    new: &[Node],
) -> SpanBits {
    let mut changed = SpanBits::default();
    for (place, span) in coding.spans_of(generation).enumerate() {
        changed[place / 8] |= u8::from(old[span as usize] != new[span as usize]) << (place % 8);
    }
    changed
}

pub fn spans_in(
    coding: &Coding,
    generation: Generation,
    bits: SpanBits,
) -> impl Iterator<Item = u32> {
    let spans = coding.spans_of(generation).enumerate();
    spans.filter(move |(place, _)| bits[place / 8] >> (place % 8) & 1 == 1).map(|(_, span)| span)
}

/// How many of the new version's symbols these stand for, if any, given the spans that have changed
/// since theirs.
pub fn worth(
    coding: &Coding,
    generation: Generation,
    columns: usize,
    symbols: SymbolCounts,
    changed: SpanBits,
) -> Option<SymbolCounts> {
    let blocks = spans_in(coding, generation, changed).flat_map(|span| coding.blocks_in(span));
    let changed_rows: u32 = blocks.map(|block| coding.rows_in(block)).sum();
    let are_enough =
        symbols[..columns].iter().all(|count| *count >= changed_rows + OLD_ROW_SURPLUS as u32);
    let rows = coding.rows(generation);
    (are_enough && changed_rows as usize <= MAX_CHANGED_ROWS)
        .then(|| symbols.map(|count| count.min(rows).saturating_sub(changed_rows)))
}
