//! Measures what the route in use brings.

use tidecast_wire::time::Time;

use crate::tuning::STEADY_SPAN;

/// The median of so many spans leaves out a climb, or the burst that a token bucket lets through.
pub(super) const SPANS: usize = 3;

#[derive(Default)]
pub(super) struct Meter {
    /// When the open span began, and the bits that had come by then.
    began: Option<(Time, u64)>,
    latest_bps: [f64; SPANS],
    /// How many spans have ended.
    pub spans: usize,
}

impl Meter {
    /// Takes in how many bits of channel packets the download has had in all.
    pub fn note(&mut self, now: Time, bits: u64) {
        let (began, bits_then) = *self.began.get_or_insert((now, bits));
        if now - began >= STEADY_SPAN {
            self.latest_bps[self.spans % SPANS] =
                (bits - bits_then) as f64 / (now - began).as_secs_f64();
            (self.began, self.spans) = (Some((now, bits)), self.spans + 1);
        }
    }

    /// What has lately come, once that is more than the first climb.
    pub fn rate_bps(&self) -> Option<f64> {
        let mut rates = self.latest_bps;
        let rates = &mut rates[..self.spans.min(SPANS)];
        rates.sort_by(f64::total_cmp);
        (rates.len() > 1).then(|| rates[rates.len() / 2])
    }
}
