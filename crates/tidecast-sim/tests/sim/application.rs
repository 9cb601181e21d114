//! What an application asks of its download: ranges first, and a new token.

use std::time::Duration;

use tidecast_sim::{Breach, Disk, Fault, Outcome, Sabotage, Scenario, Trouble, run};

fn fault(at: u64, lasts: u64, trouble: Trouble) -> Fault {
    Fault { at: Duration::from_secs(at), lasts: Duration::from_secs(lasts), trouble }
}

/// One console that takes 100 s, with tokens that last 70 s.
fn with_tokens(faults: Vec<Fault>) -> Scenario {
    let token_life = Some(Duration::from_secs(70));
    Scenario { token_life, faults, length: 24 << 20, ..Scenario::steady(3, 1) }
}

fn seconds(outcome: &Outcome) -> f64 {
    outcome.took[0].unwrap().as_secs_f64()
}

#[test]
fn a_wanted_range_comes_long_before_the_rest_even_as_edges_die() {
    let calm = Scenario { length: 24 << 20, ..Scenario::steady(3, 1) };
    let usual = seconds(&run(&calm, false).unwrap());
    for dead in [vec![], vec![0], vec![1], vec![2]] {
        // The line needs a second for these bytes.
        let want = fault(10, 60, Trouble::Want(0, 20_000_000..20_250_000));
        let faults = vec![want, fault(10, 60, Trouble::KillEdges(dead.clone(), Disk::Kept))];
        let outcome = run(&Scenario { faults, ..calm.clone() }, false).unwrap();
        let most = Duration::from_secs(if dead.is_empty() { 4 } else { 9 });
        assert!(outcome.wants[0] < most, "{:?} with {dead:?} dead", outcome.wants);
        assert!(seconds(&outcome) < 1.06 * usual, "{} s against {usual}", seconds(&outcome));
    }
}

#[test]
fn a_range_that_is_wanted_during_the_first_climb_does_not_wait_for_its_end() {
    for cap_bps in [1_000_000, u64::MAX] {
        // Half of the slowest line needs 0.6 s for these two blocks.
        let want =
            Fault { at: Duration::from_millis(1800), ..fault(0, 60, Trouble::Want(0, 0..32_768)) };
        let faults = vec![want, fault(0, 60, Trouble::CapDownload(0, cap_bps))];
        let outcome = run(&Scenario { faults, ..Scenario::steady(3, 1) }, false).unwrap();
        assert!(outcome.intake[0][1].channel_bytes > 0, "it had not joined");
        assert!(
            outcome.wants[0] < Duration::from_millis(1500),
            "{:?} under {cap_bps}",
            outcome.wants
        );
    }
}

#[test]
fn a_range_that_is_wanted_from_the_start_keeps_a_console_off_its_channel_only_briefly() {
    let play = |port_bps| {
        let faults = vec![fault(0, 600, Trouble::Want(0, 0..2 << 20))];
        let mut it = Scenario { length: 24 << 20, port_bps, faults, ..Scenario::steady(1, 1) };
        it.customers[0].rate_bps = it.provider.fastest_line_bps;
        run(&it, false).unwrap()
    };
    // The whole line needs 4.5 s for that range.
    let wants = play(None).wants;
    assert!(wants[0] < Duration::from_secs(6), "{wants:?}");
    // The first port has less than the slowest line's rate, and the second a third of this line's.
    for (port_bps, latest) in [(600_000, 1), (1_500_000, 8)] {
        let seconds = &play(Some(port_bps)).intake[0];
        let joined = seconds.iter().position(|second| second.channel_bytes > 0).unwrap();
        assert!(joined <= latest, "it joined in second {joined}, with a port of {port_bps}");
    }
}

#[test]
fn a_token_that_is_renewed_in_time_costs_nothing() {
    let renewed = run(&with_tokens(Vec::new()), false).unwrap();
    let endless = run(&Scenario { token_life: None, ..with_tokens(Vec::new()) }, false).unwrap();
    assert!(renewed.renewals > 0 && endless.renewals == 0);
    assert!(seconds(&renewed) < 1.01 * seconds(&endless));
}

#[test]
fn a_token_that_comes_late_costs_only_the_wait() {
    let usual = seconds(&run(&with_tokens(Vec::new()), false).unwrap());
    let late = run(&with_tokens(vec![fault(2, 89, Trouble::WithholdToken(0))]), false).unwrap();
    assert!((usual + 5.0..usual + 25.0).contains(&seconds(&late)), "{}", seconds(&late));
}

#[test]
fn a_damaged_renewal_does_not_end_a_download_whose_token_is_good() {
    let faults =
        vec![fault(5, 40, Trouble::WithholdToken(0)), fault(6, 1, Trouble::DamageToken(0))];
    let usual = seconds(&run(&with_tokens(Vec::new()), false).unwrap());
    assert!(seconds(&run(&with_tokens(faults), false).unwrap()) < 1.03 * usual);
}

#[test]
fn an_edge_that_serves_an_expired_token_is_caught() {
    let mut scenario = with_tokens(vec![fault(2, 200, Trouble::WithholdToken(0))]);
    assert_eq!(run(&scenario, false).unwrap().took, [None]);
    scenario.sabotage = Some(Sabotage::IgnoreExpiry);
    assert!(matches!(run(&scenario, false), Err(Breach::LateLockout { console: 0, .. })));
}
