//! Which long lists of consoles a chain has only some parts of.

use super::guard::Subject;
use super::lists::{RestOfList, Unfinished};
use super::state::State;

/// The most lists that are remembered.
const MOST_LISTS: usize = 16;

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
