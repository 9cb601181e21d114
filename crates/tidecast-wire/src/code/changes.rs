//! Lets rows of an object's previous version count towards a generation that has changed a little.
//!
//! The code is linear. So an old row is the new version's row of the same id, XORed with the
//! differences between old and new of some of the changed source rows. Each difference is one more
//! unknown, so a generation in which `n` source rows changed needs `n` more rows, and `n` new ones.

use super::equations::Unknown;
use super::program::{Cell, Slots};
use super::solver::Solver;
use super::{Equations, RowId};

/// A bit that marks a row's id as that of the previous version's row.
pub const OLD_ROW: RowId = 1 << 63;
/// The most changed source rows in a generation. Every old row costs an XOR for half of them.
pub const MAX_CHANGED_ROWS: usize = 256;
/// Old rows past the changed ones at which they all but surely fix every difference.
pub const OLD_ROW_SURPLUS: usize = 32;

type Mask = [u64; MAX_CHANGED_ROWS / 64];

/// How a generation differs from its previous version.
#[derive(Default)]
pub(super) struct Changes {
    rows: usize,
    /// For each precoded row, a bit for each changed source row that goes into it.
    masks: Vec<Mask>,
}

impl Changes {
    /// `changed` are the ids of the source rows that may differ.
    pub fn new(equations: &Equations, changed: &[u32]) -> Self {
        assert!(changed.len() <= MAX_CHANGED_ROWS, "too many rows have changed");
        // Precoding one bit for each changed row shows where each ends up.
        let mut source = vec![[0; _]; equations.source_rows()];
        for (bit, &id) in changed.iter().enumerate() {
            source[id as usize][bit / 8] |= 1 << (bit % 8);
        }
        let (ids, mut solver) = (Vec::from_iter(0..source.len() as RowId), Solver::default());
        solver.solve(equations, &ids).expect("the source rows fix the precoded rows");
        let mut precoded = Slots::default();
        solver.run(&source[..], &mut precoded);
        let mask =
            |cell: &Cell| std::array::from_fn(|at| u64::from_le_bytes(cell.as_chunks().0[at]));
        Self {
            rows: changed.len(),
            masks: precoded.cells()[..equations.precoded_rows()].iter().map(mask).collect(),
        }
    }

    /// How many differences a system of these rows has as unknowns. With too few old rows it has
    /// none, and those rows go unused.
    pub fn unknowns(&self, ids: &[RowId]) -> usize {
        let old_rows = ids.iter().filter(|id| *id & OLD_ROW != 0).count();
        if old_rows >= self.rows + OLD_ROW_SURPLUS { self.rows } else { 0 }
    }

    /// Appends the unknowns of an old row. The differences are numbered after the precoded rows.
    pub fn push_terms(&self, equations: &Equations, id: RowId, terms: &mut Vec<Unknown>) {
        let start = terms.len();
        equations.push_terms(id & !OLD_ROW, terms);
        let mut sum = Mask::default();
        for &term in &terms[start..] {
            sum.iter_mut().zip(&self.masks[usize::from(term)]).for_each(|(sum, word)| *sum ^= word);
        }
        let differences = (0..self.rows).filter(|bit| sum[bit / 64] >> (bit % 64) & 1 == 1);
        terms.extend(differences.map(|bit| (self.masks.len() + bit) as Unknown));
    }
}
