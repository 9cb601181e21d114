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
    /// How long its sender paused before the next sample began.
    pub paused: Duration,
    /// The seconds of queue and the share of loss that the edges put down to shared links.
    pub link_queue: f64,
    pub link_loss: f64,
}

impl Sample {
    pub fn new(at: Time, lateness: f64) -> Self {
        let (sent, received, paused, link_queue, link_loss) = Default::default();
        Self { began: at, at, lateness, sent, received, paused, link_queue, link_loss }
    }

    /// Seconds of queue past the links' own, where `base` is the lateness of a packet that meets none.
    pub fn queue(&self, base: f64) -> f64 {
        own_queue(self.lateness - base, self.link_queue)
    }

    /// The packets that would have come if links had lost none.
    fn passed(&self) -> f64 {
        f64::from(self.received) / (1.0 - self.link_loss)
    }

    /// The seconds in which its packets were sent.
    fn seconds(&self, next: &Self) -> f64 {
        (next.began - self.began).saturating_sub(self.paused).as_secs_f64().max(1e-6)
    }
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

    /// The lateness of a packet that meets no queue.
    pub fn base(&self) -> f64 {
        self.base
    }

    pub fn len(&self) -> usize {
        self.samples.len()
    }

    /// The samples that began at `time` or later.
    pub fn since(&self, time: Time) -> Self {
        let first = self.samples.partition_point(|sample| sample.began < time);
        Self::new(&self.samples[first..], self.base)
    }

    /// The samples that began before `time`.
    pub fn before(&self, time: Time) -> Self {
        Self::new(&self.samples[..self.len() - self.since(time).len()], self.base)
    }

    /// Its two halves, which share a sample.
    pub fn halves(&self) -> [Self; 2] {
        let middle = self.len() / 2;
        let first = &self.samples[..self.len().min(middle + 1)];
        [first, &self.samples[middle..]].map(|half| Self::new(half, self.base))
    }

    /// The time from its first sample to its last, if it has two.
    pub fn length(&self) -> Option<Duration> {
        let [first, .., last] = self.samples else { return None };
        Some(last.began - first.began)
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

    /// Seconds of queue at its start.
    pub fn first_queue(&self) -> f64 {
        self.samples.first().map_or(0.0, |first| first.queue(self.base))
    }

    /// Seconds of queue at its end.
    pub fn queue(&self) -> f64 {
        self.samples.last().map_or(0.0, |last| last.queue(self.base))
    }

    /// The median of its samples' lateness. Unlike a queue, that holds when the base falls.
    pub fn usual_lateness(&self) -> f64 {
        let queues = self.samples.iter().map(|sample| sample.queue(self.base));
        self.base + median(queues).unwrap_or_default()
    }

    /// The share of its samples with a queue of over `seconds`.
    pub fn queued(&self, seconds: f64) -> f64 {
        let queued = self.samples.iter().filter(|sample| sample.queue(self.base) > seconds);
        queued.count() as f64 / self.len().max(1) as f64
    }

    /// Whether a link's part has been taken out of any of its samples, which may have hidden a queue of the line's.
    pub fn is_veiled(&self) -> bool {
        self.samples.iter().any(|sample| sample.link_queue > 0.0 || sample.link_loss > 0.0)
    }

    /// The share of packets that has been put down to links.
    pub fn link_loss(&self) -> f64 {
        self.samples.iter().map(|sample| sample.link_loss).sum::<f64>() / self.len().max(1) as f64
    }

    /// Seconds of queue at its shortest and at its longest.
    pub fn queue_range(&self) -> (f64, f64) {
        let queues = self.samples.iter().map(|sample| sample.queue(self.base));
        queues.fold((f64::MAX, 0.0), |(least, most), queue| (least.min(queue), most.max(queue)))
    }

    /// Whether its queue stayed near its longest.
    pub fn is_pinned(&self) -> bool {
        let (least, most) = self.queue_range();
        least > 0.8 * most
    }

    /// Seconds that the queue grew by in each second, by least squares.
    pub fn growth(&self) -> f64 {
        let [first, .., _] = self.samples else { return 0.0 };
        let count = self.len() as f64;
        let point = |it: &Sample| ((it.at - first.began).as_secs_f64(), it.queue(self.base));
        let points = || self.samples.iter().map(point);
        let middle = points().map(|(x, _)| x).sum::<f64>() / count;
        let spread: f64 = points().map(|(x, _)| (x - middle).powi(2)).sum();
        (points().map(|(x, y)| (x - middle) * y).sum::<f64>() / spread.max(1e-6)).clamp(-1.0, 1.0)
    }

    /// The least and the most [growth](Self::growth) in any of its parts of about this length.
    pub fn growth_range(&self, span: Duration) -> (f64, f64) {
        let parts = self.length().unwrap_or_default().div_duration_f64(span).max(1.0);
        let parts = self.samples.chunks_exact(((self.len() as f64 / parts) as usize).max(3));
        let growths = parts.map(|samples| Self::new(samples, self.base).growth());
        growths.fold((0.0, 0.0), |(least, most), it| (it.min(least), it.max(most)))
    }

    pub fn packets(&self) -> f64 {
        self.samples.iter().map(|sample| f64::from(sample.sent)).sum()
    }

    /// The share of packets that were lost.
    pub fn loss(&self) -> f64 {
        let (_, sent, received) = self.totals();
        if sent > 0.0 { (1.0 - received / sent).max(0.0) } else { 0.0 }
    }

    /// The share of packets that were lost, with the spells that [`Self::loss`] leaves out.
    pub fn whole_loss(&self) -> f64 {
        let received: f64 = self.samples.iter().map(Sample::passed).sum();
        (self.packets() - received).max(0.0) / self.packets().max(1.0)
    }

    /// Packets that came in each second. While the bottleneck is busy, that is what it has to give.
    pub fn throughput(&self) -> f64 {
        let (seconds, _, received) = self.totals();
        received / seconds.max(1e-3)
    }

    /// The most seconds' worth that it brought beyond a steady `throughput`, up to its end. That is
    /// what a token bucket held.
    pub fn burst(&self, throughput: f64) -> f64 {
        let beyond = |[sample, next]: &[Sample; 2]| {
            f64::from(sample.received) / throughput - (next.began - sample.began).as_secs_f64()
        };
        self.samples.array_windows().map(beyond).fold(0.0, |sum, beyond| (sum + beyond).max(0.0))
    }

    /// Seconds, packets sent and packets received. It leaves out samples that brought far less than
    /// the rest, as when Wi-Fi drops out for a moment, since a busy bottleneck delivers evenly.
    fn totals(&self) -> (f64, f64, f64) {
        let totals = |[sample, next]: &[Sample; 2]| {
            (sample.seconds(next), sample.sent.into(), sample.passed())
        };
        let all = || self.samples.array_windows().map(totals);
        let rates = all().map(|(seconds, _, received): (f64, f64, f64)| received / seconds);
        let usual = median(rates).unwrap_or_default();
        let is_usual =
            |(seconds, _, received): &(f64, f64, f64)| *received > 0.85 * usual * seconds - 2.5;
        all().filter(is_usual).fold((0.0, 0.0, 0.0), |a, b| (a.0 + b.0, a.1 + b.1, a.2 + b.2))
    }
}

/// What is left of a `queue` without the links' part.
pub(super) fn own_queue(queue: f64, link_queue: f64) -> f64 {
    queue - link_queue.min(queue.max(0.0))
}

fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}
