//! Clears the way for a build, in steps that can all be undone.
//!
//! The build's old files move into the work folder, where nothing else finds them, and the player's move
//! aside. These real moves meet any mount, immutable file or missing right before a byte is lost.

use std::collections::BTreeSet;

use super::guard::is_in_work;
use super::journal::{Action, Journal};
use super::keeping::{
    Departure, UNCONFIRMED, confirm, is_never_copied, plan_departures, rehouse, set_aside,
};
use super::site::Site;
use super::survey::{Standing, Survey};
use super::work::{TAKEN, Work, make_folder, slot};
use crate::disk::{Change, Disk, Stat, is_folder};
use crate::error::{Error, Result};
use crate::manifest::{Manifest, join, parent};

const OWNER_MAY_DO_ALL: u16 = 0o700;
/// An empty file has this name for a moment in each folder that gains an entry.
const TRIAL: &str = ".tidecast-trial";

/// Afterwards every name that the target needs is free, and the journal is binding. If it fails before that, all is
/// as it was. [`Error::Changed`] means that the survey no longer holds.
pub fn clear(
    site: &mut Site,
    journal: &mut Journal,
    survey: &mut Survey,
    work: &Work,
) -> Result<()> {
    let mut departures = plan_departures(site, journal, survey)?;
    // A refusal should not take a running game's files away even for a moment.
    check_users(site, &departures, |it| &it.from)?;
    let mut cleared = journal.clone();
    cleared.notes.is_binding = true;
    let taking = actions(site, (&journal.target, survey), &departures)?;
    let keeping = Vec::from_iter(departures.iter().filter_map(Departure::setting_aside));
    make_folder(&mut site.disk, TAKEN)?;

    let outcome = (|| {
        departures.iter().try_for_each(|departure| departure.prepare(site))?;
        journal.notes.pending = [&taking[..], &keeping].concat();
        site.disk.change(UNCONFIRMED, Change::Resize(0))?;
        journal.write(&mut site.disk)?;
        taking.iter().try_for_each(|action| action.perform(site, work))?;
        // A file may be set aside by a copy, which a program that has it open would not follow.
        check_users(site, &departures, |it| &it.slot)?;
        keeping.iter().try_for_each(|action| action.perform(site, work))?;
        departures.iter_mut().try_for_each(|departure| departure.follow(&mut site.disk))?;
        confirm(site, &departures)?;
        cleared.notes.replaced.extend(departures.iter().filter_map(Departure::replaced));
        site.disk.change(UNCONFIRMED, Change::Remove)?;
        cleared.draft(&mut site.disk)
    })();
    if let Err(error) = outcome {
        undo(site, journal)?;
        departures.iter().try_for_each(|departure| departure.undo_preparing(&mut site.disk))?;
        return Err(error);
    }
    // Nothing may be undone from here on, since a binding journal has the next run delete the work folder's files.
    *journal = cleared;
    Journal::install_draft(&mut site.disk)?;
    for departure in departures {
        departure.replaced().into_iter().for_each(|file| site.source.tell(file));
        // The survey has counted on the file that left this place first.
        survey.moved.entry(departure.from).or_insert(departure.to);
    }
    Ok(())
}

/// Undoes what the journal has pending. Unless it is binding, the folder is then the old build.
pub fn undo(site: &mut Site, journal: &mut Journal) -> Result<()> {
    let pending = &journal.notes.pending;
    let moves_by_copy = !pending.is_empty() && site.disk.room().is_ok_and(|it| it.moves_by_copy);
    let mut undoing = Undoing { site, journal, moves_by_copy, is_whole: true };
    for action in pending.iter().rev() {
        // The player may take a name just after it was found to be free.
        undoing.undo(action).or_else(|_| undoing.undo(action))?;
    }
    journal.notes.is_binding |= !undoing.is_whole;
    for action in std::mem::take(&mut journal.notes.pending) {
        // The old build can't be whole again if the player has taken the name of one of its folders.
        if let Action::RemoveFolder(path, _) = action {
            journal.notes.is_binding |= !matches!(is_folder(&mut site.disk, &path), Ok(true));
        }
    }
    match journal.notes.is_binding {
        true => journal.write(&mut site.disk),
        false => Journal::remove(&mut site.disk),
    }
}

