//! The operator's commands: the edge's side in [`serve`], and the operator's in [`Client`].

mod certificates;
mod client;
mod disk_faults;
mod link;
mod maintenance;
mod protocol;
mod publish;
mod report;
mod server;
mod spread;
mod status;

use std::time::Duration;

pub use client::{BATCH, Client};
pub use disk_faults::watch_disk;
pub use maintenance::Step;
pub use protocol::{PublishOptions, TimeOfDay};
pub use publish::{Progress, Published, Stage};
pub use report::{EdgeReport, Health, TitleStatus};
pub use server::serve;
pub use status::{EdgeStatus, Status};
pub use tidecast_fleet::{
    Advice, Ban, Fact, HoldReason, Lift, Lifted, MAX_REVOKED, Members, Place, Position, Records,
    Revocation, Seen, Showing, Stamp, Standing, Subject, UNMARKED,
};
pub use tidecast_sender::links::{LinkStatus, RelayStatus};
use tidecast_wire::ids::{EdgeId, Name, ObjectId};

/// The most things to do that the fleet lists at once.
pub const MAX_ADVICE: usize = 100_000;

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Why a command failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The command's threads could not start.
    #[error("can't start the admin client: {0}")]
    Start(std::io::Error),
    /// The operator's credentials are missing or wrong.
    #[error(transparent)]
    Credentials(#[from] tidecast_trust::Error),
    /// No edge answered.
    #[error("no edge answers: {0}")]
    Unreachable(String),
    /// One particular edge didn't answer.
    #[error("edge {0} doesn't answer: {1}")]
    EdgeUnreachable(EdgeId, String),
    /// Edges answered, but none could get a majority's agreement. The command can be run again.
    #[error("the fleet had no working majority for {} s: {cause}", .waited.as_secs())]
    NoQuorum {
        /// How long it was tried.
        waited: Duration,
        /// What the last edge to be asked said.
        cause: String,
    },
    /// The fleet turned the command down.
    #[error("{0}")]
    Refused(String),
    /// Another command has changed the same thing since this one began, so this one was not carried out.
    #[error("{0}")]
    Overtaken(String),
    /// The edges run a version that does not understand the command, or the other way round.
    #[error("this is Tidecast {VERSION}, and no edge that answers can work with it: {0}")]
    Incompatible(String),
    /// Taking the edge out could lose the fleet's majority, or a title. Nothing was done.
    #[error("the fleet can't spare edge {edge} now: {cause}")]
    EdgeNeeded {
        /// The edge.
        edge: EdgeId,
        /// What depends on it.
        cause: String,
    },
    /// The name is published already, with other bytes.
    #[error("{name} is already the object {object}, and a name never changes its bytes")]
    NameTaken {
        /// The name.
        name: Name,
        /// What it stands for.
        object: String,
    },
    /// The bytes are not those that the operator meant.
    #[error("its {length} bytes have the BLAKE3 hash {found}, and {expected} was expected")]
    UnexpectedHash {
        /// The operator's hash.
        expected: ObjectId,
        /// The bytes'.
        found: ObjectId,
        /// How many there were.
        length: u64,
    },
    /// The file is unreadable or too large, or changed while it was read.
    #[error(transparent)]
    Source(#[from] tidecast_store::Error),
    /// Too few edges took the object, so it was not published.
    #[error("nothing was published, because {needed} edges must store the object: {edges}")]
    NotStored {
        /// A majority.
        needed: usize,
        /// How each edge fared.
        edges: String,
    },
}

/// The fewest of `edges` that are more than half.
fn majority(edges: usize) -> usize {
    edges / 2 + 1
}
