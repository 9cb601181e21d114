//! A systematic Cauchy code over GF(2^8): any `k` of a block's symbols rebuild its `k` sources.
//!
//! Symbol `k + r` is the sum over sources `j` of `(255 ^ j) / ((255 - r) ^ j)` times source `j`.
//! It doesn't depend on how many others are sent, and the first is a plain XOR. These bytes are
//! wire format.

mod field;
mod kernel;

use field::{div, mul};
use kernel::mul_add;

/// Writes any symbol of a block, source or parity, into `out`, whose length is the symbol size.
pub fn encode(coded: &[u8], symbol: u8, out: &mut [u8]) {
    let mut sources = coded.chunks_exact(out.len());
    let Some(row) = row_of(symbol, sources.len()) else {
        return out.copy_from_slice(sources.nth(symbol.into()).expect("it is a source symbol"));
    };
    out.fill(0);
    add_to_parity(out, row, sources.zip(0..=u8::MAX));
}

/// Adds what some sources, each with its column, contribute to parity symbol `row`, from 0.
pub(crate) fn add_to_parity<'a>(
    sum: &mut [u8],
    row: u8,
    sources: impl Iterator<Item = (&'a [u8], u8)>,
) {
    mul_add(sum, sources.map(|(source, column)| (source, coefficient(FIRST_ROW - row, column))));
}

/// Rebuilds lost source symbols. It keeps its working memory from block to block.
#[derive(Debug, Default)]
pub struct Decoder {
    /// For each parity symbol in use, what the lost sources contribute to it.
    remainders: Vec<u8>,
    rows: Vec<u8>,
}

impl Decoder {
    /// Fills in the `lost` source symbols of `coded`, and touches nothing else.
    ///
    /// `lost` has no repeats, and `parity` has as many distinct parity symbols at least, each after
    /// its number. The time taken is that of encoding one parity symbol for each loss.
    pub fn rebuild<'a>(
        &mut self,
        coded: &mut [u8],
        symbol_size: usize,
        lost: &[u8],
        parity: impl IntoIterator<Item = (u8, &'a [u8])>,
    ) {
        self.rows.clear();
        self.remainders.clear();
        self.remainders.reserve_exact(lost.len() * symbol_size);
        for (symbol, bytes) in parity.into_iter().take(lost.len()) {
            self.rows
                .push(row_of(symbol, coded.len() / symbol_size).expect("it is a parity symbol"));
            self.remainders.extend_from_slice(bytes);
        }
        assert_eq!(self.remainders.len(), lost.len() * symbol_size, "too little parity");

        let mut is_lost = [false; 256];
        lost.iter().for_each(|&column| is_lost[usize::from(column)] = true);
        for (&row, sum) in self.rows.iter().zip(self.remainders.chunks_exact_mut(symbol_size)) {
            let sources = coded.chunks_exact(symbol_size).zip(0..=u8::MAX);
            let held = sources.filter(|&(_, column)| !is_lost[usize::from(column)]);
            add_to_parity(sum, row, held);
        }

        let solver = Solver::new(&self.rows, lost);
        for &column in lost {
            let out = &mut coded[usize::from(column) * symbol_size..][..symbol_size];
            solver.solve(column, &self.remainders, out);
        }
    }
}

/// Finds lost sources from what they contribute to as many parity symbols. A Cauchy matrix has an
/// inverse in closed form, so there is no elimination to do.
pub(crate) struct Solver<'a> {
    lost: &'a [u8],
    /// The field element of each parity symbol.
    points: Vec<u8>,
    weights: Vec<u8>,
}

impl<'a> Solver<'a> {
    pub fn new(rows: &[u8], lost: &'a [u8]) -> Self {
        let points: Vec<u8> = rows.iter().map(|row| FIRST_ROW - row).collect();
        let weight = |&point| div(distance(point, lost), distance(point, &points));
        Self { lost, weights: points.iter().map(weight).collect(), points }
    }

    /// Writes one lost source. `remainders` has a symbol for each row, end to end.
    pub fn solve(&self, column: u8, remainders: &[u8], out: &mut [u8]) {
        let scale = mul(distance(column, self.lost), FIRST_ROW ^ column);
        let column_weight = div(distance(column, &self.points), scale);
        let factor = |(&point, &weight)| div(mul(weight, column_weight), point ^ column);
        let factors = self.points.iter().zip(&self.weights).map(factor);
        out.fill(0);
        mul_add(out, remainders.chunks_exact(out.len()).zip(factors));
    }
}

/// Rows count down from the top of the field and columns up from zero, so they never meet.
const FIRST_ROW: u8 = u8::MAX;

/// A parity symbol's row, from 0. A source symbol has none.
fn row_of(symbol: u8, sources: usize) -> Option<u8> {
    usize::from(symbol).checked_sub(sources).map(|row| row as u8)
}

/// A Cauchy matrix, with each column scaled to make the first row all ones.
fn coefficient(point: u8, column: u8) -> u8 {
    div(FIRST_ROW ^ column, point ^ column)
}

/// The product of the differences between `point` and each of `others` but itself.
fn distance(point: u8, others: &[u8]) -> u8 {
    others
        .iter()
        .filter(|&&other| other != point)
        .fold(1, |product, other| mul(product, point ^ other))
}
