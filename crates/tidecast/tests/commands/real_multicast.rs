//! A release over the kernel's own multicast, between network namespaces around a snooping bridge
//! that has no link out.

use rustix::process::Signal;

use crate::bridge::{Bridge, HUB, RECEIVED, SENT};
use crate::harness::{Desk, Running, wait_for};

const OBJECT: u64 = 24 << 20;
const EDGES: [u8; 3] = [1, 2, 3];
const CONSOLES: [u8; 4] = [11, 12, 13, 14];
/// A host that joins nothing.
const BYSTANDER: u8 = 21;

#[test]
fn ipv4_bytes_go_out_once_through_a_senders_death() {
    Bridge::run("192.0.2.", "/24", release);
}

#[test]
fn ipv6_bytes_go_out_once_through_a_senders_death() {
    Bridge::run("2001:db8::", "/64 nodad", release);
}

#[test]
fn a_title_keeps_its_multicast_when_its_only_edge_is_replaced_under_a_download() {
    Bridge::run("192.0.2.", "/24", replacement);
}

fn replacement(bridge: &Bridge) {
    let desk = Desk::new();
    let rates = "--backbone 100Mbit --slowest-line 20Mbit --fastest-line 20Mbit";
    desk.run(&format!("init --dir fleet {rates} --interface eth0 192.0.2.1"));
    let start_edge = |id: usize| {
        let command = format!("edge --config fleet/edge-{id}/edge.toml");
        let edge = bridge.on_new_host(EDGES[id], || desk.start(&command));
        desk.wait_until_serving(id as u16);
        edge
    };
    let start_console = |host: u8| {
        let get = format!("get --fleet fleet patch --console home-{host} -o copy-{host}");
        (host, bridge.on_new_host(host, || desk.start(&get)))
    };
    let mut first = start_edge(0);
    let hash = desk.write("patch", 2 * OBJECT as usize);
    desk.run("publish --fleet fleet patch --name patch");
    let mut consoles = vec![start_console(CONSOLES[0]), start_console(CONSOLES[1])];
    wait_for("the download to begin", || bridge.bytes(CONSOLES[0], RECEIVED) > OBJECT / 10);

    desk.run("add-edge --fleet fleet 192.0.2.2");
    let _second = start_edge(1);
    wait_for("the first edge to be spared", || {
        desk.command("remove-edge --fleet fleet 0").output().unwrap().status.success()
    });
    first.stop(Signal::TERM);
    consoles.push(start_console(CONSOLES[2]));
    for (host, console) in &mut consoles {
        console.succeed();
        assert_eq!(desk.hash(&format!("copy-{host}")), hash);
    }
    let status = desk.status();
    let sent = |how: &str| status["edges"][0]["report"]["stats"][how].as_u64().unwrap();
    println!("{} by multicast, {} by unicast", sent("multicast_bytes"), sent("unicast_bytes"));
    assert!(sent("multicast_bytes") > OBJECT && sent("unicast_bytes") < OBJECT / 4);
}

fn release(bridge: &Bridge) {
    let desk = Desk::new();
    let hosts = EDGES.map(|host| bridge.address(host)).join(",");
    let rates = "--backbone 100Mbit --slowest-line 20Mbit --fastest-line 20Mbit";
    desk.run(&format!("init --dir fleet {rates} --interface eth0 {hosts}"));
    let start_edge = |id: usize| {
        bridge.on_new_host(EDGES[id], || {
            desk.start(&format!("edge --config fleet/edge-{id}/edge.toml"))
        })
    };
    let mut edges: [Running; 3] = std::array::from_fn(start_edge);
    (0..3).for_each(|edge| desk.wait_until_serving(edge));
    let hash = desk.write("patch", OBJECT as usize);
    desk.run("publish --fleet fleet patch --name patch --channels 1");
    let holds_it = |edge: u8| bridge.bytes(edge, RECEIVED) > OBJECT;
    wait_for("every edge's copy", || EDGES.into_iter().all(holds_it));

    bridge.on_new_host(BYSTANDER, || ());
    let before = EDGES.map(|edge| bridge.bytes(edge, SENT));
    let sent = |id: usize| bridge.bytes(EDGES[id], SENT) - before[id];
    let mut consoles = CONSOLES.map(|host| {
        let get = format!(
            "get --fleet fleet patch --interface eth0 --console home-{host} -o copy-{host}"
        );
        bridge.on_new_console(HUB, host, "22mbit", || desk.start(&get))
    });
    let has_a_third = |host: u8| bridge.bytes(host, RECEIVED) > OBJECT / 3;
    wait_for("a third of the object", || CONSOLES.into_iter().all(has_a_third));
    let sender = (0..3).max_by_key(|&id| sent(id)).unwrap();
    edges[sender].stop(Signal::KILL);
    assert!(sent(sender) < OBJECT, "the sender had no work left");

    for (host, console) in CONSOLES.iter().zip(&mut consoles) {
        console.succeed();
        assert_eq!(desk.hash(&format!("copy-{host}")), hash);
    }
    let total: u64 = (0..3).map(sent).sum();
    println!("edges sent {total} bytes, for 4 copies of {OBJECT}");
    // Headers, parity and each console's first and last blocks come on top of one copy.
    assert!((OBJECT..OBJECT * 3 / 2).contains(&total));
    assert!(bridge.bytes(BYSTANDER, RECEIVED) < OBJECT / 100, "the bridge flooded the channel");
}
