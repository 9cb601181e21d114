//! What the death of edges costs the consoles that are downloading.

use std::time::Duration;

use tidecast_sim::{Disk, Fault, Scenario, Trouble, run};

/// One of the pairs is the only channel's sender and standby, and some consoles are connected to
/// those two. No edge can tell such a console of the third edge in time.
#[test]
fn the_death_of_any_two_edges_costs_no_console_much_more_than_a_second() {
    let mut calm = Scenario { channels: Some(1), ..Scenario::steady(5, 8) };
    let line_bps = calm.customers[0].rate_bps;
    (calm.provider.slowest_line_bps, calm.provider.fastest_line_bps) = (line_bps, line_bps);
    let undisturbed = run(&calm, false).unwrap().took;
    let mut takeovers = 0;
    for pair in (0..5).flat_map(|one| (0..one).map(move |other| vec![one, other])) {
        let (at, lasts) = (Duration::from_secs(12), Duration::from_secs(60));
        let faults =
            vec![Fault { at, lasts, trouble: Trouble::KillEdges(pair.clone(), Disk::Kept) }];
        let outcome = run(&Scenario { faults, ..calm.clone() }, false).unwrap();
        takeovers += outcome.stats.iter().map(|stats| stats.takeovers).sum::<u64>();
        for (took, usual) in outcome.took.iter().zip(&undisturbed) {
            let delay = took.unwrap().saturating_sub(usual.unwrap());
            assert!(delay < Duration::from_millis(1500), "{delay:?} when {pair:?} died");
        }
    }
    assert_eq!(takeovers, 4);
}
