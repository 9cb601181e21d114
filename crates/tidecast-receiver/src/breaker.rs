//! A circuit breaker (RFC 8084) for a shared link that carries far less than its layers.
//!
//! A link carries every layer that any console below it holds. One console of a crowd that misjudges
//! a collapse therefore keeps the link so full that no key or refusal gets through to the rest. The
//! breaker makes no judgement of whose congestion it is, so all of them get out of the way.
//!
//! It *trips* when little multicast gets through and the edge does not answer either. A home that
//! only caps multicast is thus left to rate control. The breaker is then *open*: the console holds
//! no layer and fetches nothing, until its edge says that no link is jammed. After that it limits
//! the layers for a while, as slow start does. If even the least of them trips it again, and no link
//! is to blame, it *rests*: the console holds no layer for a while, and uses unicast.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::stall::{SHORT_PATIENCE, STALL};
use crate::tuning::{CLOCK_DRIFT, DOUBT, FULL, HEAVY_LOSS, LONG_QUEUE, ROUND, SAMPLE};

/// The path is judged at intervals of at least this long, in which a sample's packets were due.
const INTERVAL: Duration = Duration::from_millis(400);
/// Seconds of delay that are a queue. Within these bounds, that is the time for a sample's packets.
const QUEUE: RangeInclusive<f64> = 0.015..=0.03;
/// Under this share gets through a link that has collapsed.
const TRICKLE: f64 = 0.1;

/// Rates are in packets a second.
#[derive(Default)]
pub(crate) struct Breaker {
    state: State,
    interval: Interval,
    /// The lateness of a packet that meets no queue. Rate control has its own, which it may raise.
    base: Option<f64>,
    /// The share that is lost with no queue, which is no sign of overload.
    own_loss: f64,
    /// It trips at 1. That takes three severe intervals, since an outage makes two, or else
    /// [`STALL`] of milder ones, which outlasts a console's own overshoot and its slow leave. A
    /// trickle behind a queue is no outage, so that takes only two.
    heat: f64,
    /// For how long a queue has lately overflowed, however slightly. Its own overshoot ends within a [`ROUND`].
    spilled: Duration,
    /// Whether the edge says that a link is jammed.
    is_link_jammed: bool,
    /// Whether its last word was to hold off, which may come with no status.
    is_held_off: bool,
    /// How much longer the trip is put down to a link, as the edge has confirmed it.
    blame: Duration,
    /// Seconds of queue that the latest packet met, and that the last before this interval did.
    queues: (f64, f64),
    /// Whether this overload began with a leap in the queue and few packets, as no outage does.
    has_collapsed: bool,
    /// How much longer it rests, once it is no longer open.
    rest: Duration,
    /// Whether a link has a lower-effort class, where neighbours may starve channels and delay the edge too.
    pub is_lower_effort: bool,
    /// Since when the edge has owed an acknowledgement.
    pub unanswered_since: Option<Time>,
    /// The share of the line that layers which the console has left are still taking.
    pub crowded_out: f64,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Closed,
    Open {
        limit: f64,
    },
    Limiting {
        limit: f64,
        age: Duration,
    },
}

#[derive(Default)]
struct Interval {
    length: Duration,
    until: Time,
    due: f64,
    came: f64,
    least_lateness: Option<f64>,
}

impl Breaker {
    /// Counts a channel packet that came so many seconds after it was due.
    pub fn note_packet(&mut self, lateness: f64) {
        self.note_packets(lateness, 1);
    }

    pub fn note_packets(&mut self, lateness: f64, count: u32) {
        self.queues.0 = lateness - self.base.unwrap_or(lateness);
        let Interval { came, least_lateness: least, .. } = &mut self.interval;
        (*came, *least) =
            (*came + f64::from(count), Some(least.map_or(lateness, |it| it.min(lateness))));
    }

    /// Takes in that so many of the packets that were due were never sent.
    pub fn note_skipped(&mut self, packets: f64) {
        self.interval.due = (self.interval.due - packets).max(0.0);
    }

    /// Takes in whether the edge says that one of the console's links is jammed.
    pub fn hear_edge(&mut self, is_link_jammed: bool) {
        (self.is_link_jammed, self.is_held_off) = (is_link_jammed, is_link_jammed);
        match self.state {
            _ if is_link_jammed => self.blame_link(),
            State::Open { limit } => self.state = State::Limiting { limit, age: Duration::ZERO },
            _ => {}
        }
    }

