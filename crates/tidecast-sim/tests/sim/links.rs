//! Home edges, and a shared link that is narrow, or slower than its map.

use std::time::Duration;

use tidecast_fabric::Change;
use tidecast_sim::bench::{Size, play};
use tidecast_sim::{Customer, Disk, Fault, Mode, Outcome, Scenario, Trouble, run};
use tidecast_wire::catalogue::Provider;

fn invitations(outcome: &Outcome) -> u64 {
    outcome.stats.iter().map(|stats| stats.invitations).sum()
}

fn directions(outcome: &Outcome) -> u64 {
    outcome.stats.iter().map(|stats| stats.directions).sum()
}

/// Checks that each console of a large map finishes within 1% of its time in a small one.
fn moving_costs_little(small_map: Scenario) -> Outcome {
    let small_map = Scenario { length: 18_000_000, ..small_map };
    let stayed = run(&small_map, false).unwrap();
    let moved = run(&Scenario { access_links: 1000, ..small_map }, false).unwrap();
    assert_eq!((invitations(&stayed), directions(&stayed)), (0, 0));
    for (moved, stayed) in moved.took.iter().flatten().zip(stayed.took.iter().flatten()) {
        assert!(*moved < stayed.mul_f64(1.01), "{moved:?} against {stayed:?}");
    }
    moved
}

/// These edges are down as the consoles arrive, so those that belong on them have to move.
fn with_late(edges: &[usize], mut scenario: Scenario) -> Scenario {
    let trouble = Trouble::KillEdges(edges.to_vec(), Disk::Kept);
    scenario.faults.push(Fault { at: Duration::ZERO, lasts: Duration::from_secs(6), trouble });
    scenario.customers.iter_mut().for_each(|customer| customer.arrives += Duration::from_secs(3));
    scenario
}

#[test]
fn consoles_shake_hands_only_with_their_home_edges() {
    let outcome = moving_costs_little(Scenario::steady(5, 8));
    assert!((3..=8).contains(&directions(&outcome)) && invitations(&outcome) == 0);
}

#[test]
fn consoles_move_to_their_home_edges_at_little_cost() {
    let mut scenario = with_late(&[3, 4], Scenario::steady(5, 8));
    scenario.customers[0].multicast = false;
    let invitations = invitations(&moving_costs_little(scenario));
    assert!(invitations >= 3);
    assert!(invitations <= 8, "a console was invited again at its home edge");
}

#[test]
fn a_short_download_is_not_moved() {
    let scenario = with_late(&[3, 4], Scenario { access_links: 1000, ..Scenario::steady(5, 8) });
    assert_eq!(invitations(&run(&scenario, false).unwrap()), 0);
}

#[test]
fn a_home_edge_that_consoles_cannot_reach_does_not_stall_them() {
    let strand = |edge| Fault {
        at: Duration::ZERO,
        lasts: Duration::from_secs(60),
        trouble: Trouble::StrandEdge(edge),
    };
    let mut scenario = Scenario { faults: vec![strand(1)], ..Scenario::steady(3, 12) };
    scenario.customers.iter_mut().for_each(|customer| customer.multicast = false);
    assert!(directions(&moving_costs_little(scenario.clone())) >= 3);
    assert!(invitations(&moving_costs_little(with_late(&[1], scenario))) >= 3);
}

/// The worst stretch of a crowd on a link that carries three of its fastest lines.
fn worst_on_a_narrow_link(planned_for_bps: u64) -> f64 {
    let provider = |link_bps| Provider {
        slowest_line_bps: 3_000_000,
        fastest_line_bps: 8_000_000,
        backbone_bps: link_bps,
        narrowest_link_bps: link_bps,
    };
    let mut scenario = Scenario {
        provider: provider(24_000_000),
        planned_for: Some(provider(planned_for_bps)),
        symmetric: true,
        length: 24 << 20,
        ..Scenario::steady(3, 20)
    };
    for (nth, customer) in (0..).zip(&mut scenario.customers) {
        customer.rate_bps = 8_000_000 - nth * 7 % 20 * 250_000;
        customer.arrives = Duration::from_millis(1000 + 300 * nth);
    }
    let outcome = run(&scenario, false).unwrap();
    let stretch = |(took, customer): (&Option<Duration>, &Customer)| {
        took.unwrap().as_secs_f64() * customer.rate_bps as f64 / (8 * scenario.length) as f64
    };
    outcome.took.iter().zip(&scenario.customers).map(stretch).fold(0.0, f64::max)
}

#[test]
fn a_link_of_three_lines_holds_no_console_back_much() {
    for planned_for_bps in [24_000_000, 200_000_000] {
        let worst = worst_on_a_narrow_link(planned_for_bps);
        assert!(worst < 1.35, "{worst} with channels planned for {planned_for_bps} bit/s");
    }
}

