//! The objects on disk, within a limit.
//!
//! Each has a folder that is named after its hash, so no name from a request reaches the file
//! system. An object is charged the most that its download can take from the start, so a download
//! that begins has room.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use tidecast_console::{Layout, Room};

use crate::access::Access;
use crate::lock;
use crate::names::Names;
use crate::object::{FILE, Lease, Object};
use crate::problem::Problem;
use crate::status::Metrics;

/// Marks a folder as a store, from which the gateway may delete.
const LOCK_FILE: &str = "tidecast-gateway.lock";
/// What an object's folder and the ends of its files may take.
const OVERHEAD_BYTES: u64 = 16 << 10;
/// Channels need more room than the object ends up with. Others are removed for that only if it is at
/// most one part in this many of the store. Otherwise the object comes by unicast.
const SCRATCH_SHARE: u64 = 10;
/// Objects that are open. Each takes a file descriptor, and three threads while it downloads. It is
/// proven again if it is opened again.
const MAX_OPEN: usize = 256;
/// An object counts as in use this long after its last response. Its download rests by then, and is
/// ended after the second time.
const IN_USE: Duration = Duration::from_secs(3);
const IDLE_STOPS: Duration = Duration::from_secs(30);
/// While requests for this many objects wait for a first byte, review after review, those bytes have
/// the whole line. The share that channels leave would have most of them refused.
const CROWD: usize = 6;

/// A folder of objects.
pub struct Store {
    folder: PathBuf,
    limit: u64,
    entries: Mutex<Entries>,
    was_crowded: AtomicBool,
    lock_file: Mutex<File>,
}

/// By the name of the object's folder.
type Entries = HashMap<String, Entry>;

struct Entry {
    bytes: u64,
    used: SystemTime,
    open: Option<Arc<Object>>,
}

impl Store {
    /// Opens or makes a store, and removes objects until it takes at most `limit` bytes.
    pub fn open(folder: &Path, limit: u64) -> io::Result<Self> {
        let lock_file = claim(folder)?.into();
        let (entries, folder) = (read_entries(folder)?.into(), folder.to_owned());
        let store = Self { folder, limit, entries, was_crowded: false.into(), lock_file };
        store.make_room(&mut lock(&store.entries), 0).map_err(io::Error::other)?;
        Ok(store)
    }

    /// Starts a use of an object, and its download if need be. It may wait for the disk.
    pub(crate) fn lease(
        self: &Arc<Self>,
        (names, metrics): (&Arc<Names>, &Arc<Metrics>),
        access: &Access,
        layout: Layout,
    ) -> Result<Lease, Problem> {
        let (hash, mut entries) = (layout.object().to_string(), lock(&self.entries));
        let open = entries.get(&hash).and_then(|entry| entry.open.as_ref());
        if let Some(object) = open.filter(|object| !object.has_failed()) {
            return Ok(object.lease());
        }
        let room = self.room(&mut entries).map_err(unusable)?;
        let (folder, store) = (self.folder.join(&hash), Arc::downgrade(self));
        let is_whole = folder.join(FILE).metadata().is_ok_and(|it| it.len() == layout.length());
        let least = OVERHEAD_BYTES + if is_whole { layout.length() } else { Room::least(&layout) };
        if least > self.limit {
            return Err(Problem::TooLarge { needed: least, limit: self.limit });
        }
        let (most, earlier) = (room.most(&layout) + OVERHEAD_BYTES, entries.remove(&hash));
        if let Err(problem) = close_one(&mut entries)
            .and_then(|()| self.make_room(&mut entries, least))
            .and_then(|()| self.make_folder(&mut entries, &hash, least))
        {
            entries.extend(earlier.map(|entry| (hash, entry)));
            return Err(problem);
        }
        if !is_whole && most - least <= self.limit / SCRATCH_SHARE {
            let _or_by_unicast = self.make_room(&mut entries, most);
        }
        let multicast = charged(&entries) + most <= self.limit;
        let entry = Entry {
            bytes: if multicast { most } else { least },
            used: SystemTime::now(),
            open: None,
        };
        let entry = entries.entry(hash.clone()).or_insert(entry);
        let (names, its_access) = (names.clone(), access.clone());
        let download = move || names.download(&its_access, layout, multicast);
        let make_room = move |needed| {
            let store = store.upgrade().ok_or(Problem::Stopped)?;
            store.free_disk(&mut lock(&store.entries), &hash, needed)
        };
        let object =
            Object::start((access, layout), folder, (download, metrics.clone()), make_room);
        Ok(entry.open.insert(object.map_err(unusable)?).lease())
    }

