//! Keeps the private keys of fleets, studios and login services out of what is published.

use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use tidecast_edge::admin::Client;
use tidecast_trust::KeySearch;

use crate::FleetOption;

/// So much of a single file is searched, since another pass over a large one would delay its release.
const OF_A_SINGLE_FILE: u64 = 64 << 20;

/// Fails if the start of a file has such a key.
pub fn check_file(fleet: &FleetOption, client: &Client, file: &Path) -> Result<()> {
    let mut search = KeySearch::default();
    search.read(file, OF_A_SINGLE_FILE)?;
    match find(&search, fleet, client)? {
        Some((_, key)) => bail!("it holds {key}, which every player would get"),
        None => Ok(()),
    }
}

/// Fails if any file of a build has such a key.
pub fn check_build(
    fleet: &FleetOption,
    client: &Client,
    mut files: impl Iterator<Item = PathBuf>,
) -> Result<()> {
    let mut search = KeySearch::default();
    files.try_for_each(|file| search.read(&file, u64::MAX))?;
    match find(&search, fleet, client)? {
        Some((file, key)) => {
            bail!("{file:?} holds {key}, which every player would get. Take it out of the build")
        }
        None => Ok(()),
    }
}

fn find<'a>(
    search: &'a KeySearch,
    fleet: &FleetOption,
    client: &Client,
) -> Result<Option<(&'a Path, &'static str)>> {
    if let Some(file) = search.made_by_tidecast(&fleet.open()?) {
        return Ok(Some((file, "one of Tidecast's private keys")));
    }
    for (signature, file) in search.signatures() {
        if client.is_by_token_key(signature)? {
            return Ok(Some((file, "a private key that signs this fleet's tokens")));
        }
    }
    Ok(None)
}
