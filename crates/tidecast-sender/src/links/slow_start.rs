//! How fast an edge sends unicast down a link that is jammed, or lately was.
//!
//! The map is then known to be wrong, and each connection remembers its line's rate. So the link as
//! a whole is paced by acknowledgements, as TCP's slow start paces one flow. Consoles that are deaf
//! or gone add nothing to its rate, and take nothing from those that hear.

use std::time::Duration;

use crate::base::tuning::LEAST_UNICAST_BPS;

#[derive(Default)]
pub(super) struct SlowStart {
    /// The bits that have been delivered since the last review, and the rate before that.
    delivered_bits: u64,
    delivered_bps: f64,
    /// How long the link has not been jammed.
    calm: Duration,
}

impl SlowStart {
    pub fn note_delivered(&mut self, bits: u64) {
        self.delivered_bits += bits;
    }

    /// Returns the new limit.
    pub fn review(&mut self, elapsed: Duration, is_jammed: bool) -> u64 {
        self.delivered_bps =
            std::mem::take(&mut self.delivered_bits) as f64 / elapsed.as_secs_f64();
        self.calm = if is_jammed { Duration::ZERO } else { self.calm + elapsed };
        self.limit_bps()
    }

    /// While the jam lasts, little more than gets through. After it, twice that, and a little more
    /// that doubles with each second.
    pub fn limit_bps(&self) -> u64 {
        let gain = if self.calm.is_zero() { 1.25 } else { 2.0 };
        (gain * self.delivered_bps
            + LEAST_UNICAST_BPS as f64 * (self.calm.as_secs_f64().exp2() - 1.0)) as u64
    }
}
