//! Why an edge turns a console away.

use serde::{Deserialize, Serialize};

/// An edge's explicit answer in place of bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The token is malformed, expired or not the fleet's.
    #[error("the fleet does not accept this console's token")]
    BadToken,
    /// The operator removed this console.
    #[error("this console has been revoked")]
    Revoked,
    /// The operator took the title down.
    #[error("the title has been withdrawn")]
    Withdrawn,
    /// No title has this name yet.
    #[error("no title has this name")]
    UnknownTitle,
    /// The title's release time has not come.
    #[error("the title is not released yet")]
    NotReleased,
    /// The edge has no room for another console.
    #[error("the edge is full")]
    Overloaded,
    /// The edge can't reach a majority of the fleet, so it can't know who is revoked.
    #[error("the edge is cut off from the rest of the fleet")]
    NoQuorum,
    /// The edge is being taken out of service.
    #[error("the edge is draining")]
    Draining,
    /// The edge does not hold the object yet.
    #[error("the edge is still fetching the object")]
    Filling,
    /// The edge can't send a block just now. The connection stays open.
    #[error("the edge has no block to spare just now")]
    Busy,
    /// The console broke the protocol.
    #[error("the edge could not understand this console")]
    Misbehaved,
    /// Its identity has opened more connections to the edge than it may, and this is the oldest.
    #[error("this console has too many newer connections to the edge")]
    Superseded,
}

impl Refusal {
    /// Whether asking again, here or at another edge, is pointless.
    pub fn is_final(self) -> bool {
        matches!(self, Self::BadToken | Self::Revoked | Self::Withdrawn)
    }
}
