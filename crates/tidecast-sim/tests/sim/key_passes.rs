//! A dead edge's members, while the other edges have no time for their handshakes.

use std::time::Duration;

use tidecast_fabric::Change;
use tidecast_sim::{
    Breach, Cause, Disk, Fault, Firewall, Intake, Mode, Outcome, Sabotage, Scenario, Trouble,
    in_parallel, run,
};

const CONSOLES: usize = 12;

/// A fault from this second until the 90th.
fn from(second: u64, trouble: Trouble) -> Fault {
    Fault { at: Duration::from_secs(second), lasts: Duration::from_secs(90 - second), trouble }
}

/// Downloads of 100 s.
fn calm() -> Scenario {
    Scenario { length: 23_000_000, ..Scenario::steady(5, CONSOLES as u64) }
}

fn takeover(second: u64) -> Scenario {
    let troubles =
        (2..5).map(Trouble::StrainEdge).chain([Trouble::KillEdges(vec![0, 1], Disk::Kept)]);
    Scenario { faults: troubles.map(|it| from(second, it)).collect(), ..calm() }
}

fn keys_by_pass(outcome: &Outcome) -> u64 {
    outcome.stats.iter().map(|it| it.keys_by_pass).sum()
}

#[test]
fn they_keep_their_channels_and_their_speed() {
    let delivered =
        |it: &Outcome| it.traffic[10..90].iter().map(|it| it.delivered as f64).sum::<f64>();
    let usual = run(&calm(), false).unwrap();
    assert_eq!(keys_by_pass(&usual), 0);
    for (second, is_crowd) in [(10, false), (13, true), (17, false), (19, true)] {
        let outcome = run(&Scenario { is_crowd, ..takeover(second) }, false).unwrap();
        let speed = delivered(&outcome) / delivered(&usual);
        assert_eq!(outcome.missed_a_key, [0; 0], "when edges died at {second} s");
        assert!(keys_by_pass(&outcome) >= 10 && speed > 0.98, "{speed} at {second} s");
    }
}

#[test]
fn members_of_an_edge_that_runs_for_a_twentieth_of_the_time_get_their_keys_from_the_others() {
    let pause = |second| Fault {
        lasts: Duration::from_secs(19),
        ..from(second, Trouble::FreezeEdges(vec![0]))
    };
    let strain = (0..5).map(|edge| from(10, Trouble::StrainEdge(edge)));
    let faults = strain.chain([10, 30, 50].map(pause)).collect();
    let outcome = run(&Scenario { faults, is_crowd: true, ..calm() }, false).unwrap();
    assert_eq!(outcome.missed_a_key, [0; 0]);
    assert!(keys_by_pass(&outcome) > 0);
}

#[test]
fn members_with_slots_for_their_keys_keep_every_promise_through_random_faults() {
    for seed in 0..8 {
        let scenario = Scenario { is_crowd: true, ..Scenario::calm(seed).with_faults() };
        assert_eq!(run(&scenario, false).err(), None, "{seed}");
    }
}

/// Each runs under the lockout checks, which count the keys that passes get.
#[test]
fn they_are_locked_out_when_they_are_revoked_or_their_tokens_expire() {
    let bans = [
        (Trouble::Revoke as fn(usize) -> Trouble, Sabotage::ForgetRevocations),
        (Trouble::WithholdToken, Sabotage::IgnoreExpiry),
    ];
    for (ban, sabotage) in bans {
        let mut scenario = takeover(10);
        let (second, life) =
            if sabotage == Sabotage::IgnoreExpiry { (3, Some(40)) } else { (40, None) };
        scenario.token_life = life.map(Duration::from_secs);
        scenario.faults.extend((3..CONSOLES).map(|console| from(second, ban(console))));
        assert!(keys_by_pass(&run(&scenario, false).unwrap()) > 0);
        let breach = run(&Scenario { sabotage: Some(sabotage), ..scenario }, false).unwrap_err();
        assert!(
            matches!(breach, Breach::KeyAfterRevocation { .. } | Breach::LateLockout { .. }),
            "{breach}"
        );
    }
}

