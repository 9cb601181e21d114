//! Tells which build is in a folder that has no record, as after a copy or an install from a disc.

use super::survey::Checker;
use crate::disk::{Disk, Stat, Walk};
use crate::error::Result;
use crate::manifest::Manifest;

/// How many pieces are read for each build that it might be.
const SAMPLES: usize = 64;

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

/// How many of a build's bytes the folder still has, going by the lengths of its files alone.
pub fn bytes_present(disk: &mut dyn Disk, build: &Manifest) -> Result<u64> {
    let mut walk = Walk::default();
    let lengths = build.entries().map(|entry| match walk.stat(disk, entry)? {
        Some(Stat::File(found)) => Ok(found.size.min(entry.kind.size())),
        _ => Ok(0),
    });
    lengths.sum()
}
