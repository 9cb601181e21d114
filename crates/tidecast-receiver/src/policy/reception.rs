//! What a line has lately brought, and so how much of a sweep's dwell a console can count on.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::time::Time;

const SAMPLE: Duration = Duration::from_secs(1);
/// How many samples of the rate are kept, and of loss.
const SAMPLES: [usize; 2] = [600, 60];
/// A dip of the line, and the climb after it, are over within this many samples.
const DIP: usize = 12;
/// A sample that lost more than this saw an overflow or a cut, which no margin covers.
const MOST_LOSS: f64 = 0.2;
/// Wi-Fi loses about this share of packets, in spells of so many seconds.
const WIFI: (f64, f64) = (0.025, 0.02);
/// A margin covers so many standard deviations of a dwell's loss, and this share for layers that don't fill the line.
const MARGIN: (f64, f64) = (3.0, 0.01);

#[derive(Default)]
pub(crate) struct Reception {
    /// The latest samples, oldest first.
    rates_bps: VecDeque<f64>,
    losses: VecDeque<f64>,
    /// When the next is due, and how many packets had been heard and lost at the last.
    next: (Time, u64, u64),
    usual: Option<UsualRates>,
}

#[derive(Clone, Copy)]
pub(crate) struct UsualRates {
    pub mean_bps: f64,
    /// What the line has had for two thirds of the time.
    pub low_bps: f64,
}

impl Reception {
    /// Takes the rate that is available, and the counts of packets since the download began.
    pub fn note(&mut self, now: Time, rate_bps: f64, (heard, lost): (u64, u64)) {
        if now < self.next.0 {
            return;
        }
        let (_, heard_before, lost_before) =
            std::mem::replace(&mut self.next, (now + SAMPLE, heard, lost));
        let lost = lost.saturating_sub(lost_before) as f64;
        let loss = lost / (lost + (heard - heard_before) as f64);
        self.losses.extend((loss < MOST_LOSS).then_some(loss));
        self.rates_bps.push_back(rate_bps);
        for (samples, most) in [&mut self.rates_bps, &mut self.losses].into_iter().zip(SAMPLES) {
            samples.drain(..samples.len().saturating_sub(most));
        }
        let mut rates = Vec::from(self.rates_bps.clone());
        let (count, sum_bps) = (rates.len(), rates.iter().sum::<f64>());
        let low_bps = *rates.select_nth_unstable_by(count / 3, f64::total_cmp).1;
        self.usual = Some(UsualRates { mean_bps: sum_bps / count as f64, low_bps });
    }

    /// Until there is a sample, both are the present rate.
    pub fn usual(&self, rate_bps: f64) -> UsualRates {
        self.usual.unwrap_or(UsualRates { mean_bps: rate_bps, low_bps: rate_bps })
    }

    /// The rate that it returns to, if it is only in a dip.
    pub fn high_bps(&self) -> f64 {
        self.rates_bps.iter().rev().take(DIP).copied().fold(0.0, f64::max)
    }

    /// The share of packets that arrive.
    pub fn mean_share(&self) -> f64 {
        let seconds = self.losses.len() as f64 * SAMPLE.as_secs_f64();
        // The chance that Wi-Fi has shown none of its spells yet.
        let unseen = (-seconds * WIFI.0 / WIFI.1).exp();
        1.0 - unseen * WIFI.0 - self.losses.iter().sum::<f64>() / self.losses.len().max(1) as f64
    }

    /// The share that arrives in nearly every span of so many seconds.
    pub fn sure_share(&self, seconds: f64) -> f64 {
        let mean = self.mean_share();
        let deviation = (2.0 * (1.0 - mean) * WIFI.1 / seconds).sqrt();
        mean - MARGIN.0 * deviation - MARGIN.1
    }
}
