//! What a command asks of the leader.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;

use super::edit::Edit;
use super::lists::RestOfList;

/// An edit, with what the leader must know to work out all that follows from it.
#[derive(Clone, Debug)]
pub struct Command {
    /// What the command names.
    pub edit: Edit,
    /// It is never stored.
    pub intent: Intent,
}

/// What an edit does not say by itself.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Intent {
    /// The earliest and the latest that the time of day can be, in seconds since 1970.
    pub time: Option<(u64, u64)>,
    /// Whether a build that is new or withdrawn is to wait for a branch.
    pub hold: bool,
    /// Whether a build that has been withdrawn is to be refused, as it is to an import with no `--restore`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub keeps_withdrawal: bool,
    /// Whether a publish states a release time, and does not merely keep the one that it finds.
    pub states_time: bool,
    /// The parts that the index which is being published names.
    pub parts: Option<BTreeSet<Name>>,
    /// Indexes and previews for the history to keep.
    pub indexes: Vec<Bytes>,
    /// What is left of the list of which the edit is a part.
    pub rest: Option<RestOfList>,
}

impl Intent {
    pub(crate) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl From<Edit> for Command {
    fn from(edit: Edit) -> Self {
        Self { edit, intent: Intent::default() }
    }
}

impl From<Edit> for Box<Command> {
    fn from(edit: Edit) -> Self {
        Self::new(edit.into())
    }
}
