//! Decides how much a console may take of its line.
//!
//! The model is one first-in, first-out bottleneck of some `capacity`, of which `available` is not
//! used by others. While it has a queue or drops packets, it delivers exactly what is available, so
//! congestion is a measurement and not just a warning. If taking less than that does not end the
//! congestion, another download is taking up whatever the console leaves, and the two share the line.
//!
//! | State | Channels get | Until |
//! |---|---|---|
//! | `Startup` | nothing | a probe has measured the capacity |
//! | `Steady` | what is available | congestion, or a long enough calm below the ceiling |
//! | `Drain` | a little less | the queue has gone, or the congestion has outlasted the cut |
//! | `Shared` | a fair share of the capacity | a long enough calm |
//! | `Increase` | a step more than is known to be available | that has been carried, or congestion |

use super::Lines;
use super::monitor::Sample;
use super::parameters::P;
use super::prober::Capacity;

pub(super) struct Controller {
    lines: Lines,
    pub state: State,
    pub capacity: f64,
    pub available: f64,
    /// The most that an increase may try, and the most that the line has ever had.
    ceiling: f64,
    best: f64,
    /// The share that the line loses however little it carries.
    own_loss: f64,
    /// Whether the line drops its excess without queueing it, so that loss is the only sign.
    policed: bool,
    /// Whether `available` was last lowered for loss that came with no queue.
    limited_by_loss: bool,
    /// Samples from before this time show a rate that has since been changed.
    settled_at: f64,
    calm_since: f64,
    /// Increases that have failed in a row.
    failures: i32,
    /// Cuts with no lasting calm between them.
    cuts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum State {
    Startup,
    Steady,
    Drain {
        /// The share of what is available that is left for the queue to drain.
        share: f64,
        /// What was available before, and the loss that ended that.
        before: f64,
        loss: f64,
    },
    Shared,
    Increase {
        step: f64,
        from_shared: bool,
    },
}

/// What a sample says of the bottleneck.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Congestion {
    None,
    /// A queue stands and is not draining.
    Queue,
    /// There is no queue, and more is lost than the line loses by itself.
    Loss,
}

impl Controller {
    pub fn new(lines: Lines) -> Self {
        Self {
            lines,
            state: State::Startup,
            capacity: lines.slowest_bps,
            available: lines.slowest_bps,
            ceiling: lines.fastest_bps,
            best: 0.0,
            own_loss: 0.0,
            policed: false,
            limited_by_loss: false,
            settled_at: 0.0,
            calm_since: 0.0,
            failures: 0,
            cuts: 0,
        }
    }

    /// What channels and unicast may take together.
    pub fn rate_bps(&self) -> f64 {
        match self.state {
            State::Startup | State::Steady | State::Shared => self.available,
            State::Drain { share, .. } => self.available * (1.0 - share),
            State::Increase { step, .. } => self.ceiling.min(self.available * step),
        }
    }

    /// Whether something drops channels' packets that would let unicast through, as Wi-Fi may.
    pub fn is_multicast_capped(&self) -> bool {
        let is_sure = !matches!(self.state, State::Drain { .. });
        self.limited_by_loss
            && is_sure
            && self.available < self.capacity * (1.0 - 2.0 * P.same_rate)
    }

    /// Ends the start with no measurement, so that the rate is found by increases.
    pub fn start_blind(&mut self, now: f64) {
        if self.state == State::Startup {
            (self.state, self.calm_since) = (State::Steady, now);
            self.increase(now, P.step, false);
        }
    }

    /// Takes in a probe's measurement of the capacity. A lower rate takes `leave_delay` to reach the line.
    pub fn on_capacity(
        &mut self,
        now: f64,
        Capacity { bps, error, policed }: Capacity,
        leave_delay: f64,
    ) {
        let ceiling = (bps * (1.0 + error)).min(self.lines.fastest_bps);
        if self.state == State::Startup {
            (self.capacity, self.ceiling, self.policed) = (bps, ceiling, policed);
            if error.is_infinite() {
                self.available = bps;
                return self.start_blind(now);
            }
            self.available = bps * (1.0 - error / 2.0);
            (self.state, self.calm_since) = (State::Steady, now);
        } else if (bps / self.capacity - 1.0).abs() > P.same_rate + 2.0 * error {
            if bps > self.capacity {
                self.failures = 0;
            }
            (self.best, self.capacity, self.ceiling) = (self.best.max(self.capacity), bps, ceiling);
            if self.state == State::Shared {
                self.available = bps * P.fair_share;
                self.settle(now + leave_delay);
            } else if !self.is_yielding() {
                // What has been delivered is more exact than a probe beside other traffic.
                (self.capacity, self.ceiling) = (self.available, self.available);
            }
        }
    }

    /// Passes over samples until `until`, as their congestion is already being dealt with.
    pub fn settle(&mut self, until: f64) {
        self.settled_at = self.settled_at.max(until);
    }

