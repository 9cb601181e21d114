//! What must stop an update before it changes anything.

use std::collections::BTreeSet;

use super::pair::Pair;
use super::survey::{Checker, Standing, Survey};
use super::work::{JOURNAL, Work};
use crate::disk::{Change, Disk, Stat, Walk, remove_all};
use crate::error::{Error, Result};
use crate::manifest::{Entry, Kind, Manifest, join, name_of, parent};

/// How much of a name leaves room for the suffix of a file that is set aside.
const STEM_BYTES: usize = 230;

/// Fails if the new build needs the place of something that is in neither manifest, unless that is
/// a file which can be [set aside](set_aside). Returns the entries that displace such files.
pub fn check_paths<'a>(
    disk: &mut dyn Disk,
    pair: &Pair<'a>,
    survey: &Survey,
) -> Result<Vec<Entry<'a>>> {
    let Pair { base, target, .. } = *pair;
    // Between two builds, a file that the base lacks may well be a build's.
    let can_tell = disk.stat(JOURNAL)?.is_none();
    let (mut walk, mut checker, mut displacing) =
        (Walk::default(), Checker::new(target), Vec::new());
    for entry in survey.wrong(target) {
        let old = pair.old_at(entry.path);
        let old_path = old.map_or(entry.path, |old| old.path);
        match (entry.kind.is_folder(), walk.stat(disk, entry)?) {
            (_, None) | (true, Some(Stat::Folder(_))) => {}
            (true, Some(_)) => check_is_ours(disk, base, old_path)?,
            (false, Some(Stat::Folder(_))) => check_contents(disk, base, old_path)?,
            (false, Some(found)) if can_tell && old.is_none() => {
                let is_same = matches!((entry.kind, found), (Kind::File { size, .. }, Stat::File(it)) if it.size == size)
                    && entry.pieces().all(|piece| checker.is_in(disk, entry.path, piece));
                displacing.extend((!is_same).then_some(entry));
            }
            (false, Some(_)) => {}
        }
    }
    Ok(displacing)
}

/// Fails if the disk can't hold a new link or name, as exFAT can't. To find that out under a journal
/// would leave the folder between two builds for good.
pub fn check_disk_holds(
    disk: &mut dyn Disk,
    pair: &Pair,
    survey: &Survey,
    work: &Work,
) -> Result<()> {
    let is_link = |entry: &Entry| matches!(entry.kind, Kind::Link { .. });
    let is_unusual = |entry: &Entry| {
        let name = name_of(entry.path);
        name.contains(|it: char| it < ' ' || r#""*:<>?\|"#.contains(it))
            || name.ends_with(['.', ' '])
    };
    let (link, trials) = (survey.wrong(pair.target).find(is_link), work.trials());
    let added = survey.wrong(pair.target).filter(is_unusual);
    for entry in added.filter(|it| pair.old_at(it.path).is_none()).chain(link) {
        work.make(disk)?;
        remove_all(disk, &trials)?;
        disk.change(&trials, Change::MakeFolder)?;
        let change = if is_link(&entry) { Change::Link("trial") } else { Change::Resize(0) };
        disk.change(&join(&trials, name_of(entry.path)), change).map_err(|error| match error {
            Error::Disk { cause, .. } => Error::UnfitDisk { path: entry.path.into(), cause },
            error => error,
        })?;
    }
    Ok(())
}

/// Gives a player's file the first free name of the form `NAME.yours-1`.
pub fn set_aside(disk: &mut dyn Disk, pair: &Pair, path: &str) -> Result<()> {
    let name_at = path.len() - name_of(path).len();
    let stem = &path[..path.floor_char_boundary(name_at + STEM_BYTES)];
    let mut number = 1;
    loop {
        let aside = format!("{stem}.yours-{number}");
        if pair.old_at(&aside).or(pair.new_at(&aside)).is_none() && disk.stat(&aside)?.is_none() {
            return disk.change(path, Change::MoveTo(&aside));
        }
        number += 1;
    }
}

/// Fails if a file that is to be changed or removed is open, mapped or running.
pub fn check_users(disk: &mut dyn Disk, pair: &Pair, survey: &Survey) -> Result<()> {
    let changes = |path: &str| match pair.new_at(path) {
        Some(entry) => survey.standing[entry.number] == Standing::Wrong,
        None => pair.old_at(path).is_some_and(|entry| entry.kind.is_file()),
    };
    match disk.users().into_iter().find(|user| changes(&user.path)) {
        Some(user) => Err(Error::InUse { path: user.path, program: user.program }),
        None => Ok(()),
    }
}

/// Fails if a folder that must change is another user's, as after an update by root.
pub fn check_rights(disk: &mut dyn Disk, pair: &Pair, survey: &Survey) -> Result<()> {
    let changed = pair.target.entries().filter_map(|new| match survey.standing[new.number] {
        Standing::Wrong => Some(parent(new.path)),
        Standing::WrongMode if new.kind.is_folder() => Some(new.path),
        _ => None,
    });
    let dropped = pair.base.entries().filter(|old| pair.new_at(old.path).is_none());
    let mut seen = BTreeSet::new();
    let mut folders = changed.chain(dropped.map(|old| parent(old.path)));
    match folders.find(|folder| seen.insert(*folder) && disk.is_barred(folder)) {
        Some(folder) => Err(Error::Barred(folder.into())),
        None => Ok(()),
    }
}

fn check_is_ours(disk: &mut dyn Disk, base: &Manifest, path: &str) -> Result<()> {
    let is_folder = matches!(disk.stat(path)?, Some(Stat::Folder(_)));
    if base.find(path).is_none_or(|entry| entry.kind.is_folder() != is_folder) {
        return Err(Error::InTheWay(path.into()));
    }
    if is_folder { check_contents(disk, base, path) } else { Ok(()) }
}

fn check_contents(disk: &mut dyn Disk, base: &Manifest, folder: &str) -> Result<()> {
    disk.list(folder)?.iter().try_for_each(|name| check_is_ours(disk, base, &join(folder, name)))
}
