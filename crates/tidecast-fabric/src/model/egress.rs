//! The port by which an edge or a relay sends: a wire of fixed rate behind the default queue.

use super::queue::Queue;
use super::{Calendar, Moment, Nanos, ip_bytes, nanos};
use crate::Series;
use crate::topology::DEFAULT_BUFFER;

#[derive(Debug)]
pub(crate) struct Egress {
    queue: Option<Queue>,
    calendar: Calendar,
    /// The unicast bytes that left by it.
    pub unicast: Series,
}

impl Egress {
    /// With no rate, it holds nothing up.
    pub fn new(rate_bps: Option<u64>, calendar: Calendar) -> Self {
        let queue = rate_bps.map(|rate_bps| {
            let mut queue = Queue::default();
            queue.resize(rate_bps as f64, nanos(DEFAULT_BUFFER));
            queue
        });
        Self { queue, calendar, unicast: Series::default() }
    }

    /// When the packet has left, or `None` if the queue is full.
    pub fn send(&mut self, at: Nanos, payload: usize, multicast: bool) -> Option<Moment> {
        let (moment, bytes) = (Moment::on_time(at), ip_bytes(payload));
        let left = self.queue.as_mut().map_or(Some(moment), |queue| queue.offer(moment, bytes))?;
        if !multicast {
            self.unicast.add(self.calendar.second(left.at), bytes);
        }
        Some(left)
    }
}
