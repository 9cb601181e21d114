//! What a home downloads: a file, or a build of one of the games that `scripts/games` makes.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Title {
    /// It has this many bytes.
    File(u64),
    Build(Build),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Build {
    pub game: String,
    pub version: Version,
}

/// A game's builds, in order. A home that is to get one starts with the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Version {
    #[default]
    First,
    Update,
    Hotfix,
}

impl Title {
    /// Its name on the edge and, for the rival, on the web server.
    pub fn name(&self) -> String {
        match self {
            Self::File(size) => size.to_string(),
            Self::Build(build) => format!("{}-{}", build.game, build.version.name()),
        }
    }

    /// What the home already has.
    pub fn base(&self) -> Option<Self> {
        let Self::Build(Build { game, version }) = self else { return None };
        let version = match version {
            Version::First => return None,
            Version::Update => Version::First,
            Version::Hotfix => Version::Update,
        };
        Some(Self::Build(Build { game: game.clone(), version }))
    }

    /// Itself, and then each title that comes before it.
    pub fn lineage(&self) -> impl Iterator<Item = Self> + use<> {
        std::iter::successors(Some(self.clone()), Self::base)
    }
}

impl Build {
    pub fn folder(&self, games: &Path) -> Result<PathBuf> {
        let folder = games.join(&self.game).join(self.version.name());
        fs::canonicalize(&folder)
            .with_context(|| format!("scripts/games has not made {}", folder.display()))
    }

    /// What the rival downloads for it.
    pub fn archive(&self, games: &Path) -> Result<PathBuf> {
        Ok(self.folder(games)?.with_extension("tar.zst"))
    }
}

impl Version {
    fn name(self) -> &'static str {
        match self {
            Self::First => "first",
            Self::Update => "update",
            Self::Hotfix => "hotfix",
        }
    }
}

/// The bytes of a file, or of all the files in a folder.
pub fn size_of(path: &Path) -> Result<u64> {
    let metadata = fs::metadata(path)?;
    if metadata.is_file() {
        return Ok(metadata.len());
    }
    fs::read_dir(path)?.map(|entry| size_of(&entry?.path())).sum()
}
