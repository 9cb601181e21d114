//! Which spans to ask a mirror for. Coded rows that channels have brought stand in for as many of a generation's bytes.

use tidecast_receiver::Holdings;
use tidecast_wire::code::ROW_BYTES;

use crate::{Coding, Generation, Layout};

/// Fewer rows than this share of a generation's are not worth its decode.
const WORTH_A_DECODE: u32 = 32;

/// What one attempt is to do.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Plan {
    /// In rising order.
    pub spans: Vec<u32>,
    /// In rising order. Each can be decoded once its spans of those have been stored.
    pub decodes: Vec<Generation>,
    /// The bytes that those decodes spare.
    pub coded_bytes: u64,
}

impl Plan {
    /// A decode uses the held blocks only if it `reads_blocks`, and `is_spent` says whose rows have failed already.
    pub fn new(
        layout: &Layout,
        Holdings { blocks: held, symbols }: &Holdings,
        reads_blocks: bool,
        is_spent: impl Fn(Generation) -> bool,
    ) -> Self {
        let (coding, mut plan) = (Coding::new(layout), Self::default());
        let absent_rows = |span: u32| -> u32 {
            let absent = coding.blocks_in(span).filter(|block| !held.contains(*block));
            absent.map(|block| coding.rows_in(block)).sum()
        };
        for (generation, symbols) in (0..coding.generations()).zip(symbols) {
            let mut spans = Vec::from_iter(coding.spans_of(generation));
            spans.retain(|span| absent_rows(*span) > 0);
            let (rows, absent) = (coding.rows(generation), spans.iter().copied().map(absent_rows));
            let unusable = if reads_blocks { 0 } else { rows - absent.sum::<u32>() };
            let coded = symbols[..layout.columns()].iter().min().copied().unwrap_or(0);
            let mut spare = coded.saturating_sub(coding.surplus(generation) + unusable);
            if spare < rows / WORTH_A_DECODE || is_spent(generation) {
                spare = 0;
            }
            let mut spared = 0;
            while let Some(span) = spans.pop_if(|span| spared + absent_rows(*span) <= spare) {
                spared += absent_rows(span);
            }
            plan.spans.extend(spans);
            plan.decodes.extend((spared > 0).then_some(generation));
            plan.coded_bytes += u64::from(spared) * ROW_BYTES as u64;
        }
        plan.spans.sort_unstable();
        plan
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlockSet, ObjectId};

    #[test]
    fn rows_spare_as_many_spans_unless_they_are_few_or_have_failed() {
        // Four generations, each of 192 spans and 3,072 rows.
        let layout = tidecast_wire::mirror::layout(ObjectId([1; 32]), 192 << 20).unwrap();
        let symbols = [1600 + 13, 4000, 50, 4000].map(|rows| [rows; 16]).into();
        let holdings = Holdings { blocks: BlockSet::empty(layout.blocks()), symbols };
        let plan = Plan::new(&layout, &holdings, true, |generation| generation == 3);
        assert_eq!(plan.spans, Vec::from_iter((0..92).chain(384..768)));
        assert_eq!((plan.decodes, plan.coded_bytes), (vec![0, 1], (100 + 192) << 18));
    }

    #[test]
    fn blocks_that_a_decode_cannot_read_use_up_as_many_rows() {
        let layout = tidecast_wire::mirror::layout(ObjectId([1; 32]), 192 << 20).unwrap();
        let mut blocks = BlockSet::full(layout.blocks());
        (50..192).for_each(|block| _ = blocks.remove(block));
        let holdings = Holdings { blocks, symbols: vec![[1600 + 13; 16]; 4] };
        let spans = |reads_blocks| Plan::new(&layout, &holdings, reads_blocks, |_| false).spans;
        assert_eq!([spans(true), spans(false)], [Vec::from_iter(50..92), Vec::from_iter(50..142)]);
    }
}
