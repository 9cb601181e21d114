//! BBR version 1, with what Linux adds to draft-cardwell-iccrg-bbr-congestion-control-00: room for acknowledgements
//! that come in batches, and a detector of policers. Rates are in packets a second.

use rand::Rng;
use rand::rngs::SmallRng;

use super::{Ack, Controller, INITIAL_WINDOW, Path, Phase, burst_at, seconds};
use crate::model::{MILLISECOND, Nanos, SECOND};

const STARTUP_GAIN: f64 = 2.885;
const WINDOW_GAIN: f64 = 2.0;
const PACING_GAINS: [f64; 8] = [1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0];
const PACING_MARGIN: f64 = 0.99;
const MIN_WINDOW: u64 = 4;
/// The bandwidth estimate is the best sample of this many rounds.
const FILTER_ROUNDS: usize = 10;
const MIN_RTT_LIFE: Nanos = 10 * SECOND;
const PROBE_RTT_TIME: Nanos = 200 * MILLISECOND;
/// Two intervals of this many rounds that lose this share at one rate mean a policer, which is obeyed for a while.
const POLICER_INTERVAL: std::ops::RangeInclusive<u64> = 4..=16;
const POLICER_LOSS: f64 = 50.0 / 256.0;
const POLICED_ROUNDS: u64 = 48;

#[derive(Debug)]
pub(super) struct Bbr {
    mode: Mode,
    window: u64,
    /// The window to return to after recovery or a probe of the round trip.
    prior_window: u64,
    conserving: bool,
    pacing_rate: f64,
    round: u64,
    round_ends: u64,
    /// For each recent round, the best delivery rate, and the most packets acknowledged beyond the estimate.
    recent: [(f64, f64); FILTER_ROUNDS],
    /// When acknowledgements last ran no faster than the estimate, and the packets since.
    ack_epoch: (Nanos, f64),
    min_rtt: Nanos,
    min_rtt_at: Nanos,
    /// Startup's last rate that was a quarter above the one before, and the rounds since.
    plateau: (f64, u32),
    policer: Policer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mode {
    Startup,
    Drain,
    ProbeBandwidth {
        step: usize,
        since: Nanos,
    },
    /// Once the line has drained, it has a time and a round to last until.
    ProbeRtt {
        until: Option<(Nanos, u64)>,
    },
}

#[derive(Clone, Copy, Debug, Default)]
enum Policer {
    #[default]
    Unseen,
    Sampling {
        since: Nanos,
        round: u64,
        start: Path,
        last_rate: Option<f64>,
    },
    Found {
        rate: f64,
        round: u64,
    },
}

impl Bbr {
    pub fn new(now: Nanos, rtt: Nanos) -> Self {
        Self {
            mode: Mode::Startup,
            window: INITIAL_WINDOW,
            prior_window: 0,
            conserving: false,
            pacing_rate: STARTUP_GAIN * INITIAL_WINDOW as f64 / seconds(rtt),
            round: 0,
            round_ends: 0,
            recent: [(0.0, 0.0); FILTER_ROUNDS],
            ack_epoch: (now, 0.0),
            min_rtt: rtt,
            min_rtt_at: now,
            plateau: (0.0, 0),
            policer: Policer::Unseen,
        }
    }

    fn best_rate(&self) -> f64 {
        self.recent.iter().fold(0.0, |best, round| round.0.max(best))
    }

    fn bandwidth(&self) -> f64 {
        if let Policer::Found { rate, .. } = self.policer { rate } else { self.best_rate() }
    }

    fn has_filled_line(&self) -> bool {
        self.plateau.1 >= 3
    }

    /// The gains on the pacing rate and on the window.
    fn gains(&self) -> (f64, f64) {
        match (self.mode, self.policer) {
            (Mode::Startup, _) => (STARTUP_GAIN, STARTUP_GAIN),
            (Mode::Drain, _) => (1.0 / STARTUP_GAIN, STARTUP_GAIN),
            (Mode::ProbeBandwidth { .. }, Policer::Found { .. }) => (1.0, WINDOW_GAIN),
            (Mode::ProbeBandwidth { step, .. }, _) => (PACING_GAINS[step], WINDOW_GAIN),
            (Mode::ProbeRtt { .. }, _) => (1.0, 1.0),
        }
    }

