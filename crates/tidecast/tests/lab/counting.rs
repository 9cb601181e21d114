//! The fleet's totals, against the consoles' own records.

use std::collections::BTreeMap;
use std::fs;
use std::process::Stdio;
use std::time::Duration;

use tidecast_edge::admin::Watcher;
use tidecast_trust::FleetDir;

use crate::harness::{Lab, events, small_scenario, wait_until};

/// Consoles that finish before they have missed their edge, and one that keeps the fleet up until 22 s.
const MORE: &str = r#"
    [[crowd]]
    name = "fast"
    under = "backbone"
    consoles = 12
    wants = { patch = 1.0 }
    arrive = { from = "0s" }
    line = { min = "14Mbit", max = "25Mbit" }
    [[object]]
    name = "other"
    size = "1MiB"
    [[crowd]]
    name = "late"
    under = "backbone"
    consoles = 1
    wants = { other = 1.0 }
    arrive = { from = "22s" }
    line = { min = "8Mbit", max = "8Mbit" }
"#;

#[test]
fn downloads_and_their_bytes_are_counted_though_their_edge_dies() {
    // No console has reported yet, so nothing is lost between the watcher's last look and the death.
    totals_match_through("at = '1200ms'; do = 'kill'; edge = 1");
}

#[test]
fn downloads_are_counted_though_their_edge_dies_just_before_they_finish() {
    totals_match_through("at = '11s'; do = 'kill'; edge = 1");
}

#[test]
fn downloads_and_their_bytes_are_counted_once_though_a_paused_edge_reads_its_reports_late() {
    totals_match_through("at = '4500ms'; do = 'pause'; edge = 1; for = '11s'");
}

fn totals_match_through(event: &str) {
    let lab = Lab::new(&(small_scenario(3, "10MiB", "90s") + MORE + &events(&[event])));
    let mut run = lab.command("run scenario.toml --out out").stdout(Stdio::null()).spawn().unwrap();
    wait_until("the edges start", || lab.path("out/logs/edge-2.log").exists());
    let fleet = FleetDir::open(lab.path("out/scratch/fleet")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (mut watcher, mut seen) = (Watcher::default(), None);
    while run.try_wait().unwrap().is_none() {
        let titles = runtime.block_on(watcher.look(&fleet)).unwrap_or_default().titles;
        seen = titles.into_iter().find(|title| title.name.as_str() == "patch").or(seen);
        std::thread::sleep(Duration::from_millis(200));
    }

    let mut rows = lab.rows_with("complete");
    rows.retain(|row| row["object"] == "patch");
    let title = seen.unwrap();
    assert_eq!((rows.len(), title.completed, title.failed), (24, 24, 0));
    let own = own_bytes(&lab);
    assert_eq!(own.len(), 24);
    let share = title.crowd.unwrap().delivered_bytes.total() as f64 / own.values().sum::<f64>();
    println!("The fleet counted {share} of the consoles' bytes");
    assert!((0.99..=1.01).contains(&share));
}

/// Each console's own total for its whole download, as the edges log it. The lab's rows count headers too.
fn own_bytes(lab: &Lab) -> BTreeMap<String, f64> {
    let read = |edge| fs::read_to_string(lab.path(&format!("out/logs/edge-{edge}.log"))).unwrap();
    let logs = String::from_iter((0..3).map(read));
    let total = |line: &str| {
        let field = |name| line.split(' ').find_map(|word| word.strip_prefix(name)).unwrap();
        let bytes =
            ["multicast_bytes=", "unicast_bytes="].map(|it| field(it).parse::<f64>().unwrap());
        (field("console=").to_owned(), bytes.iter().sum())
    };
    let is_wanted = |line: &&str| line.contains(r#""completed""#) && line.contains(r#""patch""#);
    logs.lines().filter(is_wanted).map(total).collect()
}
