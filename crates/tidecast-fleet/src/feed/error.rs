//! What can go wrong with the feed.

use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::MAX_FED_PREFIXES;

use crate::error::edge_list;

/// Why the feed can't be changed or read.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it all")]
pub enum FeedError {
    #[error("it does not lead the fleet")]
    NotLeader,
    #[error("it has yet to find the latest feed")]
    NotLevel,
    #[error("most voters did not store the feed in time")]
    NoMajority,
    #[error("most voters can't store the feed: {0}")]
    NotStored(String),
    #[error(
        "too few disks can vouch for the feed, so it may lack changes that only {} can have. Start what is down, or send the whole feed again",
        edge_list(.0)
    )]
    InDoubt(Vec<EdgeId>),
    #[error("the feed has had later changes since this command began, which it might undo")]
    Overtaken,
    #[error("a feed has at most {MAX_FED_PREFIXES} prefixes")]
    TooMany,
    #[error("the limit on an edge's memory leaves no room for so large a feed")]
    NoRoom,
    #[error("the feed was cut short or damaged on its way: {0}")]
    Transfer(String),
}
