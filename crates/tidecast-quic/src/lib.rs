//! The QUIC connection between a console and its edge: quinn's state machine on a
//! [`tidecast_net::Socket`], carrying [`tidecast_wire::message`]s.

mod config;
mod congestion;
mod last_flight;
mod link;
mod port;
mod wire;

pub use config::{client_config, server_config, shard_of};
pub use link::{Link, LinkEvent};
pub use port::{Arrival, Port};
pub use quinn_proto::{ClientConfig, ConnectionHandle, Incoming, ServerConfig};
pub use wire::Wire;
