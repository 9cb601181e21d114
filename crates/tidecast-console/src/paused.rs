//! Lists and discards what unfinished downloads have left, since no download deletes another's files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use crate::file_sink::destination::Destination;
use crate::file_sink::{PARTIAL, RECORD, ROWS, WAITING, recorded_in, waiting};
use crate::scratch::named_in;
use crate::scratch::temporary::scratch_folder;
use crate::work_file::{WorkFile, is_in_use, naming};
use crate::{Layout, ObjectId};

/// An unfinished download that is not running, and can be resumed.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Paused {
    /// The path that its [`FileSink`](crate::FileSink) was given, or else its scratch file.
    pub path: PathBuf,
    /// Its title's hash.
    pub hash: ObjectId,
    /// Its title's length.
    pub length: u64,
    /// The room that [`discard`] would free.
    pub disk_bytes: u64,
    /// When it last stored anything.
    pub changed: SystemTime,
}

/// The paused downloads that have files in `folder`, oldest first. Those of sinks with no scratch
/// space of their own are in [`scratch_folder`].
pub fn paused(folder: impl AsRef<Path>) -> io::Result<Vec<Paused>> {
    let (folder, mut paths) = (folder.as_ref(), BTreeSet::new());
    if folder == scratch_folder() && !folder.exists() {
        return Ok(Vec::new());
    }
    for entry in fs::read_dir(folder).map_err(naming("can't list", folder))? {
        let path = entry?.path();
        let is_a_sinks =
            path.extension().is_some_and(|it| it == RECORD || it == ROWS || it == WAITING);
        paths.insert(if is_a_sinks { path.with_extension("") } else { path });
    }
    let mut found = Vec::from_iter(paths.into_iter().filter_map(describe));
    found.sort_by_key(|paused| paused.changed);
    Ok(found)
}

/// Deletes the working files of the paused download with this [`Paused::path`]. A finished file that
/// it was to replace stays, and so do the blocks in a storage of your own.
///
/// It fails with [`ErrorKind::ResourceBusy`] while a download or a sink has those files open, and
/// with [`ErrorKind::NotFound`] if there are none.
pub fn discard(path: impl AsRef<Path>) -> io::Result<()> {
    let path = path.as_ref();
    let delete = || {
        let absent = || io::Error::new(ErrorKind::NotFound, "no paused download can be read there");
        let through_link = || identify(Destination::resolve(path).ok()?.path());
        let (_, files) = identify(path).or_else(through_link).ok_or_else(absent)?;
        let locked: io::Result<Vec<_>> = files.into_iter().map(WorkFile::lock_to_read).collect();
        locked?.into_iter().try_for_each(WorkFile::delete)
    };
    delete().map_err(naming("can't discard", path))
}

fn describe(path: PathBuf) -> Option<Paused> {
    let ((hash, length), files) = identify(&path)?;
    let found = Vec::from_iter(files.iter().flat_map(|file| file.metadata()));
    let disk_bytes = found.iter().map(|it| it.blocks() * 512).sum();
    let changed = found.iter().flat_map(|it| it.modified()).max()?;
    // To open a running download's partial file would make it read that back again.
    let is_running = files.iter().rev().any(|file| is_in_use(file));
    (!is_running).then_some(Paused { path, hash, length, disk_bytes, changed })
}

/// A download's hash and length, and its files. Only a header makes a file a download's, never its name.
fn identify(path: &Path) -> Option<((ObjectId, u64), Vec<PathBuf>)> {
    let is_file = |path: &Path| path.symlink_metadata().is_ok_and(|found| found.is_file());
    let open = |path: &Path| is_file(path).then(|| File::open(path).ok())?;
    let files = [PARTIAL, ROWS, RECORD].map(|extension| path.with_added_extension(extension));
    let [_, rows, record] = &files;
    let recorded = open(record).and_then(|it| recorded_in(&it));
    let title = |layout: Layout| (layout.object(), layout.length());
    let rows_of = |path: &Path| named_in(&open(path)?).map(|it| (it.object, it.length));
    let copy = recorded.map(title).or_else(|| rows_of(rows));
    let blocks = path.with_added_extension(WAITING);
    let in_place = open(&blocks).and_then(|it| waiting::named_in(&it)).map(title);
    let files = files.into_iter().filter(|it| copy.is_some() && is_file(it));
    match copy.or(in_place) {
        Some(title) => Some((title, files.chain(in_place.map(|_| blocks)).collect())),
        None => Some((rows_of(path)?, vec![path.to_owned()])),
    }
}
