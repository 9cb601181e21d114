//! The source addresses for which a console joins one channel's groups.
//!
//! Each source costs an entry in every gateway and router on the way, so a join names only the
//! channel's sender and its standby. The edge sends a new list when those change. If the console's
//! own edge fails together with both, no list comes, and the console finds the new sender by
//! joining for the reserves too.

use std::net::IpAddr;

use tidecast_wire::message::{JOINED_SOURCES, MAX_SOURCES};

pub(crate) struct Sources {
    /// The sender, its standby, and the reserves in the order in which they would take over.
    ranked: Vec<IpAddr>,
    with_reserves: bool,
}

impl Sources {
    pub fn new(sender: IpAddr, standbys: &[IpAddr]) -> Self {
        let ranked = [&sender].into_iter().chain(standbys).take(MAX_SOURCES).copied().collect();
        Self { ranked, with_reserves: false }
    }

    pub fn all(&self) -> &[IpAddr] {
        &self.ranked
    }

    /// The sources to join for, the sender first.
    pub fn joined(&self) -> &[IpAddr] {
        let most = if self.with_reserves { MAX_SOURCES } else { JOINED_SOURCES };
        &self.ranked[..most.min(self.ranked.len())]
    }

    pub fn with_reserves(&self, with_reserves: bool) -> Self {
        Self { ranked: self.ranked.clone(), with_reserves }
    }
}
