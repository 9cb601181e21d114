//! The part of a console's loss and queue that a shared link causes.
//!
//! A link carries a layer while any console below it holds that, so one console can't relieve it.
//! The edges do, by closing layers. A console steers by what is left once the link's part is taken out.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::crowding::LinkAdvice;
use tidecast_wire::time::Time;

use crate::tuning::{FULL, LONG_QUEUE, LOSS, QUEUE};

/// No word of an edge's excuses congestion for longer, nor from longer ago.
const LONGEST: Duration = Duration::from_secs(16);
/// A link's loss and queue move about what was last found, so this many times that is put down to it.
const SLACK: f64 = 1.25;

/// What the edge has last said. It comes about a second after the trouble began, and expires in seconds.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct LinkPart {
    /// The arrivals that it explains. That begins before the word came.
    pub during: Range<Time>,
    /// The share of packets that the links drop.
    pub loss: f64,
    /// Seconds that packets wait in them.
    pub queue: f64,
}

impl LinkPart {
    pub fn new(now: Time, advice: &LinkAdvice) -> Self {
        let span = |millis: u16| Duration::from_millis(millis.into()).min(LONGEST);
        let (loss, queue) = (f64::from(advice.lost) / 1e3, f64::from(advice.queue_ms) / 1e3);
        // A link that drops packets has a full queue, which witnesses can't see if it was full before they came.
        let is_unseen = loss > LOSS / 2.0 && queue < QUEUE.0;
        Self {
            during: now - span(advice.age_ms)..now + span(advice.full_ms),
            loss: loss.min(1.0),
            queue: if is_unseen { LONG_QUEUE.as_secs_f64() } else { queue },
        }
    }

    /// The loss and the queue that it explains in a packet which came at this time.
    pub fn at(&self, time: Time) -> (f64, f64) {
        match self.during.contains(&time) {
            true => ((SLACK * self.loss).min(FULL), SLACK * self.queue),
            false => (0.0, 0.0),
        }
    }

    /// Whether it explains more than the word `before` it did.
    pub fn exceeds(&self, now: Time, before: &Self) -> bool {
        let (loss, queue) = before.at(now);
        self.during.contains(&now) && (self.loss > loss + LOSS / 4.0 || self.queue > queue)
    }
}
