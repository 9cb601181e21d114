//! Which precoded rows XOR to each row, and which XOR to zero. Every choice here is in the format.

use super::solver::Solver;
use super::{MAX_ROWS, RowId};

/// A precoded row's place in its generation.
pub(super) type Unknown = u16;

/// How many sparse checks each precoded row is in.
const SPARSE_WEIGHT: usize = 3;
/// Checks that each cover about half of the precoded rows.
pub(super) const DENSE_CHECKS: usize = 16;
/// Dense checks take or leave precoded rows in runs, up to this many, so each run is summed once.
const MOST_RUNS: usize = 256;
/// Each degree, and how many rows in 1,024 have it.
const DEGREES: [(usize, u32); 8] =
    [(1, 10), (2, 470), (3, 216), (4, 116), (6, 40), (10, 100), (16, 56), (40, 16)];

/// What a stream of random numbers is for.
#[derive(Clone, Copy)]
enum Purpose {
    Row = 0,
    SparseChecks = 1,
    DenseChecks = 2,
}

/// The code for generations of one size.
#[derive(Clone, Debug)]
pub struct Equations {
    source_rows: usize,
    precoded_rows: usize,
    /// Goes into every random choice. It is the least at which the source rows fix the precoded.
    salt: u64,
    table: Vec<u8>,
    /// The precoded rows in each sparse check.
    pub(super) sparse: Vec<Vec<Unknown>>,
    /// For each run of precoded rows, a bit for each dense check that covers it.
    pub(super) dense: Vec<u16>,
}

impl Equations {
    /// The code for `rows` source rows, from 1 to [`MAX_ROWS`]. It takes some milliseconds.
    pub fn salted(source_rows: usize, salt: u64, p: &crate::P) -> Self {
        let sparse_checks = p.s;
        let precoded_rows = source_rows + p.s + DENSE_CHECKS;
        let table: Vec<u8> =
            p.d.iter().flat_map(|&(d, n)| std::iter::repeat_n(d as u8, n as usize)).collect();
        let mut sparse = vec![Vec::new(); sparse_checks];
        let (mut random, mut checks) = (Random::new(salt, Purpose::SparseChecks, 0), Vec::new());
        for unknown in 0..precoded_rows as Unknown {
            checks.clear();
            random.distinct(p.w, sparse_checks, &mut checks);
            checks.iter().for_each(|&check| sparse[usize::from(check)].push(unknown));
        }
        let mut random = Random::new(salt, Purpose::DenseChecks, 0);
        let runs = precoded_rows.div_ceil(precoded_rows.div_ceil(MOST_RUNS));
        let dense = (0..runs).map(|_| random.below(1 << DENSE_CHECKS) as u16).collect();
        Self { source_rows, precoded_rows, salt, sparse, dense, table }
    }

    /// How many source rows the generation has.
    pub fn source_rows(&self) -> usize {
        self.source_rows
    }

    /// How many precoded rows it has.
    pub fn precoded_rows(&self) -> usize {
        self.precoded_rows
    }

    /// The precoded rows whose XOR is the row `id`.
    pub fn terms(&self, id: RowId) -> Vec<u16> {
        let mut terms = Vec::new();
        self.push_terms(id, &mut terms);
        terms
    }

    pub(super) fn push_terms(&self, id: RowId, terms: &mut Vec<Unknown>) {
        let mut random = Random::new(self.salt, Purpose::Row, id);
        let degree = usize::from(self.table[random.below(self.table.len())]);
        random.distinct(degree.min(self.precoded_rows / 2), self.precoded_rows, terms);
    }

    /// Whether precoded rows satisfy every check and give the source rows, judged by a linear
    /// function of each row. Only one set of precoded rows does.
    pub(super) fn hold(&self, source: &[u64], precoded: &[u64]) -> bool {
        let sum = |terms: &[Unknown]| {
            terms.iter().fold(0, |sum, &term| sum ^ precoded[usize::from(term)])
        };
        let dense = |check: usize| {
            let covered = precoded
                .chunks(self.run_len())
                .zip(&self.dense)
                .filter(|(_, bits)| *bits >> check & 1 == 1);
            covered.flat_map(|(run, _)| run).fold(0, |sum, term| sum ^ term)
        };
        source.iter().zip(0..).all(|(&row, id)| sum(&self.terms(id)) == row)
            && self.sparse.iter().all(|check| sum(check) == 0)
            && (0..DENSE_CHECKS).all(|check| dense(check) == 0)
    }

    /// How many precoded rows are in each run but the last.
    pub(super) fn run_len(&self) -> usize {
        self.precoded_rows.div_ceil(MOST_RUNS)
    }
}

fn sparse_checks(source_rows: usize) -> usize {
    source_rows / 100 + source_rows.isqrt() + 8
}

pub(super) fn precoded_rows(source_rows: usize) -> usize {
    source_rows + sparse_checks(source_rows) + DENSE_CHECKS
}

static DEGREE_BY_DRAW: [u8; 1024] = {
    let (mut table, mut filled, mut entry) = ([0; 1024], 0, 0);
    while entry < DEGREES.len() {
        let (degree, share) = DEGREES[entry];
        let end = filled + share as usize;
        while filled < end {
            table[filled] = degree as u8;
            filled += 1;
        }
        entry += 1;
    }
    assert!(filled == table.len());
    table
};

/// SplitMix64, written out because the format must outlive any library's choice of generator.
pub struct Random(pub u64);

impl Random {
    fn new(salt: u64, purpose: Purpose, index: u64) -> Self {
        Self(Self(Self(salt * 4 + purpose as u64).next() ^ index).next())
    }

    fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        (((self.next() >> 32) * bound as u64) >> 32) as usize
    }

    /// Appends `count` different numbers below `bound`.
    fn distinct(&mut self, count: usize, bound: usize, numbers: &mut Vec<u16>) {
        let start = numbers.len();
        while numbers.len() < start + count {
            let number = self.below(bound) as u16;
            if !numbers[start..].contains(&number) {
                numbers.push(number);
            }
        }
    }
}
