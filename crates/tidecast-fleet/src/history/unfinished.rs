//! Which long lists of consoles a chain has only some parts of.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::ConsoleId;

use super::guard::Subject;
use super::lists::RestOfList;
use super::state::State;

/// The most lists that are remembered.
const MOST_LISTS: usize = 16;

/// The lists that a chain has begun and not finished, each by its last console, with the slot of its latest part.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Unfinished(BTreeMap<ConsoleId, (u64, RestOfList)>);

impl State {
    /// Takes in the lists of the entry that has just been applied.
    pub(super) fn note_lists(&mut self, lists: &[RestOfList]) {
        if lists.is_empty() {
            return;
        }
        let mut all = self.lists.0.clone();
        all.extend(lists.iter().map(|rest| (rest.last.clone(), (self.head.slot, rest.clone()))));
        all.retain(|_, list| is_open(list, self));
        while all.len() > MOST_LISTS {
            let oldest = all.values().min_by_key(|list| list.0);
            oldest.map(|(_, rest)| rest.last.clone()).and_then(|last| all.remove(&last));
        }
        self.lists = Unfinished(all).into();
    }

    pub(super) fn unfinished_lists(&self) -> Vec<RestOfList> {
        let open = self.lists.0.values().filter(|list| is_open(list, self));
        open.map(|(_, rest)| rest.clone()).collect()
    }
}

fn is_open((slot, rest): &(u64, RestOfList), state: &State) -> bool {
    state.guard.last(&Subject::Console(rest.last.clone())).any < *slot
}
