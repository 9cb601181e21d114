//! `tidecast put-back`: gives a long file the pieces that an update kept of it.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Args;
use tidecast_builds::{Error, Onto, put_back};

use crate::output::say;

#[derive(Args)]
pub struct PutBack {
    /// The game's folder
    folder: PathBuf,
    /// The kept pieces, from the top of that folder as `get` named them, such as data/main.pak.yours-1.pieces
    pieces: String,
    /// Write them at their old offsets even if an update has changed the file, which may break it
    #[arg(long)]
    any_version: bool,
}

impl PutBack {
    pub fn run(self) -> Result<()> {
        let onto = if self.any_version { Onto::AnyVersion } else { Onto::SameVersion };
        match put_back(&self.folder, &self.pieces, onto) {
            Ok(path) => Ok(say!("Put the pieces back into {path:?}")?),
            Err(error @ Error::NeedsBuild { .. }) => bail!("{error}, or add --any-version"),
            Err(error) => Err(error.into()),
        }
    }
}
