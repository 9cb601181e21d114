//! Weighs samples and probes against each other, before the controller acts on them.

use std::time::Duration;

use tidecast_wire::time::Time;

use super::controller::{Congestion, State};
use super::leaves::{FAST_LEAVE, Leaves, SLOW_LEAVE};
use super::monitor::Sample;
use super::parameters::P;
use super::prober::Outcome;
use super::{RateController, seconds};

/// On a shared line, a queue that has been confirmed is believed for this many seconds.
const CHECKS_APART: f64 = 8.0;
/// About the longest queue that a shared link has, in seconds.
const LINK_QUEUE: f64 = 0.06;
/// A short train that loses over these shares has met a full queue, with other signs of one and without.
const LIKELY_FULL: f64 = 0.2;
const SURELY_FULL: f64 = 0.6;

impl RateController {
    /// Passes a sample on, once a probe has ruled out what it could only seem to show.
    pub(super) fn on_sample(&mut self, now: f64, sample: Sample) {
        let cause = self.controller.judge(&sample);
        // Edges fill a tight link with unicast, so its short queue is no sign of a full line.
        if self.shared_link.tight
            && cause == Some(Congestion::Queue)
            && sample.queue < LINK_QUEUE
            && !sample.is_loss_steady
        {
            return;
        }
        // Channels that may have stopped already prove nothing about an increase.
        let is_unsure = self.leave_delay() == SLOW_LEAVE
            && sample.since < seconds(self.load.last_leave + SLOW_LEAVE);
        if cause.is_none() && is_unsure && matches!(self.controller.state, State::Increase { .. }) {
            return;
        }
        if self.shared_link.congested {
            return self.conclude(now, &sample, cause);
        }
        if self.may_be_draining(now, &sample, cause) {
            return;
        }
        let is_shared = self.controller.state == State::Shared;
        // Congestion that outlasts one leave is not put down to the next.
        let was_congested = std::mem::replace(&mut self.was_congested, cause.is_some());
        if cause.is_some() && !was_congested && self.blame_leave(&sample) {
            return;
        }
        // A sender that has fallen behind looks like a queue, and so does lost parity, which can't
        // be counted.
        let may_be_false = cause == Some(Congestion::Queue);
        // A slow line's queue may hold too few packets to tell.
        let most_bits = 2.0 * P.queue_delay * self.line_bps();
        let is_long = most_bits > 10.0 * self.packet_bits;
        let is_sawtooth = sample.is_sawtooth && is_long;
        let standing_bits = self.controller.standing_queue() * self.line_bps();
        let room_bits = if is_sawtooth { most_bits } else { standing_bits.min(most_bits) };
        let may_be_full = !is_shared
            && room_bits > 4.0 * self.packet_bits
            && !self.controller.policed
            && !self.is_multicast_capped()
            && match cause {
                // A leave that is a moment late overfills the line too.
                None if self.may_hide_queue => sample.has_loss && sample.leaving_bps == 0.0,
                // One train can miss a download that has been all but starved.
                None => {
                    (sample.is_loss_steady || is_sawtooth)
                        && now - self.last_check > self.checks_apart
                }
                Some(cause) => cause == Congestion::Loss,
            };
        if may_be_full || (may_be_false && (!is_shared || now - self.last_check > CHECKS_APART)) {
            self.checks_apart *= if may_be_full && cause.is_none() { 1.5 } else { 1.0 };
            (self.suspect, self.last_check) = (Some((sample, cause)), now);
            // Loss that goes on with no congestion to show for it is half of the evidence already.
            let is_likely = is_sawtooth || (is_long && sample.is_loss_steady && cause.is_none());
            let full_loss = if is_likely { sample.loss + LIKELY_FULL } else { SURELY_FULL };
            self.prober.check_queue(now, if may_be_full { room_bits } else { 0.0 }, full_loss);
        } else {
            self.conclude(now, &sample, cause);
        }
    }

    /// Whether a short queue is to be left to the margin, as any burst leaves one. It drains too
    /// slowly for that to show in one sample, but a cut would cost a change of channels.
    fn may_be_draining(&mut self, now: f64, sample: &Sample, cause: Option<Congestion>) -> bool {
        let most = if sample.gradient < P.margin { LINK_QUEUE } else { 4.0 * P.queue_delay };
        let is_short = cause == Some(Congestion::Queue)
            && self.controller.state == State::Steady
            && sample.last_queue < most
            && !sample.is_loss_steady;
        if !is_short {
            self.queue_peak.take_if(|_| cause.is_some() || sample.queue < P.queue_delay);
            return false;
        }
        let peak = self.queue_peak.filter(|(_, peak)| sample.queue < peak + P.queue_delay / 2.0);
        let (since, peak) = *self.queue_peak.insert(peak.unwrap_or((now, sample.queue)));
        now - since < P.drain_time || sample.queue < peak - P.margin / 4.0 * (now - since)
    }

