//! Consoles of one kind, and their homes.

use std::time::Duration;

use serde::Deserialize;
use tidecast_wire::ids::Name;

use super::link::Copies;

/// Consoles of one kind.
#[derive(Clone, Debug, PartialEq)]
pub struct Crowd {
    /// Safe as part of a file name.
    pub name: Name,
    /// The links that its lines hang from.
    pub under: Copies,
    /// How many.
    pub consoles: u32,
    /// An index into the scenario's objects, and how many consoles want that object.
    pub wants: Vec<(usize, u32)>,
    /// The first arrival.
    pub arrive_from: Duration,
    /// How long arrivals go on.
    pub arrive_over: Duration,
    /// How they are spread.
    pub arrive_shape: Shape,
    /// The slowest downlink. An uplink is a tenth of its downlink.
    pub line_min_bps: u64,
    /// The fastest downlink.
    pub line_max_bps: u64,
    /// The line's, one way.
    pub delay: Duration,
    /// On each line, each way.
    pub loss: f64,
    /// Mean packets lost in a row.
    pub burst: f64,
    /// The share of packets held back 10 ms.
    pub reorder: f64,
    /// If false, joins seem to succeed and nothing arrives.
    pub multicast: bool,
    /// Multicast past this is dropped.
    pub multicast_rate_bps: Option<u64>,
    /// Joins past it silently fail.
    pub max_groups: u32,
    /// Until a join takes effect.
    pub join_delay: Duration,
    /// Until a leave does.
    pub leave_delay: Duration,
    /// The depth of the downlink's token bucket, if it is not a plain wire.
    pub bucket: Option<Duration>,
    /// The downlink's drop-tail queue.
    pub buffer: Duration,
    /// The time between batches of packets. Zero means none.
    pub batch: Duration,
    /// The most random extra delay, each way.
    pub jitter: Duration,
    /// The mean length of the spells in which everything is lost, if loss comes that way.
    pub burst_time: Option<Duration>,
    /// Larger IP packets vanish.
    pub mtu: u16,
    /// Joins past this many entries silently fail.
    pub max_entries: Option<u32>,
    /// The share of join and leave messages that are lost.
    pub igmp_loss: f64,
    /// Another download on each line.
    pub rival: Option<Rival>,
}

/// The congestion control of a TCP download that shares a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Rival {
    /// Cubic.
    Cubic,
    /// BBR version 1.
    Bbr,
    /// Reno.
    Reno,
}

/// How a crowd's arrivals are spread.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// At a constant rate.
    #[default]
    Even,
    /// At a rate that decays exponentially, with half in the first 15% of the time.
    FrontLoaded,
}
