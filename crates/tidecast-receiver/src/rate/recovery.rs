//! Finds out when a line that has slowed is fast again, or another download has ended.
//!
//! An increase that fails damages a block on every channel, and costs two changes of channel.
//! A train costs a few packets, so trains go first and channels follow in one step.

use super::RateController;
use super::controller::State;
use super::leaves::FAST_LEAVE;
use super::parameters::P;
use super::prober::Outcome;

/// The tests of a line that gives less than it did. Times are in seconds.
#[derive(Clone, Copy)]
pub(super) struct Recovery {
    slowed_at: f64,
    tested_at: f64,
    trial: Option<Trial>,
    /// Whether the last train found the rest of a shared line free.
    was_free: bool,
}

/// A train under way.
#[derive(Clone, Copy)]
struct Trial {
    /// The most that trains before it found room for, and what it is trying.
    passed_bps: f64,
    bps: f64,
}

impl RateController {
    /// Starts a test if the line gives less than it did and one is due, and returns whether it did.
    pub(super) fn test_recovery(&mut self, now: f64) -> bool {
        let Some(former_bps) = self.controller.former_bps() else {
            self.recovery = None;
            return false;
        };
        let fresh = Recovery { slowed_at: now, tested_at: now, trial: None, was_free: false };
        let Recovery { slowed_at, tested_at, was_free, .. } = *self.recovery.get_or_insert(fresh);
        let available = self.controller.available;
        // A spell is taken to last as long again as it has. This pause then makes the least of
        // the trains' price and the wait after its end.
        let price = P.probe_exchange * self.prober.room_test_bits(available) / former_bps;
        let forgone = 1.0 - available / self.capped(former_bps).max(available);
        let pause = (2.0 * price * (now - slowed_at).max(P.drain_time) / forgone).sqrt();
        let is_clear = self.controller.state == State::Steady
            && self.load.flowing_bps > self.load.joined_bps * (1.0 - P.margin)
            && self.monitor.queue() < self.controller.standing_queue()
            && (self.load.leaving_bps == 0.0 || self.leave_delay() == FAST_LEAVE);
        let is_due = now - tested_at.max(self.controller.calm_since)
            > if was_free { P.drain_time / 2.0 } else { pause };
        match (is_due, self.is_shared()) {
            // Another download gives way to a slow increase, but not within one short train.
            (true, true) => self.try_rate(now, available, former_bps),
            (true, false) if is_clear => {
                self.try_rate(now, available, former_bps.min(available * P.step));
            }
            _ => return false,
        }
        true
    }

    /// Takes in an outcome if it is of such a test, and returns whether it was.
    pub(super) fn on_recovery_test(&mut self, now: f64, outcome: Outcome) -> bool {
        let (is_shared, available) = (self.is_shared(), self.controller.available);
        let Some(recovery) = &mut self.recovery else { return false };
        let Some(Trial { passed_bps, bps }) = recovery.trial.take() else { return false };
        // A queue that is always full shows no growth, but it drops.
        let most_loss = P.tolerated_loss / 2.0 + if is_shared { 0.0 } else { self.loss };
        let is_free = matches!(outcome, Outcome::Room { is_free: true, loss } if loss < most_loss);
        let was_free = std::mem::replace(&mut recovery.was_free, is_shared && is_free);
        match self.controller.former_bps() {
            // A download pauses now and then, as BBR does to time the empty queue.
            _ if is_shared => self.controller.on_room(now, is_free && was_free),
            Some(former) if is_free && former > bps => {
                self.try_rate(now, bps, former.min(bps * bps / available * P.step));
            }
            _ if is_free => self.controller.on_recovery(now, Some(bps)),
            _ if outcome == Outcome::Unanswered && passed_bps == available => {
                self.controller.on_recovery(now, None);
            }
            _ => self.controller.on_recovery(now, Some(passed_bps)),
        }
        true
    }

    fn try_rate(&mut self, now: f64, passed_bps: f64, bps: f64) {
        let taken_bps = *self.taken_bps().end();
        let new_bps = bps - if self.is_shared() { taken_bps } else { passed_bps };
        self.prober.test_room(now, bps, (taken_bps, new_bps), P.drain_time);
        let trial = Some(Trial { passed_bps, bps });
        self.recovery = self.recovery.map(|last| Recovery { tested_at: now, trial, ..last });
        if !self.prober.is_busy() {
            self.on_recovery_test(now, Outcome::Unanswered);
        }
    }
}
