//! Cells of shrinking size, each with its own ladder of rates.

use super::{BLOCK_SECONDS, Limits, Plan, tiers};
use crate::catalogue::Stripe;

/// Steps of this size round a circle stay evenly spread, however many are taken.
const GOLDEN: f64 = 0.618_033_988_749_895;

/// The proportions of a plan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Shape {
    /// The block size as a power of two.
    pub block_log2: u8,
    /// How many cells.
    pub cells: usize,
    /// The first cell's size over the last one's.
    pub taper: f64,
    /// The ratio between one rate of a cell and the next.
    pub step: f64,
    /// The ratio between the highest and the lowest of the cells' top rates.
    pub stagger: f64,
    /// The slowest line over the slowest channel worth having.
    pub lanes: f64,
}

impl Shape {
    /// The proportions that did best in the model (`examples/plan_model`).
    pub fn suiting(limits: &Limits) -> Self {
        let block_log2 = limits.block_log2(limits.slowest / 6.0);
        let cells = (2.4 * limits.total / limits.fastest).max(8.0) as usize;
        let cells = cells.min(limits.blocks(block_log2) as usize / 4).min(limits.channels / 3);
        Self {
            block_log2,
            cells,
            taper: 1.14_f64.powi(cells as i32),
            step: 3.0,
            stagger: 3.0,
            lanes: 12.0,
        }
    }

    /// The fastest plan of this shape, if any is within the limits.
    pub fn plan(&self, limits: &Limits) -> Option<Plan> {
        let sizes = self.sizes(limits.blocks(self.block_log2))?;
        let tops = std::iter::successors(Some(limits.fastest), |top| Some(top * 0.995));
        let stripes = tops
            .take_while(|&top| top / self.stagger >= self.slowest_channel())
            .map(|top| self.stripes(&sizes, top, limits))
            .find(|stripes| {
                stripes.iter().map(|stripe| stripe.rate_bps as f64).sum::<f64>() <= limits.total
            })?;
        (stripes.len() <= limits.channels)
            .then(|| Plan { block_log2: self.block_log2, stripes: tiers::ranked(stripes) })
    }

    fn block_bits(&self) -> f64 {
        f64::from(8 << self.block_log2)
    }

    fn slowest_channel(&self) -> f64 {
        self.block_bits() / BLOCK_SECONDS
    }

    /// Blocks in each cell, largest first.
    fn sizes(&self, blocks: u32) -> Option<Vec<u32>> {
        if self.cells < 2 || self.cells > blocks as usize {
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

    fn stripes(&self, sizes: &[u32], top: f64, limits: &Limits) -> Vec<Stripe> {
        let object: u32 = sizes.iter().sum();
        let mut stripes = Vec::new();
        let mut first_block = 0;
        for (cell, &blocks) in sizes.iter().enumerate() {
            // Any slower, and one lap would outlast the slowest line's whole download.
            let useful =
                limits.slowest * (f64::from(blocks) / f64::from(object)).max(1.0 / self.lanes);
            let floor = useful.max(self.slowest_channel()).min(limits.slowest);
            let mut rate = top / self.stagger.powf((cell as f64 * GOLDEN).fract());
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
