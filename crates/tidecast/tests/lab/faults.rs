//! The promises, while things fail.

use serde_json::json;

use crate::harness::{Lab, events, small_scenario};

#[test]
fn channels_go_on_while_senders_and_leaders_fail() {
    let events = events(&[
        "at = '3s'; do = 'kill'; edge = 'sender'; disk = 'old'; for = '1s'",
        "at = '6s'; do = 'pause'; edge = 'sender'; for = '3s'",
        "at = '7s'; do = 'skew'; edge = 'leader'; by = '-10m'",
        "at = '10s'; do = 'corrupt'; edge = 'sender'; share = 0.05",
        "at = '12s'; do = 'isolate'; edge = 'sender'; for = '3s'",
        "at = '17s'; do = 'kill'; edge = 'leader'; disk = 'empty'; for = '1s'",
    ]);
    let lab = Lab::new(&(small_scenario(5, "18MiB", "60s") + &events));
    lab.play();
    assert_eq!(lab.rows_with("complete").len(), 12);
    assert!(lab.figure("unicast_share") < 0.5);
}

#[test]
fn consoles_resume_and_complete_through_troubles_of_their_own() {
    let events = events(&[
        "at = '2s'; do = 'forge'; link = 'backbone'; share = 0.05; for = '1s'",
        "at = '3s'; do = 'kill'; crowd = 'homes'; share = 0.08",
        "at = '4s'; do = 'kill'; crowd = 'homes'; share = 0.25; for = '1s'",
        "at = '4s'; do = 'pause'; crowd = 'homes'; share = 0.25; for = '11s'",
        "at = '5s'; do = 'loss'; link = 'backbone'; loss = 0.05; burst = 10; for = '2s'",
        "at = '6s'; do = 'change-address'; crowd = 'homes'; share = 0.25",
        "at = '7s'; do = 'expire-membership'; crowd = 'homes'; share = 0.25",
        "at = '8s'; do = 'block-multicast'; crowd = 'homes'; share = 0.25",
    ]);
    let lab = Lab::new(&(small_scenario(3, "8MiB", "60s") + &events));
    lab.play();
    assert_eq!((lab.rows_with("complete").len(), lab.rows_with("killed").len()), (11, 1));
    assert_eq!(lab.figure("consoles.bad_rows"), 0.0);
    for row in lab.rows_with("complete") {
        assert_eq!(row["delivered_bytes"], 8 << 20, "a resumed console took a block twice");
    }
}

#[test]
fn revoked_consoles_are_locked_out_though_the_leader_dies() {
    let events = events(&[
        "at = '3s'; do = 'revoke'; crowd = 'homes'; share = 0.17",
        "at = '3500ms'; do = 'kill'; edge = 'leader'; for = '2s'",
    ]);
    let lab = Lab::new(&(small_scenario(3, "64MiB", "34s") + &events));
    // The time limit ends the others' downloads, which only have to keep the channels going.
    lab.expect(3, "run scenario.toml --out out");
    let revoked = lab.rows_with("revoked");
    assert_eq!(revoked.len(), 2);
    let [revoke, kill] = &lab.lines("events.jsonl")[..] else { panic!("there are two events") };
    assert_eq!(revoke["consoles"], json!([revoked[0]["console"], revoked[1]["console"]]));
    assert!(revoke["confirmations"][0]["at_s"].as_f64() > revoke["from_s"].as_f64(), "{revoke}");
    assert_eq!(kill["edges"].as_array().unwrap().len(), 1);
    assert!(lab.figure("time_zero_unix_s") > 1e9);
    for row in revoked {
        let time = |field: &str| row[field].as_f64().unwrap_or(0.0);
        assert!(time("last_locked_out_s") > time("last_decrypt_s").max(time("revoked_s")), "{row}");
    }
}

#[test]
fn consoles_that_come_before_the_release_are_refused_until_it() {
    let scenario =
        small_scenario(3, "2MiB", "40s").replace("[[link]]", "publish_at = '3s'\n[[link]]");
    let lab = Lab::new(&scenario);
    lab.play();
    for row in lab.rows_with("complete") {
        assert!(row["refusals"].as_u64() > Some(0) && row["end_s"].as_f64() > Some(5.0), "{row}");
    }
}

#[test]
fn an_embargo_holds_until_its_time_and_waiting_for_it_is_no_stretch() {
    let scenario =
        small_scenario(3, "2MiB", "40s").replacen("[[link]]", "release_at = '12s'\n[[link]]", 1);
    let lab = Lab::new(&scenario);
    lab.play();
    for row in lab.rows_with("complete") {
        let time = |field: &str| row[field].as_f64().unwrap();
        assert!(time("start_delay_s") > 0.0 && time("early_s") > 10.0, "{row}");
        assert!((time("stretch") * time("ideal_s") + 12.0 - time("end_s")).abs() < 1e-3, "{row}");
    }
    assert!(lab.figure("consoles.waiting_pps") > 0.0);
}
