//! Situations in which a console once stalled or crawled.

use std::time::Duration;

use tidecast_fabric::Change;
use tidecast_sim::{Fault, Scenario, Trouble, Vice, run};

/// The slowest console's time, over what its line needs for the bare bytes.
fn worst_stretch(scenario: &Scenario) -> f64 {
    let took = run(scenario, false).unwrap().took.into_iter().flatten().max().unwrap();
    took.as_secs_f64() * scenario.customers[0].rate_bps as f64 / (8.0 * scenario.length as f64)
}

/// A forger that could send a crowd to unicast would cost the fleet more than it costs any console.
#[test]
fn a_flood_of_forgeries_costs_only_its_room_on_the_line() {
    for forged_share in [0.2, 0.5, 1.0] {
        let scenario = Scenario { forged_share, ..Scenario::steady(3, 3) };
        let stretches =
            [0, 1, 2, 3].map(|seed| worst_stretch(&Scenario { seed, ..scenario.clone() }));
        // The next test has every run of the fullest flood meet its bound.
        let holds = match forged_share {
            1.0 => stretches.iter().sum::<f64>() / 4.0 < 2.4,
            _ => stretches.iter().all(|stretch| *stretch < 2.0),
        };
        assert!(holds, "{stretches:?} with {forged_share} forged");
        let unicast: u64 =
            run(&scenario, false).unwrap().stats.iter().map(|s| s.unicast_bytes).sum();
        assert!(unicast < 3 * scenario.length / 100, "{unicast} with {forged_share} forged");
    }
}

#[test]
fn a_forgery_for_every_packet_never_costs_more_than_its_room_on_the_line() {
    for seed in 0..32 {
        let stretch =
            worst_stretch(&Scenario { seed, forged_share: 1.0, ..Scenario::steady(3, 3) });
        assert!(stretch < 2.4, "{stretch} is more than its room, in seed {seed}");
    }
}

#[test]
fn a_gateway_that_takes_over_a_second_to_join_is_waited_for() {
    let mut scenario = Scenario::steady(3, 1);
    scenario.customers[0].line.join_delay = Duration::from_millis(1400);
    let stretch = worst_stretch(&scenario);
    assert!(stretch < 1.6, "{stretch}");
    let unicast: u64 = run(&scenario, false).unwrap().stats.iter().map(|s| s.unicast_bytes).sum();
    assert!(unicast < scenario.length / 5, "{unicast}");
}

#[test]
fn unicast_keeps_the_line_full_while_multicast_is_capped() {
    let mut scenario = Scenario::steady(3, 1);
    scenario.customers[0].line.multicast_rate_bps = Some(600_000);
    let stretch = worst_stretch(&scenario);
    assert!(stretch < 1.6, "{stretch}");
}

#[test]
fn a_cap_on_multicast_is_not_measured_with_the_unicast_beside_it() {
    for seed in 0..3 {
        let mut scenario = Scenario { seed, length: 24 << 20, ..Scenario::steady(3, 1) };
        let console = &mut scenario.customers[0];
        (console.rate_bps, console.line.multicast_rate_bps) = (4_000_000, Some(1_200_000));
        let stretch = worst_stretch(&scenario);
        assert!(stretch < 1.35, "{stretch} on seed {seed}");
    }
}

#[test]
fn two_liars_do_not_slow_the_others() {
    let honest = Scenario::steady(3, 4);
    let lied_to = Scenario { hostile: vec![Vice::Lies; 2], ..honest.clone() };
    let cost = worst_stretch(&lied_to) / worst_stretch(&honest);
    assert!(cost < 1.1, "{cost}");
}

#[test]
fn a_line_that_loses_packets_in_bursts_is_not_taken_for_congested() {
    for seed in 0..3 {
        let mut scenario = Scenario { seed, ..Scenario::steady(3, 1) };
        (scenario.customers[0].line.loss, scenario.customers[0].line.burst) = (0.06, 4.0);
        let stretch = worst_stretch(&scenario);
        assert!(stretch < 1.4, "{stretch}");
    }
}

