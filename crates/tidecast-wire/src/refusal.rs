//! Why an edge turns a console away.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// An edge's explicit answer in place of bytes.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    Encode,
    Decode,
    thiserror::Error,
)]
#[cbor(index_only)]
pub enum Refusal {
    /// The token is malformed, or no key that the fleet trusts has signed it for this use.
    #[error("the fleet does not accept this console's token")]
    #[n(0)]
    BadToken,
    /// The operator removed this console.
    #[error("this console has been revoked")]
    #[n(1)]
    Revoked,
    /// The operator took the title down.
    #[error("the title has been withdrawn")]
    #[n(2)]
    Withdrawn,
    /// No title has this name yet.
    #[error("no title has this name")]
    #[n(3)]
    UnknownTitle,
    /// The title's release time has not come.
    #[error("the title is not released yet")]
    #[n(4)]
    NotReleased,
    /// The edge has no room for another console.
    #[error("the edge is full")]
    #[n(5)]
    Overloaded,
    /// The edge can't reach a majority of the fleet, so it can't know who is revoked.
    #[error("the edge is cut off from the rest of the fleet")]
    #[n(6)]
    NoQuorum,
    /// The edge is being taken out of service.
    #[error("the edge is draining")]
    #[n(7)]
    Draining,
    /// The edge does not hold the object yet.
    #[error("the edge is still fetching the object")]
    #[n(8)]
    Filling,
    /// The edge can't send a block just now. The connection stays open.
    #[error("the edge has no block to spare just now")]
    #[n(9)]
    Busy,
    /// The console broke the protocol.
    #[error("the edge could not understand this console")]
    #[n(10)]
    Misbehaved,
    /// Its identity has opened more connections to the edge than it may, and this is the oldest.
    #[error("this console has too many newer connections to the edge")]
    #[n(11)]
    Superseded,
    /// A reason that a newer edge gave, and this build doesn't know.
    #[default]
    #[error("the edge gave a reason that this version does not know")]
    #[n(12)]
    Unknown,
    /// A block that the console may need is on no edge.
    #[error("no edge has a good copy of the title, so its operator must publish it again")]
    #[n(13)]
    Lost,
    /// A fleet that was restored has published the name again, as other bytes or in other blocks.
    /// The console finds this from an offer. A new download gets the new object.
    #[error("the title was replaced after this download began, so it must be started again")]
    #[n(14)]
    Replaced,
    /// The edge has stopped hearing this console. The connection stays open.
    #[error("the edge hears nothing from this console")]
    #[n(15)]
    Unheard,
    /// The edge has stopped hearing many consoles. The connection stays open, and the console
    /// must send little until the time to retry.
    #[error("the edge is congested, and has asked its consoles to hold off")]
    #[n(16)]
    Congested,
    /// The token's time is up. The console waits for its application to renew it.
    #[error("this console's token has expired")]
    #[n(20)]
    TokenExpired,
    /// The token's time has not come.
    #[error("this console's token is not valid yet")]
    #[n(21)]
    TokenNotYetValid,
    /// The token, or the key that signed it, is limited to other titles.
    #[error("this console's token is not for this title")]
    #[n(22)]
    NotEntitled,
    /// The token is good by some edges' clocks and not by others, and nothing shows which are right.
    #[error("the edges' clocks disagree about whether this console's token is good")]
    #[n(31)]
    ClocksDisagree,
    /// The fleet serves only the addresses in its map, and the console has another.
    #[error("this console is outside the network that the fleet serves")]
    #[n(40)]
    Outsider,
}

impl Refusal {
    /// Whether the console is still being served, and only has to wait.
    pub fn keeps_connection(self) -> bool {
        matches!(self, Self::Busy | Self::Unheard | Self::Congested)
    }

    /// Whether the edge, or the way to it, has no room for the console now.
    pub fn is_for_want_of_room(self) -> bool {
        matches!(self, Self::Overloaded | Self::Congested)
    }

    /// Whether only another token could change the answer.
    pub fn needs_another_token(self) -> bool {
        matches!(self, Self::BadToken | Self::TokenExpired | Self::NotEntitled)
    }

    /// Whether asking again with the same token, here or at another edge, is pointless.
    pub fn is_final(self) -> bool {
        self.needs_another_token()
            || matches!(
                self,
                Self::Revoked | Self::Withdrawn | Self::Lost | Self::Replaced | Self::Outsider
            )
    }
}
