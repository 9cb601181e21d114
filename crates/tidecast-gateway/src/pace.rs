//! Finds out whether the client of one response has paused, or reads slowly.
//!
//! While channels bring a title its client gets next to nothing, so a limit would never show. A long
//! response therefore has *trials*, in which its next bytes come at once, by unicast.

use std::time::Duration;

use tokio::time::Instant;

/// A client is behind if it has left bytes unread for this long, and has paused after the second.
pub(crate) const BEHIND: Duration = Duration::from_millis(300);
const PAUSED: Duration = Duration::from_secs(3);
/// A trial goes on this long after its last byte.
const KEEPING_UP: Duration = Duration::from_millis(1500);
/// The longest wait that limiters let a client make up for. A trial that takes longer shows nothing.
pub(crate) const CATCHING_UP: Duration = Duration::from_secs(12);
/// How often the socket is looked at while that decides anything, and otherwise.
const LOOKS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_millis(500));

pub(crate) struct Pace {
    trial: Option<Trial>,
    sent: u64,
    taken: u64,
    backlog: u64,
    /// A count of sent bytes that the client had not taken at the last look, and since when.
    pending: Option<(u64, Instant)>,
    last_look: Instant,
    /// When the client last took a byte, or had none to take.
    last_active: Instant,
    /// Whether the client is being given enough to fall behind.
    is_tested: bool,
}

#[derive(Clone, Copy)]
enum Trial {
    /// Until `sent` has reached this, and since when.
    Sending(u64, Instant),
    Sent(Instant),
}

/// What one look at the socket has shown.
pub(crate) struct Look {
    /// The bytes that the client has taken since the last.
    pub taken: u64,
    /// Whether it is behind, in a trial or while it was known to be slow.
    pub is_behind: bool,
    /// Whether it has just kept up with a whole trial.
    pub has_passed: bool,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self {
            trial: None,
            sent: 0,
            taken: 0,
            backlog: 0,
            pending: None,
            last_look: now,
            last_active: now,
            is_tested: false,
        }
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    pub fn begin_trial(&mut self, now: Instant, bytes: u64) {
        (self.trial, self.is_tested) = (Some(Trial::Sending(self.sent + bytes, now)), true);
    }

    /// The bytes that the trial has yet to send.
    pub fn trial_left(&self) -> u64 {
        match self.trial {
            Some(Trial::Sending(until, _)) => until.saturating_sub(self.sent),
            _ => 0,
        }
    }

    pub fn is_paused(&self) -> bool {
        self.pending.is_some_and(|(_, since)| self.last_look - since >= PAUSED)
    }

    /// How long the client has had bytes to take, and has taken none.
    pub fn stalled_for(&self) -> Duration {
        self.last_look - self.last_active
    }

    /// The bytes that the client had not taken at the last look.
    pub fn backlog(&self) -> u64 {
        self.backlog
    }

    pub fn note_sent(&mut self, bytes: u64) {
        self.sent += bytes;
    }

    pub fn next_look(&self) -> Instant {
        self.last_look + if self.is_tested { LOOKS.0 } else { LOOKS.1 }
    }

    /// Takes in how many of the bytes sent are still `unread`, and whether the client `is_slow`.
    pub fn look(&mut self, now: Instant, unread: u64, is_slow: bool) -> Look {
        let taken = self.sent.saturating_sub(unread).saturating_sub(self.taken);
        // Queued chunks refill the socket, so a slow client's reading may show only as a dip.
        if taken > 0 || unread == 0 || unread < self.backlog {
            self.last_active = now;
        }
        (self.taken, self.backlog, self.last_look) = (self.taken + taken, unread, now);
        self.pending.take_if(|(sent, _)| self.taken >= *sent);
        self.pending = self.pending.or((self.taken < self.sent).then_some((self.sent, now)));
        let is_behind = self.is_tested && self.pending.is_some_and(|(_, at)| now - at >= BEHIND);
        let has_passed = matches!(self.trial, Some(Trial::Sent(at)) if now - at >= KEEPING_UP);
        self.trial = match self.trial {
            _ if is_slow || is_behind || has_passed => None,
            Some(Trial::Sending(..)) if self.trial_left() == 0 => Some(Trial::Sent(now)),
            Some(Trial::Sending(_, since)) if now - since > CATCHING_UP => None,
            trial => trial,
        };
        self.is_tested = is_slow || is_behind || self.trial.is_some();
        Look { taken, is_behind, has_passed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_client_is_not_stalled_while_a_queued_chunk_refills_its_socket() {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        pace.note_sent(500_000);
        for second in 1..=400 {
            pace.look(start + Duration::from_secs(second), 60_000 - second % 20 * 1000, false);
            assert!(pace.stalled_for().as_secs() < 2);
        }
    }

    #[test]
    fn a_client_is_stalled_though_its_socket_takes_every_drip() {
        let start = Instant::now();
        let mut pace = Pace::new(start);
        for second in 1..=300 {
            pace.note_sent(1280);
            pace.look(start + Duration::from_secs(second), 1280 * second, false);
        }
        assert_eq!(pace.stalled_for(), Duration::from_secs(300));
        pace.look(start + Duration::from_secs(301), 1280 * 299, false);
        assert_eq!(pace.stalled_for(), Duration::ZERO);
    }
}
