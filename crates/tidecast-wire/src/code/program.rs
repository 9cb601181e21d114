//! Lists of XORs, and the one loop in which the code spends its time.
//!
//! XOR works byte by byte, so a program is run on one narrow slice of every symbol at a time. All
//! the cells of a slice then fit in the processor's second-level cache, and a sum in its registers.

use crate::pages::Pages;
use crate::pool::CHUNK;
use crate::processor::{prefetch, vectorised};

/// How far ahead a step's symbol is loaded into cache.
const STEPS_AHEAD: usize = 16;
/// Bytes of each symbol in a slice.
pub(super) const CELL_BYTES: usize = 128;

/// One symbol's bytes in one slice.
pub(super) type Cell<const N: usize = CELL_BYTES> = [u8; N];

/// A cell's place among the symbols or the slots.
pub(super) type Index = u16;

/// In place of an index, for a cell of zeros.
pub(super) const NONE: Index = Index::MAX;

/// The cells that lie together in a chunk of memory.
pub(super) const TILE_CELLS: usize = CHUNK / CELL_BYTES;

/// One slice of some symbols.
pub(super) trait Cells<const N: usize = CELL_BYTES> {
    fn cell(&self, index: usize) -> Option<&Cell<N>>;
}

impl<const N: usize> Cells<N> for [Cell<N>] {
    #[inline(always)]
    fn cell(&self, index: usize) -> Option<&Cell<N>> {
        self.get(index)
    }
}

/// One slice of some symbols, in chunks.
pub(super) struct Tiles<'a>(pub Vec<&'a mut [Cell; TILE_CELLS]>);

impl Cells for Tiles<'_> {
    #[inline(always)]
    fn cell(&self, index: usize) -> Option<&Cell> {
        self.0.get(index / TILE_CELLS).map(|tile| &tile[index % TILE_CELLS])
    }
}

/// The values being worked on.
#[derive(Default)]
pub(super) struct Slots<const N: usize = CELL_BYTES>(Option<Pages>);

impl<const N: usize> Slots<N> {
    pub fn reserve(&mut self, count: usize) {
        if self.cells().len() < count {
            self.0 = Some(Pages::new(count.next_power_of_two() * N));
        }
    }

    pub fn cells(&self) -> &[Cell<N>] {
        self.0.as_deref().unwrap_or_default().as_chunks().0
    }

    pub fn cells_mut(&mut self) -> &mut [Cell<N>] {
        self.0.as_deref_mut().unwrap_or_default().as_chunks_mut().0
    }
}

/// Steps that each set a cell to the XOR of some slots.
#[derive(Clone, Default)]
pub(super) struct Program {
    steps: Vec<Step>,
    /// The slots that each step sums, end to end.
    terms: Vec<Index>,
}

#[derive(Clone, Copy)]
struct Step {
    target: Index,
    symbol: Index,
    terms: u16,
}

impl Program {
    pub fn clear(&mut self) {
        self.steps.clear();
        self.terms.clear();
    }

    pub fn push(&mut self, target: Index, symbol: Index, terms: impl IntoIterator<Item = Index>) {
        let start = self.terms.len();
        self.terms.extend(terms);
        self.steps.push(Step { target, symbol, terms: (self.terms.len() - start) as u16 });
    }

    /// Each step adds its symbol to its sum, and sets a slot.
    pub fn solve<const N: usize>(&self, symbols: &(impl Cells<N> + ?Sized), slots: &mut Slots<N>) {
        let slots = slots.cells_mut();
        vectorised(
            #[inline(always)]
            || {
                for (at, (step, terms)) in self.steps().enumerate() {
                    let ahead = self.steps.get(at + STEPS_AHEAD);
                    ahead
                        .and_then(|step| symbols.cell(step.symbol.into()))
                        .into_iter()
                        .for_each(prefetch);
                    let start = symbols.cell(step.symbol.into()).unwrap_or(&[0; N]);
                    slots[usize::from(step.target)] = sum(*start, slots, terms);
                }
            },
        );
    }

    /// Each step sets a symbol. Meanwhile the `next` slice is loaded into cache, in the order in
    /// which memory is fastest.
    pub fn encode(&self, slots: &Slots, symbols: &mut Tiles<'_>, next: &Tiles<'_>) {
        let slots = slots.cells();
        vectorised(
            #[inline(always)]
            || {
                for (at, (step, terms)) in self.steps().enumerate() {
                    next.cell(at).into_iter().for_each(prefetch);
                    let target = usize::from(step.target);
                    symbols.0[target / TILE_CELLS][target % TILE_CELLS] = sum([0; _], slots, terms);
                }
            },
        );
    }

    fn steps(&self) -> impl Iterator<Item = (Step, &[Index])> {
        self.steps.iter().scan(self.terms.as_slice(), |rest, &step| {
            Some((step, rest.split_off(..usize::from(step.terms))?))
        })
    }
}

#[inline(always)]
fn sum<const N: usize>(mut sum: Cell<N>, slots: &[Cell<N>], terms: &[Index]) -> Cell<N> {
    for &term in terms {
        let term = &slots[usize::from(term)];
        for byte in 0..N {
            sum[byte] ^= term[byte];
        }
    }
    sum
}
