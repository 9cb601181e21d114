//! Finds out when a line that has slowed is fast again.
//!
//! An increase that fails damages a block on every channel, and costs two changes of channel.
//! A train costs a few packets, so trains go first and channels follow in one step.

use super::RateController;
use super::controller::State;
use super::parameters::P;
use super::prober::Outcome;

/// A second of unicast is worth spending to save this many of the download.
const UNICAST_PRICE: f64 = 10.0;

/// The tests of a line that has slowed. Times are in seconds.
#[derive(Clone, Copy)]
pub(super) struct Recovery {
    slowed_at: f64,
    tested_at: f64,
    trial: Option<Trial>,
}

/// A train under way.
#[derive(Clone, Copy)]
struct Trial {
    /// The most that trains before it found room for, and what it is trying.
    passed_bps: f64,
    bps: f64,
}

impl RateController {
    /// Starts a test if the line has slowed and one is due, and returns whether it did.
    pub(super) fn test_recovery(&mut self, now: f64) -> bool {
        let Some(former_bps) = self.controller.former_bps().filter(|_| !self.is_shared()) else {
            self.recovery = None;
            return false;
        };
        let fresh = Recovery { slowed_at: now, tested_at: now, trial: None };
        let Recovery { slowed_at, tested_at, .. } = *self.recovery.get_or_insert(fresh);
        let available = self.controller.available;
        // A spell is taken to end as soon again as it has lasted. This pause then makes the least
        // of the trains' price and the wait after its end.
        let price = UNICAST_PRICE * self.prober.room_test_bits(available) / former_bps;
        let forgone = 1.0 - available / self.capped(former_bps).max(available);
        let pause = (2.0 * price * (now - slowed_at).max(P.drain_time) / forgone).sqrt();
        let is_clear = self.controller.state == State::Steady
            && self.load.flowing_bps > self.load.joined_bps * (1.0 - P.margin)
            && self.monitor.queue() < self.controller.standing_queue()
            && (self.load.leaving_bps == 0.0 || self.leave_delay() == super::FAST_LEAVE);
        let is_due = is_clear && now - tested_at > pause;
        if is_due {
            self.try_rate(now, available, former_bps.min(available * P.step));
        }
        is_due
    }

    /// Takes in an outcome if it is of such a test, and returns whether it was.
    pub(super) fn on_recovery_test(&mut self, now: f64, outcome: Outcome) -> bool {
        let Some(trial) = self.recovery.as_mut().and_then(|r| r.trial.take()) else {
            return false;
        };
        let (passed, tried) = (trial.passed_bps, trial.bps);
        let (available, former_bps) = (self.controller.available, self.controller.former_bps());
        match outcome {
            Outcome::Room { is_free: true, loss } if loss < P.tolerated_loss + self.loss => {
                match former_bps.filter(|former| *former > tried) {
                    Some(former) => {
                        self.try_rate(now, tried, former.min(tried * tried / available * P.step))
                    }
                    None => self.controller.on_recovery(now, Some(tried)),
                }
            }
            Outcome::Unanswered if passed == available => self.controller.on_recovery(now, None),
            _ => self.controller.on_recovery(now, Some(passed)),
        }
        true
    }

    fn try_rate(&mut self, now: f64, passed: f64, bps: f64) {
        self.prober.test_room(now, bps, (self.load.joined_bps, bps - passed), P.drain_time);
        let trial = self.prober.is_busy().then_some(Trial { passed_bps: passed, bps });
        self.recovery =
            self.recovery.map(|recovery| Recovery { tested_at: now, trial, ..recovery });
        if trial.is_none() {
            self.controller
                .on_recovery(now, Some(passed).filter(|_| passed > self.controller.available));
        }
    }
}
