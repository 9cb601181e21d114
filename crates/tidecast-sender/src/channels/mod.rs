//! The sending of channels: which edge sends each, and the packets themselves.
//!
//! The [`ChannelSender`] hears the other edges (`peers`), ranks those that could send each channel
//! (`candidates`) and holds an `election` for it. A channel that falls to this edge gets a
//! `carousel`, which one of the [`Transmitter`]s runs, with a `companion_sender` for each kind of
//! parity that is wanted. What they fail to send decides the edge's `fitness`, and
//! members learn whom to listen to from a title's `sources`.

mod candidates;
mod carousel;
mod channel_sender;
mod companion_sender;
mod election;
mod fitness;
mod peers;
mod read_ahead;
mod repair_queue;
mod sources;
mod title_state;
mod transmitter;

pub use channel_sender::ChannelSender;
pub(crate) use sources::{SourceTable, Urgency};
pub use transmitter::{ChannelOutput, Transmitter, Unsent};
