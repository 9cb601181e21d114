//! A crowd's shared link all but fails, and promise 3 must hold. Afterwards, all must get data again.
//!
//! The link keeps at least 1 kbit/s for each console, which carries a refusal to each every second
//! if nothing else gets in the way.

use std::time::Duration;

use rand::Rng;
use tidecast_fabric::Change;

use crate::recovery::{JUDGED, run_unfinished};
use crate::scenario::pick;
use crate::{Breach, Fault, Mode, Outcome, Scenario, Trouble};

/// A link holds 16 full packets however slow it is. At this rate they take 3 s to leave.
const LEAST_BPS: u64 = 60_000;

pub(crate) fn trial(seed: u64, trace: bool) -> Result<Outcome, Breach> {
    let scenario = Scenario::collapse(seed);
    let outcome = run_unfinished(&scenario, trace)?;
    let calm = scenario.healed().as_secs() as usize;
    let is_stuck = |console: &usize| {
        let mut seconds = outcome.intake[*console].iter().skip(calm + JUDGED.start);
        outcome.took[*console].is_none() && seconds.all(|second| second.needed_bytes == 0)
    };
    match (0..scenario.customers.len()).find(is_stuck) {
        Some(console) => Err(Breach::Incomplete { console }),
        None => Ok(outcome),
    }
}

impl Scenario {
    /// Draws the crowd, its link, and when and how far that falls.
    pub fn collapse(seed: u64) -> Self {
        Self::collapse_with_floor(seed, LEAST_BPS)
    }

    /// The same, with a link that keeps `least_bps` however small its crowd.
    pub fn collapse_with_floor(seed: u64, least_bps: u64) -> Self {
        let rng = &mut Self::calm(seed).generator("collapse");
        let consoles = pick(rng, &[12, 30, 60, 100, 300]);
        let mut scenario = Self { seed, ..Self::steady(pick(rng, &[1, 3, 3, 5]), consoles) };
        let slowest_bps = pick(rng, &[1, 2, 4]) * 1_000_000;
        let fastest_bps = pick(rng, &[2, 3]) * slowest_bps;
        let link_bps = pick(rng, &[3, 10]) * fastest_bps;
        let provider = &mut scenario.provider;
        (provider.slowest_line_bps, provider.fastest_line_bps) = (slowest_bps, fastest_bps);
        (provider.backbone_bps, provider.narrowest_link_bps) = (link_bps, link_bps);
        scenario.backbone_buffer = Duration::from_millis(pick(rng, &[20, 50, 200]));
        scenario.symmetric = true;
        // The fastest line needs 25 s, so all are in the middle of their download.
        scenario.length = 25 * fastest_bps / 8;

        let slow_leaves = pick(rng, &[0.0, 0.3, 1.0]);
        let without_multicast = pick(rng, &[0.0, 0.0, 0.1, 1.0]);
        for customer in &mut scenario.customers {
            customer.arrives = Duration::from_secs_f64(rng.random_range(1.0..8.0));
            customer.rate_bps = rng.random_range(slowest_bps..=fastest_bps);
            customer.multicast = !rng.random_bool(without_multicast);
            customer.line.loss = 0.001;
            if rng.random_bool(slow_leaves) {
                customer.line.leave_delay = Duration::from_secs(2);
            }
        }
        let left_bps = (pick(rng, &[1, 1, 2, 4, 10, 30]) * 1000 * consoles).max(least_bps);
        let factor = (left_bps as f64 / link_bps as f64).min(0.5);
        let [at, lasts] =
            [10.0..20.0, 12.0..45.0].map(|range| Duration::from_secs_f64(rng.random_range(range)));
        let trouble = Trouble::Backbone(Change::Rate { factor });
        scenario.faults.push(Fault { at, lasts, trouble });
        let until = scenario.healed() + Duration::from_secs(JUDGED.end as u64);
        Self { mode: Mode::Measured { until }, ..scenario }
    }
}
