//! A controller in the manner of BBR. It models the path as a bandwidth and a least round trip,
//! paces at the bandwidth, and keeps no more than twice their product in flight.
//!
//! Loss is not part of that model, so a lossy line is still filled. [`LossLimit`] adds what it
//! takes to leave room for a flow that does back off for loss.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::coast::Coast;
use super::loss_limit::LossLimit;
use super::rounds::Ack;
use crate::acks::STRIDE;
use crate::config::{INITIAL_RTT, MAX_ACK_DELAY};

/// RFC 9002, section 7.2.
pub(super) const INITIAL_WINDOW: u64 = 14_720;
/// Pacing rates, as multiples of the bandwidth. Startup's lets the rate double each round.
const STARTUP_GAIN: f64 = 2.77;
const DRAIN_GAIN: f64 = 0.5;
const UP_GAIN: f64 = 1.25;
const DOWN_GAIN: f64 = 0.75;
/// Windows, in bandwidth-delay products.
const WINDOW_GAIN: f64 = 2.0;
const PROBE_RTT_WINDOW_GAIN: f64 = 0.5;
/// Startup ends after this many rounds in which the bandwidth has not grown by `UP_GAIN`.
const FLAT_ROUNDS: u8 = 3;
/// Rounds between two probes for bandwidth, unless the last raised it by `GROWTH`.
const CRUISE_ROUNDS: u8 = 6;
const GROWTH: f32 = 1.1;
/// The bandwidth is the highest delivery rate of this many rounds.
const BANDWIDTH_ROUNDS: usize = 10;
/// A least round trip that has not been seen again for this long is measured afresh.
const MIN_RTT_LIFE: Duration = Duration::from_secs(10);
/// So is one that makes the window too small for the bandwidth for this many rounds: another flow
/// has filled the queue. A bandwidth that was merely too high would have been forgotten by then.
const SQUEEZED_ROUNDS: u8 = BANDWIDTH_ROUNDS as u8;
const PROBE_RTT_TIME: Duration = Duration::from_millis(200);
/// What the two ends' threads add to a round trip. A delay below this is not taken for a queue.
const HOST_DELAY: Duration = Duration::from_millis(4);
/// A queue this long is neither jitter nor a late acknowledgement.
const LONG_QUEUE: Duration = Duration::from_millis(200);
/// On a path that has been steady, it coasts between two probes for this share of that time, within
/// these bounds. The console then acknowledges seldom.
const STEADY_PER_COAST: u32 = 4;
const COAST: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(4);
/// A steady path's bandwidth stays within this factor.
const STEADY_RANGE: f64 = 1.25;
/// Above this loss it does not coast, as each gap draws an acknowledgement anyway.
const COAST_LOSS: f64 = 0.015;

#[derive(Clone, Copy, Debug, PartialEq)]
enum State {
    /// Doubles the rate each round, until the bandwidth stops growing beyond `reached`.
    Startup { reached: f64, flat_rounds: u8 },
    /// Empties the queue that startup built.
    Drain,
    /// Sends at the bandwidth.
    Cruise { rounds_left: u8 },
    /// Sends faster, for as long as that brings more and no queue. The round trip was `rtt` before.
    Up { rtt: Duration, is_first_round: bool },
    /// Sends slower, to empty the queue that this built.
    Down,
    /// Sends little, to see the round trip without its own queue. `rate` was delivered before.
    ProbeRtt { until: Time, rate: f64, least: Duration },
}

const CRUISE: State = State::Cruise { rounds_left: CRUISE_ROUNDS };

#[derive(Clone)]
pub(super) struct Bbr {
    state: State,
    /// The highest delivery rate of each of the last rounds, in bytes a second, the newest first.
    rates: [f32; BANDWIDTH_ROUNDS],
    /// The most bytes that one acknowledgement covered in each of those rounds.
    ack_sizes: [u32; BANDWIDTH_ROUNDS],
    min_rtt: Duration,
    min_rtt_seen: Time,
    squeezed_rounds: u8,
    /// quinn's, which leaves out the time that the peer sat on an acknowledgement.
    pub smoothed_rtt: Duration,
    /// How long the console holds packets to put them in order.
    pub peers_hold: Duration,
    loss_limit: LossLimit,
    /// Since when the bandwidth has been about this.
    steady: (Time, f64),
    coast: Option<Coast>,
}

impl Bbr {
    pub fn new(now: Time) -> Self {
        Self {
            state: State::Startup { reached: 0.0, flat_rounds: 0 },
            rates: Default::default(),
            ack_sizes: Default::default(),
            min_rtt: MIN_RTT_LIFE,
            min_rtt_seen: now,
            squeezed_rounds: 0,
            smoothed_rtt: INITIAL_RTT,
            peers_hold: Duration::ZERO,
            loss_limit: LossLimit::new(),
            steady: (now, 0.0),
            coast: None,
        }
    }

    /// Bytes a second.
    pub fn bandwidth(&self) -> f64 {
        highest(&self.rates).into()
    }

