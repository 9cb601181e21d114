//! The latest run of packets that all met a queue.
//!
//! The bottleneck never idled between them, so they came at just the rate that it has to give. That
//! shows within a few tens of milliseconds, where samples need a few hundreds.

use std::time::Duration;

use tidecast_wire::time::Time;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Backlog {
    began: Time,
    pub length: Duration,
    pub packets: f64,
    lost: f64,
    /// The packets' times since it began, and their seconds of queue.
    times: Trend,
    queues: Trend,
}

/// Fits a straight line to one value of each packet. Batches and jitter then hardly matter.
#[derive(Clone, Copy, Debug, Default)]
struct Trend {
    sum: f64,
    moment: f64,
}

impl Backlog {
    pub(super) fn new(began: Time) -> Self {
        let (length, packets, lost, times, queues) = Default::default();
        Self { began, length, packets, lost, times, queues }
    }

    /// Adds a packet that met so many seconds of `queue`, and is the one that came of so many that were `sent`.
    pub(super) fn add(&mut self, at: Time, queue: f64, sent: f64) {
        self.length = at - self.began;
        self.times.add(self.packets, self.length.as_secs_f64());
        self.queues.add(self.packets, queue);
        self.packets += 1.0;
        self.lost += sent - 1.0;
    }

    pub fn began(&self) -> Time {
        self.began
    }

    /// Packets a second.
    pub fn throughput(&self) -> f64 {
        self.packets / self.times.rise(self.packets).max(1e-6)
    }

    /// Seconds that the queue has grown by.
    pub fn rise(&self) -> f64 {
        self.queues.rise(self.packets)
    }

    /// Seconds of queue at its end.
    pub fn queue(&self) -> f64 {
        self.queues.sum / self.packets + self.rise() / 2.0
    }

    /// The share of packets that were lost.
    pub fn loss(&self) -> f64 {
        self.lost.max(0.0) / (self.packets + self.lost.max(0.0))
    }
}

impl Trend {
    fn add(&mut self, place: f64, value: f64) {
        self.sum += value;
        self.moment += place * value;
    }

    /// How far the line rises over all `count` values, by least squares.
    fn rise(&self, count: f64) -> f64 {
        (12.0 * self.moment - 6.0 * (count - 1.0) * self.sum) / (count * count - 1.0).max(1.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forty_milliseconds_show_a_rate_within_2_percent_through_batches_of_four() {
        for phase in 0..4000_u64 {
            // 3,000 packets a second are offered, and 2,000 get through.
            let micros = |nth: u64| (phase + 500 * nth).next_multiple_of(4000);
            let at = |nth| Time(Duration::from_micros(micros(nth)));
            let mut backlog = Backlog::new(at(0));
            for nth in 0..80 {
                backlog.add(at(nth), at(nth).0.as_secs_f64() - nth as f64 / 3000.0, 1.0);
            }
            assert!((1960.0..2040.0).contains(&backlog.throughput()), "{backlog:?}");
            assert!((0.0125..0.0142).contains(&backlog.rise()), "{backlog:?}");
        }
    }
}