/// Fails if a folder that must change is another user's, as after an update by root.
fn actions(
    site: &mut Site,
    (target, survey): (&Manifest, &Survey),
    departures: &[Departure],
) -> Result<Vec<Action>> {
    let place_of = |path| site.disk.spelling.of(parent(path));
    let gaining = BTreeSet::from_iter(survey.wrong(target).map(|entry| place_of(entry.path)));
    let losing = survey.leaving.keys().chain(&survey.emptied).chain(&survey.dropped);
    let changing = losing.map(|place| parent(place)).chain(gaining.iter().map(|it| &**it));
    let (mut actions, mut trials) = (Vec::new(), Vec::new());
    // Only its owner may set a mode, even to what it is.
    for entry in target.entries().filter(|it| survey.standing[it.number] == Standing::WrongMode) {
        let mode = match site.disk.stat(entry.path)? {
            Some(Stat::Folder(mode)) => mode,
            Some(Stat::File(file)) => file.mode,
            _ => return Err(Error::Changed(entry.path.into())),
        };
        actions.push(Action::SetMode(entry.path.into(), mode, mode));
    }
    for folder in BTreeSet::from_iter(changing) {
        let new = site.disk.spelling.entry_at(target, folder);
        if new.is_some_and(|new| new.kind.is_folder() && survey.is_wrong(new)) {
            continue;
        } else if site.disk.is_barred(folder) {
            return Err(Error::Barred(folder.into()));
        }
        if let Some(Stat::Folder(mode)) = site.disk.stat(folder)?
            && mode & OWNER_MAY_DO_ALL != OWNER_MAY_DO_ALL
            && !folder.is_empty()
        {
            actions.push(Action::SetMode(folder.into(), mode, mode | OWNER_MAY_DO_ALL));
        }
        trials.extend(gaining.contains(folder).then(|| Action::Try(join(folder, TRIAL))));
    }
    actions.extend(trials);
    actions
        .extend(departures.iter().map(|it| Action::Move(it.from.clone(), it.slot.clone(), None)));
    for folder in &survey.emptied {
        let Some(Stat::Folder(mode)) = site.disk.stat(folder)? else { continue };
        actions.push(Action::RemoveFolder(folder.clone(), mode));
    }
    Ok(actions)
}

/// Fails if one of the files is open, mapped or running.
fn check_users(
    site: &mut Site,
    departures: &[Departure],
    now_at: fn(&Departure) -> &String,
) -> Result<()> {
    let mut files = departures.iter().filter(|it| matches!(it.found, Stat::File(_)));
    let paths = Vec::from_iter(files.clone().map(|it| now_at(it).as_str()));
    let Some(user) = site.disk.user_of(&paths) else { return Ok(()) };
    let path = files.find(|it| *now_at(it) == user.path).map_or(&user.path, |it| &it.from).clone();
    Err(Error::InUse { path, program: user.program })
}

impl Action {
    fn perform(&self, site: &mut Site, work: &Work) -> Result<()> {
        site.advance_by_entry()?;
        match self {
            Self::SetMode(path, _, mode) => site.rearrange(path, Change::SetMode(*mode)),
            Self::Move(from, to, None) => {
                let outcome = site.rearrange(from, Change::MoveTo(to));
                unless_raced(&mut site.disk, (from, to), outcome)
            }
            Self::Move(from, name, Some(spare)) => {
                let outcome = set_aside(site, from, (name, spare)).map(drop);
                unless_raced(&mut site.disk, (from, name), outcome)
            }
            Self::RemoveFolder(path, _) => {
                site.disk.change(path, Change::RemoveIfEmpty)?;
                site.disk.stat(path)?.map_or(Ok(()), |_| Err(Error::Changed(path.clone())))
            }
            Self::Try(path) => {
                remove_trial(&mut site.disk, path)?;
                if site.disk.stat(path)?.is_some() {
                    return Ok(());
                }
                site.disk.change(&work.trial_file(), Change::Resize(0))?;
                site.disk.change(&work.trial_file(), Change::MoveTo(path)).map_err(
                    |it| match it {
                        Error::Disk { cause, .. } => {
                            Error::Disk { action: "put files in", path: parent(path).into(), cause }
                        }
                        error => error,
                    },
                )?;
                site.disk.change(path, Change::MoveTo(&work.trial_file()))
            }
        }
    }
}

