//! Reads a studio's folder into a manifest.

use std::path::Path;

use rayon::prelude::*;

use super::tally::{Report, Tally, Task};
use crate::disk::{Disk, Folder, Stat};
use crate::error::{Error, Result};
use crate::manifest::{BuildId, Draft, Kind, Manifest, PIECE, hash_piece, join, stays_inside};

/// A folder on the publisher's disk, with the hashes of all its files.
pub struct Build {
    pub(super) folder: Folder,
    pub(super) manifest: Manifest,
    id: BuildId,
    omitted: Vec<String>,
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
        let mut folder = Folder::open(path)?;
        let mut found = list_all(&mut folder)?;
        let omitted = if links == OutwardLinks::Omit { outward_links(&found) } else { Vec::new() };
        found.retain(|(path, _)| omitted.binary_search(path).is_err());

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
        Ok(Self { folder, id: manifest.id(), manifest, omitted })
    }

    /// Its identity.
    pub fn id(&self) -> BuildId {
        self.id
    }

    /// The bytes in its files.
    pub fn size(&self) -> u64 {
        self.manifest.size()
    }

    /// How many regular files it has.
    pub fn files(&self) -> usize {
        self.manifest.files().count()
    }

    /// The paths of its regular files, from the top of the folder.
    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.manifest.files().map(|file| file.path)
    }

    /// The links that [`OutwardLinks::Omit`] left out.
    pub fn omitted(&self) -> &[String] {
        &self.omitted
    }

    /// Fails with [`Error::InUse`] if a program has one of its files open for writing.
    pub fn check_finished(&self) -> Result<()> {
        let mut writers = self.folder.reader().users().into_iter().filter(|user| user.is_writing);
        match writers.find(|user| self.manifest.find(&user.path).is_some()) {
            Some(user) => Err(Error::InUse { path: user.path, program: user.program }),
            None => Ok(()),
        }
    }
}

/// Everything in the folder, in a manifest's order.
fn list_all(folder: &mut Folder) -> Result<Vec<(String, Stat)>> {
    let (mut found, mut unlisted) = (Vec::new(), vec![String::new()]);
    while let Some(parent) = unlisted.pop() {
        for name in folder.list(&parent)? {
            let path = join(&parent, &name);
            let why = match folder.stat(&path)? {
                None if name.contains(char::REPLACEMENT_CHARACTER) => "its name is not UTF-8",
                None => return Err(Error::Changed(path)),
                Some(Stat::Special) => "it is not a file, a folder or a link to a path in UTF-8",
                Some(stat) => {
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
