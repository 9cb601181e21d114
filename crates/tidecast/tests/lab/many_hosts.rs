//! Several hosts, each on a loopback address of its own.

use std::fs;
use std::process::Child;

use crate::harness::{Lab, events, mostly_summarised, small_scenario, wait_until};

/// Starts two hosts of edges and two of consoles, the last for `summaries` alone if so asked.
/// `test` keeps this test's addresses its own.
fn start_hosts(lab: &Lab, test: u8, summaries: bool) -> Vec<Child> {
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = |index: u8| format!("'127.{}.{low}.{}'", high | 0x80, 8 * test + index + 1);
    let ([a, b, c, d], between) =
        ([0, 1, 2, 3].map(host), if summaries { "]\nsummaries = [" } else { ", " });
    let list = format!("edges = [{a}, {b}]\nconsoles = [{c}{between}{d}]");
    fs::write(lab.path("hosts.toml"), list).unwrap();
    lab.expect(0, "prepare scenario.toml --out bundle");
    let start = |index| {
        let place = format!("--hosts hosts.toml --bundle bundle --index {index}");
        lab.command(&format!("run scenario.toml {place} --out host-{index}")).spawn().unwrap()
    };
    (0..4).map(start).collect()
}

const REPORT: &str = "report host-0 host-1 host-2 host-3 --out out";

#[test]
fn hosts_share_out_the_processes_and_the_events() {
    let events = events(&[
        "at = '3s'; do = 'kill'; crowd = 'homes'; share = 0.25",
        "at = '4s'; do = 'kill'; edge = 'sender'; for = '1s'",
        "at = '6s'; do = 'loss'; link = 'backbone'; loss = 0.02; for = '1s'",
    ]);
    let lab = Lab::new(&(small_scenario(3, "8MiB", "40s") + &events));
    for mut host in start_hosts(&lab, 0, false) {
        assert!(host.wait().unwrap().success());
    }
    lab.expect(0, REPORT);
    assert_eq!((lab.rows_with("complete").len(), lab.rows_with("killed").len()), (9, 3));
    assert!(lab.figure("unicast_share") < 0.5);
}

#[test]
fn a_lost_host_of_consoles_spoils_only_its_own_rows() {
    let lab = Lab::new(&small_scenario(3, "4MiB", "15s"));
    let mut hosts = start_hosts(&lab, 1, false);
    wait_until("the last host ran its fabric node and its consoles", || {
        lab.children("host-3") == 1 + 6
    });
    hosts[3].kill().unwrap();
    let succeeded: Vec<_> = hosts.iter_mut().map(|host| host.wait().unwrap().success()).collect();
    assert_eq!(succeeded, [true, true, true, false]);
    lab.expect(3, REPORT);
    assert_eq!((lab.rows_with("complete").len(), lab.rows_with("unfinished").len()), (6, 6));
}

#[test]
fn summary_consoles_on_a_host_of_their_own_hear_edges_in_distant_sites() {
    let site = |name| format!("[[site]]\nname = '{name}'\nedges = 1\ndelay = '40ms'\n");
    let more = ["a", "b", "c"].map(site).concat()
        + &events(&["at = '5s'; do = 'kill'; edge = 'sender'; for = '1s'"]);
    let crowd = mostly_summarised(&small_scenario(3, "40MiB", "60s"));
    let lab = Lab::new(&format!("{crowd}time_left = '15s'\n{more}"));
    for mut host in start_hosts(&lab, 2, true) {
        assert!(host.wait().unwrap().success());
    }
    lab.expect(0, REPORT);
    assert_eq!(
        [lab.figure("kinds.whole.complete"), lab.figure("kinds.summary.complete")],
        [2.0, 58.0]
    );
    assert!(lab.figure("kinds.summary.unicast_share") < 0.5);
    for row in lab.rows_with("complete") {
        assert!(row["delivered_bytes"].as_u64() <= Some(16 << 20), "{row}");
        assert!(
            row["start_delay_s"].as_f64() > Some(0.188),
            "a start takes two round trips: {row}"
        );
    }
    lab.expect(3, "report host-0 host-1 host-2 --out out");
    assert_eq!(
        [lab.figure("kinds.whole.complete"), lab.figure("kinds.summary.complete")],
        [2.0, 0.0]
    );
}
