//! A real folder. Every path is resolved beneath it, so no link can lead a change out of it.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use cap_std::fs::{
    Dir, DirBuilder, DirBuilderExt, Metadata, MetadataExt, OpenOptions, OpenOptionsExt,
    Permissions, PermissionsExt,
};
use rustix::fs::{Access, Advice, AtFlags, FallocateFlags, OFlags};
use rustix::io::Errno;
use tidecast_console::page_cache;
use tidecast_console::proof::{Proof, Synced};
use twox_hash::XxHash3_64;

use super::copies::{self, Uncopyable};
use super::moves::{self, move_if_free};
use super::operations::{
    Change, Disk, FileStat, GoOn, Hashing, Marks, Proven, Room, Stat, ToHash, Traces, User,
};
use super::parents::Parents;
use super::queue::ReadQueue;
use super::read_back::Reading;
use super::records::{self, RECORD, if_present};
use super::{extents, users, writing};
use crate::error::{Error, Result, cant};
use crate::manifest::{WORK, parent};

/// How many files stay open, since one that was just used tends to be used again.
const OPEN_FILES: usize = 8;
/// With more changed paths than this, it is quicker to sync the whole file system.
const SYNCED_SINGLY: usize = 64;
/// Linux follows each piece of advice only as far as its disk's read-ahead, which is this much by default.
const ADVISED_AT_ONCE: u64 = 128 << 10;
/// A queue of reads takes tens of milliseconds to close, so it is only for more bytes than this, or for many files.
const QUEUED_BYTES: u64 = 32 << 20;

/// A folder on this machine.
pub struct Folder {
    parents: Parents,
    path: PathBuf,
    /// The path as it was given, before links were followed.
    given: PathBuf,
    user: u32,
    open: Vec<OpenFile>,
    /// The paths that have changed since the last sync. Once there are many, they are only listed if
    /// the file system can't be synced as a whole.
    dirty: BTreeSet<String>,
    /// Whether it is on one of Linux's own file systems for disks, which can.
    is_local: bool,
    /// The last time that it was synced as a whole.
    synced: Option<Synced>,
    /// How many files have been proven.
    proofs: usize,
    /// See [`Room::moves_by_copy`]. It is tried once.
    moves_by_copy: Option<bool>,
    /// Whether its files can share blocks.
    can_share: Option<bool>,
    _lock: Option<Lock>,
}

struct Lock(File);

/// Closing would not unlock it while a child of `fork` has a copy.
impl Drop for Lock {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

struct OpenFile {
    path: String,
    is_writable: bool,
    file: File,
}

impl Folder {
    /// Opens a folder to read it.
    pub fn open(path: &Path) -> Result<Self> {
        let open = || {
            let (given, path) = (without_way_back(path)?, path.canonicalize()?);
            let dir = Dir::open_ambient_dir(&path, cap_std::ambient_authority())?;
            let is_local = page_cache::is_on_local_disk(&dir.try_clone()?.into_std_file());
            io::Result::Ok(Self { given, is_local, ..Self::at(path, Parents::beneath(dir.into())) })
        };
        open().map_err(cant("open the folder", path.display()))
    }

