//! One shard of an edge, QUIC included, as a state machine.

mod connection_table;
mod handshake_queue;
mod host;
mod shard;

pub use host::{Activity, Host};
pub use shard::{Server, ServerConfig};
