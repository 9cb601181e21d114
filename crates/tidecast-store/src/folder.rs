//! Where copies live: `v1/HASH-LENGTH-BLOCKLOG2/{data,proofs,precoded-1}`. A studio's has a hyphen and its ID after
//! the folder's name, and any has `.partial` there until every block is proven and synced.
//! Rows that were precoded in runs of N spans, where N is not 1, are in `precoded-1-runs-N`.

use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::fs::StatVfs;
use tidecast_wire::code::{Coding, ROW_BYTES};
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::studio::CopyId;

use crate::files::{BlockFiles, Files, proof_offset, prove, reserve, stored_bytes, uncache};
use crate::precoded_file::{NotPrecoded, PrecodedFile, precoded_len};
use crate::{Error, index};

/// The format's version is in the path, where a flipped bit in a file can't reach it.
const VERSION: &str = "v1";
const PARTIAL: &str = ".partial";
const DATA: &str = "data";
const PROOFS: &str = "proofs";
/// It has a version of its own. A copy that lacks it is whole, and gets it.
const PRECODED: &str = "precoded-1";
const RUNS: &str = "-runs-";
/// Room that objects leave for the fleet's log.
pub const KEEP_FREE: u64 = 32 << 20;
/// How much an import writes between nudges to the disk.
const IMPORT_WRITEBACK: u64 = 2 << 20;

/// Puts an object into a store's folder, precoded, with no fleet involved, and returns its
/// [stored](Layout::stored) layout. It is precoded [as a file](Layout::in_runs_of_a_file).
///
/// `read` fills a buffer from an offset, and is called from several threads, once for each block.
/// Blocks of zeros, and generations that have no others, are left as holes that take no room.
/// The folder is an edge's `shared_objects`; `block_log2` is what the plan for the title will have.
pub fn import(
    folder: &Path,
    length: u64,
    block_log2: u8,
    read: &(dyn Fn(u64, &mut [u8]) -> io::Result<()> + Sync),
) -> Result<Layout, Error> {
    let shape = index::shape(length, block_log2)?.in_runs_of_a_file();
    let folder = Folder::open(folder)?;
    let failed = Error::writing(&folder.path, stored_bytes(&shape));
    let scratch = tempfile::Builder::new().prefix("import").tempdir_in(&folder.path);
    let scratch = scratch.map_err(&failed)?;
    let files = open_files(scratch.path(), &shape, &[], true).map_err(&failed)?.source;
    let precoded = open_file(&scratch.path().join(precoded_name(&shape)), true).map_err(&failed)?;
    files.data.set_len(length).map_err(&failed)?;
    precoded.set_len(precoded_len(&shape)).map_err(&failed)?;
    let coding = Coding::new(&shape);
    let has_bytes = Vec::from_iter((0..coding.generations()).map(|_| AtomicBool::new(false)));
    let copy = |offset: u64, bytes: &mut [u8]| {
        read(offset, bytes)?;
        if bytes.chunks(ROW_BYTES).all(|row| *row == [0; ROW_BYTES][..row.len()]) {
            return Ok(());
        }
        has_bytes[coding.generation_of((offset >> block_log2) as u32) as usize]
            .store(true, Relaxed);
        files.data.write_all_at(bytes, offset)?;
        let end = offset + bytes.len() as u64;
        if end > 0 && end.is_multiple_of(IMPORT_WRITEBACK) {
            uncache(&files.data, end - IMPORT_WRITEBACK..end);
        }
        Ok(())
    };
    let object = index::build(&shape, &copy, &files.proofs).map_err(&failed)?;
    let layout = Layout::new(object, length, block_log2)?;
    let (files, precoded) =
        (BlockFiles { layout, ..files }, PrecodedFile::new(&layout.in_runs_of_a_file(), precoded));
    let read = |block, buffer| prove(&layout, block, || files.read_block(block, buffer));
    let precode = |generation| {
        if !has_bytes[generation as usize].load(Relaxed) {
            return precoded.precode_zeros(generation);
        }
        precoded.precode(generation, read).map_err(|error| match error {
            NotPrecoded::Source(error) => io::Error::other(error),
            NotPrecoded::Disk(cause) => cause,
        })
    };
    index::in_parallel(coding.generations(), precode).map_err(&failed)?;
    precoded
        .seal()
        .and_then(|()| folder.commit(scratch.path(), &files, &CopyId::common(layout)))
        .map_err(&failed)?;
    Ok(layout)
}

/// The file of a whole common copy's precoded rows for a title's layout, in the store whose folder is `root`.
pub fn precoded_path(root: &Path, layout: &Layout) -> PathBuf {
    let folder = Folder { path: root.join(VERSION), device: 0 };
    folder.whole(&CopyId::common(*layout)).join(precoded_name(layout))
}

