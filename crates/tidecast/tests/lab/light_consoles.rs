//! Crowds of light consoles, which must stop whenever real ones would.

use serde_json::Value;

use crate::harness::{Lab, events, small_scenario};

/// Twelve homes with multicast and twelve that have only a relay. Two of each are whole.
fn mixed_homes(size: &str, extra: &str) -> Lab {
    let homes = small_scenario(3, size, "120s") + "light = 10\n";
    let crowd = &homes[homes.find("[[crowd]]").unwrap()..];
    let relayed = crowd.replace("homes", "relayed") + "multicast = false\n";
    let relay = "[[relay]]\nunder = 'backbone'\nrate = '1Gbit'\nhead_start = '2m'\n";
    Lab::new(&format!("{homes}{relayed}{relay}{extra}"))
}

fn light_rows(lab: &Lab, outcome: &str) -> Vec<Value> {
    lab.rows_with(outcome).into_iter().filter(|row| row["kind"] == "light").collect()
}

fn seconds(row: &Value, field: &str) -> f64 {
    row[field].as_f64().unwrap()
}

#[test]
fn they_outlast_a_dead_edge_and_revoked_ones_are_locked_out() {
    let events = events(&[
        "at = '4s'; do = 'revoke'; crowd = 'homes'; share = 0.25",
        "at = '6s'; do = 'kill'; edge = 'sender'; for = '5s'",
    ]);
    let lab = mixed_homes("30MiB", &events);
    lab.expect(0, "run scenario.toml --out out");
    assert_eq!(lab.figure("consoles.complete"), 21.0);
    for row in light_rows(&lab, "complete") {
        let pace = (seconds(&row, "end_s") - seconds(&row, "start_s")) / seconds(&row, "ideal_s");
        assert!(pace > 1.05, "none beats its line and headers: {row}");
        // A trickle of single blocks would take forty times as long, and a megabyte more.
        assert!(row["unicast_bytes"].as_u64() < Some(300_000), "{row}");
        assert!(row["stretch"].is_null() && row["delivered_bytes"] == 0, "{row}");
    }
    let revoked = light_rows(&lab, "revoked");
    assert!(!revoked.is_empty());
    for row in revoked {
        assert!(seconds(&row, "last_locked_out_s") > seconds(&row, "last_decrypt_s"), "{row}");
    }
}

#[test]
fn they_wait_while_no_channel_is_sent_and_no_ticket_is_given() {
    let events = events(&["at = '5s'; do = 'pause'; edge = [0, 1]; for = '30s'"]);
    let lab = mixed_homes("30MiB", &events);
    lab.expect(0, "run scenario.toml --out out");
    let rows = light_rows(&lab, "complete");
    assert_eq!(rows.len(), 20);
    for row in rows {
        assert!(row["refusals"].as_u64() > Some(0), "{row}");
        // A ticket outlasts 21 s of the 30 at most.
        let lost = seconds(&row, "end_s") - seconds(&row, "start_s") - seconds(&row, "ideal_s");
        assert!(lost > 9.0, "{row}");
    }
}

#[test]
fn the_time_since_their_last_turn_is_no_wait_when_a_run_is_cut_short() {
    let lab = Lab::new(&(small_scenario(1, "30MiB", "9s") + "light = 10\n"));
    lab.expect(3, "run scenario.toml --out out");
    let rows = light_rows(&lab, "unfinished");
    assert_eq!(rows.len(), 10);
    for row in rows {
        assert!(seconds(&row, "longest_wait_s") < seconds(&row, "start_delay_s") + 1.0, "{row}");
    }
}
