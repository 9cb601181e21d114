//! What a console does when no block comes: complain, insist, and in the end try another edge.

use std::ops::RangeInclusive;
use std::time::Duration;

use tidecast_wire::message::TOO_LONG;
use tidecast_wire::time::Time;

/// The longest silence that promise 3 allows.
pub(super) const LONGEST_SILENCE: Duration = Duration::from_secs(10);
/// The longest that a console lets any trouble run before it acts. It leaves as long again to get
/// an answer, from another edge if need be. With no block for this long, the console says so.
pub(super) const STALL: Duration = Duration::from_millis(4500);
/// How long it waits for an answer or a block before it tries again, looks for another edge, or
/// tells the application.
pub(super) const PATIENCE: Duration = Duration::from_secs(2);
/// The same for a handshake, and when time is short. It outlasts any round trip.
pub(super) const SHORT_PATIENCE: Duration = Duration::from_millis(700);
/// An edge that has been no use for this long is left, and one that may be dead is tried again.
pub(super) const HOPELESS: Duration = Duration::from_secs(20);
/// A search goes round the whole fleet in this long, so one live edge is found within promise 3's time.
pub(super) const ROUND: Duration = Duration::from_secs(4);
/// The first gaps between probes, and those between handshakes, double from this. Consoles that
/// lose one edge come back spread over as long.
pub(super) const FIRST_GAP: Duration = Duration::from_millis(300);
/// The gap between probes on a lossy line. Once the reserve is spent it is twice this, which is
/// what each console of a fleet of 24 keeps anyway.
pub(super) const HURRIED_GAP: Duration = Duration::from_millis(80);
/// So many tries get through a burst of loss. A console fits them into the time that it has left.
pub(super) const TRIES: u32 = 24;
/// Once it is owed an answer it asks this often, and faster as its time runs out. That also gets
/// lost packets sent again, while QUIC's timers back off.
const INSIST: RangeInclusive<Duration> = Duration::from_millis(50)..=Duration::from_millis(300);

pub(super) struct StallTimer {
    next: Time,
    last: Time,
    /// Since when the edge has owed an answer.
    unanswered: Option<Time>,
    /// When the last refusal's retry time ended, or else the start.
    pub waiting_since: Time,
    last_block: Time,
    /// When the last hold ends. The application is told of it if blocks stop before then.
    pub untold_hold: Option<Time>,
}

impl StallTimer {
    pub fn new(now: Time) -> Self {
        Self {
            next: now,
            last: now,
            unanswered: None,
            waiting_since: now,
            last_block: now,
            untold_hold: None,
        }
    }

    /// A new edge may be complained to at once.
    pub fn start(&mut self, now: Time) {
        self.next = now;
    }

    pub fn disconnected(&mut self) {
        self.unanswered = None;
    }

    pub fn refused(&mut self, now: Time, retry_after: Duration) {
        self.wait(now, retry_after);
        (self.next, self.unanswered, self.untold_hold) = (now + retry_after, None, None);
    }

    /// The application has been told to expect nothing for so long.
    pub fn wait(&mut self, now: Time, span: Duration) {
        self.waiting_since = now + span;
    }

    /// A block that comes after a refusal ends the wait that it named, so silence and the next
    /// complaint count from then.
    pub fn note_progress(&mut self, last_block: Time) {
        if std::mem::replace(&mut self.last_block, last_block) < last_block {
            self.waiting_since = self.waiting_since.min(last_block);
            self.next = self.next.min(last_block);
        }
    }

    /// What is left of an untold hold, once blocks have stopped. A console that holds off can't
    /// ask often enough to be sure of another answer in time.
    pub fn take_hold(&mut self, now: Time, waited: Duration) -> Option<Duration> {
        let until = self.untold_hold.take_if(|until| waited >= STALL || now >= *until)?;
        (now < until).then(|| until - now)
    }

    /// Whether a fresh complaint is due, when the last block came `waited` ago.
    pub fn is_due(&self, now: Time, waited: Duration) -> bool {
        waited >= STALL && now >= self.next
    }

    /// Whether to send a complaint now, fresh or repeated.
    pub fn complain(&mut self, now: Time, waited: Duration) -> bool {
        let fresh = self.is_due(now, waited);
        let repeated =
            waited >= STALL && self.unanswered.is_some() && self.insist(now, self.last, waited);
        if fresh {
            // The second complaint is the first that the edge must answer.
            (self.next, self.last) = (now + (TOO_LONG - STALL), now);
        }
        self.unanswered = self.unanswered.or(fresh.then_some(now)).filter(|_| waited >= TOO_LONG);
        fresh || repeated
    }

    /// Whether to ask again for an answer that has been owed `since`.
    pub fn insist(&mut self, now: Time, since: Time, waited: Duration) -> bool {
        let due = now - since.max(self.last) >= self.pace(now, waited);
        if due {
            self.last = now;
        }
        due
    }

    /// The time between two such requests.
    pub fn pace(&self, now: Time, waited: Duration) -> Duration {
        let left = LONGEST_SILENCE.checked_sub(self.silence(now, waited));
        left.map_or(*INSIST.end(), |left| (left / TRIES).clamp(*INSIST.start(), *INSIST.end()))
    }

    /// Whether haste could still keep the silence within its limit.
    pub fn is_pressed(&self, now: Time, waited: Duration) -> bool {
        (STALL..LONGEST_SILENCE).contains(&self.silence(now, waited))
    }

    /// Whether the edge has had its chance to answer.
    pub fn edge_is_mute(&self, now: Time, waited: Duration) -> bool {
        self.unanswered.is_some_and(|since| now - since > PATIENCE)
            && self.silence(now, waited) > TOO_LONG + PATIENCE
    }

    fn silence(&self, now: Time, waited: Duration) -> Duration {
        waited.min(now - self.waiting_since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_ends_the_time_for_which_a_refusal_put_off_complaints() {
        let at = |seconds| Time(Duration::from_secs(seconds));
        let mut timer = StallTimer::new(at(0));
        timer.refused(at(20), Duration::from_secs(6));
        assert!(!timer.is_due(at(25), Duration::from_secs(25)));
        timer.note_progress(at(20));
        assert!(timer.is_due(at(25), Duration::from_secs(5)));
    }
}
