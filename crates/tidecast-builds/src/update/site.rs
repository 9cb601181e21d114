//! What every part of an update works with: the folder, the fleet, and the hashes of the files read so far.

use std::collections::HashMap;
use std::rc::Rc;

use tidecast_wire::ids::Name;

use super::guard::Guard;
use super::source::{Source, Stage};
use crate::disk::{Change, Disk, FileStat, Proven, Stat};
use crate::error::Result;
use crate::manifest::{BuildId, PIECE, PieceHash, hash_piece};

/// Stands for the hash of a piece that can't be read, which is as good as damaged.
pub const UNREADABLE: PieceHash = [0; 16];

/// Those of each piece of a file.
pub type Hashes = Rc<[PieceHash]>;

pub struct Site<'a> {
    pub disk: Guard<'a>,
    pub source: &'a mut dyn Source,
    /// What to ask for to have each build again, as far as that is known.
    pub names: HashMap<BuildId, Name>,
    /// Whether the update does not fit beside the long files that it would rather keep whole.
    pub is_short_of_room: bool,
    /// By the hash of its place, the stamp that a file had before it was read, and its hashes.
    seen: HashMap<PieceHash, (u64, Hashes)>,
    buffer: Vec<u8>,
    /// The stage, with the bytes of it that are done and all its bytes.
    progress: (Stage, u64, u64),
}

impl<'a> Site<'a> {
    pub fn new(disk: &'a mut dyn Disk, source: &'a mut dyn Source) -> Self {
        let (buffer, progress) = (vec![0; PIECE as usize], (Stage::Checking, 0, 0));
        let (disk, (names, seen)) = (Guard::new(disk), Default::default());
        Self { disk, source, names, is_short_of_room: false, seen, buffer, progress }
    }

    pub fn enter(&mut self, stage: Stage, total: u64) {
        self.progress = (stage, 0, total);
    }

    /// Fails if the update should end.
    pub fn advance(&mut self, bytes: u64) -> Result<()> {
        let (stage, done, total) = &mut self.progress;
        *done = (*done + bytes).min(*total);
        self.source.report(*stage, *done, *total)
    }

    /// The hashes of what the disk has for a file. It is read again only if it has changed.
    pub fn hashes(&mut self, path: &str, found: FileStat) -> Result<Hashes> {
        match self.seen.get(&self.key(path)).filter(|(stamp, _)| *stamp == found.stamp).cloned() {
            Some((_, hashes)) => self.advance(found.size).map(|()| hashes),
            None => self.fresh_hashes(path, found),
        }
    }

    pub fn fresh_hashes(&mut self, path: &str, found: FileStat) -> Result<Hashes> {
        let mut file = self.disk.prove(path)?;
        let offsets = (0..found.size).step_by(PIECE as usize);
        let hashes =
            offsets.map(|at| self.hash_at(&mut file, at, PIECE.min(found.size - at) as usize));
        let hashes = hashes.collect::<Result<Hashes>>()?;
        self.seen.insert(self.key(path), (found.stamp, hashes.clone()));
        Ok(hashes)
    }

    /// The file at `path`, if it has been read to have these hashes and has not changed since.
    pub fn proven(&mut self, path: &str, wanted: &[PieceHash]) -> Option<FileStat> {
        let Ok(Some(Stat::File(found))) = self.disk.stat(path) else { return None };
        let (stamp, hashes) = self.seen.get(&self.key(path))?;
        (*stamp == found.stamp && **hashes == *wanted).then_some(found)
    }

    pub fn hash_at(&mut self, file: &mut Option<Proven>, at: u64, len: usize) -> Result<PieceHash> {
        self.advance(len as u64)?;
        let bytes = &mut self.buffer[..len];
        let is_read = file.as_mut().is_some_and(|read| read(at, bytes));
        Ok(if is_read { hash_piece(bytes) } else { UNREADABLE })
    }

    /// The hashes of the file at `path`, or none if there is no such file.
    pub fn hashes_if_file(&mut self, path: &str) -> Result<Hashes> {
        match self.disk.stat(path) {
            Ok(Some(Stat::File(found))) => self.hashes(path, found),
            _ => Ok(Hashes::default()),
        }
    }

    /// Moves something or sets its mode, which is no reason to read it again.
    pub fn rearrange(&mut self, path: &str, change: Change) -> Result<()> {
        let to = if let Change::MoveTo(to) = change { to } else { path };
        let before = self.disk.stat(path)?;
        let (source, (stage, done, total), mut end) = (&mut *self.source, self.progress, None);
        let mut go_on = || source.report(stage, done, total).map_err(|it| end = Some(it)).is_ok();
        let outcome = match change {
            Change::MoveTo(to) => self.disk.move_to(path, to, &mut go_on),
            _ => self.disk.change(path, change),
        };
        end.map_or(outcome, Err)?;
        if let Some((stamp, hashes)) = self.seen.remove(&self.key(path))
            && let (Some(Stat::File(old)), Some(Stat::File(new))) = (before, self.disk.stat(to)?)
            && (old.stamp, old.written) == (stamp, new.written)
        {
            self.seen.insert(self.key(to), (new.stamp, hashes));
        }
        Ok(())
    }

    fn key(&self, path: &str) -> PieceHash {
        hash_piece(self.disk.spelling.of(path).as_bytes())
    }
}
