//! Lists of XORs, and the one loop in which the code spends its time.
//!
//! XOR works byte by byte, so a program is run on one narrow slice of every symbol at a time. All
//! the cells of a slice then fit in the processor's second-level cache, and a sum in its registers.

use crate::prefetch::prefetch;

/// How far ahead a step's symbol is loaded into cache.
const STEPS_AHEAD: usize = 16;
/// Bytes of each symbol in a slice.
pub(super) const CELL_BYTES: usize = 128;

/// One symbol's bytes in one slice.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub(super) struct Cell<const N: usize = CELL_BYTES>(pub [u8; N]);

impl<const N: usize> Cell<N> {
    pub const ZERO: Self = Self([0; N]);
}

/// A cell's place among the symbols or the slots.
pub(super) type Index = u16;

/// In place of a symbol's index, for a sum that has none.
pub(super) const NO_SYMBOL: Index = Index::MAX;

/// Steps that each set a cell to the XOR of some slots, which hold the values being worked on.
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

/// What a program's steps write to.
pub(super) enum Cells<'a, const N: usize> {
    /// Each step adds its symbol to its sum, and sets a slot.
    Solve { symbols: &'a [Cell<N>], slots: &'a mut [Cell<N>] },
    /// Each step sets a symbol.
    Encode { slots: &'a [Cell<N>], symbols: &'a mut [Cell<N>] },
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

    pub fn run<const N: usize>(&self, cells: Cells<'_, N>) {
        vectorised(
            #[inline(always)]
            || match cells {
                Cells::Solve { symbols, slots } => {
                    for (at, (step, terms)) in self.steps().enumerate() {
                        let ahead = self.steps.get(at + STEPS_AHEAD);
                        ahead
                            .and_then(|step| symbols.get(usize::from(step.symbol)))
                            .into_iter()
                            .for_each(prefetch);
                        let start = symbols.get(usize::from(step.symbol)).unwrap_or(&Cell::ZERO);
                        slots[usize::from(step.target)] = sum(*start, slots, terms);
                    }
                }
                Cells::Encode { slots, symbols } => {
                    for (step, terms) in self.steps() {
                        symbols[usize::from(step.target)] = sum(Cell::ZERO, slots, terms);
                    }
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
            sum.0[byte] ^= term.0[byte];
        }
    }
    sum
}

/// Runs `work`, which must be inlined, compiled for the widest vectors that this processor has.
#[allow(unsafe_code, reason = "calling a function with a target feature")]
#[inline(always)]
pub(super) fn vectorised(work: impl FnOnce()) {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx2")]
        fn with_avx2(work: impl FnOnce()) {
            work();
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the feature.
            return unsafe { with_avx2(work) };
        }
    }
    work();
}