    /// Bytes a second.
    pub fn pacing_rate(&self) -> f64 {
        match self.state {
            State::Cruise { .. } if let Some(coast) = &self.coast => {
                coast.rate.min(self.bandwidth())
            }
            State::Startup { .. } => {
                let rtt = self.min_rtt.min(self.smoothed_rtt).max(HOST_DELAY);
                STARTUP_GAIN * self.bandwidth().max(INITIAL_WINDOW as f64 / rtt.as_secs_f64())
            }
            State::Drain => DRAIN_GAIN * self.bandwidth(),
            State::Up { .. } => UP_GAIN * self.bandwidth(),
            State::Down => DOWN_GAIN * self.bandwidth(),
            State::Cruise { .. } | State::ProbeRtt { .. } => self.bandwidth(),
        }
    }

    pub fn window(&self) -> u64 {
        let window = WINDOW_GAIN * self.product() + self.ack_batch();
        match self.state {
            _ if self.coast.is_some() => {
                (window + self.bandwidth() * (STRIDE + MAX_ACK_DELAY).as_secs_f64()) as u64
            }
            State::Startup { .. } => INITIAL_WINDOW.max(window as u64),
            State::ProbeRtt { rate, .. } => {
                (PROBE_RTT_WINDOW_GAIN * rate * self.min_rtt.as_secs_f64()) as u64
            }
            _ => window.min(self.loss_limit.window) as u64,
        }
    }

    /// Returns how long it will coast for, if it begins to.
    pub fn on_ack(&mut self, now: Time, ack: &Ack, in_flight: u64) -> Option<Duration> {
        if self.coast.is_some() {
            self.coast_on(now, ack);
            return None;
        }
        self.update_min_rtt(now, ack);
        self.rates[0] = self.rates[0].max(ack.rate as f32);
        self.ack_sizes[0] = self.ack_sizes[0].max(ack.bytes as u32);
        if ack.ends_round {
            self.end_round(now, ack);
        }
        if matches!(self.state, State::Drain | State::Down) && in_flight as f64 <= self.product() {
            self.state = CRUISE;
        }
        let time = ((now - self.steady.0) / STEADY_PER_COAST).min(*COAST.end());
        let is_between_probes = match self.state {
            State::Cruise { rounds_left } => rounds_left == 2,
            State::Startup { .. } => ack.round.app_limited,
            _ => false,
        };
        let is_calm = is_between_probes && self.loss_limit.loss < COAST_LOSS;
        (ack.ends_round && is_calm && time >= *COAST.start()).then(|| {
            let mut rates = self.rates;
            rates.sort_by(f32::total_cmp);
            self.coast = Some(Coast::new(
                now + time + self.smoothed_rtt,
                rates[BANDWIDTH_ROUNDS / 2].into(),
            ));
            time
        })
    }

    /// Takes in an acknowledgement while it coasts.
    fn coast_on(&mut self, now: Time, ack: &Ack) {
        self.note_rtt(now, ack);
        self.rates[0] = self.rates[0].max(ack.rate as f32);
        if ack.ends_round && !ack.round.app_limited {
            self.loss_limit.count(&ack.round);
            self.age_rates();
            let queue = self.queue(ack.rtt);
            self.coast.iter_mut().for_each(|coast| coast.end_round(ack, queue));
            let has_slowed = |coast: &Coast| f64::from(GROWTH) * ack.rate < coast.rate;
            if queue > 2 * MAX_ACK_DELAY && self.coast.as_ref().is_some_and(has_slowed) {
                self.steady.0 = now;
            }
        }
        self.coast.take_if(|coast| now >= coast.until);
    }

    /// The bandwidth-delay product: the bytes that fill the path with no queue.
    fn product(&self) -> f64 {
        self.bandwidth() * self.min_rtt.max(HOST_DELAY).as_secs_f64()
    }

    /// A console acknowledges in batches, and the sender must not stop while one gathers.
    fn ack_batch(&self) -> f64 {
        let held = self.bandwidth() * self.peers_hold.as_secs_f64();
        held + f64::from(self.ack_sizes.into_iter().max().unwrap_or_default())
    }

    /// The part of a round trip that was surely spent in a queue.
    fn queue(&self, rtt: Duration) -> Duration {
        rtt.saturating_sub(self.min_rtt + self.peers_hold)
    }

    fn is_starting(&self) -> bool {
        matches!(self.state, State::Startup { .. })
    }

    fn update_min_rtt(&mut self, now: Time, ack: &Ack) {
        if ack.ends_round {
            let squeezed = self.queue(self.smoothed_rtt)
                > self.min_rtt.mul_f64(WINDOW_GAIN - 1.0) + 3 * HOST_DELAY;
            self.squeezed_rounds =
                if squeezed { self.squeezed_rounds.saturating_add(1) } else { 0 };
        }
        let stale = now - self.min_rtt_seen > MIN_RTT_LIFE;
        if let State::ProbeRtt { until, least, .. } = &mut self.state {
            *least = ack.rtt.min(*least);
            if ack.ends_round && now >= *until {
                (self.min_rtt, self.min_rtt_seen, self.squeezed_rounds) = (*least, now, 0);
                self.state = CRUISE;
            }
        } else if ack.round.app_limited {
            // A sender that has little to send has no queue of its own.
            self.min_rtt = if stale { ack.rtt } else { self.min_rtt };
        } else if stale || self.squeezed_rounds >= SQUEEZED_ROUNDS {
            let until = now + ack.rtt + PROBE_RTT_TIME;
            self.state = State::ProbeRtt { until, rate: ack.rate, least: ack.rtt };
        }
        self.note_rtt(now, ack);
    }

