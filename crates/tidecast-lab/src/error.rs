use std::io;
use std::path::{Path, PathBuf};

/// Why a run could not be played, or its records could not be merged.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or folder can't be used.
    #[error("{}: {}", .0.display(), .1)]
    File(PathBuf, io::Error),
    /// The system refused something else.
    #[error("can't {0}: {1}")]
    System(&'static str, io::Error),
    /// The host list, the bundle and the scenario don't fit together.
    #[error("{0}")]
    Setup(String),
    /// The fleet or the other hosts never became ready.
    #[error("the run could not start: {0}")]
    Start(String),
    /// SIGINT or SIGTERM came before time 0.
    #[error("the run was interrupted")]
    Interrupted,
    /// A config or a credential is wrong.
    #[error(transparent)]
    Trust(#[from] tidecast_trust::Error),
    /// A part of the product failed at something that the lab asked of it.
    #[error("can't {0}: {1}")]
    Product(&'static str, Box<dyn std::error::Error + Send + Sync>),
}

/// Says what a failed system call was about.
pub(crate) trait At<T> {
    fn at(self, path: &Path) -> Result<T, Error>;
    fn to(self, purpose: &'static str) -> Result<T, Error>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::File(path.to_owned(), cause.into()))
    }

    fn to(self, purpose: &'static str) -> Result<T, Error> {
        self.map_err(|cause| Error::System(purpose, cause.into()))
    }
}

/// For `map_err`.
pub(crate) fn cannot<E>(purpose: &'static str) -> impl FnOnce(E) -> Error
where
    E: Into<Box<dyn std::error::Error + Send + Sync>>,
{
    move |cause| Error::Product(purpose, cause.into())
}
