//! The network map at work on real addresses: two regions, each a snooping bridge with its own
//! link to the backbone's.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::bridge::{Bridge, RECEIVED};
use crate::harness::{Workdir, wait_for};

const OBJECT: u64 = 32 << 20;
const EDGES: [u8; 3] = [1, 2, 3];
/// Each region's name, the number of its port on the backbone, and its consoles.
const REGIONS: [(&str, u8, [u8; 3]); 2] =
    [("north", 128, [129, 130, 131]), ("south", 192, [193, 194, 195])];
const SOUTH_PORT: u8 = REGIONS[1].1;

#[test]
fn an_ipv4_region_without_multicast_is_found_and_held_to_its_rate() {
    Bridge::run("192.0.2.", "/24", |bridge| release(bridge, ["192.0.2.128/26", "192.0.2.192/26"]));
}

#[test]
fn an_ipv6_region_without_multicast_is_found_and_held_to_its_rate() {
    Bridge::run("2001:db8::", "/64 nodad", |bridge| {
        release(bridge, ["2001:db8::100/120", "2001:db8::190/124"])
    });
}

fn set_map(work: &Workdir, [north, south]: [&str; 2], south_keys: &str) {
    let link = |name, prefix| {
        format!("[[link]]\nname = '{name}'\nparent = 'backbone'\nprefixes = ['{prefix}']\n")
    };
    let (north, south) = (link("north", north), link("south", south));
    let backbone = "[[link]]\nname = 'backbone'\nrate = '1Gbit'\n";
    let map = format!("{backbone}{north}rate = '100Mbit'\n{south}{south_keys}");
    fs::write(work.path("map.toml"), map).unwrap();
    work.run("network set --fleet fleet map.toml");
}

fn links(work: &Workdir) -> Value {
    let status: Value =
        serde_json::from_str(&work.run("status --fleet fleet --links --json")).unwrap();
    status["links"].clone()
}

fn link(work: &Workdir, name: &str) -> Value {
    let links = links(work);
    links.as_array().unwrap().iter().find(|link| link["name"] == name).cloned().unwrap_or_default()
}

fn release(bridge: &Bridge, prefixes: [&str; 2]) {
    let work = Workdir::new();
    let hosts = EDGES.map(|host| bridge.address(host)).join(",");
    let rates = "--backbone 1Gbit --slowest-line 10Mbit --fastest-line 10Mbit";
    work.run(&format!("init --dir fleet {rates} --interface eth0 {hosts}"));
    let edges: [_; 3] = std::array::from_fn(|id| {
        let edge = format!("edge --config fleet/edge-{id}/edge.toml --log-format json");
        bridge.on_new_host(EDGES[id], || work.start(&edge))
    });
    (0..3).for_each(|edge| work.wait_until_serving(edge));
    set_map(&work, prefixes, "rate = '100Mbit'");
    let hash = work.write("patch", OBJECT as usize);
    work.run("publish --fleet fleet patch --name patch --channels 1");

    let mut consoles = Vec::new();
    for (name, port, hosts) in REGIONS {
        bridge.add_region(name, port);
        if port == SOUTH_PORT {
            bridge.drop_channels_at(port);
        }
        consoles.extend(hosts.map(|host| {
            let get = format!(
                "get --fleet fleet patch --interface eth0 --console home-{host} -o copy-{host}"
            );
            (host, bridge.on_new_console(name, host, "11mbit", || work.start(&get)))
        }));
    }
    wait_for("the south to rank worst", || {
        let worst = &links(&work)[0];
        worst["name"] == "south" && worst["missing_multicast"] == 3
    });
    wait_for("multicast in the north", || link(&work, "north")["receiving_multicast"] == 3);

    // Its three consoles take 30 Mbit/s by unicast, until the map says that their link has 12.
    set_map(&work, prefixes, "rate = '12Mbit'\nmulticast = false");
    wait_for("the new map", || {
        let south = link(&work, "south");
        south["rate_bps"] == 12_000_000 && south["consoles"] == 3
    });
    sleep(Duration::from_secs(1));
    let (began, before) = (Instant::now(), bridge.bytes(SOUTH_PORT, RECEIVED));
    wait_for("6 MB in the south", || bridge.bytes(SOUTH_PORT, RECEIVED) > before + 6_000_000);
    assert!(began.elapsed() > Duration::from_millis(3600), "{:?}", began.elapsed());

    set_map(&work, prefixes, "rate = '100Mbit'\nmulticast = false");
    for (host, console) in &mut consoles {
        console.succeed();
        assert_eq!(work.hash(&format!("copy-{host}")), hash);
    }
    let north_bytes = bridge.bytes(REGIONS[0].1, RECEIVED);
    assert!(north_bytes < OBJECT * 3 / 2, "three consoles took {north_bytes} bytes");

    let mut lines = Vec::new();
    wait_for("a log line for each download", || {
        let logs: String = edges.iter().map(|edge| edge.printed()).collect();
        let all = logs.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        lines = all.filter(|line| line["outcome"] == "completed").collect();
        lines.len() == consoles.len()
    });
    for (region, _, hosts) in REGIONS {
        for host in hosts {
            let line = lines.iter().find(|line| line["console"] == format!("home-{host}")).unwrap();
            assert!(line["link"] == region && line["title"] == "patch", "{line}");
            let path = if region == "north" { "multicast_bytes" } else { "unicast_bytes" };
            assert!(line[path].as_u64().unwrap() > OBJECT * 3 / 4, "{line}");
        }
    }
}
