//! What edges tell each other ten times a second.
//!
//! A heartbeat is a version byte and postcard-encoded items. Each item stands alone, so any
//! datagram may be lost. Nothing here affects a packet's bytes, only which are sent, and by whom.

use serde::{Deserialize, Serialize};

use tidecast_wire::ids::{ChannelIndex, EdgeId};
use tidecast_wire::varint::WireError;

const VERSION: u8 = 1;
/// The longest heartbeat.
pub const MAX_LEN: usize = 1100;

/// One fact. Titles go by their numbers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    /// The edge is alive.
    Edge {
        /// Whether it has a lease, hears a majority and is not draining.
        ready: bool,
        /// The edges that it hears.
        hears: Vec<EdgeId>,
        /// Titles that it can't send, as it lacks the object.
        lacks: Vec<u32>,
        /// The sum of the rates of its consoles with fetches waiting.
        unicast_demand_bps: u64,
    },
    /// What it makes of the shared links.
    Links {
        /// What its consoles have said since the last heartbeat.
        poll: Poll,
        /// The unicast that it has sent since then, in bits.
        unicast_bits: u64,
        /// What it takes the narrowest link to carry.
        capacity_bps: u64,
    },
    /// Its consoles of a title.
    Receivers {
        /// The title.
        title: u32,
        /// How many.
        count: u32,
        /// Member-seconds since the last heartbeat, by source symbols lost in a block.
        losses: Vec<f32>,
    },
    /// Its members of a channel.
    Members {
        /// The title.
        title: u32,
        /// The channel.
        channel: ChannelIndex,
        /// How many.
        count: u32,
    },
    /// It is sending a channel.
    Sending {
        /// The title.
        title: u32,
        /// The channel.
        channel: ChannelIndex,
        /// Rises each time that an edge starts sending the channel. The highest keeps it.
        term: u32,
        /// The next packet number.
        next: u64,
    },
    /// More of its members turned out to be short of a block.
    Short {
        /// The title.
        title: u32,
        /// The channel.
        channel: ChannelIndex,
        /// The packet number up to which they need parity.
        number: u64,
        /// How many.
        count: u32,
    },
    /// A member's connection ended while it was on a channel.
    Abandoned {
        /// The title.
        title: u32,
        /// The channel.
        channel: ChannelIndex,
    },
}

/// Consoles' word on whether a shared link is crowded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Poll {
    /// How many reported.
    pub reports: u32,
    /// How many lose packets to a queue beyond their own lines.
    pub crowded: u32,
    /// The sum of the percentages that those lose.
    pub lost_percent: u32,
}

impl Poll {
    pub(super) fn add(&mut self, other: Self) {
        self.reports = self.reports.saturating_add(other.reports);
        self.crowded = self.crowded.saturating_add(other.crowded);
        self.lost_percent = self.lost_percent.saturating_add(other.lost_percent);
    }
}

/// Packs items into as few heartbeats as hold them.
pub fn encode(items: &[Item]) -> Vec<Vec<u8>> {
    let mut heartbeats: Vec<Vec<u8>> = Vec::new();
    let mut encoded = Vec::new();
    for item in items {
        encoded.clear();
        encoded = postcard::to_extend(item, encoded).expect("a vector takes any item");
        match heartbeats.last_mut() {
            Some(last) if last.len() + encoded.len() <= MAX_LEN => last.extend(&encoded),
            _ => heartbeats.push([&[VERSION], &encoded[..]].concat()),
        }
    }
    heartbeats
}

/// The items in a heartbeat.
pub fn decode(heartbeat: &[u8]) -> Result<Vec<Item>, WireError> {
    let Some((&VERSION, mut rest)) = heartbeat.split_first() else {
        return Err(WireError::Invalid("unknown heartbeat version"));
    };
    let mut items = Vec::new();
    while !rest.is_empty() {
        let (item, tail) = postcard::take_from_bytes(rest)
            .map_err(|_| WireError::Invalid("the heartbeat is malformed"))?;
        items.push(item);
        rest = tail;
    }
    Ok(items)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn items_survive_being_split_over_heartbeats(claims: Vec<(u32, u16, u32, u64)>) {
            let items: Vec<_> = claims
                .into_iter()
                .map(|(title, channel, term, next)| Item::Sending { title, channel, term, next })
                .collect();
            let heartbeats = encode(&items);
            prop_assert!(heartbeats.iter().all(|heartbeat| heartbeat.len() <= MAX_LEN));
            let decoded: Vec<_> = heartbeats.iter().flat_map(|h| decode(h).unwrap()).collect();
            prop_assert_eq!(decoded, items);
        }

        #[test]
        fn another_version_is_an_error(version in 2..=255u8, rest: Vec<u8>) {
            prop_assert!(decode(&[&[version], &rest[..]].concat()).is_err());
            let _ = decode(&[&[VERSION], &rest[..]].concat());
        }
    }
}
