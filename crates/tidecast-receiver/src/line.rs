//! Finds the line's rate from the spacing of packets.
//!
//! No two packets come off a line closer than its rate allows, and two that were sent back to
//! back come off exactly that close. Edges send such pairs, so a console learns its rate within
//! a few packets, and without ever overflowing the line.

use std::time::Duration;

use tidecast_wire::layout::IP_UDP_OVERHEAD;
use tidecast_wire::time::Time;

/// Gaps in one measurement.
const SAMPLES: usize = 64;
/// The line's rate is the highest that this many gaps show, within this factor.
const AGREEING: usize = 4;
const AGREEMENT: f32 = 1.005;
/// Where no gaps agree, this many of the closest are passed over.
const OUTLIERS: usize = 3;
/// The line is taken to have sped up once this many measurements running say so.
const REMEMBERED: usize = 6;
/// Measurements start no more often than this.
const INTERVAL: Duration = Duration::from_millis(100);
/// Smaller packets pass too quickly to time.
const SMALLEST_TIMED: usize = 600;

pub(super) struct Line {
    /// Bits of all packets that have arrived.
    pub bits: u64,
    pub last_arrival: Time,
    started: Time,
    samples: Vec<f32>,
    fresh: bool,
    /// The last few measurements.
    recent: [f32; REMEMBERED],
}

impl Line {
    pub fn new() -> Self {
        let (last_arrival, started) = Default::default();
        Self {
            bits: 0,
            last_arrival,
            started,
            samples: Vec::with_capacity(SAMPLES),
            fresh: false,
            recent: [f32::MAX; REMEMBERED],
        }
    }

    pub fn note(&mut self, arrived: Time, udp_payload: usize) {
        let bits = 8 * (udp_payload + IP_UDP_OVERHEAD) as u64;
        self.bits += bits;
        if arrived < self.last_arrival {
            return;
        }
        let gap = arrived - std::mem::replace(&mut self.last_arrival, arrived);
        if udp_payload < SMALLEST_TIMED || arrived < self.started {
            return;
        }
        self.samples.push(bits as f32 / gap.as_secs_f32());
        if self.samples.len() == SAMPLES {
            self.fresh = true;
            self.recent.rotate_left(1);
            self.recent[REMEMBERED - 1] = self.glance().unwrap_or(f32::MAX);
            self.samples.clear();
            self.started = (self.started + INTERVAL).max(arrived - INTERVAL);
        }
    }

    /// If a measurement has ended since the last call, the least of the last few, in bits a
    /// second. Reordering can make one too high, but hardly several running.
    pub fn measurement(&mut self) -> Option<f32> {
        std::mem::take(&mut self.fresh).then(|| self.recent.into_iter().fold(f32::MAX, f32::min))
    }

    pub fn latest(&self) -> f32 {
        self.recent[REMEMBERED - 1]
    }

    /// What the gaps so far suggest. With few of them, it may be far too low.
    pub fn glance(&mut self) -> Option<f32> {
        self.samples.sort_unstable_by(|a, b| b.total_cmp(a));
        // Pairs agree with each other, and the false gaps that reordering makes don't.
        let closest = &self.samples[..self.samples.len() / 2];
        let agreed =
            closest.windows(AGREEING).find(|rates| rates[0] < rates[AGREEING - 1] * AGREEMENT);
        let unagreed = self.samples.get(OUTLIERS.min(self.samples.len() / 5));
        agreed.map(|rates| rates[AGREEING / 2]).or(unagreed.copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pairs_give_the_rate_of_a_nearly_empty_line_despite_reordered_packets() {
        let (mut line, mut at) = (Line::new(), Time(Duration::from_secs(1)));
        for packet in 0..SAMPLES {
            at += Duration::from_micros(match packet {
                _ if packet % 8 == 4 => 3 * packet as u64,
                _ if packet % 8 == 1 => 240,
                _ => 5000,
            });
            line.note(at, 1472);
        }
        assert!((line.measurement().unwrap() / 50e6 - 1.0).abs() < 1e-3);
        assert_eq!(line.measurement(), None);
    }
}
