//! Starts a download on the layers that another console of its home already holds.
//!
//! Those cost the line nothing. A console that climbed by itself would take the other for a rival,
//! and both would settle on different layers at half the speed.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::Transfer;
use crate::policy::{Menu, RateController};
use crate::tuning::{ROUND, STEADY_SPAN};

/// It climbs within the other's layers for this long. That one may be slow for reasons of its own.
const CLIMB: Duration = STEADY_SPAN.saturating_mul(2);

/// Where a console is in following another. Each route begins with `Undecided`.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Following {
    #[default]
    Undecided,
    /// It holds only what any line carries, and measures nothing, since the other may just have overfilled the line.
    Waiting {
        until: Time,
    },
    Climbing {
        until: Time,
    },
    Over,
}

impl Following {
    pub fn is_on(self) -> bool {
        matches!(self, Self::Waiting { .. } | Self::Climbing { .. })
    }
}

impl Transfer {
    /// What is left of a menu while it follows a housemate.
    pub(super) fn follow_housemates(&mut self, now: Time, menu: Menu) -> Menu {
        let channel = self.membership.granted().filter(|_| self.following != Following::Over);
        let Some(channel) = channel else { return menu };
        let theirs =
            channel.layers_on(self.routes.housemates_groups()) & self.status.open(channel.index);
        let start = menu.only(theirs).start(self.lines.0);
        let is_gentle = menu.rate(start) <= 2.0 * self.lines.0;
        self.following = match self.following {
            // A probe takes the lowest two.
            _ if theirs.height() <= 2 || start.is_empty() => Following::Over,
            Following::Undecided if is_gentle => Following::Waiting { until: now + ROUND },
            Following::Waiting { until } if now < until && is_gentle => self.following,
            Following::Undecided | Following::Waiting { .. } => {
                Following::Climbing { until: now + CLIMB }
            }
            Following::Climbing { until } if now < until => self.following,
            _ => Following::Over,
        };
        if let Following::Waiting { .. } = self.following {
            self.monitor.forget();
            self.rate = RateController::new(now, self.lines.0, self.layout.packet_bits() as f64);
        }
        if self.following.is_on() { menu.only(theirs) } else { menu }
    }
}
