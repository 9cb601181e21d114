//! Moves a file out of the work folder on a disk whose only way to take a free name is to create it.
//!
//! The new file is filled under a lease, so a game that opens it meanwhile waits, and then writes last. Where
//! Linux gives no lease, as on another user's mount, no copy is made: its bytes could end up in a save.
//! A note in the work folder names the copy until it is whole.

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use cap_std::fs::{Dir, OpenOptions};
use tidecast_console::lease::Lease;

use super::operations::GoOn;
use super::records::if_present;
use super::spare::Spare;
use super::users;

/// A folder, and a name in it.
pub type Place<'a> = (&'a Dir, &'a str);

pub const NOTE: &str = ".tidecast/copying";
/// Where the start of a copy is looked at once more before it is removed.
pub const ASIDE: &str = ".tidecast/discarding";
/// So much is written and synced at a time, which is soon done even on a memory card.
const STEP: u64 = 8 << 20;

/// Why only a rename could move a file. That might replace a save, unless the name is a `Spare`.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Uncopyable {
    /// A program would go on writing to the original.
    #[error("it is open, and this disk can only move it by a copy")]
    Open,
    /// It has a bad sector, its mode keeps it shut, or it is a pipe or a device.
    #[error("it can't be read, and this disk can only move it by a copy")]
    Unreadable,
    /// Nothing would keep a game from saving into the copy.
    #[error("this disk can only move it by a copy, which is safe only for the user who mounted it")]
    Unleased,
}

impl Uncopyable {
    /// The reason, if that is why a move failed.
    pub fn of(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().copied()
    }
}

impl From<Uncopyable> for io::Error {
    fn from(why: Uncopyable) -> Self {
        Self::other(why)
    }
}

/// `paths` lead from `top` to the places. A long copy asks now and then whether to `go_on`, and fails if not.
/// A file that is [`Uncopyable`] stays where it is.
pub fn move_by_copy(
    top: &Dir,
    paths: [&str; 2],
    (from, to): (Place, Place),
    go_on: GoOn,
) -> io::Result<()> {
    let found = from.0.symlink_metadata(from.1)?;
    if found.is_symlink() {
        to.0.symlink_contents(from.0.read_link_contents(from.1)?, to.1)?;
        return from.0.remove_file(from.1);
    }
    let source = found.is_file().then(|| from.0.open(from.1).ok()).flatten();
    let source = Arc::new(source.ok_or(Uncopyable::Unreadable)?.into_std());
    let lease = lease_if_any(&source).map_err(|_| Uncopyable::Open)?;
    let file = match write_note(top, paths).and_then(|()| create(top, to)) {
        Ok(file) => file,
        Err(error) => return if_present(top.remove_file(NOTE)).and(Err(error)),
    };
    if let Err(error) = fill(file, &source, go_on) {
        // It would keep this thread too from opening the original.
        drop(lease);
        return undo_unfinished(top).and(Err(error));
    }
    let _some_disks_refuse = to.0.open(".").and_then(|folder| folder.sync_all());
    from.0.remove_file(from.1).and(top.remove_file(NOTE))
}

/// Whether Linux would give a lease on a new file that is on the same disk as this new one.
pub fn can_be_leased(new: File) -> bool {
    !matches!(lease_if_any(&new.into()), Ok(None))
}

/// Fails if the file is open elsewhere. It is `None` if Linux won't tell.
fn lease_if_any(file: &Arc<File>) -> io::Result<Option<Lease>> {
    match Lease::take(file.clone()) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Err(error),
        lease => Ok(lease.ok()),
    }
}

/// The note, which must be there, shows beforehand whether the new file will have a lease.
fn create(top: &Dir, (folder, name): Place) -> io::Result<File> {
    if !can_be_leased(top.open(NOTE)?.into_std()) {
        return Err(Uncopyable::Unleased.into());
    }
    Ok(folder.open_with(name, OpenOptions::new().append(true).create_new(true))?.into_std())
}

fn fill(file: File, source: &File, go_on: GoOn) -> io::Result<()> {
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
            source.read_exact_at(&mut buffer, at).map_err(|_| Uncopyable::Unreadable)?;
            if at > 0 && !go_on() {
                return Err(ErrorKind::Interrupted.into());
            }
            // Linux would let a writer in before a long copy is whole.
            let is_awaited = at > 0 && lease.has_met_writer();
            if is_awaited || file.metadata()?.len() != at {
                return Err(ErrorKind::AlreadyExists.into());
            }
            file.write_all_at(&buffer, at).and_then(|()| file.sync_all())?;
        }
        Ok(())
    };
    let outcome = copy();
    if outcome.is_err() && !lease.has_met_writer() {
        let _it_may_hold_anything = file.set_len(0);
    }
    outcome
}

fn write_note(top: &Dir, paths: [&str; 2]) -> io::Result<()> {
    let mut note = top.create(NOTE)?.into_std();
    note.write_all(paths.join("\0").as_bytes())?;
    note.sync_all()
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
        if top.exists(ASIDE) && !is_start(ASIDE) {
            give_back(top, to)?;
        }
    }
    if_present(top.remove_file(ASIDE))?;
    top.remove_file(NOTE)
}

