//! Compares a folder with builds that it may hold. That never shows which game it is, only which version.

use super::site::Site;
use crate::disk::{Disk, Stat, Walk};
use crate::error::Result;
use crate::manifest::{Entry, Kind, Manifest, PIECE, Piece, hash_piece};

/// How many pieces are read for each build that it might be.
const SAMPLES: usize = 64;
/// How many evenly spaced bytes of a build are looked for.
const PLACES: u64 = 1000;

/// Whether the folder is much like `candidate`, and more so than like `rival`.
pub fn is_likelier(disk: &mut dyn Disk, candidate: &Manifest, rival: &Manifest) -> bool {
    let own = likeness(disk, candidate, rival);
    own > likeness(disk, rival, candidate)
        && own.max(likeness(disk, candidate, &Manifest::default())) > 0.5
}

/// Whether the folder has every byte of a build, which must have some.
pub fn is_whole(site: &mut Site, build: &Manifest) -> Result<bool> {
    // A sample rules most builds out before any long file is read.
    if likeness(&mut site.disk, build, &Manifest::default()) < 1.0 {
        return Ok(false);
    }
    let mut walk = Walk::default();
    for entry in build.entries() {
        let found = walk.stat(&mut site.disk, entry)?;
        if entry.kind.is_file() && !is_right(site, (build, entry), found)? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// The first path at which the folder has something other than what a build has there.
pub fn first_clash(site: &mut Site, build: &Manifest) -> Result<Option<String>> {
    let mut walk = Walk::default();
    for entry in build.entries() {
        let found = walk.stat(&mut site.disk, entry)?;
        if found.is_some() && !is_right(site, (build, entry), found)? {
            return Ok(Some(entry.path.into()));
        }
    }
    Ok(None)
}

fn is_right(
    site: &mut Site,
    (build, entry): (&Manifest, Entry),
    found: Option<Stat>,
) -> Result<bool> {
    Ok(match (entry.kind, found) {
        (Kind::Folder { .. }, Some(Stat::Folder(_))) => true,
        (Kind::Link { target }, Some(Stat::Link(found))) => target == found,
        (Kind::File { size, .. }, Some(Stat::File(file))) if size == file.size => {
            *site.hashes(entry.path, file)? == build.hashes()[entry.piece_numbers()]
        }
        _ => false,
    })
}

/// The share of a sample of `candidate`'s pieces that the folder has. Only pieces that `rival` lacks
/// are tried, since the others say nothing. If there are none, it is a half.
fn likeness(disk: &mut dyn Disk, candidate: &Manifest, rival: &Manifest) -> f64 {
    let shared = candidate.unchanged_since(rival);
    let own = Vec::from_iter((0..shared.len()).filter(|number| !shared[*number]));
    let sample = own.iter().step_by(own.len().div_ceil(SAMPLES).max(1));
    let tried = sample.len();
    let found = sample.filter(|number| has(disk, candidate, candidate.piece(**number))).count();
    if tried == 0 { 0.5 } else { found as f64 / tried as f64 }
}

/// Whether the folder has more of a build than the odd small file, such as one restored with the saves.
pub fn is_there(disk: &mut dyn Disk, build: &Manifest) -> bool {
    let step = build.size().div_ceil(SAMPLES as u64).max(1);
    (step / 2..build.size()).step_by(step as usize).any(|offset| {
        let file = build.file_at(offset);
        let number = file.piece_numbers().start + ((offset - file.start) / PIECE) as usize;
        has(disk, build, build.piece(number))
    })
}

fn has(disk: &mut dyn Disk, build: &Manifest, piece: Piece) -> bool {
    let mut bytes = vec![0; piece.len];
    disk.read(piece.file.path, piece.offset, &mut bytes).is_ok()
        && hash_piece(&bytes) == build.hashes()[piece.number]
}

/// About what share of a build's bytes the folder still has, going by the lengths of its files alone.
pub fn share_present(disk: &mut dyn Disk, build: &Manifest) -> f64 {
    let offsets = (0..build.size() as usize).step_by(build.size().div_ceil(PLACES).max(1) as usize);
    let tried = offsets.len();
    let found = offsets.map(|offset| offset as u64).filter(|offset| {
        let file = build.file_at(*offset);
        matches!(disk.stat(file.path), Ok(Some(Stat::File(found))) if file.start + found.size > *offset)
    });
    found.count() as f64 / tried.max(1) as f64
}