    /// Makes the folder of an object that needs so many bytes. Even that takes a block of the disk.
    fn make_folder(&self, entries: &mut Entries, hash: &str, needed: u64) -> Result<(), Problem> {
        loop {
            match fs::create_dir_all(self.folder.join(hash)) {
                Err(error) if is_full(&error) => self.free_disk(entries, hash, needed)?,
                made => return made.map_err(unusable),
            }
        }
    }

    /// Measures the disk. A cleaner of caches may have deleted the store, which is then made again.
    fn room(&self, entries: &mut Entries) -> io::Result<Room> {
        let mut lock_file = lock(&self.lock_file);
        if !self.folder.join(LOCK_FILE).exists() {
            *lock_file = claim(&self.folder)?;
            entries.retain(|hash, entry| {
                let is_kept = entry.last_used().is_none() || self.folder.join(hash).exists();
                (!is_kept).then(|| entry.close()).is_none()
            });
        }
        Room::of(&lock_file)
    }

    /// Notes what is in use, and winds down the downloads that nobody reads.
    pub(crate) fn review(&self) {
        let mut entries = lock(&self.entries);
        let open = entries.values().flat_map(|entry| &entry.open);
        let is_crowded = open.filter(|object| object.demand().has_beginner()).count() >= CROWD;
        let was_crowded = self.was_crowded.swap(is_crowded, Relaxed);
        for (hash, entry) in &mut *entries {
            let Some(object) = &entry.open else { continue };
            object.demand().makes_way = is_crowded && was_crowded;
            object.steer();
            let idle = object.idle_since().map_or(Duration::ZERO, |since| since.elapsed());
            let is_deleted = object.is_finished() && !self.folder.join(hash).join(FILE).exists();
            // A long check is kept, or a client that seldom retries would never find it done.
            let may_stop = object.is_running() && !object.is_slow_to_open();
            if is_deleted && !idle.is_zero() {
                // It takes its room on the disk for as long as it is open.
                entry.close();
                entry.bytes = OVERHEAD_BYTES;
            } else if idle < IN_USE {
                entry.used = SystemTime::now();
                let folder = File::open(self.folder.join(hash));
                let _orders_evictions_only = folder.and_then(|it| it.set_modified(entry.used));
            } else if object.has_failed() || (may_stop && idle > IDLE_STOPS) {
                entry.close();
            }
        }
    }

    /// The bytes that its objects are charged, and its limit.
    pub(crate) fn usage(&self) -> (u64, u64) {
        (charged(&lock(&self.entries)), self.limit)
    }

    pub(crate) fn open_objects(&self) -> Vec<Arc<Object>> {
        lock(&self.entries).values().filter_map(|entry| entry.open.clone()).collect()
    }

    /// Removes nothing unless that makes enough room.
    fn make_room(&self, entries: &mut Entries, bytes: u64) -> Result<(), Problem> {
        let in_use = entries.values().filter(|it| it.last_used().is_none());
        if in_use.map(Entry::charge).sum::<u64>() + bytes > self.limit {
            return Err(Problem::NoRoom);
        }
        while charged(entries) + bytes > self.limit {
            self.evict(entries)?;
        }
        Ok(())
    }

    /// Removes an object from a full disk, unless removing all that are unread would be too little for
    /// the one with the hash `own`.
    fn free_disk(&self, entries: &mut Entries, own: &str, needed: u64) -> Result<(), Problem> {
        let free_bytes = self.room(entries).map_or(0, |room| room.free);
        let (mut unread_bytes, mut read_bytes) = (0, 0);
        for (hash, entry) in entries.iter().filter(|(hash, _)| *hash != own) {
            let sum = if entry.last_used().is_some() { &mut unread_bytes } else { &mut read_bytes };
            // A partial object frees less than it is charged.
            *sum += taken(&self.folder.join(hash));
        }
        let full = Problem::DiskFull { needed };
        match needed.saturating_sub(free_bytes.saturating_add(unread_bytes)) {
            0 => self.evict(entries).or(Err(full)),
            lacking if lacking <= read_bytes => Err(Problem::NoRoom),
            _ => Err(full),
        }
    }

