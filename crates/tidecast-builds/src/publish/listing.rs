//! The entries of a studio's folder and their stamps, by which a later change shows.

use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::disk::{Disk, Folder, Stat};
use crate::error::{Error, Result};
use crate::manifest::{WORK, join};
use crate::update::JOURNAL;

/// What a folder held at one moment.
pub struct Listing {
    pub(super) path: PathBuf,
    pub(super) entries: Vec<(String, Stat)>,
    leaves_out: fn(&str) -> bool,
}

impl Listing {
    /// Lists a folder, without the entries whose own names `leaves_out` picks, and all below those.
    /// If it is an installed one, its record and downloads are left out too.
    pub fn of(path: &Path, leaves_out: fn(&str) -> bool) -> Result<Self> {
        let entries = list_all(&mut Folder::open(path)?, leaves_out)?;
        Ok(Self { path: path.into(), entries, leaves_out })
    }

    /// The paths of all its entries, from the top of the folder.
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.entries.iter().map(|(path, _)| path.as_str())
    }

    /// The whole paths of its regular files.
    pub fn files(&self) -> impl Iterator<Item = PathBuf> {
        let files = self.entries.iter().filter(|(_, stat)| matches!(stat, Stat::File(_)));
        files.map(|(path, _)| self.path.join(path))
    }

    /// Fails with [`Error::InUse`] if a program has one of its files open for writing.
    pub fn check_finished(&self) -> Result<()> {
        let mut writers = Folder::open(&self.path)?.users().into_iter().filter(|it| it.is_writing);
        match writers.find(|user| self.paths().any(|path| path == user.path)) {
            Some(user) => Err(Error::InUse { path: user.path, program: user.program }),
            None => Ok(()),
        }
    }

    /// Fails with [`Error::Changed`] if anything has been added, removed or written since.
    pub fn check_unchanged(&self) -> Result<()> {
        let now = Self::of(&self.path, self.leaves_out)?.entries;
        let same = self.entries.iter().zip(&now).take_while(|(old, new)| old == new).count();
        match [self.entries.get(same), now.get(same)].into_iter().flatten().map(|it| &it.0).min() {
            Some(path) => Err(Error::Changed(path.clone())),
            None => Ok(()),
        }
    }
}

/// Everything in the folder, in a manifest's order.
fn list_all(folder: &mut Folder, leaves_out: fn(&str) -> bool) -> Result<Vec<(String, Stat)>> {
    let is_installed = matches!(folder.stat(WORK)?, Some(Stat::Folder(_)));
    if is_installed && folder.stat(JOURNAL)?.is_some() {
        let why = "an update of the folder is unfinished, so it is no whole build".into();
        return Err(Error::Forbidden { path: JOURNAL.into(), why });
    }
    let (mut found, mut unlisted) = (Vec::new(), vec![String::new()]);
    while let Some(parent) = unlisted.pop() {
        for name in folder.list(&parent)?.into_iter().filter(|name| !leaves_out(name)) {
            let path = join(&parent, &name);
            if is_installed && path == WORK {
                continue;
            }
            let why = match folder.stat(&path)? {
                None if name.contains(char::REPLACEMENT_CHARACTER) => "its name is not UTF-8",
                None => return Err(Error::Changed(path)),
                Some(Stat::Special) => "it is not a file, a folder or a link to a path in UTF-8",
                Some(mut stat) => {
                    if let Stat::File(file) = &mut stat {
                        // This changes by itself, as the file is written back.
                        file.allocated = 0;
                    }
                    unlisted.extend(matches!(stat, Stat::Folder(_)).then(|| path.clone()));
                    found.push((path, stat));
                    continue;
                }
            };
            return Err(Error::Forbidden { path, why: why.into() });
        }
    }
    found.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
    Ok(found)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_file_that_grows_comes_or_goes_after_the_listing_is_named() {
        for (name, bytes) in [("b", Some("whole")), ("a", Some("")), ("c", Some("")), ("b", None)] {
            let folder = tempfile::tempdir().unwrap();
            fs::write(folder.path().join("b"), "half").unwrap();
            let listing = Listing::of(folder.path(), |name| name == ".git").unwrap();
            fs::write(folder.path().join(".git"), "").unwrap();
            listing.check_unchanged().unwrap();
            let path = folder.path().join(name);
            bytes.map_or_else(|| fs::remove_file(&path), |bytes| fs::write(&path, bytes)).unwrap();
            assert!(matches!(listing.check_unchanged(), Err(Error::Changed(path)) if path == name));
        }
    }
}
