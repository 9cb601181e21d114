//! Keeps the private keys of fleets, studios and login services out of what is published.

mod lzma;
mod unpack;
mod zlib;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use tidecast_edge::admin::Client;
use tidecast_trust::KeySearch;

use crate::FleetOption;

/// Whose keys are looked for, besides any that Tidecast has made.
#[derive(Clone, Copy)]
pub enum Owner<'a> {
    Fleet(&'a FleetOption, &'a Client),
    /// With its folder, which may not exist yet.
    Export(&'a Path),
}

/// Fails if a file has such a key.
pub fn check_file(fleet: &FleetOption, client: &Client, file: &Path) -> Result<()> {
    match find(Owner::Fleet(fleet, client), [file.into()])? {
        Some((_, key)) => bail!("it holds {key}, which every player would get"),
        None => Ok(()),
    }
}

/// Fails if any file of a build has such a key.
pub fn check_build(owner: Owner, files: impl Iterator<Item = PathBuf>) -> Result<()> {
    match find(owner, files)? {
        Some((file, key)) => {
            bail!("{file:?} holds {key}, which every player would get. Take it out of the build")
        }
        None => Ok(()),
    }
}

fn find(
    owner: Owner,
    files: impl IntoIterator<Item = PathBuf>,
) -> Result<Option<(PathBuf, &'static str)>> {
    let empty = match owner {
        Owner::Fleet(fleet, _) => KeySearch::new(&fleet.open()?),
        Owner::Export(_) => KeySearch::default(),
    };
    let search_file = |path: PathBuf| {
        unpack::search_file(&empty, &path).with_context(|| format!("can't read {}", path.display()))
    };
    let files = Vec::from_iter(files).into_par_iter().map(search_file);
    let search = files.try_reduce(|| empty.clone(), |first, next| Ok(first.followed_by(next)))?;
    if let Some(file) = search.made_by_tidecast() {
        return Ok(Some((file.into(), "one of Tidecast's private keys")));
    }
    let Owner::Fleet(_, client) = owner else { return Ok(None) };
    for (signature, file) in search.signatures() {
        if client.is_by_token_key(signature)? {
            return Ok(Some((file.into(), "a private key that signs this fleet's tokens")));
        }
    }
    Ok(None)
}
