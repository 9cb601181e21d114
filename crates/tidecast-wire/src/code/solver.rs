//! Works out, from rows' ids alone, the XORs that turn those rows into the precoded rows.
//!
//! This is inactivation decoding. An equation with one unknown left gives that unknown, which may
//! leave others with one: that is peeling. When there is no such equation, an unknown is set aside
//! as inactive, and peeling goes on. A first pass of XORs takes the inactive unknowns for zero. The
//! equations that peeling did not use are then a small dense system in the inactive unknowns alone.
//! Once that is solved, a second pass uses their true values.

use std::ops::Range;

use super::RowId;
use super::changes::{Changes, OLD_ROW};
use super::equations::{Equations, Unknown};
use super::program::{Cells, Index, NONE, Program, Slots};

/// Bytes of the masks in which the inactive unknowns are traced through the first pass.
const MASK_BYTES: usize = 64;

/// Finds and runs the XORs for one set of rows. It keeps its memory from one set to the next.
#[derive(Default)]
pub(super) struct Solver {
    /// The unknowns of each row received, and then of each sparse check.
    terms: Lists,
    /// The equations that each unknown is in.
    uses: Lists,
    /// How many of the equations are rows received.
    received: usize,
    /// Each equation that peeling used, in order, with the unknown that it gave.
    pivots: Vec<(Index, Unknown)>,
    inactive: Vec<Unknown>,
    /// The equations that peeling did not use.
    unused: Vec<Index>,
    /// The first pass, which ends by summing the equations that peeling did not use.
    first: Program,
    /// Solves the dense system.
    dense: Program,
    second: Program,
    /// How many slots the programs use. The precoded rows end up in the first.
    slots: usize,
    masks: Slots<MASK_BYTES>,
}

impl Solver {
    /// Prepares for the rows `ids`, or says how many more it needs at least.
    pub fn solve(&mut self, equations: &Equations, ids: &[RowId]) -> Result<(), u32> {
        self.solve_changed(equations, &Changes::default(), ids)
    }

    /// The same, where some of the rows may be the previous version's.
    pub fn solve_changed(
        &mut self,
        equations: &Equations,
        changes: &Changes,
        ids: &[RowId],
    ) -> Result<(), u32> {
        let differences = changes.unknowns(ids);
        let usable = ids.iter().filter(|id| differences > 0 || *id & OLD_ROW == 0).count();
        if usable < equations.source_rows() + differences {
            return Err((equations.source_rows() + differences - usable) as u32);
        }
        self.received = ids.len();
        self.terms.clear();
        for &id in ids {
            self.terms.push(|terms| match (id & OLD_ROW, differences) {
                (0, _) => equations.push_terms(id, terms),
                (_, 0) => {}
                _ => changes.push_terms(equations, id, terms),
            });
        }
        equations.sparse.iter().for_each(|check| self.terms.push(|terms| terms.extend(check)));
        let unknowns = equations.precoded_rows() + differences;
        self.uses.transpose(&self.terms, unknowns);
        self.peel(equations.precoded_rows(), unknowns);
        let sums = self.write_passes(equations, unknowns);
        self.eliminate(sums)
    }

    /// Sets the first of `slots` to one slice of the precoded rows, from that slice of the rows.
    pub fn run(&self, symbols: &(impl Cells + ?Sized), slots: &mut Slots) {
        slots.reserve(self.slots);
        let cells = slots.cells_mut();
        self.inactive.iter().for_each(|&unknown| cells[usize::from(unknown)] = [0; _]);
        for program in [&self.first, &self.dense, &self.second] {
            program.solve(symbols, slots);
        }
    }

    /// The unknowns past the precoded rows are in too many equations to peel, so they start inactive.
    fn peel(&mut self, precoded_rows: usize, unknowns: usize) {
        let mut peeling = Peeling::new(&self.terms, unknowns);
        let mut is_pivot = vec![false; self.terms.len()];
        self.pivots.clear();
        self.inactive.clear();
        self.inactive.extend(precoded_rows as Unknown..unknowns as Unknown);
        self.inactive.iter().for_each(|&unknown| peeling.close(unknown, self.uses.get(unknown)));
        while self.pivots.len() + self.inactive.len() < unknowns {
            let unknown = match peeling.next_single() {
                Some((equation, unknown)) => {
                    is_pivot[usize::from(equation)] = true;
                    self.pivots.push((equation, unknown));
                    unknown
                }
                None => {
                    let unknown = peeling.best_to_inactivate(&self.terms, &self.uses);
                    self.inactive.push(unknown);
                    unknown
                }
            };
            peeling.close(unknown, self.uses.get(unknown));
        }
        self.unused.clear();
        self.unused.extend((0..is_pivot.len() as Index).filter(|&at| !is_pivot[usize::from(at)]));
    }