#[test]
fn a_console_that_has_only_a_pass_can_use_a_renewed_token() {
    let token_life = Some(Duration::from_secs(75));
    assert_eq!(run(&Scenario { token_life, ..calm() }, false).unwrap().missed_a_key, [0; 0]);
    let outcome = run(&Scenario { token_life, ..takeover(10) }, false).unwrap();
    assert!(outcome.renewals > 0 && keys_by_pass(&outcome) > 0);
    assert!(outcome.missed_a_key.is_empty(), "they lost their keys");
}

#[test]
fn they_go_on_from_one_part_to_the_next() {
    let speed = |scale| {
        let [usual, by_pass] = [calm(), takeover(10)].map(|scenario| {
            // Consoles take parts only if decoding would cost them time.
            let (mode, decode_rate) = (Mode::Measured { until: Duration::from_secs(91) }, 4e6);
            let mut it = Scenario { length: 240_000_000, scale, decode_rate, mode, ..scenario };
            (it.provider.slowest_line_bps, it.provider.fastest_line_bps) = (10_000_000, 20_000_000);
            it.customers.truncate(4);
            it.customers.iter_mut().for_each(|customer| customer.rate_bps = 20_000_000);
            run(&it, false).unwrap().traffic[10..90].iter().map(|it| it.delivered).sum::<u64>()
        });
        by_pass as f64 / usual as f64
    };
    assert!(speed(1.0) > 0.98);
    let speed = speed(20.0);
    assert!(speed > 0.98, "with parts, they kept {speed} of their speed");
}

/// The seconds until a console has nine tenths of a title of 45 s, in parts. Its handshakes get
/// nowhere from second 7.
fn seconds_in_parts(edge_dies: u64, more: Option<Fault>) -> usize {
    let mode = Mode::Measured { until: Duration::from_secs(60) };
    let (length, scale, decode_rate) = (100_000_000, 50.0, 5e6);
    let mut it = Scenario { length, scale, decode_rate, mode, ..Scenario::steady(3, 1) };
    (it.provider.slowest_line_bps, it.provider.fastest_line_bps) = (2_500_000, 20_000_000);
    it.customers[0].rate_bps = 20_000_000;
    let death = from(edge_dies, Trouble::KillEdges(vec![1], Disk::Kept));
    it.faults = vec![from(7, Trouble::BlockUdp(0, Firewall::Handshakes)), death];
    it.faults.extend(more);
    let (outcome, mut bytes) = (run(&it, false).unwrap(), 0);
    assert!(keys_by_pass(&outcome) > 0, "it was another edge's console");
    let is_enough = |second: &Intake| {
        bytes += second.needed_bytes;
        bytes >= length / 10 * 9
    };
    outcome.intake[0].iter().position(is_enough).unwrap_or(usize::MAX)
}

/// The most seconds that a fault costs that console, when it begins around the end of a part.
fn worst_delay(with_fault_at: fn(u64) -> usize) -> usize {
    let took = in_parallel(&Vec::from_iter(22..29), 2, |&second| with_fault_at(second));
    took.into_iter().max().unwrap().saturating_sub(seconds_in_parts(7, None))
}

#[test]
fn one_whose_edge_dies_just_before_a_part_ends_idles_only_briefly() {
    let delay = worst_delay(|second| seconds_in_parts(second, None));
    assert!(delay <= 2, "{delay} s");
}

#[test]
fn one_that_is_unheard_for_5_s_as_a_part_ends_joins_the_next_when_it_is_heard_again() {
    let delay = worst_delay(|second| {
        let outage = from(second, Trouble::Line(0, Change::BlockUnicast));
        seconds_in_parts(7, Some(Fault { lasts: Duration::from_secs(5), ..outage }))
    });
    assert!(delay <= 7, "{delay} s");
}

/// How many consoles finish only once the fleet has time for their handshakes again.
fn held_up(mut scenario: Scenario) -> usize {
    scenario.customers.iter_mut().for_each(|customer| customer.line.loss = 0.02);
    let took = run(&scenario, false).unwrap().took;
    took.iter().filter(|it| it.unwrap() > Duration::from_secs(80)).count()
}

#[test]
fn those_that_lack_the_hash_list_finish_while_the_fleet_is_still_full() {
    assert_eq!(held_up(Scenario { length: 7_000_000, ..takeover(6) }), 0);
}

