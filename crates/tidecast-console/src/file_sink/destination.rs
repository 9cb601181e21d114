//! The path that the user named, and all that can be wrong with it.

use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, CWD, Mode, OFlags, ResolveFlags, access, openat2};
use rustix::io::Errno;

use crate::work_file::{WorkFile, naming};

/// An absolute path with no symbolic link in it, at which there is a regular file or nothing.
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

    /// A name for a working file, in the same folder.
    pub fn with_extension(&self, extension: &str) -> PathBuf {
        self.0.with_added_extension(extension)
    }

    /// The file that is there now, if it can be read.
    pub fn open(&self) -> Option<File> {
        self.occupant().ok()??;
        File::open(&self.0).ok()
    }

    /// The file that is there now. It is an error if that file can't be replaced, or shouldn't.
    pub fn replaceable(&self) -> io::Result<Option<Metadata>> {
        let Some(old) = self.occupant()? else { return Ok(None) };
        if old.permissions().readonly() || access(&self.0, Access::WRITE_OK) == Err(Errno::ACCESS) {
            let why = format!("{} is read-only, and has other bytes", self.0.display());
            return Err(io::Error::new(ErrorKind::PermissionDenied, why));
        }
        Ok(Some(old))
    }

    /// Gives `partial` this name durably, with the permissions of the file that it replaces.
    pub fn replace_with(&self, partial: &WorkFile) -> io::Result<()> {
        if let Some(old) = self.replaceable()? {
            let mode = Mode::from_raw_mode(old.mode() & 0o777);
            // Some file systems have no permissions to set.
            let _ = rustix::fs::fchmod(partial.file(), mode);
        }
        partial.check_in_place()?;
        fs::rename(partial.path(), &self.0).map_err(naming("can't replace", &self.0))?;
        if !partial.is_at(&self.0) {
            return Err(io::Error::other(format!("another program replaced {}", self.0.display())));
        }
        self.sync_folder()
    }

    pub fn sync_folder(&self) -> io::Result<()> {
        let folder = self.0.parent().expect("it ends in a name");
        File::open(folder).and_then(|open| open.sync_all()).map_err(naming("can't sync", folder))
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