    /// Opens or makes a folder, and keeps other updates out of it.
    pub fn lock(path: &Path) -> Result<Self> {
        if !path.exists() {
            fs::create_dir_all(path).map_err(cant("make the folder", path.display()))?;
        }
        let mut folder = Self::open(path)?;
        let lock = folder.open_file("", false).map_err(cant("lock", path.display()))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::Busy,
            TryLockError::Error(cause) => cant("lock", path.display())(cause),
        })?;
        copies::undo_unfinished(folder.parents.top()).map_err(cant("tidy", path.display()))?;
        Ok(Self { _lock: Some(Lock(lock)), ..folder })
    }

    fn at(path: PathBuf, parents: Parents) -> Self {
        let (user, dirty) = (rustix::process::geteuid().as_raw(), BTreeSet::new());
        let (given, open) = (path.clone(), Vec::new());
        let (is_local, synced, proofs, moves_by_copy) = Default::default();
        Self {
            parents,
            path,
            given,
            user,
            open,
            dirty,
            is_local,
            synced,
            proofs,
            moves_by_copy,
            can_share: None,
            _lock: None,
        }
    }

    /// Its files are reached through a descriptor, but every verdict goes by its path.
    fn check_in_place(&self) -> io::Result<()> {
        let own = self.parents.top().dir_metadata()?;
        for path in [&self.given, &self.path] {
            let named = if_present(fs::metadata(path))?.map(Metadata::from_just_metadata);
            if named.is_none_or(|it| (it.dev(), it.ino()) != (own.dev(), own.ino())) {
                return Err(io::Error::other("the folder was moved or replaced meanwhile"));
            }
        }
        Ok(())
    }

    /// Its absolute path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The same folder, for another thread. Each syncs only its own changes, and those that it adopts.
    pub fn reader(&self) -> Self {
        let parents = Parents::beneath(self.parents.top().clone());
        Self { is_local: self.is_local, ..Self::at(self.path.clone(), parents) }
    }

    /// The files in it that any program has open.
    pub fn users(&self) -> Vec<User> {
        users::of(&self.path)
    }

    fn open_file(&mut self, path: &str, to_write: bool) -> io::Result<File> {
        // Without NONBLOCK, a pipe in a file's place would hold this up for ever.
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
        let mut options = OpenOptions::new();
        options.read(true).write(to_write).create(to_write).mode(0o644).custom_flags(flags);
        let (dir, name) = self.parents.of(path)?;
        Ok(dir.open_with(name, &options)?.into_std())
    }

    fn file(&mut self, path: &str, to_write: bool) -> io::Result<&File> {
        let suits = |open: &OpenFile| open.path == path && open.is_writable >= to_write;
        let open = match self.open.iter().position(suits) {
            Some(at) => self.open.remove(at),
            None => {
                let file = match self.open_file(path, to_write) {
                    // A build may have read-only files. The update ends by setting every mode.
                    Err(denied) if to_write && denied.kind() == ErrorKind::PermissionDenied => {
                        self.set_mode(path, 0o600).map_err(|_| denied)?;
                        self.open_file(path, true)?
                    }
                    opened => opened?,
                };
                OpenFile { path: path.into(), is_writable: to_write, file }
            }
        };
        self.open.truncate(OPEN_FILES - 1);
        self.open.insert(0, open);
        Ok(&self.open[0].file)
    }

    /// An owner may, whatever the mode, since it can change that.
    fn may_write(&mut self, path: &str, found: &Metadata) -> bool {
        found.uid() == self.user
            || self.parents.of(path).is_ok_and(|(dir, name)| {
                rustix::fs::accessat(&dir, name, Access::WRITE_OK, AtFlags::EACCESS)
                    != Err(Errno::ACCESS)
            })
    }

    fn set_mode(&mut self, path: &str, mode: u16) -> io::Result<()> {
        let (dir, name) = self.parents.of(path)?;
        dir.set_permissions(name, Permissions::from_mode(mode.into()))
    }

    fn perform(&mut self, path: &str, change: Change, go_on: GoOn) -> Result<()> {
        self.note_change(path);
        let (action, subject) = match change {
            Change::Write(..) | Change::Resize(_) | Change::Punch(_) => ("write", path),
            Change::SetMode(_) => ("set the mode of", path),
            Change::MoveTo(to) if path.starts_with(WORK) => ("make", to),
            Change::MoveTo(_) => ("move", path),
            Change::Replace(to) => ("replace", to),
            Change::MakeFolder | Change::Link(_) => ("make", path),
            Change::Remove | Change::RemoveIfEmpty => ("remove", path),
        };
        self.apply(path, change, go_on).map_err(|cause| match Uncopyable::of(&cause) {
            Some(Uncopyable::Open) => {
                Error::InUse { path: subject.into(), program: "another program".into() }
            }
            _ => cant(action, subject)(cause),
        })
    }

    fn apply(&mut self, path: &str, change: Change, go_on: GoOn) -> io::Result<()> {
        let (dir, name) = self.parents.of(path)?;
        if matches!(
            change,
            Change::MakeFolder | Change::Link(_) | Change::Remove | Change::RemoveIfEmpty
        ) {
            self.parents.forget();
        }
        match change {
            Change::Write(offset, bytes) => self.file(path, true)?.write_all_at(bytes, offset),
            Change::Resize(size) => self.file(path, true)?.set_len(size),
            Change::Punch(range) => {
                let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                let file = self.file(path, true)?;
                Ok(rustix::fs::fallocate(file, flags, range.start, range.end - range.start)?)
            }
            Change::SetMode(mode) => self.set_mode(path, mode),
            Change::MoveTo(to) | Change::Replace(to) => {
                self.open.clear();
                self.note_change(to);
                let (to_dir, to_name) = self.parents.of(to)?;
                match change {
                    Change::MoveTo(_) => move_if_free(
                        self.parents.top(),
                        [path, to],
                        ((&dir, name), (&to_dir, to_name)),
                        go_on,
                    ),
                    _ => dir.rename(name, &to_dir, to_name),
                }
            }
            Change::MakeFolder => dir.create_dir_with(name, DirBuilder::new().mode(0o700)),
            Change::Link(target) => dir.symlink(target, name),
            Change::Remove => {
                self.open.clear();
                dir.remove_file(name)
            }
            Change::RemoveIfEmpty => match dir.remove_dir(name) {
                Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => Ok(()),
                outcome => outcome,
            },
        }
    }

    fn note_change(&mut self, path: &str) {
        [path, parent(path)].into_iter().for_each(|path| self.adopt(path));
    }

    /// Returns whether the file system can be synced as a whole.
    fn sync_whole(&mut self) -> io::Result<bool> {
        self.synced = Synced::file_system_of(self.parents.top())?;
        Ok(self.synced.is_some())
    }

    fn sync_dirty(&mut self) -> io::Result<()> {
        let dirty = std::mem::take(&mut self.dirty);
        if dirty.len() > SYNCED_SINGLY && self.sync_whole()? {
            return Ok(());
        }
        for path in dirty.iter().filter(|_| dirty.len() > 2) {
            // Otherwise each sync would wait for its own writes, and then for a commit of its own.
            self.open_file(path, false).iter().for_each(page_cache::start_writing);
        }
        for path in &dirty {
            match if_present(self.open_file(path, false)) {
                Ok(file) => file.map_or(Ok(()), sync_one)?,
                // A link is synced with its folder.
                Err(error) if Errno::from_io_error(&error) == Some(Errno::LOOP) => {}
                // A socket, or a file that its mode keeps shut.
                Err(_) => rustix::fs::syncfs(self.open_file("", false)?)?,
            }
        }
        // The folder's own name may be new too.
        let above = self.path.ancestors().skip(1).filter(|_| dirty.contains(""));
        above.filter_map(|path| File::open(path).ok()).try_for_each(sync_one)
    }
}

