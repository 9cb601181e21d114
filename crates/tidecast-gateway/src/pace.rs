//! Finds out whether a client has paused, or limits its rate.
//!
//! While channels bring a title its client gets next to nothing, so a limit would never show. A long
//! response therefore begins with a *trial*: its first bytes come at once, by unicast. A client that
//! falls behind on those is *slow*, and is served in order at its own pace until it keeps up.

use std::time::Duration;

use tokio::time::Instant;

/// A client is behind if it has left bytes unread for this long, and has paused after the second.
const BEHIND: Duration = Duration::from_millis(300);
const PAUSED: Duration = Duration::from_secs(3);
/// A trial goes on this long after its last byte, and a client is slow until it has kept up for as long.
pub(crate) const KEEPING_UP: Duration = Duration::from_millis(1500);
/// How often the socket is looked at while that decides anything, and otherwise.
const LOOKS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(500));

pub(crate) struct Pace {
    state: State,
    sent: u64,
    /// A count of sent bytes that the client had not taken at the last look, and since when.
    pending: Option<(u64, Instant)>,
    last_look: Instant,
    /// Whether the client is being given enough to fall behind.
    is_tested: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Untried,
    /// Until `sent` has reached this.
    Trial(u64),
    TrialSent(Instant),
    Tried,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self { state: State::Untried, sent: 0, pending: None, last_look: now, is_tested: false }
    }

    pub fn is_untried(&self) -> bool {
        self.state == State::Untried
    }

    pub fn begin_trial(&mut self, bytes: u64) {
        (self.state, self.is_tested) = (State::Trial(self.sent + bytes), true);
    }

    /// The bytes that the trial has yet to send.
    pub fn trial_left(&self) -> u64 {
        if let State::Trial(until) = self.state { until.saturating_sub(self.sent) } else { 0 }
    }

    pub fn is_paused(&self) -> bool {
        self.pending.is_some_and(|(_, since)| self.last_look - since >= PAUSED)
    }

    pub fn note_sent(&mut self, bytes: u64) {
        self.sent += bytes;
    }

    pub fn next_look(&self) -> Instant {
        self.last_look + if self.is_tested { LOOKS.0 } else { LOOKS.1 }
    }

    /// Takes in how many of the bytes sent are still `unread`, and returns whether that shows the
    /// client to be slow. Outside a trial it can only show that of one that `is_slow` already.
    pub fn look(&mut self, now: Instant, unread: u64, is_slow: bool) -> bool {
        let taken = self.sent.saturating_sub(unread);
        self.pending.take_if(|(sent, _)| taken >= *sent);
        self.pending = self.pending.or((taken < self.sent).then_some((self.sent, now)));
        self.last_look = now;
        self.state = match self.state {
            State::Trial(_) if self.trial_left() == 0 => State::TrialSent(now),
            State::TrialSent(at) if now - at >= KEEPING_UP => State::Tried,
            state => state,
        };
        self.is_tested = is_slow || matches!(self.state, State::Trial(_) | State::TrialSent(_));
        self.is_tested && self.pending.is_some_and(|(_, since)| now - since >= BEHIND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays a trial on a line of 6 MB/s, with a client that reads so many bytes in each look. Returns
    /// for each second whether it was slow, and whether it had paused.
    fn play(reads: impl Fn(u64) -> u64) -> Vec<(bool, bool)> {
        let start = Instant::now();
        let (mut pace, mut unread, mut slow_until) = (Pace::new(start), 0, start);
        pace.begin_trial(2 << 20);
        let look = |look: u64| {
            let now = start + LOOKS.0 * look as u32;
            let room = if now < slow_until {
                (2_u64 << 20).saturating_sub(unread)
            } else {
                pace.trial_left()
            };
            let sent = room.clamp(128, 600_000);
            pace.note_sent(sent);
            unread = (unread + sent).saturating_sub(reads(look / 10));
            if pace.look(now, unread, now < slow_until) {
                slow_until = now + KEEPING_UP;
            }
            (now < slow_until, pace.is_paused())
        };
        (0..120).map(look).skip(9).step_by(10).collect()
    }

    #[test]
    fn a_limit_shows_in_the_trial_and_is_forgotten_once_it_is_lifted() {
        let seconds = play(|second| if second < 6 { 100_000 } else { u64::MAX });
        assert_eq!(
            (&seconds[..6], &seconds[8..]),
            (&[(true, false); 6][..], &[(false, false); 4][..])
        );
    }

    #[test]
    fn a_fast_client_that_stops_for_a_moment_is_not_slow_and_one_that_stays_stopped_has_paused() {
        let seconds = play(|second| if matches!(second, 3 | 6..10) { 0 } else { u64::MAX });
        assert!(seconds.iter().all(|(is_slow, _)| !is_slow));
        let paused: Vec<_> = (0..12).filter(|second| seconds[*second].1).collect();
        assert_eq!(paused, [9]);
    }
}
