//! Crowds in which most consoles are fed summaries.

use std::process::Command;

use serde_json::Value;

use crate::harness::{Lab, events, mostly_summarised, small_scenario};

fn summary_rows(lab: &Lab, outcome: &str) -> Vec<Value> {
    lab.rows_with(outcome).into_iter().filter(|row| row["kind"] == "summary").collect()
}

#[test]
fn they_stay_on_their_channel_through_a_failover_and_revoked_ones_are_locked_out() {
    let events = events(&[
        "at = '4s'; do = 'revoke'; crowd = 'homes'; share = 0.1",
        "at = '5s'; do = 'confine'; edge = 'all'; cores = 1; for = '5s'",
        "at = '6s'; do = 'kill'; edge = 'sender'; for = '1s'",
        "at = '9s'; do = 'change-address'; crowd = 'homes'; share = 0.5",
    ]);
    let lab = Lab::new(&(mostly_summarised(&small_scenario(3, "36MiB", "100s")) + &events));
    lab.expect(0, "run scenario.toml --out out");
    assert_eq!(
        (lab.figure("consoles.complete"), lab.figure("channels.peak_members")),
        (54.0, 60.0)
    );
    assert!(lab.figure("kinds.summary.unicast_share") < 0.2);
    let revoked = summary_rows(&lab, "revoked");
    assert!(revoked.len() >= 4);
    for row in revoked {
        assert!(row["last_locked_out_s"].as_f64() > row["last_decrypt_s"].as_f64(), "{row}");
        assert!(row["last_decrypt_s"].is_f64(), "{row}");
    }
    for row in summary_rows(&lab, "complete") {
        assert!(row["stretch"].as_f64() > Some(1.05), "none beats its line and headers: {row}");
    }
}

#[test]
fn what_a_link_does_not_carry_does_not_count_and_unicast_takes_the_same_line() {
    let blocked = events(&["at = '0s'; do = 'block-multicast'; link = 'backbone'"]);
    let lab = Lab::new(&format!("{}whole = 0\n{blocked}", small_scenario(1, "6MiB", "60s")));
    lab.expect(0, "run scenario.toml --out out");
    let rows = summary_rows(&lab, "complete");
    assert_eq!(rows.len(), 12);
    for row in rows {
        assert_eq!(row["multicast_bytes"], 0);
        assert!(row["unicast_bytes"].as_u64() > Some(6 << 20), "{row}");
        assert!(row["stretch"].as_f64() > Some(1.0), "{row}");
    }
}

#[test]
fn both_kinds_tell_what_a_cut_link_cost_them() {
    let cut = events(&["at = '10s'; do = 'loss'; link = 'backbone'; loss = 1; for = '4s'"]);
    let lab = Lab::new(&format!("{}whole = 2\n{cut}", small_scenario(1, "24MiB", "120s")));
    lab.command("run scenario.toml --out out").output().unwrap();
    assert_eq!(lab.figure("recovery.consoles"), 12.0);
    for row in lab.rows_with("complete") {
        assert!(row["lost_s"].as_f64() > Some(3.0), "{row}");
    }
}

#[test]
fn the_libraries_that_consoles_ship_have_no_entry_for_summaries() {
    let has_entry = |package| {
        let words = ["tree", "--offline", "--edges=normal", "--format={f}", "--package", package];
        let tree = Command::new(env!("CARGO")).args(words).output().unwrap();
        assert!(tree.status.success(), "{}", String::from_utf8_lossy(&tree.stderr));
        String::from_utf8_lossy(&tree.stdout).contains("summaries")
    };
    let packages = ["tidecast-console", "tidecast-c", "tidecast-gateway", "tidecast-lab"];
    assert_eq!(packages.map(has_entry), [false, false, false, true]);
}

#[test]
fn a_summarised_link_holds_its_own_consoles_back_and_no_others() {
    let link = |name, count, rate| {
        format!(
            "[[link]]\nname = '{name}'\nparent = 'backbone'\ncount = {count}\nrate = '{rate}'\nsummarised = true\n"
        )
    };
    let homes =
        small_scenario(1, "12MiB", "100s").replace("under = \"backbone\"", "under = 'node'");
    let more = link("node", 3, "40Mbit")
        + &link("idle", 20_000, "40Mbit")
        + &events(&["at = '2s'; do = 'cut'; link = 'node.1'; for = '8s'"]);
    let lab = Lab::new(&format!("{homes}whole = 0\n{more}"));
    lab.command("run scenario.toml --out out").output().unwrap();
    let rows = summary_rows(&lab, "complete");
    assert_eq!(rows.len(), 12);
    for row in rows {
        let [stretch, bound] = ["stretch", "bound"].map(|it| row[it].as_f64().unwrap());
        assert_eq!(bound > 1.5, row["link"] == "node.1", "{row}");
        assert!(stretch > bound - 0.01, "none beats the bound: {row}");
    }
    let carried = lab.figure("links.node.multicast_bytes") / f64::from(12 << 20);
    assert!((3.0..9.0).contains(&carried), "a link carries its title once, and not for each home");
}

/// The cores on which a process may run, as the kernel lists them.
fn cores_of(process: &str) -> Option<String> {
    let status = std::fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix("Cpus_allowed_list:")?.trim().into()))
}

#[test]
fn a_confined_edge_has_a_core_of_its_own_or_the_verdict_says_that_it_lacked_one() {
    let confine = events(&["at = '0s'; do = 'confine'; edge = 'all'; cores = 1"]);
    let lab = Lab::new(&format!("{}whole = 0\n{confine}", small_scenario(1, "6MiB", "60s")));
    let (all, mut seen) = (cores_of("self").unwrap(), std::collections::BTreeMap::new());
    let mut run = lab.command("run scenario.toml --out out").spawn().unwrap();
    while run.try_wait().unwrap().is_none() {
        let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", run.id()));
        for child in children.unwrap_or_default().split_whitespace() {
            let name = std::fs::read_to_string(format!("/proc/{child}/comm")).ok();
            seen.extend(name.zip(cores_of(child)));
        }
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    let first = |cores: &str| cores.split([',', '-']).next().unwrap().to_owned();
    assert_eq!(seen["lab-edge\n"], first(&all));
    let is_shared = first(&seen["lab-fabric\n"]) == first(&all);
    let has_caveat = std::fs::read_to_string(lab.path("out/report.json")).unwrap();
    let has_caveat = has_caveat.contains("Confined edges shared their cores");
    let cores = rustix::thread::sched_getaffinity(None).unwrap().count();
    assert_eq!([is_shared, has_caveat], [cores < 3; 2]);
}
