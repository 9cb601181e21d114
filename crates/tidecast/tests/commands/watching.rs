//! What an operator sees of a release: in `status`, on the page of `watch`, and through Prometheus.

use std::fs;
use std::process::Command;
use std::thread;
use std::time::Duration;

use rustix::process::{Signal, geteuid, kill_process};
use serde_json::{Value, json};
use tidecast_fabric::FreePorts;
use tidecast_trust::FleetDir;
use tidecast_trust::units::Size;

use crate::harness::{Running, Workdir, wait_for};
use crate::rollbacks::{kill_edges, start_edge};

const MARKUP: &str = "<i>patch&amp;\"";

pub fn page_of(running: &mut Running, label: &str) -> String {
    running.wait_to_print(label);
    running.printed().split_once(label).unwrap().1.split_whitespace().next().unwrap().into()
}

fn curl(work: &Workdir, arguments: &[&str]) -> String {
    work.tool("curl", &[&["-sS", "--noproxy", "*"], arguments].concat())
}

pub fn figures(work: &Workdir, page: &str) -> Value {
    serde_json::from_str(&curl(work, &[&format!("{page}figures.json")])).unwrap()
}

/// The page's HTML, once a browser has run its script for a while.
fn in_browser(work: &Workdir, page: &str) -> String {
    let flags = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
        --disable-component-update --disable-sync --user-data-dir=browser --virtual-time-budget=2000 --dump-dom";
    let as_root = geteuid().is_root().then_some("--no-sandbox");
    work.tool("chromium", &Vec::from_iter(flags.split_whitespace().chain(as_root).chain([page])))
}

/// What a finished `get` says that it received.
fn received_bytes(get: &Running) -> f64 {
    let printed = get.printed();
    let size_before = |words| {
        let mut earlier = printed.split_once(words).unwrap().0.rsplit(' ');
        let unit = earlier.next().unwrap();
        format!("{}{unit}", earlier.next().unwrap()).parse::<Size>().unwrap().0 as f64
    };
    size_before(" came by multicast") + size_before(" by unicast")
}

#[test]
fn the_page_follows_a_release_through_the_death_of_an_edge_and_then_of_all() {
    let (work, mut up) = Workdir::with_fleet();
    let page = page_of(&mut up, "watch: ");
    work.write("patch", 6_000_000);
    work.run(&format!("publish --fleet fleet patch --name {MARKUP} --release-in 1h"));
    let get =
        |copy| work.start(&format!("get --fleet fleet {MARKUP} -o {copy} --wait --max-rate 4Mbit"));
    let mut gets = [0, 1, 2, 3].map(get);
    let title = || figures(&work, &page)["titles"][0].clone();
    wait_for("four consoles to wait", || title()["waiting"] == 4);

    work.run(&format!("reschedule --fleet fleet {MARKUP} --release-in 4s"));
    wait_for("a forecast", || title()["seconds_left"].as_u64().is_some_and(|left| left > 0));
    gets.iter_mut().for_each(Running::succeed);
    wait_for("four to finish", || title()["completed"] == 4);
    let crowd = &work.status()["titles"][0]["crowd"];
    let routes = crowd["delivered_bytes"].as_object().unwrap();
    let bytes: u64 = routes.values().map(|bytes| bytes.as_u64().unwrap()).sum();
    let received: f64 = gets.iter().map(received_bytes).sum();
    assert!((bytes as f64 / received - 1.0).abs() < 0.01, "{received}: {crowd}");
    assert_eq!(crowd["missing_bytes"], 0);

    let log = |edge| fs::read_to_string(work.path(&format!("fleet/edge-{edge}/edge.log"))).unwrap();
    let edge = (0..3).find(|edge| log(*edge).contains("completed")).unwrap();
    kill_process(up.children()[1 + edge], Signal::KILL).unwrap();
    let news = format!("Edge {edge} does not answer");
    wait_for(&news, || figures(&work, &page)["concerns"][0][1] == news);
    let concerns = figures(&work, &page)["concerns"].to_string();
    assert_eq!(concerns.matches("stop no other").count(), 1, "{concerns}");
    let html = in_browser(&work, &page);
    for part in
        [&news, "<dt>Finished</dt><dd>4</dd>", ">&lt;i&gt;patch&amp;amp;\"</option>", "<canvas"]
    {
        assert!(html.contains(part), "{part}: {html}");
    }

    let mut watch = work.start("watch --fleet fleet --listen 127.0.0.1:0");
    let page = page_of(&mut watch, "fleet at ");
    wait_for("figures", || figures(&work, &page)["age"] == 0);
    let code = |more: [&str; 2]| {
        curl(&work, &[more[0], more[1], "-o", "body", "-w", "%{http_code}", &page])
    };
    let requests = [["-H", "Host: localhost:1"], ["-H", "Host: rebound.example"], ["-X", "POST"]];
    assert_eq!(requests.map(code), ["200", "403", "501"]);
    up.stop(Signal::INT);
    wait_for("old figures", || figures(&work, &page)["age"].as_u64() >= Some(5));
    let html = in_browser(&work, &page);
    assert!(html.contains("No edge answers") && html.contains("These figures are "), "{html}");
}

