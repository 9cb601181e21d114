//! Times the largest map's changes, and a feed of ten million lines, on one core.

use std::fmt::Write;
use std::hint::black_box;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::Arc;
use std::time::Instant;

use tidecast_trust::FeedReader;
use tidecast_wire::network_map::{
    AddressTable, Addresses, Description, Feed, Link, MAX_FED_PREFIXES, MAX_LINKS, MapChange,
    NetworkMap, Prefix,
};

const HOMES: u32 = MAX_FED_PREFIXES as u32 / 2;
const SEARCHES: u32 = 1_000_000;

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let began = Instant::now();
    let outcome = work();
    println!("{:8.1} ms  {what}", began.elapsed().as_secs_f64() * 1e3);
    outcome
}

/// It lacks its `first` links, so that each map has other indices.
fn description(first: u32) -> Description {
    let root = MAX_LINKS as u32 - 1;
    let link = |number: u32| Link {
        name: format!("pon-{number}").parse().expect("it is a name"),
        parent: (number < root).then_some(root - first),
        rate_bps: 1 << 31,
        prefixes: addresses(number).map(Prefix::from).into(),
        multicast: true,
        lower_effort: false,
    };
    Description {
        slowest_line_bps: 1,
        fastest_line_bps: 1,
        links: (first..=root).map(link).collect(),
    }
}

/// A home's two addresses, in no order.
fn addresses(home: u32) -> [IpAddr; 2] {
    let bits = home.wrapping_mul(0x9e37_79b1);
    [
        Ipv4Addr::from_bits(bits).into(),
        Ipv6Addr::from_bits(0x2001 << 112 | u128::from(bits) << 72).into(),
    ]
}

fn lines(homes: impl Iterator<Item = u32>) -> String {
    homes.fold(String::new(), |mut text, home| {
        let ([v4, v6], link) = (addresses(home), home % MAX_LINKS as u32);
        writeln!(text, "{v4}, pon-{link}\n{v6}/56, pon-{link}").expect("a string takes any text");
        text
    })
}

fn main() {
    let [first, second] = [0, 1].map(description);
    let map = timed("check a map", || NetworkMap::try_from(first).expect("it is sound"));
    let next = NetworkMap::try_from(second).expect("it is sound");
    let there = timed("compare two", || MapChange::between(&map, &next));
    let back = MapChange::between(&next, &map);
    timed("apply a change", || map.after([&there]).expect("it fits"));
    timed("apply 365 at once", || map.after([&there, &back].into_iter().cycle().take(365)));

    let (text, reader, map) = (lines(0..HOMES), FeedReader::new(&map), Arc::new(map));
    let table = timed("parse the feed", || reader.whole(&text).expect("it is sound"));
    let bytes = table.pieces().concat();
    println!(
        "{} MB of lines make a table of {} MB",
        text.len() / 1_000_000,
        bytes.len() / 1_000_000
    );
    let feed = Feed::of(timed("read the table", || {
        AddressTable::read(bytes.into()).expect("it is sound")
    }));
    let changes = |homes| reader.changes(&lines(0..homes), 1).0;
    let [few, many] = [500, 50_000].map(changes);
    timed("fold in 100,000 changes", || feed.with(&many));
    let feed = timed("take 1,000 changes", || feed.with(&few).expect("it has room"));
    let addresses_of = timed("find its links in the map", || Addresses::new(map, feed));
    let changed = addresses_of.feed().with(&changes(30_000)).expect("it has room");
    let addresses_of = timed("the same for 60,000 changes", || addresses_of.with_feed(changed));
    timed("search the changes for a million addresses", || {
        for home in 0..SEARCHES {
            black_box(addresses_of.has_changed(addresses(HOMES - 1 - home)[home as usize % 2]));
        }
    });
    timed("search for a million addresses", || {
        for home in 0..SEARCHES {
            black_box(addresses_of.link_of(addresses(HOMES - 1 - home)[home as usize % 2]));
        }
    });
}
