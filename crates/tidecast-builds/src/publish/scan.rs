//! Reads a studio's folder into a manifest.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use tidecast_wire::product::Product;

use super::contents::Contents;
use super::tally::{Report, Tally, Task};
use crate::disk::{Disk, Folder, Stat};
use crate::error::{Error, Result};
use crate::manifest::{
    BuildId, Draft, Kind, PIECE, WORK, check_windows_holds, hash_piece, join, stays_inside,
};
use crate::update::{JOURNAL, Record};

/// A folder on the publisher's disk, with the hashes of all its files.
pub struct Build {
    contents: Contents,
    omitted: Vec<String>,
}

/// What a folder held at one moment.
pub struct Listing {
    path: PathBuf,
    entries: Vec<(String, Stat)>,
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

/// What to do about symbolic links that lead out of the folder.
#[derive(Clone, Copy, PartialEq)]
pub enum OutwardLinks {
    /// Fail with [`Error::LinkLeadsOut`].
    Refuse,
    /// Leave them out of the build.
    Omit,
}

impl Build {
    /// Reads all of a folder, on all cores.
    pub fn scan(path: &Path, links: OutwardLinks, report: Report) -> Result<Self> {
        Self::read(Listing::of(path, |_| false)?, links, report)
    }

    /// The same, of what a listing has.
    pub fn read(listing: Listing, links: OutwardLinks, report: Report) -> Result<Self> {
        let (folder, all) = (Folder::open(&listing.path)?, &listing.entries);
        let omitted = if links == OutwardLinks::Omit { outward_links(all) } else { Vec::new() };
        let found = Vec::from_iter(all.iter().filter(|it| omitted.binary_search(&it.0).is_err()));

        let size = |stat: &Stat| if let Stat::File(file) = stat { file.size } else { 0 };
        let pieces = Vec::from_iter(found.iter().flat_map(|(path, stat)| {
            let size = size(stat);
            (0..size).step_by(PIECE as usize).map(move |at| (path, at, PIECE.min(size - at)))
        }));
        let tally = Tally::new(report, Task::Hashing, found.iter().map(|it| size(&it.1)).sum());
        let hashes = pieces.into_par_iter().map_init(
            || (folder.reader(), vec![0; PIECE as usize]),
            |(folder, buffer), (path, offset, length)| {
                let bytes = &mut buffer[..length as usize];
                tally.add(length);
                folder.read(path, offset, bytes).map(|()| hash_piece(bytes))
            },
        );
        let hashes: Vec<_> = hashes.collect::<Result<_>>()?;

        let (mut draft, mut hashes) = (Draft::default(), &hashes[..]);
        for (path, stat) in &found {
            let kind = match stat {
                Stat::Folder(mode) => Kind::Folder { mode: *mode },
                Stat::File(file) => Kind::File { mode: file.mode, size: file.size },
                Stat::Link(target) => Kind::Link { target },
                Stat::Special => unreachable!("the listing has none"),
            };
            let own = hashes.split_off(..kind.size().div_ceil(PIECE) as usize);
            draft.push(path, kind, own.expect("each piece was hashed"))?;
        }
        let manifest = draft.finish()?;
        let contents = Contents {
            id: manifest.id(),
            manifest: manifest.into(),
            folder,
            scattered: None,
            listing: listing.into(),
            proves: false,
        };
        Ok(Self { contents, omitted })
    }

    /// Fails with [`Error::Forbidden`] if it has a name that Windows can't hold. A build never changes, so
    /// check a new one.
    pub fn check_names(&self) -> Result<()> {
        check_windows_holds(&self.contents.manifest)
    }

    /// Its identity.
    pub fn id(&self) -> BuildId {
        self.contents.id
    }

    /// The product that its folder's record states, if it is an installed one.
    pub fn installed_as(&self) -> Result<Option<Product>> {
        Ok(Record::decode(&self.contents.folder.reader().record()?)
            .and_then(|record| record.product()))
    }

    /// The bytes in its files.
    pub fn size(&self) -> u64 {
        self.contents.manifest.size()
    }

    /// How many regular files it has.
    pub fn files(&self) -> usize {
        self.contents.manifest.files().count()
    }

    /// What the folder held before it was read.
    pub fn listing(&self) -> &Listing {
        &self.contents.listing
    }

    /// The links that [`OutwardLinks::Omit`] left out.
    pub fn omitted(&self) -> &[String] {
        &self.omitted
    }
}

impl AsRef<Contents> for Build {
    fn as_ref(&self) -> &Contents {
        &self.contents
    }
}

impl From<Build> for Contents {
    fn from(build: Build) -> Self {
        build.contents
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

fn outward_links(found: &[(String, Stat)]) -> Vec<String> {
    let is_folder = |path: &str| {
        let at = found.binary_search_by(|(other, _)| other.as_str().cmp(path));
        at.is_ok_and(|at| matches!(found[at].1, Stat::Folder(_)))
    };
    let outward = found.iter().filter(|(path, stat)| match stat {
        Stat::Link(target) => !stays_inside(path, target, is_folder),
        _ => false,
    });
    outward.map(|(path, _)| path.clone()).collect()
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
