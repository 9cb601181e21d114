//! Finishes each file in the work folder, proves it there, and only then gives it its name.
//!
//! A commit that was cut short is taken up again after a new survey.

use std::ops::Range;

use super::guard::is_in_work;
use super::keeping::is_unreadable;
use super::room::bytes_of;
use super::site::Site;
use super::source::{Labour, Stage};
use super::survey::{Standing, Survey};
use super::unread;
use super::work::Work;
use crate::disk::{Change, Disk, Stat};
use crate::error::{Error, Result};
use crate::manifest::{Entry, Kind, Manifest, PIECE};

pub struct Commit<'a, 's> {
    pub site: &'a mut Site<'s>,
    pub target: &'a Manifest,
    pub survey: &'a Survey,
    pub is_staged: &'a [bool],
    pub work: &'a Work,
    /// How many bytes may be in two places at once, if the disk lets one be freed.
    pub batch: Option<u64>,
}

impl Commit<'_, '_> {
    /// The way must be clear, and every piece must be kept, or staged and durable.
    pub fn run(mut self) -> Result<()> {
        let wrong = || self.survey.wrong(self.target);
        self.site.enter(Stage::Finishing, wrong().map(|entry| entry.kind.size()).sum());
        let (mut stays, mut copied) = (vec![false; self.survey.standing.len()], Vec::new());
        for file in wrong().filter(|entry| entry.kind.is_file()) {
            stays[file.number] = self.gather(file, &mut copied)?;
        }
        self.site.disk.sync()?;
        let finished = |site: &Site, file: Entry| match stays[file.number] {
            true => self.survey.old(site, file.path),
            false => self.work.staged(file),
        };
        let files = wrong().filter(|entry| entry.kind.is_file());
        let places = Vec::from_iter(files.map(|file| (file, finished(self.site, file))));
        self.read_back(places)?;
        for folder in self.survey.dropped.iter().rev() {
            // It stays if the player has something in it, or mounted on it.
            let _harms_no_build = self.site.disk.change(folder, Change::RemoveIfEmpty);
        }
        for entry in wrong() {
            self.site.advance_by_entry()?;
            match self.put(entry, &finished(self.site, entry)) {
                Err(_) if self.site.disk.stat(entry.path)?.is_some() => {
                    return Err(Error::Changed(entry.path.into()));
                }
                // The next round makes it elsewhere.
                Err(error) if is_unreadable(&error) => {
                    return Err(Error::Changed(entry.path.into()));
                }
                outcome => outcome?,
            }
        }
        set_modes(self.site, self.target, self.survey)
    }

    /// Fails unless the disk has each file's bytes at the path beside it.
    fn read_back(&mut self, places: Vec<(Entry, String)>) -> Result<()> {
        let (mut files, mut found) = (Vec::new(), Vec::new());
        for (file, path) in places {
            if unread::read_back(self.site, (self.target, self.survey), (file, &path))? {
                continue;
            }
            let Some(Stat::File(stat)) = self.site.disk.stat(&path)? else {
                return Err(Error::Changed(file.path.into()));
            };
            files.push(file);
            found.push((path, stat));
        }
        for (file, hashes) in files.iter().zip(self.site.fresh_hashes_of_all(&found)?) {
            if *hashes != self.target.hashes()[file.piece_numbers()] {
                return Err(Error::Changed(file.path.into()));
            }
        }
        Ok(())
    }

    /// Brings a file's pieces together in the old file or the staged one.
    /// Returns whether that is the old one. `copied` has the originals that are not freed yet.
    fn gather(&mut self, file: Entry, copied: &mut Vec<(String, Range<u64>)>) -> Result<bool> {
        let (old, staged) = (self.survey.old(self.site, file.path), self.work.staged(file));
        let kept = bytes_of(file, |piece| self.survey.is_kept[piece]);
        let may_change = kept > 0
            && is_in_work(&old)
            && matches!(self.site.disk.stat(&old)?, Some(Stat::File(old)) if !old.is_shared);
        let stays = may_change && self.survey.is_worth_mending(file);
        let (is_there, from, to) = match stays {
            true => (&self.survey.is_kept[..], &staged, &old),
            false => (self.is_staged, &old, &staged),
        };
        if !matches!(self.site.disk.stat(to)?, Some(Stat::File(it)) if it.size == file.kind.size())
        {
            self.site.disk.change(to, Change::Resize(file.kind.size()))?;
        }
        let mut buffer = Vec::new();
        for piece in file.pieces().filter(|piece| !is_there[piece.number]) {
            self.site.source.count(Labour::Other, piece.len as u64);
            self.site.advance(0)?;
            buffer.resize(piece.len, 0);
            let _shows_when_read_back = self.site.disk.read(from, piece.offset, &mut buffer);
            self.site.disk.change(to, Change::Write(piece.offset, &buffer))?;
            let Some(batch) = self.batch.filter(|_| may_change) else { continue };
            copied.push((from.clone(), piece.offset..piece.end()));
            if (copied.len() as u64 + 1) * PIECE > batch {
                self.site.disk.sync()?;
                for (path, range) in copied.drain(..) {
                    self.site.disk.change(&path, Change::Punch(range))?;
                }
            }
        }
        Ok(stays)
    }

    /// It fails if anything has taken the name meanwhile.
    fn put(&mut self, entry: Entry, finished: &str) -> Result<()> {
        match entry.kind {
            Kind::Folder { .. } => self.site.disk.change(entry.path, Change::MakeFolder),
            Kind::Link { target } => self.site.disk.change(entry.path, Change::Link(target)),
            Kind::File { mode, .. } => {
                set_mode(self.site, finished, mode)?;
                self.site.rearrange(finished, Change::MoveTo(entry.path))
            }
        }
    }
}

/// Sets the modes of the folders, and of the files that needed nothing else.
pub fn set_modes(site: &mut Site, target: &Manifest, survey: &Survey) -> Result<()> {
    // Backwards, since a folder's own mode may keep its owner out.
    target.entries().rev().try_for_each(|entry| match (entry.kind, survey.standing[entry.number]) {
        (_, Standing::Settled) => Ok(()),
        (Kind::Folder { mode }, _) | (Kind::File { mode, .. }, Standing::WrongMode) => {
            set_mode(site, entry.path, mode)
        }
        _ => Ok(()),
    })
}

fn set_mode(site: &mut Site, path: &str, mode: u16) -> Result<()> {
    let found = match site.disk.stat(path)? {
        Some(Stat::Folder(found)) => found,
        Some(Stat::File(found)) => found.mode,
        _ => mode,
    };
    if found == mode { Ok(()) } else { site.rearrange(path, Change::SetMode(mode)) }
}
