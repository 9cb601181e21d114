//! Where a folder's record is kept, and what is left to go by once the folder has moved without it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use rustix::io::Errno;

use super::operations::Traces;

const EXTENSION: &str = "tidecast";
/// An extended attribute of the folder, which a move keeps.
const LABEL: &str = "user.tidecast.build";
const MAX_LABEL_BYTES: usize = 1024;
/// How many of the records beside a folder are read.
const MAX_NEIGHBOURS: usize = 16;

/// The record stays outside, so that the folder is exactly what the studio published.
pub fn beside(folder: &Path) -> PathBuf {
    folder.with_added_extension(EXTENSION)
}

/// A record that the disk has lost has no bytes, and is done without like one whose bytes are wrong.
pub fn read(read: impl Fn() -> io::Result<Vec<u8>>) -> io::Result<Option<Vec<u8>>> {
    match if_present(read().or_else(|_| read())) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => Ok(Some(Vec::new())),
        outcome => outcome,
    }
}

pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    if_present(fs::remove_file(&draft))?;
    let mut file = File::create_new(&draft)?;
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| _ = fs::remove_file(&draft))?;
    File::open(path.parent().unwrap_or(path))?.sync_all()
}

pub fn set_label(folder: &File, new: &[u8]) {
    if label(folder) != new {
        let _some_disks_have_none = fsetxattr(folder, LABEL, new, XattrFlags::empty());
    }
}

pub fn traces(folder: &Path) -> Traces {
    let owner = folder.metadata().map(|found| found.uid()).ok();
    let neighbours = folder.parent().and_then(|above| fs::read_dir(above).ok());
    let mut records = Vec::from_iter(neighbours.into_iter().flatten().flatten().filter_map(|it| {
        let found = (it.path().extension()? == EXTENSION).then(|| it.metadata().ok())??;
        (found.is_file() && Some(found.uid()) == owner).then(|| it.path())
    }));
    // Those whose own folder has gone are the likeliest.
    records.sort_by_cached_key(|path| (path.with_extension("").exists(), path.clone()));
    let records = records.into_iter().take(MAX_NEIGHBOURS).filter_map(|path| fs::read(path).ok());
    let label = File::open(folder).map(|it| label(&it)).unwrap_or_default();
    Traces { label, records: Box::new(records) }
}

fn label(folder: &File) -> Vec<u8> {
    let mut label = vec![0; MAX_LABEL_BYTES];
    let length = fgetxattr(folder, LABEL, &mut label[..]).unwrap_or(0);
    label.truncate(length);
    label
}

pub fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
