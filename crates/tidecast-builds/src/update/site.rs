//! What every part of an update works with: the folder, the fleet, and the hashes of the files read so far.

use std::collections::{BTreeMap, HashMap};
use std::iter::Fuse;
use std::ops::Range;
use std::rc::Rc;

use tidecast_wire::ids::Name;

use super::guard::Guard;
use super::journal::Journal;
use super::quick::{Glance, Stamps};
use super::record::Stamp;
use super::source::{Labour, Source, Stage};
use super::unpack::Unpacker;
use crate::disk::{Change, Disk, FileStat, Hashed, Hashing, Proven, Stat, ToHash};
use crate::error::Result;
use crate::manifest::{BuildId, PIECE, PieceHash, hash_piece};

/// Stands for the hash of a piece that can't be read, which is as good as damaged.
pub const UNREADABLE: PieceHash = [0; 16];

/// To move or make an entry takes about as long as to read so many bytes.
pub const ENTRY_BYTES: u64 = 16 << 10;
/// How far ahead of its reads the disk is asked for a file.
pub const READ_AHEAD: u64 = 4 * PIECE;
/// How many files are read in one go, which bounds the memory that their list takes.
const AT_ONCE: usize = 16_384;

/// Those of each piece of a file.
pub type Hashes = Rc<[PieceHash]>;

pub struct Site<'a> {
    pub disk: Guard<'a>,
    pub source: &'a mut dyn Source,
    /// What to ask for to have each build again, as far as that is known.
    pub names: HashMap<BuildId, Name>,
    /// Whether the update does not fit beside the long files that it would rather keep whole.
    pub is_short_of_room: bool,
    /// Whether a survey has read ahead all that it could. Later ones find few files changed.
    pub has_surveyed: bool,
    /// The record's, if the update is a quick one.
    pub stamps: Option<Stamps>,
    /// By the hash of its place, the stamp that a file had before it was read, and its hashes.
    seen: HashMap<PieceHash, (u64, Hashes)>,
    /// The same for files of which only some pieces were read.
    partly_seen: HashMap<PieceHash, (u64, PartlySeen)>,
    buffer: Vec<u8>,
    progress: Progress,
}

/// Many files that are being read from the disk itself.
pub struct Reading<'f> {
    files: &'f [(String, FileStat)],
    quick: Fuse<Hashing>,
    is_read: Vec<bool>,
    /// The numbers among which to look next for a file that the quick way has left out.
    singly: Range<usize>,
}

/// The bytes that were just read, and the files that they have finished, by their places in the list.
pub struct Step {
    pub bytes: u64,
    pub files: Vec<(usize, Hashes)>,
}

/// How many bytes of a stage are done.
#[derive(Clone, Copy)]
struct Progress {
    stage: Stage,
    done: u64,
    total: u64,
}

#[derive(Default)]
struct PartlySeen {
    /// By their numbers in the file.
    pieces: BTreeMap<usize, PieceHash>,
    /// The file that it was [mended](super::unread) to be.
    mended: Option<Hashes>,
}

impl<'a> Site<'a> {
    pub fn new(disk: &'a mut dyn Disk, source: &'a mut dyn Source) -> Self {
        let (buffer, progress) =
            (vec![0; PIECE as usize], Progress { stage: Stage::Checking, done: 0, total: 0 });
        let (disk, (names, seen, partly_seen)) = (Guard::new(disk), Default::default());
        Self {
            disk,
            source,
            names,
            is_short_of_room: false,
            has_surveyed: false,
            stamps: None,
            seen,
            partly_seen,
            buffer,
            progress,
        }
    }

    pub fn enter(&mut self, stage: Stage, total: u64) {
        self.progress = Progress { stage, done: 0, total };
        if stage == Stage::Applying {
            self.source.expect(Labour::Staging, total);
        }
    }

    /// Notes some bytes of work. It waits while the update is paused, and fails if that should end.
    pub fn advance(&mut self, bytes: u64) -> Result<()> {
        self.progress.advance(self.source, bytes)
    }

    /// The same for bytes of the stage that took no work.
    pub fn skip(&mut self, bytes: u64) -> Result<()> {
        self.progress.skip(self.source, bytes)
    }

    /// The same for an entry that is moved or made.
    pub fn advance_by_entry(&mut self) -> Result<()> {
        self.source.count(Labour::Other, ENTRY_BYTES);
        self.skip(0)
    }

    /// The hashes of what the disk has for a file. It is read again only if it has changed.
    pub fn hashes(&mut self, path: &str, found: FileStat) -> Result<Hashes> {
        if let Some(hashes) = self.seen_whole(path, found) {
            return self.skip(found.size).map(|()| hashes);
        }
        let all = Vec::from_iter(0..found.size.div_ceil(PIECE) as usize);
        let hashes = Hashes::from(self.hashes_at(path, found, &all)?);
        self.partly_seen.remove(&self.key(path));
        self.seen.insert(self.key(path), (found.stamp, hashes.clone()));
        Ok(hashes)
    }

