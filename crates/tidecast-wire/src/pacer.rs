//! Keeps something to a rate.

use std::time::Duration;

use crate::time::Time;

/// A token bucket, kept as the time at which it next has something to give.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pacer {
    free_at: Time,
}

impl Pacer {
    /// When the next thing may go.
    pub fn free_at(&self) -> Time {
        self.free_at
    }

    /// Charges `cost`. Time left unused is credited, up to `burst`.
    pub fn spend(&mut self, now: Time, cost: Duration, burst: Duration) {
        self.free_at = self.free_at.max(now - burst) + cost;
    }

    /// Charges `cost` if something may go now.
    pub fn try_spend(&mut self, now: Time, cost: Duration, burst: Duration) -> bool {
        let free = self.free_at <= now;
        if free {
            self.spend(now, cost, burst);
        }
        free
    }
}

/// How long `bits` take at `rate_bps`.
pub fn time_to_send(bits: u64, rate_bps: u64) -> Duration {
    Duration::from_nanos(bits.saturating_mul(1_000_000_000) / rate_bps.max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_buys_no_more_than_the_burst() {
        let (cost, burst) = (Duration::from_millis(10), Duration::from_millis(45));
        let now = Time(Duration::from_secs(100));
        let mut pacer = Pacer::default();
        assert_eq!((0..100).filter(|_| pacer.try_spend(now, cost, burst)).count(), 5);
        assert_eq!(pacer.free_at(), now + Duration::from_millis(5));
    }
}
