//! The one rule by which bytes leave a game: each is a build's, or the disk has it under a name that stays.
//!
//! The [guard](super::guard) lets an update harm only what is in the work folder, and a file of the game gets
//! there only as a [`Departure`]. Until every departure is [confirmed](confirm), all can be undone.
//! So the rule reads the files that leave, and no others. Of one that comes back, it may leave some [unread](super::unread).

use std::collections::{HashMap, HashSet};

use super::claim::{KEPT_WHOLE_UP_TO, Whose, claim, expected_hashes, presumed_hashes};
use super::guard::is_in_work;
use super::journal::{Action, Journal};
use super::pieces::{Difference, PiecesFile, Table};
use super::replaced::Replaced;
use super::site::{Hashes, Site, UNREADABLE};
use super::source::Stage;
use super::survey::{Leaver, Survey};
use super::work::{TAKEN, slot};
use crate::disk::{Change, Disk, FileStat, Spare, Stat, Uncopyable, aside, is_folder, remove_all};
use crate::error::{Error, Result};
use crate::manifest::{Manifest, PIECE, PieceHash, folded, join, name_of, parent};

/// An empty file that exists while departures are on their way. Unlike the journal, it has no bytes to rot.
pub const UNCONFIRMED: &str = ".tidecast/taken/unconfirmed";
/// How an [`unread_mark`] ends.
pub const UNREAD: &str = ".unread";
/// Stands for the name of a file that only a damaged journal knew.
pub const NAMELESS: &str = "rescued";

/// Something that leaves its place, as it was when that was decided.
pub struct Departure {
    pub from: String,
    /// Its place in the work folder, through which even a file that is kept must pass.
    pub slot: String,
    pub to: String,
    pub found: Stat,
    /// What it must have once it is in the work folder.
    hashes: Hashes,
    /// The numbers of the only pieces that must, if all others stay in it unread.
    replaced_pieces: Option<Vec<usize>>,
    kept: Kept,
    /// Where that goes if the disk can't move it to its refuge.
    spare: Option<Spare>,
}

/// What becomes of the bytes of a departure that no build has.
enum Kept {
    /// It has none.
    Nothing,
    Whole(Refuge),
    Pieces(Refuge, Difference),
}

/// Where a player's bytes can be kept.
enum Refuge {
    Free(String),
    /// A file there has them already.
    Copy(String),
}

/// Decides where each file goes that must leave. [`Error::Changed`] means that the survey no longer holds.
pub fn plan_departures(
    site: &mut Site,
    journal: &Journal,
    survey: &Survey,
) -> Result<Vec<Departure>> {
    let slots = site.disk.list(TAKEN)?;
    let promised = slots.iter().map(|name| folded(&join(TAKEN, name))).collect();
    let mut names = Names { journal, promised };
    let plan = |(place, leaver): (&String, &Leaver)| {
        let changed = || Error::Changed(place.clone());
        let found = site.disk.stat(place)?.ok_or_else(changed)?;
        let whose = claim(site, journal, (place, place), &found)?;
        let mut hashes = match found {
            Stat::Folder(_) => return Err(changed()),
            _ if Leaver::new(whose.clone(), &found) != *leaver => return Err(changed()),
            Stat::File(file) => expected_hashes(site, journal, place, file)?,
            _ => Hashes::default(),
        };
        let kept = match whose {
            Whose::Build => Kept::Nothing,
            Whose::Player => Kept::Whole(names.for_whole(site, place, place)?),
            Whose::Mixed(difference) => {
                let loses_folder = survey.emptied.iter().any(|folder| folder == parent(place));
                let beside = if loses_folder { name_of(place) } else { place };
                let refuge = names.refuge(site, (beside, ".pieces"), |site, path| {
                    let has_all = !hashes.contains(&UNREADABLE);
                    Ok(has_all && has_pieces(site, path, (place, &hashes), &difference)?)
                })?;
                Kept::Pieces(refuge, difference)
            }
        };
        let slot = names.slot(place);
        let to = if let Kept::Whole(Refuge::Free(aside)) = &kept { aside } else { &slot }.clone();
        if let Kept::Whole(Refuge::Copy(copy)) = &kept {
            // It may go only if it still has the copy's bytes once it has moved.
            hashes = site.hashes_if_file(copy)?;
        }
        let spare = kept.refuge().and_then(|refuge| match refuge {
            Refuge::Free(name) => Some(Spare::beside(&join(parent(name), name_of(place)))),
            Refuge::Copy(_) => None,
        });
        let replaced_pieces = match found {
            Stat::File(file)
                if slot == self::slot(place)
                    && presumed_hashes(site, journal, place, file).is_some() =>
            {
                replaced_pieces(site, (&journal.target, survey), (place, file))
                    .inspect(|_| site.watch(place, file))
            }
            _ => None,
        };
        Ok(Departure { from: place.clone(), slot, to, found, hashes, replaced_pieces, kept, spare })
    };
    survey.leaving.iter().map(plan).collect()
}

