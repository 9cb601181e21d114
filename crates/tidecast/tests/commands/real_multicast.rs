//! A release over the kernel's own multicast, between network namespaces around a snooping bridge
//! that has no link out.

use rustix::process::Signal;
use tidecast_testing::system;

use crate::bridge::{Bridge, HUB, RECEIVED, SENT};
use crate::harness::{Running, Workdir, wait_for};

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
    let work = Workdir::new();
    let rates = "--backbone 100Mbit --slowest-line 20Mbit --fastest-line 20Mbit";
    work.run(&format!("init --dir fleet {rates} --interface eth0 192.0.2.1"));
    let start_edge = |id: usize| {
        let command = format!("edge --config fleet/edge-{id}/edge.toml");
        let edge = bridge.on_new_host(EDGES[id], || work.start(&command));
        work.wait_until_serving(id as u16);
        edge
    };
    let start_console = |host: u8| {
        let get = format!("get --fleet fleet patch --console home-{host} -o copy-{host}");
        (host, bridge.on_new_host(host, || work.start(&get)))
    };
    let mut first = start_edge(0);
    let hash = work.write("patch", 2 * OBJECT as usize);
    work.run("publish --fleet fleet patch --name patch");
    let mut consoles = vec![start_console(CONSOLES[0]), start_console(CONSOLES[1])];
    wait_for("the download to begin", || bridge.bytes(CONSOLES[0], RECEIVED) > OBJECT / 10);

    work.run("add-edge --fleet fleet 192.0.2.2");
    let _second = start_edge(1);
    wait_for("the first edge to be spared", || {
        work.command("remove-edge --fleet fleet 0").output().unwrap().status.success()
    });
    first.stop(Signal::TERM);
    consoles.push(start_console(CONSOLES[2]));
    for (host, console) in &mut consoles {
        console.succeed();
        assert_eq!(work.hash(&format!("copy-{host}")), hash);
    }
    let status = work.status();
    let sent = |how: &str| status["edges"][0]["report"]["stats"][how].as_u64().unwrap();
    println!("{} by multicast, {} by unicast", sent("multicast_bytes"), sent("unicast_bytes"));
    assert!(sent("multicast_bytes") > OBJECT && sent("unicast_bytes") < OBJECT / 4);
}

fn start_fleet(bridge: &Bridge, work: &Workdir) -> [Running; 3] {
    let hosts = EDGES.map(|host| bridge.address(host)).join(",");
    let rates = "--backbone 100Mbit --slowest-line 20Mbit --fastest-line 20Mbit";
    work.run(&format!("init --dir fleet {rates} --interface eth0 {hosts}"));
    let start_edge = |id: usize| {
        bridge.on_new_host(EDGES[id], || {
            work.start(&format!("edge --config fleet/edge-{id}/edge.toml"))
        })
    };
    let edges = std::array::from_fn(start_edge);
    (0..3).for_each(|edge| work.wait_until_serving(edge));
    edges
}

fn release(bridge: &Bridge) {
    let work = Workdir::new();
    let mut edges = start_fleet(bridge, &work);
    let hash = work.write("patch", OBJECT as usize);
    work.run("publish --fleet fleet patch --name patch --channels 1");
    let holds_it = |edge: u8| bridge.bytes(edge, RECEIVED) > OBJECT;
    wait_for("every edge's copy", || EDGES.into_iter().all(holds_it));

    bridge.on_new_host(BYSTANDER, || ());
    let before = EDGES.map(|edge| bridge.bytes(edge, SENT));
    let sent = |id: usize| bridge.bytes(EDGES[id], SENT) - before[id];
    let mut consoles = CONSOLES.map(|host| {
        let get = format!(
            "get --fleet fleet patch --interface eth0 --console home-{host} -o copy-{host}"
        );
        bridge.on_new_console(HUB, host, "22mbit", || work.start(&get))
    });
    let has_a_third = |host: u8| bridge.bytes(host, RECEIVED) > OBJECT / 3;
    wait_for("a third of the object", || CONSOLES.into_iter().all(has_a_third));
    let sender = (0..3).max_by_key(|&id| sent(id)).unwrap();
    edges[sender].stop(Signal::KILL);
    assert!(sent(sender) < OBJECT, "the sender had no work left");

    for (host, console) in CONSOLES.iter().zip(&mut consoles) {
        console.succeed();
        assert_eq!(work.hash(&format!("copy-{host}")), hash);
    }
    let total: u64 = (0..3).map(sent).sum();
    println!("edges sent {total} bytes, for 4 copies of {OBJECT}");
    // Headers, parity and each console's first and last blocks come on top of one copy.
    assert!((OBJECT..OBJECT * 3 / 2).contains(&total));
    assert!(bridge.bytes(BYSTANDER, RECEIVED) < OBJECT / 100, "the bridge flooded the channel");
}

