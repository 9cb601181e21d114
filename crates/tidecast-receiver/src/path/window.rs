//! What a run of samples says of the bottleneck.
//!
//! The model is one first-in, first-out queue. While that is busy it delays or drops every flow
//! alike, so the share of a channel that gets through is the share of everything that does.

use std::time::Duration;

use tidecast_wire::time::Time;

/// The packets of a few tens of milliseconds.
#[derive(Clone, Copy, Debug)]
pub(super) struct Sample {
    pub began: Time,
    /// When its quickest packet came, and how late.
    pub at: Time,
    pub lateness: f64,
    pub sent: u32,
    pub received: u32,
}

#[derive(Clone, Copy)]
pub(crate) struct Window<'a> {
    samples: &'a [Sample],
    base: f64,
}

impl<'a> Window<'a> {
    pub(super) fn new(samples: &'a [Sample], base: f64) -> Self {
        Self { samples, base }
    }

    pub fn len(&self) -> usize {
        self.samples.len()
    }

    /// When its last sample began.
    pub fn latest(&self) -> Option<Time> {
        self.samples.last().map(|sample| sample.began)
    }

    /// Whether it has a few samples, over at least this long.
    pub fn covers(&self, span: Duration) -> bool {
        matches!(self.samples, [first, _, .., last] if last.began - first.began >= span)
    }

    /// Its shortest end that [covers](Self::covers) `span`, if it has one.
    pub fn last(&self, span: Duration) -> Option<Self> {
        let ends = (0..self.len()).rev().map(|at| Self::new(&self.samples[at..], self.base));
        ends.into_iter().find(|end| end.covers(span))
    }

    /// Seconds of queue at its end.
    pub fn queue(&self) -> f64 {
        self.samples.last().map_or(0.0, |last| last.lateness - self.base)
    }

    /// The share of its samples with a queue of over `seconds`.
    pub fn queued(&self, seconds: f64) -> f64 {
        let queued = self.samples.iter().filter(|sample| sample.lateness - self.base > seconds);
        queued.count() as f64 / self.len().max(1) as f64
    }

    /// Seconds that the queue grew by in each second.
    pub fn growth(&self) -> f64 {
        let [first, .., last] = self.samples else { return 0.0 };
        growth(first, last)
    }

    pub fn packets(&self) -> f64 {
        self.samples.iter().map(|sample| f64::from(sample.sent)).sum()
    }

    /// The share of packets that were lost. It leaves out spells in which a few samples lost far
    /// more than the rest, as on Wi-Fi, since a full queue drops evenly.
    pub fn loss(&self) -> f64 {
        let carried = |[sample, next]: &[Sample; 2]| {
            f64::from(sample.received) / f64::from(sample.sent.max(1))
                * (1.0 - growth(sample, next))
        };
        let mut shares: Vec<_> = self.samples.array_windows().map(carried).collect();
        shares.sort_by(f64::total_cmp);
        let Some(usual) = shares.get(shares.len() / 2) else { return 0.0 };
        let (mut sent, mut received) = (0.0, 0.0);
        for pair @ [sample, _] in self.samples.array_windows() {
            let expected = f64::from(sample.sent);
            let beyond_usual = (usual - carried(pair)) * expected;
            let chance = 2.5 + 2.0 * (expected * (1.0 - usual).max(0.0)).sqrt() + 0.05 * expected;
            if beyond_usual < chance {
                (sent, received) = (sent + expected, received + f64::from(sample.received));
            }
        }
        if sent > 0.0 { (1.0 - received / sent).max(0.0) } else { 0.0 }
    }

    /// The share of what was sent that the bottleneck carried, on a line that loses `own_loss` anyway.
    pub fn carried(&self, own_loss: f64) -> f64 {
        let kept = ((1.0 - self.loss()) / (1.0 - own_loss)).min(1.0);
        (kept * (1.0 - self.growth())).clamp(0.01, 1.0)
    }
}

fn growth(first: &Sample, last: &Sample) -> f64 {
    // Two samples' quickest packets may be neighbours.
    let elapsed = (last.at - first.at).max((last.began - first.began) / 2);
    ((last.lateness - first.lateness) / elapsed.as_secs_f64().max(1e-3)).clamp(-1.0, 1.0)
}
