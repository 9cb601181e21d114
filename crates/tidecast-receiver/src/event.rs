//! What a download tells its application.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use tidecast_wire::ids::ChannelId;
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

/// Something that happened to a download.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Event {
    /// The object became known, or another block was proven.
    Progress(Progress),
    /// An edge turned the console away.
    Refused {
        /// Why, unless the edge was too busy to say.
        reason: Option<Refusal>,
        /// How long the edge told the console to wait.
        retry_after: Option<Duration>,
    },
    /// An edge sent what no correct edge would, so the console is moving to another.
    EdgeMisbehaved(String),
    /// The console changed its mind about its line or its gateway.
    Adapted(Findings),
    /// The console joined a channel.
    Joined {
        /// The channel.
        channel: ChannelId,
        /// Its multicast group.
        group: SocketAddr,
        /// Its sender and standbys.
        sources: Vec<IpAddr>,
    },
    /// The console left a channel.
    Left {
        /// The channel.
        channel: ChannelId,
        /// Whether it left because it had no key for the next epoch.
        for_want_of_key: bool,
    },
    /// The console was given a channel's key. This is for audits, and only an application that
    /// asks for it gets it.
    Key {
        /// The key.
        key: ChannelKey,
        /// When the epoch starts, by the console's clock.
        starts: Time,
        /// When it ends.
        ends: Time,
    },
}

/// What a console has found out about its way to the fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Findings {
    /// The line's rate.
    pub line_bps: u64,
    /// What channels may take of it.
    pub budget_bps: u64,
    /// How many groups the gateway allows, as far as it is known.
    pub max_groups: usize,
    /// How long a leave takes.
    pub leave_delay: Duration,
    /// Whether unicast is filling the line, because channels can't.
    pub falling_back: bool,
}

/// How far a download has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Bytes proven, those from before a resume included.
    pub proven_bytes: u64,
    /// The object's length, or 0 until an edge has told it.
    pub total_bytes: u64,
    /// Bytes of symbols received on channels since this download started.
    pub multicast_bytes: u64,
    /// Bytes of symbols received from an edge since this download started.
    pub unicast_bytes: u64,
    /// Channels now joined.
    pub channels: usize,
}

/// Where a download's time went, in seconds at the line's measured rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeSpent {
    /// Before an edge first offered the object.
    pub waiting: f64,
    /// On the object's own bytes, by channel or unicast.
    pub bare_bytes: f64,
    /// On packet headers and proofs.
    pub headers: f64,
    /// On parity that was not needed.
    pub parity: f64,
    /// On symbols that the console already had, or had to throw away.
    pub duplicates: f64,
    /// On channel packets that were lost.
    pub lost: f64,
    /// With the line part empty, before it was first full.
    pub unused_at_start: f64,
    /// With the line part empty, between then and the last time that it was full.
    pub unused_in_the_middle: f64,
    /// With the line part empty, after that.
    pub unused_at_the_end: f64,
}
