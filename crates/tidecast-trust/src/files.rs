//! Reading and writing the small text files that configure a fleet.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tidecast_profile::decode_text;
use zeroize::Zeroizing;

use crate::Error;

/// Reads a file in UTF-8, or in UTF-16 with a byte order mark.
pub fn read_text(path: &Path) -> Result<String, Error> {
    // Some of these files hold keys.
    let bytes = fs::read(path).map(Zeroizing::new);
    bytes.and_then(|bytes| decode_text(&bytes)).map_err(|cause| Error::io(path, cause))
}

/// Reads a TOML file. An error names the file, the line and the cause.
pub fn read_toml<T: DeserializeOwned>(path: impl AsRef<Path>) -> Result<T, Error> {
    let path = path.as_ref();
    parse_toml(path, &read_text(path)?)
}

/// Parses TOML that was read from `path`.
pub fn parse_toml<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, Error> {
    toml::from_str(text).map_err(|cause| Error::invalid(path, cause.to_string().trim_end()))
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    write_private(path, &toml::to_string(value).map_err(|cause| Error::invalid(path, cause))?)
}

/// Replaces a file in one step, durably, with one that only its owner can read. The owner stays
/// the same, and that of a new file is its folder's.
pub fn write_private(path: &Path, text: &str) -> Result<(), Error> {
    let folder = folder_of(path)?;
    let replace = || -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&folder)?;
        give_owner(file.as_file(), if path.exists() { path } else { &folder });
        file.write_all(text.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(&folder)?.sync_all()
    };
    replace().map_err(|cause| Error::io(path, cause))
}

/// Makes an empty file that only its folder's owner can read, unless it is there.
pub fn create_private(path: &Path) -> Result<(), Error> {
    give_if_new(path, File::options().write(true).create_new(true).mode(0o600).open(path))
}

/// The same for a folder within another.
pub(crate) fn create_subfolder(path: &Path) -> Result<(), Error> {
    give_if_new(path, DirBuilder::new().mode(0o700).create(path).and_then(|()| File::open(path)))
}

fn give_if_new(path: &Path, made: io::Result<File>) -> Result<(), Error> {
    match made {
        Ok(file) => give_owner(&file, &folder_of(path)?),
        Err(cause) if cause.kind() == io::ErrorKind::AlreadyExists => {}
        Err(cause) => return Err(Error::io(path, cause)),
    }
    Ok(())
}

/// Keeps a command under `sudo` from shutting the owner out. Only root may give a file away, and
/// some file systems have no owners, so a refusal is no failure.
fn give_owner(file: &File, model: &Path) {
    if let Ok(model) = model.metadata() {
        fchown(file, Some(model.uid()), Some(model.gid())).ok();
    }
}

/// The absolute folder against which a file's relative paths are resolved.
pub(crate) fn folder_of(path: &Path) -> Result<PathBuf, Error> {
    let mut folder = std::path::absolute(path).map_err(|cause| Error::io(path, cause))?;
    folder.pop();
    Ok(folder)
}
