//! Compares a folder with the build that is wanted: what is right, what can be used, and what must make way.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use super::claim::{KEPT_WHOLE_UP_TO, Whose, claim, expected_hashes};
use super::journal::Journal;
use super::quick::{Glance, Sight};
use super::room::bytes_of;
use super::site::{ENTRY_BYTES, Hashes, Site, UNREADABLE};
use super::source::{Labour, Stage};
use super::work::{TAKEN, slot};
use crate::disk::{Change, Disk, FileStat, Stat, Walk};
use crate::error::{Error, Result};
use crate::manifest::{Entry, Kind, Manifest, OWNER_MAY_ENTER, PIECE, PieceHash, join, parent};

/// Its paths are [places](super::spelling::Spelling::of).
#[derive(Default, PartialEq)]
pub struct Survey {
    /// For each entry of the target.
    pub standing: Vec<Standing>,
    /// For each of its pieces, whether the [old file](Self::old) has it.
    pub is_kept: Vec<bool>,
    /// By an entry's number, the offsets of the pieces of its old file that can't be read. They may never be
    /// again, so that file is not written, and their room is not given to another.
    pub unreadable: BTreeMap<usize, Vec<u64>>,
    /// The files and links that must give up their names.
    pub leaving: BTreeMap<String, Leaver>,
    /// The folders that the target lacks.
    pub dropped: BTreeSet<String>,
    /// The folders that must make way for a file or link, each after those in it.
    pub emptied: Vec<String>,
    /// The old files that have left their places, and where each is now.
    pub moved: HashMap<String, String>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    Right,
    /// A quick update's [glance](Glance) has found it as recorded.
    Settled,
    /// It is not the build's, but a quick update has no need to change it.
    Left,
    WrongMode,
    Wrong,
    Absent,
}

#[derive(Clone, PartialEq)]
pub struct Leaver {
    pub whose: Whose,
    pub is_shared: bool,
}

impl Leaver {
    pub fn new(whose: Whose, found: &Stat) -> Self {
        Self { whose, is_shared: matches!(found, Stat::File(file) if file.is_shared) }
    }
}

impl Survey {
    /// Fails if something of the player's is in the way, and can't be set aside.
    pub fn take(site: &mut Site, journal: &Journal, stage: Stage) -> Result<Self> {
        site.enter(stage, 0);
        let glance = &*site.glance(journal)?;
        journal.builds().try_for_each(|build| let_owner_enter(&mut site.disk, glance, build))?;
        site.disk.learn(glance, journal.builds())?;
        if !std::mem::replace(&mut site.has_surveyed, true) {
            read_ahead(site, (&journal.target, glance), stage)?;
        }
        site.enter(stage, if site.stamps.is_some() { 0 } else { journal.target.size() });
        let mut survey = Self::default();
        survey.find_moved(site, journal)?;
        let folders_in_the_way = survey.compare(site, journal, glance)?;
        for build in journal.builds().skip(1) {
            survey.find_dropped(site, journal, glance, build)?;
        }
        folders_in_the_way.into_iter().try_for_each(|folder| survey.empty(site, folder))?;
        site.source.expect(Labour::Other, survey.labour(site, journal));
        Ok(survey)
    }

    /// Where the file is that had this path before the update.
    pub fn old(&self, site: &Site, path: &str) -> String {
        let place = site.disk.spelling.of(path);
        self.moved.get(&*place).cloned().unwrap_or_else(|| place.into_owned())
    }

