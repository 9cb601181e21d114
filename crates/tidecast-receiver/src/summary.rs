//! A channel as the lab tells of it: counts and delays in place of packets.
//!
//! This lets one machine run tens of thousands of real clients at real rates. A client that is fed
//! summaries puts out no rows, so nothing can be decoded. Only the feature `summaries` compiles it.
//!
//! A packet matters to three things, and each has a module `summary` that does the same for many at
//! once: the layers of a `Channel`, the path's `Monitor` and the `Ledger`. Whatever decides by them
//! needs no change.

use std::net::IpAddr;
use std::ops::Range;

use tidecast_wire::code::Generation;
use tidecast_wire::schedule::Schedule;
use tidecast_wire::time::Time;

/// A *light* console, of which one machine can run hundreds of thousands. Its connection, keys,
/// passes, tickets and the times of its reports are the library's own. It has no rate control and
/// counts no rows: bytes are taken to come at its line's rate for as long as it holds the key of a
/// channel that is being sent, or a relay's ticket.
#[derive(Clone, Copy, Debug)]
pub struct Light {
    /// Its downlink.
    pub line_bps: u64,
    /// Whether channels reach its home.
    pub has_multicast: bool,
    /// The bytes that it has yet to get.
    pub lacks: u64,
}

/// The channel packets that came off a console's line since its last summary.
#[derive(Debug, Default)]
pub struct Summary {
    /// By time, the earliest first.
    pub slices: Vec<Slice>,
    /// By group.
    pub groups: Vec<GroupCount>,
    /// A real packet that was lately sent to one of those groups. Unless it opens, nothing counts.
    pub witness: Vec<u8>,
    /// If the lab is late, the time from which it has yet to tell of packets. That is no silence.
    pub unknown_from: Option<Time>,
}

/// The packets of some milliseconds, of which one at least arrived.
#[derive(Debug)]
pub struct Slice {
    /// When they came.
    pub during: Range<Time>,
    /// Seconds that the quickest took from its edge.
    pub delay: f64,
    /// How many arrived.
    pub received: u32,
    /// How many did not.
    pub lost: u32,
    /// The packets a second at which they came back to back, if enough of them did.
    pub train_speed: Option<f64>,
}

/// The packets of one group, of which one at least arrived.
#[derive(Debug)]
pub struct GroupCount {
    /// Which.
    pub group: IpAddr,
    /// When they came.
    pub during: Range<Time>,
    /// How many arrived.
    pub received: u32,
    /// How many did not.
    pub lost: u32,
}

/// Consecutive packets of one layer, which the ledger has yet to count.
pub(crate) struct PacketRun {
    pub schedule: Schedule,
    /// Those of its channel.
    pub generations: Range<Generation>,
    pub numbers: Range<u64>,
    pub lost: u64,
}