impl Disk for Folder {
    fn stat(&mut self, path: &str) -> Result<Option<Stat>> {
        let found =
            if_present(self.parents.of(path).and_then(|(dir, name)| dir.symlink_metadata(name)));
        let Some(found) = found.map_err(cant("look at", path))? else { return Ok(None) };
        let mode = found.mode() as u16 & 0o777;
        Ok(Some(if found.is_dir() {
            Stat::Folder(mode)
        } else if found.is_file() {
            let marks = [found.ino(), found.len(), found.ctime() as u64, found.ctime_nsec() as u64];
            let written = [found.len(), found.mtime() as u64, found.mtime_nsec() as u64];
            Stat::File(FileStat {
                mode,
                size: found.len(),
                allocated: found.blocks() * 512,
                is_shared: found.nlink() > 1 || !self.may_write(path, &found),
                stamp: XxHash3_64::oneshot(marks.map(u64::to_le_bytes).as_flattened()),
                written: XxHash3_64::oneshot(written.map(u64::to_le_bytes).as_flattened()),
                marks: Marks {
                    inode: found.ino(),
                    modified: nanoseconds(found.mtime(), found.mtime_nsec()),
                    changed: nanoseconds(found.ctime(), found.ctime_nsec()),
                },
            })
        } else if found.is_symlink() {
            let target = self.parents.top().read_link_contents(path).map_err(cant("read", path))?;
            target.to_str().map_or(Stat::Special, |target| Stat::Link(target.into()))
        } else {
            Stat::Special
        }))
    }

