//! Embargoed objects and relays.

use tidecast_report::record::{Outcome, RelayRecord};
use tidecast_report::scenario::Target;
use tidecast_report::{ConsoleMonitor, Report, Scenario};

use crate::run::*;

const RELAYS: &str = "[[relay]]\nunder = 'metro'\ncount = 2\nrate = '1Gbit'\nhead_start = '2m'\n";

#[test]
fn an_early_consoles_times_count_from_the_release() {
    let text = BASE
        .replace("[[link]]\nname = \"backbone\"", "release_at='99.5s'\n[[link]]\nname='backbone'");
    let mut record = clean_run(&Scenario::parse(&text, &[]).unwrap());
    for console in &mut record.consoles {
        let mut monitor = ConsoleMonitor::new(s(100.0));
        monitor.refused(s(1.0), None);
        (103..=122).for_each(|second| monitor.verified(s(second.into())));
        (console.end, console.waiting_packets) = (s(122.0), 25);
        console.observations = monitor.observations(console.end);
    }
    record.consoles[0].outcome = Outcome::Unfinished;
    let figures = Report::merge(vec![record]).unwrap().figures;
    let consoles = &figures.consoles;
    assert_eq!((figures.stretch.p99, figures.promises.longest_silence_s), (1.1, 3.0));
    assert_eq!((consoles.waiting_pps, consoles.start_delay_s.max), (0.25, 3.0));
    assert_eq!((consoles.finish_s.p99, consoles.finish_s.max), (122.0, 1e9));
}

#[test]
fn relays_are_numbered_copy_by_copy_and_events_name_them() {
    let kill = event("at='1s'; do='kill'; relay=[3, 0]; disk='empty'");
    let scenario = scenario(&(RELAYS.to_owned() + &kill));
    assert_eq!(Vec::from_iter(scenario.relays.iter().map(|it| it.under.copy)), [0, 0, 1, 1]);
    assert_eq!(scenario.events[0].target, Target::Relay(vec![0, 3]));
    for (more, problem) in [
        (RELAYS.to_owned() + &event("at='1s'; do='pause'; relay=4"), "no relay 4"),
        (RELAYS.to_owned() + &event("at='1s'; do='isolate'; relay='all'"), "not `relay`"),
        (RELAYS.to_owned() + &event("at='1s'; do='kill'; relay='sender'"), "is not \"all\""),
        (event("at='1s'; do='kill'; relay='all'"), "has no relay"),
        (RELAYS.replace("count = 2", "count = 4097"), "8192 relays"),
    ] {
        let error = Scenario::parse(&format!("{BASE}{more}"), &[]).unwrap_err().to_string();
        assert!(error.contains(problem), "{error}");
    }
}

#[test]
fn relays_and_the_edges_unicast_are_added_up() {
    let figures = report(RELAYS, |record| {
        let relay =
            |relay| RelayRecord { relay, served_bytes: 7, cpu: s(0.5), ..Default::default() };
        (record.relays, record.edge_unicast_bytes) = ((0..4).map(relay).collect(), 250_000);
    })
    .figures;
    assert_eq!((figures.relays.served_bytes, figures.relays.cpu_s), (28, 2.0));
    assert_eq!(figures.edge_unicast_share, 0.0025);
}

#[test]
fn a_promise_that_nothing_could_have_broken_is_not_called_held() {
    let report = report("", |_| {});
    let tested = report.verdict.promises.iter().filter(|check| check.tested);
    assert_eq!(
        Vec::from_iter(tested.map(|check| check.path.as_str())),
        ["promises.wrong_bytes", "promises.longest_silence_s"]
    );
    let folder = tempfile::tempdir().unwrap();
    report.write(folder.path()).unwrap();
    let page = std::fs::read_to_string(folder.path().join("report.html")).unwrap();
    assert_eq!(page.matches("not tested").count(), 5);
    assert!(page.contains("99% had a copy by<dd><b>39.8 s"));
}
