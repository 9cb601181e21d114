//! What a launcher is told of an update before it begins.

use super::room::margin;
use crate::index::Index;
use crate::manifest::BuildId;

/// What an install would do, as far as the folder's record and the names of its files show.
///
/// It reads the files only if the folder has no record. Damage to those that a patch needs will cost more than it says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Plan {
    /// The build that the name stands for.
    pub build: BuildId,
    /// The bytes in its files.
    pub size: u64,
    /// The version that the folder holds, if any is known.
    pub installed: Option<BuildId>,
    /// What there is to do.
    pub need: Need,
    /// How many patches it would take.
    pub patches: usize,
    /// About how many bytes it would download, beyond what a preload or an earlier try has left.
    pub download_bytes: u64,
    /// The bytes of the new build that the folder lacks in their places.
    pub changed_bytes: u64,
    /// About how much free room it needs. Where that depends on the disk or on a changed file, this is the most.
    pub room_bytes: u64,
}

/// What a folder needs to be a build.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// It has the build, and no file is missing. A run would make a full check.
    Nothing,
    /// It has no version of the game.
    Install,
    /// It has another version.
    Update,
    /// It has the build, but for some files.
    Repair,
    /// An update was cut short, and the game must not run until one has ended.
    Finish,
}

impl Plan {
    /// That of a folder that does not exist.
    pub(crate) fn from_nothing(index: &Index) -> Self {
        Self {
            build: index.build,
            size: index.size,
            installed: None,
            need: Need::Install,
            patches: 0,
            download_bytes: index.full.length,
            changed_bytes: index.size,
            room_bytes: index.size + margin(index.size),
        }
    }
}
