//! The stretches of a channel's schedule from which no layer has brought a packet.
//!
//! A sender that pauses leaves such a hole, and a full line does not. So only holes are what a skip
//! notice may excuse, and a stream of notices, true or forged, can't hide congestion.

use std::time::Duration;

/// A hole lasts this long and this many packets' time, which is more than a full queue drops in a row.
const LEAST: (Duration, u32) = (Duration::from_millis(2), 3);

#[derive(Default)]
pub(super) struct Holes {
    latest_due: Option<Duration>,
    total: Duration,
}

impl Holes {
    /// Takes in when a packet was due. `packet_time` gives the time between those of the fastest layer.
    pub fn note(&mut self, due: Duration, packet_time: impl FnOnce() -> Duration) {
        let hole = self.latest_due.map_or(Duration::ZERO, |latest| due.saturating_sub(latest));
        self.latest_due = self.latest_due.max(Some(due));
        if hole > LEAST.0 && hole > LEAST.1 * packet_time() {
            self.total += hole;
        }
    }

    /// The next packet may be due at any time. The total never falls, since layers count from it.
    pub fn forget_schedule(&mut self) {
        self.latest_due = None;
    }

    pub fn total(&self) -> Duration {
        self.total
    }

    /// How many packets a layer may have skipped, if it has one each `interval`. `spent` is the
    /// total as of its join or its last notice.
    pub fn excuse(&self, spent: &mut Duration, interval: Duration) -> u64 {
        (self.total - std::mem::replace(spent, self.total)).div_duration_f64(interval).ceil() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_is_excused_once_and_the_loss_of_a_few_packets_never() {
        let (mut holes, mut spent, millis) =
            (Holes::default(), Duration::ZERO, Duration::from_millis);
        let mut excused_after = |dues: &[u64]| {
            dues.iter().for_each(|due| holes.note(millis(*due), || millis(1)));
            holes.excuse(&mut spent, millis(2))
        };
        assert_eq!(excused_after(&[500, 501, 504, 505, 508]), 0);
        assert_eq!(excused_after(&[608, 507, 609]), 50);
        assert_eq!(excused_after(&[612]), 0);
    }
}
