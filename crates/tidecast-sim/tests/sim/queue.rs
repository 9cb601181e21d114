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

/// Two edges are full, while ten members of the third have passes and two newcomers have nothing.
#[test]
fn places_that_come_free_go_first_to_homes_with_no_data() {
    let seconds = Duration::from_secs;
    for seed in 0..3 {
        let mode = Mode::Measured { until: seconds(50) };
        let mut scenario = Scenario { seed, length: 23_000_000, mode, ..Scenario::steady(3, 32) };
        (scenario.limits.connections, scenario.symmetric) = (10, true);
        // These come once the fleet is full, and then six earlier ones lose their power.
        scenario.customers[30..].iter_mut().for_each(|home| home.arrives = seconds(20));
        let fault = |at, trouble| Fault { at: seconds(at), lasts: seconds(60 - at), trouble };
        scenario.faults = vec![fault(12, Trouble::KillEdges(vec![0], Disk::Kept))];
        scenario.faults.extend((0..6).map(|home| fault(22, Trouble::KillConsole(home))));
        let intake = run(&scenario, false).unwrap().intake;
        let is_served = |home: usize| intake[home].iter().any(|it| it.needed_bytes > 0);
        assert!(is_served(30) && is_served(31), "seed {seed}");
    }
}