/// The numbers of the pieces that the update replaces in the file at `place`, if all its others stay where they are.
fn replaced_pieces(
    site: &Site,
    (target, survey): (&Manifest, &Survey),
    (place, found): (&str, FileStat),
) -> Option<Vec<usize>> {
    let new = site.disk.spelling.entry_at(target, place)?;
    let is_long = found.size.min(new.kind.size()) > KEPT_WHOLE_UP_TO;
    let is_mended = is_long && !found.is_shared && survey.is_worth_mending(new);
    let is_kept = &survey.is_kept[new.piece_numbers()];
    let pieces = 0..found.size.div_ceil(PIECE) as usize;
    is_mended.then(|| Vec::from_iter(pieces.filter(|at| is_kept.get(*at) != Some(&true))))
}

/// An empty file that exists while the file in this slot has unread pieces.
pub fn unread_mark(slot: &str) -> String {
    format!("{slot}{UNREAD}")
}

impl Departure {
    /// Writes its mark or its pieces file in the work folder, if it needs one. The game is still whole meanwhile.
    pub fn prepare(&self, site: &mut Site) -> Result<()> {
        if self.replaced_pieces.is_some() {
            return site.disk.change(&unread_mark(&self.slot), Change::Resize(0));
        }
        let (Kept::Pieces(Refuge::Free(_), difference), Stat::File(file)) =
            (&self.kept, &self.found)
        else {
            return Ok(());
        };
        let draft = &self.draft();
        write_pieces(site, (&self.from, &self.from, file.mode), (&self.hashes, difference), draft)
    }

    /// Deletes what that has left in the work folder. The file itself must be in the game.
    pub fn undo_preparing(&self, disk: &mut dyn Disk) -> Result<()> {
        match self.kept {
            _ if self.replaced_pieces.is_some() => remove_all(disk, &unread_mark(&self.slot)),
            Kept::Pieces(..) => remove_all(disk, &self.draft()),
            Kept::Nothing | Kept::Whole(_) => Ok(()),
        }
    }

    /// The step that gives a name to what is kept, if that needs one.
    pub fn setting_aside(&self) -> Option<Action> {
        let from = if let Kept::Pieces(..) = self.kept { self.draft() } else { self.slot.clone() };
        Some(Action::Move(from, self.kept.refuge()?.path().into(), Some(self.spare.clone()?)))
    }

    /// Finds out whether that step had to take the spare name.
    pub fn follow(&mut self, disk: &mut dyn Disk) -> Result<()> {
        let Some(spare) = self.spare.as_ref().map(Spare::path) else { return Ok(()) };
        match (disk.stat(spare)?, &mut self.kept) {
            (Some(_), Kept::Whole(refuge)) => {
                (*refuge, self.to) = (Refuge::Free(spare.into()), spare.into());
            }
            (Some(_), Kept::Pieces(refuge, _)) => *refuge = Refuge::Free(spare.into()),
            (None, _) | (_, Kept::Nothing) => {}
        }
        Ok(())
    }

    fn confirm(&self, site: &mut Site) -> Result<()> {
        let is_same = match (&self.found, site.disk.stat(&self.to)?) {
            _ if !is_in_work(&self.to) => true,
            (Stat::File(then), Some(Stat::File(now))) if then.is_shared == now.is_shared => {
                match &self.replaced_pieces {
                    None => site.hashes(&self.to, now)? == self.hashes,
                    Some(pieces) => {
                        let expected = pieces.iter().map(|at| self.hashes[*at]);
                        (then.size, then.written) == (now.size, now.written)
                            && site.hashes_at(&self.to, now, pieces)?.into_iter().eq(expected)
                    }
                }
            }
            (then, now) => Some(then) == now.as_ref(),
        };
        let is_kept = match &self.kept {
            Kept::Pieces(refuge, difference) => {
                has_pieces(site, refuge.path(), (&self.from, &self.hashes), difference)?
            }
            Kept::Nothing | Kept::Whole(_) => true,
        };
        if is_same && is_kept { Ok(()) } else { Err(self.disprove(site)) }
    }

    fn disprove(&self, site: &mut Site) -> Error {
        // One more round must do, however many other stamps are wrong.
        site.stamps.iter_mut().for_each(|stamps| stamps.have_lied = true);
        Error::Changed(self.from.clone())
    }

