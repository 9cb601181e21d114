//! Faults that only coded streams have: rot in precoded rows, clocks that differ, late copies and
//! wrong rows.

use std::time::Duration;

use tidecast_sim::{Disk, Fault, Outcome, Scenario, Trouble, run};

fn fault(second: u64, trouble: Trouble) -> Fault {
    Fault { at: Duration::from_secs(second), lasts: Duration::from_secs(40), trouble }
}

/// Three consoles that take half a minute, with these troubles from the fifth second on.
fn troubled(seed: u64, troubles: impl IntoIterator<Item = Trouble>) -> Outcome {
    let faults = troubles.into_iter().map(|trouble| fault(5, trouble)).collect();
    run(&Scenario { seed, faults, ..Scenario::steady(3, 3) }, false).unwrap()
}

fn slowest(outcome: &Outcome) -> f64 {
    outcome.took.iter().flatten().max().unwrap().as_secs_f64()
}

fn unicast_share(outcome: &Outcome) -> f64 {
    let bytes: u64 = outcome.lines.iter().map(|line| line.unicast_bytes).sum();
    bytes as f64 / (3 * Scenario::steady(3, 3).length) as f64
}

#[test]
fn another_edge_takes_over_from_one_whose_precoded_rows_have_rotted() {
    let calm = troubled(0, []);
    let mut takeovers = 0;
    for edge in 0..3 {
        let outcome = troubled(0, [Trouble::RotBlocks(edge, 3)]);
        takeovers += outcome.stats.iter().map(|stats| stats.takeovers).sum::<u64>();
        assert!(slowest(&outcome) < slowest(&calm) + 5.0, "{:?}", outcome.took);
    }
    assert!(takeovers > 0);
}

/// The run itself checks that no number is sealed in two ways.
#[test]
fn two_senders_with_different_clocks_seal_the_same_packets() {
    let mut sealed_twice = 0;
    for (edge, millis) in (0..3).flat_map(|edge| [(edge, 40), (edge, 400), (edge, 3000)]) {
        // Whoever takes over from this edge is behind it, and so sends some of its packets again.
        let skew =
            |other| fault(0, Trouble::SkewClock((edge + other) % 3, Duration::from_millis(millis)));
        let faults = vec![skew(1), skew(2), fault(15, Trouble::KillEdges(vec![edge], Disk::Kept))];
        let outcome = run(&Scenario { faults, ..Scenario::steady(3, 3) }, false).unwrap();
        assert_eq!(outcome.failed_decodes.1, 0);
        sealed_twice += outcome.sealed_twice;
    }
    assert!(sealed_twice > 100, "{sealed_twice}");
}

#[test]
fn late_copies_cost_only_their_room_on_the_line() {
    let mean = |troubles: &[Trouble], of: fn(&Outcome) -> f64| {
        (0..4).map(|seed| of(&troubled(seed, troubles.to_vec()))).sum::<f64>() / 4.0
    };
    for millis in [20, 200, 2000, 12_000] {
        let copies = [Trouble::LateCopies(0.05, Duration::from_millis(millis))];
        let cost = mean(&copies, slowest) / mean(&[], slowest);
        let unicast = mean(&copies, unicast_share) - mean(&[], unicast_share);
        assert!(cost < 1.08 && unicast < 0.01, "{cost} and {unicast} with copies {millis} ms late");
    }
}

#[test]
fn edges_that_send_wrong_rows_waste_time_and_cause_no_wrong_byte() {
    let outcome = troubled(0, (0..3).map(|edge| Trouble::WrongRows(edge, 50)));
    assert!(outcome.failed_decodes.1 > 0);
}

/// The decode takes 35 s, as on a starved processor or behind other consoles' turns.
#[test]
fn a_wait_for_a_decode_is_no_silence_and_costs_few_blocks() {
    let calm = Scenario { decode_rate: 2e5, ..Scenario::steady(3, 1) };
    let outcome = run(&calm, false).unwrap();
    assert!(outcome.longest_silence < Duration::from_secs(5) && outcome.refusals == 0);
    assert!(outcome.blocks_sent[0] < calm.length / 20, "{:?}", outcome.blocks_sent);
    let (at, lasts) = (Duration::from_secs(42), Duration::from_secs(60));
    let without_the_line = Fault { at, lasts, trouble: Trouble::WaitForTurn(0) };
    let outcome = run(&Scenario { faults: vec![without_the_line], ..calm.clone() }, false).unwrap();
    assert!(outcome.intake[0][47..53].iter().any(|second| second.needed_bytes > 0));
    for edge in 0..3 {
        let death = Fault { at, lasts, trouble: Trouble::KillEdges(vec![edge], Disk::Kept) };
        run(&Scenario { faults: vec![death], ..calm.clone() }, false).unwrap();
    }
}

#[test]
fn a_console_that_is_killed_in_its_decode_needs_no_rows_again() {
    let mut scenario = Scenario { decode_rate: 2e6, ..Scenario::steady(3, 1) };
    let calm = run(&scenario, false).unwrap();
    let at = scenario.customers[0].arrives + calm.received[0] + Duration::from_secs(2);
    scenario.faults =
        vec![Fault { at, lasts: Duration::from_secs(1), trouble: Trouble::KillConsole(0) }];
    let killed = run(&scenario, false).unwrap();
    assert!(killed.took[0] > calm.took[0]);
    assert_eq!(killed.received, calm.received);
}
