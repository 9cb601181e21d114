//! A made-up run in which all went well, for tests to plant faults in.

use std::time::Duration;

use tidecast_report::record::{
    ConsoleRecord, EdgeRecord, EventRecord, LinkRecord, Outcome, Traffic,
};
use tidecast_report::scenario::LinkCopy;
use tidecast_report::{ConsoleMonitor, Observations, Population, Record, Report, Scenario};

/// Each console's line needs 20 s. Even-numbered ones are under `metro.0`.
pub const BASE: &str = r#"
name = "test"
seed = 1
time_limit = "5m"
[fleet]
edges = 2
[[object]]
name = "patch"
size = "1MB"
[[link]]
name = "backbone"
rate = "100Mbit"
[[link]]
name = "metro"
parent = "backbone"
count = 2
rate = "50Mbit"
[[crowd]]
name = "homes"
under = "metro"
consoles = 100
wants = { patch = 1.0 }
arrive = { from = "0s", over = "0s", shape = "even" }
line = { min = "400kbit", max = "400kbit" }
"#;

pub fn s(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

pub fn scenario(more: &str) -> Scenario {
    Scenario::parse(&format!("{BASE}{more}"), &[]).unwrap()
}

/// An `[[event]]` table from keys set apart by semicolons.
pub fn event(keys: &str) -> String {
    format!("[[event]]\n{}\n", keys.replace(';', "\n"))
}

pub fn played(event: usize, from: f64, until: f64, edges: &[u16], consoles: &[u32]) -> EventRecord {
    let (edges, consoles) = (edges.to_vec(), consoles.to_vec());
    EventRecord { event, from: s(from), until: Some(s(until)), edges, consoles, confirmation: None }
}

/// A console that starts at 0 and verifies a block at each of these times.
pub fn blocks_at(times: &[f64]) -> Observations {
    let mut monitor = ConsoleMonitor::new(Duration::ZERO);
    times.iter().for_each(|&at| monitor.verified(s(at)));
    monitor.observations(s(*times.last().unwrap()))
}

/// Console `n` of 100 has a stretch of 1.01 + n / 100.
pub fn clean_run(scenario: &Scenario) -> Record {
    let mut record = Record::new(scenario, false, 0, 1);
    let population = Population::new(scenario).consoles;
    for (number, console) in (0..).zip(&population) {
        let size = scenario.objects[console.object].size;
        let stretch = 1.0 + f64::from(number + 1) / population.len() as f64;
        let end = console.arrives + s(8.0 * size as f64 / console.line_bps as f64 * stretch);
        let mut monitor = ConsoleMonitor::new(console.arrives);
        (1..=200)
            .for_each(|n| monitor.verified(console.arrives + (end - console.arrives) * n / 200));
        record.ended = record.ended.max(end);
        record.consoles.push(ConsoleRecord {
            console: number,
            start: console.arrives,
            end,
            outcome: Outcome::Complete,
            delivered_bytes: size,
            multicast_bytes: size,
            unicast_bytes: size / 100,
            observations: monitor.observations(end),
            ..ConsoleRecord::default()
        });
    }
    let edge = |edge| EdgeRecord { edge, ..EdgeRecord::default() };
    record.edges = (0..scenario.fleet.edges).map(edge).collect();
    let second = Traffic { multicast_bytes: 100_000, unicast_bytes: 25_000, ..Traffic::default() };
    record.links =
        vec![LinkRecord { copy: LinkCopy { link: 0, copy: 0 }, traffic: vec![second; 40] }];
    record.fabric_packets = 1_000_000;
    record
}

/// The report of a clean run of [`BASE`] and `more`, after `plant` has changed its record.
pub fn report(more: &str, plant: impl FnOnce(&mut Record)) -> Report {
    let mut record = clean_run(&scenario(more));
    plant(&mut record);
    Report::merge(vec![record]).unwrap()
}

/// The paths of the promises that broke.
pub fn broken(report: &Report) -> Vec<&str> {
    let broken = report.verdict.promises.iter().filter(|check| !check.held);
    broken.map(|check| check.path.as_str()).collect()
}

/// Asserts that the run exits with 1, for this promise alone.
#[track_caller]
pub fn assert_caught(report: &Report, promise: &str) {
    assert_eq!((report.exit_code(), broken(report)), (1, vec![promise]), "{report}");
}
