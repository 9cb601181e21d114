//! Gives what a step makes the owner and the readers of its folder, so that `sudo` or a strict umask shuts nobody out.
//!
//! Only root may give a file away, and some disks keep no owners or modes, so a refusal is no failure.

use std::fs::{self, File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;

/// Who owns a folder, and who may use it.
pub struct Access(Metadata);

impl Access {
    pub fn of(folder: &Path) -> io::Result<Self> {
        folder.metadata().map(Self)
    }

    pub fn give_owner(&self, file: &File) {
        _ = fchown(file, None, Some(self.0.gid()));
        _ = fchown(file, Some(self.0.uid()), None);
    }

    /// The same for a path that is no link.
    pub fn give_owner_at(&self, path: &Path) -> io::Result<()> {
        open(path).map(|file| self.give_owner(&file))
    }

    /// Makes a new file, which whoever may enter the folder may read.
    pub fn create_file(&self, path: &Path) -> io::Result<File> {
        let (file, mode) = (File::create_new(path)?, self.0.mode());
        self.give(&file, (mode & 0o111) << 2 | mode & 0o220);
        Ok(file)
    }

    /// Makes a folder, unless it is there.
    pub fn create_folder(&self, path: &Path) -> io::Result<()> {
        if !path.is_dir() {
            fs::create_dir(path)?;
            self.give(&open(path)?, self.0.mode() & 0o3777);
        }
        Ok(())
    }

    /// It only adds to what the umask allows, since the folder may have readers that its mode does not show.
    fn give(&self, file: &File, mode: u32) {
        self.give_owner(file);
        _ = file
            .metadata()
            .and_then(|it| file.set_permissions(Permissions::from_mode(it.mode() | mode)));
    }
}

fn open(path: &Path) -> io::Result<File> {
    File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(path)
}
