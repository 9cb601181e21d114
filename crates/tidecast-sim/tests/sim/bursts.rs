//! Promise 3 where an answer is hard to get: on lines that lose long runs of packets, or from one
//! edge among many dead ones.

use std::time::Duration;

use tidecast_sim::{Disk, Fault, Scenario, Trouble, run};

/// What goes wrong for six consoles, over six seeds.
fn breaches((loss, burst): (f64, f64), multicast: bool, faults: &[Fault]) -> Vec<String> {
    let breach = |seed| {
        let mut scenario = Scenario { seed, faults: faults.to_vec(), ..Scenario::steady(3, 6) };
        for customer in &mut scenario.customers {
            (customer.line.loss, customer.line.burst, customer.multicast) =
                (loss, burst, multicast);
        }
        run(&scenario, false).err().map(|breach| format!("seed {seed}: {breach}"))
    };
    (0..6).filter_map(breach).collect()
}

#[test]
fn a_member_hears_from_its_edge_through_bursts_of_40() {
    assert_eq!(breaches((0.08, 40.0), true, &[]), [""; 0]);
}

#[test]
fn a_console_without_multicast_hears_from_its_edge_through_bursts_of_20() {
    assert_eq!(breaches((0.08, 20.0), false, &[]), [""; 0]);
}

#[test]
fn a_console_that_loses_a_third_finds_another_edge_in_time() {
    let (at, lasts) = (Duration::from_secs(8), Duration::from_secs(30));
    let faults = [Fault { at, lasts, trouble: Trouble::KillEdges(vec![0], Disk::Kept) }];
    assert_eq!(breaches((0.33, 4.0), true, &faults), [""; 0]);
}

#[test]
fn the_last_edge_of_24_is_found_in_time() {
    for seed in 0..6 {
        let (at, lasts) = (Duration::from_secs(8), Duration::from_secs(30));
        let others = (0..24).filter(|edge| *edge != 4 * seed as usize).collect();
        let faults = vec![Fault { at, lasts, trouble: Trouble::KillEdges(others, Disk::Kept) }];
        let scenario = Scenario { seed, faults, ..Scenario::steady(24, 6) };
        assert_eq!(run(&scenario, false).err().map(|breach| breach.to_string()), None, "{seed}");
    }
}

/// The outage outlasts a console's reserve of packets, and a burst outlasts a few slow probes.
#[test]
fn a_lone_edge_that_returns_is_found_in_time_through_bursts() {
    for seed in 0..8 {
        let (at, lasts) = (Duration::from_secs(6), Duration::from_secs(20 + seed));
        let faults = vec![Fault { at, lasts, trouble: Trouble::KillEdges(vec![0], Disk::Kept) }];
        let mut scenario = Scenario { seed, faults, length: 1_500_001, ..Scenario::steady(1, 40) };
        for (nth, customer) in scenario.customers.iter_mut().enumerate() {
            (customer.line.loss, customer.line.burst) = (0.1, 4.0);
            customer.multicast = nth % 2 == 0;
        }
        assert_eq!(run(&scenario, false).err().map(|breach| breach.to_string()), None, "{seed}");
    }
}

fn find_the_one_edge_of_24(seed: u64, consoles: u64, loss: f64) {
    let kill = |lasts, edges| {
        let trouble = Trouble::KillEdges(Vec::from_iter(edges), Disk::Kept);
        Fault { at: Duration::from_secs(6), lasts: Duration::from_secs(lasts), trouble }
    };
    let mut scenario = Scenario {
        seed,
        faults: vec![kill(20, 0..1), kill(40, 1..24)],
        ..Scenario::steady(24, consoles)
    };
    scenario.customers.iter_mut().for_each(|customer| customer.line.loss = loss);
    run(&scenario, false).unwrap_or_else(|breach| panic!("{breach}"));
}

#[test]
fn the_one_edge_of_24_that_returns_is_found_in_time_through_loss() {
    crate::chance::assert_fails_at_most((1, "no block and no refusal"), 0..8, |seed| {
        find_the_one_edge_of_24(seed, 40, 0.15)
    });
}

/// A known issue. With nearly the most loss that the promise covers, about one seed in eight shows it.
#[test]
#[should_panic(expected = "no block and no refusal")]
fn the_one_edge_of_24_that_returns_is_always_found_in_time() {
    (3..60).for_each(|seed| find_the_one_edge_of_24(seed, 120, 0.19));
}
