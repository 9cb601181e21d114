//! What a simulated process remembers of the feed.

use tidecast_fleet::feed::{Have, Input, Kept, Offer, Replica};
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::Feed;
use tidecast_wire::time::Time;

/// A process's replica, and all that it waits for. An image of the process has those too.
#[derive(Clone)]
pub struct FeedProcess {
    pub replica: Replica,
    pub served: Feed,
    pub ticks_at: Time,
    /// Each with the true time from which it can end.
    pub pending: Vec<(Time, Pending)>,
}

#[derive(Clone)]
pub enum Pending {
    Input(Input),
    /// A question, which asks for tables too if it has a fetch's number.
    Question {
        edge: EdgeId,
        fetch: Option<(u64, Have)>,
        until: Time,
    },
    Store(Box<Kept>),
    /// A quorum read that was asked for at this time by the boot clock.
    Read(u64, Time),
}

impl FeedProcess {
    pub fn offer(&self) -> Offer {
        self.replica.offer()
    }

    pub fn give(&mut self, input: Input, at: Time) {
        self.pending.push((at, Pending::Input(input)));
    }
}