    fn is_barred(&mut self, path: &str) -> bool {
        let found = self.parents.of(path).and_then(|(dir, name)| dir.symlink_metadata(name));
        found.is_ok_and(|found| found.is_dir() && !self.may_write(path, &found))
    }

    fn shares_blocks(&mut self, path: &str) -> bool {
        *self.can_share.get_or_insert_with(|| extents::can_be_shared(self.parents.top()))
            && self.open_file(path, false).is_ok_and(|file| extents::are_shared(&file))
    }

    fn list(&mut self, path: &str) -> Result<Vec<String>> {
        let names = |entries: cap_std::fs::ReadDir| {
            entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
        };
        let names = if_present(self.parents.top().read_dir(or_top(path)).and_then(names));
        Ok(names.map_err(cant("list", or_top(path)))?.unwrap_or_default())
    }

    fn read(&mut self, path: &str, offset: u64, buffer: &mut [u8]) -> Result<()> {
        let read = self.file(path, false).and_then(|file| file.read_exact_at(buffer, offset));
        // The cache reads in large parts, so it also fails beside a bad sector.
        let read = read.or_else(|error| match Errno::from_io_error(&error) {
            Some(Errno::IO) => {
                let (dir, name) = self.parents.of(path)?;
                Proof::begin(dir, name, self.synced)?.read_exact_at(buffer, offset)
            }
            _ => Err(error),
        });
        read.map_err(cant("read", path))
    }

    fn will_read(&mut self, path: &str, range: Range<u64>) {
        if let Ok(file) = self.file(path, false) {
            for start in range.clone().step_by(ADVISED_AT_ONCE as usize) {
                let length = NonZeroU64::new(ADVISED_AT_ONCE.min(range.end - start));
                let _it_is_only_advice = rustix::fs::fadvise(file, start, length, Advice::WillNeed);
            }
        }
    }

    fn is_cached(&mut self, path: &str, length: u64) -> bool {
        self.is_local
            && self.file(path, false).is_ok_and(|file| page_cache::holds_most(file, length))
    }

    fn prove(&mut self, path: &str) -> Result<Option<Proven>> {
        self.proofs += 1;
        if self.proofs == SYNCED_SINGLY && self.synced.is_none() {
            self.sync_whole().map_err(cant("sync", self.path.display()))?;
        }
        self.adopt(parent(path));
        let proof = self.parents.of(path).and_then(|(dir, it)| Proof::begin(dir, it, self.synced));
        match if_present(proof) {
            Ok(Some(mut proof)) => Ok(Some(Box::new(move |offset, buffer| {
                proof.read_exact_at(buffer, offset).is_ok()
            }))),
            Err(cause) if cause.kind() != ErrorKind::PermissionDenied => {
                Err(cant("check", path)(cause))
            }
            _ => Ok(None),
        }
    }

    fn hash_files(&mut self, files: Vec<ToHash>) -> Result<Hashing> {
        let bytes: u64 = files.iter().map(|file| file.size).sum();
        let is_worth_it = files.len() > SYNCED_SINGLY || bytes > QUEUED_BYTES;
        let Some(Ok(queue)) = (is_worth_it && self.is_local).then(ReadQueue::new) else {
            return Ok(Box::new(std::iter::empty()));
        };
        for file in &files {
            self.note_change(&file.path);
        }
        self.sync_dirty().map_err(cant("sync", self.path.display()))?;
        Ok(Box::new(Reading::new(Parents::beneath(self.parents.top().clone()), queue, files)))
    }

    fn adopt(&mut self, path: &str) {
        if self.dirty.len() <= SYNCED_SINGLY || !self.is_local {
            self.dirty.insert(path.into());
        }
    }

    fn write_past_cache(&mut self, path: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        if !self.is_local {
            return self.change(path, Change::Write(offset, bytes));
        }
        self.note_change(path);
        let written =
            self.file(path, true).and_then(|it| writing::write_directly(it, offset, bytes));
        written.map_err(cant("write", path))
    }