#[test]
fn consoles_stay_on_channels_with_one_packet_in_ten_forged() {
    // One run's unicast varies tenfold with which packets the forgeries happen to hit.
    let scenario = |seed| Scenario { seed, forged_share: 0.1, ..Scenario::steady(3, 3) };
    let unicast = |seed| -> u64 {
        let stretch = worst_stretch(&scenario(seed));
        assert!(stretch < 1.7, "{stretch} on seed {seed}");
        run(&scenario(seed), false).unwrap().stats.iter().map(|s| s.unicast_bytes).sum()
    };
    let mean = (0..24).map(unicast).sum::<u64>() / 24;
    assert!(mean < 3 * scenario(0).length / 12, "{mean}");
}

#[test]
fn a_console_returns_to_its_channels_after_the_gateway_forgets_them() {
    for second in 4..12 {
        let (at, lasts) = (Duration::from_secs(second), Duration::from_millis(100));
        let faults = vec![Fault { at, lasts, trouble: Trouble::ExpireGroups(0) }];
        let scenario = Scenario { seed: second, faults, ..Scenario::steady(3, 1) };
        let stats = run(&scenario, false).unwrap().stats;
        let unicast: u64 = stats.iter().map(|stats| stats.unicast_bytes).sum();
        assert!(unicast < scenario.length / 10, "{unicast} after a fault at {at:?}");
    }
}

#[test]
fn an_old_gateway_is_spared_the_leaves_that_cost_most() {
    let mut scenario = Scenario::steady(3, 1);
    let line = &mut scenario.customers[0].line;
    (line.max_groups, line.leave_delay) = (4, Duration::from_secs(2));
    let stretch = worst_stretch(&scenario);
    assert!(stretch < 1.45, "{stretch}");
}

#[test]
fn a_brief_dip_takes_no_console_off_the_only_channel() {
    let mut scenario = Scenario { channels: Some(1), length: 24 << 20, ..Scenario::steady(3, 1) };
    scenario.customers[0].rate_bps = 22_000_000;
    let provider = &mut scenario.provider;
    (provider.slowest_line_bps, provider.fastest_line_bps) = (20_000_000, 20_000_000);
    for millis in [300, 400, 500, 600] {
        let (at, lasts) = (Duration::from_secs(5), Duration::from_millis(millis));
        let trouble = Trouble::Line(0, Change::Rate { factor: 0.8 });
        scenario.faults = vec![Fault { at, lasts, trouble }];
        let stats = run(&scenario, false).unwrap().stats;
        let unicast: u64 = stats.iter().map(|stats| stats.unicast_bytes).sum();
        assert!(unicast < scenario.length / 50, "{unicast} after a dip of {lasts:?}");
    }
}

/// The title has 109 rows and the code needs 8 more, which no controller can save.
#[test]
fn a_very_slow_line_is_filled_however_late_packets_are_handed_over() {
    let stretches = (0..12).map(|seed| {
        let mut scenario = Scenario { seed, length: 1_777_777, ..Scenario::steady(2, 1) };
        scenario.provider.slowest_line_bps = 400_000;
        (scenario.provider.fastest_line_bps, scenario.customers[0].rate_bps) = (400_000, 400_000);
        worst_stretch(&scenario) * 109.0 / 117.0
    });
    let stretches: Vec<_> = stretches.collect();
    println!("{stretches:.3?}");
    assert!(stretches.iter().sum::<f64>() / 12.0 < 1.19, "{stretches:.3?}");
}

/// With few layers, the least step up from the lowest doubles the rate.
#[test]
fn a_console_leaves_its_lowest_layer_once_its_application_lifts_a_cap() {
    let (at, lasts) = (Duration::from_secs(1), Duration::from_secs(6));
    let faults = vec![Fault { at, lasts, trouble: Trouble::CapDownload(0, 250_000) }];
    let mut scenario = Scenario { channels: Some(6), faults, ..Scenario::steady(3, 1) };
    scenario.provider.fastest_line_bps = 8_000_000;
    let stretch = worst_stretch(&scenario);
    assert!(stretch < 2.0, "{stretch}");
}

#[test]
fn homes_with_the_least_mtu_get_their_titles_by_unicast_at_once() {
    let mut scenario = Scenario { length: 500_000, ..Scenario::steady(3, 8) };
    for (millis, customer) in (15..).zip(&mut scenario.customers) {
        (customer.line.mtu, customer.line.delay) = (1280, Duration::from_millis(millis));
        customer.multicast = false;
    }
    let silence = run(&scenario, false).unwrap().longest_silence;
    assert!(silence < Duration::from_secs(1), "{silence:?}");
}