#[test]
fn a_crowd_comes_through_a_link_that_falls_to_a_twentieth() {
    let trouble = Trouble::Backbone(Change::Rate { factor: 0.05 });
    let fault = Fault { at: Duration::from_secs(8), lasts: Duration::from_secs(30), trouble };
    let mut scenario = Scenario { faults: vec![fault], ..Scenario::steady(3, 20) };
    for (nth, customer) in (0..).zip(&mut scenario.customers) {
        customer.rate_bps = 1_000_000 + 150_000 * nth;
    }
    let outcome = run(&scenario, false).unwrap();
    for (took, customer) in outcome.took.iter().zip(&scenario.customers) {
        let bare = 8.0 * scenario.length as f64 / customer.rate_bps as f64;
        assert!(took.unwrap().as_secs_f64() < 1.5 * bare + 30.0, "{took:?} for {bare} s");
    }
}

/// Unless the link is flushed, what connections send again drowns every refusal.
#[test]
fn a_large_crowd_with_slow_leaves_hears_its_edge_through_a_link_that_all_but_fails() {
    let trouble = Trouble::Backbone(Change::Rate { factor: 0.03 });
    let fault = Fault { at: Duration::from_secs(9), lasts: Duration::from_secs(14), trouble };
    let mut scenario = Scenario {
        faults: vec![fault],
        symmetric: true,
        backbone_buffer: Duration::from_millis(200),
        ..Scenario::steady(3, 130)
    };
    scenario.provider.slowest_line_bps = 3_000_000;
    scenario.provider.fastest_line_bps = 10_000_000;
    scenario.length = 9_000_000;
    for (nth, customer) in (0..).zip(&mut scenario.customers) {
        customer.rate_bps = 3_000_000 + nth * 37 % 70 * 100_000;
        customer.arrives = Duration::from_millis(1000 + 40 * nth);
        customer.line.leave_delay = Duration::from_secs(2);
    }
    run(&scenario, false).unwrap();
}

/// The map has the link at a hundred times what it carries, and nobody is on a channel. The run
/// fails if any console is silent for 10 s.
#[test]
fn unicast_does_not_bury_a_link_that_collapses() {
    collapse_to(0.01);
}

/// The link keeps 1 kbit/s for each console, which a few connections' blocks would fill.
#[test]
fn consoles_that_still_hear_do_not_bury_the_others_refusals() {
    collapse_to(0.002);
}

fn collapse_to(factor: f64) {
    let link_bps = 40_000_000;
    let trouble = Trouble::Backbone(Change::Rate { factor });
    let fault = Fault { at: Duration::from_secs(10), lasts: Duration::from_secs(25), trouble };
    let mut scenario = Scenario {
        faults: vec![fault],
        symmetric: true,
        backbone_buffer: Duration::from_millis(200),
        length: 2_000_000,
        ..Scenario::steady(3, 80)
    };
    (scenario.provider.backbone_bps, scenario.provider.narrowest_link_bps) = (link_bps, link_bps);
    scenario.customers.iter_mut().for_each(|customer| customer.multicast = false);
    run(&scenario, false).unwrap();
}

/// Consoles that start again overfill their own lines, which is no sign of a new jam.
#[test]
fn a_jam_does_not_renew_itself_on_a_link_that_has_healed() {
    let case = "lab=extra/collapse-over-slow-lines".parse().unwrap();
    assert_eq!(play(&case, Size::USUAL, 0, false).breaches, []);
}

/// A known issue. A jam outlasts its last trip by 12 s, and consoles then start slowly.
#[test]
#[should_panic(expected = "to regain its rate")]
fn a_crowd_regains_its_rate_within_5_s_of_a_links_collapse() {
    let [at, lasts, until] = [15, 8, 55].map(Duration::from_secs);
    let trouble = Trouble::Backbone(Change::Rate { factor: 0.003 });
    let scenario = Scenario {
        faults: vec![Fault { at, lasts, trouble }],
        mode: Mode::Measured { until },
        symmetric: true,
        length: 60 << 20,
        ..Scenario::steady(3, 30)
    };
    let intake = run(&scenario, false).unwrap().intake;
    let bytes = |second: u64| -> u64 {
        intake.iter().filter_map(|it| it.get(second as usize)).map(|it| it.channel_bytes).sum()
    };
    let (usual, healed) = (bytes(at.as_secs() - 1), (at + lasts).as_secs());
    let took = (healed..until.as_secs()).position(|second| bytes(second) > usual * 4 / 5).unwrap();
    assert!(took <= 5, "the crowd took {took} s to regain its rate");
}
