//! Puts staged pieces in their places, and makes the folder's entries those of the new build.
//!
//! Each action looks at what is there first, so a commit that was cut short can be run again.

use std::ops::Range;

use super::pair::Pair;
use super::source::{Source, Stage};
use super::survey::{Place, Standing, Survey};
use super::work::Work;
use crate::disk::{Change, Disk, Stat, Walk};
use crate::error::Result;
use crate::manifest::{Entry, Kind, Manifest, PIECE};

const OWNER_MAY_DO_ALL: u16 = 0o700;

pub struct Commit<'a> {
    pub disk: &'a mut dyn Disk,
    pub source: &'a mut dyn Source,
    pub pair: &'a Pair<'a>,
    pub survey: &'a Survey,
    pub work: &'a Work,
    /// How many bytes may be in two places at once, if the disk lets one be freed.
    pub batch: Option<u64>,
}

impl Commit<'_> {
    /// Every staged piece must be durable.
    pub fn run(mut self) -> Result<()> {
        unlock_folders(self.disk, [self.pair.base, self.pair.target], OWNER_MAY_DO_ALL)?;
        let (mut stays, mut copied) = (vec![false; self.survey.standing.len()], Vec::new());
        for file in self.survey.wrong(self.pair.target) {
            stays[file.number] = self.gather(file, &mut copied)?;
        }
        self.disk.sync()?;
        self.remove_dropped()?;
        for entry in self.survey.wrong(self.pair.target).filter(|entry| !stays[entry.number]) {
            self.source.report(Stage::Finishing, 0, self.pair.target.size())?;
            self.put(entry)?;
        }
        // Backwards, since a folder's own mode may keep its owner out.
        for entry in self.pair.target.entries().rev() {
            let is_right = matches!(self.survey.standing[entry.number], Standing::Right(_));
            if entry.kind.is_folder() || !is_right {
                self.set_size_and_mode(entry)?;
            }
        }
        self.disk.sync()
    }

    /// Brings a file's pieces together in the old file or the staged one, whichever has more of them.
    /// Returns whether that is the old one. `copied` has the originals that are not freed yet.
    fn gather(&mut self, file: Entry, copied: &mut Vec<(String, Range<u64>)>) -> Result<bool> {
        let in_place = self.survey.bytes_at(file, Place::Installed);
        if in_place == 0 {
            return Ok(false);
        }
        let Some(Stat::File(old)) = self.disk.stat(file.path)? else { return Ok(false) };
        let stays = !old.is_shared && in_place >= self.survey.bytes_at(file, Place::Staged);
        let staged = self.work.staged(file);
        let (place, from, to) = match stays {
            true => (Place::Staged, &*staged, file.path),
            false => (Place::Installed, file.path, &*staged),
        };
        let batch = self.batch.filter(|_| !old.is_shared);
        let mut buffer = Vec::new();
        for piece in self.survey.pieces_at(file, place) {
            self.source.report(Stage::Finishing, 0, self.pair.target.size())?;
            buffer.resize(piece.len, 0);
            let _shows_when_read_back = self.disk.read(from, piece.offset, &mut buffer);
            self.disk.change(to, Change::Write(piece.offset, &buffer))?;
            let Some(batch) = batch else { continue };
            copied.push((from.to_owned(), piece.offset..piece.end()));
            if (copied.len() as u64 + 1) * PIECE > batch {
                self.disk.sync()?;
                for (path, range) in copied.drain(..) {
                    self.disk.change(&path, Change::Punch(range))?;
                }
            }
        }
        Ok(stays)
    }

    /// Removes what only the old build has. A folder stays if the player has something in it.
    fn remove_dropped(&mut self) -> Result<()> {
        let (mut walk, mut folders) = (Walk::default(), Vec::new());
        for old in self.pair.base.entries() {
            let is_folder = old.kind.is_folder();
            let new = self.pair.new_at(old.path);
            let is_dropped = new.is_none_or(|new| new.kind.is_folder() != is_folder);
            if !is_dropped && !is_folder {
                continue;
            }
            match walk.stat(self.disk, old)? {
                Some(Stat::Folder(_)) => {
                    folders.extend((is_folder && is_dropped).then_some(old.path))
                }
                Some(_) if !is_folder => self.disk.change(old.path, Change::Remove)?,
                _ => {}
            }
        }
        folders.iter().rev().try_for_each(|path| self.disk.change(path, Change::RemoveIfEmpty))
    }

    fn put(&mut self, entry: Entry) -> Result<()> {
        match (entry.kind, self.disk.stat(entry.path)?) {
            (Kind::Folder { .. }, Some(Stat::Folder(_))) => return Ok(()),
            (_, Some(Stat::Folder(_))) => self.disk.change(entry.path, Change::RemoveIfEmpty)?,
            (Kind::Link { .. }, Some(_)) => self.disk.change(entry.path, Change::Remove)?,
            _ => {}
        }
        match entry.kind {
            Kind::Folder { .. } => self.disk.change(entry.path, Change::MakeFolder),
            Kind::Link { target } => self.disk.change(entry.path, Change::Link(target)),
            Kind::File { size, .. } => {
                let staged = self.work.staged(entry);
                if self.survey.bytes_at(entry, Place::Staged) == 0 {
                    self.disk.change(&staged, Change::Resize(size))?;
                }
                self.disk.change(&staged, Change::MoveTo(entry.path))
            }
        }
    }

    fn set_size_and_mode(&mut self, entry: Entry) -> Result<()> {
        let (mode, is_set) = match (entry.kind, self.disk.stat(entry.path)?) {
            (Kind::Folder { mode }, Some(Stat::Folder(found))) => (mode, mode == found),
            (Kind::File { mode, size }, Some(Stat::File(found))) => {
                if size != found.size {
                    self.disk.change(entry.path, Change::Resize(size))?;
                }
                (mode, (mode, size) == (found.mode, found.size))
            }
            _ => return Ok(()),
        };
        if is_set { Ok(()) } else { self.disk.change(entry.path, Change::SetMode(mode)) }
    }
}

/// Gives the owner these `rights` in the folders of both builds.
pub fn unlock_folders(disk: &mut dyn Disk, builds: [&Manifest; 2], rights: u16) -> Result<()> {
    for build in builds {
        let mut walk = Walk::default();
        for folder in build.entries().filter(|entry| entry.kind.is_folder()) {
            if let Some(Stat::Folder(mode)) = walk.stat(disk, folder)?
                && mode & rights != rights
            {
                disk.change(folder.path, Change::SetMode(mode | rights))?;
            }
        }
    }
    Ok(())
}