#[test]
fn an_edge_whose_channels_the_network_drops_says_so_and_hands_them_over() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let work = Workdir::new();
        let _edges = start_fleet(bridge, &work);
        let hash = work.publish("patch", 2 * OBJECT as usize);
        system("nft add table bridge router");
        system("nft add chain bridge router out { type filter hook forward priority 0 ; }");
        // This edge ranks first for the first title's channel.
        let port = EDGES[0];
        system(&format!(
            "nft add rule bridge router out iifname port{port} ip daddr 232.0.0.0/8 drop"
        ));
        let mut consoles = CONSOLES.map(|host| {
            let get = format!("get --fleet fleet patch -o copy-{host}");
            bridge.on_new_host(host, || work.start(&get))
        });
        wait_for("edge 0 to say so, and to send no channel", || {
            let edges = &work.status()["edges"];
            let is_blamed =
                |edge: usize| edges[edge]["report"]["faults"]["not_reaching"].is_string();
            assert!(!is_blamed(1) && !is_blamed(2), "{edges}");
            is_blamed(0) && edges[0]["report"]["stats"]["channels_sending"] == 0
        });
        for (host, console) in CONSOLES.iter().zip(&mut consoles) {
            console.succeed();
            assert_eq!(work.hash(&format!("copy-{host}")), hash);
        }
    });
}

#[test]
fn channels_have_the_operators_mtu_groups_and_dscp() {
    Bridge::run("192.0.2.", "/24", |bridge| with_settings(bridge, 1280, 8, 8));
}

#[test]
fn channels_can_use_jumbo_frames() {
    Bridge::run("192.0.2.", "/24", |bridge| with_settings(bridge, 9000, 8, 8));
}

#[test]
fn channels_are_marked_for_a_lower_effort_link_of_the_map() {
    Bridge::run("192.0.2.", "/24", |bridge| with_settings(bridge, 1280, 0, 1));
}

/// The console's port takes multicast only if it is as the operator asked.
fn with_settings(bridge: &Bridge, mtu: u16, own_dscp: u8, dscp: u8) {
    let work = Workdir::new();
    let rates = "--backbone 500Mbit --slowest-line 50Mbit --fastest-line 50Mbit";
    let settings = format!("--mtu {mtu} --groups 232.77.8.0/22 --dscp {own_dscp}");
    work.run(&format!("init --dir fleet {rates} {settings} --interface eth0 192.0.2.1"));
    let with_mtu = |host: u8, command: &str| {
        let running = bridge.on_new_host(host, || {
            // Without batching, the filter sees packets of the size that a wire would carry.
            system(&format!("ip link set eth0 mtu {mtu} gso_max_segs 1"));
            work.start(command)
        });
        system(&format!("ip link set port{host} mtu {mtu}"));
        running
    };
    let _edge = with_mtu(EDGES[0], "edge --config fleet/edge-0/edge.toml");
    work.wait_until_serving(0);
    let map = "[[link]]\nname = 'node'\nrate = '500Mbit'\nlower_effort = true";
    std::fs::write(work.path("map.toml"), map).unwrap();
    work.run("network set --fleet fleet map.toml");
    let hash = work.write("patch", OBJECT as usize);
    work.run("publish --fleet fleet patch --name patch");

    let mut console = with_mtu(CONSOLES[0], "get --fleet fleet patch -o copy");
    bridge.drop_channels_at(CONSOLES[0]);
    // The IP length is over 8,191 or over 1,023, and the port's MTU bounds it from above.
    let length = format!("match u16 {0:#x} {0:#x} at 2", 1 << mtu.ilog2());
    system(&format!(
        "tc filter add dev port{} parent 1: protocol ip prio 1 u32 \
         match ip dst 232.77.8.0/22 match ip dsfield {:#x} 0xfc {length} flowid 1:0",
        CONSOLES[0],
        dscp << 2
    ));
    console.succeed();
    assert_eq!(work.hash("copy"), hash);
    let status = work.status();
    let unicast = status["edges"][0]["report"]["stats"]["unicast_bytes"].as_u64().unwrap();
    assert!(unicast < OBJECT / 2, "{unicast} bytes went by unicast");
}

#[test]
fn bad_channel_settings_are_named_and_make_no_fleet() {
    let work = Workdir::new();
    for (setting, cause) in [
        ("--mtu 1279", "from 1280 to 9000"),
        ("--mtu 70000", "from 1280 to 9000"),
        ("--dscp 64", "from 0 to 63"),
        ("--groups 239.0.0.0/8", "not a prefix within 232.0.0.0/8"),
        ("--groups ff3e::8000:0/100", "can't send to the groups"),
    ] {
        let init = format!("init --dir fleet --backbone 1Gbit {setting} 192.0.2.1");
        let output = work.command(&init).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(cause), "{said}");
    }
    work.run("init --dir fleet --backbone 1Gbit 192.0.2.1");
}
