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
