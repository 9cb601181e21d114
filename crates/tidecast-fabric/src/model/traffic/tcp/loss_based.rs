//! Cubic (RFC 9438, with HyStart's delay test) and Reno (RFC 5681). Both recover by proportional rate reduction (RFC 6937).

use rand::rngs::SmallRng;

use super::{Ack, Controller, INITIAL_WINDOW, Path, Phase, SEND_BUFFER, seconds};
use crate::model::{MILLISECOND, Nanos};

const CUBIC_BETA: f64 = 0.7;
const CUBIC_C: f64 = 0.4;
const RENO_BETA: f64 = 0.5;
/// HyStart ends slow start when the least of a round's first round trips has risen, in a window at least this large.
const HYSTART_WINDOW: f64 = 16.0;
const HYSTART_SAMPLES: u32 = 8;

#[derive(Debug)]
pub(super) struct LossBased {
    /// Without it, this is Reno.
    cubic: Option<Cubic>,
    window: f64,
    threshold: f64,
    /// The window when recovery began, and the packets delivered and sent since.
    reduction: (f64, u64, u64),
    recoveries: u64,
}

#[derive(Debug, Default)]
struct Cubic {
    /// The window at which the curve levels off.
    plateau: f64,
    /// When the curve began, and how many seconds after that it reaches the plateau.
    epoch: Option<(Nanos, f64)>,
    /// The window that Reno would have.
    reno_window: f64,
    min_rtt: Option<Nanos>,
    round_ends: u64,
    /// This round's samples, and the least of them.
    round: (u32, Nanos),
}

impl LossBased {
    pub fn reno() -> Self {
        Self {
            cubic: None,
            window: INITIAL_WINDOW as f64,
            threshold: f64::MAX,
            reduction: (0.0, 0, 0),
            recoveries: 0,
        }
    }

    pub fn cubic() -> Self {
        Self { cubic: Some(Cubic::default()), ..Self::reno() }
    }

    fn lower_threshold(&mut self) {
        let beta = if self.cubic.is_some() { CUBIC_BETA } else { RENO_BETA };
        self.threshold = (self.window * beta).floor().max(2.0);
        if let Some(cubic) = &mut self.cubic {
            // Fast convergence: a flow that lost sooner than last time makes room for the newcomer.
            let shrinks = self.window < cubic.plateau;
            cubic.plateau = self.window * if shrinks { (1.0 + CUBIC_BETA) / 2.0 } else { 1.0 };
            cubic.epoch = None;
        }
    }

    fn reduce(&mut self, ack: &Ack, path: &Path) {
        let (prior_window, delivered, sent) = &mut self.reduction;
        *delivered += ack.acked;
        let room = self.threshold - path.in_flight as f64;
        let may_send = if room < 0.0 {
            (self.threshold * *delivered as f64 / *prior_window).ceil() - *sent as f64
        } else {
            room.min(
                (delivered.saturating_sub(*sent).max(ack.acked) + u64::from(ack.lost == 0)) as f64,
            )
        };
        self.window = path.in_flight as f64 + may_send.max(f64::from(*sent == 0));
    }

    fn grow(&mut self, ack: &Ack, path: &Path) {
        let acked = ack.acked as f64;
        if self.window < self.threshold {
            self.window = (self.window + acked).min(self.threshold);
            let has_queue =
                self.cubic.as_mut().is_some_and(|cubic| cubic.delay_has_risen(ack, path));
            if has_queue && self.window >= HYSTART_WINDOW {
                self.threshold = self.window;
            }
        } else {
            let per_round = self.cubic.as_mut().map_or(1.0, |cubic| cubic.growth(self.window, ack));
            self.window += per_round * acked / self.window;
        }
        self.window = self.window.min(SEND_BUFFER as f64);
    }
}

impl Cubic {
    fn delay_has_risen(&mut self, ack: &Ack, path: &Path) -> bool {
        if ack.prior_delivered >= self.round_ends {
            (self.round_ends, self.round) = (path.delivered, (0, Nanos::MAX));
        }
        self.round = (self.round.0 + 1, self.round.1.min(ack.rtt));
        let min_rtt = self.min_rtt.unwrap_or(ack.rtt);
        let margin = (min_rtt / 8).clamp(4 * MILLISECOND, 16 * MILLISECOND);
        self.round.0 > HYSTART_SAMPLES && self.round.1 > min_rtt + margin
    }

    /// Packets to add in one round trip.
    fn growth(&mut self, window: f64, ack: &Ack) -> f64 {
        let (began, to_plateau) = *self.epoch.get_or_insert_with(|| {
            (self.plateau, self.reno_window) = (self.plateau.max(window), window);
            (ack.now, ((self.plateau - window) / CUBIC_C).cbrt())
        });
        let elapsed = seconds(ack.now - began + self.min_rtt.unwrap_or(0));
        let target = self.plateau + CUBIC_C * (elapsed - to_plateau).powi(3);
        self.reno_window +=
            3.0 * (1.0 - CUBIC_BETA) / (1.0 + CUBIC_BETA) * ack.acked as f64 / window;
        (target.max(self.reno_window) - window).clamp(0.01, window / 2.0)
    }
}

impl Controller for LossBased {
    fn on_ack(&mut self, ack: &Ack, path: &Path, _: &mut SmallRng) {
        if let Some(cubic) = &mut self.cubic {
            cubic.min_rtt = Some(cubic.min_rtt.map_or(ack.rtt, |least| least.min(ack.rtt)));
        }
        let begins_recovery =
            std::mem::replace(&mut self.recoveries, path.recoveries) != path.recoveries;
        if ack.prior_phase == Phase::Recovery && (begins_recovery || path.phase == Phase::Open) {
            self.window = self.threshold;
        }
        if begins_recovery {
            self.lower_threshold();
            self.reduction = (self.window, 0, 0);
        }
        match path.phase {
            Phase::Recovery => self.reduce(ack, path),
            Phase::Open | Phase::AfterTimeout => self.grow(ack, path),
        }
    }

    fn on_timeout(&mut self, path: &Path) {
        if path.phase == Phase::Open {
            self.lower_threshold();
        }
        self.cubic.iter_mut().for_each(|cubic| *cubic = Cubic::default());
        self.window = 1.0;
    }

    /// RFC 2861: it starts slowly again, up to most of the window that it had.
    fn on_rest(&mut self) {
        (self.threshold, self.window) =
            (self.threshold.max(0.75 * self.window), self.window.min(INITIAL_WINDOW as f64));
        self.cubic.iter_mut().for_each(|cubic| cubic.epoch = None);
    }

    fn on_send(&mut self, packets: u64) {
        self.reduction.2 += packets;
    }

    fn window(&self) -> u64 {
        self.window as u64
    }

    fn pacing_rate(&self) -> Option<f64> {
        None
    }
}
