//! Starts a download on the layers that another console of its home already holds.
//!
//! Those cost the line nothing. A console that climbed by itself would take the other for a rival,
//! and both would settle on different layers at half the speed.

use std::time::Duration;

use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::time::Time;

use super::Transfer;
use crate::policy::{Menu, RateController};

/// A housemate may be slow for reasons of its own, so it is followed only for this long.
const FOLLOWED: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Following {
    layers: LayerSet,
    /// It is set as the first layers of a route are chosen.
    until: Option<Time>,
}

impl Following {
    pub fn is_on(&self) -> bool {
        !self.layers.is_empty()
    }
}

impl Transfer {
    /// What is left of a menu while it follows a housemate.
    pub(super) fn follow_housemates(&mut self, now: Time, menu: Menu) -> Menu {
        let Some(channel) = self.membership.granted() else { return menu };
        let theirs = channel.layers_on(self.routes.housemates_groups());
        // A probe takes the lowest two.
        let has_leader = theirs.height() > 2
            && !menu.only(theirs & self.status.open(channel.index)).start(self.lines.0).is_empty();
        let until =
            *self.following.until.get_or_insert(if has_leader { now + FOLLOWED } else { now });
        let layers = if has_leader && now < until { theirs } else { LayerSet::NONE };
        let before = std::mem::replace(&mut self.following.layers, layers);
        if layers.is_empty() {
            return menu;
        }
        // The other had overfilled the line, so whatever was measured meanwhile is wrong.
        if !before.without(layers).is_empty() {
            self.monitor.forget();
            self.rate = RateController::new(now, self.lines.0, self.layout.packet_bits() as f64);
        }
        menu.only(theirs)
    }
}
