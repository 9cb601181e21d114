//! What the gateway serves when the fleet refuses a name, or can't answer.

use std::fs;
use std::io::Write;
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use tidecast_console::Refusal;
use tidecast_testing::{in_private_network, system, with_private_mounts};

use super::{Gateway, PARTIAL_FILE, issue_token};
use crate::harness::{Running, Workdir, wait_for};

#[test]
fn each_refusal_has_its_status_and_a_name_is_never_a_path() {
    let (work, mut up) = Workdir::with_fleet();
    let hash = work.publish("patch", 1_000_000);
    work.publish("recalled", 50_000_000);
    work.run("publish --fleet fleet patch --name held --release-in 1h");
    work.run("publish --fleet fleet patch --name ../é?/100%");
    let gateway = Gateway::start(&work, "--max-rate 8Mbit");
    let odd = gateway.request("../%C3%A9%3F/100%25", &[]);
    assert!(odd.status == 200 && odd.body == fs::read(work.path("patch")).unwrap());
    let names = fs::read_dir(work.path("store")).unwrap().map(|entry| entry.unwrap().file_name());
    assert!(names.into_iter().all(|name| name == *hash || name == "tidecast-gateway.lock"));
    assert_eq!(["../token", "a%00b"].map(|path| gateway.status(path)), [404, 400]);
    let held = gateway.request("held", &[]);
    assert_eq!((held.status, held.header("retry-after")), (503, "5"));
    assert_eq!(held.text(), "the title is not released yet\n");

    let mut cut = gateway.begin("recalled", &[]);
    work.run("withdraw --fleet fleet recalled");
    assert_eq!(cut.end().code(), Some(PARTIAL_FILE));
    assert_eq!(gateway.status("recalled"), 410);

    work.run("revoke --fleet fleet den");
    wait_for("even a stored title to be refused", || gateway.status("patch") == 403);
    issue_token(&work, "attic");
    wait_for("the new token", || gateway.status("patch") == 200);

    assert!(up.stop(Signal::INT).success());
    assert_eq!(gateway.status("unasked"), 504);
    gateway.fetch("patch");
}

#[test]
fn a_ban_ends_a_response_of_a_stored_title() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 60_000_000);
    let gateway = Gateway::start(&work, "");
    gateway.fetch("patch");
    // At this rate the whole would take a minute.
    let mut reading = gateway.begin("patch", &["--limit-rate", "1M"]);
    work.run("withdraw --fleet fleet patch");
    assert_eq!(reading.end().code(), Some(PARTIAL_FILE));
    assert_eq!(gateway.metric("cut_responses_total"), 1);
}

#[test]
fn a_ban_ends_a_response_whose_client_is_far_behind() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 30_000_000);
    let gateway = Gateway::start(&work, "");
    gateway.fetch("patch");
    let mut client = gateway.connect();
    write!(client, "GET /patch HTTP/1.0\r\n\r\n").unwrap();
    sleep(Duration::from_secs(12));
    work.run("withdraw --fleet fleet patch");
    wait_for("the response to be cut", || gateway.metric("cut_responses_total") == 1);
}

#[test]
fn an_old_answer_does_not_stand_in_while_an_edge_says_that_it_cannot_serve() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    let gateway = Gateway::start(&work, "");
    gateway.fetch("patch");
    up.children()[2..].iter().for_each(|edge| kill_process(*edge, Signal::KILL).unwrap());
    wait_for("the stored title to be refused", || gateway.status("patch") == 502);
}

#[test]
fn an_old_answer_does_not_stand_in_while_an_edge_serves_a_download() {
    in_private_network(|| {
        let (work, _edge) = with_one_edge("");
        work.publish("stored", 1000);
        work.publish("slow", 100_000_000);
        let gateway = Gateway::start(&work, "--max-rate 2Mbit");
        gateway.fetch("stored");
        system("nft add table ip router");
        system("nft add chain ip router in { type filter hook input priority 0 ; }");
        system("nft add rule ip router in ct state established accept");
        let _by_unicast = gateway.begin("slow", &["-r", "0-25000000"]);
        system("nft add rule ip router in ip daddr 127.0.0.2 drop");
        wait_for("the stored title to be refused", || gateway.status("stored") == 504);
    });
}

