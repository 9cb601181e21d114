use std::os::unix::net::UnixDatagram;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Signal, kill_process};
use serde_json::json;
use tidecast_fabric::FreePorts;
use tidecast_testing::in_private_network;

use crate::certificates::states;
use crate::harness::{PATIENCE, Running, Workdir, wait_for};

fn start_edge(work: &Workdir, edge: u16) -> Running {
    let arguments = format!("edge --config fleet/edge-{edge}/edge.toml --log-format json");
    work.spawn(work.command(&arguments).env("NOTIFY_SOCKET", work.path("notify")))
}

#[test]
fn an_edge_outlives_sighup() {
    let (work, up) = Workdir::with_fleet();
    kill_process(up.children()[1], Signal::HUP).unwrap();
    let log = || std::fs::read_to_string(work.path("fleet/edge-0/edge.log")).unwrap();
    wait_for("its warning", || log().contains("ignoring SIGHUP"));
    assert_eq!(work.health(0), "serving");
}

#[test]
fn a_download_lives_through_a_restart_of_every_edge() {
    let (work, mut up) = Workdir::with_fleet();
    let object = work.publish("patch", 30_000_000);
    work.run("get --fleet fleet patch -o first --unicast-only");
    let mut get = work.start("get --fleet fleet patch -o copy --max-rate 12Mbit --timeout 10s");
    work.wait_for_partial("copy", 1);

    let systemd = UnixDatagram::bind(work.path("notify")).unwrap();
    systemd.set_read_timeout(Some(PATIENCE)).unwrap();
    let mut restarted = Vec::new();
    for (edge, &pid) in (0..).zip(&up.children()[1..]) {
        assert!(get.is_running(), "{}", get.printed());
        if edge == 0 {
            work.run("drain --fleet fleet 0");
        } else {
            kill_process(pid, Signal::TERM).unwrap();
        }
        up.wait_to_print(&format!("edge-{edge}/edge.log) ended with exit status: 0"));
        restarted.push(start_edge(&work, edge));
        let mut notice = [0; 8];
        systemd.recv(&mut notice).unwrap();
        assert_eq!(&notice, b"READY=1\n");
        assert_eq!(work.health(edge), "serving");
    }
    let delivered = work.status()["delivered_bytes"].as_u64().unwrap();
    assert!(delivered >= 30_000_000, "the restarts wiped the first download: {delivered}");
    get.succeed();
    assert_eq!(work.hash("copy"), object);

    let log = restarted[0].printed();
    let first: serde_json::Value = serde_json::from_str(log.lines().next().unwrap()).unwrap();
    assert!(first["level"].is_string() && first["message"].is_string(), "{log}");
}

/// On the kernel's sockets, where `--unicast-only` keeps every channel silent.
#[test]
fn a_fleet_from_init_can_have_every_edge_swapped_for_another() {
    let free = FreePorts::claim(2).unwrap();
    let (console, peer) = (free.first, free.first + 1);
    let ports =
        format!("--console-port {console} --peer-port {peer} --metrics-listen 127.0.0.1:{peer}");
    let work = Workdir::new();
    let voters_are = |voters: serde_json::Value| {
        wait_for(&format!("the voters to be {voters}"), || {
            let status = work.status();
            let mut views =
                status["edges"].as_array().unwrap().iter().map(|it| &it["report"]["fleet"]);
            // The old voters are needed too, until they have given up their seats.
            views.all(|view| view["voters"] == voters && view["voter_sets"] == json!([voters]))
                && status["titles"][0]["held_by"] == voters
        })
    };
    work.run(&format!(
        "init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2,127.0.0.3 {ports}"
    ));
    let mut edges = vec![start_edge(&work, 0), start_edge(&work, 1)];
    work.run("status --fleet fleet --wait 60s");
    let object = work.publish("patch", 2_000_000);

    let tuning = "s/^mtu = .*/mtu = 1280/; 1i scrub_every = \"15m\"";
    work.tool("sed", &["-i", tuning, "fleet/edge-1/edge.toml"]);
    work.run(&format!("add-edge --fleet fleet 127.0.0.4 {ports}"));
    assert!(work.run("check fleet/edge-0/edge.toml").contains("edge 0 in a fleet of 3"));
    work.run("check fleet/fleet.toml");
    let config = std::fs::read_to_string(work.path("fleet/edge-2/edge.toml")).unwrap();
    assert!(config.contains("mtu = 1280") && config.contains("scrub_every"), "{config}");
    edges.push(start_edge(&work, 2));
    voters_are(json!([0, 1, 2]));

    work.refuse(&format!("replace-edge --fleet fleet 2 127.0.0.3 {ports}"), "edge 1 is at");
    edges[0].stop(Signal::KILL);
    std::fs::remove_dir_all(work.path("fleet/edge-0")).unwrap();
    work.run(&format!("replace-edge --fleet fleet 0 127.0.0.2 {ports}"));
    edges[0] = start_edge(&work, 0);
    work.wait_until_serving(0);
    assert_eq!(states(&work)[1..3], ["edge-0 revoked", "edge-0 current"]);
    voters_are(json!([0, 1, 2]));

    work.run(&format!("replace-edge --fleet fleet 1 127.0.0.5 {ports}"));
    edges[1] = start_edge(&work, 3);
    voters_are(json!([0, 2, 3]));

    work.run("remove-edge --fleet fleet 0");
    edges.remove(0);
    voters_are(json!([2, 3]));
    work.run("check fleet");
    work.run("get --fleet fleet patch -o copy --unicast-only");
    assert_eq!(work.hash("copy"), object);

    // Neither of the edges that are left was there at the founding.
    for (running, edge) in edges.iter_mut().zip([3, 2]) {
        running.stop(Signal::KILL);
        std::fs::remove_dir_all(work.path(&format!("fleet/edge-{edge}/data"))).unwrap();
    }
    let _edges = [start_edge(&work, 2), start_edge(&work, 3)];
    wait_for("the title to be missed", || work.status()["titles"][0]["lost"] == true);
    work.run("publish --fleet fleet patch --name patch");
    work.run("status --fleet fleet --wait 60s");
}

