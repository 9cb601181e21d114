//! Homes whose paths misbehave. Each fault here was first measured on the real programs.

use tidecast_sim::Entry;
use tidecast_sim::bench::{Download, Size, play};

fn download(case: &str) -> Download {
    play(&case.parse().unwrap(), Size::USUAL, 1, false).downloads.remove(0)
}

/// The same line with nothing wrong must be quick, or the test would show nothing of the fault.
fn assert_quick(fault: &str, line: &str, most: f64) {
    let control = download(line);
    assert!(control.line_stretch < 1.3, "the control is slow: {control:?}");
    let download = download(&format!("{fault}+{line}"));
    assert!(download.line_stretch < most, "slower than its path allows: {download:?}");
}

#[test]
fn unicast_fills_a_line_that_reorders() {
    assert_quick("reordering", "bare+no-multicast+line=100+gb=0.12+scale=1", 1.6);
}

#[test]
fn doubled_multicast_costs_little() {
    assert_quick("doubled", "bare+line=50+gb=0.2+scale=4", 1.5);
}

#[test]
fn leaves_that_stop_acting_cost_little() {
    assert_quick("stuck-leaves", "bare+line=50+gb=0.2+scale=4", 1.5);
}

#[test]
fn a_poor_address_family_is_left() {
    assert_quick("poor-family", "bare+line=50+gb=0.05+scale=4", 3.0);
}

#[test]
fn a_home_with_slow_joins_keeps_to_multicast() {
    assert!(download("bare+line=50+gb=0.2+scale=1").unicast_percent < 1.0);
    let download = download("slow-joins+bare+line=50+gb=0.2+scale=1");
    assert!(download.unicast_percent < 20.0, "most came by unicast: {download:?}");
}

#[test]
fn any_home_deals_out_every_kind_and_each_is_reported_as_itself() {
    let case = "any-home+consoles=24+line=100+gb=0.15+scale=100".parse().unwrap();
    let downloads = play(&case, Size::USUAL, 0, false).downloads;
    let kinds = Vec::from_iter(downloads.iter().step_by(2).map(|it| it.home));
    assert_eq!(
        kinds.join(", "),
        "plain, other download, policed, batching, television, housemates, few groups, \
         reordering, doubled, slow joins, stuck leaves, poor family"
    );
    let has_home_entry = |it: &Download| it.ledger[Entry::Home] > 0.0;
    for download in &downloads {
        let shares_its_line = ["other download", "television"].contains(&download.home);
        assert!(has_home_entry(download) == shares_its_line, "{download:?}");
    }
}
