//! Scratch space for a sink that has none of its own.
//!
//! It is a file named after the object, in a folder that only this user can read, so that a download
//! resumes from it. `/var/tmp` is the default, since `/tmp` is often held in memory.
//!
//! Another object's rows go early only if no download is using them, the sink has shown that it lacks
//! room on this disk, by filling it or by failing, and the title can fit without them.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, SystemTime};

use rustix::fs::fstatvfs;
use rustix::process::geteuid;

use super::ScratchFile;
use super::rows::named_in;
use crate::work_file::{WorkFile, is_in_use, naming};
use crate::{Layout, ObjectId, room};

/// The rows of a download that has not been resumed for this long are deleted.
const ABANDONED: Duration = Duration::from_secs(7 * 24 * 3600);
/// The sticky bit marks rows that a failed run has spared since their last use, as it needs no room.
const SPARED: u32 = 0o1000;
/// A download waits 5 s in all for its rows, since the process that holds them may be frozen.
const LOCK_TRIES: u32 = 1000;
const LOCK_PAUSE: Duration = Duration::from_millis(5);

/// Opens the object's file.
pub fn open_temporary(layout: &Layout) -> io::Result<ScratchFile> {
    make_private(&folder())?;
    abandoned().for_each(|unused| unused.remove());
    let file = lock_own(&folder().join(layout.object().to_string()))?;
    let _leaves_them_marked = file.file().set_permissions(Permissions::from_mode(0o600));
    ScratchFile::in_file(file, layout)?.among_others()
}

fn abandoned() -> impl Iterator<Item = WorkFile> {
    let is_old = |file: &Stored| file.changed.elapsed().is_ok_and(|age| age > ABANDONED);
    stored_in(&folder()).into_iter().filter(is_old).flat_map(|it| WorkFile::hold_unused(it.path))
}

/// Waits for any other object's download that is deciding whether to delete these rows.
fn lock_own(path: &Path) -> io::Result<WorkFile> {
    for _ in 0..LOCK_TRIES {
        match WorkFile::lock(path.to_owned()) {
            Ok(deleted) if !deleted.is_at(path) => {}
            Err(error) if error.kind() == ErrorKind::ResourceBusy && is_in_use(path) => break,
            Err(error) if error.kind() == ErrorKind::ResourceBusy => thread::sleep(LOCK_PAUSE),
            outcome => return outcome,
        }
    }
    // Another download of the same object has it, so this one's rows get no lasting name.
    let name = format!("{:016x}", rand::random::<u64>());
    WorkFile::lock(path.with_file_name(name)).inspect(WorkFile::remove)
}

/// Deletes what a crash has left of an object that is now stored.
pub fn remove_temporary(layout: &Layout) {
    ScratchFile::remove_leftover(folder().join(layout.object().to_string()), layout.object());
}

/// What a sink may lack of the room on the folder's disk. That is only a guess until the sink has failed,
/// since it may have reserved room in an earlier run, or use another disk.
#[derive(Clone, Copy)]
pub struct Shortfall {
    pub object: ObjectId,
    pub bytes: u64,
}

impl Shortfall {
    /// Deletes other objects' unused rows if that makes up for it, and returns whether any went.
    pub fn make_up(self) -> bool {
        let (own, others): (Vec<_>, _) =
            stored_in(&folder()).into_iter().partition(|it| self.owns(it));
        // Its own make way as its blocks come.
        Self::clear(others, self.bytes.saturating_sub(own.iter().map(|it| it.bytes).sum()))
    }

    /// The same for a sink that could not open, so that its own rows may have to go too.
    pub fn make_up_to_open(self, is_exact: bool) -> bool {
        let mut files = stored_in(&folder());
        files.sort_by_key(|file| self.owns(file));
        self.bytes > 0
            && (Self::clear(files, self.bytes)
                || (!is_exact && self.clear_replaced_version())
                || open_folder().is_some_and(|disk| remove_all(abandoned().collect(), &disk))
                || (!is_exact && self.clear_if_spared_before()))
    }

    /// The sink may lack less than it seems to, by using the file of a paused version. That is a guess,
    /// so it costs only that version's rows, and only if they are just what would be in the way.
    fn clear_replaced_version(self) -> bool {
        let mut files = stored_in(&folder());
        let lacking = |it: &Stored| self.bytes.checked_sub(it.object_length()?);
        files.retain(|it| lacking(it).is_some_and(|bytes| (1..=it.bytes).contains(&bytes)));
        Self::clear(files, 1)
    }