/// A folder of copies. Several processes may use one at once.
#[derive(Debug)]
pub(crate) struct Folder {
    pub path: PathBuf,
    /// The file system that it was opened on.
    device: u64,
}

impl Folder {
    pub fn open(root: &Path) -> Result<Self, Error> {
        let path = root.join(VERSION);
        fs::create_dir_all(&path).map_err(Error::at(&path))?;
        // A synced object is only as durable as the folders that lead to it.
        for folder in root.ancestors().take(3).filter(|folder| folder.is_dir()) {
            sync_folder(folder).map_err(Error::at(folder))?;
        }
        let device = fs::metadata(&path).map_err(Error::at(&path))?.dev();
        Ok(Self { path, device })
    }

    /// Fails if the folder has gone with its file system. Its copies may then come back, unlike deleted ones.
    fn check_mounted(&self) -> io::Result<()> {
        let nearest = || self.path.ancestors().find_map(|folder| fs::metadata(folder).ok());
        if self.path.exists() || nearest().is_none_or(|found| found.dev() == self.device) {
            return Ok(());
        }
        Err(io::Error::other("its disk is not mounted: mount it again, or restart to use another"))
    }

    /// The copies found here, whole or partial.
    pub fn list(&self) -> Result<HashSet<CopyId>, Error> {
        let ids = fs::read_dir(&self.path).and_then(|entries| {
            entries.filter_map(|entry| entry.map(|e| parse_name(&e.path())).transpose()).collect()
        });
        ids.map_err(Error::at(&self.path))
    }

    /// The layouts for which a copy has precoded files, whatever is in those.
    pub fn precoded_layouts(&self, id: &CopyId) -> Vec<Layout> {
        let folders = [self.whole(id), self.partial(id)];
        let files = folders.iter().flat_map(fs::read_dir).flatten().flatten();
        let run_spans = |name: &str| match name.strip_prefix(PRECODED)? {
            "" => Some(1),
            suffix => suffix.strip_prefix(RUNS)?.parse().ok(),
        };
        let layout = |file: fs::DirEntry| {
            id.layout.with_run_spans(run_spans(file.file_name().to_str()?)?).ok()
        };
        Vec::from_iter(BTreeSet::from_iter(files.filter_map(layout)))
    }

    /// Opens a copy with its files for the `precoded` layouts, and says whether it is whole. A new
    /// one gets all its room at once, so a full disk shows before any byte is moved.
    pub fn open_copy(&self, id: &CopyId, precoded: &[Layout]) -> Result<(Files, bool), Error> {
        let (whole, partial) = (self.whole(id), self.partial(id));
        let layout = &id.layout;
        let open = || {
            self.check_mounted()?;
            if whole.try_exists()? {
                if has_full_length(&whole, layout)? {
                    return Ok((open_files(&whole, layout, precoded, true)?, true));
                }
                remove(&partial)?;
                fs::rename(&whole, &partial)?;
            }
            // One that was here before may have blocks that no other edge has.
            let is_new = !partial.try_exists()?;
            fs::create_dir_all(&partial)?;
            let files = allocate(&partial, layout, precoded).inspect_err(|_| {
                if is_new {
                    drop(remove(&partial));
                }
            })?;
            // Tells the other edges that share the folder that this partial copy is in use.
            files.source.data.lock_shared()?;
            Ok((files, false))
        };
        open().map_err(Error::writing(&self.path, stored_bytes(layout)))
    }

    /// Whether both files of a whole copy are here.
    pub fn has_whole(&self, id: &CopyId) -> io::Result<bool> {
        self.check_mounted()?;
        has_full_length(&self.whole(id), &id.layout)
    }

    /// Whether a whole copy's precoded file for a layout is here, and is not empty.
    pub fn has_precoded(&self, id: &CopyId, layout: &Layout) -> bool {
        fs::metadata(self.whole(id).join(precoded_name(layout))).is_ok_and(|found| found.len() > 0)
    }

    pub fn remove_precoded(&self, id: &CopyId, layout: &Layout) -> io::Result<()> {
        let remove = |folder: PathBuf| match fs::remove_file(folder.join(precoded_name(layout))) {
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        };
        remove(self.partial(id)).and_then(|()| remove(self.whole(id)))
    }

    /// Opens the files of a copy that has been open before.
    pub fn reopen(&self, id: &CopyId, precoded: &[Layout]) -> io::Result<Files> {
        self.check_mounted()?;
        let open = |folder: PathBuf| open_files(&folder, &id.layout, precoded, false);
        // A copy only ever moves from the first name to the second, so this order can't miss it.
        match open(self.partial(id)) {
            Ok(files) if !self.whole(id).is_dir() => {
                files.source.data.lock_shared().map(|()| files)
            }
            Err(cause) if cause.kind() != io::ErrorKind::NotFound => Err(cause),
            _ => open(self.whole(id)),
        }
    }

