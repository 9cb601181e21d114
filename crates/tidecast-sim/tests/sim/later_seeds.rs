//! Seeds that have failed, and that lie past the ranges which `seeds.rs` sweeps.

use tidecast_sim::{Breach, Scenario, Trial, run};

#[test]
fn a_crowd_is_kept_told_on_a_collapsed_link_where_it_once_was_not() {
    for seed in [29, 9000023, 9000094, 9000104, 9000111, 9000121] {
        assert_eq!(Trial::Collapse.run(seed, false).err(), None, "{seed}");
    }
}

#[test]
fn a_console_gets_its_line_back_where_it_once_did_not() {
    crate::chance::assert_consoles_recover(&[2657, 2128, 20144, 21170]);
}

#[test]
fn a_console_whose_line_cannot_carry_the_one_layer_finishes_by_unicast() {
    assert_eq!(Trial::Faults.run(9101003, false).err(), None);
}

#[test]
fn a_trickle_of_multicast_is_tested_again_soon_whatever_the_last_test_was() {
    assert_eq!(Trial::Faults.run(9302290, false).err(), None);
}

#[test]
fn a_console_whose_breaker_is_open_finds_its_edge_again_after_a_restart() {
    assert_eq!(Trial::Waits.run(9300266, false).err(), None);
}

#[test]
fn a_queued_console_on_a_lossy_line_finds_its_lone_edge_again_in_time() {
    assert_eq!(Trial::Faults.run(169850906, false).err(), None);
}

#[test]
fn a_line_is_soon_full_after_trouble_where_it_once_stayed_slow() {
    for seed in [2024, 21163] {
        assert_eq!(Trial::Recovery.run(seed, false).err(), None, "{seed}");
    }
}

#[test]
fn hostile_members_cost_little_where_they_once_cost_a_third() {
    for seed in [9000200, 9000222] {
        assert_eq!(Trial::Hostile.run(seed, false).err(), None, "{seed}");
    }
}

/// Its breaches are rare, so the one home of this scenario that gets a trickle of multicast has 30 twins.
fn breach_in_a_trickle(seed: u64) -> Option<Breach> {
    let mut scenario = Scenario::calm(9301761).with_faults().with_other_faults();
    scenario.customers.extend(vec![scenario.customers[1].clone(); 30]);
    run(&Scenario { seed, ..scenario }, false).err()
}

const SILENT_SEED: u64 = 2026;

/// A known issue: on a line that loses bursts, one edge of two dies soon after the other has been drained.
/// About one seed in 1,000 shows it, and any change to a console's timing draws others. So this searches
/// onwards from the last that did.
#[test]
#[should_panic(expected = "Silence")]
fn a_lossy_home_is_answered_in_time_when_its_edges_fail_in_turn() {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let later = Vec::from_iter(SILENT_SEED + 1..SILENT_SEED + 5000);
    for seeds in [&[SILENT_SEED][..]].into_iter().chain(later.chunks(threads)) {
        let breaches = tidecast_sim::in_parallel(seeds, threads, |&seed| breach_in_a_trickle(seed));
        let is_silence = |it: &Option<Breach>| matches!(it, Some(Breach::Silence { .. }));
        let found = seeds.iter().zip(&breaches).find(|(_, breach)| is_silence(breach));
        assert_eq!(found, None);
    }
}

/// A forgery that passes there is a known issue, which the receiver's own test shows.
#[test]
fn homes_with_a_trickle_of_multicast_meet_no_other_breach() {
    let seeds = Vec::from_iter(727..751);
    let breaches = tidecast_sim::in_parallel(&seeds, 3, |&seed| breach_in_a_trickle(seed));
    let is_known = |it: &Breach| matches!(it, Breach::WrongRow { .. });
    assert!(breaches.iter().flatten().all(is_known), "{breaches:?}");
}

#[test]
fn a_lossy_home_is_answered_in_time_where_it_once_was_not() {
    assert_eq!([37, 1222].map(breach_in_a_trickle), [None, None]);
}

#[test]
fn a_damaged_renewal_does_not_hide_that_its_console_is_revoked() {
    for seed in [7001031, 7002256] {
        Trial::Mixed.run(seed, false).unwrap_or_else(|breach| panic!("{breach}"));
    }
}

#[test]
fn a_revoked_console_stops_renewing_its_expired_token() {
    for seed in [7001391, 7002436] {
        Trial::Mixed.run(seed, false).unwrap_or_else(|breach| panic!("{breach}"));
    }
}

#[test]
fn the_one_edge_of_two_that_returns_is_found_in_time_through_heavy_loss() {
    // It takes a run of lost packets, so the home that had one gets 30 twins, and many seeds.
    let mut scenario = Scenario::calm(7000021).with_faults().with_other_faults();
    scenario.customers.extend(vec![scenario.customers[0].clone(); 30]);
    for seed in 0..30 {
        run(&Scenario { seed, ..scenario.clone() }, false)
            .unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    }
}
