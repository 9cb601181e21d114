//! The table of lines, homes, disks and links: that its rows can be played, and that its figures measure what they say.

use tidecast_sim::bench::Case;
use tidecast_sim::bench::table::{Row, Summary, Table, rows};

fn table(case: &str, first_seed: u64, threads: usize) -> Table {
    let row = Row { name: "test/row".into(), case: case.parse().unwrap(), seeds: 2 };
    Table::play(&[row], first_seed, threads)
}

fn play(case: &str) -> Summary {
    let summary = table(case, 0, 2).rows.remove(0);
    assert_eq!(summary.breaches, [""; 0]);
    summary
}

#[test]
fn every_row_is_a_case_with_a_name_of_its_own() {
    let mut names = Vec::from_iter(rows().into_iter().map(|row| row.name));
    names.sort();
    assert!(names.len() > 50 && names.windows(2).all(|pair| pair[0] != pair[1]), "{names:?}");
}

#[test]
fn a_case_that_cannot_be_played_is_refused_with_its_cause() {
    for (case, cause) in [
        ("gb=0.001", "1 MiB"),
        ("gb=5000", "largest title"),
        ("disk=tape", "disk=tape"),
        ("bbr-neighbours", "need `link`"),
        ("lab=crowded-nodes+sample=13", "no console"),
        ("lab=crowded-nodes+wifi", "goes only with"),
        ("crowded-links+wifi", "go only with"),
        ("crowded-links+wide-link", "go only with"),
        ("crowded-links+gb=500", "0.1 to 60"),
    ] {
        let error = case.parse::<Case>().unwrap_err();
        assert!(error.contains(cause), "{error}");
    }
}

#[test]
fn results_depend_on_the_seeds_and_on_nothing_else() {
    let case =
        "converting-air+game+video+cubic-neighbours+disk=mixed+consoles=2+link=500+gb=1+scale=100";
    let [one, again, other] =
        [(5, 1), (5, 2), (7, 2)].map(|(seed, threads)| table(case, seed, threads));
    assert_eq!(one.rows[0].figures, again.rows[0].figures);
    assert_ne!(one.rows[0].by_seed, other.rows[0].by_seed);
    assert_eq!(serde_json::from_str::<Table>(&serde_json::to_string(&one).unwrap()).unwrap(), one);
}

#[test]
fn a_drive_that_is_slower_than_the_line_sets_the_pace_at_any_scale() {
    let [coarse, fine] =
        [100, 25].map(|scale| play(&format!("bare+line=900+disk=emmc+gb=2+scale={scale}")).figures);
    assert!(coarse["best_p50"] > 3.7 && coarse["p50"] >= coarse["best_p50"], "{coarse:?}");
    assert!((coarse["p50"] / fine["p50"] - 1.0).abs() < 0.1, "{coarse:?} {fine:?}");
    assert!(coarse["written"] >= 1.0, "{coarse:?}");
}

#[test]
fn two_consoles_in_a_home_share_one_titles_packets_and_split_the_line_for_two() {
    let [one, two] = [1, 2].map(|titles| {
        play(&format!("housemates+consoles=2+titles={titles}+line=100+gb=1+scale=50")).figures
    });
    assert!(one["carried"] < 1.0 && two["carried"] > 1.05, "{one:?} {two:?}");
    assert!(two["p99"] > 1.4, "{two:?}");
}

#[test]
fn a_stopped_console_keeps_its_groups_for_a_while() {
    let unheard = play("asleep+consoles=2+line=100+gb=1+scale=100").figures["unheard_s"];
    assert!((1.0..260.0).contains(&unheard), "{unheard}");
}

#[test]
fn a_relay_serves_a_home_without_multicast_within_its_links_rate() {
    let figures = play("relay+no-multicast+line=400+link=200+gb=1+scale=20").figures;
    assert!(figures["relayed_percent"] > 95.0 && figures["unicast_percent"] < 5.0, "{figures:?}");
    assert!(figures["p50"] > 2.0 && figures["dropped_percent"] < 1.0, "{figures:?}");
}

const TWO_LINKS: &str = r#"
name = "two-links"
time_limit = "5m"
fleet = { edges = 3 }
object = [{ name = "long", size = "8MB" }, { name = "short", size = "4MB" }]
link = [{ name = "backbone", rate = "100Mbit" }, { name = "node", parent = "backbone", count = 2, rate = "20Mbit" }]
event = [{ at = "2s", do = "cut", link = "node.1", for = "16s" }, { at = "5s", do = "kill", edge = "sender", for = "5s" }]

[[crowd]]
name = "homes"
under = "node"
consoles = 8
wants = { long = 0.5, short = 0.5 }
arrive = {}
line = { min = "2Mbit", max = "2Mbit" }
"#;

#[test]
fn a_scenario_of_the_lab_is_played_link_by_link_or_refused() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("two-links.toml");
    std::fs::write(&file, TWO_LINKS).unwrap();
    let case = format!("lab={}+sample=2", file.display());
    let Summary { figures, by_seed, .. } = play(&case);
    assert_eq!([figures["downloads"], figures["best_p50"]], [8.0, 1.06]);
    assert!(
        figures["best_p99"] >= 1.56 && by_seed[0] < 1.5 && by_seed[1] > 1.56,
        "{by_seed:?} {figures:?}"
    );

    std::fs::write(&file, TWO_LINKS.replace("\"kill\"", "\"isolate\"")).unwrap();
    assert!(case.parse::<Case>().unwrap_err().contains("can't play the `isolate` at 5s"));
}
