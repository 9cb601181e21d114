//! Fleet time without its small steps.
//!
//! An edge corrects its fleet time by a few milliseconds now and then. Consoles would read such a
//! step in a channel's schedule as a queue, so a transmitter spreads it over seconds.

use std::time::Duration;

use tidecast_wire::time::{FleetTime, Time};

/// The clock gains or loses at most one part in this many, which outruns any machine's drift.
const SLEW: u32 = 4000;
/// A larger error would take minutes to work off, and is corrected at once.
const LARGEST_SLEWED: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct SlewedClock {
    last: Option<(Time, FleetTime)>,
}

impl SlewedClock {
    /// The time to send by, when the edge's own clock says `now` and the fleet's says `fleet_now`.
    pub fn read(&mut self, now: Time, fleet_now: FleetTime) -> FleetTime {
        let slewed = self.last.and_then(|(then, reading)| {
            let (expected, most) = (reading + (now - then), (now - then) / SLEW);
            let is_near = expected.0.abs_diff(fleet_now.0) <= LARGEST_SLEWED;
            is_near.then(|| fleet_now.clamp(expected - most, expected + most))
        });
        self.last.insert((now, slewed.unwrap_or(fleet_now))).1
    }
}
