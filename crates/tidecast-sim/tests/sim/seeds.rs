//! Runs the first few hundred seeds. Each failure is printed with the command that replays it.

use tidecast_sim::{Breach, Trial, sweep};

#[test]
fn the_promises_hold_under_random_faults() {
    let (outcomes, failures) = sweep(Trial::Faults, 0..240, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));

    // Faults that reached none of the rare paths would prove little.
    let stats = || outcomes.iter().flat_map(|outcome| &outcome.stats);
    assert!(stats().any(|stats| stats.takeovers > 0));
    assert!(stats().any(|stats| stats.late_keys > 0));
    assert!(stats().any(|stats| stats.joins_refused > 0));
    assert!(stats().any(|stats| stats.dropped_messages > 0));
    assert!(outcomes.iter().any(|outcome| outcome.took.contains(&None)), "no one was revoked");
}

#[test]
fn the_promises_hold_whenever_in_a_run_keys_change() {
    let (_, failures) = sweep(Trial::Phases, 1000..1120, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_promises_hold_on_a_full_fleet_with_fast_lines() {
    let (_, failures) = sweep(Trial::Large, 0..2, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn hostile_members_cost_honest_consoles_little() {
    let (_, failures) = sweep(Trial::Hostile, 0..40, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn the_promises_hold_with_wanted_ranges_tokens_and_wrong_maps() {
    let (outcomes, failures) = sweep(Trial::Mixed, 0..120, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(outcomes.iter().any(|outcome| outcome.renewals > 0 && !outcome.wants.is_empty()));
}

#[test]
fn the_promises_hold_for_consoles_that_wait_and_for_homes_that_block_udp() {
    let (outcomes, failures) = sweep(Trial::Waits, 0..120, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(outcomes.iter().any(|outcome| outcome.tunnel_handshakes > 0));
    assert!(outcomes.iter().any(|outcome| outcome.took.contains(&None)), "no title was lost");
}

#[test]
fn an_edge_that_outlives_a_lost_publish_serves_the_next_title_or_nothing() {
    let (outcomes, failures) = sweep(Trial::LostTail, 0..40, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    assert!(outcomes.iter().any(|outcome| outcome.took.contains(&None)), "no download was cut");
}

#[test]
fn consoles_keep_what_they_are_sent_on_a_small_share_of_a_link() {
    let (_, failures) = sweep(Trial::Thin, 0..12, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_console_has_its_share_again_soon_after_any_trouble() {
    crate::chance::assert_consoles_recover(&Vec::from_iter(0..41));
}

/// A known issue, on about one seed in sixty.
#[test]
#[should_panic(expected = "NoRecovery")]
fn every_console_always_has_its_share_again_soon() {
    for seed in [10, 2231, 21170] {
        assert_eq!(Trial::Recovery.run(seed, false).err(), None, "{seed}");
    }
}

#[test]
fn a_crowd_is_kept_told_while_its_link_all_but_fails() {
    let (_, failures) = sweep(Trial::Collapse, 0..16, 2, false);
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn extreme_values_crash_neither_a_console_nor_an_edge() {
    for trial in [Trial::OddEdge, Trial::OddConsole] {
        let (outcomes, failures) = sweep(trial, 0..150, 2, false);
        assert!(failures.is_empty(), "{}", failures.join("\n"));
        // A meddler that broke every connection at once would reach no later state.
        assert!(outcomes.iter().filter(|outcome| outcome.took[0].is_some()).count() > 30);
    }
}

#[test]
fn a_seed_replays_exactly() {
    let digests = |threads| -> Vec<_> {
        sweep(Trial::Faults, 0..8, threads, false).0.iter().map(|outcome| outcome.digest).collect()
    };
    let mut first = digests(1);
    assert_eq!(first, digests(2));
    first.dedup();
    assert_eq!(first.len(), 8);
}

#[test]
fn seeds_that_once_broke_a_promise_keep_them_all() {
    let faults = [
        5433, 17939, 33496, 35353, 46371, 52865, 60778, 61700, 66492, 70245, 70420, 70988, 80881,
        81011, 7100593, 7102534,
    ];
    let others = [
        (Trial::Mixed, 400),
        (Trial::Mixed, 60698),
        (Trial::Collapse, 47),
        (Trial::Hostile, 41),
        (Trial::Hostile, 7100035),
        (Trial::Waits, 430),
        (Trial::Waits, 589),
        (Trial::Waits, 9001486),
        (Trial::Waits, 9100252),
    ];
    let seeds = faults.into_iter().flat_map(|seed| [(Trial::Faults, seed), (Trial::Phases, seed)]);
    let seeds = seeds.chain(others);
    let failures = seeds.flat_map(|(trial, seed)| sweep(trial, seed..seed + 1, 1, false).1);
    assert_eq!(Vec::from_iter(failures), [""; 0]);
}

#[test]
fn consoles_recover_on_seeds_where_a_belief_once_outlasted_its_cause() {
    let seeds = [
        1026, 1099, 1181, 1280, 1290, 2014, 2018, 2037, 2059, 2064, 2088, 2229, 2231, 2233, 2255,
        2467, 2480, 2578, 2598, 5345,
    ];
    crate::chance::assert_consoles_recover(&seeds);
}

/// A known issue, on about three seeds in a hundred.
#[test]
#[should_panic(expected = "Silence")]
fn heavy_loss_just_as_edges_die_silences_no_console() {
    for seed in 70..300 {
        assert_eq!(Trial::Deaths.run(seed, false).err(), None, "{seed}");
    }
}

/// Bursts can take every packet to the one live edge, on a line that loses too much to be live. The checker
/// would name an application that was told nothing first.
#[test]
fn heavy_loss_just_as_edges_die_silences_the_edges_but_not_the_library() {
    // Which probes are lost is luck, so only the share of runs with a silence can be bounded.
    let breach = |&seed: &u64| Trial::Deaths.run(seed, false).err().map(|it| (seed, it));
    let breaches = tidecast_sim::in_parallel(&Vec::from_iter(0..30), 2, breach);
    let silent = Vec::from_iter(breaches.into_iter().flatten());
    assert!(silent.iter().all(|it| matches!(it.1, Breach::Silence { .. })), "{silent:?}");
    assert!(silent.len() <= 3, "{silent:?}");
    assert_eq!(Trial::Recovery.run(2126, false).err(), None);
    let runs = [20, 72, 84, 93, 96].map(|seed| Trial::Deaths.run(seed, false).err());
    assert!(runs.iter().any(Option::is_some));
    assert!(runs.iter().flatten().all(|it| matches!(it, Breach::Silence { .. })), "{runs:?}");
}
