//! What a console believes of another download on its line.

use std::time::Duration;

use tidecast_wire::time::Time;

use crate::policy::rate::doubt::Doubt;
use crate::tuning::*;

#[derive(Clone, Copy, Default)]
pub(in crate::policy::rate) struct Rival {
    /// Whether the console leaves it half of the line.
    pub is_sharing: bool,
    /// When it last did.
    shared_at: Option<Time>,
    /// When to search for the line's whole rate again.
    pub search: Doubt,
    /// Until when the first climb may prove to have met only what it left.
    pub may_hide_until: Time,
    /// Whether it has kept a queue up since its last pause, though the console had given way.
    is_seen: bool,
    /// Whether any queue, however short, has stood since the console began to share.
    pub has_left_trace: bool,
    /// What was available before it seemed to begin, until it has been seen.
    unshared_bps: Option<f64>,
    /// When it last seemed to begin.
    began: Time,
    /// How often in a row it has seemed to pause, and had not.
    false_lulls: u32,
    /// How often in a row its queue has gone as soon as the console gave way.
    false_returns: u32,
}

impl Rival {
    /// It seems to have begun on a line that had `unshared_bps`. Returns whether it did so only
    /// seconds ago too, as a video does, which may be gone again before it can be seen.
    pub fn seems_to_begin(&mut self, now: Time, unshared_bps: f64) -> bool {
        self.unshared_bps = Some(unshared_bps);
        now - std::mem::replace(&mut self.began, now) < DOUBT / 2
    }

    pub fn set_sharing(&mut self, now: Time, is_sharing: bool) {
        if std::mem::replace(&mut self.is_sharing, is_sharing) && !self.is_only_presumed() {
            self.shared_at = Some(now);
        }
    }

    /// Whether it seemed to end so lately that it may only have been gathering speed.
    pub fn may_be_back(&self, now: Time) -> bool {
        self.shared_at.is_some_and(|at| now - at < DOUBT)
    }

    pub fn is_only_presumed(&self) -> bool {
        self.unshared_bps.is_some()
    }

    pub fn drop_presumption(&mut self) {
        self.unshared_bps = None;
    }

    /// It has been seen. Returns what the line had before it, if it was only presumed until now.
    pub(super) fn confirm(&mut self) -> Option<f64> {
        (self.is_seen, self.has_left_trace) = (true, true);
        // A download that has just begun seems to pause until it has gathered speed.
        self.unshared_bps.take().inspect(|_| self.false_lulls = 0)
    }

    pub(super) fn stayed_away(&mut self, now: Time) {
        (self.false_lulls, self.search.at) = (0, now + 2 * DOUBT);
    }

    /// `least`, doubled for each of up to `most` false pauses in a row.
    pub fn patience(&self, least: Duration, most: u32) -> Duration {
        least * (1 << self.false_lulls.min(most))
    }

    /// Whether a queue that shows only on the whole line may be the console's own, on a line that has slowed.
    pub fn may_be_the_line(&self) -> bool {
        !self.has_left_trace && self.false_lulls > 1
    }

    /// A search holds the other download back, so it has to have shown itself.
    pub fn is_search_due(&self, now: Time) -> bool {
        now >= self.search.at && (self.has_left_trace || now >= self.search.at + ROUND)
    }

    /// It was back as soon as the console took the whole line.
    pub fn had_not_paused(&mut self) {
        self.false_lulls += 1;
    }

    /// A queue is back after a true pause. Returns whether that can still be another download's.
    pub fn has_returned(&mut self, now: Time) -> bool {
        let was_seen = std::mem::take(&mut self.is_seen);
        // A download that a search has found may be too weak by now to come back at once.
        let has_paused = was_seen || self.search.is_untested();
        self.false_lulls = if has_paused { 0 } else { self.false_lulls + 1 };
        self.false_returns = if was_seen { 0 } else { self.false_returns + 1 };
        // The line has just carried its rate, which is all that a search could find.
        if was_seen {
            self.search.at = self.search.at.max(now + DOUBT);
        }
        let is_there = self.false_returns < CUTS;
        self.false_returns %= CUTS;
        is_there
    }
}
