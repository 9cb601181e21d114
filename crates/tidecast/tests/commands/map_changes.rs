use std::fs;

use crate::harness::Workdir;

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
