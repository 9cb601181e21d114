//! A console's one turn in the queue of a full fleet.
//!
//! Edges only count the turns that they give. The console keeps its own through every search, and
//! takes no other until that has come, however many edges answer meanwhile. How long it has queued
//! goes with it from edge to edge, until one admits it.

use std::time::Duration;

use tidecast_wire::time::Time;

use crate::stall::{PATIENCE, STALL};

/// An edge that is out of CPU answers this late. Until then, the console's other probes ask for no turn.
const LATE_ANSWER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Turn {
    pub queued_since: Option<Time>,
    /// When it comes, and whether it is among those of consoles that have data.
    at: Time,
    is_with_data: bool,
    /// Whether it sends no probe before then.
    is_resting: bool,
    /// Whether blocks have come since an edge last said how long to wait.
    has_had_data: bool,
    asked: Option<Time>,
}

impl Turn {
    pub fn waited(&self, now: Time) -> Duration {
        now - self.queued_since.unwrap_or(now)
    }

    pub fn rests_until(&self) -> Option<Time> {
        self.is_resting.then_some(self.at)
    }

    /// Whether a probe that goes now is to ask for a turn.
    pub fn ask_for_one(&mut self, now: Time) -> bool {
        let asks = now >= self.at && self.asked.is_none_or(|asked| now - asked >= LATE_ANSWER);
        if asks {
            self.asked = Some(now);
        }
        asks
    }

    /// An edge has said to `wait`. Returns when the console's turn comes.
    pub fn take(&mut self, now: Time, wait: Duration, has_data: bool) -> Time {
        self.queued_since.get_or_insert(now);
        if now >= self.at {
            (self.at, self.is_with_data) = (now + wait, has_data);
        }
        (self.is_resting, self.has_had_data) = (true, has_data);
        self.at
    }

    /// Whether its rest must end now. Blocks end the wait that its application was told of, so if they stop, that is
    /// owed another answer. The console then belongs with those that have no data.
    pub fn must_ask_early(&mut self, now: Time, has_data: bool, silence: Duration) -> bool {
        self.has_had_data |= has_data;
        self.is_resting &= now < self.at;
        let is_due = self.is_resting && silence >= if self.has_had_data { PATIENCE } else { STALL };
        if is_due {
            self.is_resting = false;
            if self.is_with_data {
                self.at = now;
            }
        }
        is_due
    }
}
