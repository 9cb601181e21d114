//! What the application knows of the network that a console is on.

use std::net::SocketAddr;

use tidecast_wire::time::Time;

use crate::path::LineMemory;

#[derive(Clone, Copy, Default)]
pub(crate) struct Home {
    /// Where its router would have a repeater.
    pub router: Option<SocketAddr>,
    /// What an earlier download found there.
    pub memory: Option<LineMemory>,
    /// Since when the system has spoken a version of IGMP or MLD in which routers may ignore joins and leaves.
    pub old_querier: Option<Time>,
}
