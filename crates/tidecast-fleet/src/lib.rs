//! What the edges agree on: the replicated log, key epochs and fleet time, and the mutually
//! authenticated connections that carry them. [`Fleet`] is the way in; `docs/fleet.md` has the rules.

mod clock;
mod codec;
mod epochs;
mod error;
mod fleet;
mod founding;
#[cfg(any(fuzzing, test))]
pub mod fuzzing;
mod leader;
mod log;
mod membership;
mod node;
mod reads;
mod recovery;
mod requests;
mod revocations;
pub mod rpc;
mod status;
#[cfg(test)]
mod tests;
mod transport;
mod wall_clock;

pub use codec::Malformed;
pub use error::{Error, Rejection};
pub use fleet::Fleet;
pub use status::FleetStatus;
pub use transport::{AdminConnection, Inbox, MAX_DATAGRAM, Service, admin_connect};
