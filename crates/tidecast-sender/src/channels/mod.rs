//! The sending of channels: which edge sends each, and the packets themselves.
//!
//! The [`ChannelSender`] hears the other edges (`peers`), ranks those that could send each channel
//! (`candidates`, `dealing`) and holds an `election` for it. A channel that falls to this edge gets an
//! `emitter`, which one of the [`Transmitter`]s runs for the layers that its `audience` may use. What
//! they fail to send decides the edge's `fitness`, and members learn whom to listen to from a
//! title's `sources`.

mod audience;
mod candidates;
pub(crate) mod channel_map;
mod channel_sender;
mod dealing;
mod election;
mod emitter;
pub(crate) mod fitness;
pub mod heartbeat;
mod lacking;
pub mod link_worker;
mod output;
mod peers;
pub(crate) mod reach;
mod read_ahead;
pub(crate) mod regions;
pub(crate) mod shared;
mod slewed_clock;
mod sources;
mod strand;
mod title_state;
mod transmission;
mod transmitter;

pub use channel_sender::ChannelSender;
pub use output::{ChannelOutput, Unsent};
pub(crate) use sources::{SourceTable, Urgency};
pub use transmitter::Transmitter;
