//! The start of the audit's `queue`: five times the consoles that fit wait while edges die and freeze.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_sim::{Disk, Fault, Mode, Scenario, Trouble, in_parallel, run};

fn longest_silence(&seed: &u64) -> Duration {
    let (rng, seconds) = (&mut SmallRng::seed_from_u64(seed), Duration::from_secs);
    let mode = Mode::Measured { until: seconds(46) };
    let mut scenario = Scenario { seed, length: 5 << 20, mode, ..Scenario::steady(5, 200) };
    (scenario.limits.connections, scenario.symmetric) = (8, true);
    for customer in &mut scenario.customers {
        customer.arrives = Duration::from_secs_f64(rng.random_range(1.0..6.0));
        (customer.rate_bps, customer.line.loss) = (rng.random_range(2_000_000..4_000_000), 0.01);
    }
    let fault = |at, lasts, trouble| Fault { at: seconds(at), lasts: seconds(lasts), trouble };
    scenario.faults = vec![
        fault(11, 15, Trouble::KillEdges(vec![0, 1], Disk::Kept)),
        fault(33, 12, Trouble::FreezeEdges(vec![1, 2, 3, 4])),
    ];
    run(&scenario, false).unwrap().longest_silence
}

#[test]
fn consoles_that_queue_find_the_one_edge_that_has_not_frozen() {
    let silences = in_parallel(&[14, 21], 2, longest_silence);
    assert!(silences.iter().all(|it| *it < Duration::from_secs(10)), "{silences:?}");
}