    /// Writes both passes, and returns the slots in which the first leaves the unused equations.
    fn write_passes(&mut self, equations: &Equations, unknowns: usize) -> Range<usize> {
        let received = self.received;
        let symbol =
            |equation: Index| if usize::from(equation) < received { equation } else { NONE };
        self.second.clear();
        for &(equation, unknown) in &self.pivots {
            // The last term takes the unknown's place, which needs no branch.
            let (&last, rest) = self.terms.get(equation).split_last().expect("it has the unknown");
            let others = rest.iter().map(|&term| if term == unknown { last } else { term });
            self.second.push(unknown, symbol(equation), others);
        }
        self.first.clone_from(&self.second);
        let runs = unknowns..unknowns + equations.runs().len();
        for (slot, run) in runs.clone().zip(equations.runs()) {
            self.first.push(slot as Index, NONE, run);
        }
        let sums = runs.end..runs.end + self.unused.len() + equations.dense.len();
        let mut targets = sums.clone().map(|slot| slot as Index);
        for (&equation, slot) in self.unused.iter().zip(&mut targets) {
            self.first.push(slot, symbol(equation), self.terms.get(equation).iter().copied());
        }
        for (check, slot) in equations.dense.iter().zip(targets) {
            self.first.push(slot, NONE, check.iter().map(|run| runs.start as Index + run));
        }
        self.slots = sums.end;
        sums
    }

    /// Writes the program that solves the dense system, by Gaussian elimination.
    fn eliminate(&mut self, sums: Range<usize>) -> Result<(), u32> {
        let words = self.inactive.len().div_ceil(8 * MASK_BYTES).max(1) * MASK_BYTES / 8;
        let mut matrix = vec![0_u64; sums.len() * words];
        // The first pass, run on one bit for each inactive unknown, shows which each sum has.
        self.masks.reserve(self.slots);
        for first in (0..self.inactive.len()).step_by(8 * MASK_BYTES) {
            for (bit, &unknown) in self.inactive.iter().enumerate() {
                let mask = &mut self.masks.cells_mut()[usize::from(unknown)];
                *mask = [0; _];
                if let Some(byte) = bit.checked_sub(first).and_then(|bit| mask.get_mut(bit / 8)) {
                    *byte = 1 << (bit % 8);
                }
            }
            self.first.solve(&[][..], &mut self.masks);
            for (row, mask) in matrix.chunks_mut(words).zip(&self.masks.cells()[sums.clone()]) {
                let mask = mask.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
                row[first / 64..].iter_mut().zip(mask).for_each(|(word, mask)| *word = mask);
            }
        }
        self.dense.clear();
        let used_words = self.inactive.len().div_ceil(64);
        let slot = |row: usize| (sums.start + row) as Index;
        let mut leaders: Vec<Option<usize>> = vec![None; self.inactive.len()];
        let (mut lacking, mut terms) = (self.inactive.len(), Vec::new());
        for row in 0..sums.len() {
            let (earlier, rest) = matrix.split_at_mut(row * words);
            let mask = &mut rest[..used_words];
            terms.clear();
            terms.push(slot(row));
            while let Some(bit) = { bits(mask).next() }.filter(|_| lacking > 0) {
                let Some(leader) = leaders[bit] else {
                    leaders[bit] = Some(row);
                    lacking -= 1;
                    self.dense.push(slot(row), NONE, terms.iter().copied());
                    break;
                };
                mask.iter_mut()
                    .zip(&earlier[leader * words..])
                    .for_each(|(word, its)| *word ^= its);
                terms.push(slot(leader));
            }
        }
        if lacking > 0 {
            return Err(lacking as u32);
        }
        for (&unknown, row) in self.inactive.iter().zip(leaders).rev() {
            let row = row.expect("no unknown lacks a row");
            let later =
                bits(&matrix[row * words..][..used_words]).skip(1).map(|bit| self.inactive[bit]);
            self.dense.push(unknown, NONE, later.chain([slot(row)]));
        }
        Ok(())
    }
}

/// The places of the bits that are set, in rising order.
fn bits(words: &[u64]) -> impl Iterator<Item = usize> + use<'_> {
    words.iter().enumerate().flat_map(|(index, &word)| {
        let rests = std::iter::successors(Some(word), |rest| Some(rest & rest.wrapping_sub(1)));
        rests
            .take_while(|&rest| rest != 0)
            .map(move |rest| index * 64 + rest.trailing_zeros() as usize)
    })
}

