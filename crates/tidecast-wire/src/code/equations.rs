//! Which precoded rows XOR to each row, and which XOR to zero. Every choice here is in the format.

use std::ops::Range;
use std::sync::OnceLock;

use super::program::{Index, NONE, Program};
use super::solver::Solver;
use super::{MAX_ROWS, RowId};

/// A precoded row's place in its generation.
pub(super) type Unknown = u16;

/// Generations of up to this many rows have no checks, and each row has about half the precoded
/// rows in it. That is cheap for so few, and keeps a tiny object's precoded rows few too.
const SMALL: usize = 32;
/// How many sparse checks each precoded row is in.
const SPARSE_WEIGHT: usize = 3;
/// Checks that each cover about half of the precoded rows.
const DENSE_CHECKS: usize = 16;
/// Dense checks take or leave precoded rows in runs, up to this many, so each run is summed once.
const MOST_RUNS: usize = 256;
/// Each degree, and how many rows in 1,024 have it. A row's degree is how many precoded rows it
/// sums, which is what an edge must read for it. These are the result of a search for the fewest
/// XORs at which a decode needs hardly more rows than a dense random code does.
const DEGREES: [(usize, u32); 5] = [(2, 420), (3, 270), (4, 150), (7, 144), (11, 40)];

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
    /// The precoded rows in each sparse check.
    pub(super) sparse: Vec<Vec<Unknown>>,
    /// The runs in each dense check.
    pub(super) dense: Vec<Vec<u16>>,
}

impl Equations {
    /// The code for `rows` source rows, from 1 to [`MAX_ROWS`]. The first call for a size takes some
    /// milliseconds, to search for its salt.
    pub fn new(rows: u32) -> Self {
        static SALTS: [OnceLock<u64>; MAX_ROWS as usize] = [const { OnceLock::new() }; _];
        assert!((1..=MAX_ROWS).contains(&rows), "a generation can't have {rows} rows");
        let search = || {
            let ids = Vec::from_iter(0..rows.into());
            (0..)
                .find(|&salt| Self::salted(rows as usize, salt).lacking(&ids) == 0)
                .expect("salts are endless")
        };
        Self::salted(rows as usize, *SALTS[rows as usize - 1].get_or_init(search))
    }

    fn salted(source_rows: usize, salt: u64) -> Self {
        let precoded_rows = precoded_rows(source_rows);
        let mut equations =
            Self { source_rows, precoded_rows, salt, sparse: Vec::new(), dense: Vec::new() };
        if source_rows <= SMALL {
            return equations;
        }
        let mut sparse = vec![Vec::new(); sparse_checks(source_rows)];
        let (mut random, mut checks) = (Random::new(salt, Purpose::SparseChecks, 0), Vec::new());
        for unknown in 0..precoded_rows as Unknown {
            checks.clear();
            random.distinct(SPARSE_WEIGHT, sparse.len(), &mut checks);
            checks.iter().for_each(|&check| sparse[usize::from(check)].push(unknown));
        }
        let mut dense = vec![Vec::new(); DENSE_CHECKS];
        let mut random = Random::new(salt, Purpose::DenseChecks, 0);
        for run in 0..equations.runs().len() as u16 {
            random.subset(DENSE_CHECKS).for_each(|check| dense[usize::from(check)].push(run));
        }
        (equations.sparse, equations.dense) = (sparse, dense);
        equations
    }

    /// How many source rows the generation has.
    pub fn source_rows(&self) -> usize {
        self.source_rows
    }

    /// The number that goes into every random choice.
    pub fn salt(&self) -> u64 {
        self.salt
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
        if self.source_rows <= SMALL {
            return terms.extend(random.subset(self.precoded_rows));
        }
        let degree = DEGREE_BY_DRAW[random.below(DEGREE_BY_DRAW.len())];
        random.distinct(degree.into(), self.precoded_rows, terms);
    }

    /// The program that makes these source rows from the precoded rows.
    pub(super) fn encoder(&self, ids: impl Iterator<Item = u32>) -> Program {
        let mut rows = Vec::from_iter(ids.map(|id| (id as Index, self.terms(id.into()))));
        // The processor then foresees where each sum ends.
        rows.sort_by_key(|(_, terms)| terms.len());
        let mut program = Program::default();
        rows.into_iter().for_each(|(id, terms)| program.push(id, NONE, terms));
        program
    }

    /// How many more rows a column that has the distinct rows `ids` needs at least, or 0 if it decodes.
    pub fn lacking(&self, ids: &[RowId]) -> u32 {
        Solver::default().solve(self, ids).err().unwrap_or(0)
    }

    /// Whether precoded rows satisfy every check and give the source rows, judged by a linear
    /// function of each row. Only one set of precoded rows does.
    pub(super) fn hold(&self, source: &[u64], precoded: &[u64]) -> bool {
        let sum = |terms: &[Unknown]| {
            terms.iter().fold(0, |sum, &term| sum ^ precoded[usize::from(term)])
        };
        let runs: Vec<_> = self.runs().map(|run| sum(&Vec::from_iter(run))).collect();
        let dense =
            |check: &Vec<u16>| check.iter().fold(0, |sum, &run| sum ^ runs[usize::from(run)]);
        source.iter().zip(0..).all(|(&row, id)| sum(&self.terms(id)) == row)
            && self.sparse.iter().all(|check| sum(check) == 0)
            && self.dense.iter().all(|check| dense(check) == 0)
    }

    /// The runs of precoded rows that dense checks are made of.
    pub(super) fn runs(&self) -> impl ExactSizeIterator<Item = Range<Unknown>> + use<> {
        let (rows, len) = (self.precoded_rows as Unknown, self.precoded_rows.div_ceil(MOST_RUNS));
        (0..rows).step_by(len).map(move |start| start..rows.min(start + len as Unknown))
    }
}

fn sparse_checks(source_rows: usize) -> usize {
    source_rows / 24 + 2 * source_rows.isqrt() + 4
}

pub(super) fn precoded_rows(source_rows: usize) -> usize {
    match source_rows {
        ..=SMALL => source_rows,
        _ => source_rows + sparse_checks(source_rows) + DENSE_CHECKS,
    }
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
struct Random(u64);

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

    fn below(&mut self, bound: usize) -> usize {
        (((self.next() >> 32) * bound as u64) >> 32) as usize
    }

    /// Any subset but the empty one of the numbers below `bound`, which is at most 32.
    fn subset(&mut self, bound: usize) -> impl Iterator<Item = u16> + use<> {
        let members = 1 + self.below(((1_u64 << bound) - 1) as usize) as u64;
        (0..bound as u16).filter(move |number| members >> number & 1 == 1)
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
