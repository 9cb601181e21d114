//! A digest that differs between builds whose coded rows differ.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use super::{Coding, Equations, FIRST_CODED_ROW, MAX_ROWS, Precoded, RowId};
use crate::descriptor::FORMAT_VERSION;
use crate::layout::{BLOCK_LOG2, Layout};
use crate::proof::lone_block_hash;

/// Enough rows to meet every degree.
const SAMPLED_ROWS: RowId = 2048;

/// Some coded rows of a made-up object of two spans with a ragged end. An object's own rows would
/// take far too long to make.
static SMALL_OBJECT: LazyLock<blake3::Hash> = LazyLock::new(|| {
    let mut object = vec![0; 300_001];
    blake3::Hasher::new().finalize_xof().fill(&mut object);
    let layout = Layout::new(lone_block_hash(&object), object.len() as u64, *BLOCK_LOG2.start());
    let precoded = Precoded::of(&layout.expect("it is in range"), &object);
    let mut digest = blake3::Hasher::new();
    for id in FIRST_CODED_ROW..FIRST_CODED_ROW + 16 {
        digest.update(precoded.row(0, id).bytes());
    }
    digest.finalize()
});

/// A digest of this build's code for any object. Stored rows are checked under it, since those that
/// another code precoded would give other packets under the same nonces.
pub(super) static OWN_CODE: LazyLock<blake3::Hash> =
    LazyLock::new(|| blake3::hash(&with_equations(vec![FORMAT_VERSION], [1, 100, MAX_ROWS])));

/// A digest of how this build deals an object into generations, and of their equations.
pub(crate) fn fingerprint(layout: &Layout) -> blake3::Hash {
    let coding = Coding::new(layout);
    let mut numbers = vec![u64::from(coding.generations())];
    for span in coding.spans_of(coding.generations().saturating_sub(1)).take(2) {
        numbers.extend([coding.span_range(span).start, coding.span_range(span).end]);
    }
    if layout.has_long_runs() {
        let starts = (0..coding.generations()).flat_map(|generation| coding.runs(generation));
        numbers.extend([layout.run_spans().into()].into_iter().chain(starts.map(|run| run.start)));
    }
    let sizes = (0..coding.generations()).map(|generation| coding.rows(generation));
    numbers.extend(sizes.clone().map(u64::from));
    blake3::keyed_hash(
        SMALL_OBJECT.as_bytes(),
        &with_equations(numbers, BTreeSet::from_iter(sizes)),
    )
}

/// The bytes of some numbers, and of the equations for generations of these sizes.
fn with_equations(mut numbers: Vec<u64>, sizes: impl IntoIterator<Item = u32>) -> Vec<u8> {
    for equations in sizes.into_iter().map(Equations::new) {
        let ids = (0..SAMPLED_ROWS).map(|n| FIRST_CODED_ROW + n * n).chain(0..SAMPLED_ROWS);
        let checks = equations.sparse.iter().chain(&equations.dense).cloned();
        for terms in ids.map(|id| equations.terms(id)).chain(checks) {
            numbers.push(terms.len() as u64);
            numbers.extend(terms.into_iter().map(u64::from));
        }
        numbers.push(equations.runs().len() as u64);
    }
    numbers.into_iter().flat_map(u64::to_be_bytes).collect()
}
