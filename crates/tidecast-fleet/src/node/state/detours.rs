//! The ways round broken paths that an edge is using.

use std::collections::BTreeMap;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

#[derive(Clone, Default)]
pub struct Detours {
    pub own: Option<Detour>,
    pub asked_at: Option<Time>,
    /// For a leader, the edge through which each follower's message last came, and when.
    pub ways_back: BTreeMap<EdgeId, (EdgeId, Time)>,
}

/// An edge that reaches a leader which does not answer this one.
#[derive(Clone, Copy)]
pub struct Detour {
    pub leader: EdgeId,
    pub via: EdgeId,
    pub since: Time,
}