    /// The sink may also have room of its own, as for an installed version, which is taken to be as much
    /// as the longest paused title. That guess is often wrong, so it waits for a second run to fail.
    fn clear_if_spared_before(self) -> bool {
        let mut files = stored_in(&folder());
        files.sort_by_key(|file| self.owns(file));
        let reserved = files.iter().filter_map(Stored::object_length).max().unwrap_or(0);
        files.retain(|file| !file.spare_once());
        Self::clear(files, self.bytes.saturating_sub(reserved).max(1))
    }

    fn owns(self, file: &Stored) -> bool {
        file.path.ends_with(self.object.to_string())
    }

    fn clear(files: Vec<Stored>, bytes: u64) -> bool {
        open_folder().is_some_and(|disk| remove_all(unused_among(files, bytes), &disk))
    }
}

/// The room that is left on the folder's disk. No rows can be in the way if there is no folder, or if
/// the blocks are known to go to another `disk`.
pub fn temporary_room(disk: Option<&File>) -> u64 {
    let device = |file: &File| file.metadata().ok().map(|found| found.dev());
    // An overlay or a subvolume has a device number of its own, and its disk's figures.
    let figures = |file: &File| fstatvfs(file).map(|it| (it.f_blocks, it.f_bfree, it.f_ffree));
    let is_same = |one, other| device(one) == device(other) || figures(one) == figures(other);
    let folder = open_folder();
    let folder = folder.as_ref().filter(|it| disk.is_none_or(|disk| is_same(disk, it)));
    folder.and_then(|it| room::free_bytes(it).ok()).unwrap_or(u64::MAX)
}

fn open_folder() -> Option<File> {
    has_temporary().then(|| make_private(&folder()).and_then(|()| File::open(folder())))?.ok()
}

/// Returns whether any went, once `disk` has their room back.
pub(super) fn remove_all(files: Vec<WorkFile>, disk: &File) -> bool {
    let gone = files.into_iter().inspect(WorkFile::remove).filter(|it| !it.is_at(it.path()));
    // A child that any thread is starting would keep their room until it has `exec`ed.
    let has_any = gone.inspect(|it| _ = it.file().set_len(0)).count() > 0;
    if has_any {
        room::settle(disk);
    }
    has_any
}

/// Other objects' unused rows that take `bytes` between them, or none if all of them take less.
pub(super) fn unused_beside(own: &WorkFile, bytes: u64) -> Vec<WorkFile> {
    let mut files = own.path().parent().filter(|_| bytes > 0).map(stored_in).unwrap_or_default();
    files.retain(|file| !own.is_at(&file.path));
    unused_among(files, bytes)
}

/// Whether any download has kept rows here.
pub fn has_temporary() -> bool {
    folder().exists()
}

fn folder() -> PathBuf {
    let parent = std::env::var_os("TMPDIR").unwrap_or_else(|| "/var/tmp".into());
    Path::new(&parent).join(format!("tidecast-{}", geteuid().as_raw()))
}

fn make_private(folder: &Path) -> io::Result<()> {
    let made = DirBuilder::new().recursive(true).mode(0o700).create(folder);
    let found = made.and(folder.symlink_metadata()).map_err(naming("can't make", folder))?;
    if found.is_dir() && found.uid() == geteuid().as_raw() && found.mode() & 0o077 == 0 {
        return Ok(());
    }
    let why = format!("{} is not this user's private folder", folder.display());
    Err(io::Error::new(ErrorKind::PermissionDenied, why))
}

/// A file of rows, and the room that it takes.
struct Stored {
    path: PathBuf,
    bytes: u64,
    changed: SystemTime,
}

impl Stored {
    fn object_length(&self) -> Option<u64> {
        Some(named_in(&File::open(&self.path).ok()?)?.1)
    }

    /// Marks it, and returns whether that is new.
    fn spare_once(&self) -> bool {
        let is_marked = || self.path.metadata().is_ok_and(|found| found.mode() & SPARED != 0);
        let mark = || fs::set_permissions(&self.path, Permissions::from_mode(0o600 | SPARED));
        !is_marked() && self.path.is_file() && mark().is_ok() && is_marked()
    }
}