/// A move that failed as the player took its file or its name only means that the survey no longer holds.
fn unless_raced(disk: &mut dyn Disk, (from, to): (&str, &str), outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(_) if disk.stat(from)?.is_none() || disk.stat(to)?.is_some() => {
            Err(Error::Changed(from.into()))
        }
        outcome => outcome,
    }
}

struct Undoing<'a, 's> {
    site: &'a mut Site<'s>,
    journal: &'a Journal,
    moves_by_copy: bool,
    /// Whether the disk could give every file its name again.
    is_whole: bool,
}

impl Undoing<'_, '_> {
    /// It may not have been performed, or may have been undone already.
    fn undo(&mut self, action: &Action) -> Result<()> {
        let disk = &mut self.site.disk;
        let (Action::SetMode(path, ..)
        | Action::Move(path, ..)
        | Action::RemoveFolder(path, _)
        | Action::Try(path)) = action;
        // A run that was killed may have undone it and not synced that.
        disk.adopt(parent(path));
        match action {
            Action::SetMode(path, old, new) => match disk.stat(path)? {
                Some(Stat::Folder(now)) if now == *new && old != new => {
                    disk.change(path, Change::SetMode(*old))
                }
                _ => Ok(()),
            },
            Action::RemoveFolder(path, mode) if is_free(disk, path)? => {
                disk.change(path, Change::MakeFolder)?;
                disk.change(path, Change::SetMode(mode | OWNER_MAY_DO_ALL))
            }
            Action::RemoveFolder(path, mode) => match disk.stat(path)? {
                Some(Stat::Folder(OWNER_MAY_DO_ALL)) => {
                    disk.change(path, Change::SetMode(mode | OWNER_MAY_DO_ALL))
                }
                _ => Ok(()),
            },
            Action::Try(path) => remove_trial(disk, path),
            Action::Move(from, to, None) => self.move_back(from, to),
            Action::Move(from, name, Some(spare)) => {
                self.move_back(from, spare.path()).and_then(|()| self.move_back(from, name))
            }
        }
    }

    /// A file that is open and must be copied stays in the work folder, under the journal, until the next run.
    fn move_back(&mut self, from: &str, to: &str) -> Result<()> {
        let site = &mut *self.site;
        if site.disk.stat(to)?.is_none() {
            return Ok(());
        }
        let is_copied = self.moves_by_copy && is_in_work(to);
        if let Some(user) = is_copied.then(|| site.disk.user_of(&[to])).flatten() {
            return Err(Error::InUse { path: from.into(), program: user.program });
        }
        if is_free(&mut site.disk, from)? {
            match site.rearrange(to, Change::MoveTo(from)) {
                Err(error) if is_never_copied(&error) => self.is_whole = false,
                outcome => return outcome,
            }
        }
        if is_in_work(to) { rehouse(site, self.journal, from, to) } else { Ok(()) }
    }
}

fn remove_trial(disk: &mut dyn Disk, path: &str) -> Result<()> {
    match disk.stat(path)? {
        Some(Stat::File(file)) if file.size == 0 => disk.change(path, Change::Replace(&slot(path))),
        _ => Ok(()),
    }
}

fn is_free(disk: &mut dyn Disk, path: &str) -> Result<bool> {
    Ok(is_folder(disk, parent(path))? && disk.stat(path)?.is_none())
}
