//! Removes from a public tree what an export has made and no longer shows. All else stays, such as an `.htaccess`.

use std::collections::BTreeSet;
use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result};
use tidecast_wire::ids::{Name, ObjectId};
use tidecast_wire::mirror::{
    BranchFile, MARKER_PATH, NAMES, file_name, name_path, second_name_path,
};

use super::public::{remove, sync};

/// Where a name's branch files are in the tree.
pub fn paths_of(name: &Name) -> impl Iterator<Item = String> + use<> {
    [name_path(name)].into_iter().chain(second_name_path(name))
}

/// Removes the branch files of all but the `kept` names.
pub fn clear_names<'a>(folder: &Path, kept: impl Iterator<Item = &'a Name>) -> Result<()> {
    let files_of = |name: &Name| paths_of(name).map(|path| path[NAMES.len() + 1..].to_owned());
    clear(folder, kept.flat_map(files_of), |entry| {
        let name = entry.file_name();
        if !entry.file_type()?.is_file() || name.as_encoded_bytes().starts_with(b".") {
            return Ok(());
        }
        // One that this user can't read may still be served.
        let is_own = fs::read(entry.path()).map_or(true, |bytes| {
            BranchFile::read(&bytes, &[])
                .is_ok_and(|file| files_of(&file.name).any(|it| name == *it))
        });
        if is_own { fs::remove_file(entry.path()) } else { Ok(()) }
    })
}

/// Removes the parts of all but the `kept` builds. A link goes only if it stands for one of the export's `builds`.
pub fn clear_titles<'a>(
    folder: &Path,
    kept: impl Iterator<Item = &'a Name>,
    builds: impl Iterator<Item = &'a Name> + Clone,
) -> Result<()> {
    clear(folder, kept.map(file_name), |entry| match entry.file_type()? {
        kind if kind.is_dir() => clear_build(&entry.path()),
        _ if builds.clone().any(|it| entry.file_name() == *file_name(it)) => remove(&entry.path()),
        _ => Ok(()),
    })
}

/// It goes on past a failure, so that one build's trouble leaves no other up.
fn clear(
    folder: &Path,
    kept: impl Iterator<Item = String>,
    remove_own: impl Fn(&DirEntry) -> io::Result<()>,
) -> Result<()> {
    let (kept, mut outcome) = (BTreeSet::from_iter(kept), Ok(()));
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if !kept.contains(&*entry.file_name().to_string_lossy()) {
            let cant = || format!("can't remove {}", entry.path().display());
            outcome = outcome.and(remove_own(&entry).with_context(cant));
        }
    }
    outcome.and(sync(folder).map_err(Into::into))
}

fn clear_build(folder: &Path) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let name = entry.file_name();
        if name == MARKER_PATH || name.to_string_lossy().parse::<ObjectId>().is_ok() {
            remove(&entry.path())?;
        }
    }
    match fs::remove_dir(folder) {
        Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => sync(folder),
        outcome => outcome,
    }
}
