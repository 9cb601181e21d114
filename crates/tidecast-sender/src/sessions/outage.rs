//! What a shard knows of a spell with no majority, and which consoles it has suspended.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::connections::SessionId;

/// A suspended console is refused this often, which is before the time to retry that it was given.
const REMINDER: Duration = Duration::from_secs(5);
/// A thread that has had no turn for this long was paused.
const PAUSE: Duration = Duration::from_secs(1);
/// Edges that were paused together have their majority back this soon. Telling a crowd of that would take longer.
const WAKING: Duration = Duration::from_secs(3);
/// Edges that regain a majority together resume their consoles within this long of each other.
const ENDING: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Outage {
    /// Whether the edge had no majority at the last review.
    pub is_on: bool,
    /// When that last changed.
    pub changed: Option<Time>,
    /// When the last review was, and when the thread last woke from a pause.
    reviewed: Option<Time>,
    woke: Option<Time>,
    /// When it last had no majority, or resumed a console.
    pub last_sign: Option<Time>,
    /// When each suspended console was last refused.
    pub suspended: BTreeMap<SessionId, Time>,
    /// The new tokens of suspended consoles, which the edge could not judge.
    pub unjudged: BTreeMap<SessionId, String>,
}

impl Outage {
    pub fn review(&mut self, now: Time, service: Result<(), Refusal>) {
        if self.reviewed.replace(now).is_some_and(|last| now - last > PAUSE) {
            self.woke = Some(now);
        }
        if std::mem::replace(&mut self.is_on, service == Err(Refusal::NoQuorum)) != self.is_on {
            self.changed = Some(now);
        }
        if self.is_on {
            self.last_sign = Some(now);
        }
    }

    /// Whether a console need not yet hear that the edge has no majority, as that has only just woken.
    pub fn may_be_brief(&self, now: Time, session_id: SessionId) -> bool {
        let is_waking = self.reviewed.is_some_and(|last| now - last > PAUSE)
            || self.woke.is_some_and(|woke| now - woke < WAKING);
        is_waking && !self.has_suspended(session_id)
    }

    /// Whether an outage is only just over here. Another edge's suspended consoles had then better stay there.
    pub fn is_ending(&self, now: Time) -> bool {
        self.last_sign.is_some_and(|last| now - last < ENDING)
    }

    pub fn has_suspended(&self, session_id: SessionId) -> bool {
        self.suspended.contains_key(&session_id)
    }

    /// Whether a console that the sweep can't serve should be told so now.
    pub fn is_word_due(&self, now: Time, session_id: SessionId) -> bool {
        let last = self.suspended.get(&session_id);
        last.is_none_or(|last| now - *last >= REMINDER) && !self.may_be_brief(now, session_id)
    }

    pub fn forget(&mut self, session_id: SessionId) {
        self.suspended.remove(&session_id);
        self.unjudged.remove(&session_id);
    }
}
