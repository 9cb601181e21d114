//! The formats of the fleet's history. `history/format.rs` says what each can hold.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a history's entries may hold. A build that reads one format reads every earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Format(pub(crate) u16);

impl Format {
    /// That of versions 0.5 and 0.6.
    pub const V0_6: Self = Self(1);
    /// That of version 0.7.
    pub const V0_7: Self = Self(2);
    /// The last that this build reads, and the one in which it begins a history.
    pub const NEWEST: Self = Self::V0_7;

    pub(crate) fn is_first(&self) -> bool {
        *self == Self::V0_6
    }
}

/// An entry or a message that names no format is from before there were any others.
impl Default for Format {
    fn default() -> Self {
        Self::V0_6
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
