//! Consoles of one kind, and their homes.

use std::time::Duration;

use serde::Deserialize;
use tidecast_fabric::LineKind;
use tidecast_wire::ids::Name;

use super::link::Copies;
use super::sharing::ConsoleDisk;

/// Consoles of one kind.
#[derive(Clone, Debug, PartialEq)]
pub struct Crowd {
    /// Safe as part of a file name.
    pub name: Name,
    /// The links that its lines hang from.
    pub under: Copies,
    /// How many.
    pub consoles: u32,
    /// How many of the first are whole.
    pub whole: u32,
    /// How many of the last are light. Those between are fed summaries.
    pub light: u32,
    /// A console whose line needs longer for its object starts part-way, with this long to go.
    pub time_left: Option<Duration>,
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
    /// The rest of each line, and its gateway.
    pub line_kind: LineKind,
    /// Whether its homes have two consoles each.
    pub housemates: bool,
    /// Whether multicast ends at its homes' routers, which have repeaters.
    pub repeater: bool,
    /// Whether its consoles load their links with a mirror's traffic in an outage.
    pub mirror: bool,
    /// Its consoles' drives. Without them, storage takes no time.
    pub disk: Option<ConsoleDisk>,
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