    /// Notes that the edge is heard through a link that it knows to be full, and is relieving that.
    pub fn hear_of_relief(&mut self) {
        self.heat = 0.0;
    }

    /// Notes that the edge has told the console to hold off. That overrides an earlier word that it
    /// may start again, which can have been long on its way.
    pub fn blame_link(&mut self) {
        self.is_held_off = true;
        if let State::Open { limit } | State::Limiting { limit, .. } = self.state {
            (self.state, self.blame, self.rest) = (State::Open { limit }, DOUBT, Duration::ZERO);
        }
    }

    /// Whether a link may have collapsed, as far as a console that holds no layer can tell.
    pub fn suspects_link(&self, now: Time) -> bool {
        self.is_held_off || self.unanswered_since.is_some_and(|at| now - at > INTERVAL)
    }

    pub fn is_open(&self) -> bool {
        matches!(self.state, State::Open { .. })
    }

    /// Whether the channel's last packets showed a queue that overflows.
    pub fn is_path_full(&self) -> bool {
        self.has_collapsed || self.is_open() && self.queues.0 > LONG_QUEUE.as_secs_f64()
    }

    pub fn is_resting(&self) -> bool {
        !self.is_open() && !self.rest.is_zero()
    }

    /// Whether the edge has confirmed that the fault is a link's, and not the console's own line's.
    pub fn blames_link(&self) -> bool {
        !self.blame.is_zero()
    }

    /// The most that the console may hold, where `least` is what is worth holding.
    pub fn limit(&self, least: f64) -> f64 {
        match self.state {
            State::Closed => f64::INFINITY,
            State::Open { .. } => 0.0,
            State::Limiting { limit, .. } => limit.max(least),
        }
    }

    /// Every packet up to `until` has been counted, and the console has held layers of this `rate`.
    /// Returns whether to ping the edge, to find out if that still gets through.
    pub fn review(&mut self, until: Time, rate: f64, least: f64) -> bool {
        let (is_resting, is_open, interval) =
            (self.is_resting(), self.is_open(), &mut self.interval);
        // A console that was asleep has missed packets through no fault of the path's.
        let step = (until - std::mem::replace(&mut interval.until, until)).min(INTERVAL);
        if is_resting {
            self.rest = self.rest.saturating_sub(step);
            return false;
        }
        interval.length += step;
        interval.due += rate * step.as_secs_f64();
        if is_open
            || interval.length >= INTERVAL && (interval.due >= f64::from(SAMPLE.1) || rate == 0.0)
        {
            let ended = std::mem::replace(interval, Interval { until, ..Interval::default() });
            return !is_open && self.judge(&ended, least) && self.heat > 0.5;
        }
        false
    }

