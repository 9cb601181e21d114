//! When to look up the edges' host names, whose addresses may change or fail to come at first.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_wire::time::Time;

/// While no edge answers, the pause between look-ups doubles from the first of these to the second.
const PAUSE: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(16);

pub(super) struct Lookups {
    /// When the next may be, once there has been one.
    next: Option<Time>,
    pause: Duration,
    rng: SmallRng,
}

impl Lookups {
    pub fn new(seed: u64) -> Self {
        Self { next: None, pause: *PAUSE.start(), rng: SmallRng::seed_from_u64(seed) }
    }

    /// Whether to look the names up now: at the start, and now and then while it `finds_no_edge`.
    pub fn is_due(&mut self, now: Time, finds_no_edge: bool) -> bool {
        let is_due = self.next.is_none_or(|next| finds_no_edge && now >= next);
        if is_due {
            self.next = Some(now + self.pause.mul_f32(self.rng.random_range(0.8..1.2)));
            self.pause = (2 * self.pause).min(*PAUSE.end());
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_looked_up_again_ever_less_often_while_no_edge_answers() {
        let in_a_minute = |finds_no_edge| {
            let (mut lookups, times) = (Lookups::new(1), (0..600).map(|tenth| 100 * tenth));
            times
                .filter(|it| lookups.is_due(Time(Duration::from_millis(*it)), finds_no_edge))
                .count()
        };
        assert!(matches!([false, true].map(in_a_minute), [1, 7..=9]));
    }
}
