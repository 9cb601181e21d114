//! Where a folder's record is kept, and what is left to go by without it.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use cap_std::fs::{Dir, OpenOptions};
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use rustix::io::Errno;
use rustix::process::geteuid;

use super::operations::Traces;
use crate::manifest::{MAX_MANIFEST_BYTES, WORK};

/// It is inside the folder, so that it is copied, moved and deleted with its game. Versions up to 0.6 look here first.
pub const RECORD: &str = ".tidecast/installed";
const DRAFT: &str = ".tidecast/installed.new";
/// How a record or a journal starts.
pub const RECORD_MAGIC: &[u8] = b"tidecast install 1\n";
/// The bits of a folder's mode that let others change it, say how, and give new files its group.
const SHARING: u32 = 0o3022;

/// An extended attribute of the folder.
const LABEL: &str = "user.tidecast.build";
const MAX_LABEL_BYTES: usize = 1024;

/// A record that the disk has lost has no bytes, and is done without like one whose bytes are wrong.
pub fn read(read: impl Fn() -> io::Result<Vec<u8>>) -> io::Result<Option<Vec<u8>>> {
    match if_present(read().or_else(|_| read())) {
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => Ok(Some(Vec::new())),
        outcome => outcome,
    }
}

pub fn replace(top: &Dir, bytes: &[u8]) -> io::Result<()> {
    let (folder, work) = (top.open(".")?.into_std(), top.open(WORK)?.into_std());
    let _only_its_owner_or_root_may = share_like(&folder, &work);
    if_present(top.remove_file(DRAFT))?;
    let mut file =
        top.open_with(DRAFT, OpenOptions::new().write(true).create_new(true))?.into_std();
    let _some_disks_have_no_modes = file.set_permissions(fs::Permissions::from_mode(0o644));
    let written = file.write_all(bytes).and_then(|()| file.sync_all());
    written
        .and_then(|()| top.rename(DRAFT, top, RECORD))
        .inspect_err(|_| _ = top.remove_file(DRAFT))?;
    work.sync_all()?;
    folder.sync_all()
}

/// The work folder stays, so whoever may update the game must be able to use it after another user's update.
fn share_like(folder: &File, work: &File) -> io::Result<()> {
    let (like, mode) = (folder.metadata()?, work.metadata()?.mode());
    work.set_permissions(fs::Permissions::from_mode(mode | like.mode() & SHARING))?;
    fchown(work, None, Some(like.gid()))?;
    fchown(work, Some(like.uid()), None)
}

pub fn traces(folder: &Path) -> Traces {
    let record = outer(folder).or_else(|_| outer(folder));
    let label = File::open(folder).map(|it| label(&it)).unwrap_or_default();
    Traces { record: record.unwrap_or_default(), label }
}

/// The record that a version before 0.7 left beside the folder. A record says which files an update may delete, and
/// anyone may be able to make a file there. So it counts only if it is the folder's owner's, this user's or root's.
fn outer(folder: &Path) -> io::Result<Vec<u8>> {
    let flags = libc::O_NOFOLLOW | libc::O_NONBLOCK;
    let mut file = File::options().read(true).custom_flags(flags).open(beside(folder))?;
    let (found, mut bytes) = (file.metadata()?, Vec::new());
    let is_trusted = [folder.metadata()?.uid(), geteuid().as_raw(), 0].contains(&found.uid());
    if is_trusted && found.is_file() && found.len() <= MAX_MANIFEST_BYTES as u64 {
        file.read_to_end(&mut bytes)?;
    }
    Ok(bytes)
}

/// It would be believed again if the inner one were deleted.
pub fn remove_outer(folder: &Path) {
    if outer(folder).is_ok_and(|record| record.starts_with(RECORD_MAGIC)) {
        let _its_folder_may_be_anothers = fs::remove_file(beside(folder));
    }
}

pub fn set_label(folder: &File, new: &[u8]) {
    if label(folder) != new {
        let _some_disks_have_none = fsetxattr(folder, LABEL, new, XattrFlags::empty());
    }
}

fn label(folder: &File) -> Vec<u8> {
    let mut label = vec![0; MAX_LABEL_BYTES];
    let length = fgetxattr(folder, LABEL, &mut label[..]).unwrap_or(0);
    label.truncate(length);
    label
}

fn beside(folder: &Path) -> PathBuf {
    folder.with_added_extension("tidecast")
}

pub fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(None)
        }
        outcome => outcome.map(Some),
    }
}
