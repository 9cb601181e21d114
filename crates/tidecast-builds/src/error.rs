//! Why a build can't be made or installed.

use std::io;

use tidecast_wire::product::Product;

/// Why a build can't be made or installed. After any of these, the same update resumes.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The title is a single file.
    #[error("the title is a single file, and not a folder")]
    NotABuild,
    /// What the publisher made breaks the format's rules.
    #[error("the build is malformed: {0}")]
    Malformed(String),
    /// A build may not have this entry.
    #[error("a build can't have {path:?}: {why}")]
    Forbidden {
        /// The entry, from the top of the folder.
        path: String,
        /// The rule that it breaks.
        why: String,
    },
    /// A symbolic link may lead out of the folder.
    #[error("a build can't have {path:?}: its target {target:?} leads out of the folder")]
    LinkLeadsOut {
        /// The link, from the top of the folder.
        path: String,
        /// What it points to.
        target: String,
    },
    /// The build needs a path at which the player keeps something else.
    #[error("{0:?} belongs to no build, and is in the way. Move it")]
    InTheWay(String),
    /// A file that must change is open.
    #[error("{path:?} is in use by {program}")]
    InUse {
        /// The file, from the top of the folder.
        path: String,
        /// The name and number of the process.
        program: String,
    },
    /// A folder that must change is another user's, as after an update by root.
    #[error("can't write in {0:?}, which belongs to another user")]
    Barred(String),
    /// The folder holds a build of another product, which this describes.
    #[error(
        "the folder holds {0}, which is no version of this build, and whose files would be deleted"
    )]
    AnotherGame(String),
    /// The folder states no product, or the build has none, and nothing else shows that they are one game.
    #[error("the folder holds {holds}, and nothing says that this build is a version of that")]
    UnknownGame {
        /// The installed build, or a file that would have to make way.
        holds: String,
        /// The one to [state](crate::Install::expect_product), if that would do. If the folder names its build, the
        /// studio must give that a product.
        product: Option<Product>,
    },
    /// The name stands for a build of another product than the application expects.
    #[error("the build's product is {offered}, and {expected} was expected")]
    UnexpectedProduct {
        /// The application's.
        expected: Product,
        /// The build's.
        offered: Product,
    },
    /// Kept pieces are of a version of a file that the folder no longer has.
    #[error("the pieces are of {path:?} as it is in {build:?}, so install that build first")]
    NeedsBuild {
        /// The file, from the top of the folder.
        path: String,
        /// The name of a build that has that version, or else its hash.
        build: String,
    },
    /// Another update has the folder.
    #[error("another program is updating the folder")]
    Busy,
    /// There is no room.
    #[error("the disk is full: {needed} more bytes are needed")]
    DiskFull {
        /// How much more must be free.
        needed: u64,
    },
    /// The file system has no links, or forbids a name.
    #[error("this disk can't hold {path:?}: {cause}")]
    UnfitDisk {
        /// The entry, from the top of the folder.
        path: String,
        /// The system's answer.
        cause: io::Error,
    },
    /// A file did not keep the bytes that it had a moment ago.
    #[error("{0:?} was changed by another program, or the disk is failing")]
    Changed(String),
    /// The file system refused something.
    #[error("can't {action} {path:?}: {cause}")]
    Disk {
        /// What was tried, as a verb.
        action: &'static str,
        /// On what.
        path: String,
        /// The system's answer.
        cause: io::Error,
    },
    /// One of the build's titles could not be had, or the update was cancelled.
    #[error(transparent)]
    Download(tidecast_console::Error),
}

impl Error {
    pub(crate) fn is_disk_full(&self) -> bool {
        match self {
            Self::DiskFull { .. } => true,
            Self::Disk { cause, .. } => tidecast_console::is_disk_full(cause),
            _ => false,
        }
    }
}

pub(crate) type Result<T> = std::result::Result<T, Error>;

pub(crate) fn malformed(why: impl ToString) -> Error {
    Error::Malformed(why.to_string())
}

/// Fails as [`Error::Malformed`] unless `holds`.
pub(crate) fn require(holds: bool, otherwise: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(malformed(otherwise)) }
}

pub(crate) fn cant<E: Into<io::Error>>(
    action: &'static str,
    path: impl ToString,
) -> impl FnOnce(E) -> Error {
    move |cause| Error::Disk { action, path: path.to_string(), cause: cause.into() }
}

impl From<tidecast_console::Error> for Error {
    fn from(error: tidecast_console::Error) -> Self {
        use tidecast_console::{Error::Sink, SinkError};
        match error {
            Sink(SinkError::DiskFull { needed }) => Self::DiskFull { needed },
            // An unpacker's own errors pass through its download.
            Sink(SinkError::Io(cause)) => {
                cause.downcast().unwrap_or_else(|cause| Self::Download(Sink(SinkError::Io(cause))))
            }
            error => Self::Download(error),
        }
    }
}