#[test]
fn responses_outlast_an_outage_beside_a_download_however_old_their_answers_were() {
    in_private_network(|| {
        let (work, mut edge) = with_one_edge("");
        work.publish("stored", 16_000_000);
        work.publish("slow", 100_000_000);
        (0..20)
            .for_each(|name| _ = work.run(&format!("publish --fleet fleet stored --name {name}")));
        let gateway = Gateway::start(&work, "--max-rate 20Mbit");
        gateway.fetch("stored");
        let _on_channels = gateway.begin("slow", &[]);
        // Answers are renewed every 10 s, so these have every age.
        let _clients = Vec::from_iter((0..20).map(|name| {
            let mut client = gateway.connect();
            write!(client, "GET /{name} HTTP/1.0\r\n\r\n").unwrap();
            client.peek(&mut [0]).unwrap();
            sleep(Duration::from_millis(500));
            client
        }));
        edge.signal(Signal::STOP);
        sleep(Duration::from_secs(25));
        assert_eq!(gateway.metric("cut_responses_total"), 0);
    });
}

fn with_one_edge(setting: &str) -> (Workdir, Running) {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2");
    let config = work.path("fleet/edge-0/edge.toml");
    fs::write(&config, format!("{setting}\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    let edge = work.start("edge --config fleet/edge-0/edge.toml");
    work.wait_until_serving(0);
    (work, edge)
}

#[test]
fn a_slice_gets_503_from_a_fleet_that_has_filled_since_it_answered() {
    in_private_network(|| {
        let (work, _edge) = with_one_edge("max_connections = 1");
        work.publish("patch", 1_000_000);
        work.publish("slow", 30_000_000);
        let gateway = Gateway::start(&work, "--max-rate 2Mbit");
        assert_eq!(gateway.status("patch"), 200);
        let _has_the_only_place = gateway.begin("slow", &["-r", "1-", "-H", "Priority: u=0"]);
        let slice = gateway.request("patch", &["-r", "0-65535"]);
        assert_eq!(slice.status, 503);
        assert_eq!(slice.text().trim(), Refusal::Overloaded.to_string());
    });
}

#[test]
fn a_headers_token_can_be_renewed_in_a_full_fleet() {
    in_private_network(|| {
        let (work, _edge) = with_one_edge("max_connections = 1");
        work.publish("slow", 30_000_000);
        issue_token(&work, "den --title other");
        let [first, renewal] = ["1h", "2h"].map(|life| {
            let token = work.run(&format!("token --fleet fleet den --valid-for {life}"));
            format!("Authorization: Bearer {}", token.trim())
        });
        let gateway = Gateway::start(&work, "--max-rate 1Mbit");
        let _has_the_only_place =
            gateway.begin("slow", &["-r", "1-", "-H", "Priority: u=0", "-H", &first]);
        let status = gateway.request("slow", &["--head", "-H", &renewal]).status;
        assert_eq!(status, 200, "the renewal was turned away");
        // Its claims are a renewal's, and its signature is another token's.
        let later = work.run("token --fleet fleet den --valid-for 3h");
        let (claims, signature) =
            (later.rsplit_once('.').unwrap().0, first.rsplit_once('.').unwrap().1);
        let forged = format!("Authorization: Bearer {claims}.{signature}");
        assert_ne!(gateway.request("slow", &["--head", "-H", &forged]).status, 200);
        assert_eq!(gateway.metric("cut_responses_total"), 0);
    });
}

#[test]
fn a_burst_of_unknown_names_cuts_no_running_response() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 45_000_000);
    let mut gateway = Gateway::start(&work, "");
    gateway.fetch("patch");
    // A new gateway has no keys, which would spare it questions.
    assert!(gateway.process.stop(Signal::TERM).success());
    let gateway = Gateway::start(&work, "");
    let mut reading = gateway.begin("patch", &["--limit-rate", "1M"]);
    sleep(Duration::from_secs(8));
    let ask = |number| {
        let mut client = gateway.connect();
        write!(client, "GET /absent-{number} HTTP/1.0\r\n\r\n").unwrap();
        client
    };
    let _clients = Vec::from_iter((0..500).map(ask));
    reading.succeed();
    assert_eq!(work.hash("patch.copy"), hash);
}

