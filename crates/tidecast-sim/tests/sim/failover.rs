//! What the death of edges costs the consoles that are downloading.

use std::time::Duration;

use tidecast_sim::{Cause, Disk, Fault, Scenario, Trouble, run};

/// One of the pairs is the only channel's sender and standby, and some consoles are connected to
/// those two. No edge can tell such a console of the third edge in time.
#[test]
fn the_death_of_any_two_edges_costs_no_console_much_more_than_a_second() {
    let mut calm = Scenario { channels: Some(1), ..Scenario::steady(5, 8) };
    let line_bps = calm.customers[0].rate_bps;
    (calm.provider.slowest_line_bps, calm.provider.fastest_line_bps) = (line_bps, line_bps);
    let undisturbed = run(&calm, false).unwrap().took;
    let mut takeovers = 0;
    for pair in (0..5).flat_map(|one| (0..one).map(move |other| vec![one, other])) {
        let (at, lasts) = (Duration::from_secs(12), Duration::from_secs(60));
        let faults =
            vec![Fault { at, lasts, trouble: Trouble::KillEdges(pair.clone(), Disk::Kept) }];
        let outcome = run(&Scenario { faults, ..calm.clone() }, false).unwrap();
        takeovers += outcome.stats.iter().map(|stats| stats.takeovers).sum::<u64>();
        for (took, usual) in outcome.took.iter().zip(&undisturbed) {
            let delay = took.unwrap().saturating_sub(usual.unwrap());
            assert!(delay < Duration::from_millis(1500), "{delay:?} when {pair:?} died");
        }
    }
    assert_eq!(takeovers, 4);
}

/// Its consoles would take over a second to notice that they are joined for two dead edges.
#[test]
fn the_death_of_any_two_edges_leaves_no_member_of_a_sparse_channel_a_second_without_it() {
    let mut calm = Scenario { length: 1 << 20, symmetric: true, ..Scenario::steady(5, 10) };
    (calm.provider.slowest_line_bps, calm.provider.fastest_line_bps) = (300_000, 300_000);
    for customer in &mut calm.customers {
        (customer.rate_bps, customer.line.join_delay) = (300_000, Duration::from_millis(700));
    }
    for pair in (0..5).flat_map(|one| (0..one).map(move |other| vec![one, other])) {
        let (at, lasts) = (Duration::from_secs(15), Duration::from_secs(60));
        let faults =
            vec![Fault { at, lasts, trouble: Trouble::KillEdges(pair.clone(), Disk::Kept) }];
        for seconds in run(&Scenario { faults, ..calm.clone() }, false).unwrap().intake {
            assert!(seconds[14..26].iter().all(|it| it.channel_bytes > 0), "when {pair:?} died");
        }
    }
}

/// The lines of `fleet-2m.toml`, whose uplinks take a third of a second for a handshake's packet.
#[test]
fn a_dead_edges_members_get_their_next_key_in_time_whenever_it_dies() {
    let mut crowd = Scenario { length: 1 << 20, symmetric: true, ..Scenario::steady(5, 60) };
    (crowd.provider.slowest_line_bps, crowd.provider.fastest_line_bps) = (300_000, 500_000);
    for (nth, customer) in (0..).zip(&mut crowd.customers) {
        customer.rate_bps = 300_000 + 1000 * nth;
        customer.line.loss = 0.001;
        customer.line.bucket = Some(Duration::from_millis(100));
    }
    // The deaths span one key epoch.
    for seed in 0..10 {
        let (at, lasts) = (Duration::from_secs(8 + seed), Duration::from_secs(20));
        let faults = vec![Fault { at, lasts, trouble: Trouble::KillEdges(vec![1, 3], Disk::Kept) }];
        let outcome = run(&Scenario { seed, faults, ..crowd.clone() }, false).unwrap();
        assert_eq!(outcome.missed_a_key, [0; 0], "when edges died at {at:?}");
    }
}

/// How many consoles' probes go out in each second from the one in which their only edge dies.
fn probes_after_a_death(at: Duration, earlier: Option<Fault>) -> Vec<u64> {
    let trouble = Trouble::KillEdges(vec![0], Disk::Kept);
    let faults = earlier.into_iter().chain([Fault { at, lasts: Duration::from_secs(4), trouble }]);
    let mut scenario = Scenario { faults: faults.collect(), ..Scenario::steady(1, 6) };
    scenario.customers.iter_mut().for_each(|customer| customer.multicast = false);
    let seconds = run(&scenario, false).unwrap().traffic.into_iter().skip(at.as_secs() as usize);
    seconds.map(|second| second.up.get(&Cause::EdgeProbe).map_or(0, |up| up.packets)).collect()
}

#[test]
fn a_console_that_has_waited_for_a_block_looks_for_another_edge_sooner() {
    let at = Duration::from_secs(15);
    let served = probes_after_a_death(at, None);
    assert!(served[..2] == [0, 0] && served[2] > 0, "{served:?}");
    let hung_disk = Fault {
        at: at - Duration::from_millis(4700),
        lasts: Duration::from_secs(5),
        trouble: Trouble::SlowDisk(0, Duration::from_secs(60)),
    };
    let pressed = probes_after_a_death(at, Some(hung_disk));
    assert!(pressed[0] + pressed[1] >= 6, "{pressed:?}");
}

/// How many of two downloads the edges count, if all are down for so long from just before the first ends.
fn counted_after_outage(seconds: u64) -> u64 {
    let mut calm = Scenario { length: 1_000_000, ..Scenario::steady(3, 2) };
    calm.customers[1].arrives = Duration::from_secs(40);
    let ends = calm.customers[0].arrives + run(&calm, false).unwrap().received[0];
    let (at, lasts) = (ends - Duration::from_millis(1), Duration::from_secs(seconds));
    let faults = vec![Fault { at, lasts, trouble: Trouble::KillEdges(vec![0, 1, 2], Disk::Kept) }];
    let outcome = run(&Scenario { faults, ..calm }, false).unwrap();
    assert!(outcome.took[0].unwrap() < at + Duration::from_secs(1), "it waited for an edge");
    assert!((1..=2).contains(&outcome.counted), "{} were counted", outcome.counted);
    outcome.counted
}

#[test]
fn a_download_that_ends_in_a_short_outage_is_counted() {
    assert_eq!(counted_after_outage(2), 2);
}

/// A known issue. A console must be free to exit.
#[test]
#[should_panic(expected = "no edge has counted it")]
fn a_download_that_ends_in_a_long_outage_is_counted() {
    assert_eq!(counted_after_outage(12), 2, "no edge has counted it");
}