    /// What the application is told, unless the file was a build's.
    pub fn replaced(&self) -> Option<Replaced> {
        let (kept_as, pieces) = match &self.kept {
            Kept::Nothing => return None,
            Kept::Whole(refuge) => (Some(refuge.path().into()), None),
            Kept::Pieces(refuge, _) => (None, Some(refuge.path().into())),
        };
        Some(Replaced { path: self.from.clone(), kept_as, pieces })
    }

    fn draft(&self) -> String {
        draft_of(&self.slot)
    }
}

/// Fails unless all that has come into the work folder is what was claimed, and the disk has what is kept of it.
/// Nothing can change it there.
pub fn confirm(site: &mut Site, departures: &[Departure]) -> Result<()> {
    let mut unread = Vec::new();
    for departure in departures.iter().filter(|it| is_in_work(&it.to)) {
        let Some(Stat::File(now)) = site.disk.stat(&departure.to)? else { continue };
        if departure.replaced_pieces.is_none() {
            unread.push((departure.to.clone(), now));
        } else if !site.is_watched(&departure.to, now) {
            // Its stamp changed before it moved, and so no longer excuses the pieces that stay.
            return Err(departure.disprove(site));
        }
        // Even where there is a change time, a write through a mapping may leave the stamp as it was.
        site.forget(&departure.to);
    }
    site.enter(Stage::Checking, unread.iter().map(|(_, file)| file.size).sum());
    // A patch has just read most of them.
    let mut uncached = Vec::new();
    for (path, found) in unread {
        if !site.read_from_cache(&path, found)? {
            uncached.push((path, found));
        }
    }
    site.read_ahead(&uncached)?;
    departures.iter().try_for_each(|departure| departure.confirm(site))
}

/// Moves a file out of the work folder to `name`, or else to `spare`, and returns which.
pub fn set_aside<'p>(
    site: &mut Site,
    path: &str,
    (name, spare): (&'p str, &'p Spare),
) -> Result<&'p str> {
    match site.rearrange(path, Change::MoveTo(name)) {
        Err(error) if is_never_copied(&error) => {
            site.disk.rename(path, spare).map(|()| spare.path())
        }
        outcome => outcome.map(|()| name),
    }
}

/// Whether a move failed as the disk can only copy, and no later run could copy this file either.
pub fn is_never_copied(error: &Error) -> bool {
    let Error::Disk { cause, .. } = error else { return false };
    Uncopyable::of(cause).is_some_and(|why| why != Uncopyable::Open)
}

/// Deals with a file that can't return, as when the player has since used its name or removed its folder.
pub fn rehouse(site: &mut Site, journal: &Journal, place: &str, slot: &str) -> Result<()> {
    let Some(found) = site.disk.stat(slot)? else { return Ok(()) };
    if claim(site, journal, (place, slot), &found)? != Whose::Build {
        let is_reachable = is_folder(&mut site.disk, parent(place))?;
        let place = if is_reachable { place } else { name_of(place) };
        let mut names = Names { journal, promised: HashSet::new() };
        if let Refuge::Free(name) = names.for_whole(site, place, slot)? {
            let kept_as = Some(set_aside(site, slot, (&name, &Spare::beside(place)))?.into());
            site.source.tell(Replaced { path: place.into(), kept_as, pieces: None });
        }
    }
    remove_all(&mut site.disk, slot)
}

/// With no notes to undo by, keeps each taken file that may be unconfirmed and is not wholly a build's.
pub fn rescue_taken(site: &mut Site, journal: &Journal) -> Result<()> {
    if site.disk.stat(UNCONFIRMED)?.is_none() {
        return Ok(());
    }
    let entries = journal.builds().flat_map(Manifest::entries);
    let places = HashMap::<_, _>::from_iter(entries.map(|entry| (slot(entry.path), entry.path)));
    for taken in site.disk.list(TAKEN)?.iter().map(|name| join(TAKEN, name)) {
        let place = places.get(&taken).copied().unwrap_or(NAMELESS);
        if taken != UNCONFIRMED
            && !taken.ends_with(UNREAD)
            && let Some(found) = site.disk.stat(&taken)?
            && claim(site, journal, (place, &taken), &found)? != Whose::Build
        {
            rehouse(site, journal, place, &taken)?;
        }
    }
    Ok(())
}

