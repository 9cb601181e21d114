//! Reads congestion from samples, given what the console takes and what its line loses anyway.

use std::time::Duration;

use crate::path::Window;
use crate::tuning::{HEAVY_LOSS, LOSS, MARGIN, QUEUE, SAMPLE, STEADY_SPAN};

/// A rate is measured on this many packets, if they come soon enough.
const PACKETS: u32 = 300;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Congestion {
    /// What got through, before the line's own loss.
    pub carried_bps: f64,
    /// That as a share of the console's layers.
    pub carried: f64,
    /// Seconds of queue, or 0 if it showed only as loss.
    pub queue: f64,
    /// Loss past the line's own.
    pub loss: f64,
}

impl Congestion {
    /// The capacity that this and an earlier reading at a lower rate point to.
    ///
    /// Beside another flow of rate `y`, a bottleneck of capacity `c` carries `c x / (x + y)` of a
    /// flow of rate `x`. Two readings give both unknowns. One that gave way in between would make
    /// `c` seem too large, so that is bounded.
    pub fn capacity_bps(&self, earlier: &Self) -> f64 {
        let [(x1, d1), (x2, d2)] =
            [earlier, self].map(|it| (it.carried / it.carried_bps, 1.0 / it.carried_bps));
        let inverse = d2 - x2 * (d1 - d2) / (x1 - x2).max(f64::MIN_POSITIVE);
        let most_bps = self.carried_bps * (2.0 - self.carried).min(1.5);
        (1.0 / inverse.max(1.0 / most_bps)).max(self.carried_bps).max(earlier.carried_bps)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Gauge {
    pub rate_bps: f64,
    pub packet_bits: f64,
    pub own_loss: f64,
    /// Seconds of queue that may drain by the margin alone.
    pub tolerated_queue: f64,
}

impl Gauge {
    pub fn packet_time(&self) -> Duration {
        Duration::from_secs_f64(self.packet_bits / self.rate_bps.max(self.packet_bits))
    }

    /// So many samples' time, or more if that has too few packets to measure a rate by.
    pub fn span(&self, samples: u32) -> Duration {
        (self.packet_time() * PACKETS).clamp(SAMPLE.0 * samples, STEADY_SPAN / 2)
    }

    /// The seconds of delay that are a queue.
    pub fn threshold(&self) -> f64 {
        QUEUE.0.max(QUEUE.1 * self.packet_time().as_secs_f64())
    }

    /// The share of samples with a queue.
    pub fn queued(&self, window: &Window<'_>) -> f64 {
        window.queued(self.threshold())
    }

    /// Loss past the line's own. Gaps in the numbers may show a spell of loss long after it, and a
    /// low throughput may be a layer that is not sent, so both must agree.
    pub fn loss(&self, window: &Window<'_>) -> f64 {
        let missing = 1.0 - window.throughput() * self.packet_bits / self.rate_bps.max(1.0);
        window.loss().min(missing) - self.own_loss
    }

    /// Whether that is past `least`, and past two standard deviations of chance.
    pub fn is_lossy(&self, window: &Window<'_>, least: f64) -> bool {
        let loss = self.loss(window);
        loss > least + chance(loss + self.own_loss, window)
    }

    /// What a window shows, whether or not that is congestion.
    pub fn read(&self, window: &Window<'_>) -> Congestion {
        let throughput_bps = window.throughput() * self.packet_bits / (1.0 - self.own_loss);
        let carried = (throughput_bps / self.rate_bps.max(1.0)).clamp(0.01, 1.0);
        let is_queued = self.queued(window) > 0.6;
        Congestion {
            carried_bps: carried * self.rate_bps,
            carried,
            queue: if is_queued { window.queue().max(self.threshold()) } else { 0.0 },
            loss: self.loss(window),
        }
    }

    /// The same if it is congestion: loss past `least_loss`, or a queue that will not drain by itself.
    pub fn congestion(&self, window: &Window<'_>, least_loss: f64) -> Option<Congestion> {
        let reading = self.read(window);
        let is_draining = reading.queue < self.tolerated_queue && window.growth() < -MARGIN / 2.0;
        let is_queued = reading.queue > 0.0 && !is_draining;
        (is_queued || self.is_lossy(window, least_loss)).then_some(reading)
    }

    /// Whether steady flows are too much for the bottleneck. They keep its queue full,
    /// where another download lets it fall every few round trips.
    pub fn is_overflowing(&self, window: &Window<'_>) -> bool {
        let ((least, most), reading) = (window.queue_range(), self.read(window));
        let is_full = least > 0.8 * most && reading.loss > LOSS;
        reading.carried < 1.0 - LOSS
            && if reading.queue > 0.0 { is_full } else { reading.loss > HEAVY_LOSS / 2.0 }
    }

    /// Whether a window has neither a queue nor loss.
    pub fn is_calm(&self, window: &Window<'_>) -> bool {
        self.queued(window) == 0.0 && !self.is_lossy(window, LOSS)
    }
}

/// Two standard deviations of the loss that a window shows.
pub(super) fn chance(loss: f64, window: &Window<'_>) -> f64 {
    2.0 * ((loss * (1.0 - loss)).max(0.0) / window.packets().max(1.0)).sqrt()
}
