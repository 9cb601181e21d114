//! Finds out, with two slow layers, whether a route delivers, and whether a repeater obeys a leave.
//!
//! A console sets its rate by leaving layers. Linux's own AMT relay goes on sending them for minutes,
//! so one climb through it would fill the line for as long. A probe therefore joins two layers and
//! leaves one. That one must stop while the other goes on, which no pause of a sender can imitate.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use tidecast_wire::catalogue::{LayerIndex, Plan};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::layout::Layout;
use tidecast_wire::time::Time;

use crate::tuning::{FEWEST_PACKETS, SAMPLE};

/// The first of the two layers that a probe takes. Lower ones may send only a packet a second.
pub(crate) fn probed_layer(layout: &Layout, plan: &Plan, open: LayerSet) -> LayerIndex {
    let least_bps = FEWEST_PACKETS as u64 * layout.packet_bits();
    let is_fit = |layer: &LayerIndex| {
        open.contains(*layer)
            && open.contains(layer + 1)
            && plan.rate_bps(layout, *layer) >= least_bps
    };
    (0..plan.ordinary_layers() / 2).find(is_fit).unwrap_or(0)
}

/// The layers to probe with.
#[derive(Clone, PartialEq)]
pub(crate) struct Target {
    pub group: SocketAddr,
    pub sources: Vec<IpAddr>,
    pub packet_interval: Duration,
    /// The group of the next layer, if that is open. It is the one to leave.
    pub next_group: Option<SocketAddr>,
}

pub(super) struct Probe {
    pub target: Target,
    pub stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// It waits for a packet, which for a repeater must be of the layer to leave.
    Joined,
    Delivering,
    /// It has left that layer, since whose last packet the lowest has brought so many.
    Left {
        at: Time,
        packets: u32,
    },
    Passed,
}

impl Probe {
    /// Takes in a packet that came through a repeater.
    pub fn note_packet(&mut self, group: IpAddr) {
        let is_to_leave = self.target.next_group.is_none_or(|next| next.ip() == group);
        match &mut self.stage {
            Stage::Joined if is_to_leave => self.stage = Stage::Delivering,
            Stage::Left { packets, .. } => *packets = if is_to_leave { 0 } else { *packets + 1 },
            _ => {}
        }
    }
}

impl Target {
    /// Whether so many packets in a row show that the next layer has stopped, and not that a few were lost.
    pub(super) fn shows_leave(&self, packets: u32) -> bool {
        packets >= 4 && self.packet_interval * packets >= 2 * SAMPLE.0
    }
}
