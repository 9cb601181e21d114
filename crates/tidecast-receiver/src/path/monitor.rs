//! Turns channel packets into samples of delay and loss.
//!
//! A packet's number says when it was due, so its lateness is the path's fixed delay, the offset
//! between two clocks, and the time that it spent in queues. Only the last of those varies quickly.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::window::{Sample, Window};
use crate::tuning::{BASE_MEMORY, CLOCK_DRIFT, SAMPLE, SILENCE};

/// Seconds of delay that are more than another path adds, and less than a jump of the clock.
const SHIFT: Range<f64> = 0.04..4.0;

/// A channel packet, as rate control sees it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    pub at: Time,
    /// Seconds from when it was due by the fleet's clock to when it came by the console's.
    pub lateness: f64,
    /// How far it moved its layer's number on: 1 with no loss, and 0 if it came out of order.
    pub advance: u64,
}

#[derive(Default)]
pub(crate) struct Monitor {
    /// Oldest first, for as long as [`BASE_MEMORY`].
    samples: VecDeque<Sample>,
    open: Option<Sample>,
    /// The lateness of a packet that meets no queue.
    base: Option<f64>,
    last_arrival: Time,
    /// Seconds of queue that the latest packet met.
    pub last_queue: f64,
}

impl Monitor {
    pub fn note(&mut self, Arrival { at, lateness, advance }: Arrival) {
        // After a pause another sender may have taken over, by a slightly longer path, or the
        // fleet's clock may have jumped. Anything in between is a queue, if the pause was no longer
        // than that explains.
        let (queue, pause) = (lateness - self.base.unwrap_or(lateness), at - self.last_arrival);
        let is_shift = queue > SHIFT.end || (queue < SHIFT.start && self.is_dense());
        if (pause > SILENCE / 2 && is_shift) || pause.as_secs_f64() > 2.0 * queue.abs() + SHIFT.end
        {
            self.forget();
        }
        self.last_queue = queue;
        self.last_arrival = self.last_arrival.max(at);
        let is_full = |open: &mut Sample| {
            let age = at - open.began;
            age >= SAMPLE.0 && (open.received >= SAMPLE.1 || age >= SILENCE)
        };
        // The packets that were lost before this one count with the time in which they were missed.
        let lost = u32::try_from(advance.saturating_sub(1)).unwrap_or(u32::MAX);
        self.open.iter_mut().for_each(|open| open.sent = open.sent.saturating_add(lost));
        if let Some(sample) = self.open.take_if(is_full) {
            self.close(sample);
        }
        let open =
            self.open.get_or_insert(Sample { began: at, at, lateness, sent: 0, received: 0 });
        if lateness < open.lateness {
            (open.at, open.lateness) = (at, lateness);
        }
        open.sent = open.sent.saturating_add(u32::from(advance > 0));
        open.received += 1;
    }

    /// Starts afresh, as the packets now come from another sender or by another path.
    pub fn forget(&mut self) {
        *self = Self::default();
    }

    /// Takes so many seconds of what seemed a queue for the path's own delay.
    pub fn raise_base(&mut self, seconds: f64) {
        self.base = self.base.map(|base| base + seconds);
    }

    /// The samples that began at `time` or later.
    pub fn since(&mut self, time: Time) -> Window<'_> {
        Window::new(self.samples.make_contiguous(), self.base.unwrap_or_default()).since(time)
    }

    /// Seconds of queue in the latest sample.
    pub fn queue(&self) -> f64 {
        self.samples.back().zip(self.base).map_or(0.0, |(last, base)| last.lateness - base)
    }

    /// Whether packets have been coming so often that a pause in them means something.
    fn is_dense(&self) -> bool {
        let mut latest = self.samples.iter().rev();
        latest.next().zip(latest.next()).is_some_and(|(b, a)| b.began - a.began < SILENCE / 2)
    }

    fn close(&mut self, sample: Sample) {
        let elapsed = self.samples.back().map_or(Duration::ZERO, |last| sample.began - last.began);
        let drifted = self.base.map(|base| base + CLOCK_DRIFT * elapsed.as_secs_f64());
        self.base = Some(drifted.map_or(sample.lateness, |base| base.min(sample.lateness)));
        while self.samples.front().is_some_and(|first| sample.began - first.began > BASE_MEMORY) {
            self.samples.pop_front();
        }
        self.samples.push_back(sample);
    }
}