#[test]
fn a_pass_brings_the_outline_of_a_title_with_several_generations() {
    let (full, mode) =
        (Duration::from_secs(400), Mode::Measured { until: Duration::from_secs(400) });
    let mut it = Scenario { length: 51_000_000, mode, ..takeover(6) };
    it.faults.iter_mut().for_each(|fault| fault.lasts = full);
    let outcome = run(&it, false).unwrap();
    assert!(keys_by_pass(&outcome) > 0 && outcome.breaches.is_empty(), "{:?}", outcome.breaches);
    assert!(outcome.took.iter().all(|took| took.is_some_and(|it| it < full)), "{:?}", outcome.took);
}

/// A generation that was spoiled is otherwise left to unicast, like a large title's last blocks.
#[test]
fn their_channels_bring_the_blocks_that_unicast_would() {
    let mut it = Scenario { length: 5_000_000, ..takeover(16) };
    let spoil =
        |edge| Fault { lasts: Duration::from_secs(4), ..from(8, Trouble::WrongRows(edge, 3)) };
    it.faults.extend((0..5).map(spoil));
    assert_eq!(held_up(it), 0);
}

#[test]
fn so_do_those_of_consoles_whose_edges_are_swamped() {
    let spoil =
        |edge| Fault { lasts: Duration::from_secs(4), ..from(8, Trouble::WrongRows(edge, 3)) };
    let faults = (0..5).map(spoil).chain([from(12, Trouble::SwampEdges(1.0))]).collect();
    assert_eq!(held_up(Scenario { length: 5_000_000, faults, ..calm() }), 0);
}

#[test]
fn a_console_joins_by_its_pass_while_its_swamped_edge_sheds_its_requests() {
    let sleep = |console| Fault {
        lasts: Duration::from_secs(25),
        ..from(12, Trouble::PauseDownload(console))
    };
    let faults = (0..CONSOLES).map(sleep).chain([from(20, Trouble::SwampEdges(1.0))]).collect();
    assert_eq!(held_up(Scenario { length: 7_000_000, faults, ..calm() }), 0);
}

#[test]
fn an_edge_that_stays_full_sends_its_members_to_others_at_no_cost_to_them() {
    let usual = run(&calm(), false).unwrap();
    for (seconds, moves) in [(4, false), (60, true)] {
        let lasts = Duration::from_secs(seconds);
        let faults = vec![Fault { lasts, ..from(15, Trouble::StrainEdge(0)) }];
        let outcome = run(&Scenario { faults, ..calm() }, false).unwrap();
        let reports = [&outcome, &usual].map(|it| it.stats[0].reports);
        assert_eq!(2 * reports[0] < reports[1], moves, "{reports:?} in {seconds} s");
        for (took, usual) in outcome.took.iter().flatten().zip(usual.took.iter().flatten()) {
            assert!(*took < usual.mul_f64(1.01), "{took:?} against {usual:?}");
        }
    }
}

/// All consoles are on the third of the edges that dies. The others are full, and answer 0.3 s late.
#[test]
fn an_orphan_asks_a_large_fleet_no_more_often_than_a_small_one() {
    let rates = [3, 24, 48].map(|edges| {
        let mode = Mode::Measured { until: Duration::from_secs(60) };
        let mut it = Scenario { length: 23_000_000, mode, ..Scenario::steady(edges, 12) };
        it.customers.iter_mut().for_each(|home| home.line.delay = Duration::from_millis(150));
        let lost = Vec::from_iter((0..edges).step_by(3));
        let full = (0..edges).filter(|edge| !lost.contains(edge));
        it.faults = full.map(|edge| from(0, Trouble::StrainEdge(edge))).collect();
        it.faults.push(from(30, Trouble::KillEdges(lost, Disk::Kept)));
        let outcome = run(&it, false).unwrap();
        assert_eq!(outcome.missed_a_key, [0; 0], "with {edges} edges");
        [Cause::KeyPass, Cause::EdgeProbe].map(|cause| {
            let sent = outcome.traffic[30..60].iter().filter_map(|it| it.up.get(&cause));
            sent.map(|count| count.packets).sum::<u64>() as f64 / 30.0 / 12.0
        })
    });
    println!("passes and probes a second: {rates:.2?}");
    let [[passes, probes], large @ ..] = rates;
    assert!(passes > 0.05, "{rates:.2?}");
    assert!(large.iter().all(|it| it[0] < 1.5 * passes && it[1] < 1.5 * probes), "{rates:.2?}");
}

