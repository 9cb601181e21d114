//! What homes make of an outage of the whole fleet.

use std::time::Duration;

use tidecast_sim::{Cause, Disk, Fault, Mode, Outcome, Scenario, Trouble, run};

/// The most blocks that one of six wired homes took by unicast, as seconds of its line.
fn seconds_by_unicast(seed: u64, outage: u64) -> f64 {
    const LINE_BPS: u64 = 8_000_000;
    let mode = Mode::Measured { until: Duration::from_secs(45 + outage) };
    let mut it = Scenario { seed, length: 100_000_000, mode, ..Scenario::steady(3, 6) };
    (it.provider.slowest_line_bps, it.provider.fastest_line_bps) = (5_000_000, 40_000_000);
    (it.provider.backbone_bps, it.provider.narrowest_link_bps) = (1_000_000_000, 1_000_000_000);
    it.customers.iter_mut().for_each(|customer| customer.rate_bps = LINE_BPS);
    let (at, lasts) = (Duration::from_secs(15), Duration::from_secs(outage));
    it.faults = vec![Fault { at, lasts, trouble: Trouble::KillEdges(vec![0, 1, 2], Disk::Kept) }];
    let most = run(&it, false).unwrap().blocks_sent.into_iter().max().unwrap();
    8.0 * most as f64 / LINE_BPS as f64
}

#[test]
fn a_wired_home_does_not_take_it_for_bad_wifi() {
    for (seed, outage) in [(1, 14), (3, 30), (4, 45)] {
        // Unicast stands in for about 2 s, while the channels start again.
        let seconds = seconds_by_unicast(seed, outage);
        assert!(seconds < 3.0, "{seconds:.1} s after an outage of {outage} s");
    }
}

const ONSET: usize = 15;
const HOMES: usize = 12;

/// Three edges, with a third of their homes on a relay, or else a sixth on the edges' own unicast.
fn mixed_homes(has_relay: bool, (seconds, trouble): (usize, Trouble)) -> Scenario {
    let mode = Mode::Measured { until: Duration::from_secs((ONSET + seconds + 15) as u64) };
    let mut it = Scenario { length: 30_000_000, mode, ..Scenario::steady(3, HOMES as u64) };
    (it.relay_bps, it.symmetric) = (has_relay.then_some(200_000_000), true);
    let without_multicast = if has_relay { HOMES / 3 } else { HOMES / 6 };
    it.customers[..without_multicast].iter_mut().for_each(|home| home.multicast = false);
    let [at, lasts] = [ONSET, seconds].map(|it| Duration::from_secs(it as u64));
    Scenario { faults: vec![Fault { at, lasts, trouble }], ..it }
}

fn no_majority(seconds: usize) -> [Fault; 2] {
    let [at, lasts] = [ONSET, seconds].map(|it| Duration::from_secs(it as u64));
    [0, 1].map(|edge| Fault {
        at,
        lasts,
        trouble: Trouble::Partition { side: vec![edge], one_way: false },
    })
}

fn handshake_packets(outcome: &Outcome) -> u64 {
    let sent = outcome.traffic[ONSET..].iter().filter_map(|it| it.up.get(&Cause::Handshake));
    sent.map(|count| count.packets).sum()
}

/// The most seconds after `end` before a home takes in nine tenths of its earlier rate, over the next three.
fn seconds_until_back(outcome: &Outcome, end: usize) -> usize {
    let back = |seconds: &Vec<tidecast_sim::Intake>| {
        let bytes = |from: usize, count| -> u64 {
            seconds.iter().skip(from).take(count).map(|it| it.needed_bytes).sum()
        };
        let usual = bytes(ONSET - 6, 6) / 2;
        (0..12).find(|late| bytes(end + late, 3) >= usual * 9 / 10).unwrap_or(usize::MAX)
    };
    outcome.intake.iter().map(back).max().unwrap()
}

#[test]
fn a_pause_of_every_edge_costs_no_handshake() {
    for has_relay in [false, true] {
        let pause = (4, Trouble::FreezeEdges(vec![0, 1, 2]));
        let outcome = run(&mixed_homes(has_relay, pause), false).unwrap();
        let back = seconds_until_back(&outcome, ONSET + 4);
        assert!(back <= 5, "back after {back} s");
        // Members shake hands with a relay, which stands in for their channels.
        let refusals: u64 = outcome.stats.iter().map(|edge| edge.refusals).sum();
        assert!(has_relay || (handshake_packets(&outcome), refusals) == (0, 0));
    }
}

#[test]
fn a_minute_with_no_majority_costs_no_handshake_and_serves_nothing() {
    let mut scenario = mixed_homes(false, (60, Trouble::LoseHeartbeats(0.0)));
    scenario.faults = no_majority(60).into();
    let outcome = run(&scenario, false).unwrap();
    let (packets, back) = (handshake_packets(&outcome), seconds_until_back(&outcome, ONSET + 60));
    assert!(packets == 0 && back <= 10, "{packets} packets, and back after {back} s");
    let outage = ONSET + 5..ONSET + 60;
    assert!(outcome.traffic[outage.clone()].iter().all(|second| second.delivered == 0));
    let sent: u64 = outcome.traffic[outage.clone()].iter().map(|it| it.upstream_packets()).sum();
    assert!(sent <= 3 * (outage.len() * HOMES) as u64 / 2, "they sent {sent} packets");
}

#[test]
fn homes_whose_edge_is_cut_off_alone_move_to_another() {
    let cut = (30, Trouble::Partition { side: vec![0], one_way: false });
    let mut scenario = mixed_homes(false, cut);
    scenario.customers.iter_mut().for_each(|home| home.multicast = false);
    let back = seconds_until_back(&run(&scenario, false).unwrap(), ONSET);
    assert!(back <= 5, "back after {back} s");
}

#[test]
fn newcomers_to_a_fleet_with_no_majority_shake_hands_once_and_then_wait_with_probes() {
    let mut scenario = mixed_homes(false, (30, Trouble::LoseHeartbeats(0.0)));
    scenario.faults = no_majority(30).into();
    scenario.customers.iter_mut().for_each(|home| home.arrives = Duration::from_secs(20));
    let outcome = run(&scenario, false).unwrap();
    assert!(outcome.traffic[22..45].iter().all(|it| !it.up.contains_key(&Cause::Handshake)));
    assert!(outcome.longest_silence < Duration::from_secs(4), "{:?}", outcome.longest_silence);
}
