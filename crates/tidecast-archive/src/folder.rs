//! A store in a folder, which may be on a network file system.
//!
//! An object is written and synced under a temporary name, and then hard-linked to its key. A link
//! never replaces a file, on NFS too, so readers see a whole object or none.

use std::{
    fmt,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use tokio::sync::Semaphore;

use crate::store::{Answer, Created, Error, Store, is_key};

/// A mount that hangs keeps each calling thread, so only this many calls run at once.
const MAX_CALLS: usize = 8;

/// A store in a folder. The folder must exist, so that a missing mount is an error.
#[derive(Clone, Debug)]
pub struct Folder {
    root: Arc<Path>,
    calls: Arc<Semaphore>,
}

impl Folder {
    /// The store in `root`. Nothing is read or made yet.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into().into(), calls: Arc::new(Semaphore::new(MAX_CALLS)) }
    }

    /// Makes the folder, durably, unless it exists.
    pub fn make(&self) -> Result<(), Error> {
        let missing = self.root.ancestors().take_while(|folder| !folder.exists()).count();
        let mut parents = self.root.ancestors().skip(1).take(missing);
        fs::create_dir_all(&self.root)
            .and_then(|()| parents.try_for_each(|parent| File::open(parent)?.sync_all()))
            .map_err(|cause| Error::of(self, cause))
    }

    /// Runs `work` on the root and the path of `key`, on a thread that may block.
    fn call<'a, T: Send + 'static>(
        &'a self,
        key: &'a str,
        work: impl FnOnce(&Path, &Path) -> io::Result<T> + Send + 'static,
    ) -> Answer<'a, T> {
        Box::pin(async move {
            if !is_key(key) {
                return Err(Error::of(self, format_args!("{key:?} is not a key")));
            }
            let turn = self.calls.clone().acquire_owned().await;
            let (root, path) = (self.root.clone(), self.root.join(key));
            let done = tokio::task::spawn_blocking(move || {
                let _turn = turn;
                work(&root, &path)
            });
            let outcome = done.await.unwrap_or_else(|error| Err(error.into()));
            outcome.map_err(|cause| Error::of(self, cause))
        })
    }
}

impl fmt::Display for Folder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.root.display().fmt(f)
    }
}

impl Store for Folder {
    fn create<'a>(&'a self, key: &'a str, bytes: Bytes) -> Answer<'a, Created> {
        self.call(key, move |root, path| create(root, path, &bytes))
    }

    fn get<'a>(&'a self, key: &'a str) -> Answer<'a, Option<Bytes>> {
        self.call(key, |root, path| {
            let Some(bytes) = found(root, fs::read(path))? else {
                return Ok(None);
            };
            // The writer may have died between its link and its sync.
            sync_folders(root, path)?;
            Ok(Some(bytes.into()))
        })
    }

    fn list<'a>(&'a self, folder: &'a str) -> Answer<'a, Vec<String>> {
        self.call(folder, |root, path| {
            let mut names = Vec::new();
            for entry in found(root, fs::read_dir(path))?.into_iter().flatten() {
                let entry = entry?;
                let name = entry.file_name().to_string_lossy().into_owned();
                if is_key(&name) && !entry.file_type()?.is_dir() {
                    names.push(name);
                }
            }
            names.sort();
            Ok(names)
        })
    }
}

fn create(root: &Path, path: &Path, bytes: &[u8]) -> io::Result<Created> {
    // Edges and operators may be different users, so all is as open as the root, and no more.
    let mode = fs::metadata(root)?.permissions().mode();
    let folders: Vec<_> = folders(root, path).collect();
    for folder in folders.iter().rev().skip(1) {
        match fs::create_dir(folder) {
            Ok(()) => fs::set_permissions(folder, PermissionsExt::from_mode(mode))?,
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            Err(error) => return Err(error),
        }
    }
    let mut draft = tempfile::NamedTempFile::new_in(folders[0])?;
    draft.write_all(bytes)?;
    let file = draft.as_file();
    file.set_permissions(PermissionsExt::from_mode(mode & 0o444))?;
    file.sync_all()?;
    let created = match fs::hard_link(&draft, path) {
        Ok(()) => Created::New,
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Created::Exists,
        Err(error) => return Err(error),
    };
    drop(draft);
    sync_folders(root, path)?;
    Ok(created)
}

/// Tells a missing object from a missing store.
fn found<T>(root: &Path, read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == ErrorKind::NotFound => fs::metadata(root).map(|_| None),
        read => read.map(Some),
    }
}

/// The folders that hold `path`, from the nearest to `root`.
fn folders<'a>(root: &'a Path, path: &'a Path) -> impl Iterator<Item = &'a Path> {
    let above = path.ancestors().skip(1);
    above.take_while(move |folder| folder.starts_with(root))
}

fn sync_folders(root: &Path, path: &Path) -> io::Result<()> {
    folders(root, path).try_for_each(|folder| File::open(folder)?.sync_all())
}
