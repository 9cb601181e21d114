//! `tidecast report`, on running edges.

use std::fs;

use serde_json::Value;

use crate::harness::{Workdir, wait_for};

fn report(work: &Workdir, title: &str) -> Value {
    serde_json::from_str(&work.run(&format!("report --fleet fleet {title} --json"))).unwrap()
}

#[test]
fn a_report_has_each_download_and_its_links_peak_and_outlasts_a_restart() {
    let (work, up) = Workdir::with_fleet();
    let map = "[[link]]\nname = '<i>root'\nrate = '1Gbit'\nprefixes = ['10.0.0.0/8']\n";
    fs::write(work.path("map"), map).unwrap();
    work.run("network set --fleet fleet map");
    work.publish("patch", 12_000_000);
    work.publish("other", 1000);
    work.run("get --fleet fleet other -o other-copy");
    let get = |nth| work.start(&format!("get --fleet fleet patch -o {nth} --max-rate 20Mbit"));
    [1, 2, 3].map(get).iter_mut().for_each(|get| get.succeed());
    wait_for("the logs", || report(&work, "patch")["downloads"] == 3);

    let _up = work.restart(up);
    let figures = report(&work, "patch");
    assert_eq!([&figures["downloads"], &figures["bytes"]], [3, 36_000_000], "{figures}");
    assert!(figures["stretch"]["p99"].as_f64().unwrap() >= 1.0, "{figures}");
    let link = &figures["links"][0];
    assert_eq!((link["name"].as_str(), link["downloads"].as_u64()), (Some("<i>root"), Some(3)));
    for (peak, most) in [("peak_bps", 100_000_000), ("unicast_peak_bps", 100_000_000)] {
        assert!((1..most).contains(&link[peak].as_u64().unwrap()), "{figures}");
    }

    assert!(work.run("report --fleet fleet patch --page page").starts_with("Downloads: 3."));
    let page = fs::read_to_string(work.path("page")).unwrap();
    assert!(page.contains("<td>&lt;i&gt;root</td>") && !page.contains("<i>"));
    work.refuse("report --fleet fleet unknown", "no title");
}

#[test]
fn an_install_is_one_download_and_checks_for_updates_and_publishers_are_none() {
    let (work, _up) = Workdir::with_fleet();
    fs::create_dir(work.path("game")).unwrap();
    work.write("game/pack", 500_000);
    work.run("publish --fleet fleet game --name b1");
    (0..3).for_each(|_| drop(work.run("get --fleet fleet b1 -o copy")));
    let mut longer = fs::read(work.path("game/pack")).unwrap();
    longer.extend(b"more");
    fs::write(work.path("game/pack"), longer).unwrap();
    work.run("publish --fleet fleet game --name b2");
    work.run("get --fleet fleet b2 -o copy");

    let counts = |build| ["downloads", "counted"].map(|it| report(&work, build)[it].as_u64());
    wait_for("the last to be counted", || counts("b2").iter().all(|it| *it > Some(0)));
    assert_eq!([counts("b1"), counts("b2")], [[Some(1); 2]; 2]);
    // However soon it ended, its link has a peak.
    assert!(report(&work, "b2")["links"][0]["peak_bps"].as_u64() > Some(0));
}