    /// Removes the object that has gone unread for longest.
    fn evict(&self, entries: &mut Entries) -> Result<(), Problem> {
        let (hash, entry) = least_used(entries, |_| true).ok_or(Problem::NoRoom)?;
        entry.close();
        let folder = self.folder.join(&hash);
        // A download that is ending may add or rename a file meanwhile.
        match fs::remove_dir_all(&folder).or_else(|_| fs::remove_dir_all(&folder)) {
            Err(error) if error.kind() != ErrorKind::NotFound => {
                Err(Problem::BadStore(format!("can't remove {}: {error}", folder.display())))
            }
            _ => {
                tracing::info!(hash, bytes = entry.charge(), "evicted");
                entries.remove(&hash);
                Ok(())
            }
        }
    }
}

impl Entry {
    fn charge(&self) -> u64 {
        let whole = self.open.as_ref().filter(|object| object.is_finished());
        whole.map_or(self.bytes, |object| object.layout.length() + OVERHEAD_BYTES)
    }

    /// `None` while it is being read.
    fn last_used(&self) -> Option<SystemTime> {
        let Some(object) = &self.open else { return Some(self.used) };
        Some(SystemTime::now() - object.idle_since()?.elapsed())
    }

    fn close(&mut self) {
        (self.used, self.bytes) = (self.last_used().unwrap_or(self.used), self.charge());
        self.open.take().inspect(|object| object.fail(Problem::Stopped));
    }
}

pub(crate) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn unusable(error: io::Error) -> Problem {
    Problem::BadStore(error.to_string())
}

fn least_used(
    entries: &mut Entries,
    pick: impl Fn(&Entry) -> bool,
) -> Option<(String, &mut Entry)> {
    let idle = entries.iter_mut().filter(|(_, entry)| pick(entry) && entry.last_used().is_some());
    idle.min_by_key(|(_, entry)| entry.last_used()).map(|(hash, entry)| (hash.clone(), entry))
}

/// Closes an unread object, if no more may be open.
fn close_one(entries: &mut Entries) -> Result<(), Problem> {
    let is_open = |entry: &Entry| entry.open.is_some();
    if entries.values().filter(|entry| is_open(entry)).count() >= MAX_OPEN {
        least_used(entries, is_open).ok_or(Problem::TooManyTitles)?.1.close();
    }
    Ok(())
}

fn charged(entries: &Entries) -> u64 {
    entries.values().map(Entry::charge).sum()
}

/// Makes `folder` a store, unless it has anything but objects, and locks it.
fn claim(folder: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let lock_path = folder.join(LOCK_FILE);
    // A cleaner may have taken the lock file alone.
    let is_its_own =
        |file: &fs::DirEntry| Path::new(&file.file_name()).file_stem().is_some_and(|it| it == FILE);
    let is_foreign =
        |found: fs::DirEntry| !is_object(&found) || !files(&found.path()).all(|it| is_its_own(&it));
    if !lock_path.exists() && files(folder).any(is_foreign) {
        let why = "it is not empty, and is no gateway's store";
        return Err(io::Error::new(ErrorKind::DirectoryNotEmpty, why));
    }
    let lock_file = File::create(lock_path)?;
    lock_file.try_lock().map_err(|error| match error {
        TryLockError::Error(error) => error,
        TryLockError::WouldBlock => io::Error::other("another gateway is using it"),
    })?;
    Ok(lock_file)
}

pub(crate) fn files(folder: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten()
}

fn is_object(found: &fs::DirEntry) -> bool {
    let name = found.file_name();
    let is_hash = name.len() == 64 && name.as_encoded_bytes().iter().all(u8::is_ascii_hexdigit);
    is_hash && found.file_type().is_ok_and(|kind| kind.is_dir())
}

/// What an object's files take on the disk.
fn taken(folder: &Path) -> u64 {
    files(folder).flat_map(|file| file.metadata()).map(|file| 512 * file.blocks()).sum()
}

fn read_entries(folder: &Path) -> io::Result<Entries> {
    let mut entries = Entries::new();
    for found in fs::read_dir(folder)? {
        let found = found?;
        if is_object(&found) {
            // Rows take the room that is charged for the blocks that they will become.
            let files =
                files(&found.path()).filter(|file| file.file_name() != "object.partial-rows");
            let lengths: u64 = files.flat_map(|file| file.metadata()).map(|file| file.len()).sum();
            let bytes = taken(&found.path()).max(lengths + OVERHEAD_BYTES);
            let hash = found.file_name().to_string_lossy().into_owned();
            entries.insert(hash, Entry { bytes, used: found.metadata()?.modified()?, open: None });
        }
    }
    Ok(entries)
}
