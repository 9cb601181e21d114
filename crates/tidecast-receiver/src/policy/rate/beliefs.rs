//! What the rate controller has found out about its path, and when it doubts each thing.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::ceiling::Ceiling;
use super::gauge::{Congestion, Gauge, chance};
use crate::path::Window;
use crate::tuning::*;

/// A finding that is tested again, after twice as long each time.
#[derive(Clone, Copy, Default)]
pub(super) struct Doubt {
    pub at: Time,
    tests: u32,
}

impl Doubt {
    pub fn is_untested(&self) -> bool {
        self.tests == 0
    }

    pub fn put_off(&mut self, now: Time, first: Duration) {
        self.at = now + first * (1 << self.tests.min(3));
        self.tests += 1;
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Beliefs {
    /// What the console may take.
    pub available_bps: f64,
    /// The most that has been carried lately, or 0, and when that last was.
    pub line_bps: f64,
    pub line_seen: Time,
    /// Until when the first climb may prove to have met only what another download left.
    pub line_doubted_until: Time,
    /// What steady flows, which give way to nobody, take of the line.
    pub others_bps: f64,
    /// What the line carries with no other download on it, or 0, and when to search for that again.
    pub alone_bps: f64,
    pub search: Doubt,
    /// Whether that is only what a search won from the other download, for want of trains.
    pub is_alone_rough: bool,
    /// How often in a row that download has seemed to pause, and had not.
    pub false_lulls: u32,
    /// How often in a row its queue has gone as soon as the console gave way.
    pub false_returns: u32,
    /// Whether it has kept a queue up since its last pause, though the console had given way.
    pub is_rival_seen: bool,
    /// What was available before it seemed to begin, until it has been seen.
    pub unshared_bps: f64,
    /// When it last seemed to begin.
    pub newcomer_at: Time,
    /// Until when loss behind a policer is put down to one, as there was some before the line was full.
    pub rival_suspected_until: Time,
    /// Cuts since the line was last calm for long, and when the last of them was.
    pub cuts: (u32, Time),
    /// Seconds of the line that its token bucket holds.
    pub bucket: f64,
    /// What the line loses at any rate.
    pub own_loss: f64,
    pub own_loss_doubt: Doubt,
    /// Whether the last limit showed as loss alone, and when to test next if it is multicast's alone.
    pub is_policed: bool,
    pub cap_test: Doubt,
    /// The same if only a trickle comes, which must not wait as long.
    pub trickle_test: Doubt,
    pub ceiling: Option<Ceiling>,
}

impl Beliefs {
    pub fn has_slowed(&self) -> bool {
        self.available_bps < self.line_bps * (1.0 - PROBE_STEP.0)
    }

    /// Takes this rate for what is available, as it has just been carried.
    pub fn carried(&mut self, now: Time, rate_bps: f64) {
        self.available_bps = rate_bps;
        let is_recent = now - self.line_seen <= MEMORY;
        if !self.has_slowed() || !is_recent {
            // What is lost upstream never loads the line.
            let line_bps = rate_bps * (1.0 - self.own_loss);
            self.line_bps = if is_recent { self.line_bps.max(line_bps) } else { line_bps };
            self.line_seen = now;
        }
    }

    /// What a `rise` brought beyond the rate that was carried in the end had come from a token bucket.
    /// That may not have been full, so an earlier and deeper reading fades slowly.
    pub fn measure_bucket(&mut self, end: Congestion, rise: &Window<'_>, packet_bits: f64) {
        let burst = rise.burst(end.carried_bps * (1.0 - self.own_loss) / packet_bits);
        self.bucket = burst.clamp(FULL * FULL * self.bucket, DEEPEST_BUCKET);
    }

    /// A full queue passes the same share of every flow, so two overloads show what steady flows take.
    pub fn measure_others(&mut self, high: Congestion, low: Congestion) {
        let others_bps =
            (high.carried_bps - self.less_others(low).carried_bps) / (low.carried - high.carried);
        if low.carried - high.carried > 1.0 - FULL {
            self.others_bps = (self.others_bps + others_bps).clamp(0.0, low.carried_bps);
        }
    }

    /// What an overload leaves the console, once the steady flows that it crowded out have theirs back.
    pub fn less_others(&self, reading: Congestion) -> Congestion {
        let crowded_bps =
            (self.others_bps * (1.0 - reading.carried)).min(reading.carried_bps / 2.0);
        Congestion { carried_bps: reading.carried_bps - crowded_bps, ..reading }
    }

    /// The same for a probe. If that does not come back to `origin_bps`, those flows or the line have changed.
    pub fn allow_for_others(&mut self, reading: Congestion, origin_bps: f64) -> Congestion {
        let change = self.less_others(reading).carried_bps / origin_bps - 1.0;
        if self.others_bps > 0.0 && change.abs() < PROBE_STEP.0 {
            return self.less_others(reading);
        }
        self.others_bps = 0.0;
        reading
    }

    pub fn see_rival(&mut self) {
        self.is_rival_seen = true;
        // A download that has just begun seems to pause until it has gathered speed.
        if self.unshared_bps > 0.0 {
            (self.alone_bps, self.false_lulls) = (std::mem::take(&mut self.unshared_bps), 0);
        }
    }

    pub fn accept_loss(&mut self, now: Time, loss: f64) {
        self.own_loss = (self.own_loss + loss).clamp(0.0, FULL);
        self.own_loss_doubt.put_off(now, DOUBT);
    }

    /// The line's own loss is no more than all that it has just lost.
    pub fn limit_own_loss(&mut self, samples: &Window<'_>, gauge: Gauge) {
        if self.own_loss > 0.0
            && let Some(latest) =
                samples.last(gauge.time_to_lose(self.own_loss).max(STEADY_SPAN / 2))
        {
            let loss = latest.loss();
            let own_loss = self.own_loss.min(loss + 2.0 * chance(loss, &latest));
            // What is no longer lost upstream now loads the line.
            self.alone_bps *= (1.0 - self.own_loss) / (1.0 - own_loss);
            self.own_loss = own_loss;
        }
    }

    /// Forgets a ceiling, and a loss that is large enough to hide congestion, when their time has come.
    pub fn expire(&mut self, now: Time) {
        if self.own_loss > 2.0 * LOSS && now >= self.own_loss_doubt.at {
            self.own_loss = 0.0;
        }
        self.ceiling.take_if(|ceiling| now - ceiling.set > 3 * DOUBT);
    }
}