    /// A multiple of the bandwidth-delay product, with room for three bursts in the hosts.
    fn target(&self, rate: f64, gain: f64, extra: f64) -> u64 {
        let product = (rate * seconds(self.min_rtt) * gain).ceil() + extra;
        let probing = matches!(self.mode, Mode::ProbeBandwidth { step: 0, .. });
        (product as u64 + 3 * burst_at(self.pacing_rate)).next_multiple_of(2)
            + 2 * u64::from(probing)
    }

    fn probe_bandwidth(&mut self, now: Nanos, random: &mut SmallRng) {
        let step = random.random_range(2..=PACING_GAINS.len()) % PACING_GAINS.len();
        self.mode = Mode::ProbeBandwidth { step, since: now };
    }

    fn look_for_policer(&mut self, ack: &Ack, path: &Path, random: &mut SmallRng) {
        let sample = |last_rate| Policer::Sampling {
            since: ack.now,
            round: self.round,
            start: *path,
            last_rate,
        };
        match self.policer {
            Policer::Unseen if ack.lost > 0 => self.policer = sample(None),
            Policer::Sampling { round, .. } if self.round - round > *POLICER_INTERVAL.end() => {
                self.policer = Policer::Unseen;
            }
            Policer::Sampling { since, round, start, last_rate }
                if ack.lost > 0 && POLICER_INTERVAL.contains(&(self.round - round)) =>
            {
                let delivered = (path.delivered - start.delivered) as f64;
                if (path.lost - start.lost) as f64 >= POLICER_LOSS * delivered {
                    let rate = delivered / seconds(ack.now - since);
                    self.policer = match last_rate.filter(|last| (rate - last).abs() <= last / 8.0)
                    {
                        Some(last) => {
                            Policer::Found { rate: (rate + last) / 2.0, round: self.round }
                        }
                        None => sample(Some(rate)),
                    };
                }
            }
            Policer::Found { round, .. }
                if self.round - round >= POLICED_ROUNDS
                    && matches!(self.mode, Mode::ProbeBandwidth { .. }) =>
            {
                self.policer = Policer::Unseen;
                self.probe_bandwidth(ack.now, random);
            }
            _ => {}
        }
    }

    fn update_estimates(&mut self, ack: &Ack) {
        let slot = self.round as usize % FILTER_ROUNDS;
        self.recent[slot].0 = self.recent[slot].0.max(ack.delivery_rate);
        let mut expected = self.bandwidth() * seconds(ack.now - self.ack_epoch.0);
        if self.ack_epoch.1 <= expected {
            (self.ack_epoch, expected) = ((ack.now, 0.0), 0.0);
        }
        self.ack_epoch.1 += ack.acked as f64;
        let extra = (self.ack_epoch.1 - expected).min(self.window as f64);
        self.recent[slot].1 = self.recent[slot].1.max(extra);
    }

    fn update_mode(&mut self, ack: &Ack, path: &Path, random: &mut SmallRng) {
        let holds = |gain| self.target(self.best_rate(), gain, 0.0);
        let prior_in_flight = path.in_flight + ack.acked + ack.lost;
        match self.mode {
            Mode::Startup if self.has_filled_line() => self.mode = Mode::Drain,
            Mode::Drain if path.in_flight <= holds(1.0) => self.probe_bandwidth(ack.now, random),
            Mode::ProbeBandwidth { step, since } => {
                let (gain, lasted) = (self.gains().0, ack.now - since > self.min_rtt);
                let done = if gain > 1.0 {
                    lasted && (ack.lost > 0 || prior_in_flight >= holds(gain))
                } else {
                    lasted || (gain < 1.0 && prior_in_flight <= holds(1.0))
                };
                if done {
                    self.mode = Mode::ProbeBandwidth {
                        step: (step + 1) % PACING_GAINS.len(),
                        since: ack.now,
                    };
                }
            }
            Mode::ProbeRtt { until: None } if path.in_flight <= MIN_WINDOW => {
                self.mode = Mode::ProbeRtt { until: Some((ack.now + PROBE_RTT_TIME, self.round)) };
                self.round_ends = path.delivered;
            }
            Mode::ProbeRtt { until: Some((at, round)) } if ack.now > at && self.round > round => {
                (self.min_rtt_at, self.window) = (ack.now, self.window.max(self.prior_window));
                self.mode = Mode::Startup;
                if self.has_filled_line() {
                    self.probe_bandwidth(ack.now, random);
                }
            }
            _ => {}
        }
        let expired = ack.now > self.min_rtt_at + MIN_RTT_LIFE;
        if expired || ack.rtt < self.min_rtt {
            (self.min_rtt, self.min_rtt_at) = (ack.rtt, ack.now);
        }
        if expired && !matches!(self.mode, Mode::ProbeRtt { .. }) {
            self.save_window(path.phase);
            self.mode = Mode::ProbeRtt { until: None };
        }
    }

