//! All that an update asks of a file system, so that tests can give it one that loses power.

use std::collections::HashSet;
use std::ops::Range;

use crate::error::Result;
use crate::manifest::{Entry, Manifest, PieceHash, join, parent};

/// What a disk asks of addresses, offsets and lengths before it lets bytes pass its cache.
pub const PAGE: usize = 4096;

/// A folder. Paths start at its top, which is the empty path, and their last name is never followed.
pub trait Disk {
    /// What is at `path`, if anything.
    fn stat(&mut self, path: &str) -> Result<Option<Stat>>;
    /// Whether `path` is a folder in which only another user may write.
    fn is_barred(&mut self, path: &str) -> bool;
    /// Whether a copy or a snapshot holds any of a file's blocks, so that to free them gives no room.
    fn shares_blocks(&mut self, path: &str) -> bool;
    /// The names in a folder, or none if it is not there.
    fn list(&mut self, path: &str) -> Result<Vec<String>>;
    /// Fills all of `buffer`. If it fails, the bytes that it could not read are left as they were.
    fn read(&mut self, path: &str, offset: u64, buffer: &mut [u8]) -> Result<()>;
    /// Has the disk begin to read these bytes into its cache, and does not wait.
    fn will_read(&mut self, _path: &str, _range: Range<u64>) {}
    /// Whether most of a file of this length is in a cache that no other machine, and no other spelling, can bypass.
    fn is_cached(&mut self, _path: &str, _length: u64) -> bool {
        false
    }
    /// Syncs a file, and opens it to be read from the disk itself. It is `None` if it can't be opened.
    fn prove(&mut self, path: &str) -> Result<Option<Proven>>;
    /// Does as [`Self::prove`] for many files at once, and hashes their pieces, if the disk has a quicker way for that.
    /// It gives them in any order. A file that it leaves out must be proven by itself.
    fn hash_files(&mut self, _files: Vec<ToHash>) -> Result<Hashing> {
        Ok(Box::new(std::iter::empty()))
    }
    /// Has the next sync cover this file or folder, whoever changed it.
    fn adopt(&mut self, path: &str);
    /// A power cut may undo a change until [`Self::sync`] has returned.
    fn change(&mut self, path: &str, change: Change) -> Result<()>;
    /// [`Change::Write`] of bytes that will not be read soon, and that start on a page both in memory and in the file.
    /// It may wait for the disk, and so spare the processor a copy.
    fn write_past_cache(&mut self, path: &str, offset: u64, bytes: &[u8]) -> Result<()> {
        self.change(path, Change::Write(offset, bytes))
    }
    /// [`Change::MoveTo`]. A disk on which that takes long asks now and then whether to `go_on`, and fails if not.
    fn move_to(&mut self, path: &str, to: &str, _go_on: GoOn) -> Result<()> {
        self.change(path, Change::MoveTo(to))
    }
    /// Makes every change so far durable.
    fn sync(&mut self) -> Result<()>;
    /// The room for more.
    fn room(&mut self) -> Result<Room>;
    /// Whether files can have holes and be renamed in place, as far as it can tell with no trial.
    fn is_known_to_punch(&self) -> bool {
        false
    }
    /// A program that has one of these files open, by whatever name.
    fn user_of(&mut self, files: &[&str]) -> Option<User>;
    /// The record of what is installed, or no bytes.
    fn record(&mut self) -> Result<Vec<u8>>;
    /// Replaces the record at once, and durably, and removes any from beside the folder. The work folder must exist.
    fn set_record(&mut self, record: &[u8]) -> Result<()>;
    /// Attaches a few bytes to the folder itself, if the disk can.
    fn set_label(&mut self, label: &[u8]);
    /// What there is to go by if the folder has no record.
    fn traces(&mut self) -> Result<Traces>;
}

/// Hints of the build in a folder. Each has no bytes if it is absent.
#[derive(Clone, Default)]
pub struct Traces {
    /// The record that versions up to 0.6 kept beside the folder. It stayed there when the folder was moved or deleted.
    pub record: Vec<u8>,
    /// The folder's label, which outlasts a record that is damaged or deleted.
    pub label: Vec<u8>,
}

/// Says whether something that takes long should go on.
pub type GoOn<'a> = &'a mut dyn FnMut() -> bool;

/// Files that are being hashed, in short steps. The disk may be used between those.
pub type Hashing = Box<dyn Iterator<Item = Result<Hashed>>>;

/// One of those steps.
#[derive(Default)]
pub struct Hashed {
    /// How many bytes it has read.
    pub bytes: u64,
    /// The files that it has finished, by their places in the list, with the hashes of their pieces.
    pub files: Vec<(usize, Vec<PieceHash>)>,
}

/// A regular file.
pub struct ToHash {
    /// Its path.
    pub path: String,
    /// Its length.
    pub size: u64,
}

/// Fills a buffer from an offset in a file, and returns whether it could.
pub type Proven = Box<dyn FnMut(u64, &mut [u8]) -> bool>;

