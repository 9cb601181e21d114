//! What edges tell each other ten times a second.
//!
//! A heartbeat is a version byte and [`tagged`] items. Each item stands alone, so any
//! datagram may be lost. Nothing here affects a packet's bytes, only which are sent, and by whom.

use std::net::IpAddr;
use std::time::Duration;

use minicbor::{Decode, Encode};

use super::reach::Reach;
use crate::links::{Departed, DownloadId, LinkItem, RelayItem};
use tidecast_wire::ids::{ChannelIndex, EdgeId, Name};
use tidecast_wire::tagged;
use tidecast_wire::varint::{Reader, WireError};

/// The major version, which rises only with a change that an older edge can't skip.
const VERSION: u8 = 3;
/// The longest heartbeat.
pub const MAX_LEN: usize = 1100;

/// One fact. Titles go by their numbers.
#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub enum Item {
    /// The edge is alive.
    #[n(0)]
    Edge {
        /// Whether it has a lease, hears a majority and is not draining.
        #[n(0)]
        ready: bool,
        /// The edges that it hears.
        #[n(1)]
        hears: Vec<EdgeId>,
        /// The newest titles that it can't send, as it has not precoded the object.
        #[n(2)]
        lacks: Vec<u32>,
        /// How many consoles it has.
        #[n(3)]
        connections: u64,
        /// The edges that it has heard very lately, and that are ready and not impaired.
        #[cbor(n(4), default)]
        vouches: Vec<EdgeId>,
        /// Whether it has lately failed to keep its channels at their rates.
        #[cbor(n(5), default)]
        impaired: bool,
        /// The share of its sending time that it has missed.
        #[cbor(n(6), default)]
        missed_percent: u8,
        /// Whether consoles have lately found its channels silent, and none has heard them.
        #[cbor(n(7), default)]
        unheard: bool,
        /// How long it has been running.
        #[n(8)]
        uptime: Option<Duration>,
        // Version 0.6 sends a field 9.
    },
    /// Its consoles below a link.
    #[n(1)]
    Link(#[n(0)] LinkItem),
    /// Its members of a channel.
    #[n(3)]
    Members {
        /// The title.
        #[n(0)]
        title: u32,
        /// The channel.
        #[n(1)]
        channel: ChannelIndex,
        /// How many of its first layers any of them may use. It is 0 if there are no members.
        #[n(2)]
        layers: u8,
    },
    /// It is sending a channel.
    #[n(4)]
    Sending {
        /// The title.
        #[n(0)]
        title: u32,
        /// The channel.
        #[n(1)]
        channel: ChannelIndex,
        /// Rises each time that an edge starts sending the channel. The highest keeps it.
        #[n(2)]
        term: u32,
        /// How many layers it is sending.
        #[n(3)]
        layers: u8,
        /// The edge that is to take over.
        #[n(4)]
        standby: Option<EdgeId>,
        /// Whether it has stopped, so that the standby should take over now.
        #[cbor(n(5), default)]
        released: bool,
    },
    /// A member's connection ended while it was on a channel.
    #[n(6)]
    Abandoned {
        /// The title.
        #[n(0)]
        title: u32,
        /// The channel.
        #[n(1)]
        channel: ChannelIndex,
    },
    /// Whether an edge's channels have reached its consoles, since it last said.
    #[n(9)]
    Reach {
        /// The address that those channels come from.
        #[n(0)]
        source: IpAddr,
        /// What its consoles have shown.
        #[n(1)]
        reach: Reach,
    },
    /// A relay that reports to it.
    #[n(10)]
    Relay(#[n(0)] RelayItem),
    /// Its consoles below a link don't hear the channels of one edge.
    #[n(11)]
    Unreached {
        /// The address that those channels come from.
        #[n(0)]
        source: IpAddr,
        /// The link.
        #[n(1)]
        link: Name,
        /// Whether they have no other sender, so that the link itself may be at fault.
        #[cbor(n(2), default)]
        is_only_sender: bool,
    },
    /// Asks whether downloads that left it unfinished have gone on elsewhere.
    #[n(12)]
    Departed(#[n(0)] Vec<Departed>),
    /// Answers that these have come to it.
    #[n(13)]
    Found {
        /// The edge that asked.
        #[n(0)]
        asker: EdgeId,
        /// The downloads.
        #[n(1)]
        downloads: Vec<DownloadId>,
    },
    /// More titles that it can't send.
    #[n(14)]
    AlsoLacks {
        /// Which 4,096 numbers these are.
        #[n(0)]
        page: u32,
        /// A bit for each, the lowest first.
        #[cbor(n(1), with = "minicbor::bytes")]
        bits: Vec<u8>,
    },
    /// Another edge's [`Self::Sending`], for those that don't hear that edge.
    #[n(15)]
    Repeated {
        /// The edge that claims the channel.
        #[n(0)]
        edge: EdgeId,
        /// The title.
        #[n(1)]
        title: u32,
        /// The channel.
        #[n(2)]
        channel: ChannelIndex,
        /// The claim's term, layers and standby, and whether it is released.
        #[n(3)]
        claim: (u32, u8, Option<EdgeId>, bool),
    },
    /// Asks what the other edges' consoles below a link hear, since its own there all miss some sender.
    #[n(16)]
    Suspect(#[n(0)] Name),
    /// Answers that for one sender, from its last poll.
    #[n(17)]
    Polled {
        /// The link.
        #[n(0)]
        link: Name,
        /// The address that the channels come from.
        #[n(1)]
        source: IpAddr,
        /// How many of its consoles heard them.
        #[n(2)]
        hearing: u32,
        /// How many did not.
        #[n(3)]
        missing: u32,
    },
    /// A key that seals passes, as edges [share](tidecast_wire::key_pass::SealingKey::to_share) it.
    #[n(40)]
    SealingKey(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
}

impl Item {
    /// The title and channel that it is about, if any.
    pub fn subject(&self) -> Option<(u32, ChannelIndex)> {
        match *self {
            Self::Members { title, channel, .. }
            | Self::Sending { title, channel, .. }
            | Self::Abandoned { title, channel } => Some((title, channel)),
            Self::Edge { .. }
            | Self::AlsoLacks { .. }
            | Self::Link(_)
            | Self::Relay(_)
            | Self::Reach { .. }
            | Self::Departed(_)
            | Self::Found { .. }
            | Self::Repeated { .. }
            | Self::Suspect(_)
            | Self::SealingKey(_)
            | Self::Polled { .. }
            | Self::Unreached { .. } => None,
        }
    }
}

/// Packs items into as few heartbeats as hold them.
pub fn encode(items: &[Item]) -> Vec<Vec<u8>> {
    let mut heartbeats: Vec<Vec<u8>> = Vec::new();
    let mut encoded = Vec::new();
    for item in items {
        encoded.clear();
        tagged::put(&mut encoded, item);
        match heartbeats.last_mut() {
            Some(last) if last.len() + encoded.len() <= MAX_LEN => last.extend(&encoded),
            _ => heartbeats.push([&[VERSION], &encoded[..]].concat()),
        }
    }
    heartbeats
}

/// The items in a heartbeat, but for those of kinds that this build doesn't know.
pub fn decode(heartbeat: &[u8]) -> Result<Vec<Item>, WireError> {
    let mut reader = Reader::new(heartbeat);
    let theirs = reader.u8()?;
    if theirs != VERSION {
        return Err(WireError::Version { theirs, ours: VERSION });
    }
    let mut items = Vec::new();
    while !reader.is_empty() {
        items.extend(tagged::take(&mut reader)?);
    }
    Ok(items)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    #[test]
    fn a_later_builds_kinds_and_fields_are_skipped() {
        #[derive(Encode)]
        #[cbor(map)]
        enum Later {
            #[n(3)]
            Members(#[n(0)] u32, #[n(1)] u16, #[n(2)] u8, #[n(900)] String),
            #[n(900)]
            Relay(#[n(0)] Vec<f64>),
        }
        let mut heartbeat = vec![VERSION];
        tagged::put(&mut heartbeat, &Later::Relay(vec![0.5]));
        tagged::put(&mut heartbeat, &Later::Members(1, 2, 3, "north".into()));
        let items = decode(&heartbeat).unwrap();
        assert!(matches!(items[..], [Item::Members { title: 1, channel: 2, layers: 3 }]));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn items_survive_being_split_over_heartbeats(claims: Vec<(u32, u16, u32, u8, Option<u16>, bool)>) {
            let items: Vec<_> = claims
                .into_iter()
                .map(|(title, channel, term, layers, standby, released)| Item::Sending { title, channel, term, layers, standby: standby.map(EdgeId), released })
                .collect();
            let heartbeats = encode(&items);
            prop_assert!(heartbeats.iter().all(|heartbeat| heartbeat.len() <= MAX_LEN));
            let decoded: Vec<_> = heartbeats.iter().flat_map(|h| decode(h).unwrap()).collect();
            prop_assert_eq!(decoded, items);
        }

        #[test]
        fn another_version_is_an_error(theirs in prop_oneof![0..VERSION, VERSION + 1..], rest: Vec<u8>) {
            let error = WireError::Version { theirs, ours: VERSION };
            prop_assert_eq!(decode(&[&[theirs], &rest[..]].concat()), Err(error));
            let _ = decode(&[&[VERSION], &rest[..]].concat());
        }
    }
}
