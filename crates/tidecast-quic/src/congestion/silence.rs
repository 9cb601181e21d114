//! Keeps packets going while nothing is acknowledged.
//!
//! A burst of loss can take a slow line's whole window. QUIC then sends only probes, twice as far
//! apart each time, which leaves the line idle for seconds and holds up keys and refusals. So once
//! an acknowledgement is overdue, extra packets may go: at first at the path's rate, and then ever
//! further apart. The line is then never left idle for more than a small part of the silence.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::bbr::Bbr;
use crate::config::MAX_ACK_DELAY;

/// This many packets go at the path's rate. After them, the time between two is the silence so
/// far divided by this. That makes at most 185 in 10 s of silence, and 250 in 90 s.
const BURST_PACKETS: f64 = 30.0;
/// Bounds on the time between the first packets.
const SPACING: RangeInclusive<f64> = 0.002..=0.1;

/// Since when an acknowledgement has been owed.
#[derive(Clone, Default)]
pub(super) struct Silence(Option<Time>);

impl Silence {
    pub fn begin(&mut self, now: Time) {
        self.0.get_or_insert(now);
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    /// How many packets may go beyond the window, and when there will be another.
    /// The console may hold its acknowledgement for `allowance` longer than usual.
    pub fn extra_packets(
        &self,
        now: Time,
        allowance: Duration,
        model: &Bbr,
        mtu: u64,
    ) -> Option<(u64, Time)> {
        let overdue = self.0? + model.smoothed_rtt + MAX_ACK_DELAY + allowance;
        if now < overdue {
            return Some((0, overdue));
        }
        let spacing = (mtu as f64 / model.bandwidth()).clamp(*SPACING.start(), *SPACING.end());
        let silent = (now - overdue).as_secs_f64();
        let bursts = silent / (spacing * BURST_PACKETS);
        let packets = BURST_PACKETS * if bursts < 1.0 { bursts } else { 1.0 + bursts.ln() };
        let next = Duration::from_secs_f64(spacing.max(silent / BURST_PACKETS));
        Some((packets as u64 + 1, now + next))
    }
}