    /// Returns whether the path was overloaded.
    fn judge(&mut self, interval: &Interval, least: f64) -> bool {
        let Interval { length, due, came, .. } = *interval;
        let has_queue = self.has_queue(interval);
        let loss = if self.state == State::Closed { HEAVY_LOSS } else { HEAVY_LOSS / 2.0 };
        // With no queue it may be a policer, but chance on a lossy line must not pass for one. With
        // no packet at all it is an outage, unless the last ones showed a collapse.
        let is_overloaded = (has_queue && came < (1.0 - loss) * (1.0 - self.own_loss) * due)
            || ((came > 0.0 || self.has_collapsed)
                && came + f64::from(SAMPLE.1) < HEAVY_LOSS * due);
        let leap = self.queues.0 - std::mem::replace(&mut self.queues.1, self.queues.0);
        let is_sudden = came < HEAVY_LOSS * due && leap > LONG_QUEUE.as_secs_f64();
        self.has_collapsed = is_overloaded && (self.has_collapsed || is_sudden);
        let warmth = length.div_duration_f64(STALL).min(1.0);
        if self.state == State::Closed && !has_queue && !is_overloaded && came > 0.0 {
            self.own_loss += warmth * ((1.0 - came / due.max(came)) - self.own_loss);
        }
        self.heat += match is_overloaded {
            true if has_queue && came + 2.0 < TRICKLE * due => 1.0 / 1.7,
            // Behind a queue, the edges get time to close layers unless hardly any word can get through.
            true if came < if has_queue { 1.2 * TRICKLE } else { HEAVY_LOSS } * due => 1.0 / 2.9,
            true => warmth,
            false if came == 0.0 && due > 0.0 => 0.0,
            false => -warmth.min(self.heat),
        };
        self.spilled = match has_queue && came < FULL * (1.0 - self.own_loss) * due {
            true => (self.spilled + length).min(STALL),
            false => self.spilled.saturating_sub(length),
        };
        let cut = (1.0 - HEAVY_LOSS) * came / length.as_secs_f64();
        self.heat = self.heat.min(1.0);
        let grace = if self.is_lower_effort { STALL / 2 } else { Duration::ZERO };
        let unanswered =
            self.unanswered_since.map_or(Duration::ZERO, |at| interval.until - (at + grace));
        // A home that only caps multicast loses a ping now and then, but seldom its repeat too.
        let (is_unheard, is_mute) = (unanswered > INTERVAL / 2, unanswered > SHORT_PATIENCE);
        let trips = (self.heat == 1.0 && (is_mute || is_unheard && self.has_collapsed))
            || (self.is_link_jammed && self.heat > 0.0)
            // A link drops few packets of its lowest layers, whose members would keep it full.
            || (self.is_held_off && self.spilled > ROUND)
            || (is_overloaded && self.blames_link() && cut < least)
            || (is_overloaded && is_unheard && self.state != State::Closed);
        self.state = match self.state {
            _ if trips => {
                tracing::debug!(came, due, has_queue, "the circuit breaker tripped");
                (self.heat, self.spilled) = Default::default();
                if self.limit(least) == least && !self.blames_link() {
                    self.rest = DOUBT;
                }
                State::Open { limit: cut }
            }
            State::Limiting { limit, age }
                if age < if has_queue { DOUBT } else { STALL }
                    || is_unheard
                    || self.blames_link() =>
            {
                let limit = match (is_overloaded, has_queue || is_unheard) {
                    (true, _) => limit.min(cut / (1.0 - self.crowded_out).max(TRICKLE)),
                    (false, true) => limit,
                    // Twice the rate is a little short of the next layer.
                    (false, false) => limit.max((2.0 + HEAVY_LOSS) * came / length.as_secs_f64()),
                };
                State::Limiting { limit, age: age + length }
            }
            _ => State::Closed,
        };
        self.blame = self.blame.saturating_sub(length);
        is_overloaded
    }

