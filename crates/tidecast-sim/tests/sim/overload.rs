//! A fleet that is offered 2, 5 and 10 times what it can take, and one that is cut off.

use std::ops::Range;
use std::time::Duration;

use tidecast_fabric::Change;
use tidecast_sim::{Cause, Fault, Mode, Outcome, Scenario, Second, Trouble, in_parallel, run};

const TIMES: [u64; 3] = [2, 5, 10];
const LINE_BPS: u64 = 400_000;
/// A fleet must be back to normal this many seconds after an overload.
const RECOVERY: usize = 30;

/// Consoles on slow lines, which arrive within 10 s and take about `seconds` each.
fn crowd(edges: usize, consoles: u64, seconds: u64) -> Scenario {
    let mut scenario = Scenario::steady(edges, consoles);
    (scenario.symmetric, scenario.length) = (true, seconds * LINE_BPS / 9);
    (scenario.provider.slowest_line_bps, scenario.provider.fastest_line_bps) = (LINE_BPS, LINE_BPS);
    for (nth, customer) in (0..).zip(&mut scenario.customers) {
        customer.arrives = Duration::from_millis(1000 + 10_000 * nth / consoles);
        customer.rate_bps = LINE_BPS;
    }
    scenario
}

fn during(seconds: &Range<usize>, trouble: Trouble) -> Vec<Fault> {
    let [at, lasts] = [seconds.start, seconds.len()].map(|s| Duration::from_secs(s as u64));
    vec![Fault { at, lasts, trouble }]
}

fn mean(outcome: &Outcome, seconds: &Range<usize>, of: fn(&Second) -> u64) -> f64 {
    outcome.traffic[seconds.clone()].iter().map(of).sum::<u64>() as f64 / seconds.len() as f64
}

fn goodput(outcome: &Outcome, seconds: &Range<usize>) -> f64 {
    mean(outcome, seconds, |second| second.delivered)
}

fn upstream(outcome: &Outcome, seconds: &Range<usize>) -> f64 {
    mean(outcome, seconds, Second::upstream_packets)
}

fn handshakes(outcome: &Outcome, seconds: &Range<usize>) -> f64 {
    mean(outcome, seconds, |second| second.up.get(&Cause::Handshake).map_or(0, |up| up.packets))
}

#[test]
fn members_keep_their_speed_while_the_edges_hear_only_a_part_of_them() {
    let (calm, choked) = (crowd(2, 120, 130), 20..60);
    let after = choked.end + RECOVERY..choked.end + RECOVERY + 20;
    let usual = run(&calm, false).unwrap();
    for times in TIMES {
        let port = (upstream(&usual, &choked) / 2.0 / times as f64).max(1.0) as u32;
        let faults = during(&choked, Trouble::ThrottleEdges(port));
        let outcome = run(&Scenario { faults, ..calm.clone() }, false).unwrap();
        let share = |of: fn(&Outcome, &Range<usize>) -> f64, seconds| {
            of(&outcome, seconds) / of(&usual, seconds)
        };
        let (load, late_load) = (share(upstream, &choked), share(upstream, &after));
        let (speed, late_speed) = (share(goodput, &choked), share(goodput, &after));
        let figures = format!(
            "{times} times: goodput {speed:.3}, then {late_speed:.3}; load {load:.2}, then {late_load:.2}"
        );
        println!("{figures}");
        assert!(speed > 0.9 && late_speed > 0.95, "{figures}");
        assert!(load < 1.75 && late_load < 1.1, "{figures}");
        assert_eq!(handshakes(&outcome, &after), 0.0, "{figures}");
    }
}

/// A run fails if any console is silent for 10 s. Those without multicast have only the edges' word.
#[test]
fn swamped_edges_keep_every_console_told_and_draw_fewer_packets() {
    let (mut calm, swamped) = (crowd(2, 60, 80), 20..60);
    calm.customers.iter_mut().step_by(10).for_each(|customer| customer.multicast = false);
    let usual = run(&calm, false).unwrap();
    for share in [0.3, 0.6, 0.9] {
        let faults = during(&swamped, Trouble::SwampEdges(share));
        let outcome = run(&Scenario { faults, ..calm.clone() }, false).unwrap();
        let load = upstream(&outcome, &swamped) / upstream(&usual, &swamped);
        let speed = goodput(&outcome, &swamped) / goodput(&usual, &swamped);
        let silence = outcome.longest_silence;
        let figures = format!("{share} shed: goodput {speed:.3}, load {load:.2}, {silence:?}");
        println!("{figures}");
        assert!(speed > 0.7 && load < 1.0 && silence < Duration::from_secs(8), "{figures}");
    }
}

/// Its members are seldom told to hold off.
#[test]
fn swamped_edges_keep_a_crowd_told_and_on_its_channels() {
    let (mut calm, swamped) = (Scenario { is_crowd: true, ..crowd(2, 20, 70) }, 20..55);
    calm.customers.iter_mut().step_by(10).for_each(|customer| customer.multicast = false);
    let usual = run(&calm, false).unwrap();
    for share in [0.6, 0.9] {
        let faults = during(&swamped, Trouble::SwampEdges(share));
        let outcome = run(&Scenario { faults, ..calm.clone() }, false).unwrap();
        let speed = goodput(&outcome, &swamped) / goodput(&usual, &swamped);
        let figures = format!("{share} shed: goodput {speed:.3}, {:?}", outcome.longest_silence);
        assert!(speed > 0.7 && outcome.longest_silence < Duration::from_secs(8), "{figures}");
    }
}

