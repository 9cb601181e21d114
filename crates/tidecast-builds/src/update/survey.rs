//! Finds out, by their hashes, which pieces of a build a folder already has.

use super::source::{Source, Stage};
use super::work::Work;
use crate::disk::{Disk, Stat, Walk};
use crate::error::Result;
use crate::manifest::{Entry, Kind, Manifest, PIECE, Piece, hash_piece};

pub struct Survey {
    /// For each entry.
    pub standing: Vec<Standing>,
    /// For each piece.
    pub places: Vec<Place>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// With the stamp that a file had before it was read.
    Right(u64),
    WrongMode,
    Wrong,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Place {
    Missing,
    Staged,
    Installed,
}

impl Survey {
    /// `presume` may answer for a piece, given its file's stamp, so that it need not be read.
    pub fn take(
        disk: &mut dyn Disk,
        (source, stage): (&mut dyn Source, Stage),
        build: &Manifest,
        presume: &dyn Fn(Piece, u64) -> Option<bool>,
    ) -> Result<Self> {
        let (mut walk, mut checker) = (Walk::default(), Checker::new(build));
        let (mut standing, mut places) = (Vec::new(), vec![Place::Missing; build.hashes().len()]);
        for entry in build.entries() {
            let by_mode = |is_same, stamp| match is_same {
                true => Standing::Right(stamp),
                false => Standing::WrongMode,
            };
            standing.push(match (entry.kind, walk.stat(disk, entry)?) {
                (Kind::Folder { mode }, Some(Stat::Folder(found))) => by_mode(mode == found, 0),
                (Kind::Link { target }, Some(Stat::Link(found))) if target == found => {
                    Standing::Right(0)
                }
                (Kind::File { mode, size }, Some(Stat::File(found))) => {
                    let mut is_right =
                        size == found.size && (mode == found.mode || !found.is_shared);
                    for piece in entry.pieces().take_while(|piece| piece.end() <= found.size) {
                        source.report(stage, entry.start + piece.offset, build.size())?;
                        let known = presume(piece, found.stamp);
                        match known.unwrap_or_else(|| checker.is_in(disk, entry.path, piece)) {
                            true => places[piece.number] = Place::Installed,
                            false => is_right = false,
                        }
                    }
                    if is_right {
                        by_mode(mode == found.mode, found.stamp)
                    } else {
                        Standing::Wrong
                    }
                }
                _ => Standing::Wrong,
            });
        }
        Ok(Self { standing, places })
    }

    /// Adds the pieces that an earlier run has staged.
    pub fn add_staged(
        &mut self,
        disk: &mut dyn Disk,
        source: &mut dyn Source,
        (build, work): (&Manifest, &Work),
    ) -> Result<()> {
        let (mut checker, mut numbers) = (Checker::new(build), work.staged_numbers(disk)?);
        numbers.retain(|number| *number < self.standing.len());
        numbers.sort_unstable();
        for file in numbers.into_iter().map(|number| build.entry(number)) {
            let path = work.staged(file);
            for piece in file.pieces() {
                source.report(Stage::Checking, file.start + piece.offset, build.size())?;
                let place = &mut self.places[piece.number];
                if *place == Place::Missing && checker.is_in(disk, &path, piece) {
                    *place = Place::Staged;
                }
            }
        }
        Ok(())
    }

    /// The entries that need more than a new mode.
    pub fn wrong<'a>(&self, build: &'a Manifest) -> impl Iterator<Item = Entry<'a>> {
        build.entries().filter(|entry| self.standing[entry.number] == Standing::Wrong)
    }

    pub fn pieces_at<'a>(&self, file: Entry<'a>, place: Place) -> impl Iterator<Item = Piece<'a>> {
        file.pieces().filter(move |piece| self.places[piece.number] == place)
    }

    pub fn bytes_at(&self, file: Entry, place: Place) -> u64 {
        self.pieces_at(file, place).map(|piece| piece.len as u64).sum()
    }

    pub fn first_missing(&self) -> Option<usize> {
        self.places.iter().position(|place| *place == Place::Missing)
    }
}

/// Reads pieces, and compares them with a manifest.
pub struct Checker<'a> {
    build: &'a Manifest,
    buffer: Vec<u8>,
}

impl<'a> Checker<'a> {
    pub fn new(build: &'a Manifest) -> Self {
        Self { build, buffer: vec![0; PIECE as usize] }
    }

    /// A piece that can't be read is as good as damaged.
    pub fn is_in(&mut self, disk: &mut dyn Disk, path: &str, piece: Piece) -> bool {
        let bytes = &mut self.buffer[..piece.len];
        disk.read(path, piece.offset, bytes).is_ok()
            && hash_piece(bytes) == self.build.hashes()[piece.number]
    }
}
