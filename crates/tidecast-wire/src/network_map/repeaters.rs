//! The repeaters in a map.

use std::net::SocketAddr;

use super::{LinkIndex, MapError, NetworkMap, Part, fault, is_unreachable};

/// The most repeaters in a map, counting one that is at several links once for each.
pub const MAX_REPEATERS: usize = 4096;

/// The link at whose lower end an AMT relay sits, and where consoles reach it.
pub type Repeater = (LinkIndex, SocketAddr);

impl NetworkMap {
    /// The same links and relays, with these repeaters.
    pub fn with_repeaters(self, mut repeaters: Vec<Repeater>) -> Result<Self, MapError> {
        for (place, &(link, address)) in repeaters.iter().enumerate() {
            let cause = if place == MAX_REPEATERS {
                format!("a map has at most {MAX_REPEATERS} repeaters")
            } else if is_unreachable(&address) {
                format!("{address} is not an address at which a repeater can be reached")
            } else if !self.indices().contains(&link) {
                format!("the link of the repeater at {address} is not in the map")
            } else if !self.gets_multicast(link) {
                let link = &self.link(link).name;
                format!(
                    "no multicast reaches \"{link}\", so the repeater at {address} has nothing to repeat"
                )
            } else {
                continue;
            };
            return fault(Part::Repeater(place), cause);
        }
        repeaters.sort();
        repeaters.dedup();
        Ok(Self::of(self.tree, self.relays, repeaters, self.policy))
    }

    /// Its repeaters, in order of their links.
    pub fn repeaters(&self) -> &[Repeater] {
        &self.repeaters
    }

    /// The repeaters at the lower end of a link.
    pub fn repeaters_at(&self, link: LinkIndex) -> &[Repeater] {
        let from = &self.repeaters[self.repeaters.partition_point(|it| it.0 < link)..];
        &from[..from.partition_point(|it| it.0 == link)]
    }

    /// Whether channels can reach the homes below a link, as multicast or through a repeater.
    pub fn gets_channels(&self, link: LinkIndex) -> bool {
        self.gets_multicast(link)
            || self.path(link).any(|above| !self.repeaters_at(above).is_empty())
    }

    /// Whether a link, and every link above it, forwards multicast.
    pub fn gets_multicast(&self, link: LinkIndex) -> bool {
        self.path(link).all(|above| self.link(above).multicast)
    }
}
