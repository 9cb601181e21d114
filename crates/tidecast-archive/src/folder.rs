//! A store in a folder, which may be on a network file system.
//!
//! An object is written and synced under a temporary name, and then hard-linked to its key. A link
//! never replaces a file, on NFS too, so readers see a whole object or none.

use std::{
    fmt,
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Read, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use rustix::fs::{AtFlags, Mode, NFS_SUPER_MAGIC, OFlags, fstatfs, linkat, open, openat, unlinkat};
use rustix::io::Errno;
use rustix::process::{getegid, geteuid};

use crate::store::{Answer, Created, Error, Store, is_key};
use crate::threads::Threads;

/// A store in a folder. The folder must exist, so that a missing mount is an error.
#[derive(Clone, Debug)]
pub struct Folder {
    root: Arc<Path>,
    threads: Arc<Threads>,
}

impl Folder {
    /// The store in `root`. Nothing is read or made yet.
    pub fn new(root: impl Into<PathBuf>) -> Self {
        Self { root: root.into().into(), threads: Threads::new().into() }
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
            let (root, path) = (self.root.clone(), self.root.join(key));
            let outcome = self.threads.clone().run(move || work(&root, &path)).await;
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
            let Some(mut file) = found(root, File::open(path))? else {
                return Ok(None);
            };
            // An object never grows, so this spares the read that would find its end.
            let mut bytes = vec![0; file.metadata()?.len() as usize];
            file.read_exact(&mut bytes)?;
            // The writer may have died between its link and its sync.
            sync_folders(root, path, &file)?;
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

    fn slowness(&self) -> Duration {
        self.threads.last_took()
    }
}

/// On a network, each part of each path costs a round trip, so the path is walked only once.
fn create(root: &Path, path: &Path, bytes: &[u8]) -> io::Result<Created> {
    let (model, name) = (fs::metadata(root)?, path.file_name().expect("a key has a last part"));
    let folder = open_folder(root, path.parent().expect("it is within the root"), &model)?;
    let draft = format!(".tmp{:016x}", rand::random::<u64>());
    let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
    let mut file = File::from(openat(&folder, &draft, flags, Mode::RUSR | Mode::WUSR)?);
    let linked = (|| {
        file.write_all(bytes)?;
        make_like(&file, &model, 0o444)?;
        file.sync_all()?;
        let created = match linkat(&folder, &draft, &folder, name, AtFlags::empty()) {
            Err(Errno::EXIST) => Created::Exists,
            other => other.map(|()| Created::New)?,
        };
        sync_folders(root, path, &file).map(|()| created)
    })();
    drop(file);
    unlinkat(&folder, &draft, AtFlags::empty()).ok();
    linked
}

/// Opens a folder within the root, and makes it if it is missing.
fn open_folder(root: &Path, folder: &Path, model: &Metadata) -> io::Result<File> {
    let opened = || open(folder, OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
    match (opened(), folder.parent()) {
        (Err(Errno::NOENT), Some(parent)) if folder != root => open_folder(root, parent, model)?,
        (other, _) => return Ok(other?.into()),
    };
    match fs::create_dir(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        made => {
            made?;
            let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
            make_like(&open(folder, flags, Mode::empty())?.into(), model, u32::MAX)?;
        }
    }
    Ok(opened()?.into())
}

/// Edges and operators may be different users, so all has the root's owner, and is as open as the root and no more.
fn make_like(file: &File, root: &Metadata, mask: u32) -> io::Result<()> {
    // Only the superuser can give a file away, and not on every file system.
    let owner = geteuid().is_root().then(|| root.uid());
    if root.uid() != geteuid().as_raw() || root.gid() != getegid().as_raw() {
        fchown(file, owner, Some(root.gid())).ok();
    }
    file.set_permissions(PermissionsExt::from_mode(root.mode() & mask))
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

fn sync_folders(root: &Path, path: &Path, file: &File) -> io::Result<()> {
    // An NFS server syncs each change to a folder before it answers.
    if fstatfs(file).is_ok_and(|system| system.f_type == NFS_SUPER_MAGIC) {
        return Ok(());
    }
    folders(root, path).try_for_each(|folder| File::open(folder)?.sync_all())
}
