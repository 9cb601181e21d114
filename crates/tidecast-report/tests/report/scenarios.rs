//! Reading scenario files.

use std::fs;
use std::path::Path;

use proptest::prelude::*;
use tidecast_report::scenario::{Action, Disk, EdgeChoice, LinkCopy, Target};
use tidecast_report::{Scenario, ScenarioError};

use crate::run::*;

#[track_caller]
fn assert_refused(text: &str, cause: &str) {
    let error = Scenario::parse(text, &[]).expect_err(cause).to_string();
    assert!(error.contains(cause), "{error}\ndoes not say: {cause}");
}

#[test]
fn every_scenario_in_the_repository_is_valid() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let entries = [root.join("extra"), root].into_iter().flat_map(|dir| fs::read_dir(dir).unwrap());
    let files: Vec<_> =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()).collect();
    assert!(files.len() >= 20);
    for path in files {
        let scenario = Scenario::load(&path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
        assert_eq!(*path.file_stem().unwrap(), *scenario.name);
    }
}

#[test]
fn the_example_in_the_docs_is_valid() {
    let docs = include_str!("../../../../docs/internals/scenarios.md");
    let example = docs.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    assert_eq!(Scenario::parse(example, &[]).unwrap().events.len(), 1);
}

#[test]
fn defaults_are_the_contracts() {
    let scenario = scenario("");
    let (link, crowd) = (&scenario.links[0], &scenario.crowds[0]);
    assert_eq!((link.count, link.delay, link.loss, link.buffer), (1, s(0.0), 0.0, s(0.05)));
    let line = &crowd.line_kind;
    assert_eq!((line.delay, line.loss, line.burst, line.reorder), (s(0.005), 0.0, 1.0, 0.0));
    assert_eq!((line.multicast, line.multicast_rate_bps, line.max_groups), (true, None, 16));
    assert_eq!((line.join_delay, line.leave_delay), (s(0.02), s(0.02)));
}

#[test]
fn homes_and_neighbours_that_make_no_sense_are_refused() {
    for (keys, cause) in [
        ("wifi = { rate = '0Mbit' }", "rates must be above 0"),
        ("wifi = { rate = '5Mbit', dtim = '100ms' }", "need a `basic_rate`"),
        ("wifi = { rate = '5Mbit', fading = 1 }", "`fading`"),
        ("queuing = 'fq'\nbucket = '10ms'", "`bucket` goes only with"),
        ("game = '1Gbit'", "`line.max` at most"),
        ("disk = { kind = 'tape' }", "hard-disk"),
        ("disk = { kind = 'emmc', scale = 0 }", "`disk.scale`"),
        ("housemates = true\nwhole = 2", "summary consoles take only"),
        (
            "housemates = true\n[[event]]\nat = '1s'\ndo = 'cut'\ncrowd = 'homes'",
            "can't be changed",
        ),
    ] {
        assert_refused(&format!("{BASE}{keys}"), cause);
    }
    let neighbours = "count = 2\nneighbours = [{ count = 3, line = '5Mbit', on = '5s' }]";
    assert_refused(&BASE.replace("count = 2", neighbours), "`on` with `off`");
}

