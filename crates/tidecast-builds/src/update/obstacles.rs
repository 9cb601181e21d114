//! What can be found to stop an update without any change to the game.

use std::collections::HashSet;

use super::site::Site;
use super::survey::{Standing, Survey};
use super::work::Work;
use crate::disk::{Change, Disk, Stat, Uncopyable, remove_all};
use crate::error::{Error, Result};
use crate::manifest::{Entry, Kind, Manifest, join, name_of};

/// Fails if the disk can't hold a new file, link, name or mode, as exFAT can't. Each file system has rules of its
/// own, so every name is tried unless it is known to have none.
pub fn check_disk_holds<'m>(
    site: &mut Site,
    (target, survey): (&'m Manifest, &Survey),
    work: &Work,
) -> Result<()> {
    let (folder, file) = (work.trials(), work.trial_file());
    let unfit = |path: &str, error| match error {
        Error::Disk { cause, .. } => Error::UnfitDisk { path: path.into(), cause },
        error => error,
    };
    remove_all(&mut site.disk, &folder)?;
    site.disk.change(&folder, Change::MakeFolder)?;
    site.disk.change(&file, Change::Resize(0))?;
    let room = site.disk.room()?;
    let is_file = |entry: &Entry| matches!(entry.kind, Kind::File { .. });
    if let Some(entry) = survey.wrong(target).find(is_file).filter(|_| !room.can_name_files) {
        let (path, cause) = (entry.path.into(), Uncopyable::Unleased.into());
        return Err(Error::UnfitDisk { path, cause });
    }
    let (mut names, is_in_doubt) = (HashSet::new(), !room.takes_any_name);
    let added = target.entries().filter(|entry| survey.standing[entry.number] == Standing::Absent);
    for entry in added.filter(|entry| is_in_doubt && names.insert(name_of(entry.path))) {
        site.advance(0)?;
        let named = join(&folder, name_of(entry.path));
        site.disk.change(&file, Change::MoveTo(&named)).map_err(|it| unfit(entry.path, it))?;
        site.disk.change(&named, Change::MoveTo(&file))?;
    }
    // Only the owner of an exFAT mount may set a mode there, even on a new file.
    let own_mode = if let Some(Stat::File(it)) = site.disk.stat(&file)? { it.mode } else { 0 };
    let with_other_mode = |entry: Entry<'m>| match entry.kind {
        Kind::File { mode, .. } if mode != own_mode => Some(entry.path),
        _ => None,
    };
    if let Some(path) = survey.wrong(target).find_map(with_other_mode) {
        site.disk.change(&file, Change::SetMode(own_mode)).map_err(|it| unfit(path, it))?;
    }
    let link = survey.wrong(target).find(|entry| matches!(entry.kind, Kind::Link { .. }));
    link.map_or(Ok(()), |link| {
        let made = site.disk.change(&join(&folder, "link"), Change::Link("trial"));
        made.map_err(|error| unfit(link.path, error))
    })
}
