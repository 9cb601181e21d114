//! For how long wanted ranges may keep a console from joining its first channel.
//!
//! Ranges that have the whole line come twice as soon. But the console does not know its line yet, and
//! so can't tell how much of it their source leaves idle. Two limits bound what that can cost.

use std::time::Duration;

use tidecast_wire::layout::Layout;
use tidecast_wire::time::Time;

use crate::tuning::STEADY_SPAN;

/// It lasts at most this share of the time that the fastest line needs for the title, or else this long.
const LONGEST: (f64, Duration) = (0.125, Duration::from_secs(2));
/// After its first second, it lasts only while blocks have come at this share of the slowest line.
const LEAST_PACE: f64 = 0.5;

pub(crate) struct HeadStart {
    began: Time,
    bytes_before: u64,
    least_bps: f64,
    ends: Time,
}

/// What unicast is bringing.
#[derive(Clone, Copy)]
pub(crate) struct Supply {
    /// All that it has brought.
    pub bytes: u64,
    /// Whether the edge says that it or a relay has room.
    pub is_spare: bool,
}

impl HeadStart {
    pub fn new(
        now: Time,
        layout: &Layout,
        (slowest_bps, fastest_bps): (f64, f64),
        supply: Supply,
    ) -> Self {
        let longest =
            Duration::try_from_secs_f64(LONGEST.0 * 8.0 * layout.length() as f64 / fastest_bps);
        let ends = now + longest.unwrap_or_default().max(LONGEST.1);
        Self { began: now, bytes_before: supply.bytes, least_bps: LEAST_PACE * slowest_bps, ends }
    }

    /// Once it has ended, it never starts again.
    pub fn goes_on(&mut self, now: Time, supply: Supply) -> bool {
        let owed_bits =
            (now - self.began).saturating_sub(STEADY_SPAN).as_secs_f64() * self.least_bps;
        if !supply.is_spare || 8.0 * ((supply.bytes - self.bytes_before) as f64) < owed_bits {
            self.ends = self.ends.min(now);
        }
        now < self.ends
    }
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;

    use super::*;

    /// The seconds that it lasts for 48 GB, where lines have 25 to 1,000 Mbit/s.
    fn seconds(unicast_bps: u64, is_spare: bool) -> u64 {
        let layout = Layout::new(ObjectId([0; 32]), 48_000_000_000, 18).unwrap();
        let supply = |second| Supply { bytes: second * unicast_bps / 8, is_spare };
        let mut head_start = HeadStart::new(Time::default(), &layout, (25e6, 1e9), supply(0));
        (0..).find(|it| !head_start.goes_on(Time(Duration::from_secs(*it)), supply(*it))).unwrap()
    }

    #[test]
    fn it_is_short_and_shorter_still_where_blocks_trickle_or_are_rationed() {
        assert_eq!([25_000_000, 1_000_000].map(|bps| seconds(bps, true)), [48, 2]);
        assert_eq!(seconds(25_000_000, false), 0);
    }
}
