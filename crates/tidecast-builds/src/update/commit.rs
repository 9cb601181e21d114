//! Finishes each file in the work folder, proves it there, and only then gives it its name.
//!
//! A commit that was cut short is taken up again after a new survey.

use std::collections::VecDeque;
use std::ops::Range;

use super::guard::is_in_work;
use super::keeping::is_never_copied;
use super::room::bytes_of;
use super::site::{READ_AHEAD, Site, Step};
use super::source::{Labour, Stage};
use super::survey::{Standing, Survey};
use super::unread;
use super::work::Work;
use crate::disk::{Change, Disk, FileStat, Stat};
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
        for folder in self.survey.dropped.iter().rev() {
            // It stays if the player has something in it, or mounted on it.
            let _harms_no_build = self.site.disk.change(folder, Change::RemoveIfEmpty);
        }
        let (mut files, mut places) = (Vec::new(), Vec::new());
        for entry in wrong() {
            let place = match stays[entry.number] {
                true => self.survey.old(self.site, entry.path),
                false => self.work.staged(entry),
            };
            if !entry.kind.is_file()
                || unread::read_back(self.site, (self.target, self.survey), (entry, &place))?
            {
                self.put(entry, &place, None)?;
            } else if let Some(Stat::File(found)) = self.site.disk.stat(&place)? {
                files.push(entry.number);
                places.push((place, found));
            } else {
                return Err(Error::Changed(entry.path.into()));
            }
        }
        self.prove_and_put(&files, &places)?;
        set_modes(self.site, self.target, self.survey)
    }

    /// Reads back the files with these numbers, from their places, and gives each its name once it is proven.
    fn prove_and_put(&mut self, files: &[usize], places: &[(String, FileStat)]) -> Result<()> {
        let (mut reading, mut proven) = (self.site.begin_reading(places)?, VecDeque::new());
        let (mut unnamed, mut unread) =
            (files.len(), places.iter().map(|it| it.1.size).sum::<u64>());
        while unnamed > 0 {
            let mut due = unnamed;
            if let Some(Step { bytes, files: read }) = self.site.read_on(&mut reading)? {
                for (at, hashes) in read {
                    let file = self.target.entry(files[at]);
                    if *hashes != self.target.hashes()[file.piece_numbers()] {
                        return Err(Error::Changed(file.path.into()));
                    }
                    proven.push_back(at);
                }
                // Names keep pace with bytes, so that the many small files get theirs while the disk reads long ones.
                due = (unnamed as u64 * bytes).div_ceil(unread.max(1)) as usize;
                unread = unread.saturating_sub(bytes);
            }
            for at in proven.drain(..due.min(proven.len())) {
                let (place, found) = &places[at];
                self.put(self.target.entry(files[at]), place, Some(found.mode))?;
                unnamed -= 1;
            }
        }
        Ok(())
    }

    /// Brings a file's pieces together in the old file or the staged one.
    /// Returns whether that is the old one. `copied` has the originals that are not freed yet.
    fn gather(&mut self, file: Entry, copied: &mut Vec<(String, Range<u64>)>) -> Result<bool> {
        let kept = bytes_of(file, |piece| self.survey.is_kept[piece]);
        if kept == 0 && file.kind.size() > 0 {
            return Ok(false);
        }
        let (old, staged) = (self.survey.old(self.site, file.path), self.work.staged(file));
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
        let lacking = || file.pieces().filter(|piece| !is_there[piece.number]);
        let mut ahead = lacking().peekable();
        for piece in lacking() {
            while let Some(next) = ahead.next_if(|it| it.offset <= piece.offset + READ_AHEAD) {
                self.site.disk.will_read(from, next.offset..next.end());
            }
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

    /// `known_mode` is that of the finished file. It fails if anything has taken the name meanwhile.
    fn put(&mut self, entry: Entry, finished: &str, known_mode: Option<u16>) -> Result<()> {
        self.site.advance_by_entry()?;
        let outcome = match entry.kind {
            Kind::Folder { .. } => self.site.disk.change(entry.path, Change::MakeFolder),
            Kind::Link { target } => self.site.disk.change(entry.path, Change::Link(target)),
            Kind::File { mode, .. } => match known_mode == Some(mode) {
                true => Ok(()),
                false => set_mode(self.site, finished, mode),
            }
            .and_then(|()| self.site.rearrange(finished, Change::MoveTo(entry.path))),
        };
        match outcome {
            Err(_) if self.site.disk.stat(entry.path)?.is_some() => {
                Err(Error::Changed(entry.path.into()))
            }
            // The next round makes it elsewhere.
            Err(error) if is_never_copied(&error) => Err(Error::Changed(entry.path.into())),
            outcome => outcome,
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