    /// The same for some of its pieces, which it must have.
    pub fn hashes_at(
        &mut self,
        path: &str,
        found: FileStat,
        pieces: &[usize],
    ) -> Result<Vec<PieceHash>> {
        if let Some(hashes) = self.seen_whole(path, found) {
            return Ok(pieces.iter().map(|at| hashes[*at]).collect());
        }
        let known = self.partly_seen.remove(&self.key(path)).filter(|it| it.0 == found.stamp);
        let mut known = known.map(|it| it.1).unwrap_or_default();
        let lacking = Vec::from_iter(pieces.iter().filter(|at| !known.pieces.contains_key(at)));
        // Even an empty file is synced before it counts as proven.
        let mut file =
            if lacking.is_empty() && found.size > 0 { None } else { self.disk.prove(path)? };
        for at in lacking {
            let offset = *at as u64 * PIECE;
            let hash = self.hash_at(&mut file, offset, PIECE.min(found.size - offset) as usize)?;
            known.pieces.insert(*at, hash);
        }
        let hashes = pieces.iter().map(|at| known.pieces[at]).collect();
        self.partly_seen.insert(self.key(path), (found.stamp, known));
        Ok(hashes)
    }

    /// What a quick update need not look at again on its way to the journal's target.
    pub fn glance(&mut self, journal: &Journal) -> Result<Rc<Glance>> {
        let Some(stamps) = &mut self.stamps else { return Ok(Rc::default()) };
        stamps.glance(&mut self.disk, journal, &mut || self.progress.skip(self.source, 0))
    }

    /// Has a file read afresh, whatever its stamp.
    pub fn forget(&mut self, path: &str) {
        self.seen.remove(&self.key(path));
        self.partly_seen.remove(&self.key(path));
    }

    /// Notes that every piece which was written to this file has been read back.
    pub fn note_mended(&mut self, path: &str, found: FileStat, hashes: &[PieceHash]) {
        let known = PartlySeen { pieces: BTreeMap::new(), mended: Some(hashes.into()) };
        self.partly_seen.insert(self.key(path), (found.stamp, known));
    }

    /// A file's hashes, if this run has read all of it and it has not changed since.
    pub fn seen_whole(&self, path: &str, found: FileStat) -> Option<Hashes> {
        Some(self.seen.get(&self.key(path)).filter(|it| it.0 == found.stamp)?.1.clone())
    }

    /// Follows a file's stamp through its moves, as if some of it had been read.
    pub fn watch(&mut self, path: &str, found: FileStat) {
        if !self.is_watched(path, found) {
            self.partly_seen.insert(self.key(path), (found.stamp, PartlySeen::default()));
        }
    }

    /// Whether some of the file was read, or it was [watched](Self::watch), and only this run has touched it since.
    pub fn is_watched(&self, path: &str, found: FileStat) -> bool {
        let is_partly = self.partly_seen.get(&self.key(path)).is_some_and(|it| it.0 == found.stamp);
        is_partly || self.seen_whole(path, found).is_some()
    }

    /// Whether a file differs from one with these hashes, if that is known well enough for it to stay.
    pub fn differs(&self, path: &str, found: FileStat, wanted: &[PieceHash]) -> Option<bool> {
        if let Some(hashes) = self.seen_whole(path, found) {
            return Some(*hashes != *wanted);
        }
        let partly = self.partly_seen.get(&self.key(path)).filter(|it| it.0 == found.stamp);
        if partly.is_some_and(|it| it.1.mended.as_deref() == Some(wanted)) {
            return Some(false);
        }
        let (stamp, recorded) = self.recall(path, found)?;
        (recorded == wanted).then_some(stamp.differs)
    }

