//! The queue in which unicast waits for a link, or for the edge's port.
//!
//! A turn is booked as a place in bits, not as a time. A change of rate therefore applies at once
//! to all who wait, and consoles on different threads take equal turns.

use std::time::Duration;

use tidecast_wire::time::Time;

use crate::base::tuning::{PROMPT_SHARE, QUANTUM, RECHECK};

/// How soon some unicast is needed. Keys and refusals are in neither class, and never wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// Hash lists and small fetches.
    Prompt,
    Bulk,
}

/// How many bits of its class were booked before a turn.
#[derive(Clone, Copy, Default)]
pub(crate) struct Ticket(f64);

#[derive(Default)]
pub(super) struct UnicastQueue {
    rate_bps: f64,
    advanced: Time,
    /// One for each class.
    lanes: [Lane; 2],
    /// The bits that had gone when their rate was last taken.
    counted: f64,
}

#[derive(Default)]
struct Lane {
    booked: f64,
    /// The bits that there has been room for. In a lull, this runs a little ahead of `booked`.
    passed: f64,
}

impl UnicastQueue {
    pub fn rate_bps(&self) -> u64 {
        self.rate_bps as u64
    }

    pub fn set_rate(&mut self, now: Time, rate_bps: u64) {
        self.advance(now);
        self.rate_bps = rate_bps as f64;
    }

    pub fn book(&mut self, now: Time, class: Class, bits: u64) -> Ticket {
        self.advance(now);
        let lane = &mut self.lanes[class as usize];
        let ticket = Ticket(lane.booked);
        lane.booked += bits as f64;
        ticket
    }

    /// `now` if a turn has come, and otherwise when to ask again.
    pub fn turn(&mut self, now: Time, class: Class, ticket: Ticket) -> Time {
        self.advance(now);
        let ahead = ticket.0 - self.lanes[class as usize].passed;
        if ahead <= 0.0 {
            return now;
        }
        let seconds = (ahead / self.rate_bps).min(RECHECK.end().as_secs_f64());
        now + Duration::from_secs_f64(seconds).max(*RECHECK.start())
    }

    /// The rate of the turns that have come since the last call, which was `elapsed` ago.
    pub fn take_rate_bps(&mut self, now: Time, elapsed: Duration) -> u64 {
        self.advance(now);
        let gone = self.lanes.iter().map(|lane| lane.booked.min(lane.passed)).sum();
        ((gone - std::mem::replace(&mut self.counted, gone)) / elapsed.as_secs_f64()) as u64
    }

    fn advance(&mut self, now: Time) {
        let room = self.rate_bps * (now - self.advanced).as_secs_f64();
        self.advanced = self.advanced.max(now);
        let saved = self.rate_bps * QUANTUM.as_secs_f64();
        let [prompt, bulk] = self.lanes.each_ref().map(|lane| lane.booked + saved - lane.passed);
        let for_prompt = prompt.min(room - bulk.clamp(0.0, room * (1.0 - PROMPT_SHARE)));
        self.lanes[0].passed += for_prompt;
        self.lanes[1].passed += bulk.min(room - for_prompt.max(0.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time(Duration::from_millis(millis))
    }

    /// The millisecond at which a turn comes, if it is asked for whenever the queue says.
    fn comes(queue: &mut UnicastQueue, mut now: Time, class: Class, ticket: Ticket) -> u128 {
        while let later = queue.turn(now, class, ticket)
            && later > now
        {
            now = later;
        }
        now.0.as_millis()
    }

    fn queue_with_ten_seconds_of(class: Class) -> UnicastQueue {
        let mut queue = UnicastQueue::default();
        queue.set_rate(at(0), 1000);
        queue.book(at(0), class, 10_000);
        queue
    }

    #[test]
    fn a_small_fetch_passes_bulk_which_then_waits_that_much_longer() {
        let mut queue = queue_with_ten_seconds_of(Class::Bulk);
        let bulk = queue.book(at(0), Class::Bulk, 1);
        let small = queue.book(at(0), Class::Prompt, 500);
        assert_eq!(comes(&mut queue, at(0), Class::Prompt, small), 0);
        assert!((10_500..10_520).contains(&comes(&mut queue, at(0), Class::Bulk, bulk)));
    }

    #[test]
    fn small_fetches_never_stop_bulk() {
        let mut queue = queue_with_ten_seconds_of(Class::Prompt);
        queue.book(at(0), Class::Bulk, 500);
        let bulk = queue.book(at(0), Class::Bulk, 1);
        assert!((1990..2010).contains(&comes(&mut queue, at(0), Class::Bulk, bulk)));
    }

    #[test]
    fn those_who_wait_gain_at_once_from_a_higher_rate() {
        let mut queue = queue_with_ten_seconds_of(Class::Bulk);
        let ticket = queue.book(at(0), Class::Bulk, 1);
        queue.set_rate(at(1000), 90_000);
        assert!((1100..1120).contains(&comes(&mut queue, at(1000), Class::Bulk, ticket)));
    }
}
