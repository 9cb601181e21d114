//! What homes make of an outage of the whole fleet.

use std::time::Duration;

use tidecast_sim::{Disk, Fault, Mode, Scenario, Trouble, run};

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