    /// The entries that need more than a new mode.
    pub fn wrong<'a>(&self, target: &'a Manifest) -> impl Iterator<Item = Entry<'a>> {
        target.entries().filter(|entry| self.is_wrong(*entry))
    }

    pub fn is_wrong(&self, entry: Entry) -> bool {
        matches!(self.standing[entry.number], Standing::Wrong | Standing::Absent)
    }

    /// The paths of the changed files and links that stay as they are.
    pub fn left(&self, target: &Manifest) -> Vec<String> {
        let left = target.entries().filter(|entry| self.standing[entry.number] == Standing::Left);
        left.map(|entry| entry.path.into()).collect()
    }

    /// Whether a file is best finished in its old one, which must be sound and have most of it.
    pub fn is_worth_mending(&self, file: Entry) -> bool {
        2 * bytes_of(file, |piece| self.is_kept[piece]) >= file.kind.size()
            && !self.unreadable.contains_key(&file.number)
    }

    /// A path at which more than a mode must change.
    pub fn first_fault(&self, target: &Manifest) -> Option<String> {
        let wrong = self.wrong(target).next().map(|entry| entry.path.into());
        wrong.or_else(|| self.leaving.keys().next().cloned())
    }

    /// A path of which a later survey found something else, if there is one.
    pub fn first_change(&self, later: &Self, target: &Manifest) -> Option<String> {
        let differs = |it: &Entry| {
            self.standing[it.number] != later.standing[it.number]
                || self.is_kept[it.piece_numbers()] != later.is_kept[it.piece_numbers()]
        };
        let mut places = self.leaving.keys().chain(later.leaving.keys());
        let place = places.find(|it| self.leaving.get(*it) != later.leaving.get(*it)).cloned();
        let entry = || target.entries().find(differs).map_or(".", |entry| entry.path).into();
        (self != later).then(|| place.unwrap_or_else(entry))
    }

    /// About how many bytes the disk must read and copy, besides making the new pieces.
    fn labour(&self, site: &Site, journal: &Journal) -> u64 {
        let size_at = |place| {
            site.disk.spelling.entry_at(&journal.base, place).map_or(0, |it| it.kind.size())
        };
        let mut labour: u64 = self.leaving.keys().map(|place| ENTRY_BYTES + size_at(place)).sum();
        for entry in self.wrong(&journal.target) {
            let (size, kept) = (entry.kind.size(), bytes_of(entry, |piece| self.is_kept[piece]));
            labour += ENTRY_BYTES + size + kept.min(size - kept);
            let stays_unread =
                site.stamps.is_some() && size > KEPT_WHOLE_UP_TO && self.is_worth_mending(entry);
            labour = labour.saturating_sub(if stays_unread { 2 * kept } else { 0 });
        }
        labour
    }

    /// Finds what an earlier run has taken or set aside.
    fn find_moved(&mut self, site: &mut Site, journal: &Journal) -> Result<()> {
        let kept = journal.notes.replaced.iter().cloned();
        self.moved.extend(kept.filter_map(|it| Some((it.path, it.kept_as?))));
        let slots: HashSet<_> = site.disk.list(TAKEN)?.iter().map(|it| join(TAKEN, it)).collect();
        let files = journal.builds().filter(|_| !slots.is_empty()).flat_map(Manifest::files);
        let taken = files.map(|it| (it.path, slot(it.path))).filter(|it| slots.contains(&it.1));
        self.moved.extend(taken.map(|(path, slot)| (site.disk.spelling.of(path).into(), slot)));
        Ok(())
    }

    /// Returns the folders that are where the target has something else.
    fn compare(
        &mut self,
        site: &mut Site,
        journal: &Journal,
        glance: &Glance,
    ) -> Result<Vec<String>> {
        let (target, mut walk, mut folders) = (&*journal.target, Walk::default(), Vec::new());
        site.disk.adopt("");
        for entry in target.entries() {
            if let Sight::Settled(_) = glance.sight(entry) {
                self.standing.push(Standing::Settled);
                self.is_kept.resize(entry.piece_numbers().end, true);
                continue;
            }
            site.advance(0)?;
            let place = site.disk.spelling.of(entry.path);
            let found = walk.stat(&mut site.disk, entry)?;
            let wanted = &target.hashes()[entry.piece_numbers()];
            let by_mode = |is_same| if is_same { Standing::Right } else { Standing::WrongMode };
            self.standing.push(match (entry.kind, &found) {
                (_, None) => Standing::Absent,
                (Kind::Folder { mode }, Some(Stat::Folder(found))) => {
                    site.disk.adopt(&place);
                    by_mode(mode == *found)
                }
                (Kind::Link { target }, Some(Stat::Link(it))) if target == it => Standing::Right,
                (Kind::File { mode, size }, Some(Stat::File(file)))
                    if size == file.size && has_bytes(site, journal, (&place, *file), wanted)? =>
                {
                    // Its other names, or its owner, would get the new mode too.
                    let must_be_copied = mode != file.mode && file.is_shared;
                    if must_be_copied { Standing::Wrong } else { by_mode(mode == file.mode) }
                }
                (Kind::File { .. } | Kind::Link { .. }, _)
                    if glance.sight(entry) == Sight::Unneeded =>
                {
                    Standing::Left
                }
                _ => Standing::Wrong,
            });
            if !self.is_wrong(entry) {
                self.is_kept.resize(entry.piece_numbers().end, true);
                continue;
            }
            // Its path may lead to a file through a link, which is about to go.
            let has_old = found.is_some() || self.moved.contains_key(&*place);
            match &found {
                None => {}
                Some(Stat::Folder(_)) => folders.push(place.to_string()),
                Some(found) => {
                    let whose = claim(site, journal, (&place, &place), found)?;
                    let had_file = |build| {
                        let old = site.disk.spelling.entry_at(build, &place);
                        old.is_some_and(|old| !old.kind.is_folder())
                    };
                    if entry.kind.is_folder() && !journal.builds().any(had_file) {
                        return Err(Error::InTheWay(place.into()));
                    }
                    self.add_leaver(&place, whose, found);
                }
            }
            if !has_old {
                self.is_kept.resize(entry.piece_numbers().end, false);
            } else if !wanted.is_empty() {
                let old = self.old(site, entry.path);
                let old = match if old == place { found } else { site.disk.stat(&old)? } {
                    Some(Stat::File(file)) => expected_hashes(site, journal, &old, file)?,
                    _ => Hashes::default(),
                };
                self.is_kept.extend(wanted.iter().zip(0..).map(|(it, at)| old.get(at) == Some(it)));
                for (_, at) in old.iter().zip(0..).filter(|it| *it.0 == UNREADABLE) {
                    self.unreadable.entry(entry.number).or_default().push(at * PIECE);
                }
            }
        }
        Ok(folders)
    }

    /// Finds what only `build` has. If the player has changed it, it stays where it is.
    fn find_dropped(
        &mut self,
        site: &mut Site,
        journal: &Journal,
        glance: &Glance,
        build: &Manifest,
    ) -> Result<()> {
        let mut walk = Walk::default();
        for old in glance.entries(build) {
            let place = site.disk.spelling.of(old.path);
            let new = site.disk.spelling.entry_at(&journal.target, &place);
            if new.is_some() && !old.kind.is_folder() {
                continue;
            }
            match (old.kind.is_folder(), walk.stat(&mut site.disk, old)?) {
                (true, Some(Stat::Folder(_))) if new.is_none() => {
                    self.dropped.insert(place.into());
                }
                (true, _) | (false, None | Some(Stat::Folder(_))) => {}
                (false, Some(found)) => {
                    let whose = claim(site, journal, (&place, &place), &found)?;
                    if whose != Whose::Player {
                        self.add_leaver(&place, whose, &found);
                    }
                }
            }
        }
        Ok(())
    }

    fn add_leaver(&mut self, place: &str, whose: Whose, found: &Stat) {
        if whose != Whose::Player {
            self.moved.remove(place);
        }
        self.leaving.insert(place.into(), Leaver::new(whose, found));
    }

    fn empty(&mut self, site: &mut Site, folder: String) -> Result<()> {
        for path in site.disk.list(&folder)?.iter().map(|name| join(&folder, name)) {
            if self.dropped.remove(&path) {
                self.empty(site, path)?;
            } else if !self.leaving.contains_key(&path) {
                return Err(Error::InTheWay(path));
            }
        }
        self.emptied.push(folder);
        Ok(())
    }
}

