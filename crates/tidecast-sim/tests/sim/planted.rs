//! Plants a breach of each promise in a run that otherwise passes, and sees it caught.

use std::time::Duration;

use tidecast_fabric::Change;
use tidecast_sim::{Breach, Fault, Sabotage, Scenario, Trouble, compare, run};

/// Six like consoles that take half a minute, one of them revoked, on a lone edge
/// with room for five, and for four on channels.
fn scenario() -> Scenario {
    let mut scenario = Scenario::steady(1, 6);
    (scenario.limits.connections, scenario.limits.members) = (5, 4);
    let fault =
        |trouble| Fault { at: Duration::from_secs(5), lasts: Duration::from_secs(1), trouble };
    scenario.faults = vec![fault(Trouble::Revoke(0))];
    scenario
}

fn caught(sabotage: Sabotage) -> Breach {
    run(&Scenario { sabotage: Some(sabotage), ..scenario() }, false).unwrap_err()
}

#[test]
fn with_nothing_planted_all_but_the_revoked_console_complete() {
    let outcome = run(&scenario(), false).unwrap();
    assert!(outcome.took[0].is_none() && outcome.took[1..].iter().all(Option::is_some));
    assert!(outcome.stats[0].joins_refused > 0);
}

#[test]
fn a_wrong_byte() {
    assert!(matches!(caught(Sabotage::WrongByte), Breach::WrongBytes { .. }));
}

#[test]
fn a_reused_nonce() {
    assert!(matches!(caught(Sabotage::ReuseNonce), Breach::ReusedNonce { .. }));
}

#[test]
fn a_wrong_row_that_passes_as_authentic() {
    assert!(matches!(caught(Sabotage::WrongRow), Breach::WrongRow { .. }));
}

#[test]
fn a_packet_from_rotten_precoded_data() {
    assert!(matches!(caught(Sabotage::UncheckedRot), Breach::WrongSymbol { .. }));
}

#[test]
fn a_silent_stall() {
    assert!(matches!(caught(Sabotage::IgnoreConsoles), Breach::Silence { .. }));
}

#[test]
fn endless_refusals() {
    assert!(matches!(caught(Sabotage::NeverFill), Breach::Incomplete { .. }));
}

#[test]
fn a_key_for_a_revoked_console() {
    let breach = caught(Sabotage::ForgetRevocations);
    assert!(matches!(breach, Breach::KeyAfterRevocation { console: 0, .. }));
}

#[test]
fn a_key_for_a_console_that_left() {
    assert!(matches!(caught(Sabotage::ForgetLeaves), Breach::KeyAfterLeaving { .. }));
}

#[test]
fn a_member_too_many() {
    assert!(matches!(caught(Sabotage::IgnoreLimits), Breach::OverLimit { .. }));
}

#[test]
fn a_connection_that_is_never_forgotten() {
    let scenario =
        Scenario { sabotage: Some(Sabotage::ForgetDisconnects), ..Scenario::steady(1, 2) };
    assert_eq!(run(&scenario, false), Err(Breach::Leftover { what: "connections" }));
}

#[test]
fn a_crowd_that_is_slowed() {
    let calm = Scenario::steady(1, 2);
    let (at, lasts) = (Duration::from_secs(5), Duration::from_secs(15));
    let faults = vec![Fault { at, lasts, trouble: Trouble::Backbone(Change::Cut) }];
    let slowed = Scenario { faults, ..calm.clone() };
    assert!(matches!(compare(&calm, &slowed, false), Err(Breach::HostileCost { .. })));
}
