//! Several hosts, each on a loopback address of its own.

use std::fs;
use std::process::Child;

use crate::harness::{Lab, events, small_scenario, wait_until};

/// Starts two hosts of edges and two of consoles. `test` keeps this test's addresses its own.
fn start_hosts(lab: &Lab, test: u8) -> Vec<Child> {
    let [.., high, low] = std::process::id().to_be_bytes();
    let host = |index: u8| format!("'127.{}.{low}.{}'", high | 0x80, 8 * test + index + 1);
    let list = format!("edges = [{}, {}]\nconsoles = [{}, {}]", host(0), host(1), host(2), host(3));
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
    for mut host in start_hosts(&lab, 0) {
        assert!(host.wait().unwrap().success());
    }
    lab.expect(0, REPORT);
    assert_eq!((lab.rows_with("complete").len(), lab.rows_with("killed").len()), (9, 3));
    assert!(lab.figure("unicast_share") < 0.5);
}

#[test]
fn a_lost_host_of_consoles_spoils_only_its_own_rows() {
    let lab = Lab::new(&small_scenario(3, "4MiB", "15s"));
    let mut hosts = start_hosts(&lab, 1);
    wait_until("the last host ran its fabric node and its consoles", || {
        lab.children("host-3") == 1 + 6
    });
    hosts[3].kill().unwrap();
    let succeeded: Vec<_> = hosts.iter_mut().map(|host| host.wait().unwrap().success()).collect();
    assert_eq!(succeeded, [true, true, true, false]);
    lab.expect(3, REPORT);
    assert_eq!((lab.rows_with("complete").len(), lab.rows_with("unfinished").len()), (6, 6));
}
