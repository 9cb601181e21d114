use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::ops::Range;
use std::time::Duration;
use std::{fs, thread};

use quinn::{RecvStream, SendStream};
use tidecast_edge::admin::{Client, Error, Health};
use tidecast_fleet::{Service, admin_connect, rpc};
use tidecast_sender::faults::Fault;
use tidecast_trust::FleetDir;
use tidecast_wire::layout::Layout;
use tidecast_wire::refusal::Refusal;

use crate::harness::{TestFleet, eventually, id, name, random};

fn http_get(address: SocketAddr, path: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "GET {path} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn status_sums_the_edges_and_follows_their_deaths() {
    let mut fleet = TestFleet::start(3);
    for edge in 0..3 {
        let stats = &fleet.edge(edge).stats;
        stats.members.set(10);
        stats.multicast_bytes.add(100);
        stats.unicast_bytes.add(1);
        stats.delivered_bytes.add(1000);
    }
    let status = fleet.full_status();
    assert!(status.can_serve && status.key_epoch.is_some());
    assert_eq!((status.members, status.backbone_saved_bytes), (30, 2697));

    let first = status.leader.unwrap();
    fleet.stop(first.0.into());
    let status = fleet.full_status();
    let second = status.leader.unwrap();
    assert!(status.can_serve && second != first);
    assert!(status.edges[usize::from(first.0)].error.is_some());

    fleet.stop(second.0.into());
    assert!(!fleet.client.status().can_serve);
    (0..3).for_each(|edge| fleet.stop(edge));
    assert!(matches!(fleet.client.list(), Err(Error::Unreachable(_))));
}

#[test]
fn a_revocation_made_in_an_outage_is_confirmed_when_the_fleet_returns() {
    let mut fleet = TestFleet::start(3);
    let before = fleet.client.status().key_epoch.unwrap();
    (0..3).for_each(|edge| fleet.stop(edge));
    let client = Client::new(&fleet.folder).unwrap();
    let revoking = thread::spawn(move || client.revoke(vec![name("console 7")]));
    (0..3).for_each(|edge| fleet.restart(edge));
    assert!(revoking.join().unwrap().unwrap() > before);
    let knows =
        |edge| fleet.edge(edge).fleet.catalogue().borrow().revoked.contains(&name("console 7"));
    assert!((0..3).any(knows));
}

#[test]
fn a_ban_that_the_archive_takes_during_the_wait_for_its_lockout_ends_as_confirmed() {
    let fleet = TestFleet::start(1);
    let (archive, away) = (fleet.folder.path().with_extension("archive"), fleet.file(b""));
    fs::remove_file(&away).and_then(|()| fs::rename(&archive, &away)).unwrap();
    let ban = fleet.client.begin_revoking(&[name("thief")]).unwrap();
    assert!(!fleet.client.await_lockout(ban).unwrap().1);
    fs::rename(&away, &archive).unwrap();
    eventually("it is confirmed", || fleet.client.await_lockout(ban).unwrap().1);
}

#[test]
fn metrics_keep_a_name_as_text_and_health_follows_a_drain() {
    let fleet = TestFleet::start(1);
    fleet.publish_to_all(r#"a"} 9 \ b"#, b"bytes");
    let edge = fleet.edge(0);
    edge.stats.joins_refused.add(3);
    let text = http_get(edge.metrics, "/metrics");
    let lines: Vec<_> = text.lines().collect();
    for line in [
        r#"tidecast_title_held{title="a\"} 9 \\ b"} 1"#,
        "# TYPE tidecast_joins_refused_total counter",
        "tidecast_joins_refused_total 3",
        "tidecast_leader 1",
    ] {
        assert!(lines.contains(&line), "{line} is not in {text}");
    }
    assert!(http_get(edge.metrics, "/health").starts_with("HTTP/1.0 200"));
    assert!(http_get(edge.metrics, "/other").starts_with("HTTP/1.0 404"));

    assert!(matches!(fleet.client.drain(id(5)), Err(Error::Refused(_))));
    fleet.client.drain(id(0)).unwrap();
    assert!(http_get(edge.metrics, "/health").starts_with("HTTP/1.0 503"));
    assert_eq!(fleet.client.status().edges[0].report.as_ref().unwrap().health, Health::Draining);
}

#[test]
fn a_fault_shows_in_health_status_and_metrics_until_it_is_cleared() {
    let fleet = TestFleet::start(1);
    let edge = fleet.edge(0);
    edge.stats.faults.set(Fault::SendsFailing, Some("no route".into()));
    let health = http_get(edge.metrics, "/health");
    assert!(health.starts_with("HTTP/1.0 503") && health.ends_with("degraded: no route\n"));
    assert!(http_get(edge.metrics, "/metrics").contains("fault{fault=\"sends_failing\"} 1"));
    let status = fleet.full_status();
    assert!(status.can_serve);
    assert_eq!(status.edges[0].report.as_ref().unwrap().faults["sends_failing"], "no route");

    edge.stats.faults.set(Fault::SendsFailing, None);
    assert!(http_get(edge.metrics, "/health").starts_with("HTTP/1.0 200"));
    assert!(http_get(edge.metrics, "/metrics").contains("fault{fault=\"sends_failing\"} 0"));
}

#[test]
fn health_is_what_the_shards_would_tell_a_console() {
    let fleet = TestFleet::start(1);
    let edge = fleet.edge(0);
    let says = |refusal, is_turning: bool, state: &str| {
        eventually(state, || {
            if is_turning {
                edge.stats.admissions.note(1, tidecast_net::now(), refusal);
            }
            let page = http_get(edge.metrics, "/health");
            page.ends_with(&format!("\n{state}\n"))
                && page.starts_with("HTTP/1.0 200") == (state == "serving")
                && fleet.client.status().can_serve == (state == "serving")
        });
    };
    says(Some(Refusal::NoQuorum), true, "no quorum");
    says(None, true, "serving");
    says(None, false, "stalled");
}

#[test]
fn an_edge_is_not_healthy_once_it_stops_admitting_consoles() {
    let mut fleet = TestFleet::start(3);
    (1..3).for_each(|edge| fleet.stop(edge));
    let edge = fleet.edge(0);
    eventually("it admits nobody", || !edge.fleet.is_current(tidecast_net::now()));
    assert!(http_get(edge.metrics, "/health").starts_with("HTTP/1.0 503"));
}

/// Passes one caller's datagrams to `edge`, and its answers back at twenty a second.
fn thin_line(edge: SocketAddr) -> SocketAddr {
    let [near, far] = [(); 2].map(|()| UdpSocket::bind((edge.ip(), 0)).unwrap());
    for socket in [&near, &far] {
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    }
    let address = near.local_addr().unwrap();
    thread::spawn(move || {
        let Ok((_, caller)) = near.peek_from(&mut [0]) else { return };
        let pass = |from: &UdpSocket, (by, to): (&UdpSocket, SocketAddr), pause| {
            let mut datagram = [0; 1500];
            while let Ok(length) = from.recv(&mut datagram) {
                by.send_to(&datagram[..length], to).ok();
                thread::sleep(Duration::from_millis(pause));
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| pass(&near, (&far, edge), 0));
            pass(&far, (&near, caller), 50);
        });
    });
    address
}

