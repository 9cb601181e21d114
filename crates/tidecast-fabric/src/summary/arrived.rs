//! What a summarised line hands to its console.

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::model::Nanos;

/// Something that came off a line.
#[derive(Debug)]
pub enum Arrived<'a> {
    /// A real datagram, with when it came and from whom.
    Unicast(Time, SocketAddr, &'a [u8]),
    /// The multicast of one slice of time.
    Slice {
        /// Its packets.
        count: PacketCount,
        /// Seconds that the quickest took from its edge.
        delay: f64,
        /// The packets a second at which they came back to back, if most did.
        train_speed: Option<f64>,
    },
    /// One group's part of those slices.
    Group(Ipv4Addr, PacketCount),
    /// The latest packet that the fabric kept of any of those groups.
    Witness(&'a [u8]),
    /// The fabric is late, and will tell later of the multicast from this time on.
    UnknownFrom(Time),
}

/// Some multicast packets, of which one at least arrived.
#[derive(Debug)]
pub struct PacketCount {
    /// When they came.
    pub during: Range<Time>,
    /// How many arrived.
    pub received: u32,
    /// How many a link or the line lost.
    pub lost: u32,
}

pub(super) fn time(at: Nanos) -> Time {
    Time(Duration::from_nanos(at))
}
