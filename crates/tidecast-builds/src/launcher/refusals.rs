//! Keeps, between runs, the refusals that bar a player from the mirror in a provider's outage.
//!
//! Each is a small file whose name is a hash of the fleet, the player and the game. So installs need no lock.
//! Version 0.7 keeps the same files.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use rustix::fs::{Access, access};
use tidecast_console::{Fallback, Name, Refusal, private_scratch_folder};
use tidecast_wire::mirror::NameMark;

use super::names::{Alias, Names, Reach};
use crate::update::is_withheld;

/// How the name of each refusal's file begins.
const REFUSAL: &str = "refusal-";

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
    pub fn find(&self, names: &Names, related: &[Alias<NameMark>]) -> Option<Standing> {
        if self.writable_folders().next().is_none() {
            return Some(Standing { reason: Refusal::Unknown, age: Duration::ZERO });
        }
        // A refused beta does not bar a branch that the player owns.
        let is_owned = self.titles.iter().any(|title| title == names.asked.whole());
        let folders = self.folders();
        let marks = folders.iter().filter_map(|folder| self.served_path(folder, names));
        let served_ago = marks.map(|path| age_of(&path)).min().unwrap_or(Duration::MAX);
        // That branch may have had another build when it was refused.
        let is_outweighed = |it: &Standing| served_ago < it.age;
        let holds =
            |it: &Standing| !is_outweighed(it) && (!is_owned || it.reason != Refusal::NotEntitled);
        folders.iter().find_map(|folder| {
            let by_name =
                |it: &Alias<Name>| read_within(&self.path(folder, Some(&it.name)), it.reach);
            let by_mark = |it: &Alias<NameMark>| {
                let key = fs::read_to_string(self.pointer_path(folder, it.name)).ok()?;
                read_within(&folder.join(format!("{REFUSAL}{key}")), it.reach)
            };
            (names.own().iter().find_map(by_name))
                .or_else(|| related.iter().filter_map(by_mark).find(holds))
                .or_else(|| read(&self.path(folder, None)))
        })
    }

    /// A refusal of a title is kept for that game, and any other for all games.
    pub fn store(&self, names: &Names, reason: Refusal) {
        match is_withheld(reason) {
            true => self.write(&Vec::from_iter(names.refused_by(reason).iter().map(Some)), reason),
            false => self.write(&[None], reason),
        }
    }

    /// The same for another build than the wanted one.
    pub fn store_withdrawal(&self, build: &Name) {
        self.write(&[Some(build)], Refusal::Withdrawn);
    }

    /// An edge has served the game.
    pub fn lift(&self, names: &Names) {
        self.remove(names);
        self.note_served(names);
    }

    /// A player who has no other refusals needs no such note, and most have none.
    fn note_served(&self, names: &Names) {
        let mut files = self.folders().into_iter().flat_map(fs::read_dir).flatten().flatten();
        if files.any(|it| it.file_name().to_string_lossy().starts_with(REFUSAL))
            && let Some(path) = self.writable_folders().find_map(|it| self.served_path(&it, names))
        {
            let _only_leaves_a_bar = fs::write(path, [0]);
        }
    }

    fn remove(&self, names: &Names) {
        for folder in self.folders() {
            let covered = names.own().into_iter().filter_map(|Alias { name, reach }| {
                let path = self.path(&folder, Some(&name));
                read_within(&path, reach).map(|_| path)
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

    fn write(&self, names: &[Option<&Name>], reason: Refusal) {
        let bytes = minicbor::to_vec(reason).expect("a vector takes any value");
        // That of a full fleet soon ends, so it must not take the place of a ban.
        let may_replace = |old: Standing| reason != Refusal::Overloaded || old.reason == reason;
        let is_stored = self.writable_folders().any(|folder| {
            let paths = names.iter().map(|name| self.path(&folder, *name));
            let mut paths = paths.filter(|path| read(path).is_none_or(may_replace));
            let point_to = |name: &&Name| {
                fs::write(self.pointer_path(&folder, NameMark::of(name)), self.key(name.as_str()))
            };
            paths.all(|path| fs::write(path, &bytes).is_ok())
                && names.iter().flatten().try_for_each(point_to).is_ok()
        });
        if !is_stored {
            tracing::warn!("can't keep a refusal for the next run");
        }
    }

    /// Each is made only once it is needed. Another user can take the name of the scratch folder, but not that of
    /// the one in the home folder.
    fn writable_folders(&self) -> impl Iterator<Item = PathBuf> {
        let is_writable = |folder: &PathBuf| {
            fs::create_dir_all(folder).is_ok() && access(folder, Access::WRITE_OK).is_ok()
        };
        self.folders().into_iter().filter(is_writable)
    }

    /// All in which an earlier run may have stored one.
    fn folders(&self) -> Vec<PathBuf> {
        match self.folder.clone() {
            Some(named) => vec![named],
            None => private_scratch_folder().into_iter().chain(state_folder()).collect(),
        }
    }

    /// `None` stands for all games.
    fn path(&self, folder: &Path, name: Option<&Name>) -> PathBuf {
        folder.join(format!("{REFUSAL}{}", self.key(name.map_or("", Name::as_str))))
    }

    /// A mirror tells only a branch's mark. This file has the key of the name that it stands for.
    fn pointer_path(&self, folder: &Path, mark: NameMark) -> PathBuf {
        folder.join(format!("mark-{}", self.key(&mark.0.to_string())))
    }

    /// Its time says when an edge last served the build. A preload's offer says too little of that.
    fn served_path(&self, folder: &Path, names: &Names) -> Option<PathBuf> {
        let build = names.build.as_ref().filter(|_| !names.asked.is_preview())?;
        Some(folder.join(format!("served-{}", self.key(build.as_str()))))
    }

    fn key(&self, name: &str) -> String {
        self.hasher.clone().update(name.as_bytes()).finalize().to_hex()[..32].into()
    }
}

fn read_within(path: &Path, reach: Reach) -> Option<Standing> {
    read(path).filter(|found| reach.covers(found.reason))
}

fn read(path: &Path) -> Option<Standing> {
    // A file that was cut short still stands for a refusal.
    let reason = minicbor::decode(&fs::read(path).ok()?).unwrap_or_default();
    let age = age_of(path);
    (reason != Refusal::Overloaded || age < Fallback::FULL_BAR).then_some(Standing { reason, age })
}

/// A file that is missing, or from before the clock was set back, counts as very old.
fn age_of(path: &Path) -> Duration {
    let age = path.metadata().ok().and_then(|it| it.modified().ok()?.elapsed().ok());
    age.unwrap_or(Duration::MAX)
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