#[test]
fn questions_go_to_the_edge_that_last_answered_and_not_to_one_that_may_be_dead() {
    let (work, _up) = Workdir::with_fleet();
    let gateway = Gateway::start(&work, "--log tidecast_receiver=debug");
    (0..20).for_each(|number| assert_eq!(gateway.status(&format!("absent-{number}")), 404));
    let log = gateway.process.printed();
    let edges = log.lines().filter_map(|line| Some(line.split_once("connected to an edge")?.1));
    let edges = Vec::from_iter(edges);
    // At random, two of three would differ from the one before.
    let changes = edges.windows(2).filter(|pair| pair[0] != pair[1]).count();
    assert!(edges.len() >= 20 && changes < edges.len() / 3, "{edges:?}");
}

#[test]
fn another_fleet_at_the_address_that_last_answered_does_not_stop_a_gateway() {
    in_private_network(|| {
        with_private_mounts(|| {
            let work = Workdir::new();
            work.run(
                "init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2 127.0.0.3 127.0.0.4",
            );
            let mut edges = [0, 1, 2]
                .map(|edge| work.start(&format!("edge --config fleet/edge-{edge}/edge.toml")));
            work.run("status --fleet fleet --wait 1m");
            work.publish("patch", 1000);
            // While a name is being looked up, the profile's addresses wait a moment for it.
            let _mute_name_server = UdpSocket::bind("127.0.0.1:53").unwrap();
            fs::write(work.path("resolv.conf"), "nameserver 127.0.0.1\n").unwrap();
            system(&format!(
                "mount --bind {} /etc/resolv.conf",
                work.path("resolv.conf").display()
            ));
            let profile = work.path("fleet/console.toml");
            let named = fs::read_to_string(&profile)
                .unwrap()
                .replace("edges = [", "edges = ['slow.test:4433', ");
            assert!(named.contains("slow.test"));
            fs::write(profile, named).unwrap();

            let gateway = Gateway::start(&work, "--log tidecast_receiver=debug");
            assert_eq!(gateway.status("absent"), 404);
            let log = gateway.process.printed();
            let last =
                log.rsplit_once("an edge edge=127.0.0.").unwrap().1[..1].parse::<usize>().unwrap();
            edges[last - 2].stop(Signal::TERM);
            work.run(&format!("init --dir other --backbone 1Gbit --interface lo 127.0.0.{last}"));
            let _other = work.start("edge --config other/edge-0/edge.toml");
            work.run("status --fleet other --wait 1m");
            wait_for("the title", || gateway.status("patch") == 200);
        })
    });
}

#[test]
fn a_request_after_an_outage_is_not_refused_for_it() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 100_000_000);
    let gateway = Gateway::start(&work, "--max-rate 8Mbit");
    let reading = gateway.begin("patch", &[]);
    let signal =
        |signal| up.children()[1..].iter().for_each(|it| kill_process(*it, signal).unwrap());
    signal(Signal::STOP);
    wait_for("the outage", || gateway.request("", &[]).text().contains("no edge answers"));
    drop(reading);
    gateway.wait_for_quiet();
    wait_for("the download to rest", || gateway.metric("connections") == 1);
    sleep(Duration::from_secs(6));
    signal(Signal::CONT);
    wait_for("the last bytes", || gateway.request("patch", &["-r", "-1000"]).status == 206);
}

#[test]
fn a_name_is_served_though_another_with_its_bytes_is_stopped() {
    let (work, _up) = Workdir::with_fleet();
    let gateway = Gateway::start(&work, "--max-rate 16Mbit");
    for (name, stop) in [("late", "reschedule --release-in 1d"), ("gone", "withdraw")] {
        let (hash, twin) = (work.publish(name, 16_000_000), format!("{name}-twin"));
        work.run(&format!("publish --fleet fleet {name} --name {twin}"));
        let (mut stopped, mut served) = (gateway.begin(name, &[]), gateway.begin(&twin, &[]));
        work.run(&format!("{stop} --fleet fleet {name}"));
        served.succeed();
        assert_eq!(work.hash(&format!("{twin}.copy")), hash);
        assert_eq!(stopped.end().code(), Some(PARTIAL_FILE));
        assert_ne!(gateway.status(name), 200);
    }
}

