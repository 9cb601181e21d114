//! What must stop an update before it changes anything.

use super::survey::{Standing, Survey};
use crate::disk::{Disk, Stat, Walk};
use crate::error::{Error, Result};
use crate::manifest::{Manifest, join};

/// Fails if the new build needs the place of something that is in neither manifest.
pub fn check_paths(
    disk: &mut dyn Disk,
    (base, target): (&Manifest, &Manifest),
    survey: &Survey,
) -> Result<()> {
    let mut walk = Walk::default();
    for entry in survey.wrong(target) {
        match (entry.kind.is_folder(), walk.stat(disk, entry)?) {
            (_, None) | (true, Some(Stat::Folder(_))) => {}
            (true, Some(_)) => check_is_ours(disk, base, entry.path)?,
            (false, Some(Stat::Folder(_))) => check_contents(disk, base, entry.path)?,
            (false, Some(_)) => {}
        }
    }
    Ok(())
}

/// Fails if a file that is to be changed or removed is open, mapped or running.
pub fn check_users(
    disk: &mut dyn Disk,
    (base, target): (&Manifest, &Manifest),
    survey: &Survey,
) -> Result<()> {
    let changes = |path: &str| match target.find(path) {
        Some(entry) => survey.standing[entry.number] == Standing::Wrong,
        None => base.find(path).is_some_and(|entry| entry.kind.is_file()),
    };
    match disk.users().into_iter().find(|user| changes(&user.path)) {
        Some(user) => Err(Error::InUse { path: user.path, program: user.program }),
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
