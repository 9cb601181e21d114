//! Lossy lines beside a clean one.

use tidecast_sim::{Outcome, Scenario, run};

const LENGTH: u64 = 40 << 20;

/// Console 0 is clean, and the three others lose this share.
fn beside(loss: f64, forged_share: f64) -> Outcome {
    let mut scenario = Scenario { length: LENGTH, forged_share, ..Scenario::steady(3, 4) };
    scenario.customers.iter_mut().for_each(|customer| customer.rate_bps = 4_000_000);
    scenario.customers[1..].iter_mut().for_each(|customer| customer.line.loss = loss);
    run(&scenario, false).unwrap()
}

fn unicast_share_of_the_lossy(outcome: &Outcome) -> f64 {
    let bytes: u64 = outcome.lines[1..].iter().map(|line| line.unicast_bytes).sum();
    bytes as f64 / (3 * LENGTH) as f64
}

#[test]
fn lossy_lines_are_mended_by_multicast_and_a_clean_line_does_not_wait_for_them() {
    let (calm, lossy) = (beside(0.0, 0.0), beside(0.03, 0.0));
    let unicast = unicast_share_of_the_lossy(&lossy);
    assert!(unicast < 0.01, "{unicast}");
    let slowdown = lossy.took[0].unwrap().div_duration_f64(calm.took[0].unwrap());
    assert!(slowdown < 1.02, "{slowdown}");
}

#[test]
fn a_forger_gets_little_more_from_a_lossy_line_than_its_losses() {
    let unicast = unicast_share_of_the_lossy(&beside(0.03, 0.01));
    assert!(unicast < 0.1, "{unicast}");
}
