//! Tells which build is in a folder that has no record, as after a copy or an install from a disc.

use crate::disk::{Disk, Stat};
use crate::manifest::{Manifest, PIECE, Piece, hash_piece};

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

/// Whether the folder has most of what only each of two builds has, as when an add-on was copied into a game.
pub fn holds_both(disk: &mut dyn Disk, one: &Manifest, other: &Manifest) -> bool {
    likeness(disk, one, other) > 0.5 && likeness(disk, other, one) > 0.5
}

/// Whether the folder is like `candidate`, and lacks most of what only `recorded` has.
pub fn has_replaced(disk: &mut dyn Disk, candidate: &Manifest, recorded: &Manifest) -> bool {
    likeness(disk, recorded, candidate) <= 0.5 && is_likelier(disk, candidate, recorded)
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
