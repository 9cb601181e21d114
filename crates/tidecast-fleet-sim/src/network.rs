//! The links between machines.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

/// What becomes of messages. Machines are named by their indexes.
#[derive(Clone, Default)]
pub struct Network {
    /// The links that lose everything, each from one machine to another.
    pub cuts: BTreeSet<(usize, usize)>,
    /// The share of other messages that is lost.
    pub loss: f64,
    /// The share that is held up for seconds.
    pub stragglers: f64,
    /// Whether every message takes the same time, so that clocks are anchored exactly.
    pub is_steady: bool,
}

impl Network {
    /// Cuts every link from some machines to some others.
    pub fn cut_one_way(&mut self, from: &[usize], to: &[usize]) {
        self.cuts.extend(from.iter().flat_map(|from| to.iter().map(|to| (*from, *to))));
    }

    /// Cuts them both ways.
    pub fn cut(&mut self, some: &[usize], others: &[usize]) {
        self.cut_one_way(some, others);
        self.cut_one_way(others, some);
    }

    /// How long a message takes beyond its machines' distance, unless it is lost.
    pub(crate) fn delay(&self, link: (usize, usize), rng: &mut SmallRng) -> Option<Duration> {
        if self.cuts.contains(&link) || rng.random_bool(self.loss) {
            return None;
        } else if self.is_steady {
            return Some(Duration::from_micros(500));
        }
        let most = if rng.random_bool(self.stragglers) { 3_000_000 } else { 1000 };
        Some(Duration::from_micros(rng.random_range(100..most)))
    }
}
