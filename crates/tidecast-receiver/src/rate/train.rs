//! Reads a line's rate from one train: packets that an edge sent faster than the line may carry.
//!
//! A token bucket lets the head of a train through at the wire's speed. Only what follows is spread
//! out to the line's rate, by a queue or by a policer's drops, so only the tail is measured.

/// A packet of a train that arrived. Times are in seconds, each by its own end's clock.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stamp {
    pub index: u32,
    pub sent: f64,
    pub arrived: f64,
    /// What the connection's own packets have taken of the line since the train was asked for, in packets.
    pub others: f64,
}

/// What a train showed.
#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    /// The rate at which its tail came out, in packets a second.
    pub rate: f64,
    /// How far off `rate` may be, as a share.
    pub error: f64,
    /// Whether the line dropped the excess without queueing it first.
    pub policed: bool,
}

/// A tail that comes out at under this share of the rate that was asked for has met a bottleneck.
const SLOWED: f64 = 0.85;
/// With no queue to show for it, it must be thinned to under this share, which random loss is not.
const THINNED: f64 = 0.55;
/// Packets that arrive fewer seconds apart than this came in one batch.
const SAME_BATCH: f64 = 5e-7;
/// Less delay than these packets and seconds shows no queue.
const LEAST_QUEUE: (f64, f64) = (2.5, 1e-3);

/// The reading of a train that was asked for at `asked_rate`, unless it met no bottleneck.
pub(super) fn read(stamps: &[Stamp], asked_rate: f64) -> Option<Reading> {
    let (first, last) = (stamps.first()?, stamps.last()?);
    let delay = |stamp: &Stamp| stamp.arrived - stamp.sent;
    let least = stamps.iter().map(delay).fold(f64::MAX, f64::min);
    let waited = stamps.iter().map(delay).fold(least, f64::max) - least;
    // The bucket is surely empty a third of the way through, in time and in the queue's growth.
    let from = first.arrived + (last.arrived - first.arrived) / 3.0;
    let grown = stamps
        .iter()
        .position(|stamp| delay(stamp) - least >= waited / 3.0)
        .filter(|_| waited > LEAST_QUEUE.1);
    let start = stamps.partition_point(|stamp| stamp.arrived < from).max(grown.unwrap_or(0));
    let tail = &stamps[start.min(stamps.len().saturating_sub(3))..];
    let (mut rate, mut error) = fit([tail].into_iter())?;
    // A batch delays some of the last packets, and a queue delays them all.
    let last_ones = &stamps[stamps.len() - (tail.len() / 3).max(1)..];
    let waited = last_ones.iter().map(delay).fold(f64::MAX, f64::min) - least;

    let kept = tail.len() as f64 / f64::from(last.index - tail[0].index + 1);
    let queued = waited > LEAST_QUEUE.1.max(LEAST_QUEUE.0 / rate);
    if queued {
        // A packet that the queue drops leaves no gap in time, and one that is lost beyond it does.
        // Unbroken runs are right either way, though less exact.
        error += (1.0 - kept).min(0.05);
        let runs = fit(tail.chunk_by(|a, b| a.index + 1 == b.index));
        let is_better = |&(runs_rate, runs_error): &(f64, f64)| {
            let least = runs_rate * (1.0 - runs_error);
            runs_error < error || (runs_rate > rate * 1.25 && (rate..rate / kept).contains(&least))
        };
        (rate, error) = runs.filter(is_better).unwrap_or((rate, error));
    } else if kept < THINNED {
        // A policer passes a packet as it comes, so the sender's clock says when, with no batches.
        let sent: Vec<_> =
            tail.iter().map(|&stamp| Stamp { arrived: stamp.sent, ..stamp }).collect();
        (rate, error) =
            fit([&sent[..]].into_iter()).filter(|sent| sent.1 < error).unwrap_or((rate, error));
    }
    // Packets that keep step with batches show no scatter, yet the tail may be a batch too short.
    if stamps.windows(2).any(|pair| pair[1].arrived - pair[0].arrived < SAME_BATCH) && queued {
        error = error.max(0.33 / (tail.len() - 1) as f64);
    }
    let is_held_back = rate < SLOWED * asked_rate && (queued || kept < THINNED);
    is_held_back.then_some(Reading { rate, error, policed: !queued })
}

/// How far apart neighbours arrived that were sent together.
pub(super) fn spacings(stamps: &[Stamp]) -> impl Iterator<Item = f64> {
    let together =
        |pair: &&[Stamp]| pair[0].index + 1 == pair[1].index && pair[0].sent == pair[1].sent;
    stamps.windows(2).filter(together).map(|pair| pair[1].arrived - pair[0].arrived)
}

