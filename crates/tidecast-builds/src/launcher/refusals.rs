//! Keeps, between runs, the refusals that bar a player from the mirror in a provider's outage.
//!
//! Each is a small file whose name is a hash of the fleet, the player and the game. So installs need no lock.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use tidecast_console::{Fallback, Name, Refusal, private_scratch_folder};
use tidecast_wire::mirror::NameMark;

use super::names::{Alias, Names};
use crate::update::is_withheld;

/// One player's refusals by one fleet.
pub struct Refusals {
    /// The one that the application has named.
    folder: Option<PathBuf>,
    /// It has taken in the fleet and the player.
    hasher: blake3::Hasher,
    /// Those that the player's token lists.
    titles: Vec<String>,
}

/// A refusal that no edge has lifted.
pub struct Standing {
    pub reason: Refusal,
    pub age: Duration,
}

/// Nothing is verified. A player who forges these could as well delete the files.
#[derive(Default, serde::Deserialize)]
struct Claims {
    sub: String,
    #[serde(default)]
    titles: serde_json::Value,
}

impl Refusals {
    /// `fleet` is its authority's public key.
    pub(super) fn new(folder: Option<PathBuf>, fleet: &[u8], token: &str) -> Self {
        let Claims { sub, titles } = claims_of(token).unwrap_or_default();
        let mut hasher = blake3::Hasher::new();
        hasher.update(blake3::hash(fleet).as_bytes());
        hasher.update(blake3::hash(sub.as_bytes()).as_bytes());
        Self { folder, hasher, titles: serde_json::from_value(titles).unwrap_or_default() }
    }

    /// Any that stands for what an install wants, or for a `related` branch. If none could have been stored, that
    /// counts as one.
    pub fn find(&self, names: &Names, related: &[Alias]) -> Option<Standing> {
        if self.folder_to_store_in().is_err() {
            return Some(Standing { reason: Refusal::Unknown, age: Duration::ZERO });
        }
        // A refused beta does not bar a branch that the player owns.
        let is_owned = self.titles.iter().any(|title| title == names.asked.whole());
        let holds = |it: &Standing| !is_owned || it.reason != Refusal::NotEntitled;
        self.folders().iter().find_map(|folder| {
            let under = |it: &Alias| {
                read(&self.path(folder, Some(it.mark)))
                    .filter(|found| it.reach.covers(found.reason))
            };
            (names.own().iter().find_map(under))
                .or_else(|| related.iter().filter_map(under).find(holds))
                .or_else(|| read(&self.path(folder, None)))
        })
    }

    /// A refusal of a title is kept for that game, and any other for all games.
    pub fn store(&self, names: &Names, reason: Refusal) {
        match is_withheld(reason) {
            true => self.write(names.refused_by(reason).into_iter().map(Some), reason),
            false => self.write([None], reason),
        }
    }

    /// The same for another build than the wanted one.
    pub fn store_withdrawal(&self, build: &Name) {
        self.write([Some(NameMark::of(build))], Refusal::Withdrawn);
    }

    /// An edge has served the game.
    pub fn lift(&self, names: &Names) {
        for folder in self.folders() {
            let covered = names.own().into_iter().filter_map(|Alias { mark, reach }| {
                let path = self.path(&folder, Some(mark));
                read(&path).filter(|found| reach.covers(found.reason)).map(|_| path)
            });
            for path in covered.chain([self.path(&folder, None)]) {
                match fs::remove_file(path) {
                    Err(error) if error.kind() != ErrorKind::NotFound => {
                        tracing::warn!(%error, "can't forget a refusal")
                    }
                    _ => {}
                }
            }
        }
    }

    fn write(&self, names: impl IntoIterator<Item = Option<NameMark>>, reason: Refusal) {
        let bytes = minicbor::to_vec(reason).expect("a vector takes any value");
        // That of a full fleet soon ends, so it must not take the place of a ban.
        let may_replace = |old: Standing| reason != Refusal::Overloaded || old.reason == reason;
        let stored = self.folder_to_store_in().and_then(|folder| {
            let paths = names.into_iter().map(|name| self.path(&folder, name));
            let mut paths = paths.filter(|path| read(path).is_none_or(may_replace));
            paths.try_for_each(|path| fs::write(path, &bytes))
        });
        if let Err(error) = stored {
            tracing::warn!(%error, "can't keep a refusal for the next run");
        }
    }

    /// Another user can take the name of the scratch folder, but not that of one in the home folder.
    fn folder_to_store_in(&self) -> io::Result<PathBuf> {
        let make = |folder: PathBuf| fs::create_dir_all(&folder).map(|()| folder);
        match self.folder.clone() {
            Some(named) => make(named),
            None => private_scratch_folder().or_else(|error| make(state_folder().ok_or(error)?)),
        }
    }

    /// All in which an earlier run may have stored one.
    fn folders(&self) -> Vec<PathBuf> {
        match self.folder.clone() {
            Some(named) => vec![named],
            None => private_scratch_folder().into_iter().chain(state_folder()).collect(),
        }
    }

    /// `None` stands for all games.
    fn path(&self, folder: &Path, name: Option<NameMark>) -> PathBuf {
        let hash = self.hasher.clone().update(&name.map_or(0, |it| it.0).to_be_bytes()).finalize();
        folder.join(format!("refusal-{:.32}", hash.to_hex().as_str()))
    }
}

fn read(path: &Path) -> Option<Standing> {
    // A file that was cut short still stands for a refusal.
    let reason = minicbor::decode(&fs::read(path).ok()?).unwrap_or_default();
    // If the clock has been set back since, its age is unknown.
    let age = path.metadata().ok().and_then(|it| it.modified().ok()?.elapsed().ok());
    let age = age.unwrap_or(Duration::MAX);
    (reason != Refusal::Overloaded || age < Fallback::FULL_BAR).then_some(Standing { reason, age })
}

/// As the XDG Base Directory Specification has it.
fn state_folder() -> Option<PathBuf> {
    let variable = |name| std::env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let state = variable("XDG_STATE_HOME").or_else(|| Some(variable("HOME")?.join(".local/state")));
    Some(state?.join("tidecast"))
}

fn claims_of(token: &str) -> Option<Claims> {
    serde_json::from_slice(&BASE64_URL_SAFE_NO_PAD.decode(token.split('.').nth(1)?).ok()?).ok()
}

#[cfg(test)]
mod tests;
