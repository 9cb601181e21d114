//! An export: a studio's builds with no fleet, and the static files that a mirror serves.
//!
//! | In its folder | Holds |
//! |---|---|
//! | `private/catalogue.json` | Which builds are released, and the branches |
//! | `private/bundles/BUILD` | A build's index and parts, which fleets import |
//! | `private/signing.key` | The key that signs branch files |
//! | `private/lock` | Nothing. Each step locks it |
//! | `public` | What players may have. It follows from the rest |
//!
//! Every step saves the catalogue before it touches the public tree. So a byte is there only once its release is
//! durable, and the next step finishes one that was cut short.

mod access;
pub mod bundle;
pub mod catalogue;
mod clearing;
mod last_step;
mod mending;
pub mod public;
pub mod steps;

use std::fs::{self, DirBuilder, File, TryLockError};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tidecast_console::MirrorKey;
use tidecast_trust::{MirrorSigner, create_private, read_text, write_private};
use tidecast_wire::ids::Name;
use tidecast_wire::mirror::file_name;

use self::access::Access;
use self::bundle::Bundle;
use self::catalogue::Catalogue;
use crate::note;
use crate::titles::own_time;

/// How long a step waits for one of version 0.7, whose lock any user of the machine can take.
const OLD_LOCK_WAIT: Duration = Duration::from_secs(10);

pub struct Export {
    folder: PathBuf,
}

impl Export {
    /// It need not exist yet.
    pub fn at(folder: &Path) -> Self {
        Self { folder: folder.into() }
    }

    pub fn open(folder: &Path) -> Result<Self> {
        let export = Self::at(folder);
        ensure!(export.exists(), "{} is no export. `publish --export` makes one", folder.display());
        Ok(export)
    }

    pub fn exists(&self) -> bool {
        self.catalogue_path().exists()
    }

    /// Makes it, unless it exists.
    pub fn create(&self) -> Result<()> {
        let cant = || format!("can't make an export in {}", self.folder.display());
        fs::create_dir_all(&self.folder).with_context(cant)?;
        let is_empty = fs::read_dir(self.public()).map_or(true, |mut files| files.next().is_none());
        if self.exists() {
            return Ok(());
        }
        // The first step would delete whatever is there, since its catalogue has none of it.
        ensure!(
            is_empty,
            "{} has files, but {} is missing. Restore the private folder, or export to a new one",
            self.public().display(),
            self.catalogue_path().display()
        );
        DirBuilder::new().recursive(true).mode(0o700).create(self.bundles()).with_context(cant)?;
        let _lock = self.lock()?;
        if !self.exists() {
            self.save(&Catalogue::default())?;
        }
        Ok(File::open(&self.folder)?.sync_all()?)
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn private(&self) -> PathBuf {
        self.folder.join("private")
    }

    pub fn public(&self) -> PathBuf {
        self.folder.join("public")
    }

    pub fn bundle_path(&self, build: &Name) -> PathBuf {
        self.bundles().join(file_name(build))
    }

    pub fn bundle(&self, build: &Name) -> Result<Bundle> {
        Bundle::open(&self.bundle_path(build))
    }

    /// As the last step left it. It is empty if there is no export yet.
    pub fn catalogue(&self) -> Result<Catalogue> {
        if !self.exists() {
            return Ok(Catalogue::default());
        }
        let path = self.catalogue_path();
        serde_json::from_str(&read_text(&path)?)
            .with_context(|| format!("{} is damaged", path.display()))
    }

    /// Takes one step: makes an edit and the releases that are then due, and brings the public tree up to date.
    fn change(&self, edit: impl FnOnce(&mut Catalogue) -> Result<()>) -> Result<Catalogue> {
        let _lock = self.lock()?;
        let (mut catalogue, signer) = (self.catalogue()?, self.signer()?);
        public::check_not_ahead(self, &catalogue)?;
        let listed = catalogue.builds.len();
        edit(&mut catalogue)?;
        catalogue.builds[listed..].iter().try_for_each(|new| self.adopt_bundle(&new.name))?;
        for build in catalogue.settle(own_time()) {
            note!("Released {build}");
        }
        self.save(&catalogue)?;
        public::update(self, &catalogue, &signer).with_context(|| {
            let public = self.public();
            format!(
                "the change is saved, but {} lacks some of it until `tidecast refresh` works",
                public.display()
            )
        })?;
        Ok(catalogue)
    }

    pub fn key(&self) -> Result<MirrorKey> {
        Ok(self.signer()?.key())
    }

    /// The key that is to take over from the present one.
    pub fn next_key(&self) -> Result<MirrorKey> {
        let (_lock, path) = (self.lock()?, self.private().join("next.key"));
        Ok(if path.exists() { MirrorSigner::load(&path) } else { MirrorSigner::create(&path) }?
            .key())
    }

    fn signer(&self) -> Result<MirrorSigner> {
        let path = self.signer_path();
        // A new key would shut out every launcher, so only an export with no build yet gets one.
        match path.exists() || !self.catalogue()?.builds.is_empty() {
            true => Ok(MirrorSigner::load(&path)?),
            false => Ok(MirrorSigner::create(&path)?),
        }
    }

    fn adopt_bundle(&self, build: &Name) -> Result<()> {
        let (access, folder) = (Access::of(&self.bundles())?, self.bundle_path(build));
        fs::read_dir(&folder)?.try_for_each(|file| access.give_owner_at(&file?.path()))?;
        Ok(access.give_owner_at(&folder)?)
    }

    /// The lock is on a file, since a shared disk does not pass that of a folder on to other machines.
    fn lock(&self) -> Result<[File; 2]> {
        let (path, export) = (self.private().join("lock"), self.folder.display());
        create_private(&path)?;
        let lock = || {
            let file = File::options().write(true).open(&path)?;
            if file.try_lock().is_err() {
                note!("Waiting for another command on {export}");
                file.lock()?;
            }
            let (folder, began) = (File::open(&self.folder)?, Instant::now());
            let is_held = || matches!(folder.try_lock(), Err(TryLockError::WouldBlock));
            if is_held() {
                note!("Waiting up to {OLD_LOCK_WAIT:?} for a program that has locked {export}");
            }
            while is_held() && began.elapsed() < OLD_LOCK_WAIT {
                thread::sleep(Duration::from_millis(50));
            }
            // The folder is let go first, so that the next step does not find it held.
            std::io::Result::Ok([folder, file])
        };
        lock().with_context(|| format!("can't lock {}", path.display()))
    }

    fn save(&self, catalogue: &Catalogue) -> Result<()> {
        Ok(write_private(&self.catalogue_path(), &serde_json::to_string_pretty(catalogue)?)?)
    }

    fn bundles(&self) -> PathBuf {
        self.private().join("bundles")
    }

    fn signer_path(&self) -> PathBuf {
        self.private().join("signing.key")
    }

    fn catalogue_path(&self) -> PathBuf {
        self.private().join("catalogue.json")
    }
}
