//! Links and lines that are slower than the trials draw. On those that are too slow to be live, no
//! edge need be heard, but the application must be told so.

use std::time::Duration;

use tidecast_fabric::Change;
use tidecast_sim::{Breach, Cause, Fault, Mode, Scenario, Trouble, in_parallel, run};

/// Of the first 60 seeds of `collapse`. Their links keep 12 to 48 kbit/s, and at least 1 kbit/s for each console.
const SEEDS: [u64; 11] = [13, 24, 28, 31, 35, 43, 45, 50, 52, 57, 58];

/// Full packets queue for seconds ahead of the refusals.
#[test]
fn applications_are_told_when_a_link_under_60_kbits_silences_their_edges() {
    let play = |&seed: &u64| run(&Scenario::collapse_with_floor(seed, 0), false).unwrap().breaches;
    let mut breaches = in_parallel(&SEEDS, 2, play).concat();
    // A run ends before its downloads do.
    breaches.retain(|breach| !matches!(breach, Breach::Incomplete { .. }));
    assert!(!breaches.is_empty(), "no console was silent, so the trial needs no floor");
    assert!(breaches.iter().all(|breach| matches!(breach, Breach::Silence { .. })), "{breaches:?}");
}

/// The longest time with no word from an edge, in a run that left no application untold.
fn explained_silence(scenario: &Scenario) -> Duration {
    let outcome = run(scenario, false).unwrap();
    assert_eq!(outcome.breaches.iter().find(|it| matches!(it, Breach::Untold { .. })), None);
    outcome.longest_silence
}

fn longest_silence(scenario: Scenario) -> Duration {
    let mode = Mode::Measured { until: Duration::from_secs(35) };
    explained_silence(&Scenario { mode, symmetric: true, ..scenario })
}

fn silences_of_a_few(left_bps: f64) -> [Duration; 5] {
    [0, 1, 2, 3, 4].map(|seed| silence_of_a_few(left_bps, seed))
}

/// The longest silence of five consoles on unicast, which are too few to show a jam.
fn silence_of_a_few(left_bps: f64, seed: u64) -> Duration {
    let mode = Mode::Measured { until: Duration::from_secs(210) };
    let mut scenario =
        Scenario { seed, length: 40 << 20, mode, symmetric: true, ..Scenario::steady(3, 5) };
    scenario.customers.iter_mut().for_each(|customer| customer.multicast = false);
    let factor = left_bps / scenario.provider.backbone_bps as f64;
    let [at, lasts] = [6, 300].map(Duration::from_secs);
    let trouble = Trouble::Backbone(Change::Rate { factor });
    scenario.faults.push(Fault { at, lasts, trouble });
    explained_silence(&scenario)
}

#[test]
fn a_few_consoles_are_answered_through_their_own_flood_of_unicast() {
    let silences = silences_of_a_few(200e3);
    assert!(silences.iter().all(|it| *it < Duration::from_secs(10)), "{silences:?}");
}

/// A known issue, on about one seed in 1,000.
#[test]
#[should_panic(expected = "heard nothing")]
fn a_few_consoles_that_share_200_kbits_are_always_answered() {
    for seed in (1168..4000).chain(10..1168) {
        let silence = silence_of_a_few(200e3, seed);
        assert!(silence < Duration::from_secs(10), "seed {seed} heard nothing for {silence:?}");
    }
}

/// Their data keeps 3 s of queue full, and drops nearly all the answers.
#[test]
fn a_few_consoles_that_share_60_kbits_tell_their_applications() {
    let silences = silences_of_a_few(60e3);
    assert!(silences.iter().any(|it| *it > Duration::from_secs(10)), "{silences:?}");
}

/// The crowd's own probes and complaints leave no room for the refusals.
#[test]
fn consoles_with_under_1_kbit_each_tell_their_applications() {
    let mut scenario = Scenario::steady(3, 300);
    let factor = 300.0 * 250.0 / scenario.provider.backbone_bps as f64;
    let [at, lasts] = [10, 25].map(Duration::from_secs);
    scenario.customers.iter_mut().for_each(|customer| customer.arrives /= 4);
    scenario.faults.push(Fault { at, lasts, trouble: Trouble::Backbone(Change::Rate { factor }) });
    assert!(longest_silence(scenario) > Duration::from_secs(10));
}

/// Repeats of the first packet fill the uplink, which is a tenth as fast as the line,
/// for longer than an edge waits for a hello.
#[test]
fn a_newcomer_with_an_uplink_of_4_kbits_tells_its_application() {
    let silence = |rate_bps| {
        let mut scenario = Scenario::steady(3, 1);
        scenario.customers[0].rate_bps = rate_bps;
        longest_silence(scenario)
    };
    assert!(silence(150_000) < Duration::from_secs(10));
    assert!(silence(40_000) > Duration::from_secs(30));
}

/// The first half is promise 5. The second is a known issue.
#[test]
fn members_below_a_jam_keep_their_places_and_keys_but_still_use_little_of_the_link() {
    let mode = Mode::Measured { until: Duration::from_secs(75) };
    let mut scenario =
        Scenario { length: 40 << 20, mode, symmetric: true, ..Scenario::steady(3, 30) };
    let (left_bps, [at, lasts]) = (300_000, [10, 40].map(Duration::from_secs));
    let factor = left_bps as f64 / scenario.provider.backbone_bps as f64;
    scenario.faults.push(Fault { at, lasts, trouble: Trouble::Backbone(Change::Rate { factor }) });
    let outcome = run(&scenario, false).unwrap();
    assert!(outcome.missed_a_key.is_empty() && outcome.longest_silence < Duration::from_secs(10));
    assert!(outcome.traffic[10..].iter().all(|second| !second.up.contains_key(&Cause::Handshake)));
    assert!(outcome.stats.iter().all(|stats| stats.joins_refused == 0));
    for seconds in &outcome.intake {
        assert!(seconds[73].channel_bytes > 0);
        let bytes: u64 = seconds[20..50].iter().map(|second| second.needed_bytes).sum();
        assert!(8 * bytes / 30 < left_bps / 2, "{bytes}");
    }
}
