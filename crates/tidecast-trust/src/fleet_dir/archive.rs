//! The operator's folder and the fleet's archive.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Component, Path, PathBuf};

use super::{FleetDir, create_private_folder};
use crate::{ARCHIVE_SERVER_NAME, ArchiveAddress, ArchiveConfig, ArchiveKey, Error, config_edits};

impl FleetDir {
    /// Where the fleet's history is kept. A folder from before 0.5 does not say.
    pub fn archive(&self) -> Result<&ArchiveAddress, Error> {
        self.manifest.archive.as_ref().ok_or_else(|| Error::NotMigrated(self.path.clone()))
    }

    /// The key that seals the history. Only the fleet's own folder has it.
    pub fn archive_key(&self) -> Result<ArchiveKey, Error> {
        ArchiveKey::load(&self.path)
    }

    /// Whether it has that key, and so keeps a copy of the history.
    pub fn has_archive_key(&self) -> bool {
        self.path.join(ArchiveKey::FILE_NAME).exists()
    }

    /// The key, which is made first if the folder has none.
    pub fn make_archive_key(&self) -> Result<ArchiveKey, Error> {
        if !self.has_archive_key() {
            ArchiveKey::generate().save(&self.path)?;
        }
        self.archive_key()
    }

    /// The folder beside the fleet's folder `dir`: `fleet.archive` for `fleet`.
    pub fn folder_beside(dir: &Path) -> Result<PathBuf, Error> {
        Ok(resolve(dir)?.with_added_extension("archive"))
    }

    /// What a fleet in `dir` records for the archive that the operator `asked` for, if any.
    pub fn archive_for(dir: &Path, asked: Option<ArchiveAddress>) -> Result<ArchiveAddress, Error> {
        if let Some(address) = &asked {
            address.check().map_err(|cause| Error::invalid(address.to_string().as_ref(), cause))?;
        }
        let folder = match asked {
            None => Self::folder_beside(dir)?,
            // Other hosts know the folder by this name, so a link is followed only if `..` is.
            Some(ArchiveAddress::Folder(folder)) if folder.iter().all(|part| part != "..") => {
                std::path::absolute(&folder).map_err(|cause| Error::io(&folder, cause))?
            }
            Some(ArchiveAddress::Folder(folder)) => resolve(&folder)?,
            Some(remote) => return Ok(remote),
        };
        if resolve(&folder)?.starts_with(resolve(dir)?) {
            let cause = "the archive can't be inside the fleet's folder, or one restore would roll \
                         back both";
            return Err(Error::invalid(&folder, cause));
        }
        folder
            .to_str()
            .ok_or_else(|| Error::invalid(&folder, "an archive's path must be UTF-8"))?;
        Ok(ArchiveAddress::Folder(folder))
    }

    /// Names another archive, here and in each edge's folder. The running fleet is not told.
    pub fn set_archive(&mut self, archive: ArchiveAddress) -> Result<(), Error> {
        let key = self.archive_key()?;
        for config in self.edge_configs() {
            key.save(&config.with_file_name(""))?;
            config_edits::set(&config, "archive", &archive.to_string())?;
        }
        self.manifest.archive = Some(archive);
        self.save()
    }

    /// Writes the files of `tidecast archive`, and the folder that it serves, into `folder`.
    pub fn create_archive_server(
        &self,
        folder: &Path,
        listen: SocketAddr,
    ) -> Result<ArchiveConfig, Error> {
        let identity = self.signer()?.issue(ARCHIVE_SERVER_NAME, None, Default::default())?;
        let (draft, authority) = (unfinished(folder)?, self.manifest.authority.clone());
        create_private_folder(&draft)?;
        let config = ArchiveConfig::create(&draft, listen, authority, &identity)?;
        create_private_folder(&config.archive_dir)?;
        self.revocations()?.save(&config.archive_dir)?;
        let renamed = fs::rename(&draft, folder);
        let synced = renamed.and_then(|()| File::open(folder.join(".."))?.sync_all());
        synced.map_err(|cause| Error::io(folder, cause))?;
        ArchiveConfig::load(folder.join(ArchiveConfig::FILE_NAME))
    }

    /// The config in `folder`, if that is of a server of this fleet's archive.
    pub fn archive_server_in(&self, folder: &Path) -> Option<ArchiveConfig> {
        let config = ArchiveConfig::load(folder.join(ArchiveConfig::FILE_NAME)).ok();
        config.filter(|it| it.authority_fingerprint() == self.authority_fingerprint())
    }

    pub(super) fn discard_archive_server(&self) -> Result<(), Error> {
        let folder = Self::folder_beside(&self.path)?;
        if self.archive_server_in(&folder).is_some() {
            fs::rename(&folder, unfinished(&folder)?).map_err(|cause| Error::io(&folder, cause))?;
        }
        unfinished(&folder).map(drop)
    }
}

/// The name under which a folder is made or taken apart. What an earlier command left there is removed.
fn unfinished(folder: &Path) -> Result<PathBuf, Error> {
    let path = resolve(folder)?.with_added_extension("tidecast-unfinished");
    if path.exists() {
        fs::remove_dir_all(&path).map_err(|cause| Error::io(&path, cause))?;
    }
    Ok(path)
}

/// The absolute path with no link and no `..`, whether or not its end exists yet.
fn resolve(path: &Path) -> Result<PathBuf, Error> {
    let mut resolved = PathBuf::new();
    for part in std::path::absolute(path).map_err(|cause| Error::io(path, cause))?.components() {
        match part {
            Component::ParentDir => _ = resolved.pop(),
            part => resolved.push(part),
        }
        resolved = resolved.canonicalize().unwrap_or(resolved);
    }
    Ok(resolved)
}
