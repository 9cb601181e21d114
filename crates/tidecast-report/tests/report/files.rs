//! Records on disk, their merging, and the files of a report.

use std::fs;

use proptest::prelude::*;
use serde_json::{Value, json};
use tidecast_report::record::{
    ChannelRecord, Confirmation, EventRecord, LinkRecord, Outcome, RecordError, Traffic,
};
use tidecast_report::report::MergeError;
use tidecast_report::scenario::LinkCopy;
use tidecast_report::{Record, Report, Scenario, Seeded};

use crate::run::*;

fn written(report: &Report, file: &str) -> String {
    let dir = tempfile::tempdir().unwrap();
    report.write(dir.path()).unwrap();
    fs::read_to_string(dir.path().join(file)).unwrap()
}

/// Host 0 has the edges and the backbone. Hosts 1 and 2 have half of the consoles each.
fn three_hosts() -> Vec<Record> {
    let scenario = scenario("");
    let mut whole = clean_run(&scenario);
    whole.run.hosts = 3;
    let consoles = std::mem::take(&mut whole.consoles);
    let halves = (1..).zip(consoles.chunks(50)).map(|(host, consoles)| {
        let second =
            |unicast_bytes| Traffic { unicast_bytes, upstream_packets: 4, ..Traffic::default() };
        let traffic = vec![second(100 * u64::from(host)), second(500 / u64::from(host))];
        let members = vec![10 * host, 40 / host];
        Record {
            consoles: consoles.to_vec(),
            links: vec![LinkRecord { copy: LinkCopy { link: 1, copy: 0 }, traffic }],
            channels: vec![ChannelRecord {
                group: [232, 0, 0, 1].into(),
                members,
                longest_gap: s(0.2),
            }],
            ..Record::new(&scenario, false, host, 3)
        }
    });
    [whole].into_iter().chain(halves).collect()
}

#[test]
fn report_json_has_every_figure_of_the_contract() {
    let mut records = three_hosts();
    records[0].edges[0].cpu_ms = [[100; 10], [1500; 10], [0; 10]].concat();
    (records[0].edges[0].joins_refused, records[0].edges[1].joins_refused) = (2, 3);
    (records[0].edges[0].peak_connections, records[0].edges[1].peak_connections) = (60, 40);
    records[0].edges[1].unicast_repair_bytes = 9;
    (records[0].edges[0].key_handout_ms, records[0].edges[1].key_handout_ms) = (3100, 2900);
    (records[1].worst_lag, records[2].worst_lag) = (s(0.3), s(0.1));
    let json = written(&Report::merge(records).unwrap(), "report.json");
    let json: Value = serde_json::from_str(&json).unwrap();
    let stretch = json!({ "p50": 1.5, "p99": 1.99, "max": 2.0 });
    let expected = json!({
        "/consoles": { "total": 100, "complete": 100, "refused": 0, "revoked": 0, "killed": 0,
            "unfinished": 0, "refusals": 0, "longest_wait_s": 0.2, "peak_private_bytes": 0,
            "cpu_s": 0.0, "cpu_s_per_gb": 0.0, "upstream_pps": 0.0, "waiting_pps": 0.0, "bad_rows": 0,
            "peak_at_once": 100, "start_delay_s": { "p50": 0.15, "p99": 0.199, "max": 0.2 },
            "finish_s": { "p50": 30.0, "p99": 39.8, "max": 40.0 } },
        "/stretch": stretch,
        "/crowds/homes/stretch": stretch,
        "/delivered_bytes": 100_000_000,
        "/unicast_share": 0.01,
        "/offload": 20.0,
        "/links/metro": { "multicast_bytes": 0, "unicast_bytes": 1050, "upstream_bytes": 0,
            "queue_drops": 0, "peak_bps": 6000, "peak_multicast_bps": 0, "peak_upstream_pps": 8, "neighbours_keep": 0.0,
            "copies": {
                "0": { "multicast_bytes": 0, "unicast_bytes": 1050, "queue_drops": 0, "peak_bps": 6000,
                    "mean_fill": 4e-6, "consoles": 50, "unicast_share": 0.01, "longest_wait_s": 0.199,
                    "stretch": { "p50": 1.49, "p99": 1.99, "max": 1.99 } },
                "1": { "multicast_bytes": 0, "unicast_bytes": 0, "queue_drops": 0, "peak_bps": 0,
                    "mean_fill": 0.0, "consoles": 50, "unicast_share": 0.01, "longest_wait_s": 0.2,
                    "stretch": { "p50": 1.5, "p99": 2.0, "max": 2.0 } } } },
        "/links/backbone/copies/0/consoles": 100,
        "/links/backbone/peak_multicast_bps": 800_000,
        "/edges": { "cpu_s": 16.0, "peak_cores": 1.5, "peak_rss_bytes": 0, "peak_connections": 60,
            "joins_refused": 5, "channel_repair_bytes": 0, "unicast_repair_bytes": 9,
            "key_handout_s": 3.1 },
        "/channels": { "peak_members": 60, "longest_gap_s": 0.2, "epochs": 0, "evictions": 0,
            "evicted_share": 0.0 },
        "/promises": { "wrong_bytes": 0, "nonce_reuses": 0, "offset_conflicts": 0,
            "longest_silence_s": 0.2, "longest_lockout_s": 0.0, "opened_after_lockout": 0,
            "members_without_key_at_switch": 0 },
        "/fabric/unplanned_drops": 0,
        "/fabric/worst_lag_s": 0.3,
        "/verdict/exit_code": 0,
    });
    for (path, value) in expected.as_object().unwrap() {
        assert_eq!(json.pointer(path), Some(value), "{path}");
    }
}

