//! A limit on a rate.

use std::time::Duration;

/// A sender that was held up for this long may catch up.
const DEPTH: Duration = Duration::from_millis(100);
/// However low the rate, the largest batch can pass.
const LEAST_DEPTH_BYTES: u64 = 1 << 17;
const MICROBITS_PER_BYTE: u64 = 8_000_000;

/// It starts full. It counts in whole numbers, as many routers have no floating-point unit.
#[derive(Default)]
pub(crate) struct TokenBucket {
    spent_microbits: u64,
    filled_at_micros: u64,
}

impl TokenBucket {
    pub fn has(&mut self, now: Duration, rate_bps: u64, bytes: usize) -> bool {
        let now = now.as_micros() as u64;
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.filled_at_micros, now));
        self.spent_microbits =
            self.spent_microbits.saturating_sub(elapsed.saturating_mul(rate_bps));
        let depth = rate_bps.saturating_mul(DEPTH.as_micros() as u64);
        self.spent_microbits + bytes as u64 * MICROBITS_PER_BYTE
            <= depth.max(LEAST_DEPTH_BYTES * MICROBITS_PER_BYTE)
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent_microbits += bytes as u64 * MICROBITS_PER_BYTE;
    }
}
