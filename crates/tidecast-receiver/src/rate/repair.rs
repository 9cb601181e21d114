//! What a console's own repair and trains take of its line.

use std::time::Duration;

use super::parameters::P;

/// Repair is averaged over about this many seconds.
const REPAIR_MEMORY: f64 = 10.0;
/// On a slow line it is averaged over this many packets, as a few losses say little of the next.
const REPAIR_PACKETS: f64 = 4000.0;
/// Changes of channel leave about this share of a line idle, and light repair fits in that.
const IDLE: f64 = 0.02;
/// It may take this share of the rate.
pub(super) const MOST_REPAIR: f64 = 0.25;

#[derive(Default)]
pub(super) struct RepairLoad {
    bps: f64,
    /// The bits that unicast had left in the line's queue, and when.
    backlog: (f64, f64),
}

impl RepairLoad {
    /// Notes the repair that was ordered in the last `elapsed`, on a line that may carry `total_bps`.
    pub fn on_order(&mut self, bits: f64, elapsed: Duration, total_bps: f64, packet_bits: f64) {
        let elapsed = elapsed.as_secs_f64().max(P.interval);
        // One burst of loss is mended within the margin, and should not cost a change of channels.
        let bps = (bits / elapsed).min(self.bps * 2.0 + total_bps * 4.0 * P.margin);
        let memory = REPAIR_MEMORY.max(REPAIR_PACKETS * packet_bits / total_bps);
        self.bps += (bps - self.bps) * (elapsed / memory).min(0.5);
    }

    /// The share of `total_bps` that channels leave for it.
    pub fn share(&self, total_bps: f64) -> f64 {
        (1.2 * self.bps / total_bps - IDLE).clamp(P.margin / 2.0, MOST_REPAIR)
    }

    /// Notes unicast that came while channels left `spare_bps` free. It takes the backlog no
    /// further than `most_bits`.
    pub fn on_arrival(&mut self, now: f64, bits: f64, spare_bps: f64, most_bits: f64) {
        let before = self.backlog_bits(now, spare_bps);
        self.backlog = ((before + bits).min(most_bits).max(before), now);
    }

    /// Repair and trains come in bursts, which stand in the queue until the spare rate drains them.
    pub fn backlog_bits(&self, now: f64, spare_bps: f64) -> f64 {
        (self.backlog.0 - spare_bps * (now - self.backlog.1).max(0.0)).max(0.0)
    }
}