    fn note_rtt(&mut self, now: Time, ack: &Ack) {
        self.min_rtt = self.min_rtt.min(ack.rtt);
        if ack.rtt <= (self.min_rtt + self.min_rtt / 16).max(HOST_DELAY) {
            self.min_rtt_seen = now;
        }
    }

    fn end_round(&mut self, now: Time, ack: &Ack) {
        let round = &ack.round;
        self.loss_limit.count(round);
        if !round.app_limited && !self.is_starting() {
            let queued = self.queue(self.smoothed_rtt) > HOST_DELAY;
            self.loss_limit.adjust(now, round, queued, self.product() + self.ack_batch());
        }
        // A round in which the sender held back says nothing against the rates before it.
        let held_back = round.app_limited || matches!(self.state, State::ProbeRtt { .. });
        if matches!(self.state, State::Drain | State::Down) && !held_back {
            self.forget_burst(ack);
        }
        // A sender that holds back ages no rates, and would flood a collapsed link for ever.
        if held_back && self.queue(ack.rtt) > LONG_QUEUE && round.lost > round.delivered {
            self.lower_rates(ack.rate.max(self.bandwidth() / 2.0) as f32);
        }
        self.state = self.next_state(ack, held_back);
        if !held_back {
            self.age_rates();
            self.ack_sizes.rotate_right(1);
            self.ack_sizes[0] = 0;
        }
        let (bandwidth, before) = (self.bandwidth(), self.steady.1);
        if bandwidth.max(before) > STEADY_RANGE * bandwidth.min(before) {
            self.steady = (now, bandwidth);
        }
    }

    /// If a queue stands and far less than the bandwidth gets through, what the last probe gained came
    /// from a token bucket, which is now empty.
    fn forget_burst(&mut self, ack: &Ack) {
        let is_queued = self.queue(ack.rtt) > 2 * HOST_DELAY;
        if is_queued && f64::from(GROWTH) * ack.rate < DOWN_GAIN * self.bandwidth() {
            self.lower_rates(self.earlier_bandwidth().max(ack.rate as f32));
        }
    }

    fn lower_rates(&mut self, most: f32) {
        self.rates = self.rates.map(|rate| rate.min(most));
    }

    /// The bandwidth of six rounds ago.
    fn earlier_bandwidth(&self) -> f32 {
        highest(&self.rates[BANDWIDTH_ROUNDS * 3 / 5..])
    }

    fn age_rates(&mut self) {
        self.rates.rotate_right(1);
        self.rates[0] = 0.0;
    }

    /// Whether the bandwidth has grown by almost a half in six rounds.
    fn keeps_growing(&self) -> bool {
        self.rates[0] > GROWTH.powi(4) * self.earlier_bandwidth()
    }

    fn next_state(&self, ack: &Ack, held_back: bool) -> State {
        let grew = self.rates[0] > GROWTH * highest(&self.rates[1..]);
        let up = State::Up { rtt: self.smoothed_rtt, is_first_round: true };
        // Where a round is one batch of acknowledgements, no sample lies wholly within one round's probe.
        let is_short = ack.rtt < 2 * MAX_ACK_DELAY;
        let is_lossy = ack.round.lost as f64 >= COAST_LOSS * ack.round.sent();
        match self.state {
            State::Startup { reached, .. } if self.bandwidth() >= UP_GAIN * reached => {
                State::Startup { reached: self.bandwidth(), flat_rounds: 0 }
            }
            State::Startup { .. } if held_back => self.state,
            State::Startup { reached, flat_rounds } if flat_rounds + 1 < FLAT_ROUNDS => {
                State::Startup { reached, flat_rounds: flat_rounds + 1 }
            }
            State::Startup { .. } => State::Drain,
            State::Cruise { rounds_left: 0 } => up,
            // The path has had much more room than was known.
            State::Cruise { .. } | State::Down if grew && self.keeps_growing() => {
                State::Startup { reached: self.bandwidth(), flat_rounds: FLAT_ROUNDS - 2 }
            }
            State::Cruise { .. } | State::Down if grew => up,
            State::Cruise { rounds_left } => State::Cruise { rounds_left: rounds_left - 1 },
            State::Up { rtt, is_first_round }
                if (grew || is_first_round && is_short)
                    && ack.rtt < rtt + HOST_DELAY
                    && !is_lossy =>
            {
                State::Up { rtt, is_first_round: false }
            }
            State::Up { .. } => State::Down,
            State::ProbeRtt { .. } => self.state,
            State::Drain | State::Down => CRUISE,
        }
    }
}

fn highest(rates: &[f32]) -> f32 {
    rates.iter().copied().fold(0.0, f32::max)
}
