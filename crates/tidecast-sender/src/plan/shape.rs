//! Cells of shrinking size, each with its own ladder of rates.
//!
//! Every channel's lap time is a whole power of one step times every other's. Channels that are
//! joined together therefore end together, and a console can refill its line from scratch instead
//! of hunting for one channel to fit the hole that another left.

use super::{BLOCK_SECONDS, Limits, Plan, tiers};
use tidecast_wire::catalogue::Stripe;

/// The slowest line over the slowest channel that is worth having.
const MOST_LANES: f64 = 12.0;
/// A join costs some 300 bytes of unicast, which is 0.03% of this.
const BYTES_PER_JOIN: u64 = 1 << 20;
/// With fewer, whole-object carousels do better.
const FEWEST_CELLS: usize = 8;

/// The proportions of a plan.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// The block size as a power of two.
    pub block_log2: u8,
    /// How many cells.
    pub cells: usize,
    /// The first cell's size over the last one's.
    pub taper: f64,
    /// The ratio between one rate of a cell and the next: a whole number, two at least.
    pub step: f64,
}

impl Shape {
    /// The best shape, then ones with fewer and fewer cells for when that has too many channels.
    pub(super) fn candidates(limits: &Limits) -> impl Iterator<Item = Self> {
        let block_log2 = limits.block_log2();
        let blocks = u64::from(limits.blocks(block_log2));
        let fastest_lines = limits.total / limits.fastest;
        let cells = ((6.0 + 2.0 * fastest_lines) as u64)
            .min((limits.length / BYTES_PER_JOIN).max(8))
            // Cells of a block or two square nothing off, and each costs a slow gateway a leave.
            .min((blocks + blocks / 4).isqrt().max(8))
            .min(blocks / 4);
        (FEWEST_CELLS..=cells as usize).rev().map(move |cells| {
            // Small cells cost as much rate as large ones, so the taper is what spare rate buys.
            let taper = (cells as f64 * fastest_lines / 6.0).max(8.0);
            Self { block_log2, cells, taper, step: 3.0 }
        })
    }

    /// The fastest plan of this shape, if any is within the limits.
    pub fn plan(&self, limits: &Limits) -> Option<Plan> {
        let sizes = self.sizes(limits.blocks(self.block_log2))?;
        let tops = std::iter::successors(Some(limits.fastest), |top| Some(top * 0.99));
        let stripes = tops
            .take_while(|&top| top / self.step >= self.slowest_channel())
            .map(|top| self.stripes(&sizes, top, limits))
            .find(|stripes| {
                stripes.iter().map(|stripe| stripe.rate_bps as f64).sum::<f64>() <= limits.total
            })?;
        (stripes.len() <= limits.channels)
            .then(|| Plan { block_log2: self.block_log2, stripes: tiers::ranked(stripes, limits) })
    }

    fn slowest_channel(&self) -> f64 {
        f64::from(8 << self.block_log2) / BLOCK_SECONDS
    }

    /// Blocks in each cell, largest first.
    fn sizes(&self, blocks: u32) -> Option<Vec<u32>> {
        if self.cells < 2 || self.cells > blocks as usize || self.step < 2.0 || self.taper < 1.0 {
            return None;
        }
        let weight = |cell: usize| self.taper.powf(-(cell as f64) / (self.cells - 1) as f64);
        let mut sizes = vec![0; self.cells];
        let mut left = blocks;
        for cell in (0..self.cells).rev() {
            let share = weight(cell) / (0..=cell).map(weight).sum::<f64>();
            sizes[cell] = ((f64::from(left) * share).round() as u32).max(1);
            left -= sizes[cell];
        }
        Some(sizes)
    }

    /// The channels of cells of these sizes, none faster than `top`.
    fn stripes(&self, sizes: &[u32], top: f64, limits: &Limits) -> Vec<Stripe> {
        let object: u32 = sizes.iter().sum();
        let mut stripes = Vec::new();
        let mut first_block = 0;
        for &blocks in sizes {
            // Any slower, and one lap would outlast the slowest line's whole download.
            let useful =
                limits.slowest * (f64::from(blocks) / f64::from(object)).max(1.0 / MOST_LANES);
            let floor = useful.max(self.slowest_channel()).min(limits.slowest);
            let share = f64::from(blocks) / f64::from(sizes[0]);
            let mut rate = top * share * self.step.powf((1e-9 - share.log(self.step)).floor());
            loop {
                stripes.push(Stripe { first_block, blocks, rate_bps: rate as u64, tier: 0 });
                if rate / self.step < floor && rate <= limits.slowest {
                    break;
                }
                rate = (rate / self.step).max(floor);
            }
            first_block += blocks;
        }
        stripes
    }
}
