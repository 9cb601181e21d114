//! What an edge knows of the formats that the others can read.

use std::collections::BTreeMap;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::format::Format;

#[derive(Clone, Default)]
pub struct Upgrade {
    /// When each edge last said which is the newest that it reads, and that format.
    pub words: BTreeMap<EdgeId, (Time, Format)>,
    /// When this one last did.
    pub said_at: Option<Time>,
}
