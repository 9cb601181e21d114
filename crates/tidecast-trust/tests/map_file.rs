//! The file that describes the provider's network, and finding a console's link in it.

use std::fmt::Write;
use std::path::Path;

use tidecast_trust::{parse_map, spell_map};
use tidecast_wire::network_map::{MAX_DEPTH, MAX_LINKS, NetworkMap};

const LINES: &str = "slowest_line = \"25Mbit\"\nfastest_line = \"1Gbit\"\n";
const LINKS: &str = r#"[[link]]
name = "village"
parent = "north"
rate = "200Mbit"
prefixes = [
    "10.1.7.0/24",
    "2001:db8:1:7::/64",
]
multicast = false
[[link]]
name = "backbone"
rate = "40Gbit"
[[link]]
name = "north"
parent = "backbone"
rate = "10Gbit"
prefixes = ["10.1.0.0/16", "2001:db8:1::/48"]
lower_effort = true
"#;

fn parse(text: &str) -> Result<NetworkMap, String> {
    parse_map(Path::new("map.toml"), text, (1, 2)).map_err(|error| error.to_string())
}

fn link_of<'a>(map: &'a NetworkMap, address: &str) -> &'a str {
    map.link(map.link_of(address.parse().unwrap())).name.as_str()
}

/// A root and `count` more links, each with `prefixes` prefixes and the parent that `parent` names.
fn generated(count: usize, prefixes: usize, parent: impl Fn(usize) -> usize) -> String {
    let mut text = format!("{LINES}[[link]]\nname = \"0\"\nrate = \"1Gbit\"\n");
    for link in 1..=count {
        let list: Vec<_> = (0..prefixes).map(|n| format!("2001:db8:{link:x}:{n:x}::/64")).collect();
        let (parent, rate) = (parent(link), "rate = \"1Gbit\"");
        let table = format!("name = \"{link}\"\nparent = \"{parent}\"\n{rate}");
        writeln!(text, "[[link]]\n{table}\nprefixes = {list:?}").unwrap();
    }
    text
}

#[test]
fn an_address_is_on_the_link_with_its_longest_prefix_or_else_the_root() {
    let map = parse(&[LINES, LINKS].concat()).unwrap();
    for (address, link) in [
        ("10.1.7.255", "village"),
        ("::ffff:10.1.7.1", "village"),
        ("10.1.8.0", "north"),
        ("10.2.0.0", "backbone"),
        ("2001:db8:1:7::1", "village"),
        ("2001:db8:1:8::1", "north"),
        ("a01:700::", "backbone"),
    ] {
        assert_eq!(link_of(&map, address), link, "{address}");
    }
    assert_eq!(map.path(0).collect::<Vec<_>>(), [0, 2, 1]);
}

#[test]
fn what_is_printed_reads_back_the_same() {
    let map = parse(&[LINES, LINKS].concat().replace('\n', "\r\n")).unwrap();
    assert!(!map.link(0).multicast && map.link(1).multicast);
    assert!(map.has_lower_effort() && map.link(2).lower_effort && !map.link(1).lower_effort);
    assert_eq!(parse(&spell_map(&map)), Ok(map));
}

#[test]
fn lines_that_are_left_out_stay_as_they_were() {
    let map = parse(&["fastest_line = \"1Gbit\"\n", LINKS].concat()).unwrap();
    let lines = (map.description().slowest_line_bps, map.description().fastest_line_bps);
    assert_eq!(lines, (1, 1_000_000_000));
}

#[test]
fn each_mistake_is_named_with_its_line() {
    for (right, wrong, line, cause) in [
        ("\"25Mbit\"", "\"2Gbit\"", 1, "no faster than the fastest"),
        ("line = \"1Gbit\"", "line = \"2Tbit\"", 1, "can't be above 1Tbit"),
        ("parent = \"north\"", "parent = \"nroth\"", 5, "no link is named \"nroth\""),
        ("\"200Mbit\"", "\"0Mbit\"", 6, "must be above 0"),
        ("\"200Mbit\"", "\"200MB\"", 6, "kbit, Mbit, Gbit"),
        ("10.1.7.0/24", "10.1.7.1/24", 8, "is 10.1.7.0/24 meant?"),
        ("10.1.7.0/24", "::ffff:10.1.7.0/120", 8, "write it as IPv4"),
        ("2001:db8:1:7::/64", "10.1.7.0/33", 9, "is not a prefix"),
        ("multicast = false", "multicast = false\nlower_effort = true", 4, "has no multicast"),
        ("multicast", "multicats", 11, "unknown field"),
        ("\"village\"", "\"backbone\"", 13, "an earlier link is named"),
        ("parent = \"backbone\"", "", 16, "\"backbone\" is already the root"),
        ("parent = \"backbone\"", "parent = \"village\"", 5, "circle"),
        ("10.1.0.0/16", "10.1.7.0/24", 19, "already below \"village\""),
        (LINKS, "", 1, "one link at least"),
    ] {
        let error = parse(&[LINES, LINKS].concat().replace(right, wrong)).unwrap_err();
        let placed = [",", ":"].iter().any(|end| error.contains(&format!("line {line}{end}")));
        assert!(error.starts_with("map.toml") && placed && error.contains(cause), "{error}");
    }
}

#[test]
fn ten_thousand_links_and_a_hundred_thousand_prefixes_fit() {
    let map = parse(&generated(10_000, 10, |link| link / 100)).unwrap();
    assert_eq!(link_of(&map, "2001:db8:2710:9::5"), "10000");
}

#[test]
fn the_limits_are_enforced() {
    assert!(parse(&generated(MAX_DEPTH - 1, 0, |link| link - 1)).is_ok());
    for (text, cause) in [
        (generated(MAX_DEPTH, 0, |link| link - 1), "more than 16 links from the edges"),
        (generated(MAX_LINKS, 0, |_| 0), "at most 200000 links"),
        (generated(9, 60_000, |_| 0), "at most 524288 prefixes"),
    ] {
        assert!(parse(&text).unwrap_err().contains(cause), "{cause}");
    }
}

#[test]
fn a_map_that_refuses_outsiders_serves_only_its_prefixes() {
    let open = parse(&[LINES, LINKS].concat()).unwrap();
    let policy = "refuse_outsiders = true\noutage_wait = \"2m\"\n";
    let map = parse(&[LINES, policy, LINKS].concat()).unwrap();
    let addresses = ["10.1.8.0", "::ffff:10.1.7.1", "2001:db8:1:8::1", "10.2.0.0", "2001:db8:2::1"];
    let refused = |map: &NetworkMap| addresses.map(|it| map.refuses(it.parse().unwrap()));
    assert_eq!((refused(&open), refused(&map)), ([false; 5], [false, false, false, true, true]));
    assert_eq!(map.outage_wait().as_secs(), 120);
    assert_ne!(map, open);
    assert_eq!(parse(&spell_map(&map)), Ok(map));

    let bare = parse(&[LINES, policy, "[[link]]\nname = \"all\"\nrate = \"1Gbit\""].concat());
    assert!(bare.unwrap_err().contains("line 3: no link has a prefix"));
    let hasty = parse(&[LINES, &policy.replace("2m", "1s"), LINKS].concat());
    assert!(hasty.unwrap_err().contains("line 4: the wait"));
}
