//! Lines that are told of multicast in counts, so that one host can hold a hundred thousand fast ones.
//!
//! Every packet still crosses the shared links, on its edge's host. That host tallies what reaches
//! each link's lines in each slice of time, and sends the tallies on in place of the packets. A line
//! takes them as a fluid, through the same queue as its unicast packets, which stay real.

mod downlink;
mod feeds;
mod home;
mod lines;
#[cfg(test)]
mod tests;

use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidecast_wire::time::Time;

pub use self::lines::SummaryLines;
use crate::address::Flow;
use crate::model::{MILLISECOND, Nanos};
use crate::node::batch::{Arrival, Batch};
use crate::node::message::Upstream;
use crate::{Change, ChangeId, Health, LineKind};

/// Packets are tallied by slices of time this long.
pub(crate) const SLICE: Nanos = 20 * MILLISECOND;
/// Tallied multicast is given this much more delay, so that a slice is known before it begins.
pub(crate) const TALLY_ALLOWANCE: Nanos = 3 * SLICE;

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

impl LineKind {
    /// Whether a line of this kind can be told of multicast in summaries. Any other setting has to
    /// be modelled packet by packet.
    pub fn can_be_summarised(&self) -> bool {
        let Self { delay, loss, burst, multicast, bucket, buffer, .. } = *self;
        let Self { max_groups, max_entries, join_delay, leave_delay, igmp_loss, .. } = *self;
        let line = Self { delay, loss, burst, multicast, bucket, buffer, ..Self::default() };
        *self == Self { max_groups, max_entries, join_delay, leave_delay, igmp_loss, ..line }
    }
}

/// What one flow lately brought to the lines under some links.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FlowTallies {
    pub flow: Flow,
    /// One of its packets, and when the edge handed that over.
    pub witness: Bytes,
    pub stamp: Nanos,
    /// Each with its link. Tallies of the same slice add up.
    pub tallies: Vec<(u32, Tally)>,
}

impl FlowTallies {
    /// At least its encoded length.
    pub fn size(&self) -> usize {
        self.witness.len() + 32 + 24 * self.tallies.len()
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    /// Its start, in units of [`SLICE`].
    pub slice: u64,
    pub arrived: u32,
    /// Those that the links lost since the last one that arrived before them.
    pub lost: u32,
    /// The least time that one took from its edge.
    pub delay: Nanos,
}

/// What passes between a node's switch and one [`SummaryLines`].
#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Mutex<Mail>>);

#[derive(Default)]
pub(crate) struct Mail {
    pub to_lines: Vec<ToLines>,
    /// The memory that those hold on to.
    pub held_bytes: usize,
    pub to_switch: Vec<ToSwitch>,
    pub health: Health,
}

impl Mailbox {
    pub fn lock(&self) -> MutexGuard<'_, Mail> {
        self.0.lock().expect("no holder panics")
    }
}

/// Lines are named by their places among those of one [`SummaryLines`].
pub(crate) enum ToLines {
    Tallies(Arc<[FlowTallies]>),
    Unicast(Arc<Batch>, Vec<(usize, Arrival)>),
    Event(usize, LineEvent),
    Undo(ChangeId),
}

#[derive(Clone, Copy)]
pub(crate) enum LineEvent {
    Apply(ChangeId, Change),
    ExpireMemberships,
    ChangeAddress,
}

pub(crate) enum ToSwitch {
    Packet(Upstream),
    /// Its lines under a link have begun (true) or ceased to need a flow.
    Interest(Flow, u32, bool),
    /// What a console was a member of, and is now.
    Membership([Membership; 2]),
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Membership {
    /// Each channel's first group with each of its sources, in order.
    pub channels: Vec<Flow>,
    pub is_watched: bool,
}

fn time(at: Nanos) -> Time {
    Time(Duration::from_nanos(at))
}
