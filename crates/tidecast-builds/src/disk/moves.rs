//! Moves a file into or out of the work folder, and replaces nothing.

use std::io::{self, ErrorKind};
use std::path::Path;

use cap_std::fs::Dir;
use rustix::fs::{AtFlags, RenameFlags, linkat, renameat_with};
use rustix::io::Errno;

use super::copies::{ASIDE, NOTE, Place, move_by_copy};
use super::operations::GoOn;
use super::records::if_present;
use crate::manifest::WORK;

/// `paths` lead from `top` to the two places, of which one must be in the work folder. If it takes a long
/// copy, it asks now and then whether to `go_on`.
pub fn move_if_free(
    top: &Dir,
    paths: [&str; 2],
    (from, to): (Place, Place),
    go_on: GoOn,
) -> io::Result<()> {
    match rename_if_free(from, to) {
        None => {
            // No game makes names there. To unlink its own name could delete a save that has just taken that.
            if Path::new(paths[1]).starts_with(WORK) {
                return match if_present(to.0.symlink_metadata(to.1))? {
                    Some(_) => Err(Errno::EXIST.into()),
                    None => from.0.rename(from.1, to.0, to.1),
                };
            }
            move_by_link(from, || link(from, to), || move_by_copy(top, paths, (from, to), go_on))
        }
        Some(Err(Errno::XDEV)) => {
            let why = "it is on another mount than the rest of the game";
            Err(io::Error::new(ErrorKind::CrossesDevices, why))
        }
        Some(outcome) => Ok(outcome?),
    }
}

/// Whether a file leaves the work folder by way of a copy.
pub fn take_copies(top: &Dir) -> io::Result<bool> {
    let (from, to) = ((top, NOTE), (top, ASIDE));
    top.create(NOTE)?;
    let is_copied = rename_if_free(from, to).is_none() && link(from, to).is_err();
    [ASIDE, NOTE].into_iter().try_for_each(|it| if_present(top.remove_file(it)).map(drop))?;
    Ok(is_copied)
}

/// It is `None` on NFS and much of FUSE, which have no such call.
fn rename_if_free(from: Place, to: Place) -> Option<Result<(), Errno>> {
    Some(renameat_with(from.0, from.1, to.0, to.1, RenameFlags::NOREPLACE))
        .filter(|it| !matches!(*it, Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP)))
}

fn link(from: Place, to: Place) -> Result<(), Errno> {
    linkat(from.0, from.1, to.0, to.1, AtFlags::empty())
}

/// A kill can leave the file with both names.
fn move_by_link(
    from: Place,
    link: impl FnOnce() -> Result<(), Errno>,
    copy: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    match link() {
        Ok(()) => from.0.remove_file(from.1),
        Err(Errno::EXIST) => Err(Errno::EXIST.into()),
        // Disks that have no hard links say so in many ways.
        Err(_) => copy(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::disk::Uncopyable;

    const PATHS: [&str; 2] = [".tidecast/staged", "slot"];

    /// The player saves just before whichever call would give the build's file its name.
    fn save_at_the_last_instant(has_links: bool, length: u64, is_open: bool) {
        let folder = tempfile::tempdir().unwrap();
        let dir = &Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        dir.create_dir(WORK).unwrap();
        dir.create(PATHS[0]).unwrap().set_len(length).unwrap();
        let _open = is_open.then(|| dir.open(PATHS[0]).unwrap());
        let (from, to) = ((dir, PATHS[0]), (dir, PATHS[1]));
        let save = || dir.write("slot", "level 57").unwrap();
        let link = || has_links.then(save).ok_or(Errno::PERM).and_then(|()| link(from, to));
        let copy = || {
            save();
            move_by_copy(dir, PATHS, (from, to), &mut || true)
        };
        let error = move_by_link(from, link, copy).unwrap_err();
        assert!(dir.read("slot").unwrap() == b"level 57", "the save is lost");
        assert_eq!(Uncopyable::of(&error), is_open.then_some(Uncopyable::Open));
        assert!(is_open || error.kind() == ErrorKind::AlreadyExists, "{error}");
    }

    #[test]
    fn a_save_at_the_last_instant_survives_a_disk_whose_renames_always_replace() {
        save_at_the_last_instant(true, 5, false);
    }

    #[test]
    fn a_save_at_the_last_instant_survives_a_disk_that_has_no_hard_links_either() {
        save_at_the_last_instant(false, 5, false);
    }

    #[test]
    fn a_save_under_the_name_of_a_long_file_survives_such_a_disk_too() {
        save_at_the_last_instant(false, 65 << 20, false);
    }

    #[test]
    fn a_save_under_the_name_of_an_open_file_survives_such_a_disk_too() {
        save_at_the_last_instant(false, 5, true);
    }
}