/// One slope for all runs, by least squares: packets a second, and its relative error.
fn fit<'a>(runs: impl Iterator<Item = &'a [Stamp]>) -> Option<(f64, f64)> {
    let (mut xx, mut xy, mut yy, mut gaps) = (0.0, 0.0, 0.0, 0.0);
    for run in runs {
        let count = run.len() as f64;
        let time = |stamp: &Stamp| stamp.arrived - run[0].arrived;
        let mean = run.iter().map(time).sum::<f64>() / count;
        let middle =
            (count - 1.0) / 2.0 + run.iter().map(|stamp| stamp.others).sum::<f64>() / count;
        for (place, stamp) in run.iter().enumerate() {
            let (x, y) = (place as f64 + stamp.others - middle, time(stamp) - mean);
            (xx, xy, yy) = (xx + x * x, xy + x * y, yy + y * y);
        }
        gaps += count - 1.0;
    }
    if gaps < 2.0 || xy <= 0.0 {
        return None;
    }
    let spacing = xy / xx;
    // The scatter in packets. Those of one batch err together, so they count as one.
    let scatter = ((yy - spacing * xy).max(0.0) / (gaps - 1.0)).sqrt() / spacing;
    let batch = (scatter * 12_f64.sqrt()).max(1.0);
    Some((spacing.recip(), scatter * (batch / xx).sqrt()))
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// A token bucket with a queue behind it. Sizes are in packets.
    #[derive(Clone, Copy)]
    pub struct Line {
        pub rate: f64,
        pub bucket: f64,
        pub queue: f64,
        pub batch: f64,
        /// When the bucket would be full again.
        pub full_at: f64,
    }

    impl Line {
        /// When a packet that is offered at `at` arrives, unless it is dropped.
        pub fn carry(&mut self, at: f64) -> Option<f64> {
            let leaves = at.max(self.full_at - self.bucket / self.rate);
            if (leaves - at) * self.rate > self.queue {
                return None;
            }
            self.full_at = self.full_at.max(at) + self.rate.recip();
            Some((leaves / self.batch).ceil() * self.batch)
        }
    }

    pub const WIRE: Line =
        Line { rate: 4000.0, bucket: 0.0, queue: 200.0, batch: 1e-6, full_at: 0.0 };

    fn reading(
        mut line: Line,
        packets: u32,
        rate: f64,
        lost: impl Fn(u32) -> bool,
    ) -> Option<Reading> {
        let stamp = |index: u32| {
            let sent = f64::from(index) / rate;
            line.carry(sent).filter(|_| !lost(index)).map(|arrived| Stamp {
                index,
                sent,
                arrived,
                others: 0.0,
            })
        };
        read(&(0..packets).filter_map(stamp).collect::<Vec<_>>(), rate)
    }

    fn assert_near(reading: Option<Reading>, within: f64) -> Reading {
        let reading = reading.unwrap();
        let off = (reading.rate / WIRE.rate - 1.0).abs();
        assert!(off < within && off < 3.0 * reading.error + 0.002, "{reading:?}");
        reading
    }

    #[test]
    fn a_train_that_fits_in_the_bucket_shows_nothing() {
        assert!(reading(Line { bucket: 80.0, ..WIRE }, 64, 64e3, |_| false).is_none());
    }

    #[test]
    fn the_tail_gives_the_rate_behind_a_bucket() {
        let found =
            assert_near(reading(Line { bucket: 80.0, ..WIRE }, 128, 64e3, |_| false), 0.002);
        assert!(!found.policed);
    }

    #[test]
    fn loss_beyond_the_queue_does_not_lower_the_rate() {
        assert_near(
            reading(WIRE, 64, 64e3, |index| index % 7 == 0 || (40..48).contains(&index)),
            0.002,
        );
    }

    #[test]
    fn batching_widens_the_error() {
        let found = assert_near(reading(Line { batch: 0.004, ..WIRE }, 190, 64e3, |_| false), 0.03);
        assert!(found.error > 0.01, "{found:?}");
    }

    #[test]
    fn a_short_tail_that_falls_in_step_with_batches_is_not_trusted() {
        let line = Line { rate: 1200.0, bucket: 12.0, batch: 0.001, ..WIRE };
        assert!(reading(line, 18, 9e3, |_| false).unwrap().error > 0.08);
    }

    #[test]
    fn a_policer_is_told_from_a_queue() {
        let policer = Line { bucket: 20.0, queue: 0.0, ..WIRE };
        assert!(assert_near(reading(policer, 512, 9e3, |_| false), 0.005).policed);
    }
}
