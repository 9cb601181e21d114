//! What a quick update takes on the word of the record's stamps.
//!
//! Stamps can lie. So one excuses only a file that stays as it is, and otherwise only says what to plan for. Every
//! byte that leaves is [hashed](super::keeping) after it has moved, and before the journal binds.

use std::collections::HashSet;
use std::rc::Rc;
use std::sync::Arc;

use super::journal::Journal;
use super::record::Stamp;
use crate::disk::{Disk, FileStat, Stat};
use crate::error::Result;
use crate::manifest::{Entry, Kind, Manifest, PieceHash, parent};

/// A glance looks whether it should end or pause after so many entries.
const REPORT_EVERY: usize = 64;

type GoOn<'a> = &'a mut dyn FnMut() -> Result<()>;

/// The record's stamps.
pub struct Stamps {
    build: Arc<Manifest>,
    /// For each of its entries.
    by_entry: Vec<Option<Stamp>>,
    /// Whether a file that was to leave has turned out to differ from what its stamp promised.
    pub have_lied: bool,
    /// The last glance, which later surveys share.
    glance: Option<Rc<Glance>>,
}

/// One look at the sizes and times of all that an update has no need to change. Surveys then skip what was as
/// recorded, so their cost goes by the change and not by the game.
#[derive(Default)]
pub struct Glance {
    target: Arc<Manifest>,
    /// For each of the target's entries. It is empty in a full check.
    sights: Vec<Sight>,
    /// The folders that have something at any depth that is not settled. It is `None` in a full check.
    active: Option<HashSet<String>>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Sight {
    /// The builds differ here, or the check is a full one.
    Needed,
    /// All builds agree here, so whatever the player has made of it may stay.
    Unneeded,
    /// It is also as recorded, with all that is in it. A file has its stamp.
    Settled(Option<Stamp>),
}

impl Stamps {
    /// `of_files` has one for each file of `build`.
    pub fn new(build: Arc<Manifest>, of_files: &[Option<Stamp>]) -> Self {
        let mut by_entry = vec![None; build.entries().len()];
        build.files().zip(of_files).for_each(|(file, stamp)| by_entry[file.number] = *stamp);
        Self { build, by_entry, have_lied: false, glance: None }
    }

    pub fn build(&self) -> &Arc<Manifest> {
        &self.build
    }

    /// If `found` still has the stamp of this file of the recorded build, that stamp and the build's hashes.
    pub fn recall(&self, file: Entry, found: FileStat) -> Option<(Stamp, &[PieceHash])> {
        let stamp = self.by_entry[file.number].filter(|stamp| stamp.fits(found))?;
        Some((stamp, &self.build.hashes()[file.piece_numbers()]))
    }

    /// Drops the stamp of a file whose bytes have proven it wrong.
    pub fn discard(&mut self, path: &str) {
        self.build.find(path).into_iter().for_each(|file| self.by_entry[file.number] = None);
    }

    /// The last one, if that was for the same target. A new one ends as soon as `go_on` fails.
    pub fn glance(
        &mut self,
        disk: &mut dyn Disk,
        journal: &Journal,
        go_on: GoOn,
    ) -> Result<Rc<Glance>> {
        if let Some(last) = &self.glance
            && Arc::ptr_eq(&last.target, &journal.target)
        {
            return Ok(last.clone());
        }
        let mut glance = Glance::of_builds(self, journal);
        glance.look(disk, go_on)?;
        Ok(self.glance.insert(glance.into()).clone())
    }

    /// Has the next survey look at everything again.
    pub fn forget_glance(&mut self) {
        self.glance = None;
    }
}

impl Glance {
    pub fn sight(&self, entry: Entry) -> Sight {
        self.sights.get(entry.number).copied().unwrap_or(Sight::Needed)
    }

    /// Whether anything in this folder, of any build, needs a closer look.
    pub fn is_active(&self, folder: &str) -> bool {
        self.active.as_ref().is_none_or(|active| active.contains(folder))
    }

