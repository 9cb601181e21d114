//! Which of the map's repeaters an edge names to a console.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::IpAddr;

use tidecast_wire::message::NAMED_REPEATERS;
use tidecast_wire::network_map::{LinkIndex, NetworkMap, Repeater};

/// Those of its address family on the way to a home, the nearest first.
///
/// Each home ranks the repeaters of one link in an order of its own. So they share the homes evenly,
/// and so do those that are left when one fails.
pub(super) fn named_to(map: &NetworkMap, link: LinkIndex, home: IpAddr) -> Box<[Repeater]> {
    let home = home.to_canonical();
    let ranked_at = |link| {
        let mut repeaters = map.repeaters_at(link).to_vec();
        repeaters.retain(|(_, address)| address.is_ipv6() == home.is_ipv6());
        repeaters.sort_by_cached_key(|repeater| {
            let mut hasher = DefaultHasher::new();
            (home, repeater).hash(&mut hasher);
            hasher.finish()
        });
        repeaters
    };
    map.path(link).flat_map(ranked_at).take(NAMED_REPEATERS).collect()
}
