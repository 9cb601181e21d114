//! The fluid bound, on links whose best schedule is known.

use tidecast_report::{Report, Scenario};

use crate::run::*;

/// The p99 of the bound, less headers. Each copy of the metro has this rate, and 50 lines of 400 kbit/s that need 20 s.
fn bound(metro: &str, more: &str) -> f64 {
    let text = format!("{}{more}", BASE.replace("rate = \"50Mbit\"", metro));
    let report = Report::merge(vec![clean_run(&Scenario::parse(&text, &[]).unwrap())]).unwrap();
    let homes = &report.figures.crowds[&"homes".parse::<tidecast_wire::ids::Name>().unwrap()];
    assert!((homes.p99_over_bound - homes.stretch.p99 / homes.bound.p99).abs() < 1e-5);
    (100.0 * homes.bound.p99 / 1.06).round() / 100.0
}

#[test]
fn a_title_crosses_a_link_once_and_unicast_once_for_each_home() {
    assert_eq!(bound("rate = '400kbit'", ""), 1.0);
    assert_eq!(bound("rate = '200kbit'", ""), 2.0);
    assert_eq!(bound("rate = '10Mbit'", "multicast = false"), 2.0);
    let relay = "multicast = false\n[[relay]]\nunder = 'metro'\nrate = '1Gbit'";
    assert_eq!(bound("rate = '10Mbit'", relay), 1.0);
}

#[test]
fn loss_rivals_and_links_events_cost_their_time_and_edges_faults_none() {
    let ample = |more: &str| bound("rate = '50Mbit'", more);
    assert_eq!(ample("loss = 0.2"), 1.25);
    assert_eq!(ample("rival = 'cubic'"), 2.0);
    assert_eq!(ample(&event("at='5s'; do='cut'; link='backbone'; for='10.5s'")), 1.5);
    assert_eq!(ample(&event("at='5s'; do='kill'; edge=0")), 1.0);
}

#[test]
fn neighbours_keep_what_they_would_beside_tcp() {
    // Beside 50 downloads, 50 neighbours would get half of the link.
    assert_eq!(bound("rate = '400kbit'\nneighbours = [{ count = 50, line = '1Mbit' }]", ""), 2.0);
}
