//! The ledger of where time goes: that it adds up, and that planted faults land in their entries.

use std::time::Duration;

use tidecast_fabric::{Activity, Change, Link, Neighbours, Rival};
use tidecast_sim::bench::{Size, play};
use tidecast_sim::{Entries, Entry, Fault, Mode, Scenario, Trouble, run};

const PLANTED: Duration = Duration::from_secs(10);

/// Consoles whose lines of 2 Mbit/s need 28 s.
fn steady(consoles: u64) -> Scenario {
    let mode = Mode::Measured { until: Duration::from_secs(400) };
    Scenario { mode, ..Scenario::steady(1, consoles) }
}

fn with(trouble: Trouble) -> Scenario {
    Scenario { faults: vec![Fault { at: PLANTED, lasts: PLANTED, trouble }], ..steady(1) }
}

/// The seconds that the first console lost. With its bare bytes they must be all of its time.
fn lost(scenario: &Scenario) -> Entries {
    let outcome = run(scenario, false).unwrap();
    let (ledger, took) = (outcome.ledgers[0], outcome.took[0].unwrap().as_secs_f64());
    assert!((ledger.bare_seconds + ledger.lost.total() - took).abs() < 1e-6, "{took} {ledger:?}");
    ledger.lost
}

/// Checks that `entry` has about so many seconds more than in a calm run, and that no other has gained more.
#[track_caller]
fn assert_charged(scenario: &Scenario, entry: Entry, seconds: std::ops::Range<f64>) {
    let (calm, troubled) = (lost(&steady(1)), lost(scenario));
    let more = |entry| troubled[entry] - calm[entry];
    let all = Vec::from_iter(Entry::all().map(|it| (it, more(it))));
    assert!(seconds.contains(&more(entry)), "{all:.2?}");
    assert!(Entry::all().all(|other| more(other) <= more(entry)), "{all:.2?}");
}

#[test]
fn a_calm_download_loses_its_headers_and_little_else() {
    let outcome = run(&steady(1), false).unwrap();
    let (bare_seconds, lost) = (outcome.ledgers[0].bare_seconds, outcome.ledgers[0].lost);
    assert!((bare_seconds - 28.0).abs() < 1e-6, "{bare_seconds}");
    assert!((1.4..1.9).contains(&lost[Entry::Headers]), "{lost:?}");
    assert!(lost[Entry::Start] > 0.0 && lost[Entry::Finish] > 0.0, "{lost:?}");
    for entry in [Entry::Home, Entry::Link, Entry::Neighbours, Entry::Titles, Entry::LinkLoss] {
        assert_eq!(lost[entry], 0.0, "{entry:?}");
    }
}

#[test]
fn a_pause_and_a_cap_are_charged_as_held() {
    assert_charged(&with(Trouble::PauseDownload(0)), Entry::Held, 9.8..10.2);
    assert_charged(&with(Trouble::CapDownload(0, 500_000)), Entry::Held, 7.3..7.7);
}

#[test]
fn loss_is_charged_where_it_happens() {
    let loss = Change::Loss { loss: 0.06, burst: None };
    let throughout = |trouble| {
        let fault = Fault { at: Duration::ZERO, lasts: 40 * PLANTED, trouble };
        Scenario { faults: vec![fault], ..steady(1) }
    };
    let (link, line) = (throughout(Trouble::Backbone(loss)), throughout(Trouble::Line(0, loss)));
    let [link, line] = [link, line].map(|it| lost(&it));
    assert!((1.3..2.4).contains(&link[Entry::LinkLoss]), "{link:?}");
    assert_eq!(line[Entry::LinkLoss], 0.0);
    // Either loss makes the console probe, and its probes overfill its line.
    assert!(line[Entry::LineLoss] > link[Entry::LineLoss] + 1.0, "{line:?} {link:?}");
}

#[test]
fn a_slow_link_is_charged_for_what_it_lacks() {
    let a_quarter_of_the_line = Trouble::Backbone(Change::Rate { factor: 0.005 });
    assert_charged(&with(a_quarter_of_the_line), Entry::Link, 7.3..7.7);
}

#[test]
fn a_map_that_understates_a_link_is_charged_as_closed() {
    assert_charged(&with(Trouble::WrongMap(0.005)), Entry::Closed, 6.0..16.0);
}

#[test]
fn a_sender_that_stops_is_charged_as_silent() {
    let frozen = Fault { at: PLANTED, lasts: PLANTED / 10, trouble: Trouble::FreezeEdges(vec![0]) };
    let silent = lost(&Scenario { faults: vec![frozen], ..steady(1) })[Entry::Silent];
    assert!((0.7..1.5).contains(&(silent - lost(&steady(1))[Entry::Silent])), "{silent}");
}

#[test]
fn copies_are_charged_as_unwanted() {
    assert_charged(&with(Trouble::DoubleMulticast(0)), Entry::Unwanted, 4.0..10.5);
}

#[test]
fn a_slow_decoder_is_charged_to_the_finish() {
    assert_charged(&Scenario { decode_rate: 1e6, ..steady(1) }, Entry::Finish, 6.0..7.5);
}

#[test]
fn another_download_is_charged_to_the_home() {
    let mut scenario = steady(1);
    scenario.customers[0].line.rival = Some(Rival::Cubic);
    let outcome = run(&scenario, false).unwrap();
    let half = outcome.took[0].unwrap().as_secs_f64() / 2.0;
    let lost = outcome.ledgers[0].lost;
    assert!((half - 1.0..=half).contains(&lost[Entry::Home]), "{half} {lost:?}");
}

#[test]
fn another_title_on_a_narrow_link_is_charged_to_titles() {
    let mut scenario = steady(2);
    (scenario.provider.backbone_bps, scenario.provider.narrowest_link_bps) = (2_400_000, 2_400_000);
    assert!(lost(&scenario)[Entry::Titles] < 0.5);
    scenario.customers[1].title = 1;
    assert_charged(&scenario, Entry::Titles, 10.0..40.0);
}

#[test]
fn tcp_on_the_link_is_charged_to_neighbours() {
    let (control, activity) = (Rival::Cubic, Activity::Endless);
    let neighbours = vec![Neighbours { count: 8, line_bps: 4_000_000, control, activity }];
    let mut scenario = steady(1);
    (scenario.provider.backbone_bps, scenario.provider.narrowest_link_bps) = (4_000_000, 4_000_000);
    scenario.links = vec![Link { neighbours, ..Link::new(None, 4_000_000) }];
    crate::chance::assert_fails_at_most((2, "(Neighbours, "), 0..32, |seed| {
        assert_charged(&Scenario { seed, ..scenario.clone() }, Entry::Neighbours, 5.0..400.0)
    });
}

#[test]
fn slow_unicast_is_charged_as_that() {
    let mut scenario = steady(1);
    scenario.customers[0].ipv6_bps = Some(1_000_000);
    scenario.customers[0].multicast = false;
    assert_charged(&scenario, Entry::Unicast, 26.0..36.0);
}

#[test]
fn every_consoles_entries_add_up_to_its_stretch() {
    for case in [
        "crowded-links+gb=0.4+scale=100",
        "any-home+swing+consoles=24+line=100-200+link=600+gb=0.2+scale=100",
        "quick-steps+pauses+disk=mixed+consoles=2+line=200+gb=1+scale=100",
    ] {
        for download in play(&case.parse().unwrap(), Size::USUAL, 1, false).downloads {
            let missing = download.line_stretch - 1.0 - download.ledger.total();
            assert!(missing.abs() < 1e-6, "{case}: {download:?}");
        }
    }
}