/// The oldest comes first.
fn stored_in(folder: &Path) -> Vec<Stored> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut files = Vec::from_iter(entries.filter_map(|entry| {
        let found = entry.metadata().ok()?;
        Some(Stored {
            path: entry.path(),
            bytes: found.blocks() * 512,
            changed: found.modified().ok()?,
        })
    }));
    files.sort_by_key(|file| file.changed);
    files
}

/// Locks the first of `files` that no download is using, until they take `bytes`. With too few it gives none.
fn unused_among(files: Vec<Stored>, mut bytes: u64) -> Vec<WorkFile> {
    let mut unused = Vec::new();
    // A download that starts has to wait while its rows are locked.
    if files.iter().map(|file| file.bytes).sum::<u64>() >= bytes {
        for file in files {
            if bytes > 0
                && let Some(locked) = WorkFile::hold_unused(file.path)
            {
                unused.push(locked);
                bytes = bytes.saturating_sub(file.bytes);
            }
        }
    }
    if bytes == 0 { unused } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;
    use std::sync::Arc;

    use tidecast_testing::{system, with_private_mounts};
    use tidecast_wire::proof::{lone_block_hash, prove_all};

    use super::*;
    use crate::scratch::format::header;
    use crate::storage::{Settings, Storage};
    use crate::{BlockSet, Need, ProvenBlock, Scratch, Sink, SinkError};

    /// Takes all of a title's room as it opens, and keeps what it got if it fails.
    struct Reserving(File);

    impl Sink for Reserving {
        fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
            self.0.write_all_at(&vec![1; layout.length() as usize], 0)?;
            Ok(BlockSet::empty(layout.blocks()))
        }

        fn write(&mut self, _: u64, _: &ProvenBlock) -> Result<(), SinkError> {
            unreachable!("it is only opened")
        }

        fn finish(&mut self) -> Result<(), SinkError> {
            unreachable!("it is only opened")
        }
    }

    #[test]
    fn rows_go_for_a_sink_that_reserves_only_if_that_makes_it_fit() {
        let rows = folder().join("rows");
        let settings = Settings { uses_channels: false, threads: 1, old_versions: Vec::new() };
        make_private(&folder()).unwrap();
        for (mebibytes, opens, stays) in [(5, true, true), (11, false, true), (7, true, false)] {
            with_private_mounts(|| {
                mount_small_disk(&folder());
                fs::write(&rows, vec![1; 4 << 20]).unwrap();
                let layout = Layout::new(ObjectId([1; 32]), mebibytes << 20, 16).unwrap();
                let opened = Storage::open(
                    &mut Reserving(tempfile::tempfile_in(folder()).unwrap()),
                    layout,
                    &settings,
                    Arc::new(|| ()),
                );
                assert_eq!([opened.is_ok(), rows.exists()], [opens, stays], "{mebibytes} MiB");
            });
        }
    }

    /// Takes room only as its blocks come, and can read them back.
    struct Growing(Arc<File>);

    impl Sink for Growing {
        fn open(&mut self, layout: &Layout) -> Result<BlockSet, SinkError> {
            Ok(BlockSet::empty(layout.blocks()))
        }

        fn write(&mut self, offset: u64, block: &ProvenBlock) -> Result<(), SinkError> {
            Ok(self.0.write_all_at(block.data(), offset)?)
        }

        fn finish(&mut self) -> Result<(), SinkError> {
            Ok(())
        }

        fn block_reader(&self) -> Option<Arc<dyn crate::BlockReader>> {
            Some(self.0.clone())
        }
    }

    /// Stores 7 MiB by unicast, and makes up its shortfall if it fails, as a download does.
    fn store(file: File, uses_channels: bool) -> bool {
        let (bytes, mut sink) = (vec![1; 7 << 20], Growing(file.into()));
        let layout = Layout::new(lone_block_hash(&bytes), 7 << 20, 16).unwrap();
        let mut storage = open(&mut sink, layout, uses_channels).unwrap();
        let mut blocks = prove_all(&layout, &bytes).unwrap().into_iter();
        let stored = blocks.try_for_each(|block| storage.take(&mut sink, block));
        stored.inspect_err(|_| _ = storage.shortfall.make_up()).is_ok()
    }

    fn open(
        sink: &mut dyn Sink,
        layout: Layout,
        uses_channels: bool,
    ) -> Result<Storage, SinkError> {
        let settings = Settings { uses_channels, threads: 1, old_versions: Vec::new() };
        Storage::open(sink, layout, &settings, Arc::new(|| ()))
    }

    /// Runs `test` while the folder is a disk of 10 MiB, with so many MiB of the rows of an object of
    /// 4 MiB. Returns whether they stayed.
    fn rows_stay(mebibytes: u64, test: impl FnOnce(&dyn Fn() -> File) + Send) -> bool {
        let (rows, mut stayed) = (folder().join("rows"), false);
        make_private(&folder()).unwrap();
        with_private_mounts(|| {
            mount_small_disk(&folder());
            let mut bytes = header(&Layout::new(ObjectId([2; 32]), 4 << 20, 16).unwrap()).to_vec();
            bytes.resize((mebibytes as usize) << 20, 1);
            fs::write(&rows, bytes).unwrap();
            test(&|| tempfile::tempfile_in(folder()).unwrap());
            stayed = rows.exists();
        });
        stayed
    }

    #[test]
    fn rows_go_for_blocks_that_come_by_unicast_even_if_they_fill_the_disk() {
        for uses_channels in [true, false] {
            assert!(!rows_stay(4, |file| assert!(store(file(), uses_channels))));
        }
        assert!(!rows_stay(10, |file| assert!(store(file(), true) || store(file(), true))));
    }

    #[test]
    fn no_rows_go_for_a_title_on_another_disk() {
        assert!(rows_stay(10, |_| assert!(store(tempfile::tempfile().unwrap(), true))));
        let other = tempfile::tempdir().unwrap();
        assert!(rows_stay(8, |_| {
            mount_small_disk(other.path());
            fs::write(other.path().join("filler"), vec![1; 8 << 20]).unwrap();
            let mut sink = crate::FileSink::new(other.path().join("game")).unwrap();
            let layout = Layout::new(ObjectId([1; 32]), 5 << 20, 16).unwrap();
            assert!(open(&mut sink, layout, true).is_err());
        }));
    }

    #[test]
    fn an_overlay_is_on_the_disk_that_it_writes_to() {
        let (lower, root) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        rows_stay(4, |_| {
            let [disk, lower, at] =
                [&folder(), lower.path(), root.path()].map(|it| it.display().to_string());
            system(&format!("mkdir {disk}/upper {disk}/work"));
            system(&format!(
                "mount -t overlay -o lowerdir={lower},upperdir={disk}/upper,workdir={disk}/work none {at}"
            ));
            assert_eq!(temporary_room(Some(&File::open(at).unwrap())), temporary_room(None));
        });
    }

    #[test]
    fn rows_go_for_a_larger_version_in_the_paused_ones_file() {
        assert!(!rows_stay(3, |file| {
            let mut sink = Reserving(file());
            sink.0.write_all_at(&vec![1; 4 << 20], 0).unwrap();
            let layout = Layout::new(ObjectId([1; 32]), 9 << 20, 16).unwrap();
            assert!(open(&mut sink, layout, false).is_ok());
        }));
    }

    /// Adds 2 MiB of the rows of an object of 2 MiB.
    fn pause_another() -> PathBuf {
        let mut bytes = header(&Layout::new(ObjectId([3; 32]), 2 << 20, 16).unwrap());
        bytes.resize(2 << 20, 1);
        let path = folder().join("another");
        fs::write(&path, bytes).map(|()| path).unwrap()
    }

    /// Whether a title of this size opens in `file`, which has the room of `reserved` MiB already.
    fn reserves(file: File, reserved: usize, mebibytes: u64) -> bool {
        file.write_all_at(&vec![1; reserved << 20], 0).unwrap();
        let layout = Layout::new(ObjectId([1; 32]), mebibytes << 20, 16).unwrap();
        open(&mut Reserving(file), layout, false).is_ok()
    }

    #[test]
    fn no_rows_go_on_a_guess_that_would_cost_a_second_title_its_own() {
        assert!(rows_stay(3, |file| {
            let another = pause_another();
            assert!(!reserves(file(), 0, 13) && another.exists());
        }));
    }

    #[test]
    fn no_rows_go_on_a_guess_that_does_not_explain_the_failure() {
        assert!(rows_stay(1, |file| {
            // In the paused title's file, it would have fitted.
            fs::write(folder().join("paused"), vec![1; 4 << 20]).unwrap();
            let _in_use = WorkFile::lock(folder().join("paused")).unwrap();
            assert!(!reserves(file(), 0, 8));
        }));
    }

    #[test]
    fn rows_go_for_an_update_in_place_once_it_has_failed_twice() {
        assert!(!rows_stay(3, |file| {
            let (installed, other) = (file(), file());
            other.write_all_at(&vec![1; 4 << 20], 0).unwrap();
            let update = |()| reserves(installed.try_clone().unwrap(), 3, 4);
            assert_eq!([(); 2].map(update), [false, true]);
        }));
    }

    #[test]
    fn abandoned_rows_go_though_they_keep_the_sink_from_opening() {
        assert!(!rows_stay(2, |file| {
            let rows = folder().join("rows");
            File::open(rows).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            assert!(reserves(file(), 8, 9));
        }));
    }

    #[test]
    fn a_download_gets_its_rows_though_another_is_deciding_whether_to_delete_them() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("rows");
        for they_go in [false, true] {
            fs::write(&path, "rows").unwrap();
            let unused = unused_among(stored_in(folder.path()), 1);
            thread::scope(|scope| {
                let resumed = scope.spawn(|| lock_own(&path).unwrap());
                thread::sleep(Duration::from_millis(50));
                unused.into_iter().filter(|_| they_go).for_each(|it| it.remove());
                let rows = resumed.join().unwrap();
                assert_eq!([rows.is_at(&path), rows.is_empty()], [true, they_go]);
                assert!(!lock_own(&path).unwrap().is_at(&path));
            });
        }
    }

    fn mount_small_disk(folder: &Path) {
        system(&format!("mount -t tmpfs -o size=10m,mode=700 tmpfs {}", folder.display()));
    }

    /// Writes a title to a disk of 10 MiB that has 2 MiB of an older and of a newer object's rows.
    /// Returns whether it fitted, and which of those stayed.
    fn write_beside_rows(mebibytes: u64, is_reserved: bool, is_newer_in_use: bool) -> [bool; 3] {
        let (folder, mut outcome) = (tempfile::tempdir().unwrap(), [false; 3]);
        let [own, older, newer] = ["own", "older", "newer"].map(|name| folder.path().join(name));
        with_private_mounts(|| {
            mount_small_disk(folder.path());
            [&older, &newer].iter().for_each(|it| fs::write(it, vec![1; 2 << 20]).unwrap());
            File::open(&older).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
            let _lock = is_newer_in_use.then(|| WorkFile::lock(newer.clone()).unwrap());
            let layout = Layout::new(ObjectId([1; 32]), mebibytes << 20, 16).unwrap();
            let title = tempfile::tempfile_in(&folder).unwrap();
            if is_reserved {
                title.write_all_at(&vec![1; layout.length() as usize], 0).unwrap();
            }
            let own = ScratchFile::open(own, &layout).unwrap().among_others().unwrap();
            let fits = (0..layout.length()).step_by(1 << 16).all(|offset| {
                let need = Need { now: 1 << 16, in_all: layout.length() - offset, decoded: None };
                while own.make_way(&need).unwrap() {}
                title.write_all_at(&[2; 1 << 16], offset).is_ok()
            });
            outcome = [fits, older.exists(), newer.exists()];
        });
        outcome
    }

    #[test]
    fn another_objects_rows_go_only_if_that_makes_this_one_fit() {
        assert_eq!(write_beside_rows(5, false, false), [true, true, true]);
        assert_eq!(write_beside_rows(7, false, false), [true, false, true]);
        assert_eq!(write_beside_rows(9, false, false), [true, false, false]);
        assert_eq!(write_beside_rows(11, false, false), [false, true, true]);
    }

    #[test]
    fn room_that_an_earlier_run_reserved_is_not_asked_for_again() {
        assert_eq!(write_beside_rows(5, true, false), [true, true, true]);
    }

    #[test]
    fn rows_that_are_in_use_count_as_no_room() {
        assert_eq!(write_beside_rows(9, false, true), [false, true, true]);
    }
}
