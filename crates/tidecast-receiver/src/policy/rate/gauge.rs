//! Reads congestion from samples, given what the console takes and what its line loses anyway.

use std::time::Duration;

use crate::path::{Backlog, Window};
use crate::tuning::*;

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
    /// Whether relief that came so long after a leave shows that leaves are fast.
    pub fn is_prompt(&self, relief: Duration) -> bool {
        relief < SLOW_LEAVE / 3 + Duration::from_secs_f64(self.queue).min(SILENCE)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Gauge {
    pub rate_bps: f64,
    pub packet_bits: f64,
    pub own_loss: f64,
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

    /// Whether its queue is long enough to show another download, even if part of it is hidden.
    pub fn is_long(&self, congestion: Congestion) -> bool {
        congestion.queue > 2.0 * self.threshold()
    }

    /// How long it takes to tell that this much loss has halved.
    pub fn time_to_lose(&self, loss: f64) -> Duration {
        self.packet_time().mul_f64(1.0 / LOSS / loss.max(LOSS)).min(2 * STEADY_SPAN)
    }

    /// The share of samples with a queue.
    pub fn queued(&self, window: &Window<'_>) -> f64 {
        window.queued(self.threshold())
    }

    /// The share of samples with a trace of one. A short queue, or one that is partly hidden, shows no more.
    pub fn faintly_queued(&self, window: &Window<'_>) -> f64 {
        window.queued(self.threshold() / 2.0)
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
        let own_loss = self.own_loss.min(window.loss());
        let throughput_bps = window.throughput() * self.packet_bits / (1.0 - own_loss);
        let carried = (throughput_bps / self.rate_bps.max(1.0)).clamp(0.01, 1.0);
        let is_queued = self.queued(window) > MOSTLY;
        // A line that is overfull has carried only what came, whatever links had dropped before it.
        let unlost = if carried < 1.0 - LOSS { 1.0 - window.link_loss() } else { 1.0 };
        Congestion {
            carried_bps: unlost * carried * self.rate_bps,
            carried,
            queue: if is_queued { window.queue().max(self.threshold()) } else { 0.0 },
            loss: self.loss(window),
        }
    }

    /// The congestion that has lasted through the last `span` of a window, if any has. That is a
    /// queue, or loss past `least_loss`.
    pub fn congestion(
        &self,
        window: &Window<'_>,
        span: Duration,
        least_loss: f64,
    ) -> Option<Congestion> {
        let whole = window.last(span)?;
        if whole.first_queue() > self.threshold() && self.queued(&whole) > MOSTLY {
            let reading = self.read(&whole.last(span.min(STEADY_SPAN))?);
            return Some(reading).filter(|it| it.queue > 0.0);
        }
        // Its second half shows the rate, as the loss may have begun late in the first.
        let halves = window.last(span.max(2 * self.span(3)))?.halves();
        halves.iter().all(|half| self.is_lossy(half, least_loss)).then(|| self.read(&halves[1]))
    }

    pub fn read_backlog(&self, backlog: &Backlog) -> Congestion {
        let throughput_bps = backlog.throughput() * self.packet_bits / (1.0 - self.own_loss);
        let carried = (throughput_bps / self.rate_bps.max(1.0)).clamp(0.01, 1.0);
        let (queue, loss) = (backlog.queue(), backlog.loss() - self.own_loss);
        Congestion { carried_bps: carried * self.rate_bps, carried, queue, loss }
    }

    /// The congestion that a backlog shows, once its queue is long and has grown or overflowed.
    /// The queue that a stall of the sender or of Wi-Fi leaves behind only falls.
    pub fn overfill(&self, backlog: &Backlog) -> Option<Congestion> {
        let reading @ Congestion { queue, loss, .. } = self.read_backlog(backlog);
        // A queue that grows fast leaves less time to measure closely.
        let (span, packets) = match queue > 3.0 * self.threshold() {
            true => (SAMPLE.0, 0.0),
            false => (2 * SAMPLE.0, self.own_loss / MARGIN / LOSS),
        };
        let is_measured =
            backlog.length >= span && backlog.packets >= packets.max(f64::from(3 * SAMPLE.1));
        let is_overfull = backlog.rise() > self.threshold() || loss > 1.0 - FULL;
        (is_measured && is_overfull && self.is_long(reading) && reading.carried < 1.0)
            .then_some(reading)
    }

    /// Whether steady flows are too much for the bottleneck. They keep its queue full,
    /// where another download lets it fall every few round trips.
    pub fn is_overflowing(&self, window: &Window<'_>) -> bool {
        let reading = self.read(window);
        match reading.queue > 0.0 {
            true => window.is_pinned() && reading.loss > LOSS && reading.carried < 1.0 - LOSS,
            false => reading.carried < FULL,
        }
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
