//! Moves a file out of the work folder on a disk whose only way to take a free name is to create it.
//!
//! The new file is filled under a lease, so a game that opens it meanwhile waits, and then writes last.
//! A note in the work folder names the copy until it is whole.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use cap_std::fs::{Dir, OpenOptions};
use tidecast_console::lease::{Lease, is_open_elsewhere};

use super::operations::GoOn;
use super::records::if_present;

/// A folder, and a name in it.
pub type Place<'a> = (&'a Dir, &'a str);

pub const NOTE: &str = ".tidecast/copying";
/// Where the start of a copy is looked at once more before it is removed.
pub const ASIDE: &str = ".tidecast/discarding";
/// So much is written and synced at a time, which is soon done even on a memory card.
const STEP: u64 = 8 << 20;
/// So much of each end of an unfinished copy is compared. That is all of any file that a repair would keep.
const COMPARED: u64 = 32 << 20;

/// Returns false, with nothing changed, for what only a rename can move. `paths` lead from `top` to the places.
/// A long copy asks now and then whether to `go_on`, and fails if not.
pub fn move_by_copy(
    top: &Dir,
    paths: [&str; 2],
    (from, to): (Place, Place),
    go_on: GoOn,
) -> io::Result<bool> {
    let source = from.0.symlink_metadata(from.1)?.is_file().then(|| from.0.open(from.1).ok());
    let Some(source) = source.flatten().map(|it| Arc::new(it.into_std())) else { return Ok(false) };
    // A program that has it open would go on writing to the original.
    let Ok(lease) = Lease::take(source.clone()) else { return Ok(false) };
    let owner = source.metadata()?.uid();
    let create = || to.0.open_with(to.1, OpenOptions::new().write(true).create_new(true));
    let file = match write_note(top, paths).and_then(|it| (it == owner).then(create).transpose()) {
        Ok(Some(file)) => file.into_std(),
        unmade => return if_present(top.remove_file(NOTE)).and(unmade).map(|_| false),
    };
    match fill(file, &source, go_on) {
        Ok(true) => {
            let _some_disks_refuse = to.0.open(".").and_then(|folder| folder.sync_all());
            from.0.remove_file(from.1).and(top.remove_file(NOTE)).map(|()| true)
        }
        unfinished => {
            // It would keep this thread too from opening the original.
            drop(lease);
            undo_unfinished(top).and(unfinished)
        }
    }
}

/// Returns false if `source` can't be read.
fn fill(file: File, source: &File, go_on: GoOn) -> io::Result<bool> {
    let (file, found) = (Arc::new(file), source.metadata()?);
    let lease = Lease::take(file.clone()).map_err(|_| ErrorKind::AlreadyExists)?;
    if file.metadata()?.len() > 0 {
        return Err(ErrorKind::AlreadyExists.into());
    }
    let _some_disks_have_none = file.set_permissions(found.permissions());
    let mut copy = || {
        let mut buffer = Vec::new();
        for at in (0..found.len().max(1)).step_by(STEP as usize) {
            buffer.resize(STEP.min(found.len() - at) as usize, 0);
            if source.read_exact_at(&mut buffer, at).is_err() {
                return Ok(false);
            } else if at > 0 && !go_on() {
                return Err(ErrorKind::Interrupted.into());
            } else if at > 0 && lease.has_met_writer() {
                // Linux would let it in before a long copy is whole.
                return Err(ErrorKind::AlreadyExists.into());
            }
            file.write_all_at(&buffer, at).and_then(|()| file.sync_all())?;
        }
        Ok(true)
    };
    let outcome = copy();
    if !matches!(outcome, Ok(true)) && !lease.has_met_writer() {
        let _it_may_hold_anything = file.set_len(0);
    }
    outcome
}

/// Returns the owner that the disk gives a new file.
fn write_note(top: &Dir, paths: [&str; 2]) -> io::Result<u32> {
    let mut note = top.create(NOTE)?.into_std();
    note.write_all(paths.join("\0").as_bytes())?;
    note.sync_all()?;
    Ok(note.metadata()?.uid())
}

/// Removes the start of a copy that a failure, a kill or a power cut has left. Its original is still there.
pub fn undo_unfinished(top: &Dir) -> io::Result<()> {
    let Ok(note) = top.read(NOTE) else {
        let _only_a_trial_leaves_it_so = top.remove_file(ASIDE);
        return Ok(());
    };
    if let Some((from, to)) = str::from_utf8(&note).ok().and_then(|it| it.split_once('\0')) {
        let is_start = |path| is_idle_start(top, path, from) == Some(true);
        // To unlink a name in the game could delete a save that has just taken it.
        if !top.exists(ASIDE) && is_start(to) {
            top.rename(to, top, ASIDE)?;
        }
        // If the name is taken again, the game has saved over this one.
        if top.exists(ASIDE) && !is_start(ASIDE) && !top.exists(to) {
            top.rename(ASIDE, top, to)?;
        }
    }
    if_present(top.remove_file(ASIDE))?;
    top.remove_file(NOTE)
}