    fn save_window(&mut self, phase: Phase) {
        let is_cut = phase != Phase::Open || matches!(self.mode, Mode::ProbeRtt { .. });
        self.prior_window = self.window.max(if is_cut { self.prior_window } else { 0 });
    }

    fn update_window(&mut self, ack: &Ack, path: &Path) {
        let begins_recovery = path.phase == Phase::Recovery && ack.prior_phase != Phase::Recovery;
        if begins_recovery {
            self.save_window(ack.prior_phase);
            (self.conserving, self.round_ends, self.window) = (true, path.delivered, 1);
        } else if path.phase == Phase::Open && ack.prior_phase != Phase::Open {
            (self.conserving, self.window) = (false, self.window.max(self.prior_window));
        }
        self.window = self.window.saturating_sub(ack.lost).max(1);
        if self.conserving {
            self.window = self.window.max(path.in_flight + ack.acked);
        } else {
            let batched = self.recent.iter().fold(0.0, |most, round| round.1.max(most));
            let extra =
                if self.has_filled_line() { batched.min(self.bandwidth() / 10.0) } else { 0.0 };
            let target = self.target(self.bandwidth(), self.gains().1, extra);
            if self.has_filled_line() {
                self.window = (self.window + ack.acked).min(target);
            } else if self.window < target || path.delivered < INITIAL_WINDOW {
                self.window += ack.acked;
            }
            self.window = self.window.max(MIN_WINDOW);
        }
        if matches!(self.mode, Mode::ProbeRtt { .. }) {
            self.window = self.window.min(MIN_WINDOW);
        }
    }
}

impl Controller for Bbr {
    fn on_ack(&mut self, ack: &Ack, path: &Path, random: &mut SmallRng) {
        let starts_round = ack.prior_delivered >= self.round_ends;
        // The samples of a probe of the round trip are low by design, and must not age the others out.
        let held_back = matches!(self.mode, Mode::ProbeRtt { .. }).then(|| self.best_rate());
        if starts_round {
            (self.round, self.round_ends, self.conserving) =
                (self.round + 1, path.delivered, false);
            self.recent[self.round as usize % FILTER_ROUNDS] = (held_back.unwrap_or(0.0), 0.0);
        }
        self.look_for_policer(ack, path, random);
        self.update_estimates(ack);
        if starts_round && !self.has_filled_line() {
            let grew = self.best_rate() >= 1.25 * self.plateau.0;
            self.plateau =
                if grew { (self.best_rate(), 0) } else { (self.plateau.0, self.plateau.1 + 1) };
        }
        self.update_mode(ack, path, random);
        let rate = self.gains().0 * self.bandwidth() * PACING_MARGIN;
        if self.has_filled_line() || rate > self.pacing_rate {
            self.pacing_rate = rate;
        }
        self.update_window(ack, path);
    }

    fn on_timeout(&mut self, path: &Path) {
        self.save_window(path.phase);
        (self.window, self.plateau.0) = (1, 0.0);
    }

    fn window(&self) -> u64 {
        self.window
    }

    fn pacing_rate(&self) -> Option<f64> {
        Some(self.pacing_rate)
    }
}
