//! How late a relay's thread is for its consoles' turns, when it is short of CPU.

use std::time::Duration;

use tidecast_wire::time::Time;

use crate::base::tuning::QUANTUM;

const WINDOW: Duration = Duration::from_millis(250);
/// A thread that costs its consoles this much of a window is *behind* for this long.
const BEHIND: (Duration, Duration) = (Duration::from_millis(60), Duration::from_secs(1));

#[derive(Default)]
pub(super) struct Lateness {
    last_run: Time,
    window_began: Time,
    /// What its consoles have lost in this window.
    lost: Duration,
    /// The longest time between two runs that made a turn late. It is halved with each window.
    gap: Duration,
    behind_until: Time,
}

impl Lateness {
    /// Notes a run, and when its first turn was due. Pacers make up for a quantum of the delay.
    pub fn note_run(&mut self, now: Time, first_turn: Option<Time>) {
        if now - self.window_began >= WINDOW {
            (self.window_began, self.lost, self.gap) = (now, Duration::ZERO, self.gap / 2);
        }
        let gap = WINDOW.min(now - std::mem::replace(&mut self.last_run, now));
        let late = now - (first_turn.unwrap_or(now) + QUANTUM);
        if !late.is_zero() {
            (self.lost, self.gap) = (self.lost + late.min(gap), self.gap.max(gap));
        }
        if self.lost > BEHIND.0 {
            self.behind_until = now + BEHIND.1;
        }
    }

    /// How much more than a quantum may pass before its next run.
    pub fn delay(&self) -> Duration {
        self.gap.saturating_sub(QUANTUM)
    }

    pub fn is_behind(&self, now: Time) -> bool {
        now < self.behind_until
    }
}
