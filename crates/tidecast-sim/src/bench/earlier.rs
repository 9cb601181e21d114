//! Plays the earlier download from which consoles remember their lines.

use std::time::Duration;

use rand::Rng;

use super::{Case, Word};
use crate::scenario::between;
use crate::{Mode, Scenario};

/// When that download begins, and when it is stopped.
const PLAYED: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(14));
/// How many times its present rate a line had, if the memory is to be wrong.
const WRONG: (f64, f64) = (1.0 / 3.0, 3.0);

/// Gives each console what it found by itself, alone on its line and below idle links.
pub(super) fn remember(case: &Case, scenario: &mut Scenario) {
    if !case.has(Word::Remembers) && !case.has(Word::Misremembers) {
        return;
    }
    let mut rng = scenario.generator("earlier download");
    let mut earlier = Scenario {
        seed: !scenario.seed,
        provider: scenario.provider,
        planned_for: Some(scenario.planned_for.unwrap_or(scenario.provider)),
        length: scenario.provider.fastest_line_bps / 4 * PLAYED.1.as_secs(),
        channels: scenario.channels,
        customers: scenario.customers.clone(),
        symmetric: true,
        mode: Mode::Measured { until: PLAYED.1 },
        ..Scenario::steady(1, 0)
    };
    let idle_bps = 4 * earlier.customers.len() as u64 * earlier.provider.fastest_line_bps;
    (earlier.provider.backbone_bps, earlier.provider.narrowest_link_bps) = (idle_bps, idle_bps);
    for customer in &mut earlier.customers {
        if case.has(Word::Misremembers) {
            customer.rate_bps = (between(WRONG, rng.random()) * customer.rate_bps as f64) as u64;
        }
        (customer.arrives, customer.link, customer.title) = (PLAYED.0, 0, 0);
        (customer.housemate, customer.drive) = (None, None);
        (customer.line.rival, customer.line.video_bps, customer.line.game_bps) = (None, None, None);
    }
    let outcome = crate::run(&earlier, false).expect("a measured run lists its breaches");
    for (customer, memory) in scenario.customers.iter_mut().zip(outcome.memories) {
        customer.memory = memory;
    }
}
