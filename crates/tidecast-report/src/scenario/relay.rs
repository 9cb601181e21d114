//! Relays and repeaters, which serve homes from below the backbone.

use std::time::Duration;

use tidecast_wire::ids::Name;

use super::link::LinkCopy;

/// One relay or repeater. Its place in the scenario's list is its number.
#[derive(Clone, Debug, PartialEq)]
pub struct Relay {
    /// It sits at the lower end of this link, so its traffic to homes does not cross it.
    pub under: LinkCopy,
    /// Its port, each way.
    pub rate_bps: u64,
    /// How long before time 0 it may fill.
    pub head_start: Duration,
    /// It holds only the objects whose names begin so.
    pub title_prefix: Option<Name>,
    /// Whether it repeats channels, and stores nothing.
    pub is_repeater: bool,
}
