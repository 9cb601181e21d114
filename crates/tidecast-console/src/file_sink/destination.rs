//! The path that the user named, and all that can be wrong with it.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{
    Access, AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxAttributes, StatxFlags, access, openat2,
    rmdir, statx,
};
use rustix::io::Errno;

use super::permissions::Permissions;
use crate::proof::{Proof, Stamp};
use crate::work_file::{WorkFile, naming, sync_folder_of};

/// An absolute path with no symbolic link in it, at which there is a regular file or nothing.
#[derive(Clone)]
pub struct Destination(PathBuf);

impl Destination {
    /// Follows symbolic links, so that the file they lead to is replaced and they stay.
    pub fn resolve(path: &Path) -> io::Result<Self> {
        // `Path` itself ignores a trailing slash or dot.
        let name = path.as_os_str().as_bytes().rsplit(|&byte| byte == b'/').next();
        if matches!(name, Some(b"" | b"." | b"..")) {
            return Err(unusable("it names a folder, and a file's name is needed"));
        }
        let resolved = if path.symlink_metadata().is_ok() {
            follow(path)?
        } else {
            let path = std::path::absolute(path)?;
            let (folder, name) = path.parent().zip(path.file_name()).expect("it ends in a name");
            folder.canonicalize().map_err(naming("can't use the folder", folder))?.join(name)
        };
        let destination = Self(resolved);
        destination.occupant()?;
        Ok(destination)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// A name for a working file, in the same folder.
    pub fn with_extension(&self, extension: &str) -> PathBuf {
        self.0.with_added_extension(extension)
    }

    /// The file that is there now, if it can be read.
    pub fn open(&self) -> Option<File> {
        self.occupant().ok()??;
        File::open(&self.0).ok()
    }

    /// Opens a working file. If another user left one that this user may not write or relabel, the
    /// download resumes from a copy, which takes its place.
    pub fn lock(&self, extension: &str) -> io::Result<WorkFile> {
        let path = self.with_extension(extension);
        let copy_of = |left: &WorkFile| {
            check_movable(&path)?;
            let copy = self.lock_at(path.with_added_extension("tidecast-copy"))?;
            self.prepare(&copy).and_then(|()| copy.supplant(left))
        };
        match self.lock_at(path.clone()) {
            Ok(left) if !left.is_empty() && self.prepare(&left).is_err() => {
                Ok(copy_of(&left).unwrap_or(left))
            }
            Err(denied) if denied.kind() == ErrorKind::PermissionDenied => {
                WorkFile::lock_to_read(path.clone()).and_then(|it| copy_of(&it)).or(Err(denied))
            }
            outcome => outcome,
        }
    }

    /// A new file is private until it has the old file's permissions, since whoever had opened it by
    /// then could go on reading.
    fn lock_at(&self, path: PathBuf) -> io::Result<WorkFile> {
        // Its owner and mode were chosen for another run.
        WorkFile::remove_if_empty(&path);
        let Ok(Some(old)) = self.occupant() else { return WorkFile::lock(path) };
        let file = WorkFile::lock_as(path, 0o600)?;
        if file.is_empty() {
            // In a sticky folder, that user could not otherwise delete what a kill leaves.
            let _only_root_can = fchown(file.file(), Some(old.uid()), None);
        }
        Ok(file)
    }

    /// Of the file that is there now.
    pub fn stamp(&self) -> Option<Stamp> {
        Stamp::at(CWD, &self.0).ok()?
    }

    /// Begins to prove the file that is there now, if it has this length and can be read.
    pub fn proof(&self, length: u64) -> Option<Proof> {
        self.stamp().filter(|found| found.length() == length)?;
        Proof::begin(CWD, &self.0, None).ok().filter(|it| it.stamp().length() == length)
    }

    /// Fails unless `partial` can take this name, and should. It gets the permissions of the file that
    /// it is to replace, so that it has no other readers meanwhile.
    pub fn prepare(&self, partial: &WorkFile) -> io::Result<()> {
        check_movable(partial.path()).map_err(naming("can't rename", partial.path()))?;
        let Some(old) = self.occupant()? else { return Ok(()) };
        if old.permissions().readonly() || access(&self.0, Access::WRITE_OK) == Err(Errno::ACCESS) {
            let why = format!("{} is read-only, and has other bytes", self.0.display());
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        check_movable(&self.0).map_err(naming("can't replace", &self.0))?;
        self.pass_permissions_to(partial)
    }

    pub fn pass_permissions_to(&self, file: &WorkFile) -> io::Result<()> {
        let Some(old) = self.occupant()? else { return Ok(()) };
        Permissions::of(&self.0, &old)?.give_to(file).map_err(naming("can't replace", &self.0))
    }

    /// Gives `partial` the permissions of the file that it replaces, and takes its mark away.
    pub fn make_final(&self, partial: &WorkFile) -> io::Result<()> {
        self.prepare(partial)?;
        super::ownership::unmark(partial.file());
        if let Some(old) = self.occupant()? {
            Permissions::of(&self.0, &old)?.finish(partial)?;
        }
        Ok(())
    }

    /// Gives `partial` this name durably. It must be final and synced.
    pub fn replace_with(&self, partial: &WorkFile) -> io::Result<()> {
        partial.check_in_place()?;
        fs::rename(partial.path(), &self.0).map_err(naming("can't replace", &self.0))?;
        if !partial.is_at(&self.0) {
            return Err(io::Error::other(format!("another program replaced {}", self.0.display())));
        }
        self.sync_folder()
    }

    pub fn sync_folder(&self) -> io::Result<()> {
        sync_folder_of(&self.0)
    }

    fn occupant(&self) -> io::Result<Option<Metadata>> {
        match self.0.symlink_metadata() {
            Ok(found) if found.is_file() => Ok(Some(found)),
            Ok(found) if found.is_dir() => {
                Err(unusable(format!("{} is a folder", self.0.display())))
            }
            Ok(_) => Err(unusable(format!("{} is not a regular file", self.0.display()))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(naming("can't use", &self.0)(error)),
        }
    }
}

/// Fails if a regular file can't be renamed or replaced.
fn check_movable(path: &Path) -> io::Result<()> {
    let found = statx(CWD, path, AtFlags::SYMLINK_NOFOLLOW, StatxFlags::empty());
    if found.is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)) {
        return Err(unusable("it is a mount point"));
    }
    // Linux makes all the checks of a rename before it finds that this is no folder.
    let why = match rmdir(path) {
        Err(Errno::PERM) => {
            "it or its folder is immutable or append-only, or it is another user's in a sticky folder"
        }
        Err(Errno::ACCESS) => "its folder is read-only",
        _ => return Ok(()),
    };
    Err(io::Error::new(ErrorKind::PermissionDenied, why))
}

fn follow(path: &Path) -> io::Result<PathBuf> {
    // `/dev/stdout` leads to a shell's redirection, which a rename would go behind the back of.
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let direct = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_MAGICLINKS);
    if matches!(direct, Err(Errno::LOOP)) && path.exists() {
        return Err(unusable("it stands for an open stream, and is not a regular file"));
    }
    path.canonicalize().map_err(naming("can't follow the symbolic link", path))
}

fn unusable(why: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why.into())
}