#[test]
fn figures_of_homes_are_medians_and_rates_over_download_time() {
    let without = "[[crowd]]\nname = 'plain'\nunder = 'metro'\nconsoles = 100\nwants = { patch = 1.0 }\n\
        arrive = {}\nline = { min = '400kbit', max = '400kbit' }\nmulticast = false\n";
    let report = report(without, |record| {
        for (nth, console) in (0..).zip(&mut record.consoles) {
            (console.start, console.end) = (s(5.0), s(25.0));
            (console.upstream_packets, console.membership_changes) = (10, nth / 100 * 40);
            (console.queue_delay, console.rival_share) = (s(nth as f64), nth as f64 / 200.0);
            console.unicast_bytes = if nth < 100 { 0 } else { console.delivered_bytes };
        }
    });
    let numbers = report.figures.numbers();
    for (path, value) in [
        ("unicast_share", 0.0),
        ("unicast_share_all", 0.5),
        ("consoles.upstream_pps", 0.5),
        ("crowds.homes.queue_delay_s", 49.0),
        ("crowds.homes.rival_share", 0.245),
        ("crowds.homes.longest_wait_s", 0.15),
        ("crowds.homes.membership_changes_per_s", 0.0),
        ("crowds.plain.membership_changes_per_s", 2.0),
    ] {
        assert_eq!(numbers[path], value, "{path}");
    }
    let summary = report.to_string();
    assert!(
        summary.contains("50.00% of all bytes, and 0.00% in homes with multicast"),
        "{summary}"
    );
    assert!(summary.contains("at most 0.2 s for a block"), "{summary}");
}

#[test]
fn the_page_puts_the_worst_copy_of_a_link_first_and_does_not_call_a_slow_run_good() {
    let page = written(&report("", |_| {}), "report.html");
    let places = ["<td>metro.1<", "<td>metro.0<"].map(|cell| page.find(cell).unwrap());
    assert!(places.is_sorted());
    assert!(page.contains("verdict warn\">No promise broke, but p99 stretch is 1.990"));
    let bounded = report("[expect]\n'links.metro.copies.1.stretch.max' = { max = 2 }", |_| {});
    assert!(written(&bounded, "report.html").contains("verdict exit0"));
}

#[test]
fn consoles_jsonl_has_every_field_of_the_contract() {
    let lines = written(&report("", |_| {}), "consoles.jsonl");
    assert_eq!(lines.lines().count(), 100);
    let row: Value = serde_json::from_str(lines.lines().last().unwrap()).unwrap();
    let expected = json!({
        "console": "homes-99", "crowd": "homes", "object": "patch", "link": "metro.1", "line_bps": 400_000,
        "start_s": 0.0, "end_s": 40.0, "outcome": "complete", "wrong_bytes": 0, "stretch": 2.0,
        "multicast_bytes": 1_000_000, "unicast_bytes": 10_000, "longest_silence_s": 0.2,
        "longest_wait_s": 0.2, "refusals": 0, "peak_private_bytes": 0, "revoked_s": null,
        "last_decrypt_s": null, "last_locked_out_s": null, "last_block_s": null,
    });
    for (field, value) in expected.as_object().unwrap() {
        assert_eq!(row.get(field), Some(value), "{field}");
    }
}