#[test]
fn a_name_is_served_though_the_token_of_another_with_its_bytes_expires() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("beta", 20_000_000);
    work.run("publish --fleet fleet beta --name game");
    issue_token(&work, "den --title beta --valid-for 10s");
    let mut gateway = Gateway::start(&work, "--max-rate 4Mbit");
    assert_eq!(gateway.request("beta", &["-r", "0-99"]).status, 206);
    issue_token(&work, "den --title game");
    gateway.process.wait_to_print("been renewed");
    assert_eq!(gateway.hash("game"), hash);
}

#[test]
fn a_response_waits_for_a_late_renewal_though_its_twin_takes_the_download_over() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("first", 16_000_000);
    work.run("publish --fleet fleet first --name twin");
    issue_token(&work, "den --title first --valid-for 12s");
    let mut gateway = Gateway::start(&work, "--max-rate 4Mbit");
    let mut first = gateway.begin("first", &[]);
    issue_token(&work, "den --title twin");
    gateway.process.wait_to_print("been renewed");
    let _twin = gateway.begin("twin", &[]);
    gateway.process.wait_to_print("a download ended early");
    issue_token(&work, "den --title first");
    first.succeed();
    assert_eq!(work.hash("first.copy"), hash);
}

#[test]
fn a_name_that_comes_back_with_other_bytes_never_mixes_the_two() {
    in_private_network(|| {
        let work = Workdir::new();
        work.run("init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2");
        work.tool("cp", &["-a", "fleet.archive", "first-entry"]);
        let start_edge = || {
            let edge = work.start("edge --config fleet/edge-0/edge.toml");
            work.wait_until_serving(0);
            edge
        };
        let mut edge = start_edge();
        let old = work.publish("patch", 100_000_000);
        let gateway = Gateway::start(&work, "--max-rate 8Mbit");
        let mut cut = gateway.begin("patch", &[]);
        edge.stop(Signal::KILL);
        // Any copy of the history would keep the name's bytes, so all of them are lost.
        work.tool("rm", &["-r", "fleet/edge-0/data", "fleet/history", "fleet.archive"]);
        work.tool("mv", &["first-entry", "fleet.archive"]);
        let _edge = start_edge();
        let new = work.write("other", 3_000_000);
        work.run("publish --fleet fleet other --name patch");
        assert_eq!(cut.end().code(), Some(PARTIAL_FILE));
        let sent = fs::read(work.path("patch.copy")).unwrap();
        assert!(fs::read(work.path("patch")).unwrap().starts_with(&sent));

        let condition = format!("If-Range: \"{old}\"");
        // If it asked before the publish, it keeps that refusal for a second.
        let resume = || gateway.request("patch", &["-r", "1000-", "-H", &condition]);
        let mut resumed = resume();
        if resumed.status == 404 {
            sleep(Duration::from_millis(1500));
            resumed = resume();
        }
        assert_eq!((resumed.status, resumed.header("etag")), (200, &*format!("\"{new}\"")));
        assert!(resumed.body == fs::read(work.path("other")).unwrap());
    });
}

#[test]
fn a_build_is_refused_and_a_file_as_long_as_its_index_is_not() {
    let (work, _up) = Workdir::with_fleet();
    fs::create_dir(work.path("game")).unwrap();
    work.write("game/data", 1000);
    work.run("publish --fleet fleet game --name game-1");
    work.publish("file", 1021);
    let gateway = Gateway::start(&work, "");
    let refused = gateway.request("game-1", &[]);
    assert_eq!([refused.status, gateway.status("game-1")], [422; 2]);
    assert!(refused.text().contains("this is a build"));
    gateway.fetch("file");
}
