//! The operators' file of the network map. Each command changes one thing in it, and sets all of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use tidecast_wire::network_map::{Description, Link, NetworkMap, Relay};
use tidecast_wire::relay::RelayKey;

use crate::access::{Access, FULL_RATE, name};

/// What the file keeps closed.
#[derive(Clone, Default)]
pub struct MapFile(BTreeSet<Access>);

impl MapFile {
    /// Opens or closes something, and gives the map that the file then has.
    pub fn with(&mut self, access: &Access, is_open: bool) -> Arc<NetworkMap> {
        _ = if is_open { self.0.remove(access) } else { self.0.insert(access.clone()) };
        self.map()
    }

    /// A relay goes with its own link, so that the other links' indices move.
    pub fn map(&self) -> Arc<NetworkMap> {
        let relays = Vec::from_iter((0..2).filter(|nth| !self.0.contains(&Access::Relay(*nth))));
        let link = |text: &str, parent, rate_bps| Link {
            name: name(text),
            parent,
            rate_bps,
            prefixes: Vec::new(),
            multicast: true,
            lower_effort: false,
        };
        let root = Some(relays.len() as u32);
        let mut links = Vec::from_iter(relays.iter().map(|nth| link(&nth.to_string(), root, 1)));
        links.push(link("root", None, FULL_RATE - u64::from(self.0.contains(&Access::FullRate))));
        let relay = |(link, nth): (u32, u8)| Relay {
            name: name(&nth.to_string()),
            link,
            address: ([192, 0, 2, 100 + nth], 443).into(),
            rate_bps: 1,
            key: RelayKey([nth; 32]),
            title_prefix: None,
            ipv6_address: None,
            origin: None,
        };
        let map =
            NetworkMap::try_from(Description { slowest_line_bps: 1, fastest_line_bps: 1, links });
        let map = map.and_then(|map| map.with_relays((0..).zip(relays).map(relay).collect()));
        map.expect("it is a sound map").into()
    }
}
