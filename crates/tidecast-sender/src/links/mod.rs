//! Shares each link of the provider's network among the consoles below it.
//!
//! A console's attachment counts it on every link between it and the edges. Edges tell each
//! other those counts, and each works out the same allocation for a link from
//! their sum and from the link's estimated capacity. A console may do what all its links allow.

mod allocator;
#[cfg(test)]
mod allocator_tests;
mod attachment;
mod capacity;
mod channel_set;
mod console_links;
mod home;
mod link_state;
mod review;
mod samples;
mod status;
mod table;
mod title_cost;
mod unicast_share;
mod usage;

pub use channel_set::ChannelSet;
pub(crate) use console_links::ConsoleLinks;
pub(crate) use home::EdgeLoads;
pub(crate) use review::LinkReview;
pub use samples::Samples;
pub use status::{LinkStatus, LiveLinks};
pub(crate) use table::LinkTable;
pub use usage::{Crowd, LinkUsage, TitleUsage};
