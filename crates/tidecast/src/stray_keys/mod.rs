//! Keeps the private keys of fleets, studios and login services out of what is published.

mod allowance;
mod layers;
mod lzma;
mod read_at;
mod unpack;
mod zlib;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::thread;

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use tidecast_builds::{Build, BuildId, ProvenFiles};
use tidecast_edge::admin::{Client, OpenFile};
use tidecast_trust::{KeySearch, Signature};

use self::allowance::Reserve;
use crate::FleetOption;

/// An edge is asked about so many keys at a time.
const ASKED_AT_ONCE: usize = 8;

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
pub fn check_file(fleet: &FleetOption, client: &Client, file: &OpenFile) -> Result<()> {
    let search_file = |file: &OpenFile, search: &KeySearch, reserve: &Reserve| {
        layers::search_file(search, file.data(), Path::new(""), reserve)
    };
    match find(Owner::Fleet(fleet, client), vec![file], search_file)? {
        Some(StrayKey { kind, .. }) => bail!("it holds {kind}, which every player would get"),
        None => Ok(()),
    }
}

/// Fails if any file of a build's folder has such a key.
pub fn check_folder(owner: Owner, build: &Build) -> Result<Searched> {
    let files = Vec::from_iter(build.listing().files());
    let found = find(owner, files, |path, search, reserve| {
        let read = || layers::search_file(search, &File::open(&path)?, &path, reserve);
        read().with_context(|| format!("can't read {}", path.display()))
    });
    // To prove each piece would double the time, so it is done only if the files' stamps have changed.
    match build.listing().check_unchanged() {
        Ok(()) => verdict(found?, build.id()),
        Err(_) => check_build(owner, &ProvenFiles::in_folder(build)),
    }
}

/// Fails if any file of a build has such a key.
pub fn check_build(owner: Owner, files: &ProvenFiles) -> Result<Searched> {
    let found = find(owner, files.distinct(), |file, search, reserve| {
        layers::search_file(search, &file, file.path().as_ref(), reserve)
            .with_context(|| format!("can't read {}", file.path()))
    });
    verdict(found?, files.id())
}

fn verdict(found: Option<StrayKey>, build: BuildId) -> Result<Searched> {
    match found {
        Some(StrayKey { file, kind }) => {
            bail!("{file:?} holds {kind}, which every player would get. Take it out of the build")
        }
        None => Ok(Searched(build)),
    }
}

fn find<F: Send>(
    owner: Owner,
    files: Vec<F>,
    search_file: impl Fn(F, &KeySearch, &Reserve) -> Result<KeySearch> + Sync,
) -> Result<Option<StrayKey>> {
    let empty = match owner {
        Owner::Fleet(fleet, _) => KeySearch::new(&fleet.open()?),
        Owner::Export(_) => KeySearch::default(),
    };
    let reserve = Reserve::default();
    let files = files.into_par_iter().map(|file| search_file(file, &empty, &reserve));
    let search = files.try_reduce(|| empty.clone(), |first, next| Ok(first.followed_by(next)))?;
    if let Some(file) = search.made_by_tidecast() {
        return Ok(Some(StrayKey { file: file.into(), kind: "one of Tidecast's private keys" }));
    }
    let Owner::Fleet(_, client) = owner else { return Ok(None) };
    let kind = "a private key that signs this fleet's tokens";
    Ok(by_token_key(client, &search.signatures())?.map(|file| StrayKey { file, kind }))
}

/// The file of the first signature that a token key has made.
fn by_token_key(client: &Client, signatures: &[Signature]) -> Result<Option<PathBuf>> {
    for batch in signatures.chunks(ASKED_AT_ONCE) {
        let answers = thread::scope(|scope| {
            let asked = batch.iter().map(|it| scope.spawn(|| client.is_by_token_key(&it.bytes)));
            let asked = Vec::from_iter(asked).into_iter();
            asked.map(|it| it.join().expect("it does not panic")).collect::<Result<Vec<_>, _>>()
        });
        if let Some(at) = answers?.iter().position(|is_trusted| *is_trusted) {
            return Ok(Some(batch[at].file.clone()));
        }
    }
    Ok(None)
}
