//! The edge's side of the protocol.
//!
//! An edge runs one [`ChannelSender`], which talks to the other edges and has [`Transmitter`]s
//! send its share of the channels, and any number of [`Server`]s, each of which serves some of its
//! consoles. They meet in a [`SharedState`].
//!
//! The folders build on each other in this order: `base`, `census`, `finished`, `links`, `channels`, `sessions`, `server`.

mod base;
pub mod census;
mod channels;
pub mod finished;
pub mod links;
pub mod plan;
mod server;
mod sessions;
pub mod stats;

pub use base::blocks::{Blocks, Completion, Read};
pub use base::faults;
pub use base::moment::Moment;
pub use base::pass_keys::PassKeys;
pub use base::places::CONNECTIONS_PER_IDENTITY;
pub use base::tuning::NEWCOMER_COST;
pub use channels::channel_map::CHANNEL_PORT;
pub use channels::heartbeat;
pub use channels::link_worker::LinkWorker;
pub use channels::shared::{Limits, SharedState};
pub use channels::{ChannelOutput, ChannelSender, Transmitter, Unsent};
pub use server::{Activity, Host, Server, ServerConfig};
pub use sessions::{
    Connections, CurrentLease, Holders, PassAnswer, Permit, Service, SessionId, SessionTable,
    Strain, TicketTable,
};
pub use tidecast_quic::{Transmit, shard_of};
