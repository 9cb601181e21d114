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

/// What holds a download well below the rate of its line.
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
#[non_exhaustive]
pub enum Slowness {
    /// The line or the Wi-Fi carries less than it has, or less than any line on sale.
    #[error("the line or its Wi-Fi has slowed")]
    #[n(0)]
    Line,
    /// It loses many packets.
    #[error("the line or its Wi-Fi loses many packets")]
    #[n(1)]
    Loss,
    /// The console leaves half of the line to another download.
    #[error("another download in the home shares the line")]
    #[n(2)]
    OtherDownload,
    /// The edges have closed layers.
    #[error("a link that this home shares with others is full")]
    #[n(3)]
    SharedLink,
    /// The edge or the relay sends less than the line carries, or the way from there is slow.
    #[error("unicast from the provider is slower than the line")]
    #[n(4)]
    Unicast,
    /// The application, another title or the disk holds it back.
    #[error("a cap, a pause, another title or the disk holds it back")]
    #[n(5)]
    Console,
    /// Two routers forward the channels.
    #[error("each multicast packet comes twice, as when two routers forward it")]
    #[n(6)]
    DoubledMulticast,
    /// Routers ignore joins and leaves.
    #[error("a router or switch in the home speaks IGMPv2 or MLDv1, so channels can't be left")]
    #[n(7)]
    OldQuerier,
    /// Joins take seconds.
    #[error("the home's router takes seconds to join a channel")]
    #[n(8)]
    SlowJoins,
    /// Nothing comes.
    #[error("nothing has come from the provider for a while")]
    #[n(9)]
    Outage,
}

impl Slowness {
    /// Every one, in order.
    pub const ALL: [Self; 10] = [
        Self::Line,
        Self::Loss,
        Self::OtherDownload,
        Self::SharedLink,
        Self::Unicast,
        Self::Console,
        Self::DoubledMulticast,
        Self::OldQuerier,
        Self::SlowJoins,
        Self::Outage,
    ];
}