/// Forty consoles fill the places of two edges, and twenty more lose the third at second 12.
fn full_fleet(before_death: &[Fault]) -> Scenario {
    let mode = Mode::Measured { until: Duration::from_secs(75) };
    let mut it = Scenario { length: 23_000_000, symmetric: true, mode, ..Scenario::steady(3, 60) };
    it.limits.connections = 20;
    it.faults = [before_death, &[from(12, Trouble::KillEdges(vec![0], Disk::Kept))]].concat();
    it
}

#[test]
fn they_queue_with_probes_alone_while_their_channels_bring_blocks() {
    let cut_off = from(7, Trouble::Partition { side: vec![0], one_way: false });
    for before_death in [&[][..], &[cut_off]] {
        let outcome = run(&full_fleet(before_death), false).unwrap();
        let sent = |cause| -> u64 {
            outcome.traffic[35..75]
                .iter()
                .filter_map(|it| it.up.get(&cause))
                .map(|it| it.packets)
                .sum()
        };
        let (handshakes, probes) = (sent(Cause::Handshake), sent(Cause::EdgeProbe));
        assert!(keys_by_pass(&outcome) > 50);
        // Each of the twenty may ask once in 2 s.
        assert!(handshakes == 0 && probes <= 400, "{handshakes} and {probes}");
    }
}

#[test]
fn they_return_to_their_channels_after_a_dip_has_opened_their_breakers() {
    let mode = Mode::Measured { until: Duration::from_secs(60) };
    let mut scenario = Scenario { symmetric: true, mode, ..takeover(10) };
    scenario.faults.extend((0..CONSOLES).map(|console| Fault {
        lasts: Duration::from_secs(4),
        ..from(30, Trouble::Line(console, Change::Rate { factor: 0.03 }))
    }));
    let intake = run(&scenario, false).unwrap().intake;
    let idle_seconds = |seconds: &Vec<Intake>| {
        25 - seconds.iter().skip(34).take(25).filter(|it| it.channel_bytes > 0).count()
    };
    let idle = Vec::from_iter(intake.iter().map(idle_seconds));
    // The next answer to a pass is at most an epoch away.
    assert!(idle.iter().all(|seconds| *seconds <= 11), "they were idle for {idle:?} s");
}

#[test]
fn a_dip_costs_holders_little_more_than_consoles_with_connections() {
    let slow_seconds = |fleet: Scenario| {
        let mode = Mode::Measured { until: Duration::from_secs(70) };
        let mut scenario = Scenario { symmetric: true, mode, ..fleet };
        scenario.faults.extend((0..CONSOLES).map(|console| Fault {
            lasts: Duration::from_secs(4),
            ..from(30, Trouble::Line(console, Change::Rate { factor: 0.03 }))
        }));
        longest_dip(&scenario, 25)
    };
    let [holders, connected] = [takeover(10), calm()].map(slow_seconds);
    // The next answer to a pass is at most an epoch away.
    assert!(holders <= connected + 10, "{holders} s, and {connected} s with connections");
}

/// Sixty homes, of which a third are on a relay, and edges that have places for `places` each.
fn with_relay(places: u64, until: u64, faults: Vec<Fault>) -> Scenario {
    let mode = Mode::Measured { until: Duration::from_secs(until) };
    let mut it = Scenario { length: 40_000_000, symmetric: true, mode, ..Scenario::steady(3, 60) };
    (it.limits.connections, it.relay_bps, it.faults) = (places, Some(400_000_000), faults);
    it.customers.iter_mut().step_by(3).for_each(|home| home.multicast = false);
    it
}

/// The most seconds in a row, from one on, in which any home had under half of its line.
fn longest_dip(scenario: &Scenario, from: usize) -> usize {
    let intake = run(scenario, false).unwrap().intake;
    let dip = |(seconds, home): (&Vec<Intake>, &tidecast_sim::Customer)| {
        let runs =
            seconds[from..seconds.len() - 1].split(|it| 16 * it.needed_bytes > home.rate_bps);
        runs.map(<[Intake]>::len).max().unwrap()
    };
    intake.iter().zip(&scenario.customers).map(dip).max().unwrap()
}

