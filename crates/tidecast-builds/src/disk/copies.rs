//! Moves a file out of the work folder on a disk whose only way to take a free name is to create it.
//!
//! The new file is filled under a lease, so a game that opens it meanwhile waits, and then writes last.
//! A note in the work folder names the copy until it is whole.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use cap_std::fs::{Dir, OpenOptions};
use tidecast_console::lease::Lease;

use super::records::if_present;

/// A folder, and a name in it.
pub type Place<'a> = (&'a Dir, &'a str);

const NOTE: &str = ".tidecast/copying";
/// A longer file would take too much time and room, and its name is a pack's, which no game saves under.
const MAX_BYTES: u64 = 64 << 20;

/// Returns false, with nothing changed, for what only a rename can move. `paths` lead from `top` to the places.
pub fn move_by_copy(top: &Dir, paths: [&str; 2], (from, to): (Place, Place)) -> io::Result<bool> {
    let outcome = copy(top, paths, (from, to)).and_then(|is_copied| match is_copied {
        true => from.0.remove_file(from.1).map(|()| true),
        false => Ok(false),
    });
    if_present(top.remove_file(NOTE))?;
    outcome
}

fn copy(top: &Dir, paths: [&str; 2], (from, to): (Place, Place)) -> io::Result<bool> {
    let found = from.0.symlink_metadata(from.1)?;
    let source = (found.is_file() && found.len() <= MAX_BYTES).then(|| from.0.open(from.1).ok());
    let Some(source) = source.flatten().map(|it| Arc::new(it.into_std())) else { return Ok(false) };
    // A program that has it open would go on writing to the original.
    let Ok(_nobody_else_has_it) = Lease::take(source.clone()) else { return Ok(false) };
    let found = source.metadata()?;
    if write_note(top, paths).ok() != Some(found.uid()) {
        return Ok(false);
    }
    let file = to.0.open_with(to.1, OpenOptions::new().write(true).create_new(true))?;
    let file = Arc::new(file.into_std());
    let lease = Lease::take(file.clone()).map_err(|_| ErrorKind::AlreadyExists)?;
    if file.metadata()?.len() > 0 {
        return Err(ErrorKind::AlreadyExists.into());
    }
    let _some_disks_have_none = file.set_permissions(found.permissions());
    if io::copy(&mut &*source, &mut &*file).and_then(|_| file.sync_all()).is_err() {
        // A rename needs no room.
        return give_back(to, &file, &lease).map(|()| false);
    }
    let _some_disks_refuse = to.0.open(".").and_then(|folder| folder.sync_all());
    Ok(true)
}

/// Frees the name of a copy that has failed, unless a game has taken it or is waiting to open it.
fn give_back(to: Place, copy: &File, lease: &Lease) -> io::Result<()> {
    let _frees_its_room = copy.set_len(0);
    let named = to.0.symlink_metadata(to.1)?;
    match cap_std::fs::MetadataExt::ino(&named) == copy.metadata()?.ino() && lease.is_intact() {
        true => to.0.remove_file(to.1),
        false => Err(ErrorKind::AlreadyExists.into()),
    }
}

/// Returns the owner that the disk gives a new file.
fn write_note(top: &Dir, paths: [&str; 2]) -> io::Result<u32> {
    let mut note = top.create(NOTE)?.into_std();
    note.write_all(paths.join("\0").as_bytes())?;
    note.sync_all()?;
    Ok(note.metadata()?.uid())
}

/// Removes the start of a copy that a kill or a power cut has left. Its original is still there.
pub fn undo_unfinished(top: &Dir) -> io::Result<()> {
    let Ok(note) = top.read(NOTE) else { return Ok(()) };
    let read = |path: &str| {
        let mut bytes = Vec::new();
        top.symlink_metadata(path).ok().filter(|it| it.is_file() && it.len() <= MAX_BYTES)?;
        top.open(path).and_then(|mut it| it.read_to_end(&mut bytes)).ok().map(|_| bytes)
    };
    if let Some((from, to)) = str::from_utf8(&note).ok().and_then(|it| it.split_once('\0'))
        && let Some((whole, start)) = read(from).zip(read(to))
        && start.len() < whole.len()
        && whole.starts_with(&start)
    {
        top.remove_file(to)?;
    }
    top.remove_file(NOTE)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_fails_removes_no_save_that_has_taken_its_name() {
        for has_saved in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let top = &Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
            let copy = Arc::new(top.create("slot").unwrap().into_std());
            let lease = Lease::take(copy.clone()).unwrap();
            if has_saved {
                top.write("draft", "level 57").unwrap();
                top.rename("draft", top, "slot").unwrap();
            }
            assert_eq!(give_back((top, "slot"), &copy, &lease).is_err(), has_saved);
            assert_eq!(top.exists("slot"), has_saved);
        }
    }

    #[test]
    fn only_the_start_of_a_copy_is_removed_after_a_kill() {
        for (left, is_kept) in [("", false), ("tem", false), ("template", true), ("save", true)] {
            let folder = tempfile::tempdir().unwrap();
            let top = &Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
            top.create_dir(".tidecast").unwrap();
            top.write(".tidecast/staged", "template").unwrap();
            write_note(top, [".tidecast/staged", "slot"]).unwrap();
            top.write("slot", left).unwrap();
            undo_unfinished(top).unwrap();
            assert_eq!((top.exists("slot"), top.exists(NOTE)), (is_kept, false), "{left}");
        }
    }
}
