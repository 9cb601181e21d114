//! Which long lists of consoles a chain has only some parts of.

use std::collections::BTreeMap;

use tidecast_wire::ids::ConsoleId;

use super::guard::Subject;
use super::lists::RestOfList;
use super::state::State;

/// The most lists that are remembered.
const MOST_LISTS: usize = 16;

/// The lists that a chain has begun and not finished, each by its last console, with the slot of its latest part.
#[derive(Clone, Default)]
pub(super) struct Unfinished(BTreeMap<ConsoleId, (u64, RestOfList)>);

impl Unfinished {
    /// Takes in the entry that has led to `state`.
    pub fn note(&mut self, lists: Vec<RestOfList>, state: &State) {
        self.0.extend(lists.into_iter().map(|rest| (rest.last.clone(), (state.head.slot, rest))));
        // A finished one is kept while there is room, since its last entry may yet lose its slot.
        while self.0.len() > MOST_LISTS {
            let least = self.0.values().min_by_key(|list| (is_open(list, state), list.0));
            least.map(|(_, rest)| rest.last.clone()).and_then(|last| self.0.remove(&last));
        }
    }

    pub fn until(&self, slot: u64) -> Self {
        Self(self.0.clone().into_iter().filter(|(_, (latest, _))| *latest <= slot).collect())
    }

    pub fn open(&self, state: &State) -> Vec<RestOfList> {
        self.0.values().filter(|list| is_open(list, state)).map(|(_, rest)| rest.clone()).collect()
    }
}

fn is_open((slot, rest): &(u64, RestOfList), state: &State) -> bool {
    state.guard.last(&Subject::Console(rest.last.clone())).any < *slot
}
