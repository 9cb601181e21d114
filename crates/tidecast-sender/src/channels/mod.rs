//! The sending of channels: which edge sends each, and the packets themselves.

mod carousel;
mod channel_sender;
mod election;
mod link_review;
mod title_state;

pub use channel_sender::ChannelSender;