    fn has_queue(&mut self, interval: &Interval) -> bool {
        let Some(lateness) = interval.least_lateness else { return false };
        let seconds = interval.length.as_secs_f64();
        let base = self.base.map_or(lateness, |base| lateness.min(base + CLOCK_DRIFT * seconds));
        self.base = Some(base);
        lateness - base
            > (f64::from(SAMPLE.1) * seconds / interval.due).clamp(*QUEUE.start(), *QUEUE.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays so many tenths of a second in which a console holds up to 500 packets a second, of
    /// which `carried` says how many come, behind a queue of so many seconds.
    fn play(breaker: &mut Breaker, tenths: u32, queue: f64, carried: impl Fn(f64) -> f64) {
        let mut owed = 0.0;
        for _ in 0..tenths {
            let rate = breaker.limit(8.0).min(500.0);
            owed += carried(rate) / 10.0;
            while owed >= 1.0 {
                breaker.note_packet(queue);
                owed -= 1.0;
            }
            breaker.review(breaker.interval.until + Duration::from_millis(100), rate, 8.0);
        }
    }

    fn calm() -> Breaker {
        let mut breaker = Breaker::default();
        play(&mut breaker, 21, 0.0, |rate| rate);
        breaker.unanswered_since = Some(breaker.interval.until);
        breaker
    }

    #[test]
    fn a_cap_on_multicast_does_not_trip_it_while_the_edge_answers() {
        let mut breaker = Breaker { unanswered_since: None, ..calm() };
        play(&mut breaker, 600, 0.5, |rate| rate.min(30.0));
        assert_eq!(breaker.limit(8.0), f64::INFINITY);
    }

    #[test]
    fn an_outage_a_lossy_line_and_a_brief_overshoot_do_not_trip_it() {
        for (tenths, queue, share) in
            [(7, 0.0, 0.0), (50, 0.0, 0.0), (600, 0.0, 0.4), (35, 0.2, 0.4)]
        {
            let mut breaker = calm();
            play(&mut breaker, tenths, queue, |rate| share * rate);
            play(&mut breaker, 10, 0.0, |rate| rate);
            assert_eq!(breaker.limit(8.0), f64::INFINITY, "{share} for {tenths}");
        }
    }

    #[test]
    fn a_collapse_opens_it_until_the_edge_says_otherwise_and_then_it_starts_slowly() {
        for queue in [0.0, 0.5] {
            let mut breaker = calm();
            play(&mut breaker, 16, queue, |rate| rate.min(30.0));
            breaker.hear_edge(true);
            play(&mut breaker, 600, 0.0, |rate| rate);
            assert!(breaker.is_open());
            breaker.hear_edge(false);
            breaker.unanswered_since = None;
            assert!(breaker.limit(8.0) < 30.0 && breaker.blames_link());
            play(&mut breaker, 170, 0.0, |rate| rate);
            assert!(breaker.limit(8.0) == f64::INFINITY && !breaker.blames_link());
        }
    }

    #[test]
    fn a_milder_overload_trips_it_in_time_and_at_once_on_a_jammed_link() {
        for (is_link_jammed, tenths) in [(false, 55), (true, 8)] {
            let mut breaker = calm();
            breaker.hear_edge(is_link_jammed);
            play(&mut breaker, tenths, 0.2, |rate| rate / 2.0);
            assert!(breaker.is_open());
        }
    }

    #[test]
    fn a_slight_overflow_trips_it_only_if_that_has_lasted_and_it_is_told_to_hold_off() {
        for (tenths, trips) in [(100, true), (20, false)] {
            let mut breaker = calm();
            play(&mut breaker, tenths, 0.2, |rate| 0.8 * rate);
            assert!(!breaker.is_open());
            breaker.blame_link();
            play(&mut breaker, 4, 0.2, |rate| 0.8 * rate);
            assert_eq!(breaker.is_open(), trips);
        }
    }

    #[test]
    fn a_collapse_that_soon_lets_none_of_its_packets_through_trips_it() {
        let mut breaker = calm();
        play(&mut breaker, 3, 0.5, |_| 10.0);
        play(&mut breaker, 10, 0.0, |_| 0.0);
        assert!(breaker.is_open() && breaker.is_path_full());
    }

    #[test]
    fn a_trickle_trips_it_in_two_intervals_only_behind_a_queue() {
        for (queue, trips) in [(0.0, false), (0.5, true)] {
            let mut breaker = calm();
            play(&mut breaker, 3, 0.0, |rate| rate);
            play(&mut breaker, 8, queue, |_| 10.0);
            assert_eq!(breaker.is_open(), trips);
        }
    }

    #[test]
    fn an_outage_just_after_its_own_overshoot_does_not_trip_it() {
        let mut breaker = calm();
        play(&mut breaker, 12, 0.5, |rate| rate / 2.0);
        play(&mut breaker, 100, 0.0, |_| 0.0);
        assert!(!breaker.is_open() && !breaker.is_path_full());
    }

    #[test]
    fn it_rests_if_the_least_that_it_can_hold_trips_it_again() {
        let mut breaker = calm();
        for is_again in [false, true] {
            play(&mut breaker, 30, 0.5, |rate| rate.min(4.0));
            assert!(breaker.is_open());
            breaker.hear_edge(false);
            assert_eq!(breaker.is_resting(), is_again);
        }
        play(&mut breaker, 150, 0.0, |_| 0.0);
        assert!(!breaker.is_resting() && breaker.limit(8.0) == 8.0);
    }

    #[test]
    fn a_limit_ends_even_if_no_packet_comes_again() {
        let mut breaker = calm();
        play(&mut breaker, 16, 0.5, |rate| rate.min(30.0));
        breaker.blame_link();
        breaker.hear_edge(false);
        play(&mut breaker, 170, 0.0, |_| 0.0);
        assert!(!breaker.blames_link());
    }
}
