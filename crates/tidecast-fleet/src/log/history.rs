//! Telling whether a log is the one that a command saw.
//!
//! A restored log uses its indexes again, but never a term.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::command::{Seen, Stamp};
use super::fact::Place;
use super::types::LogId;

/// A fence is no lower than the seconds since 2026 times this, so a later one is above those that were lost.
pub const TERMS_A_SECOND: u64 = 1 << 24;
/// A command from an earlier term than these counts as one from a lost history.
const TERMS_KEPT: usize = 1024;

/// Where a log's terms and holds began.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    terms: Arc<Vec<Place>>,
    holds: Arc<Vec<u64>>,
}

impl Place {
    pub(crate) fn of(entry: Option<LogId>) -> Self {
        entry.map(|id| Self { term: id.leader_id.term, index: id.index }).unwrap_or_default()
    }

    /// When the last fence before it was drawn, in seconds since 2026.
    pub(crate) fn fenced_at(self) -> u64 {
        self.term / TERMS_A_SECOND
    }
}

impl From<Place> for Stamp {
    fn from(place: Place) -> Self {
        Seen(place.index).into()
    }
}

impl History {
    /// If the log has this entry, the index before which it has all that followed. A hold may hide a gap.
    pub fn whole_until(&self, place: Place) -> Option<u64> {
        let start = self.terms.iter().rfind(|start| start.index <= place.index)?;
        let hold = self.holds.iter().copied().find(|hold| *hold > place.index);
        (start.term == place.term && place.term != 0).then_some(hold.unwrap_or(u64::MAX))
    }

    /// The last entry of each term, with the first of the next.
    pub fn changes_of_term(&self) -> impl Iterator<Item = [Place; 2]> {
        self.terms.windows(2).map(|it| [Place { index: it[1].index - 1, ..it[0] }, it[1]])
    }

    pub(super) fn reach(&mut self, place: Place) {
        if self.terms.last().is_none_or(|start| start.term != place.term) {
            let terms = Arc::make_mut(&mut self.terms);
            terms.push(place);
            terms.drain(..terms.len().saturating_sub(TERMS_KEPT));
            Arc::make_mut(&mut self.holds).retain(|hold| *hold >= terms[0].index);
        }
    }

    pub(super) fn note_hold(&mut self, index: u64) {
        if !self.terms.is_empty() {
            Arc::make_mut(&mut self.holds).push(index);
        }
    }
}
