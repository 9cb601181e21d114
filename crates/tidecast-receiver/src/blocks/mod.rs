//! Turns symbols into proven blocks, and decides what to do about those that are lost.

mod channel_receiver;
mod gaps;
mod protection_choice;
mod tracker;
mod windows;

pub(crate) use channel_receiver::ChannelReceiver;
pub(crate) use tracker::BlockTracker;
