//! Hosts' records survive a round trip through a file, and make a report or an error.

#![no_main]

use std::sync::LazyLock;
use std::time::Duration;

use tidecast_fuzz::{Edit, edited};
use tidecast_report::record::*;
use tidecast_report::scenario::LinkCopy;
use tidecast_report::{ConsoleMonitor, Record, Report, Scenario};

const SCENARIO: &str = r#"
name = "fuzz"
seed = 1
time_limit = "1m"
fleet = { edges = 2 }
object = [{ name = "patch", size = "1MB" }]
link = [{ name = "backbone", rate = "100Mbit" }]
event = [
    { at = "1s", do = "revoke", crowd = "homes", share = 0.5 },
    { at = "2s", do = "rate", crowd = "homes", share = 0.5, factor = 0.5, for = "1s" },
    { at = "3s", do = "pause", edge = "leader", for = "1s" },
]
[[crowd]]
name = "homes"
under = "backbone"
consoles = 2
wants = { patch = 1.0 }
arrive = { from = "0s", over = "0s", shape = "even" }
line = { min = "1Mbit", max = "1Mbit" }
"#;

static RECORDS: LazyLock<[Record; 2]> = LazyLock::new(|| [0, 1].map(record));

fn record(host: u16) -> Record {
    let (second, console) = (Duration::from_secs(1), u32::from(host));
    let mut monitor = ConsoleMonitor::new(Duration::ZERO);
    monitor.verified(8 * second);
    let event = |event| EventRecord {
        event,
        from: second,
        until: Some(2 * second),
        edges: vec![host],
        consoles: vec![console],
        confirmation: Some(Confirmation { at: second, locked_out_from: 2 }),
    };
    Record {
        ended: 9 * second,
        consoles: vec![ConsoleRecord {
            console,
            end: 9 * second,
            outcome: Outcome::Complete,
            observations: monitor.observations(9 * second),
            revocation: Some(Revocation { opened: [(1, 1)].into(), ..Revocation::default() }),
            time_spent: [("parity".to_owned(), 1.0)].into(),
            ..ConsoleRecord::default()
        }],
        edges: vec![EdgeRecord { edge: host, cpu_ms: vec![1], ..EdgeRecord::default() }],
        events: (0..3).map(event).collect(),
        links: vec![LinkRecord {
            copy: LinkCopy { link: 0, copy: 0 },
            traffic: vec![Traffic::default()],
        }],
        channels: vec![ChannelRecord {
            group: [232, 0, 0, 1].into(),
            members: vec![1],
            longest_gap: second,
        }],
        ..Record::new(&Scenario::parse(SCENARIO, &[]).unwrap(), false, console, 2)
    }
}

libfuzzer_sys::fuzz_target!(|edits: [Vec<Edit<'_>>; 2]| {
    let folder = tempfile::tempdir().unwrap();
    let mut records = Vec::new();
    for (valid, edits) in RECORDS.iter().zip(&edits) {
        // The scenario has a target of its own, and would take most of the edits.
        let mut rest = valid.clone();
        rest.run.scenario.clear();
        let bytes = edited(&postcard::to_stdvec(&rest).unwrap(), edits);
        let Ok(mut record) = postcard::from_bytes::<Record>(&bytes) else { return };
        record.run.scenario = valid.run.scenario.clone();
        record.save(folder.path()).unwrap();
        records.push(Record::load(folder.path()).unwrap());
    }
    match Report::merge(records) {
        Ok(report) => {
            assert!(!report.to_string().is_empty());
            report.write(folder.path()).unwrap();
        }
        Err(error) => assert!(edits.iter().any(|edits| !edits.is_empty()), "{error}"),
    }
});
