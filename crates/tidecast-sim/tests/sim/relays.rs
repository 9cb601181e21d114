//! Homes without multicast whose relay fails for a while, where the edges have little for them.

use std::sync::LazyLock;
use std::time::Duration;

use tidecast_sim::{Cause, Fault, Outcome, Scenario, Trouble, run};

const HOMES: u64 = 15;
const ONSET: usize = 10;

/// Downloads of 45 s. The edges' ports would give each home a seventh of its line.
fn homes(seed: u64, faults: Vec<Fault>) -> Outcome {
    let mut scenario = Scenario { seed, length: 10_000_000, faults, ..Scenario::steady(3, HOMES) };
    (scenario.relay_bps, scenario.symmetric) = (Some(200_000_000), true);
    scenario.port_bps = Some(1_500_000);
    scenario.customers.iter_mut().for_each(|customer| customer.multicast = false);
    run(&scenario, false).unwrap()
}

fn with_fault(seconds: u64, trouble: Trouble) -> Outcome {
    seeded_with_fault(0, seconds, trouble)
}

fn seeded_with_fault(seed: u64, seconds: u64, trouble: Trouble) -> Outcome {
    let (at, lasts) = (Duration::from_secs(ONSET as u64), Duration::from_secs(seconds));
    homes(seed, vec![Fault { at, lasts, trouble }])
}

/// The most seconds that any home has lost.
fn worst_delay(outcome: &Outcome) -> f64 {
    static USUAL: LazyLock<Outcome> = LazyLock::new(|| homes(0, Vec::new()));
    let delays = outcome.took.iter().zip(&USUAL.took);
    delays
        .map(|(took, usual)| took.unwrap().saturating_sub(usual.unwrap()))
        .max()
        .unwrap()
        .as_secs_f64()
}

#[test]
fn a_relay_that_pauses_for_2_s_costs_3_s_and_no_handshake() {
    let outcome = with_fault(2, Trouble::FreezeRelay);
    let delay = worst_delay(&outcome);
    assert!(delay < 3.0, "{delay:.1} s");
    assert!(outcome.traffic[ONSET..].iter().all(|it| !it.up.contains_key(&Cause::Handshake)));
}

#[test]
fn homes_are_back_at_a_relay_within_3_s_of_its_return() {
    for (seconds, trouble) in [
        (6, Trouble::FreezeRelay),
        (20, Trouble::FreezeRelay),
        (1, Trouble::KillRelay),
        (6, Trouble::KillRelay),
        (20, Trouble::KillRelay),
    ] {
        let delay = worst_delay(&with_fault(seconds, trouble.clone()));
        assert!(delay < seconds as f64 + 3.0, "{trouble:?} for {seconds} s cost {delay:.1} s");
    }
}

/// On about one seed in five, some home dials before the relay has a new lease.
#[test]
fn a_relay_that_wakes_with_a_stale_lease_has_its_homes_back_as_soon() {
    for seed in [11, 15, 17, 22, 33] {
        let delay = worst_delay(&seeded_with_fault(seed, 20, Trouble::FreezeRelay));
        assert!(delay < 23.0, "seed {seed} cost {delay:.1} s");
    }
}

/// Each thread gives the relay another key, and so makes other tickets.
#[test]
fn a_relays_fault_replays_exactly() {
    let play = || std::thread::spawn(|| with_fault(20, Trouble::FreezeRelay).digest);
    let [first, second] = [play(), play()].map(|thread| thread.join().unwrap());
    assert_eq!(first, second);
}

#[test]
fn a_fast_home_on_a_relay_gets_all_of_a_link_that_slow_ones_leave() {
    let mut scenario = Scenario { length: 30_000_000, symmetric: true, ..Scenario::steady(1, 4) };
    scenario.relay_bps = Some(200_000_000);
    scenario.provider.fastest_line_bps = 12_000_000;
    (scenario.provider.backbone_bps, scenario.provider.narrowest_link_bps) =
        (24_000_000, 24_000_000);
    for (customer, mbit) in scenario.customers.iter_mut().zip([3, 3, 3, 12]) {
        (customer.multicast, customer.rate_bps) = (false, mbit * 1_000_000);
    }
    let stretch = run(&scenario, false).unwrap().took[3].unwrap().as_secs_f64() / 20.0;
    assert!(stretch < 1.3, "{stretch}");
}