    /// What a sample shows, if it is of the present rate.
    pub fn judge(&self, sample: &Sample) -> Option<Congestion> {
        let tolerated = if self.policed { P.margin } else { P.tolerated_loss };
        let queued = sample.queue > self.standing_queue();
        let lossy = sample.is_loss_steady && sample.loss > self.own_loss * 1.5 + tolerated;
        (sample.since >= self.settled_at && self.state != State::Startup).then_some(
            match (queued, lossy) {
                // Unicast fills the rest of such a line, and minds its own queue.
                (true, _) if self.is_multicast_capped() => {
                    if lossy {
                        Congestion::Loss
                    } else {
                        Congestion::None
                    }
                }
                (true, _) if lossy || sample.gradient > -P.margin / 2.0 => Congestion::Queue,
                (_, true) => Congestion::Loss,
                _ => Congestion::None,
            },
        )
    }

    /// Takes in a sample with no congestion, and returns whether the capacity is in doubt.
    pub fn on_calm(&mut self, now: f64, sample: &Sample) -> bool {
        self.own_loss += (sample.loss.min(self.own_loss + P.tolerated_loss) - self.own_loss) / 16.0;
        let is_empty = sample.last_queue < self.standing_queue();
        if !is_empty {
            self.calm_since = now;
        } else if now - self.calm_since > 2.0 * P.drain_time {
            self.cuts = 0;
        }
        match self.state {
            State::Drain { .. } if is_empty => self.state = State::Steady,
            // The planner may need a while to find channels for a new rate.
            State::Increase { step, .. }
                if is_empty && sample.offered_bps > self.rate_bps() * (1.0 - P.same_rate) =>
            {
                (self.available, self.failures) = (self.rate_bps(), 0);
                self.capacity = self.capacity.max(self.available);
                self.state = State::Steady;
                self.increase(now, (step * step).min(2.0), false);
            }
            State::Steady | State::Shared => {
                let forgone =
                    (now - self.calm_since) * (1.0 - self.available / self.ceiling.max(self.best));
                if forgone > P.increase_cost * 2_f64.powi(self.failures)
                    && !self.increase(now, P.step, self.state == State::Shared)
                {
                    // The line has slowed, and only a probe can show that it has recovered.
                    (self.calm_since, self.failures) = (now, self.failures + 1);
                    return true;
                }
            }
            _ => {}
        }
        false
    }

    /// Takes in a sample with congestion, and returns whether the capacity is in doubt.
    /// A lower rate takes `leave_delay` to reach the line.
    pub fn on_congestion(
        &mut self,
        now: f64,
        sample: &Sample,
        cause: Congestion,
        leave_delay: f64,
    ) -> bool {
        self.calm_since = now;
        let kept = ((1.0 - sample.loss) / (1.0 - self.own_loss)).min(1.0);
        let delivered = sample.offered_bps * kept / (1.0 + sample.gradient.max(0.0));
        match self.state {
            State::Shared if kept > 1.0 - 2.0 * P.tolerated_loss => return false,
            // More than one other download is on the line, or the line has slowed.
            State::Shared => self.available *= kept,
            State::Drain { before, loss, .. }
                if cause == Congestion::Loss
                    && sample.loss > loss / 2.0
                    && sample.loss < P.most_own_loss =>
            {
                (self.own_loss, self.available, self.limited_by_loss) =
                    (sample.loss.max(loss), before, false);
                self.state = State::Steady;
                return false;
            }
            State::Increase { from_shared: true, .. } => {
                self.state = State::Shared;
                self.failures += 1;
            }
            State::Steady | State::Drain { .. }
                if cause == Congestion::Queue && (self.is_yielding() || self.cuts >= 2) =>
            {
                self.ceiling = self.ceiling.max(self.capacity);
                (self.state, self.available, self.limited_by_loss) =
                    (State::Shared, self.capacity * P.fair_share, false);
            }
            _ => self.drain(delivered, sample, cause),
        }
        self.settle(now + leave_delay + sample.last_queue);
        self.is_yielding()
    }

    fn drain(&mut self, delivered: f64, sample: &Sample, cause: Congestion) {
        let before = self.available;
        self.cuts = self.cuts.saturating_add(1);
        if matches!(self.state, State::Increase { .. }) {
            self.failures += 1;
            self.capacity = self.capacity.max(delivered);
        }
        // However bad the line, a channel of some sort must go on showing when it mends.
        self.available = delivered.min(self.rate_bps()).max(self.lines.slowest_bps / 20.0);
        if self.available > self.ceiling * (1.0 - P.same_rate) {
            self.ceiling = self.available;
        }
        self.limited_by_loss = cause == Congestion::Loss;
        let share = (sample.last_queue / P.drain_time).clamp(2.0 * P.margin, P.same_rate);
        self.state = State::Drain { share, before, loss: sample.loss };
    }

    /// Starts an increase, and returns whether there was room for one.
    fn increase(&mut self, now: f64, step: f64, from_shared: bool) -> bool {
        let has_room = self.ceiling > self.available * (1.0 + P.margin);
        if has_room {
            self.state = State::Increase { step, from_shared };
            self.settle(now);
        }
        self.limited_by_loss &= has_room;
        has_room
    }

    fn is_yielding(&self) -> bool {
        self.available < self.capacity * (1.0 - P.same_rate)
    }

    fn standing_queue(&self) -> f64 {
        P.standing_queue(self.capacity, self.lines.packet_bits)
    }
}
