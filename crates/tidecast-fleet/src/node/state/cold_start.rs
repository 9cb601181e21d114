//! What an edge knows of a cold start that is under way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::history::chain::Summary;
use crate::history::entry::{Incarnation, Place};
use crate::node::message::Report;

/// Setbacks that are closer together than this make an edge wait before it founds again, for twice as long each time.
pub const SETBACKS_COUNT_FOR: Duration = Duration::from_secs(60);
pub const LONGEST_BACK_OFF_S: u64 = 16;

#[derive(Clone, Default)]
pub struct ColdStart {
    pub reports: BTreeMap<EdgeId, (Time, Report)>,
    /// Since when other edges have been able to reach this one.
    pub listening_since: Option<Time>,
    /// When each edge was last heard, whether or not the chain or the config names it.
    pub callers: BTreeMap<EdgeId, Time>,
    /// For each edge, a head of this chain and a head of its own which does not follow from that.
    pub forks: BTreeMap<EdgeId, (Place, Place)>,
    pub asked_at: Option<Time>,
    pub revivable_since: Option<Time>,
    pub founder_since: Option<Time>,
    pub pledge: Option<Pledge>,
    pub founding: Option<Founding>,
    pub setbacks: Option<(Time, u32)>,
    /// The voters that the operator has said are off.
    pub given_up: BTreeSet<EdgeId>,
}

/// Its dealings with removed edges.
#[derive(Clone, Default)]
pub struct FormerEdges {
    /// When the archive last gave reason to think that it has gone back.
    pub alarmed_at: Option<Time>,
    pub called_at: Option<Time>,
    /// When each last asked something.
    pub asked: BTreeMap<EdgeId, Time>,
}

#[derive(Clone, Copy)]
pub struct Pledge {
    pub founder: EdgeId,
    pub attempt: u64,
    pub incarnation: Incarnation,
    pub invited: Time,
    /// When a new group first called. The pledge then lasts until the archive has been read again.
    pub called: Option<Time>,
}

#[derive(Clone)]
pub struct Founding {
    pub attempt: u64,
    pub began: Time,
    pub invited: BTreeSet<EdgeId>,
    pub pledges: BTreeMap<EdgeId, (Incarnation, Summary)>,
    pub is_written: bool,
}

impl ColdStart {
    pub fn is_pledged(&self) -> bool {
        self.pledge.is_some()
    }

    /// Uses up the pledge, if it is for this seat.
    pub fn redeem(&mut self, seat: Incarnation) -> bool {
        let is_pledged = self.pledge.is_some_and(|pledge| pledge.incarnation == seat);
        if is_pledged {
            self.forget();
        }
        is_pledged
    }

    pub fn forget(&mut self) {
        let Self { setbacks, listening_since, .. } = *self;
        *self = Self { setbacks, listening_since, ..Self::default() };
    }

    pub fn back_off(&mut self, now: Time) {
        let recent = self.setbacks.filter(|(at, _)| now - *at < SETBACKS_COUNT_FOR);
        self.setbacks = Some((now, recent.map_or(0, |(_, earlier)| earlier + 1)));
    }

    pub fn note_fork(&mut self, edge: EdgeId, own: Place, theirs: Place) {
        self.forks.insert(edge, (own, theirs));
    }

    pub fn report(&self, edge: EdgeId) -> Option<&Report> {
        self.reports.get(&edge).map(|(_, report)| report)
    }

    pub fn is_backing_off(&self, now: Time) -> bool {
        self.setbacks.is_some_and(|(at, earlier)| {
            now - at
                < Duration::from_secs((2u64.saturating_pow(earlier) - 1).min(LONGEST_BACK_OFF_S))
        })
    }
}
