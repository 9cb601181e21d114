//! Reads a studio's folder into a manifest.

use std::path::Path;

use rayon::prelude::*;
use tidecast_wire::product::Product;

use super::contents::Contents;
use super::listing::Listing;
use super::tally::{Report, Tally, Task};
use crate::disk::{Disk, Folder, Stat};
use crate::error::Result;
use crate::manifest::{BuildId, Draft, Kind, PIECE, check_windows_holds, hash_piece, stays_inside};
use crate::update::Record;

/// A folder on the publisher's disk, with the hashes of all its files.
pub struct Build {
    contents: Contents,
    omitted: Vec<String>,
}

/// What to do about symbolic links that lead out of the folder.
#[derive(Clone, Copy, PartialEq)]
pub enum OutwardLinks {
    /// Fail with [`Error::LinkLeadsOut`](crate::Error::LinkLeadsOut).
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

    /// Fails with [`Error::Forbidden`](crate::Error::Forbidden) if it has a name that Windows can't hold. A build never changes, so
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