#[test]
fn an_edge_that_restarts_while_another_is_down_needs_nobody_and_a_minority_needs_one_command() {
    let (work, up) = Workdir::with_fleet();
    let object = work.publish("patch", 100_000);
    work.run("status --fleet fleet --wait 60s");
    assert_eq!(work.start("continue-without --fleet fleet 0 1").end().code(), Some(1));
    let edges = up.children()[1..3].to_vec();
    edges.iter().for_each(|pid| kill_process(*pid, Signal::KILL).unwrap());

    // At once, while the kernel may still be closing the old process's ports.
    let restarted = start_edge(&work, 1);
    work.wait_until_serving(1);
    assert!(work.run("get --fleet fleet patch -o copy").contains(&object));

    drop(restarted);
    wait_for("the last edge to stop serving", || work.health(2) != "serving");
    work.run("continue-without --fleet fleet 0 1");
    assert!(work.run("get --fleet fleet patch -o another").contains(&object));
}

#[test]
fn an_edge_waits_a_moment_for_the_process_that_has_its_folder() {
    let (work, up) = Workdir::with_fleet();
    work.refuse("edge --config fleet/edge-0/edge.toml", "another edge is running on it");
    let _successor = start_edge(&work, 0);
    sleep(Duration::from_millis(500));
    kill_process(up.children()[1], Signal::KILL).unwrap();
    work.wait_until_serving(0);
}

#[test]
fn an_edge_refuses_the_data_of_another_fleet() {
    let (work, mut up) = Workdir::with_fleet();
    assert!(up.stop(Signal::INT).success());
    work.run("init --dir new --backbone 1Gbit --interface lo 127.0.0.2");
    work.tool("cp", &["-a", "fleet/edge-0/data", "new/edge-0"]);
    work.refuse("edge --config new/edge-0/edge.toml", "a fleet with another authority");
}

/// A fleet of three on a private network, with a title.
pub fn fleet_on_loopback() -> (Workdir, [Running; 3]) {
    let work = Workdir::new();
    work.run("init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2,127.0.0.3,127.0.0.4");
    let edges = [0, 1, 2].map(|edge| start_edge(&work, edge));
    work.run("status --fleet fleet --wait 60s");
    work.publish("patch", 1000);
    work.run("status --fleet fleet --wait 60s");
    (work, edges)
}

pub fn add_edge(work: &Workdir, edge: u16) -> Running {
    let host = format!("127.0.0.{}", edge + 2);
    work.run(&format!("add-edge --fleet fleet {host} --metrics-listen {host}:9500"));
    let running = start_edge(work, edge);
    wait_for("its copy", || {
        work.status()["titles"][0]["held_by"].as_array().is_some_and(|it| it.contains(&json!(edge)))
    });
    running
}