#[test]
fn status_waits_for_long_reports_on_a_thin_line() {
    let fleet = TestFleet::start(2);
    for title in 0..60 {
        fleet.publish(&format!("{title:0128}"), b"bytes").unwrap();
    }
    let (path, far) = (fleet.folder.path().join("fleet.toml"), fleet.configs[1].peer_listen);
    let listed = fs::read_to_string(&path).unwrap();
    assert!(listed.contains(&far.to_string()));
    eventually("it hears both edges out", || {
        fs::write(&path, listed.replace(&far.to_string(), &thin_line(far).to_string())).unwrap();
        let status = Client::new(&FleetDir::open(fleet.folder.path()).unwrap()).unwrap().status();
        status.can_serve && status.titles.iter().all(|title| title.held_by.len() == 2)
    });
}

#[test]
fn each_service_answers_only_its_own_role() {
    type Opened = Result<(SendStream, RecvStream), tidecast_fleet::Error>;
    async fn is_answered(opened: Opened, request: impl serde::Serialize) -> bool {
        let Ok((mut send, mut receive)) = opened else { return false };
        rpc::send(&mut send, &request).await.is_ok()
            && receive.read_to_end(1 << 20).await.is_ok_and(|answer| !answer.is_empty())
    }
    let fleet = TestFleet::start(2);
    let layout = fleet.publish_to_all("patch", &random(1000, 20));
    // As they are on the wire: the first admin request, and a request for block 0.
    #[derive(Clone, Copy, serde::Serialize)]
    enum Call {
        Ready {},
    }
    #[derive(serde::Serialize)]
    struct Fetch {
        layout: Layout,
        blocks: Range<u32>,
    }
    let (ready, first_block) = (Call::Ready {}, Fetch { layout, blocks: 0..1 });
    let edge = fleet.edge(0);
    edge.runtime.block_on(async {
        let admin = admin_connect(&fleet.folder, id(1)).await.unwrap();
        assert!(is_answered(admin.open(Service::Admin).await, ready).await);
        assert!(!is_answered(admin.open(Service::Objects).await, &first_block).await);
        assert!(is_answered(edge.fleet.open(id(1), Service::Objects).await, &first_block).await);
        assert!(!is_answered(edge.fleet.open(id(1), Service::Admin).await, ready).await);
    });
}

#[test]
fn a_revocation_that_begins_at_an_edge_which_missed_an_undo_is_not_void() {
    let (mut fleet, cheat) = (TestFleet::start(3), ["cheat".parse().unwrap()]);
    fleet.client.begin_revoking(&cheat).unwrap();
    fleet.stop(0);
    fleet.client.unrevoke(&cheat).unwrap();
    (1..3).for_each(|edge| fleet.stop(edge));
    fleet.restart(0);
    let operator = Client::new(&fleet.folder).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| operator.begin_revoking(&cheat).unwrap());
        eventually("the stale edge answers", || fleet.report(0).is_some());
        (1..3).for_each(|edge| fleet.restart(edge));
    });
    assert_eq!(fleet.client.revocations().unwrap(), cheat);
}