    /// The entries of a build that are in active folders.
    pub fn entries<'b>(&self, build: &'b Manifest) -> impl Iterator<Item = Entry<'b>> {
        let mut next = 0;
        std::iter::from_fn(move || {
            while next < build.entries().len() {
                let entry = build.entry(next);
                if self.is_active(parent(entry.path)) {
                    next += 1;
                    return Some(entry);
                }
                next = build.end_of(parent(entry.path));
            }
            None
        })
    }

    /// What it would be if nothing had touched the folder since its record was made.
    fn of_builds(stamps: &Stamps, journal: &Journal) -> Self {
        let target = journal.target.clone();
        let sights = vec![Sight::Needed; target.entries().len()];
        let mut glance =
            Self { target: target.clone(), sights, active: Some([String::new()].into()) };
        for (old, new) in stamps.build.pair_with(&target) {
            if let Some((old, new)) =
                old.zip(new).filter(|it| are_same((&stamps.build, &target), *it))
            {
                glance.sights[new.number] = Sight::Settled(stamps.by_entry[old.number]);
            }
        }
        for build in journal.builds().skip(1) {
            for pair in build.pair_with(&target) {
                match pair {
                    (Some(old), Some(new)) if are_same((build, &target), (old, new)) => {}
                    (_, Some(new)) => glance.sights[new.number] = Sight::Needed,
                    (old, None) => old.iter().for_each(|old| glance.activate(parent(old.path))),
                }
            }
        }
        glance
    }

    /// Unsettles whatever is not as recorded, and the folders above it.
    fn look(&mut self, disk: &mut dyn Disk, go_on: GoOn) -> Result<()> {
        let (target, mut doubtful) = (self.target.clone(), HashSet::new());
        for entry in target.entries() {
            if entry.number % REPORT_EVERY == 0 {
                go_on()?;
            }
            let is_settled = match self.sights[entry.number] {
                // Its path may lead through a link.
                _ if !doubtful.is_empty() && doubtful.contains(parent(entry.path)) => false,
                Sight::Settled(stamp) => is_as_recorded(disk, entry, stamp),
                Sight::Needed | Sight::Unneeded => false,
            };
            if is_settled {
                continue;
            }
            self.unsettle(entry);
            self.activate(parent(entry.path));
            if entry.kind.is_folder() {
                self.activate(entry.path);
                doubtful.insert(entry.path);
            }
        }
        for folder in target.entries().filter(|entry| entry.kind.is_folder()) {
            if self.is_active(folder.path) {
                self.unsettle(folder);
            }
        }
        Ok(())
    }

    fn unsettle(&mut self, entry: Entry) {
        if let sight @ Sight::Settled(_) = &mut self.sights[entry.number] {
            *sight = Sight::Unneeded;
        }
    }

    fn activate(&mut self, mut folder: &str) {
        let active = self.active.get_or_insert_default();
        while !active.contains(folder) {
            active.insert(folder.into());
            folder = parent(folder);
        }
    }
}

fn are_same((first, second): (&Manifest, &Manifest), (old, new): (Entry, Entry)) -> bool {
    old.kind == new.kind
        && first.hashes()[old.piece_numbers()] == second.hashes()[new.piece_numbers()]
}

/// A survey meets any error again, and deals with it.
fn is_as_recorded(disk: &mut dyn Disk, entry: Entry, stamp: Option<Stamp>) -> bool {
    match (entry.kind, disk.stat(entry.path)) {
        (Kind::Folder { mode }, Ok(Some(Stat::Folder(found)))) => mode == found,
        (Kind::Link { target }, Ok(Some(Stat::Link(found)))) => target == found,
        (Kind::File { mode, .. }, Ok(Some(Stat::File(found)))) => {
            mode == found.mode && stamp.is_some_and(|it| it.fits(found) && !it.differs)
        }
        _ => false,
    }
}