    pub(super) fn on_outcome(&mut self, now: f64, outcome: Outcome) {
        tracing::debug!(?outcome, "probed");
        self.controller.settle(now);
        self.monitor.on_train(now);
        if matches!(outcome, Outcome::Room { is_free: false, .. }) {
            // It was long enough to empty a full bucket, so it may all stand in the queue.
            let line_bps = self.line_bps();
            let queued_bits = self.monitor.queue() * line_bps;
            let train_bits = self.prober.room_test_bits(line_bps);
            self.repair.on_arrival(now, train_bits, self.spare_bps(), queued_bits.min(train_bits));
        }
        if self.on_recovery_test(now, outcome) {
            return;
        }
        if outcome == Outcome::Unanswered && self.suspect.is_none() {
            self.guess_leaves();
        }
        if let (Outcome::Queue { loss, .. }, Some((_, Some(Congestion::Loss)))) =
            (outcome, self.suspect)
        {
            self.controller.drops_unicast = loss > 2.0 * P.tolerated_loss;
        }
        match (outcome, self.suspect.take()) {
            (Outcome::Room { .. }, _) if self.is_shared() => {}
            (Outcome::Disturbed, _) => {}
            (Outcome::Room { is_free, .. }, _) => {
                self.leaves = if is_free { Leaves::Fast } else { Leaves::Slow }
            }
            (Outcome::Queue { is_full: true, .. }, Some((sample, _))) => {
                // A queue that has come into view meanwhile is for the next samples to measure,
                // unless it has outlasted a cut.
                let is_hidden = self.monitor.queue() < 2.0 * self.controller.standing_queue();
                if is_hidden || self.controller.has_drained() {
                    self.conclude(now, &sample, Some(Congestion::FullQueue));
                }
            }
            (Outcome::Queue { delay, .. }, Some((sample, _)))
                if self.monitor.limit_queue(delay) =>
            {
                let sample = Sample { queue: delay, last_queue: delay, gradient: 0.0, ..sample };
                if self.controller.judge(&sample) == Some(Congestion::Loss) {
                    self.on_sample(now, sample);
                }
            }
            // Loss that takes whole trains and acknowledgements too is no cap on multicast.
            (Outcome::Unanswered, Some((sample, Some(Congestion::Loss)))) => {
                self.conclude(now, &sample, Some(Congestion::Queue));
            }
            (_, Some((sample, cause))) => {
                self.may_hide_queue = false;
                self.conclude(now, &sample, cause);
            }
            (Outcome::Capacity(found), None) => self.controller.on_capacity(now, Some(found)),
            (_, None) => self.controller.on_capacity(now, None),
        }
    }

    fn conclude(&mut self, now: f64, sample: &Sample, cause: Option<Congestion>) {
        let Some(cause) = cause else { return self.controller.on_calm(now, sample) };
        let (before, before_bps) = (self.controller.clone(), self.controller.available);
        // An increase that fails has found the line's own limit.
        let may_be_link = !matches!(before.state, State::Increase { .. });
        self.shared_link.backoffs += u32::from(may_be_link && before.state != State::Shared);
        let is_heavy = sample.loss > 2.0 * P.tolerated_loss;
        if may_be_link && self.shared_link.congested && !is_heavy {
            return;
        }
        if self.controller.on_congestion(now, sample, cause) {
            if may_be_link {
                self.shared_link.on_backoff(now, before, is_heavy);
            }
            tracing::debug!(?cause, ?sample, state = ?self.controller.state, bps = self.total_bps(), "congested");
            let leave_delay = if self.leaves == Leaves::Fast { FAST_LEAVE } else { SLOW_LEAVE };
            let settled = |delay: Duration| now + delay.as_secs_f64() + sample.last_queue;
            self.controller.settle(settled(leave_delay));
            self.backing_off_until = settled(self.leave_delay()) + P.interval;
            self.may_hide_queue = true;
            if self.is_shared() && !std::mem::replace(&mut self.has_shared, true) {
                // The other download has spoiled what was measured before it was noticed.
                self.probe_credit_bits += self.prober.cost_bits();
                // It can only have made a leave seem slow.
                if self.leaves != Leaves::Fast {
                    self.leaves = Leaves::Untested(Time::default());
                }
            } else if self.controller.available < before_bps * (1.0 - 2.0 * P.same_rate) {
                // The line may have slowed, or what stopped the channels may let unicast through.
                self.probe_credit_bits += self.prober.cost_bits();
            }
        }
    }
}
