//! Turns channel packets into samples of delay and loss.
//!
//! A packet's number says when it was due, so its lateness is the path's fixed delay, the offset
//! between two clocks, and the time that it spent in queues. Only the last of those varies quickly.
//!
//! The part of the queue and the loss that the edges put down to shared links is left out.

#[cfg(feature = "summaries")]
mod summary;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::time::Time;

use super::backlog::Backlog;
use super::window::{Sample, Window, own_queue};
use crate::link_part::LinkPart;
use crate::tuning::{BASE_MEMORY, CLOCK_DRIFT, FULL, PACKETS, QUEUE, SAMPLE, SILENCE, TRAIN};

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
    samples: Vec<Sample>,
    open: Option<Sample>,
    /// The lateness of a packet that meets no queue.
    base: Option<f64>,
    last_arrival: Time,
    /// When the latest [`PACKETS`] came.
    arrivals: VecDeque<Time>,
    /// Seconds of queue that the latest packet met.
    pub last_queue: f64,
    /// The packets that were lost for each of the last few dozen that came.
    pub last_loss: f64,
    backlog: Option<Backlog>,
    links: LinkPart,
    #[cfg(feature = "summaries")]
    told_train_speed: Option<f64>,
}

impl Monitor {
    pub fn note(&mut self, Arrival { at, lateness, advance }: Arrival) {
        self.note_delay(at, lateness);
        // So many packets would have been sent for this one, had the links lost none.
        let due = advance as f64 * (1.0 - self.links.at(at).0);
        self.last_loss += (due.min(8.0) - 1.0 - self.last_loss) / 32.0;
        if self.last_queue > QUEUE.0 {
            self.backlog.get_or_insert(Backlog::new(at)).add(at, self.last_queue, due);
        } else {
            self.backlog = None;
        }
        self.arrivals.push_back(at);
        if self.arrivals.len() > PACKETS as usize {
            self.arrivals.pop_front();
        }
        self.last_arrival = self.last_arrival.max(at);
        // The packets that were lost before this one count with the time in which they were missed.
        let lost = u32::try_from(advance.saturating_sub(1)).unwrap_or(u32::MAX);
        self.open.iter_mut().for_each(|open| open.sent = open.sent.saturating_add(lost));
        if let Some(sample) = self.open.take_if(|open| is_full(open, at)) {
            self.close(sample);
            self.expire();
        }
        let open = self.open.get_or_insert(Sample::new(at, lateness));
        if lateness < open.lateness {
            (open.at, open.lateness) = (at, lateness);
        }
        open.sent = open.sent.saturating_add(u32::from(advance > 0));
        open.received += 1;
    }

    /// Leaves out a time in which nothing was sent.
    pub fn note_pause(&mut self, pause: Range<Time>) {
        let mut samples = self.samples.iter_mut().chain(&mut self.open);
        if let Some(sample) = samples.rfind(|sample| sample.began <= pause.start) {
            sample.paused += pause.end - pause.start;
        }
        (self.last_arrival, self.backlog) = (self.last_arrival.max(pause.end), None);
    }

    /// Starts afresh, as the packets now come from another sender or by another path.
    pub fn forget(&mut self) {
        *self = Self { links: std::mem::take(&mut self.links), ..Self::default() };
    }

    /// Takes the links' `part` out of the samples that it explains, and out of those to come.
    pub fn leave_out(&mut self, part: LinkPart) {
        self.samples.iter_mut().for_each(|sample| mark(sample, &part));
        self.backlog
            .take_if(|it| part.during.contains(&self.last_arrival) && it.queue() < part.queue);
        self.links = part;
    }

    /// Takes so many seconds of what seemed a queue for the path's own delay.
    pub fn raise_base(&mut self, seconds: f64) {
        self.base = self.base.map(|base| base + seconds);
    }

    /// The queue that the latest packets have all met, if they have.
    pub fn backlog(&self) -> Option<&Backlog> {
        self.backlog.as_ref()
    }