#[test]
fn a_build_is_not_shown_as_finished_when_only_its_index_is() {
    let (work, mut up) = Workdir::with_fleet();
    let page = page_of(&mut up, "watch: ");
    fs::create_dir(work.path("game")).unwrap();
    work.write("game/pack", 5_000_000);
    work.run("publish --fleet fleet game --name game");
    let _get = work.start("get --fleet fleet game -o copy --max-rate 200kbit");
    let titles = || figures(&work, &page)["titles"].clone();
    let is_part = |title: &Value| {
        title["label"].as_str().is_some_and(|it| it.starts_with("game: its download of "))
    };
    wait_for("the full title", || is_part(&titles()[0]));
    // Its manifest is fetched first, and that is no finished download either.
    thread::sleep(Duration::from_secs(4));
    assert_eq!((&titles()[0]["completed"], &titles()[1]), (&json!(0), &Value::Null));
}

#[test]
fn every_query_of_the_dashboard_has_an_answer_in_prometheus() {
    let (work, _up) = Workdir::with_fleet();
    let relay = work.run("init-relay --fleet fleet relay --link backbone --address 127.0.0.5:4433 --rate 1Gbit --size 1GB --out relay");
    fs::write(work.path("map.toml"), work.run("network show --fleet fleet") + &relay).unwrap();
    work.run("network set --fleet fleet map.toml");
    work.publish("patch", 20_000_000);
    let _slow = work.start("get --fleet fleet patch -o slow --max-rate 500kbit");
    work.run("get --fleet fleet patch -o copy");

    let fleet = FleetDir::open(work.path("fleet")).unwrap();
    let targets = Vec::from_iter(fleet.edges().iter().map(|edge| edge.peer_address));
    let job = json!({ "job_name": "tidecast", "scrape_interval": "1s", "static_configs": [{ "targets": targets }] });
    fs::write(work.path("prometheus.yml"), json!({ "scrape_configs": [job] }).to_string()).unwrap();
    let port = FreePorts::claim(1).unwrap();
    let address = format!("127.0.0.1:{}", port.first);
    let mut command = Command::new("prometheus");
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=samples"]);
    let mut prometheus =
        work.spawn(command.args(["--web.listen-address", &address]).current_dir(work.path("")));
    prometheus.wait_to_print("ready to receive");

    let dashboard: Value =
        serde_json::from_str(include_str!("../../../../packaging/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap();
    for target in panels.iter().flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let values = [("$job", "tidecast"), ("$title", "patch"), ("$__rate_interval", "1m")];
        let query = format!("query={}", target["expr"].as_str().unwrap());
        let query = values.iter().fold(query, |query, (name, value)| query.replace(name, value));
        wait_for(&query, || {
            let answer = curl(
                &work,
                &["--data-urlencode", &query, &format!("http://{address}/api/v1/query")],
            );
            let answer: Value = serde_json::from_str(&answer).unwrap();
            assert_eq!(answer["status"], "success", "{query}: {answer}");
            let value = answer["data"]["result"][0]["value"][1].as_str();
            value.is_some_and(|value| value.parse().is_ok_and(f64::is_finite))
        });
    }
}

#[test]
fn a_studios_page_has_only_its_own_titles() {
    let (work, _up) = Workdir::with_fleet();
    for name in ["game-1", "rival-1"] {
        work.publish(name, 300_000);
        work.run(&format!("get --fleet fleet {name} -o copy-of-{name}"));
    }
    work.run("certificate issue-studio --fleet fleet game --dir studio");
    let mut watch = work.start("watch --fleet studio --listen 127.0.0.1:0");
    let page = page_of(&mut watch, "fleet at ");
    wait_for("its download", || figures(&work, &page)["titles"][0]["completed"] == 1);
    let shown = figures(&work, &page);
    assert!(shown["fleet"].is_null() && !shown.to_string().contains("rival"), "{shown}");
    assert!(in_browser(&work, &page).contains(">game-1</option>"));
}

#[test]
fn a_console_that_is_sent_back_to_wait_has_not_failed() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 20_000_000);
    let [_waits, _gives_up] = ["a --wait", "b"]
        .map(|it| work.start(&format!("get --fleet fleet patch --max-rate 1Mbit -o {it}")));
    let title = || work.status()["titles"][0].clone();
    wait_for("both downloads", || title()["consoles"] == 2);
    work.run("reschedule --fleet fleet patch --release-in 1d");
    wait_for("one failure", || title()["failed"] == 1);
    std::thread::sleep(std::time::Duration::from_secs(2));
    wait_for("no other", || title()["failed"] == 1);
}