/// Returns a save that was taken for the start of a copy, under its own name if it can have that.
fn give_back(top: &Dir, path: &str) -> io::Result<()> {
    let copy = || {
        let save = Arc::new(top.open(ASIDE)?.into_std());
        if users::has_others(&save) {
            return Err(Uncopyable::Open.into());
        }
        fill(create(top, (top, path))?, &save, &mut || true)
    };
    copy().or_else(|_| top.rename(ASIDE, top, Spare::beside(path).path()))
}

/// Whether the file at `path` is a start of `whole` that nobody has open, or `None` if either can't be read.
fn is_idle_start(top: &Dir, path: &str, whole: &str) -> Option<bool> {
    let open = |path| {
        let length = top.symlink_metadata(path).ok().filter(|it| it.is_file())?.len();
        Some((top.open(path).ok()?.into_std(), length))
    };
    let ((start, length), (whole, whole_length)) = open(path).zip(open(whole))?;
    if length >= whole_length {
        return Some(false);
    }
    for at in (0..length).step_by(STEP as usize) {
        let read = |file: &File| {
            let mut bytes = vec![0; STEP.min(length - at) as usize];
            file.read_exact_at(&mut bytes, at).ok().map(|()| bytes)
        };
        if read(&start)? != read(&whole)? {
            return Some(false);
        }
    }
    Some(!users::has_others(&Arc::new(start)))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;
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

    fn copy(top: &Dir, go_on: GoOn) -> Result<(), ErrorKind> {
        let began = Instant::now();
        let outcome = move_by_copy(top, PATHS, ((top, PATHS[0]), (top, PATHS[1])), go_on);
        assert!(began.elapsed() < Duration::from_secs(44), "it has waited for a lease to end");
        let is_moved = outcome.is_ok();
        assert_eq!(top.read_dir(".tidecast").unwrap().count(), usize::from(!is_moved));
        outcome.map_err(|error| error.kind())
    }

    #[test]
    fn a_file_is_moved_by_a_copy_unless_it_is_open() {
        for length in [0, 8, STEP, STEP + 1] {
            let (_folder, top) = &with_staged(length);
            let (bytes, open) = (top.read(PATHS[0]).unwrap(), top.open(PATHS[0]).unwrap());
            assert!(copy(top, &mut || true) == Err(ErrorKind::Other) && !top.exists("slot"));
            drop(open);
            assert!(copy(top, &mut || true) == Ok(()) && top.read("slot").unwrap() == bytes);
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
            assert_eq!(outcome, if is_saving { Err(ErrorKind::AlreadyExists) } else { Ok(()) });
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
    fn the_start_of_a_long_copy_is_removed_unless_it_was_changed_or_is_open() {
        const LENGTH: u64 = 9 * STEP;
        for (at, byte, is_open, is_kept) in [
            (LENGTH, 0, false, false),
            (LENGTH, 1, false, true),
            (LENGTH / 2, 1, false, true),
            (LENGTH, 0, true, true),
        ] {
            let (_folder, top) = &with_staged(LENGTH + STEP);
            write_note(top, PATHS).unwrap();
            let left = top.create("slot").unwrap().into_std();
            left.write_all_at(b"template", 0).and_then(|()| left.set_len(LENGTH)).unwrap();
            left.write_all_at(&[byte], at).unwrap();
            let _open = is_open.then_some(left);
            undo_unfinished(top).unwrap();
            assert_eq!(top.exists("slot"), is_kept, "{byte} at {at}");
        }
    }

    #[test]
    fn a_save_that_was_taken_for_the_start_of_a_copy_is_kept_beside_a_later_one() {
        let (folder, top) = &with_staged(8);
        write_note(top, PATHS).unwrap();
        top.write(ASIDE, "level 56").and_then(|()| top.write("slot", "level 57")).unwrap();
        undo_unfinished(top).unwrap();
        let files = folder.path().read_dir().unwrap().map(|it| it.unwrap().path());
        let mut saves = Vec::from_iter(files.filter_map(|it| std::fs::read_to_string(it).ok()));
        saves.sort();
        assert_eq!(saves, ["level 56", "level 57"]);
        assert_eq!(top.read_to_string("slot").unwrap(), "level 57");
    }

    #[test]
    fn a_link_is_moved_by_making_it_anew() {
        let (_folder, top) = &with_staged(0);
        top.remove_file(PATHS[0]).and_then(|()| top.symlink_contents("/mods", PATHS[0])).unwrap();
        top.write("slot", "level 57").unwrap();
        assert_eq!(copy(top, &mut || true), Err(ErrorKind::AlreadyExists));
        top.remove_file("slot").unwrap();
        assert_eq!(copy(top, &mut || true), Ok(()));
        assert_eq!(top.read_link_contents("slot").unwrap().to_str(), Some("/mods"));
    }
}