#[test]
fn a_named_admins_folder_learns_of_the_edges_that_replaced_most_of_its_own() {
    in_private_network(|| {
        let (work, [_kept, second, third]) = fleet_on_loopback();
        for admin in ["ana", "bo", "cy"] {
            work.run(&format!("certificate issue-admin --fleet fleet {admin} --dir {admin}"));
        }
        let _added = [3, 4].map(|edge| add_edge(&work, edge));
        for (edge, running) in [(1, second), (2, third)] {
            work.run(&format!("remove-edge --fleet fleet {edge} --force"));
            drop(running);
        }
        work.run("certificate revoke --fleet fleet edge-1");
        work.tool("chown", &["1234", "cy/fleet.toml"]);
        let listed = work.hash("cy/fleet.toml");
        assert!(work.run("status --fleet cy").contains("127.0.0.6"));
        assert!(work.hash("cy/fleet.toml") == listed && !work.path("cy/revoked.crl").exists());
        work.tool("chown", &["--reference", "cy", "cy/fleet.toml"]);
        work.run("status --fleet ana --wait 60s");
        work.write("next", 1000);
        work.run("publish --fleet bo next --name next");
        work.run("withdraw --fleet cy next");
        work.run("token-key rotate --fleet fleet");
        work.run("certificate renew --fleet fleet");
        work.run("check fleet ana");
    });
}

#[test]
fn a_backup_is_restored_though_the_other_edges_addresses_are_gone() {
    in_private_network(|| {
        let (work, edges) = fleet_on_loopback();
        drop(edges);
        for (file, list) in [("fleet/fleet.toml", "edges"), ("fleet/edge-0/edge.toml", "peers")] {
            let text = std::fs::read_to_string(work.path(file)).unwrap();
            let (kept, _) = text.split_once(&format!("[[{list}]]\nid = 1")).unwrap();
            std::fs::write(work.path(file), kept.replace("127.0.0.2:", "127.0.0.9:")).unwrap();
        }
        let _first = start_edge(&work, 0);
        work.run("continue-without --fleet fleet 1 2");
        for edge in [1, 2] {
            work.run(&format!("remove-edge --fleet fleet {edge}"));
        }
        let _second = add_edge(&work, 3);
        work.run("get --fleet fleet patch -o copy --unicast-only");
    });
}

#[test]
fn an_edge_that_has_not_joined_is_not_needed_for_a_cold_start() {
    in_private_network(|| {
        let (work, edges) = fleet_on_loopback();
        work.run("certificate renew --fleet fleet admin");
        work.run("certificate revoke --fleet fleet --superseded");
        work.run("add-edge --fleet fleet 127.0.0.5");
        drop(edges);
        let _edges = [0, 1].map(|edge| start_edge(&work, edge));
        work.run("get --fleet fleet patch -o copy --unicast-only");
    });
}

#[test]
fn a_voter_at_a_third_site_lets_either_of_two_be_lost_and_serves_nobody() {
    in_private_network(|| {
        let work = Workdir::new();
        let mut init = work.start(
            "init --dir fleet --backbone 1Gbit --interface lo 127.0.0.2@east 127.0.0.3@west",
        );
        init.succeed();
        let mut edges = vec![start_edge(&work, 0), start_edge(&work, 1)];
        for told in [init.printed(), work.run("status --fleet fleet --wait 60s")] {
            assert!(told.contains("the loss of the site west would stop"), "{told}");
        }
        let object = work.publish("patch", 1000);
        work.run("add-edge --fleet fleet 127.0.0.4@north --voter");
        edges.push(start_edge(&work, 2));
        edges[2].wait_to_print("ready, with every title");
        wait_for("its vote", || work.status()["edges"][2]["report"]["fleet"]["votes"] == true);
        assert!(!work.run("status --fleet fleet --wait 60s").contains("Warning"));
        wait_for("its state", || work.health(2) == "voting");
        assert!(!work.run("check fleet/console.toml").contains("127.0.0.4"));
        work.run("drain --fleet fleet 1");
        edges[1].succeed();
        work.refuse("add-edge --fleet fleet 127.0.0.2 --voter", "would stop serving");
        assert!(work.run("get --fleet fleet patch -o copy --unicast-only").contains(&object));
        assert_eq!(work.status()["titles"][0]["held_by"], json!([0]));
        assert_eq!(work.status()["edges"][2]["report"]["store"]["stored_bytes"], 0);
    });
}

#[test]
fn a_certificate_is_revoked_with_most_voters_up_though_most_edges_are_down() {
    in_private_network(|| {
        let (work, hosts) =
            (Workdir::new(), String::from_iter((2..13).map(|it| format!(" 127.0.0.{it}"))));
        work.run(&format!("init --dir fleet --backbone 1Gbit --interface lo{hosts}"));
        let _edges = [0, 1, 2, 3, 4].map(|edge| start_edge(&work, edge));
        (0..5).for_each(|edge| work.wait_until_serving(edge));
        assert!(!work.run("status --fleet fleet").contains("remove-edge"));
        work.run("certificate issue-admin --fleet fleet ana --dir ana");
        work.run("certificate revoke --fleet fleet admin-ana");
        work.refuse("list --fleet ana", "is revoked");
    });
}