#[test]
fn an_edges_counts_outlast_its_death_and_its_disk() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    work.run("status --fleet fleet --wait 60s");
    std::fs::write(work.path("token"), work.run("token --fleet fleet den")).unwrap();
    for edge in [0, 1] {
        work.run(&format!(
            "get --profile {} --token-file token patch -o {edge}",
            work.profile_for(edge)
        ));
    }
    let counts_both = || {
        let status = work.command("status --fleet fleet --json --links").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap();
        status["titles"][0]["completed"] == 2 && status["links"][0]["completed"] == 2
    };
    // A frozen edge can still pass its counts on later, if it has not done so yet.
    let edge = up.children()[1];
    wait_for("another edge to have its counts", || {
        kill_process(edge, Signal::CONT).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(2));
        kill_process(edge, Signal::STOP).unwrap();
        counts_both()
    });
    kill_process(edge, Signal::KILL).unwrap();
    wait_for("the edge to end", || up.printed().contains("edge-0/edge.log) ended"));
    std::fs::remove_dir_all(work.path("fleet/edge-0/data")).unwrap();
    let _edge = start_edge(&work, 0);
    work.wait_until_serving(0);
    wait_for("its counts to come back", counts_both);
}

#[test]
fn a_removed_edges_counts_outlast_a_power_cut_and_reach_a_new_disk() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    work.run("status --fleet fleet --wait 60s");
    fs::write(work.path("token"), work.run("token --fleet fleet den")).unwrap();
    let completed_on = |edge| {
        let log = fs::read_to_string(work.path(&format!("fleet/edge-{edge}/edge.log"))).unwrap();
        log.lines().filter(|line| line.contains("completed")).count()
    };
    // An edge that can't serve for a moment sends the console to another.
    let (profile, mut downloads) = (work.profile_for(2), 0);
    wait_for("a download from the edge that will leave", || {
        downloads += 1;
        work.run(&format!("get --profile {profile} --token-file token patch -o copy-{downloads}"));
        wait_for("an edge to log it", || (0..3).map(completed_on).sum::<usize>() >= downloads);
        completed_on(2) > 0
    });
    let is_counted = || work.status()["titles"][0]["completed"] == downloads;
    let is_saved_on = |edge| {
        let saved = fs::read(work.path(&format!("fleet/edge-{edge}/data/absent-edges")));
        let copies = saved.map(|it| serde_json::from_slice::<Value>(&it).unwrap());
        copies.is_ok_and(|copies| copies["2"]["titles"]["patch"]["crowd"].is_object())
            && work.has_saved_a_download(edge, "patch")
    };
    let leaving = up.children()[3];
    wait_for("the others to have its counts", || {
        for signal in [Signal::CONT, Signal::STOP] {
            kill_process(leaving, signal).unwrap();
            std::thread::sleep(std::time::Duration::from_secs(2));
        }
        is_counted()
    });
    work.run("remove-edge --fleet fleet 2 --force");
    wait_for("the count to outlast the removal", is_counted);
    wait_for("it to be saved", || is_saved_on(0) || is_saved_on(1));
    kill_edges(&up);
    let (keeper, other) = if is_saved_on(0) { (0, 1) } else { (1, 0) };
    fs::remove_dir_all(work.path(&format!("fleet/edge-{other}/data"))).unwrap();
    let _edges = [keeper, other].map(|edge| start_edge(&work, edge));
    wait_for("the new disk to get it", || is_saved_on(other));
    wait_for("the count to outlast the power cut", is_counted);
}
