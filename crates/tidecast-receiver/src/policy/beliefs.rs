//! What the rate controller has found out about its line, and when it doubts each thing.

use std::time::Duration;

use tidecast_wire::time::{FleetTime, Time};

use crate::tuning::{DOUBT, LOSS, PROBE_BUDGET, PROBE_PAUSE, PROBE_STEP};

/// A finding that is tested again, after twice as long each time.
#[derive(Clone, Copy, Default)]
pub(super) struct Doubt {
    pub at: Time,
    tests: u32,
}

impl Doubt {
    pub fn put_off(&mut self, now: Time, first: Duration) {
        self.at = now + first * (1 << self.tests.min(3));
        self.tests += 1;
    }
}

#[derive(Default)]
pub(super) struct Beliefs {
    /// What it may take.
    pub available_bps: f64,
    /// When that last moved far, and to what.
    moved: (Time, f64),
    /// The most that has been carried, and for how many seconds the line has been calm.
    pub line_bps: f64,
    pub calm: f64,
    /// Whether it has ever made room for a queue to drain.
    pub has_drained: bool,
    /// Seconds of the line that its token bucket holds.
    pub bucket: f64,
    /// What the line loses at any rate.
    pub own_loss: f64,
    own_loss_doubt: Doubt,
    /// Whether the last limit showed as loss alone, and when to test next if it is multicast's alone.
    pub is_policed: bool,
    pub cap_test: Doubt,
    pub next_probe: Time,
}

impl Beliefs {
    pub fn has_slowed_to(&self, rate_bps: f64) -> bool {
        rate_bps < self.line_bps * (1.0 - 2.0 * PROBE_STEP.0)
    }

    pub fn accept_loss(&mut self, now: Time, loss: f64) {
        self.own_loss = loss.clamp(0.0, 0.9);
        self.own_loss_doubt.put_off(now, DOUBT);
    }

    /// Forgets a loss that is large enough to hide congestion, when its time has come.
    pub fn doubt_loss(&mut self, now: Time) {
        if self.own_loss > 1.5 * LOSS && now >= self.own_loss_doubt.at {
            self.own_loss = 0.0;
        }
    }

    /// Sets the time of the next probe. They are rarer the longer that nothing has changed, but a
    /// line that has slowed will probably recover. `wasted` is the seconds of the line that the last
    /// one cost. Consoles of another `rank` probe at other times, and so meet a calm link.
    pub fn pause_probes(&mut self, (now, fleet_time): (Time, FleetTime), wasted: f64, rank: u32) {
        if (self.moved.1 / self.available_bps - 1.0).abs() > 2.0 * PROBE_STEP.0 {
            self.moved = (now, self.available_bps);
        }
        let age = (now - self.moved.0).as_secs_f64();
        let pause = match self.has_slowed_to(self.available_bps) {
            true => {
                // A probe at a small part of the line wastes only that part.
                let wasted = wasted.min(1.0) * self.available_bps / self.line_bps;
                (0.5 * age.sqrt()).max((wasted / PROBE_BUDGET.1).min(2.0 * DOUBT.as_secs_f64()))
            }
            false => (1.5 * age).max(wasted / PROBE_BUDGET.0),
        };
        let [least, most] = [PROBE_PAUSE.0, PROBE_PAUSE.1].map(|pause| pause.as_secs_f64());
        let pause = pause.clamp(least, most);
        let period = least * (pause / least).log2().round().exp2();
        let earliest = fleet_time.0.as_secs_f64() + period / 3.0;
        let wait = period / 3.0 + (least / 4.0 * f64::from(rank % 4) - earliest).rem_euclid(period);
        self.next_probe = now + Duration::from_secs_f64(wait);
    }
}
