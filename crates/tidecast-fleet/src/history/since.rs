//! Whether a grant came after a ban that is in another history.

use serde::{Deserialize, Serialize};

/// A moment, as far as one history can tell it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Since {
    /// The last slot from before it.
    pub slot: u64,
    /// Its time of day, in milliseconds since 1970, if the edges' clocks agreed on that.
    pub time: Option<u64>,
}

impl Since {
    /// One that is no later than either.
    pub(super) fn earliest(self, other: Self) -> Self {
        Self { slot: self.slot.min(other.slot), time: self.time.min(other.time) }
    }

    /// Times decide where both have one. Slots can't tell the order of two histories that ran side by side.
    pub(super) fn is_after(self, other: Self) -> bool {
        match self.time.zip(other.time) {
            Some((own, theirs)) => own > theirs,
            None => self.slot > other.slot,
        }
    }
}
