//! The holders of passes that a shard has lately answered.
//!
//! Each has a session, so that it counts on its links, its channel and its relay as any console does.
//! That has no connection and takes no place. It is only a memory of the holder's last request: the
//! edge may lose it at any time, and makes it again from the next.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_wire::ids::ConsoleId;
use tidecast_wire::time::Time;

use super::session::{Context, Session};
use super::strain::Strain;
use crate::base::tuning::{CROWD, LULL, VISIT_SWEEP};
use crate::channels::shared::SharedState;

/// A download's own number, and its identity. With none, it sorts before all of that number.
pub(super) type VisitId = (u32, Option<ConsoleId>);

pub(super) struct Visit {
    pub stage: Stage,
    /// That of its last request.
    pub serial: u32,
    pub until: Time,
}

pub(super) enum Stage {
    Running(Box<Session>),
    /// With how many records of finished downloads the edge had made, its own among them.
    Finished(u64),
}

#[derive(Default)]
pub(super) struct Visits {
    by_id: BTreeMap<VisitId, Visit>,
    /// The first download number that the sweep has yet to look at.
    sweep_from: u32,
}

impl Visit {
    pub fn end(self, shared: &SharedState) {
        if let Stage::Running(session) = self.stage {
            session.end_visit(shared);
        }
    }
}

impl Visits {
    /// The caller must keep it again or end it.
    pub fn take(&mut self, id: &VisitId) -> Option<Visit> {
        self.by_id.remove(id)
    }

    pub fn keep(&mut self, id: VisitId, visit: Visit) {
        assert!(self.by_id.insert(id, visit).is_none(), "it was taken first");
    }

    /// Ends the visits that have run out, and keeps the others to what their links allow. Downloads' numbers are
    /// random, so an even share of those is an even share of the visits.
    pub fn sweep(&mut self, elapsed: Duration, context: Context<'_>) {
        let is_crowd = context.shared.stats.pass_holders.get() >= CROWD;
        let round = if is_crowd { LULL } else { VISIT_SWEEP };
        let share = elapsed.div_duration_f64(round).min(1.0) * f64::from(u32::MAX);
        let (first, last) = (self.sweep_from, self.sweep_from.saturating_add(share as u32));
        self.sweep_from = last.wrapping_add(1);
        let mut over = Vec::new();
        let from_first = self.by_id.range_mut((first, None)..);
        for (id, visit) in from_first.take_while(|(id, _)| id.0 <= last) {
            match &mut visit.stage {
                _ if context.moment.now >= visit.until => over.push(id.clone()),
                // Its next request does the same, and a full shard needs its time for those.
                _ if context.strain >= Strain::Full => {}
                Stage::Running(session) if session.is_superseded() => over.push(id.clone()),
                Stage::Running(session) => session.review_visit(context),
                Stage::Finished(_) => {}
            }
        }
        over.iter().filter_map(|id| self.take(id)).for_each(|visit| visit.end(context.shared));
    }
}
