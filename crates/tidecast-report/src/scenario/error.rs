//! Why a scenario can't be run.

use std::io;
use std::path::PathBuf;

/// Why a scenario can't be run.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The scenario, or an object's file, can't be read.
    #[error("can't read {}: {cause}", path.display())]
    Read {
        /// The file.
        path: PathBuf,
        /// What the system said.
        cause: io::Error,
    },
    /// It is not TOML, or has an unknown key, a missing key or a value of the wrong type.
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    /// It is well formed, but makes no sense.
    #[error("{place}: {problem}")]
    Invalid {
        /// The table at fault.
        place: String,
        /// What is wrong with it.
        problem: String,
    },
}