/// Keeps the pieces in which a file that has left its place differs, and tells the application.
pub fn keep_pieces(
    site: &mut Site,
    journal: &Journal,
    (place, slot): (&str, &str),
    (hashes, difference): (&[PieceHash], &Difference),
) -> Result<()> {
    let beside = if is_folder(&mut site.disk, parent(place))? { place } else { name_of(place) };
    let is_copy = |site: &mut Site, path: &str| has_pieces(site, path, (place, hashes), difference);
    let mut names = Names { journal, promised: HashSet::new() };
    let pieces = match names.refuge(site, (beside, ".pieces"), is_copy)? {
        Refuge::Copy(path) => path,
        Refuge::Free(name) => {
            let (draft, spare) = (&draft_of(slot), &Spare::beside(beside));
            write_pieces(site, (place, slot, 0), (hashes, difference), draft)?;
            site.disk.sync()?;
            set_aside(site, draft, (&name, spare))?.into()
        }
    };
    if !is_copy(site, &pieces)? {
        return Err(Error::Changed(place.into()));
    }
    site.source.tell(Replaced { path: place.into(), kept_as: None, pieces: Some(pieces) });
    Ok(())
}

/// Writes a pieces file at `draft`, for the file that belongs in `place`, is at `now_at` and has this mode.
fn write_pieces(
    site: &mut Site,
    (place, now_at, mode): (&str, &str, u16),
    (hashes, difference): (&[PieceHash], &Difference),
    draft: &str,
) -> Result<()> {
    remove_all(&mut site.disk, draft)?;
    site.enter(Stage::Applying, difference.pieces.len() as u64 * PIECE);
    let name = site.names.get(&difference.build);
    let build = name.map_or_else(|| difference.build.to_string(), |it| it.as_str().into());
    let table = Table::new(place, build, difference.length, hashes);
    table.write(site, (now_at, &difference.pieces), draft)?;
    // Others may read no more of it than of the file.
    let _some_disks_have_no_modes = site.disk.change(draft, Change::SetMode(mode & 0o044 | 0o600));
    Ok(())
}

fn draft_of(slot: &str) -> String {
    format!("{slot}.pieces")
}

/// Whether the disk has a sound pieces file at `path`, for the file that had this place and these hashes.
fn has_pieces(
    site: &mut Site,
    path: &str,
    (place, hashes): (&str, &[PieceHash]),
    difference: &Difference,
) -> Result<bool> {
    let Ok(mut kept) = PiecesFile::open(&mut site.disk, path) else { return Ok(false) };
    if kept.table.path != place || !kept.table.covers(hashes, &difference.pieces) {
        return Ok(false);
    }
    match kept.each_span(|_, _| site.advance(0)) {
        Err(Error::Disk { .. }) => Ok(false),
        outcome => outcome.map(|()| true),
    }
}

impl Kept {
    fn refuge(&self) -> Option<&Refuge> {
        match self {
            Self::Nothing => None,
            Self::Whole(refuge) | Self::Pieces(refuge, _) => Some(refuge),
        }
    }
}

impl Refuge {
    fn path(&self) -> &str {
        let (Self::Free(path) | Self::Copy(path)) = self;
        path
    }
}

/// Gives out names that neither a build nor another departure has.
struct Names<'j> {
    journal: &'j Journal,
    promised: HashSet<PieceHash>,
}

impl Names<'_> {
    fn slot(&mut self, place: &str) -> String {
        let mut free = slot(place);
        while !self.promised.insert(folded(&free)) {
            free = slot(&free);
        }
        free
    }

    /// For something that belongs in `place`, and is at `now_at`.
    fn for_whole(&mut self, site: &mut Site, place: &str, now_at: &str) -> Result<Refuge> {
        self.refuge(site, (place, ""), |site, path| {
            Ok(match (site.disk.stat(now_at)?, site.disk.stat(path)?) {
                (Some(Stat::File(own)), Some(Stat::File(other))) if own.size == other.size => {
                    let hashes = site.hashes(now_at, own)?;
                    !hashes.contains(&UNREADABLE) && hashes == site.hashes(path, other)?
                }
                (Some(Stat::Link(own)), Some(Stat::Link(other))) => own == other,
                _ => false,
            })
        })
    }

    /// The first name of the form `PLACE.yours-1ENDING` that is free or `is_copy`.
    fn refuge(
        &mut self,
        site: &mut Site,
        (place, ending): (&str, &str),
        mut is_copy: impl FnMut(&mut Site, &str) -> Result<bool>,
    ) -> Result<Refuge> {
        for aside in (1u64..).map(|number| aside(place, &format!("{number}{ending}"))) {
            let is_builds =
                self.journal.builds().any(|it| site.disk.spelling.entry_at(it, &aside).is_some());
            if is_builds || self.promised.contains(&folded(&aside)) {
                continue;
            } else if site.disk.stat(&aside)?.is_none() {
                self.promised.insert(folded(&aside));
                return Ok(Refuge::Free(aside));
            } else if is_copy(site, &aside)? {
                return Ok(Refuge::Copy(aside));
            }
        }
        unreachable!("a folder has fewer names than that")
    }
}
