//! Measures the delivery rate, and counts round trips.
//!
//! A round ends when a packet that was sent during it is acknowledged. So the acknowledgements of
//! one round are for what was sent in the round before.

use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

use tidecast_wire::time::Time;

/// Acknowledgements that are remembered in each round trip.
const MARKS_PER_ROUND: u32 = 8;
const MAX_MARKS: usize = 32;
/// A rate is measured over this long at least. Over one very short round trip, a home's token bucket
/// passes a burst at the speed of its wire, whatever the line's rate.
const SHORTEST_SAMPLE: Duration = Duration::from_millis(4);

/// What one acknowledgement showed.
pub(super) struct Ack {
    /// The round trip of its newest packet, with any time that the peer sat on it.
    pub rtt: Duration,
    pub bytes: u64,
    /// Bytes a second that were delivered while that packet was on its way.
    pub rate: f64,
    /// The round so far.
    pub round: Round,
    pub ends_round: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Round {
    pub delivered: u64,
    pub lost: u64,
    /// Whether the sender had run out of data, so that the path could have delivered more.
    pub app_limited: bool,
}

impl Round {
    /// The bytes whose fate the round showed. There is at least one.
    pub fn sent(&self) -> f64 {
        (self.delivered + self.lost) as f64
    }
}

#[derive(Clone)]
pub(super) struct Rounds {
    began: Time,
    round: Round,
    /// Whether the sender has run out of data in this round, which marks the next.
    ran_out: bool,
    /// When the newest packet of the acknowledgement being read was sent, and the bytes of all.
    acked: (Time, u64),
    delivered: u64,
    least_rtt: Duration,
    /// Never empty.
    marks: VecDeque<Mark>,
}

/// An earlier acknowledgement.
#[derive(Clone, Copy)]
struct Mark {
    at: Time,
    /// When its newest packet was sent.
    sent: Time,
    /// All bytes acknowledged up to it.
    delivered: u64,
}

impl Rounds {
    pub fn new(now: Time) -> Self {
        Self {
            began: now,
            round: Round { app_limited: true, ..Round::default() },
            ran_out: false,
            acked: Default::default(),
            delivered: 0,
            least_rtt: Duration::MAX,
            marks: [Mark { at: now, sent: now, delivered: 0 }].into(),
        }
    }

    /// Notes that packets go out with next to none in flight, so that the idle time is in no sample.
    /// On a very short path that happens at each acknowledgement, and is no idle time.
    pub fn on_restart(&mut self, now: Time) {
        let is_short = |last: &Mark| now - last.at < SHORTEST_SAMPLE;
        if self.least_rtt < SHORTEST_SAMPLE && self.marks.back().is_some_and(is_short) {
            return;
        }
        self.marks.clear();
        self.marks.push_back(Mark { at: now, sent: now, delivered: self.delivered });
    }

    pub fn on_packet_acked(&mut self, sent: Time, bytes: u64) {
        self.acked = (self.acked.0.max(sent), self.acked.1 + bytes);
    }

    pub fn on_loss(&mut self, bytes: u64) {
        self.round.lost += bytes;
    }

    /// Ends an acknowledgement, and says what it showed, unless it was for no new packet.
    pub fn on_ack(&mut self, now: Time, app_limited: bool) -> Option<Ack> {
        self.ran_out |= app_limited;
        let (sent, bytes @ 1..) = mem::take(&mut self.acked) else { return None };
        self.round.delivered += bytes;
        self.delivered += bytes;
        let (rtt, rate) = (now - sent, self.sample(now, sent));
        self.least_rtt = self.least_rtt.min(rtt);
        let ack = Ack { rtt, bytes, rate, round: self.round, ends_round: sent >= self.began };
        if ack.ends_round {
            self.round = Round { app_limited: mem::take(&mut self.ran_out), ..Round::default() };
            self.began = now;
        }
        Some(ack)
    }

    fn sample(&mut self, now: Time, sent: Time) -> f64 {
        let from = sent.min(now - SHORTEST_SAMPLE);
        while self.marks.get(1).is_some_and(|mark| mark.at <= from) {
            self.marks.pop_front();
        }
        let (first, last) = (self.marks[0], self.marks[self.marks.len() - 1]);
        if now - last.at >= (now - from) / MARKS_PER_ROUND && self.marks.len() < MAX_MARKS {
            self.marks.push_back(Mark { at: now, sent, delivered: self.delivered });
        }
        // Acknowledgements can bunch up, but nothing is delivered faster than it was sent.
        let span = (now - first.at).max(sent - first.sent).max(now - from).max(SHORTEST_SAMPLE);
        (self.delivered - first.delivered) as f64 / span.as_secs_f64()
    }
}
