//! The part of a console's loss and queue that a shared link causes.
//!
//! A link carries a layer while any console below it holds that, so one console can't relieve it.
//! The edges do, by closing layers. A console steers by what is left once the link's part is taken out.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::crowding::LinkAdvice;
use tidecast_wire::time::Time;

/// No word of an edge's excuses congestion for longer, nor from longer ago.
const LONGEST: Duration = Duration::from_secs(16);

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
        Self {
            during: now - span(advice.age_ms)..now + span(advice.full_ms),
            loss: (f64::from(advice.lost) / 1e3).min(1.0),
            queue: f64::from(advice.queue_ms) / 1e3,
        }
    }
}
