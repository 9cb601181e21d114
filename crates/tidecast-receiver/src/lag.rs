//! Notices when unicast comes far more slowly than the console allows.

use std::time::Duration;

use tidecast_wire::time::Time;

/// Unicast is expected at this share of the allowed rate at least.
const EXPECTED: f64 = 0.5;
/// It is late once it is this far behind that.
const LATE: Duration = Duration::from_secs(2);
/// At this, even a few symbols of repair are better had from a channel's next lap.
const STARVED: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Lag {
    behind: Duration,
    /// The last review, and the bits that had come by then.
    reviewed: (Time, u64),
}

impl Lag {
    /// Notes that `bits` have come in all. The rate is `None` while nothing is on order.
    pub fn review(&mut self, now: Time, bits: u64, allowed_bps: Option<f64>) {
        let (then, before) = std::mem::replace(&mut self.reviewed, (now, bits));
        self.behind = allowed_bps.map_or(Duration::ZERO, |bps| {
            let made_up = (bits - before) as f64 / (bps * EXPECTED).max(1.0);
            (self.behind + (now - then))
                .saturating_sub(Duration::from_secs_f64(made_up))
                .min(STARVED + LATE)
        });
    }

    pub fn is_late(&self) -> bool {
        self.behind > LATE
    }

    pub fn is_starved(&self) -> bool {
        self.behind > STARVED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unicast_far_below_its_allowance_is_late() {
        let late = [0, 200, 600, 1000].map(|bps| {
            let mut lag = Lag::default();
            for second in 1..10 {
                lag.review(Time(Duration::from_secs(second)), bps * second, Some(1000.0));
            }
            lag.is_late()
        });
        assert_eq!(late, [true, true, false, false]);
    }
}
