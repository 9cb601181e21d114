//! What the edges agree on: the replicated log, key epochs and fleet time, and the mutually
//! authenticated connections that carry them. [`Fleet`] is the way in; `docs/internals/fleet.md` has the rules.

mod clock;
mod codec;
mod elections;
mod error;
mod fleet;
#[cfg(any(fuzzing, test))]
pub mod fuzzing;
mod leader;
mod limits;
mod log;
mod node;
mod pause_watch;
mod protocol;
mod raft_config;
mod raft_network;
mod recovery;
pub mod rpc;
mod start;
mod status;
mod tasks;
#[cfg(test)]
mod tests;
mod transport;
mod wall_clock;

pub use codec::Malformed;
pub use error::{Error, Rejection};
pub use fleet::Fleet;
pub use limits::MAX_REVOKED;
pub use log::command::{Edit, HoldReason, Position, Revocation, Seen, Stamp};
pub use log::fact::{Advice, Ban, Fact, Lift, Lifted, Place, Standing, Subject, UNMARKED};
pub use log::records::{Records, Showing};
pub use status::FleetStatus;
pub use tasks::membership::Members;
pub use transport::admin::{AdminConnection, admin_connect};
pub use transport::datagram::MAX_DATAGRAM;
pub use transport::gatekeeper::HAS_EXPIRED;
pub use transport::listener::Inbox;
pub use transport::service::Service;
