//! The source addresses for which a console joins one channel's groups.
//!
//! Each source costs an entry in every gateway and router on the way, so a join names only the
//! channel's sender and its standby. The edge sends a new list when those change. If the console's
//! own edge fails together with both, no list comes, and the console finds the new sender by
//! joining for the reserves too. On a sparse channel that takes over a second, so there a console whose
//! own edge is the sender or the standby joins for the first reserve from the start.

use std::net::IpAddr;

use tidecast_wire::message::{JOINED_SOURCES, MAX_SOURCES};

pub(crate) struct Sources {
    /// The sender, its standby, and the reserves in the order in which they would take over.
    ranked: Vec<IpAddr>,
    with_reserves: bool,
    /// How many it joins for without the reserves.
    usual: usize,
}

impl Sources {
    pub fn new(sender: IpAddr, standbys: &[IpAddr]) -> Self {
        let ranked = [&sender].into_iter().chain(standbys).take(MAX_SOURCES).copied().collect();
        Self { ranked, with_reserves: false, usual: JOINED_SOURCES }
    }

    /// Has the console outlast the death of its own `edge` and any one other with no new list.
    pub fn outlasting(self, edge: Option<IpAddr>) -> Self {
        let is_one_of_them = self.ranked.iter().take(JOINED_SOURCES).any(|it| Some(*it) == edge);
        Self { usual: JOINED_SOURCES + usize::from(is_one_of_them), ..self }
    }

    pub fn all(&self) -> &[IpAddr] {
        &self.ranked
    }

    /// The sources to join for, the sender first.
    pub fn joined(&self) -> &[IpAddr] {
        let most = if self.with_reserves { MAX_SOURCES } else { self.usual };
        &self.ranked[..most.min(self.ranked.len())]
    }

    pub fn with_reserves(&self, with_reserves: bool) -> Self {
        Self { ranked: self.ranked.clone(), with_reserves, ..*self }
    }
}
