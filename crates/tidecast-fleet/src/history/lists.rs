//! Lists of consoles that are too long for one edit. Only their command knows that its edits belong together.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidecast_wire::ids::ConsoleId;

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
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Unfinished(pub BTreeMap<ConsoleId, (u64, RestOfList)>);
