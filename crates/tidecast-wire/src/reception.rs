//! What a console tells its edge about how channels reach it, or why they don't.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The repeater through which a console gets its channels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct RepeaterInUse {
    /// Its place among those that the edge has named. The one on the home's router has none.
    #[n(0)]
    pub named: Option<u8>,
}

/// What a console believes to be keeping multicast from it.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Encode,
    Decode,
    Serialize,
    Deserialize,
    thiserror::Error,
)]
#[cbor(index_only)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// Nothing reaches the machine.
    #[error("no multicast gets through the home's router, or to it")]
    #[n(0)]
    NotDelivered,
    /// A router or switch speaks IGMPv2 or MLDv1.
    #[error("a router or switch in the home speaks IGMPv2 or MLDv1")]
    #[n(1)]
    OldQuerier,
    /// Channel packets are too large for the line.
    #[error("channel packets are too large for the line")]
    #[n(2)]
    PacketSize,
    /// The machine's firewall drops them.
    #[error("the console's firewall drops multicast")]
    #[n(3)]
    Firewall,
    /// The console's system refuses joins, or makes them on the wrong interface.
    #[error("the console can't join groups, or joins on the wrong interface")]
    #[n(4)]
    Console,
    /// Multicast arrives, but unicast brings far more.
    #[error("multicast is far slower than unicast, as on much Wi-Fi")]
    #[n(5)]
    SlowMulticast,
}

impl Obstacle {
    /// Every one, in order.
    pub const ALL: [Self; 6] = [
        Self::NotDelivered,
        Self::OldQuerier,
        Self::PacketSize,
        Self::Firewall,
        Self::Console,
        Self::SlowMulticast,
    ];
}
