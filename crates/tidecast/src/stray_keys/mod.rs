//! Keeps the private keys of fleets, studios and login services out of what is published.

mod lzma;
mod read_at;
mod unpack;
mod zlib;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use tidecast_builds::{Build, BuildId, ProvenFile, ProvenFiles};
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

/// Shows that a build was searched, and has no such key. No build is sent to a fleet without it.
#[derive(Clone, Copy)]
pub struct Searched(BuildId);

impl Searched {
    pub fn build(self) -> BuildId {
        self.0
    }
}

struct StrayKey {
    file: PathBuf,
    kind: &'static str,
}

/// Fails if a file has such a key.
pub fn check_file(fleet: &FleetOption, client: &Client, path: &Path) -> Result<()> {
    let search_file = |path: &Path, search: &KeySearch| search_path(search, path);
    match find(Owner::Fleet(fleet, client), vec![path], search_file)? {
        Some(StrayKey { kind, .. }) => bail!("it holds {kind}, which every player would get"),
        None => Ok(()),
    }
}

/// Fails if any file of a build's folder has such a key.
pub fn check_folder(owner: Owner, build: &Build) -> Result<Searched> {
    let files = Vec::from_iter(build.listing().files());
    let found = find(owner, files, |path, search| search_path(search, &path));
    // To prove each piece would double the time, so it is done only if the files' stamps have changed.
    match build.listing().check_unchanged() {
        Ok(()) => verdict(found?, build.id()),
        Err(_) => check_build(owner, &ProvenFiles::in_folder(build)),
    }
}

/// Fails if any file of a build has such a key.
pub fn check_build(owner: Owner, files: &ProvenFiles) -> Result<Searched> {
    let search_file = |file: ProvenFile, search: &KeySearch| {
        unpack::search_file(search, &file, file.size(), file.path().as_ref())
            .with_context(|| format!("can't read {}", file.path()))
    };
    verdict(find(owner, files.distinct(), search_file)?, files.id())
}

fn verdict(found: Option<StrayKey>, build: BuildId) -> Result<Searched> {
    match found {
        Some(StrayKey { file, kind }) => {
            bail!("{file:?} holds {kind}, which every player would get. Take it out of the build")
        }
        None => Ok(Searched(build)),
    }
}

fn search_path(search: &KeySearch, path: &Path) -> Result<KeySearch> {
    let read = || -> io::Result<_> {
        let file = File::open(path)?;
        unpack::search_file(search, &file, file.metadata()?.len(), path)
    };
    read().with_context(|| format!("can't read {}", path.display()))
}

fn find<F: Send>(
    owner: Owner,
    files: Vec<F>,
    search_file: impl Fn(F, &KeySearch) -> Result<KeySearch> + Sync,
) -> Result<Option<StrayKey>> {
    let empty = match owner {
        Owner::Fleet(fleet, _) => KeySearch::new(&fleet.open()?),
        Owner::Export(_) => KeySearch::default(),
    };
    let files = files.into_par_iter().map(|file| search_file(file, &empty));
    let search = files.try_reduce(|| empty.clone(), |first, next| Ok(first.followed_by(next)))?;
    if let Some(file) = search.made_by_tidecast() {
        return Ok(Some(StrayKey { file: file.into(), kind: "one of Tidecast's private keys" }));
    }
    let Owner::Fleet(_, client) = owner else { return Ok(None) };
    for (signature, file) in search.signatures() {
        if client.is_by_token_key(signature)? {
            let kind = "a private key that signs this fleet's tokens";
            return Ok(Some(StrayKey { file: file.into(), kind }));
        }
    }
    Ok(None)
}
