//! Finds out whether a line is so slow that one TLS record, or the repair of one packet, takes seconds.
//!
//! Every relay seems dead or slow there, so only the edge can show it.

use std::time::Duration;

/// The fastest such line. Nothing is measured while the console allows less than twice this.
const FASTEST_BPS: f64 = 500e3;
/// The rate is known after the first time, and is an average over about the second.
const SPAN: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));
/// A source that brings less than this before it is judged may have met such a line.
const FEW_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct SlowLine {
    /// Both fade, so their ratio is the recent rate.
    bits: f64,
    seconds: f64,
    /// What every source has brought.
    total_bytes: usize,
}

impl SlowLine {
    pub fn count(&mut self, bytes: usize) {
        self.total_bytes = self.total_bytes.saturating_add(bytes);
        self.bits += 8.0 * bytes as f64;
    }

    /// Takes in that a source has had the orders for a further `span`.
    pub fn measure(&mut self, span: Duration, is_edge: bool, allowance_bps: f64) {
        let kept = (-span.div_duration_f64(SPAN.1)).exp();
        (self.bits, self.seconds) = (self.bits * kept, (self.seconds + span.as_secs_f64()) * kept);
        let is_fast = self.bits > FASTEST_BPS * self.seconds.max(SPAN.0.as_secs_f64());
        if is_fast || allowance_bps < 2.0 * FASTEST_BPS || !(is_edge || self.is_found()) {
            self.forget();
        }
    }

    pub fn forget(&mut self) {
        (self.bits, self.seconds) = (0.0, 0.0);
    }

    /// Whether the download's first bytes, which `took` so long, came as slowly as on such a line.
    pub fn is_suspected(&self, took: Duration) -> bool {
        (1..FEW_BYTES).contains(&self.total_bytes)
            && took.as_secs_f64() * FASTEST_BPS > 8.0 * FEW_BYTES as f64
    }

    /// An edge that sends nothing shows nothing about the line.
    pub fn is_found(&self) -> bool {
        self.bits > 0.0 && self.seconds >= SPAN.0.as_secs_f64()
    }
}
