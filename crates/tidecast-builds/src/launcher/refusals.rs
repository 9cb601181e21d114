//! Keeps, between runs, the refusals that bar a player from the mirror in a provider's outage.
//!
//! Each is a small file whose name is a hash of the fleet, the player and the game. So installs need no lock.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use tidecast_console::{ConsoleProfile, Name, Refusal, private_scratch_folder};
use tidecast_wire::mirror::NameMark;

use crate::update::is_withheld;

/// One player's refusals by one fleet.
pub struct Refusals {
    folder: Option<PathBuf>,
    /// It has taken in the fleet and the player.
    hasher: blake3::Hasher,
}

#[derive(serde::Deserialize)]
struct Claims {
    sub: String,
}

impl Refusals {
    pub(super) fn new(folder: Option<PathBuf>, profile: &ConsoleProfile, token: &str) -> Self {
        let mut hasher = blake3::Hasher::new();
        hasher.update(blake3::hash(profile.authority().public_key()).as_bytes());
        hasher.update(blake3::hash(player_of(token).unwrap_or_default().as_bytes()).as_bytes());
        Self { folder, hasher }
    }

    /// Any that stands for a game that goes by these names.
    pub fn find(&self, names: &[Name]) -> Option<Refusal> {
        keys(names).find_map(|key| self.read(key))
    }

    /// Those that were given for any of these names alone.
    pub fn of_each(&self, names: &[NameMark]) -> impl Iterator<Item = Refusal> {
        names.iter().filter_map(|name| self.read(Some(*name)))
    }

    /// A refusal of a title is kept for that game, and any other for all games.
    pub fn store(&self, names: &[Name], reason: Refusal) {
        let bytes = minicbor::to_vec(reason).expect("a vector takes any value");
        let write = |name| {
            let path = self.path(name)?;
            path.parent().map_or(Ok(()), fs::create_dir_all).and_then(|()| fs::write(path, &bytes))
        };
        let stored =
            keys(names).filter(|name| name.is_some() == is_withheld(reason)).try_for_each(write);
        if let Err(error) = stored {
            tracing::warn!(%error, "can't keep a refusal for the next run");
        }
    }

    /// An edge has served the game.
    pub fn lift(&self, names: &[Name]) {
        for name in keys(names) {
            match self.path(name).and_then(fs::remove_file) {
                Err(error) if error.kind() != ErrorKind::NotFound => {
                    tracing::warn!(%error, "can't forget a refusal")
                }
                _ => {}
            }
        }
    }

    fn read(&self, name: Option<NameMark>) -> Option<Refusal> {
        // A file that was cut short still stands for a refusal.
        Some(minicbor::decode(&self.path(name).and_then(fs::read).ok()?).unwrap_or_default())
    }

    fn path(&self, name: Option<NameMark>) -> io::Result<PathBuf> {
        let hash = self.hasher.clone().update(&name.map_or(0, |it| it.0).to_be_bytes()).finalize();
        let folder = self.folder.clone().map_or_else(private_scratch_folder, Ok)?;
        Ok(folder.join(format!("refusal-{:.32}", hash.to_hex().as_str())))
    }
}

/// `None` stands for all games.
fn keys(names: &[Name]) -> impl Iterator<Item = Option<NameMark>> {
    names.iter().map(NameMark::of).map(Some).chain([None])
}

/// Nothing is verified, so this only keeps apart the players who share a machine.
fn player_of(token: &str) -> Option<String> {
    let claims = BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?;
    serde_json::from_slice(&claims).ok().map(|Claims { sub }| sub)
}