/// Whether the file at `path` is a start of `whole` that nobody has open, or `None` if either can't be read.
fn is_idle_start(top: &Dir, path: &str, whole: &str) -> Option<bool> {
    let open = |path| {
        let length = top.symlink_metadata(path).ok().filter(|it| it.is_file())?.len();
        Some((top.open(path).ok()?.into_std(), length))
    };
    let ((start, length), (whole, whole_length)) = open(path).zip(open(whole))?;
    let (head, tail) = (COMPARED.min(length), length.saturating_sub(COMPARED).max(COMPARED));
    for range in [0..head, tail..length] {
        for at in range.clone().step_by(STEP as usize) {
            let read = |file: &File| {
                let mut bytes = vec![0; STEP.min(range.end - at) as usize];
                file.read_exact_at(&mut bytes, at).ok().map(|()| bytes)
            };
            if read(&start)? != read(&whole)? {
                return Some(false);
            }
        }
    }
    Some(length < whole_length && !is_open_elsewhere(start))
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::{Duration, Instant};

    use super::*;

    const PATHS: [&str; 2] = [".tidecast/staged", "slot"];

    /// The staged file is "template", and then zeros up to `length`.
    fn with_staged(length: u64) -> (tempfile::TempDir, Dir) {
        let folder = tempfile::tempdir().unwrap();
        let top = Dir::open_ambient_dir(&folder, cap_std::ambient_authority()).unwrap();
        top.create_dir(".tidecast").unwrap();
        let mut staged = top.create(PATHS[0]).unwrap();
        staged.write_all(b"template").and_then(|()| staged.set_len(length)).unwrap();
        (folder, top)
    }

    fn copy(top: &Dir, go_on: GoOn) -> Result<bool, ErrorKind> {
        let began = Instant::now();
        let outcome = move_by_copy(top, PATHS, ((top, PATHS[0]), (top, PATHS[1])), go_on);
        assert!(began.elapsed() < Duration::from_secs(44), "it has waited for a lease to end");
        let is_moved = matches!(outcome, Ok(true));
        assert_eq!(top.read_dir(".tidecast").unwrap().count(), usize::from(!is_moved));
        outcome.map_err(|error| error.kind())
    }

    #[test]
    fn a_file_is_moved_by_a_copy_unless_it_is_open() {
        for length in [0, 8, STEP, STEP + 1] {
            let (_folder, top) = &with_staged(length);
            let (bytes, open) = (top.read(PATHS[0]).unwrap(), top.open(PATHS[0]).unwrap());
            assert!(copy(top, &mut || true) == Ok(false) && !top.exists("slot"));
            drop(open);
            assert!(copy(top, &mut || true) == Ok(true) && top.read("slot").unwrap() == bytes);
        }
    }

    #[test]
    fn a_copy_that_fails_removes_no_save_that_has_taken_its_name() {
        for has_saved in [false, true] {
            let (_folder, top) = &with_staged(STEP + 1);
            let save =
                || top.write("new", "level 57").and_then(|()| top.rename("new", top, "slot"));
            let outcome = copy(top, &mut || has_saved && save().is_err());
            assert_eq!(outcome, Err(ErrorKind::Interrupted));
            assert_eq!(top.read_to_string("slot").ok().as_deref(), has_saved.then_some("level 57"));
        }
    }

    #[test]
    fn a_long_copy_gives_way_to_a_game_that_opens_it_to_save_but_not_to_a_reader() {
        for is_saving in [true, false] {
            let (folder, top) = &with_staged(STEP + 1);
            let (path, began) = (folder.path().join("slot"), Instant::now());
            let open = || match is_saving {
                true => top.write("slot", "level 57"),
                false => top.read("slot").map(drop),
            };
            let outcome = thread::scope(|scope| {
                copy(top, &mut || {
                    scope.spawn(|| open().unwrap());
                    let inode = format!(":{} ", path.metadata().unwrap().ino());
                    let is_waiting =
                        |line: &str| line.contains("BREAKING") && line.contains(&inode);
                    while !std::fs::read_to_string("/proc/locks").unwrap().lines().any(is_waiting) {
                        assert!(began.elapsed().as_secs() < 40, "nobody waits for the lease");
                        thread::sleep(Duration::from_millis(5));
                    }
                    true
                })
            });
            assert_eq!(outcome, if is_saving { Err(ErrorKind::AlreadyExists) } else { Ok(true) });
            assert_eq!(top.read("slot").unwrap() == b"level 57", is_saving);
        }
    }

    #[test]
    fn only_the_start_of_a_copy_is_removed_after_a_kill() {
        for (left, is_kept) in [("", false), ("tem", false), ("template", true), ("save", true)] {
            // It may have been killed again while it looked at that.
            for place in ["slot", ASIDE] {
                let (_folder, top) = &with_staged(8);
                write_note(top, PATHS).unwrap();
                top.write(place, left).unwrap();
                undo_unfinished(top).unwrap();
                assert_eq!((top.exists("slot"), top.exists(NOTE)), (is_kept, false), "{left}");
                assert!(!top.exists(ASIDE));
            }
        }
    }

    #[test]
    fn the_start_of_a_long_copy_is_removed_unless_it_was_added_to_or_is_open() {
        for (end, is_open, is_kept) in [(0, false, false), (1, false, true), (0, true, true)] {
            let (_folder, top) = &with_staged(4 * COMPARED);
            write_note(top, PATHS).unwrap();
            let left = top.create("slot").unwrap().into_std();
            left.write_all_at(b"template", 0).unwrap();
            left.write_all_at(&[end], 3 * COMPARED).unwrap();
            let _open = is_open.then_some(left);
            undo_unfinished(top).unwrap();
            assert_eq!(top.exists("slot"), is_kept);
        }
    }
}
