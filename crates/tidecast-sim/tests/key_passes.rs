//! A dead edge's members, while the other edges have no time for their handshakes.

use std::time::Duration;

use tidecast_sim::{Breach, Disk, Fault, Outcome, Sabotage, Scenario, Trouble, run};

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
