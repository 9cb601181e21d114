//! The operator's commands: the edge's side in [`serve`], and the operator's in [`Client`].

mod absent;
mod certificates;
mod client;
mod disk_faults;
mod finished;
mod guard;
mod history;
mod link;
mod maintenance;
mod old_archives;
mod protocol;
mod publish;
mod recent;
mod repeaters;
mod report;
mod roster;
mod seeding;
mod server;
mod spread;
mod status;
mod unconfirmed;
mod watch;

use std::time::Duration;

pub use self::repeaters::Repeaters;
pub use client::{BATCH, Ban, Client};
pub use disk_faults::watch_disk;
pub use history::{
    HISTORY_WAIT, archived_state, check_archive_of, check_certificate, hear_archive,
};
pub use maintenance::Step;
pub(crate) use protocol::WORST_LINKS;
pub use protocol::{Basis, BuildIndex, Fed, PublishOptions, TimeOfDay, TimedRelease};
pub use publish::{Progress, Published, Stage, Upload};
pub use recent::LastMinute;
pub use report::{EdgeReport, Health, TitleStatus};
pub use seeding::{Seed, Seeded};
pub use server::serve;
pub use status::{EdgeStatus, Status, vital_site_warning};
use tidecast_fleet::majority;
pub use tidecast_fleet::{
    Edge, Edit, Genesis, MAX_REVOKED, MAX_VOTERS, Members, Outcome, Standing,
};
pub use tidecast_sender::links::{LinkStatus, RelayStatus};
pub use tidecast_store::{OpenFile, SharedBytes, SharedExtent};
use tidecast_wire::ids::{EdgeId, Name, ObjectId};
pub use watch::{Look, Watcher};

pub use crate::download_log::LogEntry;
pub use crate::feed::FeedKind;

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
    /// Most voters have synced the ban, but the archive has not taken it yet. The fleet keeps trying.
    #[error(
        "it is in force, but not yet confirmed, as the archive has not taken it. The fleet keeps trying: see `tidecast status`"
    )]
    InForce,
    /// The same for a change that grants access, which it does only once it is confirmed.
    #[error(
        "it is not yet confirmed, and grants nothing until the archive takes it. See `tidecast status`, and then run this again to finish"
    )]
    Waiting,
    /// A revocation shuts out so many edges that the rest can't confirm it.
    #[error(
        "it is not yet confirmed, as it leaves too few edges. This folder and those edges keep it, and the archive gets it once most edges run with good certificates"
    )]
    ShutsOutMajority,
    /// The archive did not answer, or is not fit to be one.
    #[error(transparent)]
    Archive(#[from] tidecast_archive::Error),
    /// A history can't begin in this archive.
    #[error("{0} has a history of this fleet already")]
    HasHistory(String),
    /// The folder's copy of the history can't be read or written.
    #[error(transparent)]
    Copy(#[from] tidecast_fleet::Error),
    /// The folder's copy ends with this entry, which the fleet lacks.
    #[error(
        "the fleet has lost changes: its history lacks entry {0} of this folder's copy. See `tidecast seed-archive --help`"
    )]
    LostHistory(u64),
    /// The fleet lacks bans on these, which the folder has seen wait for the archive, and keeps in this file.
    #[error(
        "the fleet has lost changes that it had not confirmed, and that took access away. Repeat them for {0}, or delete {file} to give them up",
        file = .1.display()
    )]
    LostBans(String, std::path::PathBuf),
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

impl Error {
    /// Whether the folder shows that the fleet has lost changes.
    pub fn is_loss(&self) -> bool {
        matches!(self, Self::LostHistory(_) | Self::LostBans(..))
    }

    /// Whether the fleet has taken the change, and only its archive has not.
    pub fn is_unconfirmed(&self) -> bool {
        matches!(self, Self::InForce | Self::Waiting | Self::ShutsOutMajority)
    }
}