    pub fn forget_backlog_before(&mut self, time: Time) {
        self.backlog.take_if(|backlog| backlog.began() < time);
    }

    pub fn last_arrival(&self) -> Time {
        self.last_arrival
    }

    /// The samples that began at `time` or later.
    pub fn since(&self, time: Time) -> Window<'_> {
        Window::new(&self.samples, self.base.unwrap_or_default()).since(time)
    }

    /// The packets a second that a busy bottleneck carries for all its flows, if that shows. Packets that
    /// stood together in its queue come just so fast, and so many short trains have one speed.
    pub fn train_speed(&self) -> Option<f64> {
        #[cfg(feature = "summaries")]
        if self.arrivals.is_empty() {
            return self.told_train_speed;
        }
        let elapsed = *self.arrivals.back()? - *self.arrivals.front()?;
        let gaps = 1 + (TRAIN * PACKETS).div_duration_f64(elapsed.max(TRAIN)) as usize;
        let trains = self.arrivals.iter().zip(self.arrivals.iter().skip(gaps));
        let mut seconds =
            Vec::from_iter(trains.map(|(first, last)| (*last - *first).as_secs_f64()));
        seconds.sort_by(f64::total_cmp);
        let spread = |alike: &[f64]| alike[alike.len() - 1] / alike[0].max(f64::MIN_POSITIVE);
        // The slower half of them had other packets in between, or a pause of the sender's.
        let quarters = seconds[..seconds.len() / 2].windows(seconds.len() / 4 + 1);
        let alike = quarters.min_by(|a, b| spread(a).total_cmp(&spread(b)))?;
        (spread(alike) * FULL * FULL < 1.0).then(|| gaps as f64 / alike[alike.len() / 2])
    }

    /// Seconds of queue in the latest sample.
    pub fn queue(&self) -> f64 {
        self.samples.last().zip(self.base).map_or(0.0, |(last, base)| last.queue(base))
    }

    fn note_delay(&mut self, at: Time, lateness: f64) {
        // After a pause another sender may have taken over, by a slightly longer path, or the
        // fleet's clock may have jumped. Anything in between is a queue, if the pause was no longer
        // than that explains.
        let (queue, pause) = (lateness - self.base.unwrap_or(lateness), at - self.last_arrival);
        let is_shift = queue > SHIFT.end || (queue < SHIFT.start && self.is_dense());
        if (pause > SILENCE / 2 && is_shift) || pause.as_secs_f64() > 2.0 * queue.abs() + SHIFT.end
        {
            self.forget();
        }
        self.last_queue = own_queue(queue, self.links.at(at).1);
    }

    /// Whether packets have been coming so often that a pause in them means something.
    fn is_dense(&self) -> bool {
        let mut latest = self.samples.iter().rev();
        latest.next().zip(latest.next()).is_some_and(|(b, a)| b.began - a.began < SILENCE / 2)
    }

    fn close(&mut self, mut sample: Sample) {
        mark(&mut sample, &self.links);
        let elapsed = self.samples.last().map_or(Duration::ZERO, |last| sample.began - last.began);
        let drifted = self.base.map(|base| base + CLOCK_DRIFT * elapsed.as_secs_f64());
        self.base = Some(drifted.map_or(sample.lateness, |base| base.min(sample.lateness)));
        self.samples.push(sample);
    }

    fn expire(&mut self) {
        let Some(&Sample { began, .. }) = self.samples.last() else { return };
        self.samples.drain(..self.samples.partition_point(|kept| began - kept.began > BASE_MEMORY));
    }
}

fn mark(sample: &mut Sample, part: &LinkPart) {
    let (loss, queue) = part.at(sample.at);
    (sample.link_loss, sample.link_queue) =
        (sample.link_loss.max(loss), sample.link_queue.max(queue));
}

fn is_full(open: &Sample, now: Time) -> bool {
    let age = (now - open.began).saturating_sub(open.paused);
    age >= SAMPLE.0 && (open.received >= SAMPLE.1 || age >= SILENCE)
}