/// Something to do to a path.
#[derive(Clone, Debug)]
pub enum Change<'a> {
    /// Puts these bytes at this offset, in a new file if there is none.
    Write(u64, &'a [u8]),
    /// Sets the length, of a new file if there is none.
    Resize(u64),
    /// Gives back the room of these bytes, which become zeros.
    Punch(Range<u64>),
    /// Sets the permissions.
    SetMode(u16),
    /// Moves a file to this path, and fails if anything is there. One of the two must be in the work folder.
    MoveTo(&'a str),
    /// Moves a file to this path, in place of any other.
    Replace(&'a str),
    /// Makes a folder that only its owner can use.
    MakeFolder,
    /// Makes a symbolic link to this.
    Link(&'a str),
    /// Deletes what is not a folder.
    Remove,
    /// Deletes a folder if it is empty.
    RemoveIfEmpty,
}

/// What is at a path.
#[derive(Clone, Debug, PartialEq)]
pub enum Stat {
    /// A folder, with its mode.
    Folder(u16),
    /// A regular file.
    File(FileStat),
    /// A symbolic link, with its target.
    Link(String),
    /// A pipe, a socket or a device.
    Special,
}

/// A regular file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FileStat {
    /// Its permissions.
    pub mode: u16,
    /// Its length.
    pub size: u64,
    /// The room that it takes.
    pub allocated: u64,
    /// Whether it can only be replaced, as it has another name or only another user may write it.
    pub is_shared: bool,
    /// Changes whenever the file does.
    pub stamp: u64,
    /// Changes when it is written, but not when it is moved or gets another mode.
    pub written: u64,
    /// What a record notes of it, besides its size.
    pub marks: Marks,
}

/// A file's identity on its disk, and its times in nanoseconds since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, minicbor::Encode, minicbor::Decode)]
pub struct Marks {
    /// Its inode's number.
    #[n(0)]
    pub inode: u64,
    /// When it was last written, which any program may set.
    #[n(1)]
    pub modified: i64,
    /// When it or its attributes last changed.
    #[n(2)]
    pub changed: i64,
}

/// A disk's free space.
#[derive(Clone, Copy)]
pub struct Room {
    /// The bytes that this user may still take.
    pub free: u64,
    /// The room that a small folder takes, as does the least file. It is a whole cluster on exFAT.
    pub cluster: u64,
    /// How many more files, folders and links it can hold, or `None` if it does not count them.
    pub entries: Option<u64>,
    /// Whether files can have holes.
    pub can_punch: bool,
    /// Whether a file needs room for a copy while it leaves the work folder.
    pub moves_by_copy: bool,
    /// Whether a file can get its name with no risk to a save. A copy needs a lease for that.
    pub can_name_files: bool,
    /// Whether it is known to take any name that a build may have.
    pub takes_any_name: bool,
}

/// A program that has a file open.
pub struct User {
    /// The file.
    pub path: String,
    /// The name and number of the process.
    pub program: String,
    /// Whether it may write.
    pub is_writing: bool,
}

/// Fills `buffer` from a build's stream. It goes on past a file that it can't read, and then fails.
pub fn read_stream(
    disk: &mut dyn Disk,
    manifest: &Manifest,
    mut offset: u64,
    mut buffer: &mut [u8],
) -> Result<()> {
    let mut outcome = Ok(());
    while !buffer.is_empty() {
        let file = manifest.file_at(offset);
        let length = (file.start + file.kind.size() - offset).min(buffer.len() as u64);
        let part =
            buffer.split_off_mut(..length as usize).expect("it is no longer than the buffer");
        outcome = outcome.and(disk.read(file.path, offset - file.start, part));
        offset += length;
    }
    outcome
}

/// Looks up a manifest's entries, in its order, without looking through a link that has taken the
/// place of one of its folders.
#[derive(Default)]
pub struct Walk<'a> {
    absent_folders: HashSet<&'a str>,
}

impl<'a> Walk<'a> {
    pub fn stat(&mut self, disk: &mut dyn Disk, entry: Entry<'a>) -> Result<Option<Stat>> {
        let is_reachable = !self.absent_folders.contains(parent(entry.path));
        let found = if is_reachable { disk.stat(entry.path)? } else { None };
        if entry.kind.is_folder() && !matches!(found, Some(Stat::Folder(_))) {
            self.absent_folders.insert(entry.path);
        }
        Ok(found)
    }
}

/// Whether `path` leads to a folder through no link.
pub fn is_folder(disk: &mut dyn Disk, path: &str) -> Result<bool> {
    Ok(path.is_empty()
        || is_folder(disk, parent(path))? && matches!(disk.stat(path)?, Some(Stat::Folder(_))))
}

/// Deletes whatever is at `path`. It is only for an update's own files.
pub fn remove_all(disk: &mut dyn Disk, path: &str) -> Result<()> {
    match disk.stat(path)? {
        None => Ok(()),
        Some(Stat::Folder(_)) => {
            disk.list(path)?.iter().try_for_each(|name| remove_all(disk, &join(path, name)))?;
            disk.change(path, Change::RemoveIfEmpty)
        }
        Some(_) => disk.change(path, Change::Remove),
    }
}