#[test]
fn a_full_fleet_stays_busy_and_those_who_wait_cost_it_little() {
    let (places, seconds) = (16, 40);
    let limited = |consoles| {
        let mut scenario = crowd(2, consoles, seconds);
        scenario.limits.connections = places / 2;
        scenario
    };
    let alone = run(&crowd(2, 1, seconds), false).unwrap().took[0].unwrap();
    let length = limited(1).length as f64;
    let capacity = places as f64 * length / alone.as_secs_f64();
    for times in TIMES {
        // The overload ends when the last of the crowd has a place, if all goes well.
        let end = 11 + (alone.as_secs_f64() * (times - 1) as f64 / 0.9) as usize;
        let mut scenario = limited(times * places);
        let mut latecomer = scenario.customers[0].clone();
        latecomer.arrives = Duration::from_secs((end + RECOVERY) as u64) + alone / 2;
        // It must match both itself on an idle fleet and the first console, since a fault that
        // depends on when a console starts would slow it on the idle fleet too.
        let unhindered = Scenario { customers: vec![latecomer.clone()], ..limited(1) };
        let unhindered = run(&unhindered, false).unwrap().took[0].unwrap();
        scenario.customers.push(latecomer);
        let outcome = run(&scenario, false).unwrap();
        let speed = goodput(&outcome, &(11..end)) / capacity;
        let asking = mean(&outcome, &(15..35), |second| {
            let causes = [Cause::Handshake, Cause::EdgeProbe];
            causes.iter().filter_map(|cause| second.up.get(cause)).map(|up| up.packets).sum()
        });
        let load = asking / ((times - 1) * places) as f64;
        let late = outcome.took.last().unwrap().unwrap().div_duration_f64(unhindered.min(alone));
        let figures =
            format!("{times} times: goodput {speed:.3}, {load:.2} packets each, then {late:.3}");
        println!("{figures}");
        assert!(speed > 0.9 && load < 0.7 && late < 1.05, "{figures}");
    }
}

#[test]
fn a_crowd_on_a_narrow_link_comes_back_from_a_cut_without_handshakes_or_loss() {
    let (mut scenario, cut) = (crowd(2, 200, 100), 30..45);
    (scenario.provider.backbone_bps, scenario.provider.narrowest_link_bps) = (3_000_000, 3_000_000);
    for (nth, customer) in (0..).zip(&mut scenario.customers) {
        customer.arrives = Duration::from_millis(1000 + 100 * nth);
    }
    let usual = run(&scenario, false).unwrap();
    scenario.faults = during(&cut, Trouble::Backbone(Change::Cut));
    let outcome = run(&scenario, false).unwrap();
    let (recovery, after) = (cut.end + 1..cut.end + RECOVERY, 65..85);
    let dropped = mean(&outcome, &recovery, |second| second.dropped);
    let speed = goodput(&outcome, &after) / goodput(&usual, &after);
    let handshakes = handshakes(&outcome, &recovery);
    let figures = format!("{dropped:.1} dropped and {handshakes:.1} a second, then {speed:.3}");
    println!("{figures}");
    assert!(dropped < 5.0 && handshakes < 2.0 && speed > 0.85, "{figures}");
}

/// A tenth of `outage-recovery.toml`, which allows each console 2.5 packets in the worst second.
#[test]
fn a_crowd_sends_no_burst_when_its_link_returns() {
    const CONSOLES: u64 = 300;
    // The link returns as keys end, as passes begin to be shown, and in their midst.
    let peaks = in_parallel(&[27, 31, 33], 3, |&start| {
        let (mut scenario, cut) = (crowd(6, CONSOLES, 230), start..start + 15);
        let provider = &mut scenario.provider;
        (provider.backbone_bps, provider.narrowest_link_bps) = (2_600_000, 2_600_000);
        (provider.slowest_line_bps, provider.fastest_line_bps) = (500_000, 700_000);
        for (nth, customer) in (0..).zip(&mut scenario.customers) {
            customer.arrives =
                Duration::from_millis(1000 + 1000 * (start as u64 - 10) * nth / CONSOLES);
            (customer.rate_bps, customer.line.loss) = (500_000 + nth * 373 % 200 * 1000, 0.0005);
        }
        scenario.faults = during(&cut, Trouble::Backbone(Change::Cut));
        scenario.mode = Mode::Measured { until: Duration::from_secs(cut.end as u64 + 12) };
        let outcome = run(&scenario, false).unwrap();
        let speed = goodput(&outcome, &(cut.end + 7..cut.end + 12))
            / goodput(&outcome, &(start - 5..start));
        assert!(speed > 0.8, "{speed} of the speed after a cut at {start} s");
        let peak = outcome.traffic[cut.end..].iter().map(Second::upstream_packets).max();
        peak.unwrap() as f64 / CONSOLES as f64
    });
    println!("{peaks:.2?}");
    assert!(peaks.iter().all(|peak| *peak < 2.25), "{peaks:.2?}");
}

/// A known issue. A starved fleet leaves consoles queued, and a probe that no edge hears gets no refusal.
#[test]
#[should_panic(expected = "throttled: Silence")]
fn consoles_that_queue_are_answered_while_the_edges_hear_only_a_part_of_them() {
    let mut full = crowd(2, 120, 70);
    full.limits.connections = 40;
    run(&full, false).expect("only full");
    let faults = during(&(20..60), Trouble::ThrottleEdges(12));
    for seed in 0..8 {
        run(&Scenario { seed, faults: faults.clone(), ..full.clone() }, false).expect("throttled");
    }
}