    fn change(&mut self, path: &str, change: Change) -> Result<()> {
        self.perform(path, change, &mut || true)
    }

    fn move_to(&mut self, path: &str, to: &str, go_on: GoOn) -> Result<()> {
        self.perform(path, Change::MoveTo(to), go_on)
    }

    fn sync(&mut self) -> Result<()> {
        // So that what is read back after a commit is what the paths lead to then.
        self.parents.forget();
        self.sync_dirty().map_err(cant("sync", self.path.display()))?;
        // Each step of an update ends here, and so does the whole.
        self.check_in_place().map_err(cant("update", self.given.display()))
    }

    fn room(&mut self) -> Result<Room> {
        let probe = || {
            let file = tempfile::tempfile_in(self.path.join(WORK))?;
            let tidecast_console::Room { free, can_punch } = tidecast_console::Room::of(&file)?;
            // NFS gives the length of a request for that of a block, so a real folder bounds it.
            let disk = rustix::fs::fstatvfs(&file)?;
            let cluster = disk.f_frsize.min(self.parents.top().metadata(WORK)?.blocks() * 512);
            let entries = Some(disk.f_favail).filter(|free| *free < disk.f_files);
            let known = self.moves_by_copy;
            let moves_by_copy = known.map_or_else(|| moves::take_copies(self.parents.top()), Ok)?;
            io::Result::Ok(Room {
                free,
                cluster,
                entries,
                can_punch,
                moves_by_copy,
                can_name_files: !moves_by_copy || copies::can_be_leased(file),
                takes_any_name: self.is_local,
            })
        };
        let room = probe().map_err(cant("find the free space of", self.path.display()))?;
        self.moves_by_copy = Some(room.moves_by_copy);
        Ok(room)
    }

    fn is_known_to_punch(&self) -> bool {
        self.is_local
    }

    fn user_of(&mut self, files: &[&str]) -> Option<User> {
        self.open.clear();
        users::of_any(&self.path.clone(), files, |path| self.open_file(path, false).ok())
    }

    fn set_label(&mut self, label: &[u8]) {
        self.open_file("", false).iter().for_each(|folder| records::set_label(folder, label));
    }

    fn traces(&mut self) -> Result<Traces> {
        Ok(records::traces(&self.path))
    }

    fn record(&mut self) -> Result<Vec<u8>> {
        let record = records::read(|| self.parents.top().read(RECORD));
        Ok(record.map_err(cant("read", RECORD))?.unwrap_or_default())
    }

    fn set_record(&mut self, record: &[u8]) -> Result<()> {
        records::replace(self.parents.top(), record).map_err(cant("write", RECORD))?;
        self.check_in_place().map_err(cant("update", self.given.display()))?;
        records::remove_outer(&self.path);
        Ok(())
    }
}

/// The absolute path, resolved as far as its last `..`, since an update may remove the folder before that.
fn without_way_back(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    let Some(back) = path.ancestors().find(|it| it.ends_with("..")) else { return Ok(path) };
    Ok(back.canonicalize()?.join(path.strip_prefix(back).expect("it is an ancestor")))
}

fn nanoseconds(seconds: i64, rest: i64) -> i64 {
    seconds.saturating_mul(1_000_000_000).saturating_add(rest)
}

fn sync_one(file: File) -> io::Result<()> {
    // A read-only image has nothing to sync, and says so.
    file.sync_all()
        .or_else(|it| if it.kind() == ErrorKind::InvalidInput { Ok(()) } else { Err(it) })
}

fn or_top(path: &str) -> &str {
    if path.is_empty() { "." } else { path }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_unlocked_though_a_copy_of_its_lock_stays_open() {
        let place = tempfile::tempdir().unwrap();
        let folder = Folder::lock(place.path()).unwrap();
        let _copy = folder._lock.as_ref().unwrap().0.try_clone().unwrap();
        assert!(matches!(Folder::lock(place.path()), Err(Error::Busy)));
        drop(folder);
        assert!(Folder::lock(place.path()).is_ok());
    }
}