/// The equations' open unknowns: those that are neither solved nor inactive.
struct Peeling {
    /// For each equation, how many it has, and the XOR of their numbers, which names the last.
    open: Vec<(u16, Unknown)>,
    is_open: Vec<bool>,
    /// Equations that had one open unknown, and two, when they were put here.
    singles: Stack,
    pairs: Stack,
}

impl Peeling {
    fn new(terms: &Lists, unknowns: usize) -> Self {
        let all = || (0..terms.len() as Index).map(|equation| (equation, terms.get(equation)));
        let with = |count| {
            let mut stack = Stack { items: vec![0; terms.len() + 1], len: 0 };
            all().for_each(|(equation, terms)| stack.push_if(terms.len() == count, equation));
            stack
        };
        let open = all().map(|(_, terms)| (terms.len() as u16, terms.iter().fold(0, |a, b| a ^ b)));
        Self {
            open: open.collect(),
            is_open: vec![true; unknowns],
            singles: with(1),
            pairs: with(2),
        }
    }

    fn next_single(&mut self) -> Option<(Index, Unknown)> {
        loop {
            let equation = self.singles.pop()?;
            if let (1, unknown) = self.open[usize::from(equation)] {
                return Some((equation, unknown));
            }
        }
    }

    /// The most used unknown of an equation that has the fewest, or else one that is in no equation.
    fn best_to_inactivate(&mut self, terms: &Lists, uses: &Lists) -> Unknown {
        let count = |equation: Index| self.open[usize::from(equation)].0;
        let pair = std::iter::from_fn(|| self.pairs.pop()).find(|&equation| count(equation) == 2);
        let fewest =
            || (0..terms.len() as Index).filter(|&at| count(at) > 0).min_by_key(|&at| count(at));
        let open =
            pair.or_else(fewest).into_iter().flat_map(|equation| terms.get(equation)).copied();
        let open = open.filter(|&term| self.is_open[usize::from(term)]);
        let unused = || self.is_open.iter().position(|&is_open| is_open).map(|at| at as Unknown);
        open.max_by_key(|&term| uses.get(term).len()).or_else(unused).expect("an unknown is open")
    }

    fn close(&mut self, unknown: Unknown, equations: &[Index]) {
        self.is_open[usize::from(unknown)] = false;
        for &equation in equations {
            let (count, last) = &mut self.open[usize::from(equation)];
            *count -= 1;
            *last ^= unknown;
            self.singles.push_if(*count == 1, equation);
            self.pairs.push_if(*count == 2, equation);
        }
    }
}

/// A stack with room for every equation. Whether to push is a coin toss, so it must not be a branch.
struct Stack {
    items: Vec<Index>,
    len: usize,
}

impl Stack {
    fn push_if(&mut self, condition: bool, equation: Index) {
        self.items[self.len] = equation;
        self.len += usize::from(condition);
    }

    fn pop(&mut self) -> Option<Index> {
        self.len = self.len.checked_sub(1)?;
        Some(self.items[self.len])
    }
}

/// Lists of numbers, stored end to end.
#[derive(Default)]
struct Lists {
    /// Where each list starts, and then where the last ends.
    bounds: Vec<u32>,
    items: Vec<u16>,
}

impl Lists {
    fn clear(&mut self) {
        self.bounds.clear();
        self.bounds.push(0);
        self.items.clear();
    }

    fn push(&mut self, append: impl FnOnce(&mut Vec<u16>)) {
        append(&mut self.items);
        self.bounds.push(self.items.len() as u32);
    }

    fn len(&self) -> usize {
        self.bounds.len() - 1
    }

    fn get(&self, list: u16) -> &[u16] {
        let list = usize::from(list);
        &self.items[self.bounds[list] as usize..self.bounds[list + 1] as usize]
    }

    /// Becomes, for each number below `numbers`, the list of the lists of `other` that have it.
    fn transpose(&mut self, other: &Self, numbers: usize) {
        self.bounds.clear();
        self.bounds.resize(numbers + 1, 0);
        other.items.iter().for_each(|&item| self.bounds[usize::from(item)] += 1);
        (0..numbers).for_each(|number| self.bounds[number + 1] += self.bounds[number]);
        self.items.resize(other.items.len(), 0);
        for list in 0..other.len() as u16 {
            for &item in other.get(list) {
                let start = &mut self.bounds[usize::from(item)];
                *start -= 1;
                self.items[*start as usize] = list;
            }
        }
    }
}