    /// In a quick update, a file's stamp and its build's hashes, if the record has it as it is.
    pub fn recall(&self, path: &str, found: FileStat) -> Option<(Stamp, &[PieceHash])> {
        let (stamps, spelling) = (self.stamps.as_ref()?, &self.disk.spelling);
        stamps.recall(spelling.entry_at(stamps.build(), &spelling.of(path))?, found)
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

    /// [`Self::fresh_hashes`] of many files, which is far quicker than one at a time.
    pub fn fresh_hashes_of_all(&mut self, files: &[(String, FileStat)]) -> Result<Vec<Hashes>> {
        let (mut reading, mut all) =
            (self.begin_reading(files)?, vec![Hashes::default(); files.len()]);
        while let Some(step) = self.read_on(&mut reading)? {
            step.files.into_iter().for_each(|(number, hashes)| all[number] = hashes);
        }
        Ok(all)
    }

    /// The same in [steps](Self::read_on), for a caller that has other work to do while the disk reads.
    pub fn begin_reading<'f>(&mut self, files: &'f [(String, FileStat)]) -> Result<Reading<'f>> {
        let list =
            files.iter().map(|(path, found)| ToHash { path: path.clone(), size: found.size });
        let quick = self.disk.hash_files(list.collect())?.fuse();
        Ok(Reading { files, quick, is_read: vec![false; files.len()], singly: 0..files.len() })
    }

    /// It is `None` once every file has been given.
    pub fn read_on(&mut self, reading: &mut Reading) -> Result<Option<Step>> {
        if let Some(Hashed { bytes, files }) = reading.quick.next().transpose()? {
            let files = Vec::from_iter(files.into_iter().map(|(at, it)| (at, Hashes::from(it))));
            for (number, hashes) in &files {
                let (path, found) = &reading.files[*number];
                self.seen.insert(self.key(path), (found.stamp, hashes.clone()));
                reading.is_read[*number] = true;
            }
            return self.advance(bytes).map(|()| Some(Step { bytes, files }));
        }
        let Some(number) = reading.singly.find(|number| !reading.is_read[*number]) else {
            return Ok(None);
        };
        let (path, found) = &reading.files[number];
        Ok(Some(Step {
            bytes: found.size,
            files: vec![(number, self.fresh_hashes(path, *found)?)],
        }))
    }

    /// Reads many files, so that [`Self::hashes`] need not. They must be synced before they count as proven.
    pub fn read_ahead(&mut self, files: &[(String, FileStat)]) -> Result<()> {
        files.chunks(AT_ONCE).try_for_each(|files| self.fresh_hashes_of_all(files).map(drop))
    }

    /// Hashes a file through the cache, if that has most of it, and returns whether it did. That shows what was written to it,
    /// and not what the disk has, so it is only for a file that is about to go.
    pub fn read_from_cache(&mut self, path: &str, found: FileStat) -> Result<bool> {
        if !self.disk.is_cached(path, found.size) {
            return Ok(false);
        }
        let mut hashes = Vec::new();
        for offset in (0..found.size).step_by(PIECE as usize) {
            let length = PIECE.min(found.size - offset);
            self.advance(length)?;
            let ahead = if offset == 0 { 0 } else { offset + READ_AHEAD };
            self.disk.will_read(path, ahead..found.size.min(offset + READ_AHEAD + PIECE));
            let bytes = &mut self.buffer[..length as usize];
            if self.disk.read(path, offset, bytes).is_err() {
                return Ok(false);
            }
            hashes.push(hash_piece(bytes));
        }
        self.seen.insert(self.key(path), (found.stamp, hashes.into()));
        Ok(true)
    }

    /// Gives an unpacker some bytes on this thread.
    pub fn feed(&mut self, unpacker: &Unpacker, offset: u64, bytes: &[u8]) -> Result<()> {
        let mut left = unpacker.room_needed();
        self.enter(Stage::Applying, left);
        unpacker.take(&mut self.disk, offset, bytes, &mut || {
            let now = unpacker.room_needed();
            self.progress.advance(self.source, std::mem::replace(&mut left, now) - now)
        })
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
        let mut end = None;
        let mut go_on = || self.progress.skip(self.source, 0).map_err(|it| end = Some(it)).is_ok();
        let outcome = match change {
            Change::MoveTo(to) => self.disk.move_to(path, to, &mut go_on),
            _ => self.disk.change(path, change),
        };
        end.map_or(outcome, Err)?;
        let key = self.key(path);
        let (whole, partly) = (self.seen.remove(&key), self.partly_seen.remove(&key));
        if (whole.is_some() || partly.is_some())
            && let (Some(Stat::File(old)), Some(Stat::File(new))) = (before, self.disk.stat(to)?)
            && old.written == new.written
        {
            let key = self.key(to);
            self.seen
                .extend(whole.filter(|it| it.0 == old.stamp).map(|it| (key, (new.stamp, it.1))));
            self.partly_seen
                .extend(partly.filter(|it| it.0 == old.stamp).map(|it| (key, (new.stamp, it.1))));
        }
        Ok(())
    }

    fn key(&self, path: &str) -> PieceHash {
        hash_piece(self.disk.spelling.of(path).as_bytes())
    }
}

impl Progress {
    fn advance(&mut self, source: &mut dyn Source, bytes: u64) -> Result<()> {
        source.count(
            if self.stage == Stage::Applying { Labour::Staging } else { Labour::Other },
            bytes,
        );
        self.skip(source, bytes)
    }

    fn skip(&mut self, source: &mut dyn Source, bytes: u64) -> Result<()> {
        self.done = self.total.min(self.done + bytes);
        source.report(self.stage, self.done, self.total)
    }
}
