//! What the edges agree on: the fleet's history, key epochs and fleet time, and the mutually
//! authenticated connections that carry them. [`Fleet`] is the way in; `docs/internals/fleet.md` has the rules.

mod archive;
mod clock;
mod codec;
mod copy;
mod error;
pub mod feed;
mod fleet;
mod format;
#[cfg(any(fuzzing, test))]
pub mod fuzzing;
mod history;
mod limits;
pub mod node;
mod number_file;
mod outlook;
pub mod rpc;
mod runtime;
mod status;
#[cfg(test)]
mod tests;
mod transport;
mod wall_clock;

pub use archive::following::Following;
pub use archive::{Archive, ArchiveError, Move, Relocation};
pub use codec::Malformed;
pub use copy::{COPY_FILE, LocalCopy};
pub use error::{Error, OldFormat, Rejection, StrandedTitle};
pub use fleet::Fleet;
pub use format::Format;
pub use history::chain::{BadEntry, Chain};
pub use history::command::{Command, Intent};
pub use history::edit::Edit;
pub use history::entry::{ArchiveId, Genesis, Place, Stamp};
pub use history::lists::RestOfList;
pub use history::memory::{MemoryLimit, SpareMemory};
pub use history::roster::{Edge, MAX_VOTERS, Members, Voters, majority};
pub use history::seal::Flaw;
pub use history::state::State;
pub use limits::MAX_REVOKED;
pub use node::{Outcome, Position, Standing};
pub use outlook::Outlook;
pub use runtime::deadlines::with_deadlines;
pub use status::FleetStatus;
pub use tidecast_wire::catalogue::HELD;
pub use transport::admin::{
    AdminConnection, SHOWS_REVOKED, admin_connect, admin_connect_patiently,
};
pub use transport::datagram::MAX_DATAGRAM;
pub use transport::gatekeeper::HAS_EXPIRED;
pub use transport::listener::Inbox;
pub use transport::service::Service;
