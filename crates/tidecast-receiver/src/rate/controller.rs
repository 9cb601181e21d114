//! Decides how much a console may take of its line.
//!
//! The model is one first-in, first-out bottleneck of some `capacity`, of which `available` is not
//! used by others. While it is congested it delivers exactly what is available, so congestion is a
//! measurement and not just a warning. If taking less than that does not end the congestion, another
//! download is taking up whatever the console leaves. The console then holds a fair share.
//!
//! | State | The console takes | Until |
//! |---|---|---|
//! | `Startup` | nothing | a probe has measured the capacity |
//! | `Steady` | what is available | congestion, or a long enough calm below the ceiling |
//! | `Drain` | a little less | the queue has gone, or the congestion has outlasted the cut |
//! | `Shared` | a fair share of the capacity | a long enough calm |
//! | `Increase` | a step more than is known to be available | that has been carried, or congestion |

use super::Lines;
use super::monitor::Sample;
use super::parameters::P;
use super::search::Capacity;

#[derive(Clone)]
pub(super) struct Controller {
    lines: Lines,
    pub state: State,
    pub capacity: f64,
    pub available: f64,
    /// The most that an increase may try.
    ceiling: f64,
    /// What the first probe read, if it did.
    measured: f64,
    /// The share that the line loses however little it carries.
    own_loss: f64,
    /// Whether the line drops its excess without queueing it, so that loss is the only sign.
    pub policed: bool,
    /// Whether `available` was last lowered for loss that came with no queue.
    limited_by_loss: bool,
    /// Whether a train lost packets too, when such loss was last looked into.
    pub drops_unicast: bool,
    /// Samples from before this time show a rate that has since been changed.
    settled_at: f64,
    pub calm_since: f64,
    /// Cuts with no lasting calm between them.
    cuts: u8,
    /// Increases that have failed in a row.
    failures: i32,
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

/// How a bottleneck shows that it is congested.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Congestion {
    /// A queue stands, and is not draining.
    Queue,
    /// There is no delay to be seen, and more is lost than the line loses by itself.
    Loss,
    /// No queue is seen to stand, yet it has no room. Channels are paced evenly, so someone else
    /// fills it: in bursts, or since before this download began.
    FullQueue,
}

