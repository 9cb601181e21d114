//! Lists of consoles that are too long for one edit. Only their command knows that its edits belong together.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::ConsoleId;

use super::guard::Subject;
use super::state::State;

/// The most unfinished lists that are remembered.
const MOST_LISTS: usize = 16;

/// What a command has yet to send after one part of its list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestOfList {
    /// Whether it revokes them, or lets them back in.
    pub revokes: bool,
    /// How many consoles.
    pub consoles: u64,
    /// The last of them. Lists go in order, so any later edit that names this one ends the matter.
    pub last: ConsoleId,
}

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
