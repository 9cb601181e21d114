//! Which orphans an edge proposes now. One from a history that had reached a later format waits until this one has.

use std::collections::BTreeSet;

use tidecast_wire::ids::Name;

use super::message::Request;
use crate::copy::Notes;
use crate::history::edit::Edit;
use crate::history::state::State;

/// The orphans that are sent at a time.
const AT_ONCE: usize = 64;

pub(super) struct Returning<'a> {
    notes: &'a Notes,
    state: &'a State,
    /// The titles that are not up, and whose publishes wait. A restriction of one would take nothing from consoles,
    /// and would overtake its publish.
    awaited: BTreeSet<&'a Name>,
}

impl<'a> Returning<'a> {
    pub fn new(notes: &'a Notes, state: &'a State) -> Self {
        let is_up = |name| state.catalogue.titles.get(name).is_some_and(|title| !title.withdrawn);
        let awaited = notes.orphans.iter().filter_map(|(_, edit)| match edit {
            Edit::Publish(name, _) if edit.format() > state.format && !is_up(name) => Some(name),
            _ => None,
        });
        Self { notes, state, awaited: awaited.collect() }
    }

    /// Whether the history may lack a ban that the edge has.
    pub fn has_bans(&self) -> bool {
        let mut edits = self.notes.orphans.iter().map(|(_, edit)| edit);
        edits.any(|edit| !matches!(edit, Edit::Publish(..)) && !self.follows_its_publish(edit))
    }

    pub fn requests(&self) -> Vec<Request> {
        let due = self.notes.orphans.iter().filter(|(stamp, edit)| {
            self.state.decided.get(&stamp.id).is_none()
                && edit.format() <= self.state.format
                && !self.follows_its_publish(edit)
        });
        let request = |mut request: Request| {
            // A publish returns with its last release time.
            if let Edit::SetBranch { releases, .. } = &mut request.edit {
                releases.retain(|(title, _)| !self.awaited.contains(title));
            }
            request.intent.indexes.extend(self.notes.indexes.get(&request.stamp.id).cloned());
            request
        };
        due.take(AT_ONCE).cloned().map(Request::orphan).map(request).collect()
    }

    fn follows_its_publish(&self, edit: &Edit) -> bool {
        matches!(edit, Edit::Withdraw(name) | Edit::Reschedule(name, _) if self.awaited.contains(name))
    }
}
