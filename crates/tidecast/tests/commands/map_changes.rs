use std::fs;

use crate::harness::{Workdir, wait_for};

const ROOT: &str = "[[link]]\nname = 'backbone'\nrate = '10Gbit'\n";

fn link(name: &str, rate: &str, prefixes: &str) -> String {
    format!(
        "[[link]]\nname = '{name}'\nparent = 'backbone'\nrate = '{rate}'\nprefixes = [{prefixes}]\n"
    )
}

#[test]
fn a_dry_run_lists_the_changes_and_makes_no_entry_while_an_unchanged_map_makes_one() {
    let (work, _up) = Workdir::with_fleet();
    let set = |links: [&str; 3], option: &str| {
        fs::write(work.path("map.toml"), links.concat()).unwrap();
        work.run(&format!("network set --fleet fleet map.toml {option}"))
    };
    let entries = || {
        let edges = work.status()["edges"].as_array().unwrap().clone();
        edges.iter().filter_map(|edge| edge["report"]["fleet"]["applied"].as_u64()).max().unwrap()
    };
    let north = link("north", "1Gbit", "'10.1.0.0/16', '10.2.0.0/16'");
    let (south, at_first) = (link("south", "1Gbit", "'10.3.0.0/16'"), entries());
    set([ROOT, &north, &south], "");
    let before = (entries(), work.run("network show --fleet fleet"));
    assert!(before.0 > at_first);

    assert!(set([ROOT, &north, &south], "").contains("nothing changes"));
    assert!(set([&south, &north, ROOT], "").contains("nothing changes"));
    assert!(entries() >= before.0 + 2);
    let before = (entries(), before.1);
    let wider = link("north", "2Gbit", "'10.4.0.0/16', '10.1.0.0/16'");
    assert_eq!(
        set([ROOT, &wider, &link("west", "1Gbit", "'10.5.0.0/16'")], "--dry-run"),
        r#"Remove the link "south"
Change prefixes of the link "north": -"10.2.0.0/16" +"10.4.0.0/16"
Change rate of the link "north": -"1Gbit" +"2Gbit"
Add the link "west"
This was a dry run, so nothing has changed.
"#
    );
    assert_eq!((entries(), work.run("network show --fleet fleet")), before);
}

#[test]
fn a_large_map_is_stored_once_and_checkpoints_change_nothing_however_they_are_harmed() {
    let (work, mut up) = Workdir::with_fleet();
    let set = |first: usize| {
        let homes = |nth| link(&format!("pon-{nth}"), "2Gbit", &format!("'2001:db8:{nth:x}::/48'"));
        let links = String::from_iter((first..3000).map(homes));
        fs::write(work.path("map.toml"), links + ROOT).unwrap();
        work.run("network set --fleet fleet map.toml");
        fs::metadata(work.path("fleet/history")).unwrap().len()
    };
    let sizes = [3, 2, 2, 0].map(set);
    assert!(sizes[0] > 100_000 && sizes[3] - sizes[0] < 5000, "{sizes:?}");

    let folders = ["fleet", "fleet/edge-0/data", "fleet/edge-1/data", "fleet/edge-2/data"];
    let files = folders.map(|folder| work.path(folder).join("history-checkpoint"));
    let shown = work.run("network show --fleet fleet");
    for is_harmed in [false, true] {
        wait_for("the checkpoints", || files.iter().all(|file| file.exists()));
        if is_harmed {
            files.iter().for_each(|file| fs::write(file, "damaged").unwrap());
        }
        up = work.restart(up);
        assert_eq!(work.run("network show --fleet fleet"), shown);
    }
    work.status();
    wait_for("new ones", || files.iter().all(|file| fs::metadata(file).unwrap().len() > 100_000));

    // The folder's checkpoint hides no damage to the entries that it covers.
    let whole = fs::read(work.path("fleet/history")).unwrap();
    let mut damaged = whole.clone();
    damaged[50_000] ^= 1;
    fs::write(work.path("fleet/history"), damaged).unwrap();
    work.status();
    assert!(fs::read(work.path("fleet/history")).unwrap().starts_with(&whole));
}
