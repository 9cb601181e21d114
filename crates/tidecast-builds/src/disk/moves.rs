//! Moves a file into or out of the work folder, and replaces nothing.

use std::io::{self, ErrorKind};

use cap_std::fs::Dir;
use rustix::fs::{AtFlags, RenameFlags, linkat, renameat_with};
use rustix::io::Errno;

use super::records::if_present;

type Place<'a> = (&'a Dir, &'a str);

/// `leaves_work` says that the old name is the update's own. Otherwise the new one must be.
pub fn move_if_free(from: Place, to: Place, leaves_work: bool) -> io::Result<()> {
    match renameat_with(from.0, from.1, to.0, to.1, RenameFlags::NOREPLACE) {
        // NFS and much of FUSE lack that flag.
        Err(Errno::INVAL | Errno::NOSYS | Errno::OPNOTSUPP) => {
            let rename = || from.0.rename(from.1, to.0, to.1);
            match leaves_work {
                true => move_by_link(from, to, || link(from, to), rename),
                // To unlink a name in the game could delete a save that has just taken it.
                false => look_and_rename(to, rename),
            }
        }
        Err(Errno::XDEV) => {
            let why = "it is on another mount than the rest of the game";
            Err(io::Error::new(ErrorKind::CrossesDevices, why))
        }
        outcome => Ok(outcome?),
    }
}

fn link(from: Place, to: Place) -> Result<(), Errno> {
    linkat(from.0, from.1, to.0, to.1, AtFlags::empty())
}

/// A kill can leave the file with both names.
fn move_by_link(
    from: Place,
    to: Place,
    link: impl FnOnce() -> Result<(), Errno>,
    rename: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    match link() {
        Ok(()) => from.0.remove_file(from.1),
        Err(Errno::EXIST) => Err(Errno::EXIST.into()),
        // Disks that have no hard links say so in many ways.
        Err(_) => look_and_rename(to, rename),
    }
}

fn look_and_rename(to: Place, rename: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    if_present(to.0.symlink_metadata(to.1))?.map_or_else(rename, |_| Err(Errno::EXIST.into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The player saves just before whichever call would give the build's file its name.
    fn save_at_the_last_instant(has_links: bool) {
        let folder = tempfile::tempdir().unwrap();
        let dir = &Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        let (from, to) = ((dir, "staged"), (dir, "slot"));
        dir.write("staged", "empty").unwrap();
        let save = || dir.write("slot", "level 57").unwrap();
        let link = || has_links.then(save).ok_or(Errno::PERM).and_then(|()| link(from, to));
        let outcome = move_by_link(from, to, link, || {
            save();
            dir.rename("staged", dir, "slot")
        });
        assert_eq!(dir.read_to_string("slot").unwrap(), "level 57", "the save is lost");
        assert_eq!(outcome.unwrap_err().kind(), ErrorKind::AlreadyExists);
    }

    #[test]
    fn a_save_at_the_last_instant_survives_a_disk_whose_renames_always_replace() {
        save_at_the_last_instant(true);
    }

    /// A known issue.
    #[test]
    #[should_panic(expected = "the save is lost")]
    fn a_save_at_the_last_instant_survives_a_disk_that_has_no_hard_links_either() {
        save_at_the_last_instant(false);
    }
}