#[test]
fn housemates_have_one_link_and_one_line() {
    let text = format!("{BASE}housemates = true").replace(r#"max = "400kbit""#, "max = '9Mbit'");
    let consoles = tidecast_report::Population::new(&Scenario::parse(&text, &[]).unwrap()).consoles;
    let pairs = Vec::from_iter(
        consoles.iter().filter_map(|it| Some((it, consoles[it.housemate? as usize]))),
    );
    assert_eq!(pairs.len(), 50);
    assert!(
        pairs.iter().all(|(one, other)| (one.under, one.line_bps) == (other.under, other.line_bps))
    );
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let text = format!("\u{feff}{}", BASE.replace('\n', "\r\n"));
    let windows = Scenario::parse(&text, &[]).unwrap();
    assert_eq!(Scenario { text: BASE.to_owned(), ..windows }, scenario(""));
}

#[test]
fn an_objects_file_is_found_beside_the_scenario() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("test.toml");
    fs::write(&path, BASE.replace(r#"size = "1MB""#, "file = 'patch.bin'")).unwrap();
    assert!(
        matches!(Scenario::load(&path), Err(ScenarioError::Read { path, .. }) if path.ends_with("patch.bin"))
    );
    fs::write(dir.path().join("patch.bin"), [7; 300]).unwrap();
    assert_eq!(Scenario::load(&path).unwrap().objects[0].size, 300);
}

#[test]
fn links_may_come_before_their_parents() {
    let street = "[[link]]\nname='street'\nparent='metro'\ncount=6\nrate='9Mbit'\n[[link]]";
    let scenario = Scenario::parse(&BASE.replacen("[[link]]", street, 1), &[]).unwrap();
    let path: Vec<_> =
        scenario.path_up(LinkCopy { link: 2, copy: 5 }).map(|c| (c.link, c.copy)).collect();
    assert_eq!(path, [(2, 5), (1, 1), (0, 0)]);
}

#[test]
fn events_are_resolved_and_put_in_order() {
    let kill = event("at='9s'; do='kill'; edge='all'; disk='old'; for='2s'");
    let events = scenario(&(kill + &event("at='1s'; do='change-address'; crowd='homes'"))).events;
    assert_eq!(events[0].target, Target::Crowd { crowd: 0, share: 1.0 });
    assert_eq!(events[1].target, Target::Edge(EdgeChoice::Listed(vec![0, 1])));
    assert_eq!(
        (events[1].action, events[1].lasts),
        (Action::Kill { disk: Disk::Old }, Some(s(2.0)))
    );
}

#[test]
fn a_wrong_table_is_refused_with_its_cause() {
    for (right, wrong, cause) in [
        ("seed = 1", "sead = 1", "unknown field `sead`"),
        ("shape = ", "form = ", "unknown field `form`"),
        ("\"5m\"", "\"0s\"", "time_limit: it must be above 0"),
        ("edges = 2", "edges = 0", "`edges` is 1 to"),
        ("1MB", "1Mb", "\"1Mb\" is not a number followed by"),
        ("1MB", "0B", "it has 0 bytes"),
        ("size = \"1MB\"", "", "either `size` or `file`"),
        ("\"homes\"", "\"../homes\"", "can't be used as a file name"),
        ("name = \"metro\"", "name = \"backbone\"", "used twice"),
        ("parent = \"backbone\"", "", "here 2 have none"),
        ("parent = \"backbone\"", "parent = \"metro\"", "does not lead to the backbone"),
        ("rate = \"100Mbit\"", "rate = \"1Gbit\"\ncount = 2", "its `count` must be 1"),
        ("under = \"metro\"", "under = \"metro.2\"", "past the last copy, metro.1"),
        ("under = \"metro\"", "under = \"ring\"", "crowd \"homes\": no link \"ring\""),
        ("patch = 1.0", "game = 1.0", "\"game\", which is not an object"),
        ("patch = 1.0", "patch = 0.5", "add up to 0.500"),
        ("min = \"400kbit\"", "min = \"1Mbit\"", "`line.min` is above `line.max`"),
        ("consoles = 100", "consoles = 100\nloss = nan", "`loss` runs from 0 to 1"),
        ("consoles = 100", "consoles = 100\nburst = 0.5", "`burst` is 1 at least"),
        ("consoles = 100", "consoles = 100\nburst = 2\nburst_time = '9ms'", "not both"),
        ("consoles = 100", "consoles = 100\nburst_time = '0ms'", "must be above 0"),
        ("consoles = 100", "consoles = 100\nbucket = '2m'", "`bucket` is 60s at most"),
        ("consoles = 100", "consoles = 100\nmtu = 20", "`mtu` is 68 at least"),
        ("consoles = 100", "consoles = 100\nigmp_loss = 2", "`igmp_loss` runs from 0 to 1"),
        ("consoles = 100", "consoles = 100\nrival = 'vegas'", "unknown variant `vegas`"),
        ("consoles = 100", "consoles = 4000000000", "the limit is 8000000"),
    ] {
        assert_refused(&BASE.replace(right, wrong), cause);
    }
}

#[test]
fn a_wrong_event_is_refused_with_its_cause() {
    for (keys, cause) in [
        ("do='explode'; edge=0", "unknown variant `explode`"),
        ("do='cut'", "event 1: an event names exactly one of"),
        ("do='cut'; link='metro'; crowd='homes'", "exactly one of"),
        ("do='cut'; edge=0", "`cut` takes `link` or `crowd`, not `edge`"),
        ("do='cut'; link='metro'; loss=0.1", "`loss` does not belong"),
        ("do='cut'; link='metro'; share=0.1", "`share` does not belong"),
        ("do='kill'; crowd='homes'; disk='old'", "`disk` does not belong"),
        ("do='revoke'; crowd='homes'; for='1s'", "`for` does not belong"),
        ("do='loss'; link='metro'", "needs `loss`"),
        ("do='stall-reader'; crowd='homes'", "needs `for`"),
        ("do='rate'; link='metro'; factor=0", "`factor` must be above 0"),
        ("do='kill'; edge=[0, 2]", "there is no edge 2"),
        ("do='kill'; edge=-1", "`edge` is an index"),
        ("do='kill'; edge='busiest'", "edge \"busiest\" is not"),
        ("do='pause'; crowd='flats'", "there is no crowd \"flats\""),
    ] {
        assert_refused(&format!("{BASE}{}", event(&format!("at='1s'; {keys}"))), cause);
    }
}

#[test]
fn a_wrong_expectation_is_refused_with_its_cause() {
    for (line, cause) in [
        ("'stretch.p90' = { max = 1 }", "\"stretch.p90\": report.json has no such number"),
        ("'stretch' = { max = 1 }", "no such number"),
        ("'crowds.flats.stretch.max' = { max = 1 }", "no such number"),
        ("'offload' = {}", "needs `min` or `max`"),
        ("'offload' = { min = 2, max = 1 }", "no number lies between"),
        ("'offload' = { most = 1 }", "unknown field `most`"),
    ] {
        assert_refused(&format!("{BASE}[expect]\n{line}"), cause);
    }
}

proptest! {
    #![proptest_config(crate::properties(1000))]

    #[test]
    fn an_edited_scenario_is_refused_or_can_be_cast(
        at in 0..BASE.len(),
        removed in 0..3usize,
        inserted in "[-0-9a-z.\"=\n ]{0,2}|\\PC",
    ) {
        let text = [&BASE[..at], &inserted, &BASE[BASE.len().min(at + removed)..]].concat();
        match Scenario::parse(&text, &[]) {
            Ok(scenario) => {
                let population = tidecast_report::Population::new(&scenario);
                prop_assert_eq!(population.consoles.len(), scenario.crowds[0].consoles as usize);
            }
            Err(error) => prop_assert!(!error.to_string().is_empty()),
        }
    }
}
