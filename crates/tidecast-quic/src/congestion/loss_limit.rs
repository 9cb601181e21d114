//! Leaves room for Reno and Cubic, which back off whenever a queue overflows.
//!
//! This is a second window that behaves as theirs do. It is cut when packets are lost with a queue,
//! and grows as Cubic's does (RFC 9438). Among such flows loss stays rare. Where it is frequent all the
//! same, it comes from the line or from a flow that ignores it, and backing off would only starve
//! this one, so the limit is lifted.

use tidecast_wire::time::Time;

use super::rounds::Round;

const PACKET_BYTES: f64 = 1400.0;
/// What a cut leaves of the bytes that were in flight.
const CUT: f64 = 0.7;
/// Cubic's constant C, in bytes for each second cubed.
const CUBIC: f64 = 0.4 * PACKET_BYTES;
/// Losses this many rounds after a cut are from before it took effect.
const ROUNDS_PER_CUT: u8 = 2;
/// The share lost, over about `LOSS_MEMORY` bytes, above which the limit is lifted.
const FREQUENT_LOSS: f64 = 0.04;
const LOSS_MEMORY: f64 = 1000.0 * PACKET_BYTES;
/// How fast it lifts, in each round.
const LIFT: f64 = 1.125;

#[derive(Clone)]
pub(super) struct LossLimit {
    pub window: f64,
    /// The share lost lately.
    pub loss: f64,
    rounds_since_cut: u8,
    /// When the last cut was, and the bytes in flight then.
    last_cut: (Time, f64),
}

impl LossLimit {
    pub fn new() -> Self {
        Self { window: f64::INFINITY, loss: 0.0, rounds_since_cut: 0, last_cut: Default::default() }
    }

    pub fn count(&mut self, round: &Round) {
        let sent = round.sent();
        self.loss += (round.lost as f64 / sent - self.loss) * (sent / LOSS_MEMORY).min(1.0);
    }

    /// `floor` is what fills the path with no queue. Above it, a cut costs a lone flow nothing.
    pub fn adjust(&mut self, now: Time, round: &Round, queued: bool, floor: f64) {
        let shared = queued && self.loss < FREQUENT_LOSS;
        if shared && round.lost > 0 && self.rounds_since_cut >= ROUNDS_PER_CUT {
            (self.window, self.rounds_since_cut) = (CUT * round.sent(), 0);
            self.last_cut = (now, round.sent());
        }
        self.rounds_since_cut = self.rounds_since_cut.saturating_add(1);
        let grown = if shared {
            self.cubic(now).clamp(self.window + PACKET_BYTES, 1.5 * self.window + PACKET_BYTES)
        } else {
            self.window * LIFT
        };
        self.window = grown.max(floor);
    }

    fn cubic(&self, now: Time) -> f64 {
        let (at, peak) = self.last_cut;
        let to_recover = (peak * (1.0 - CUT) / CUBIC).cbrt();
        peak + CUBIC * ((now - at).as_secs_f64() - to_recover).powi(3)
    }
}