impl Controller {
    pub fn new(lines: Lines) -> Self {
        Self {
            lines,
            state: State::Startup,
            capacity: lines.slowest_bps,
            available: lines.slowest_bps,
            ceiling: lines.fastest_bps,
            measured: f64::INFINITY,
            own_loss: 0.0,
            policed: false,
            limited_by_loss: false,
            drops_unicast: false,
            settled_at: 0.0,
            calm_since: 0.0,
            cuts: 0,
            failures: 0,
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
        // Until a cut has cured light loss, that may be the line's own.
        let sure = match self.state {
            State::Drain { before, loss, .. } if loss < P.most_own_loss => before,
            _ => self.available,
        };
        let is_capped = self.limited_by_loss && sure < self.capacity * (1.0 - 2.0 * P.same_rate);
        // Few channels are that slow, whatever the cause.
        is_capped || self.available < self.lines.slowest_bps / 4.0
    }

    /// The most that the line is likely to carry now.
    pub fn likely_bps(&self) -> f64 {
        self.capacity.min(self.ceiling).min(self.available / (1.0 - P.same_rate))
    }

    /// The least delay that shows a standing queue.
    pub fn standing_queue(&self) -> f64 {
        P.standing_queue(self.capacity, self.lines.packet_bits)
    }

    /// Passes over samples until `until`, as their congestion is already being dealt with.
    pub fn settle(&mut self, until: f64) {
        self.settled_at = self.settled_at.max(until);
    }

    /// Whether the line carries the present rate, so that a train can be read beside it.
    pub fn may_measure(&self, now: f64) -> bool {
        match self.state {
            State::Steady | State::Shared => true,
            State::Drain { .. } => now >= self.settled_at,
            State::Startup | State::Increase { .. } => false,
        }
    }

    /// Whether it has lately cut its rate, and for long enough to drain a queue of its own making.
    pub fn has_drained(&self) -> bool {
        self.cuts > 1 || (self.cuts > 0 && self.state == State::Steady)
    }

    /// Whether a sample is of the present rate.
    pub fn is_settled(&self, sample: &Sample) -> bool {
        sample.since >= self.settled_at && self.state != State::Startup
    }

    /// Takes in what a search for the capacity found. With nothing, increases have to find it.
    pub fn on_capacity(&mut self, now: f64, found: Option<Capacity>) {
        let ceiling =
            |found: Capacity| (found.bps * (1.0 + found.error)).min(self.lines.fastest_bps);
        match (self.state, found) {
            (State::Startup, Some(found)) if found.crowded => {
                (self.capacity, self.ceiling, self.measured) = (found.bps, found.bps, found.bps);
                self.calm_since = now;
                self.share();
            }
            (State::Startup, Some(found)) if found.error.is_finite() => {
                // A rough reading is worth an increase that fails, as that measures exactly.
                let doubt = if found.error > P.same_rate { 3.0 * found.error } else { 0.0 };
                // So is one that is below every line on sale.
                let (slowest, fastest) = (self.lines.slowest_bps, self.lines.fastest_bps);
                let is_odd = found.bps < slowest * (1.0 - 2.0 * P.same_rate);
                self.ceiling =
                    if is_odd { fastest } else { fastest.min(found.bps * (1.0 + doubt)) };
                (self.capacity, self.measured, self.policed) =
                    (found.bps, found.bps, found.policed);
                (self.state, self.calm_since) = (State::Steady, now);
                self.available = found.bps * (1.0 - found.error / 2.0);
            }
            (State::Startup, guess) => {
                self.capacity = guess.map_or(self.capacity, |guess| guess.bps);
                (self.available, self.state, self.calm_since) = (self.capacity, State::Steady, now);
                self.increase(now, P.step, false);
            }
            // The console has just backed off, so the queue that thinned the train is not its own.
            (State::Steady | State::Drain { .. }, Some(found))
                if found.crowded
                    && self.cuts > 0
                    && self.available < found.bps * (1.0 - P.same_rate / 2.0) =>
            {
                (self.capacity, self.measured) = (found.bps, found.bps);
                self.share();
            }
            // Another download's packets can crowd a first measurement, which then reads too low.
            (State::Shared, Some(found))
                if found.bps > self.capacity * (1.0 + P.same_rate + found.error) =>
            {
                (self.capacity, self.measured) = (found.bps, found.bps);
                self.share();
            }
            // A train pushes past another download, so one that reads this low shows a slower line.
            (State::Steady | State::Drain { .. } | State::Shared, Some(found))
                if !found.crowded
                    && found.policed == self.policed
                    && !self.is_multicast_capped()
                    && found.bps * (1.0 + found.error)
                        < self.capacity * (1.0 - 2.0 * P.same_rate) =>
            {
                if self.state == State::Shared {
                    (self.state, self.cuts, self.calm_since) = (State::Steady, 0, now);
                    self.available = self.available.min(found.bps) * (1.0 - P.same_rate / 2.0);
                } else if self.state != State::Steady {
                    self.available = self.available.min(found.bps * (1.0 + P.same_rate));
                }
                self.capacity = found.bps.max(self.available);
            }
            (_, Some(found)) if found.bps > self.ceiling * (1.0 + P.same_rate + found.error) => {
                (self.ceiling, self.measured, self.failures) = (ceiling(found), found.bps, 0);
                self.capacity = self.capacity.max(found.bps * (1.0 - found.error));
            }
            _ => {}
        }
    }

    /// The congestion that a sample shows, if any.
    pub fn judge(&self, sample: &Sample) -> Option<Congestion> {
        let (standing, lost) = (self.standing_queue(), sample.loss - 1.5 * self.own_loss);
        let grows = sample.queue > standing && sample.gradient > P.margin;
        let stands = sample.queue > 2.0 * standing && sample.gradient > -P.margin / 2.0;
        // While a queue is filling up and has begun to drop, neither figure says by how much.
        let is_filling =
            lost > 2.0 * P.margin && sample.gradient > 2.0 * P.margin && !sample.is_loss_steady;
        let overflows = self.overflow_delay(sample) > standing;
        let tolerated = match overflows || sample.queue > standing / 2.0 {
            true => 2.0 * P.margin,
            false if self.policed => P.margin,
            // Bursts come together by chance more often than single losses do.
            false => {
                P.tolerated_loss.max(sample.loss_error() * (2.0 * sample.burst - 1.0).sqrt() * 1.5)
            }
        };
        let drops = lost > tolerated && sample.is_loss_steady;
        if drops && overflows && sample.last_queue < sample.loss_delay / 2.0 && !grows {
            return Some(Congestion::FullQueue);
        }
        // Unicast fills the rest of a line that caps multicast, and minds its own queue.
        if (grows || stands || (drops && sample.last_queue > standing / 2.0))
            && !self.is_multicast_capped()
        {
            (!is_filling).then_some(Congestion::Queue)
        } else {
            drops.then_some(Congestion::Loss)
        }
    }

    /// Takes in a sample with no congestion.
    pub fn on_calm(&mut self, now: f64, sample: &Sample) {
        // The unicast that fills a capped line keeps a queue of its own.
        let is_explained =
            self.is_multicast_capped() && !matches!(self.state, State::Increase { .. });
        if sample.last_queue > self.standing_queue() && !is_explained {
            self.calm_since = now;
            return;
        }
        self.own_loss += (sample.loss.min(self.own_loss + P.tolerated_loss) - self.own_loss) / 16.0;
        if now - self.calm_since > 2.0 * P.drain_time {
            self.cuts = 0;
        }
        match self.state {
            State::Drain { .. } => self.state = State::Steady,
            // The planner may need a while to find channels for a new rate.
            State::Increase { step, from_shared }
                if sample.gradient < P.margin
                    && sample.loss < 1.5 * self.own_loss + P.tolerated_loss
                    && self.offered_bps(sample) > self.rate_bps() * (1.0 - P.same_rate) =>
            {
                (self.available, self.state, self.failures) = (self.rate_bps(), State::Steady, 0);
                self.capacity = self.capacity.max(self.available);
                self.increase(now, (step * step).min(2.0), from_shared);
            }
            State::Steady if self.is_increase_due(now) && self.former_bps().is_none() => {
                self.increase(now, P.step, false);
            }
            _ => {}
        }
    }

    /// Whether the calm has lasted long enough to pay for an increase that fails.
    fn is_increase_due(&self, now: f64) -> bool {
        let hoped = self.ceiling.min(self.capacity.max(self.available * P.step));
        let forgone = (now - self.calm_since) * (1.0 - self.available / hoped);
        // A slow line's samples take longer, so it is overfilled for longer before that shows.
        let interval = P.interval_packets as f64 * self.lines.packet_bits / self.capacity;
        let cost = P.increase_cost * (interval / P.interval).max(1.0);
        forgone > cost * 2_f64.powi(self.failures)
    }

    /// What a line that has slowed or is shared once carried, if a train can show whether it does so again.
    pub fn former_bps(&self) -> Option<f64> {
        if self.state == State::Shared {
            return Some(self.capacity);
        }
        let former = self.measured.min(self.ceiling);
        let has_slowed = self.available < former * (1.0 - P.same_rate) && self.measured.is_finite();
        (has_slowed && !self.is_multicast_capped()).then_some(former)
    }

    /// Takes in the most that trains found room for on a line that had slowed, if any came.
    pub fn on_recovery(&mut self, now: f64, room_bps: Option<f64>) {
        match room_bps {
            Some(bps) if bps > self.available => {
                (self.available, self.capacity) = (bps, self.capacity.max(bps));
                (self.failures, self.cuts) = (0, 0);
                self.settle(now + 4.0 * P.interval);
            }
            None if self.is_increase_due(now) => self.increase(now, P.step, false),
            _ => {}
        }
    }

    /// Takes in whether a probe found the rest of a shared line free.
    pub fn on_room(&mut self, now: f64, is_free: bool) {
        self.calm_since = now;
        let fair = self.capacity * P.fair_share;
        match (is_free, self.available < fair) {
            (true, false) => self.increase(now, P.step, true),
            (true, true) => self.available = fair,
            (false, _) => self.available = fair.min(self.available * P.step),
        }
    }

    /// The least rate that has room for a channel.
    pub fn least_bps(&self) -> f64 {
        self.lines.least_channel_bps / (1.0 - 3.0 * P.margin)
    }

    /// Whether a rate is too low for any channel, but only just.
    pub fn is_near_miss(&self, bps: f64) -> bool {
        (self.least_bps() * (1.0 - 2.0 * P.same_rate)..self.least_bps()).contains(&bps)
    }

    /// Notes that no channel has been joined since `since`. A rate too low for any channel would
    /// never see that the line has mended, so it is raised until one fits.
    pub fn on_idle(&mut self, now: f64, since: f64) {
        let least = self.least_bps();
        let is_starved = self.state != State::Startup && self.rate_bps() < least;
        let is_near_miss = is_starved && self.is_near_miss(self.rate_bps());
        let tries = 2_f64.powi(self.failures) - f64::from(u8::from(is_near_miss));
        let is_due = now - since.max(self.settled_at) >= 2.0 * P.drain_time * tries;
        if (is_starved || self.is_multicast_capped()) && is_due {
            self.ceiling = self.ceiling.max(least);
            (self.available, self.state) = (self.rate_bps(), State::Steady);
            self.increase(now, 2.0, false);
        }
    }

    /// Takes in a sample with congestion, and returns whether that lowered the rate.
    pub fn on_congestion(&mut self, now: f64, sample: &Sample, cause: Congestion) -> bool {
        self.calm_since = now;
        let is_yielding = self.available < self.capacity * (1.0 - P.same_rate);
        let overflows = self.overflow_delay(sample) > self.standing_queue() / 2.0;
        let is_filled =
            sample.offered_bps * (1.0 - sample.loss) > self.capacity * (1.0 - 2.5 * P.same_rate);
        let has_company = match cause {
            Congestion::FullQueue => true,
            Congestion::Queue => is_yielding || self.cuts >= 2,
            Congestion::Loss => {
                is_yielding && !is_filled && (overflows || self.policed || self.drops_unicast)
            }
        };
        match self.state {
            State::Shared if !self.is_swamped(sample) => return false,
            // Several other downloads are on the line, or it has slowed.
            State::Shared => self.available *= self.kept(sample).max(P.fair_share),
            State::Increase { from_shared: true, .. } => {
                self.share();
                self.failures += 1;
            }
            // Taking less cured nothing, so the loss is the line's own.
            State::Drain { before, loss, .. }
                if cause == Congestion::Loss
                    && !overflows
                    && loss < (2.0 * sample.loss).min(P.most_own_loss + P.tolerated_loss)
                    && !self.is_swamped(sample) =>
            {
                (self.own_loss, self.available) =
                    (sample.loss.max(loss).min(P.most_own_loss), before);
                (self.state, self.cuts) = (State::Steady, 0);
                return false;
            }
            State::Steady | State::Drain { .. } if has_company => self.share(),
            _ => self.drain(sample, cause),
        }
        true
    }

    fn share(&mut self) {
        (self.state, self.limited_by_loss, self.policed) = (State::Shared, false, false);
        // The other download may have crowded every measurement.
        self.capacity = self.capacity.max(self.lines.slowest_bps.min(self.ceiling));
        self.available = self.capacity * P.fair_share;
        self.ceiling = self.ceiling.max(self.capacity);
    }

    /// What was offered to the bottleneck. Unicast goes round a cap on multicast.
    fn offered_bps(&self, sample: &Sample) -> f64 {
        if self.is_multicast_capped() { sample.channels_bps } else { sample.offered_bps }
    }

    /// The delay that losses met, beyond what the console's own unicast may have caused.
    fn overflow_delay(&self, sample: &Sample) -> f64 {
        sample.loss_delay - sample.unicast_bits / self.capacity
    }

    /// Whether so much is lost that even a fair share is too much.
    fn is_swamped(&self, sample: &Sample) -> bool {
        sample.is_loss_steady && sample.loss - sample.loss_error() > P.most_own_loss
    }

    fn drain(&mut self, sample: &Sample, cause: Congestion) {
        let before = self.available;
        let delivered =
            self.offered_bps(sample) * self.kept(sample) * (1.0 - sample.gradient.clamp(0.0, 1.0));
        // A longer view is more exact, unless the line has changed meanwhile.
        let is_unchanged = (sample.served_bps / delivered - 1.0).abs() < 4.0 * P.margin;
        let delivered =
            if is_unchanged && cause == Congestion::Queue { sample.served_bps } else { delivered };
        // However bad the line, some channel must go on showing when it mends.
        let delivered = delivered.min(self.rate_bps()).max(self.lines.slowest_bps / 20.0);
        if matches!(self.state, State::Increase { .. }) {
            self.failures += 1;
            if !self.is_multicast_capped() {
                self.capacity = delivered;
            }
        }
        // What was delivered is more exact than any probe.
        let is_confirmed = (delivered / self.measured - 1.0).abs() < P.same_rate;
        if is_confirmed || delivered > self.ceiling * (1.0 - P.same_rate) {
            self.ceiling = delivered;
        }
        (self.available, self.limited_by_loss) =
            (delivered, cause == Congestion::Loss && !self.drops_unicast);
        self.cuts = self.cuts.saturating_add(1);
        let share = (sample.last_queue / P.drain_time).clamp(2.0 * P.margin, P.same_rate);
        self.state = State::Drain { share, before, loss: sample.loss };
    }

    fn increase(&mut self, now: f64, step: f64, from_shared: bool) {
        if self.ceiling > self.available * (1.0 + P.margin) {
            self.state = State::Increase { step, from_shared };
            // A bucket hides the first of it.
            self.settle(now + 4.0 * P.interval);
        } else {
            self.limited_by_loss = false;
        }
    }

    /// The share of what was offered that congestion did not drop, on the low side of chance.
    fn kept(&self, sample: &Sample) -> f64 {
        // A full queue drops all the time, so a spell of loss is not its doing.
        if sample.is_loss_steady || sample.loss_delay > 0.0 {
            // A queue that never empties lets out what the line carries, and little is left to chance.
            let is_standing = sample.queue > self.standing_queue();
            let chance = sample.loss_error() / if is_standing { 4.0 } else { 1.0 };
            ((1.0 - sample.loss - chance) / (1.0 - self.own_loss)).clamp(0.01, 1.0)
        } else {
            1.0
        }
    }
}
