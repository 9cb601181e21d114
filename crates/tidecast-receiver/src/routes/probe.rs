//! Finds out, with one slow layer, whether a route delivers, and whether a repeater obeys a leave.
//!
//! A console sets its rate by leaving layers. Linux's own AMT relay goes on sending them for minutes,
//! so one climb through it would fill the line for as long.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::tuning::LONG_QUEUE;

/// A channel's lowest layer.
#[derive(Clone, PartialEq)]
pub(crate) struct Target {
    pub group: SocketAddr,
    pub sources: Vec<IpAddr>,
    pub packet_interval: Duration,
}

pub(super) struct Probe {
    pub target: Target,
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// It joined at this time, and waits for a packet.
    Joined(Time),
    /// It left at this time, and waits for the packets to stop.
    Left(Time),
    Passed,
}

impl Target {
    /// A pause this long means that the layer has stopped, and not that a few packets were lost.
    pub(super) fn pause(&self) -> Duration {
        LONG_QUEUE.max(self.packet_interval * 4)
    }
}
