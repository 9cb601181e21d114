//! Promise 3 on lines that lose long runs of packets, however slowly those packets are sent.

use std::time::Duration;

use tidecast_sim::{Breach, Disk, Fault, Scenario, Trouble, run};

/// The seeds at which one of six consoles is silent for too long.
fn silent_seeds((loss, burst): (f64, f64), multicast: bool, faults: &[Fault]) -> Vec<u64> {
    let is_silent = |&seed: &u64| {
        let mut scenario = Scenario { seed, faults: faults.to_vec(), ..Scenario::steady(3, 6) };
        for customer in &mut scenario.customers {
            (customer.line.loss, customer.line.burst, customer.multicast) =
                (loss, burst, multicast);
        }
        matches!(run(&scenario, false), Err(Breach::Silence { .. }))
    };
    (0..6).filter(is_silent).collect()
}

#[test]
fn a_member_hears_from_its_edge_through_bursts_of_40() {
    assert_eq!(silent_seeds((0.08, 40.0), true, &[]), [0; 0]);
}

#[test]
fn a_console_without_multicast_hears_from_its_edge_through_bursts_of_20() {
    assert_eq!(silent_seeds((0.08, 20.0), false, &[]), [0; 0]);
}

#[test]
fn a_console_that_loses_a_third_finds_another_edge_in_time() {
    let (at, lasts) = (Duration::from_secs(8), Duration::from_secs(30));
    let faults = [Fault { at, lasts, trouble: Trouble::KillEdges(vec![0], Disk::Kept) }];
    assert_eq!(silent_seeds((0.33, 4.0), true, &faults), [0; 0]);
}
