//! The order in which a history took its commands, for checking it from outside.

use std::ops::RangeInclusive;

use super::chain::Chain;
use super::entry::Verdict;

impl Chain {
    /// The IDs of the edits that were made in these slots, with `None` for each that returned from a lost history.
    pub fn edits_made(&self, slots: RangeInclusive<u64>) -> Vec<Option<u64>> {
        let id_of = |(id, verdict)| match verdict {
            Verdict::Made(_) => Some(Some(id)),
            Verdict::Reinstated(_) => Some(None),
            Verdict::Refused(_) => None,
        };
        self.verdicts(slots).filter_map(id_of).collect()
    }
}