#[test]
fn events_jsonl_says_whom_each_event_hit_over_all_hosts() {
    let events = [
        "at = '1s'; do = 'revoke'; crowd = 'homes'; share = 0.03",
        "at = '2s'; do = 'pause'; edge = 'leader'; for = '1s'",
        "at = '3s'; do = 'kill'; edge = 'sender'",
    ];
    let scenario = scenario(&events.map(event).concat());
    let host = |host, from, consoles, confirmed| {
        let revoked = EventRecord {
            until: None,
            confirmation: Some(Confirmation { at: s(confirmed), locked_out_from: 3 }),
            ..played(0, from, from, &[], consoles)
        };
        let events = vec![revoked, played(1, from + 1.0, from + 2.0, &[1], &[])];
        Record { events, time_zero: 1_800_000_000, ..Record::new(&scenario, false, host, 2) }
    };
    let mut records = vec![host(0, 1.25, &[4], 9.0), host(1, 1.5, &[7, 3], 9.5)];
    let report = Report::merge(records.clone()).unwrap();
    let lines = written(&report, "events.jsonl");
    let rows: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let expected = [
        json!({ "event": 0, "do": "revoke", "at_s": 1.0, "from_s": 1.25, "until_s": null,
            "relays": [], "edges": [], "consoles": ["homes-3", "homes-4", "homes-7"], "confirmations": [
                { "at_s": 9.0, "locked_out_from": 3, "consoles": ["homes-4"] },
                { "at_s": 9.5, "locked_out_from": 3, "consoles": ["homes-7", "homes-3"] }] }),
        json!({ "event": 1, "do": "pause", "at_s": 2.0, "from_s": 2.25, "until_s": 3.5,
            "relays": [], "edges": [1], "consoles": [], "confirmations": [] }),
        json!({ "event": 2, "do": "kill", "at_s": 3.0, "from_s": null, "until_s": null,
            "relays": [], "edges": [], "consoles": [], "confirmations": [] }),
    ];
    assert_eq!(rows, expected);
    assert!(written(&report, "report.json").contains(r#""time_zero_unix_s": 1800000000"#));

    records[1].events[0].consoles.push(100);
    assert!(matches!(Report::merge(records).err(), Some(MergeError::Foreign(1, _))));
}

#[test]
fn unicast_share_leaves_out_crowds_without_full_multicast() {
    let crowd = &BASE[BASE.find("[[crowd]]").unwrap()..].replace("homes", "others");
    for limit in ["multicast = false", "multicast_rate = '1Mbit'"] {
        let report =
            report(&format!("{crowd}{limit}"), |run| run.consoles[150].unicast_bytes = 1 << 30);
        assert_eq!(report.figures.unicast_share, 0.01);
    }
}

#[test]
fn a_console_that_misjudged_its_line_is_believed_only_where_it_used_a_clock() {
    let report = report("", |run| {
        let causes = [("bare_bytes", 800.0), ("headers", 50.0), ("decoding", 2.0)];
        let causes = causes.map(|(cause, s)| (cause.to_owned(), s));
        run.consoles.iter_mut().for_each(|console| console.time_spent = causes.clone().into());
    });
    let breakdown = serde_json::to_value(report.figures.breakdown).unwrap();
    assert_eq!(breakdown["median"]["causes"], json!({ "decoding": 0.1, "unaccounted": 0.4 }));
}

#[test]
fn the_breakdown_adds_up_to_the_stretch() {
    let report = report("", |run| {
        let causes =
            [("bare_bytes", 20.0), ("parity", 4.0)].map(|(cause, s)| (cause.to_owned(), s));
        run.consoles.iter_mut().for_each(|console| console.time_spent = causes.clone().into());
    });
    let breakdown = serde_json::to_value(report.figures.breakdown).unwrap();
    assert_eq!(breakdown["median"]["causes"], json!({ "parity": 0.2, "unaccounted": 0.3 }));
    assert_eq!(breakdown["slowest"]["causes"], json!({ "parity": 0.2, "unaccounted": 0.8 }));
}

#[test]
fn a_missing_console_host_spoils_only_its_own_rows() {
    let whole = Report::merge(three_hosts()).unwrap();
    let report = Report::merge(three_hosts()[..2].to_vec()).unwrap();
    assert_eq!(report.rows[..50], whole.rows[..50]);
    assert!(
        report.rows[50..].iter().all(|row| !row.recorded && row.outcome == Outcome::Unfinished)
    );
    assert_eq!((report.exit_code(), report.figures.fabric.missing_hosts), (3, 1));
}

#[test]
fn records_that_do_not_belong_together_are_refused() {
    let error = |spoil: fn(&mut Record)| {
        let mut records = three_hosts();
        spoil(&mut records[2]);
        Report::merge(records).err().unwrap()
    };
    assert!(matches!(error(|record| record.run.seed = 2), MergeError::DifferentRuns(0, 2)));
    assert!(matches!(error(|record| record.time_zero = 2), MergeError::DifferentRuns(0, 2)));
    let huge = |record: &mut Record| record.links[0].traffic[0].unicast_bytes = u64::MAX;
    assert!(matches!(error(huge), MergeError::TooLarge(2)));
    assert!(matches!(error(|record| record.host = 1), MergeError::Twice(1)));
    assert!(matches!(error(|record| record.consoles[0].console = 0), MergeError::Foreign(2, _)));
    assert!(matches!(error(|record| record.consoles[0].console = 100), MergeError::Foreign(2, _)));
    assert!(matches!(error(|record| record.links[0].copy.link = 9), MergeError::Foreign(2, _)));
}

#[test]
fn a_record_of_2000_consoles_is_small_and_reads_back() {
    let text =
        BASE.replace("consoles = 100", "consoles = 2000").replace("max = \"400", "max = \"900");
    let mut record =
        clean_run(&Scenario::parse(&text.replace("over = \"0s", "over = \"9s"), &[]).unwrap());
    for console in &mut record.consoles {
        let noise = Seeded::new(console.console.into(), "noise", "");
        console.time_spent =
            (0..9).map(|n| (format!("some_cause_{n}"), noise.fraction(n) as f32)).collect();
        console.observations = blocks_at(
            &(1..30).map(|n| 9.0 * n as f64 + noise.fraction(n)).collect::<Vec<_>>()[..5],
        );
        [console.multicast_bytes, console.unicast_bytes, console.peak_private_bytes] =
            [10, 11, 12].map(|n| noise.word(n) >> 36);
        console.cpu = s(noise.fraction(13));
    }
    let dir = tempfile::tempdir().unwrap();
    record.save(dir.path()).unwrap();
    let size = fs::metadata(dir.path().join(Record::FILE_NAME)).unwrap().len();
    assert!(size < 300_000, "{size} bytes");
    assert_eq!(Record::load(dir.path()).unwrap(), record);
}

#[test]
fn users_text_stays_text_in_the_page() {
    const MARKUP: &str = "<img src=x>";
    let text = format!("{BASE}{}", event("at='1s'; do='cut'; link='metro.1'"));
    let text =
        ["test", "homes", "metro"].iter().fold(text, |text, name| text.replace(name, MARKUP));
    let mut record = clean_run(&Scenario::parse(&text, &[]).unwrap());
    record.events.push(played(0, 1.0, 2.0, &[], &[]));
    record.void.push(MARKUP.to_owned());
    record.consoles[99].time_spent.insert(MARKUP.to_owned(), 1.0);
    let page = written(&Report::merge(vec![record]).unwrap(), "report.html");
    assert!(!page.contains("<img") && page.contains("cut: &lt;img src=x&gt;.1"));
}

#[test]
fn a_run_that_never_began_still_gets_its_files() {
    let report = Report::merge(vec![Record::new(&scenario(""), false, 0, 1)]).unwrap();
    let page = written(&report, "report.html");
    assert!(page.contains("The run is void") && !page.contains("NaN"));
    assert_eq!(
        report.figures.numbers().len(),
        self::report("", |_| {}).figures.numbers().len() - 2
    );
}

proptest! {
    #![proptest_config(crate::properties(40))]

    #[test]
    fn a_record_that_is_cut_short_or_from_another_version_is_refused(cut: prop::sample::Index) {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join(Record::FILE_NAME);
        clean_run(&scenario("")).save(dir.path()).unwrap();
        let mut bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..cut.index(bytes.len())]).unwrap();
        prop_assert!(matches!(Record::load(dir.path()), Err(RecordError::Damaged(_))));
        bytes[16] = 9;
        fs::write(&path, &bytes).unwrap();
        prop_assert!(matches!(Record::load(dir.path()), Err(RecordError::Version(_, 9))));
    }
}