#[test]
fn homes_on_a_relay_go_on_when_their_edge_dies_in_a_full_fleet() {
    for (edge, second) in [(0, 20), (1, 23), (2, 27)] {
        let death = from(second, Trouble::KillEdges(vec![edge], Disk::Kept));
        let dip = longest_dip(&with_relay(21, 75, vec![death]), 20);
        assert!(dip < 3, "{dip} s without edge {edge}");
    }
}

#[test]
fn passes_outlast_a_restart_of_the_fleet_that_leaves_it_no_time_for_handshakes() {
    for seconds in [3, 20] {
        let lasts = Duration::from_secs(seconds);
        let mut faults =
            vec![Fault { lasts, ..from(20, Trouble::KillEdges(vec![0, 1, 2], Disk::Kept)) }];
        faults.extend((0..3).map(|edge| from(20, Trouble::StrainEdge(edge))));
        let dip = longest_dip(&with_relay(60, 70, faults), 30 + seconds as usize);
        assert!(dip < 2, "{dip} s, from 10 s after an outage of {seconds} s");
    }
}

#[test]
fn a_holder_that_finishes_is_counted_once() {
    let outcome = run(&Scenario { length: 7_000_000, ..takeover(6) }, false).unwrap();
    assert_eq!(outcome.counted, CONSOLES as u64);
}

#[test]
fn homes_that_block_udp_show_their_passes_through_tunnels() {
    for (edge, second) in [(0, 20), (1, 23), (2, 27)] {
        let wall = |home| from(0, Trouble::BlockUdp(home, Firewall::Outgoing));
        let death = from(second, Trouble::KillEdges(vec![edge], Disk::Kept));
        let faults = (0..CONSOLES).map(wall).chain([death]).collect();
        let mode = Mode::Measured { until: Duration::from_secs(75) };
        let mut it = Scenario { https: true, edges: 3, faults, mode, ..calm() };
        it.limits.connections = CONSOLES as u64 / 3;
        let outcome = run(&it, false).unwrap();
        assert_eq!(outcome.missed_a_key, [0; 0], "without edge {edge}");
        assert!(keys_by_pass(&outcome) >= 16, "without edge {edge}");
    }
}

#[test]
fn a_hash_list_of_many_pieces_comes_by_a_pass_while_the_dead_connection_lasts() {
    let mode = Mode::Measured { until: Duration::from_secs(60) };
    let [usual, orphans] = [calm(), takeover(3)].map(|fleet| {
        let mut it = Scenario { length: 45_000_000, mode, ..fleet };
        it.provider.fastest_line_bps = 20_000_000;
        it.customers.iter_mut().for_each(|customer| customer.rate_bps = 20_000_000);
        let took = run(&it, false).unwrap().took;
        took.into_iter().map(|took| took.unwrap_or(Duration::MAX)).max().unwrap()
    });
    assert!(orphans < usual + Duration::from_secs(5), "{orphans:?} against {usual:?}");
}

#[test]
fn members_of_swamped_edges_return_to_their_channels_after_a_dip() {
    let mode = Mode::Measured { until: Duration::from_secs(70) };
    let dip = |console| Fault {
        lasts: Duration::from_secs(4),
        ..from(30, Trouble::Line(console, Change::Rate { factor: 0.03 }))
    };
    let faults = (0..CONSOLES).map(dip).chain([from(20, Trouble::SwampEdges(1.0))]).collect();
    let dip = longest_dip(&Scenario { symmetric: true, mode, faults, ..calm() }, 50);
    assert!(dip < 2, "{dip} s, from 16 s after the dip");
}

#[test]
fn homes_on_unicast_leave_a_swamped_edge_about_as_soon_as_a_dead_one() {
    let last = |trouble| {
        let mode = Mode::Measured { until: Duration::from_secs(80) };
        let faults = vec![from(10, trouble)];
        let mut it = Scenario { length: 5_000_000, edges: 3, mode, faults, ..calm() };
        it.customers.iter_mut().for_each(|home| home.multicast = false);
        let took = run(&it, false).unwrap().took;
        took.into_iter().map(|took| took.unwrap_or(Duration::MAX)).max().unwrap()
    };
    let dead = last(Trouble::KillEdges(vec![0], Disk::Kept));
    for share in [0.5, 1.0] {
        let swamped = last(Trouble::SwampEdge(0, share));
        assert!(swamped < dead + Duration::from_secs(5), "{swamped:?} against {dead:?}");
    }
}
