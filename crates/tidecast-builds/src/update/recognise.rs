//! Tells which build is in a folder that has no record, as after a copy or an install from a disc.

use super::survey::Checker;
use crate::disk::{Disk, Stat};
use crate::manifest::Manifest;

/// How many pieces are read for each build that it might be.
const SAMPLES: usize = 64;
/// How many evenly spaced bytes of a build are looked for.
const PLACES: u64 = 1000;

/// The share of a sample of `candidate`'s pieces that the folder has. Only pieces that `target`
/// lacks are tried, since the others say nothing.
pub fn likeness(disk: &mut dyn Disk, candidate: &Manifest, target: &Manifest) -> f64 {
    let shared = candidate.unchanged_since(target);
    let own = Vec::from_iter((0..shared.len()).filter(|number| !shared[*number]));
    let sample = own.iter().step_by(own.len().div_ceil(SAMPLES).max(1));
    let (mut checker, tried) = (Checker::new(candidate), sample.len());
    let pieces = sample.map(|number| candidate.piece(*number));
    let found = pieces.filter(|piece| checker.is_in(disk, piece.file.path, *piece)).count();
    found as f64 / tried.max(1) as f64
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