    /// Makes a partial copy, all of whose blocks are proven, whole and durable.
    pub fn complete(&self, files: &BlockFiles, id: &CopyId) -> io::Result<()> {
        let partial = self.partial(id);
        self.commit(&partial, files, id)?;
        remove(&partial)
    }

    fn commit(&self, from: &Path, files: &BlockFiles, id: &CopyId) -> io::Result<()> {
        files.sync()?;
        let whole = self.whole(id);
        match sync_folder(from).and_then(|()| fs::rename(from, &whole)) {
            // Unless another process that shares the folder got there first.
            Err(cause) if !whole.is_dir() => Err(cause),
            _ => sync_folder(&self.path),
        }
    }

    /// Removes a partial copy, unless another process is still filling it.
    pub fn remove_partial(&self, id: &CopyId) -> io::Result<()> {
        let partial = self.partial(id);
        let Ok(data) = File::open(partial.join(DATA)) else { return remove(&partial) };
        match data.try_lock() {
            Ok(()) => remove(&partial),
            Err(fs::TryLockError::WouldBlock) => Ok(()),
            Err(fs::TryLockError::Error(cause)) => Err(cause),
        }
    }

    pub fn remove_whole(&self, id: &CopyId) -> io::Result<()> {
        remove(&self.whole(id))
    }

    fn whole(&self, id: &CopyId) -> PathBuf {
        let CopyId { studio, layout } = id;
        let name = format!("{}-{}-{}", layout.object(), layout.length(), layout.block_log2());
        self.path.join(match studio {
            Some(studio) => format!("{name}-{studio}"),
            None => name,
        })
    }

    fn partial(&self, id: &CopyId) -> PathBuf {
        let mut path = self.whole(id).into_os_string();
        path.push(PARTIAL);
        path.into()
    }
}

fn parse_name(path: &Path) -> Option<CopyId> {
    let mut parts = path.file_stem()?.to_str()?.splitn(4, '-');
    let object = ObjectId(hex::FromHex::from_hex(parts.next()?).ok()?);
    let layout = Layout::new(object, parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    Some(CopyId { layout: layout.ok()?, studio: parts.next().map(str::parse).transpose().ok()? })
}

fn has_full_length(folder: &Path, layout: &Layout) -> io::Result<bool> {
    let reaches = |name, length| match fs::metadata(folder.join(name)) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(false),
        found => found.map(|found| found.len() >= length),
    };
    Ok(reaches(DATA, layout.length())? && reaches(PROOFS, proof_offset(layout, layout.blocks()))?)
}

/// Opens a copy's files, creating them and reserving their room if they are short.
fn allocate(folder: &Path, layout: &Layout, precoded: &[Layout]) -> io::Result<Files> {
    let files = open_files(folder, layout, precoded, true)?;
    reserve(&files.source.data, layout.length())?;
    reserve(&files.source.proofs, proof_offset(layout, layout.blocks()))?;
    files.precoded.iter().try_for_each(|file| file.reserve())?;
    Ok(files)
}

/// Precoded files are created even without `create`, since they can be made again from the others.
fn open_files(
    folder: &Path,
    layout: &Layout,
    precoded: &[Layout],
    create: bool,
) -> io::Result<Files> {
    let data = open_file(&folder.join(DATA), create)?;
    let proofs = open_file(&folder.join(PROOFS), create)?;
    let open_precoded = |layout| {
        let file = open_file(&folder.join(precoded_name(layout)), true)?;
        Ok(Arc::new(PrecodedFile::new(layout, file)))
    };
    let precoded = precoded.iter().map(open_precoded).collect::<io::Result<_>>()?;
    Ok(Files { source: BlockFiles { layout: *layout, data, proofs }, precoded })
}

fn open_file(path: &Path, create: bool) -> io::Result<File> {
    match File::options().read(true).write(true).create(create).truncate(false).open(path) {
        // A disk that has turned read-only can still serve what it has.
        Err(cause) if cause.kind() == io::ErrorKind::ReadOnlyFilesystem => {
            File::open(path).map_err(|_| cause)
        }
        opened => opened,
    }
}

fn precoded_name(layout: &Layout) -> String {
    match layout.has_long_runs() {
        true => format!("{PRECODED}{RUNS}{}", layout.run_spans()),
        false => PRECODED.into(),
    }
}

/// What a file system has left for a user who is not root.
pub fn free_bytes(disk: &StatVfs) -> u64 {
    disk.f_bavail.saturating_mul(disk.f_frsize)
}

fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed,
    }
}