/// Reads in one go the target's files of which neither a stamp nor this run knows the bytes.
fn read_ahead(site: &mut Site, (target, glance): (&Manifest, &Glance), stage: Stage) -> Result<()> {
    let (mut walk, mut unknown) = (Walk::default(), Vec::new());
    for entry in glance.entries(target).filter(|it| !matches!(glance.sight(*it), Sight::Settled(_)))
    {
        site.advance(0)?;
        let Some(Stat::File(found)) = walk.stat(&mut site.disk, entry)? else { continue };
        let is_left = glance.sight(entry) == Sight::Unneeded && found.size != entry.kind.size();
        if !is_left
            && site.recall(entry.path, found).is_none()
            && !site.is_watched(entry.path, found)
        {
            site.disk.adopt(entry.path);
            site.disk.adopt(parent(entry.path));
            unknown.push((entry.path.to_owned(), found));
        }
    }
    if unknown.is_empty() {
        return Ok(());
    }
    site.enter(stage, unknown.iter().map(|(_, found)| found.size).sum());
    site.disk.sync()?;
    site.read_ahead(&unknown)
}

fn has_bytes(
    site: &mut Site,
    journal: &Journal,
    (place, found): (&str, FileStat),
    wanted: &[PieceHash],
) -> Result<bool> {
    match site.differs(place, found, wanted) {
        Some(differs) => site.skip(found.size).map(|()| !differs),
        None => Ok(*expected_hashes(site, journal, place, found)? == *wanted),
    }
}

/// Opens the folders of a build that their owner has shut, since nothing in them could be checked.
fn let_owner_enter(disk: &mut dyn Disk, glance: &Glance, build: &Manifest) -> Result<()> {
    let mut walk = Walk::default();
    for folder in
        glance.entries(build).filter(|it| it.kind.is_folder() && glance.is_active(it.path))
    {
        if let Some(Stat::Folder(mode)) = walk.stat(disk, folder)?
            && mode & OWNER_MAY_ENTER != OWNER_MAY_ENTER
        {
            disk.change(folder.path, Change::SetMode(mode | OWNER_MAY_ENTER))?;
        }
    }
    Ok(())
}
