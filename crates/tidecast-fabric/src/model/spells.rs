//! Spells in which a line loses everything, as a function of time, so that its two directions agree without talking.
//!
//! At random instants the line is drawn anew, and is bad with the chance of its loss. That makes a two-state Markov
//! chain. The draws start afresh in each period, so any time can be looked up without replaying all before it.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::Nanos;

const DRAWS_PER_PERIOD: f64 = 512.0;

#[derive(Debug)]
pub(super) struct Spells {
    seed: u64,
    loss: f64,
    /// The mean time between draws.
    gap: f64,
    random: SmallRng,
    period_ends: Nanos,
    /// Whether the line is bad, and until when the draw holds.
    draw: (bool, Nanos),
}

impl Spells {
    pub fn new(seed: u64, loss: f64, mean_length: Nanos) -> Self {
        let gap = (mean_length as f64 * (1.0 - loss)).max(1000.0);
        let random = SmallRng::seed_from_u64(seed);
        Self { seed, loss, gap, random, period_ends: 0, draw: (false, 0) }
    }

    /// Times must not go back.
    pub fn covers(&mut self, at: Nanos) -> bool {
        if at >= self.period_ends {
            let period = (self.gap * DRAWS_PER_PERIOD) as Nanos;
            self.random = SmallRng::seed_from_u64(self.seed.wrapping_add(at / period));
            self.draw.1 = at - at % period;
            self.period_ends = self.draw.1 + period;
        }
        while at >= self.draw.1 {
            let lasts = -self.gap * (1.0 - self.random.random::<f64>()).ln();
            self.draw = (self.random.random_bool(self.loss), self.draw.1 + lasts as Nanos);
        }
        self.draw.0
    }
}
