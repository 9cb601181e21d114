//! What a run says of itself as it goes.

use std::ops::Add;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// How this host's consoles are doing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// From time 0.
    pub elapsed: Duration,
    /// How many there are to be.
    pub consoles: usize,
    /// Those that have arrived.
    pub started: usize,
    /// Those that are on a channel now.
    pub members: usize,
    /// Those that have their copy.
    pub complete: usize,
    /// What all of them want.
    pub wanted_bytes: u64,
    /// What they have received of it, decoded or not.
    pub delivered_bytes: u64,
    /// What has gone down the backbone.
    pub backbone_bytes: u64,
}

impl Add for Progress {
    type Output = Self;

    fn add(self, more: Self) -> Self {
        Self {
            elapsed: self.elapsed.max(more.elapsed),
            consoles: self.consoles + more.consoles,
            started: self.started + more.started,
            members: self.members + more.members,
            complete: self.complete + more.complete,
            wanted_bytes: self.wanted_bytes + more.wanted_bytes,
            delivered_bytes: self.delivered_bytes + more.delivered_bytes,
            backbone_bytes: self.backbone_bytes + more.backbone_bytes,
        }
    }
}
