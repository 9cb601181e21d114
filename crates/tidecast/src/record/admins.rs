//! The fleet's own list of the other admins' folders, whose records a restore waits for.
//!
//! A folder is known by its certificate, since an admin may have several. It stays in the list, revoked or not,
//! until its bans have been taken over from a fleet that had them all.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tidecast_trust::{Certificate, FleetDir, Role, read_text, write_private};

pub struct Admins {
    path: PathBuf,
    pub folders: Vec<Certificate>,
}

impl Admins {
    /// With no list yet, any certificate may be that of a folder. Before 0.4, revoking one took over no bans.
    pub fn of(fleet: &FleetDir) -> Result<Self> {
        let path = fleet.path().join("admins.json");
        if path.try_exists()? {
            let folders = serde_json::from_str(&read_text(&path)?);
            return Ok(Self {
                folders: folders.with_context(|| path.display().to_string())?,
                path,
            });
        }
        let mut folders = fleet.certificates(&[])?;
        folders.retain(is_named_admin);
        Ok(Self { path, folders })
    }

    /// Takes out the folders whose certificates are revoked, and returns whether there were any. Their bans
    /// must be taken over before that is saved.
    pub fn strike_revoked(&mut self, fleet: &FleetDir) -> Result<bool> {
        let revoked = fleet.revocations()?;
        Ok(self.folders.extract_if(.., |it| revoked.contains(&it.serial)).count() > 0)
    }

    pub fn save(&self) -> Result<()> {
        Ok(write_private(&self.path, &serde_json::to_string_pretty(&self.folders)?)?)
    }
}

pub fn is_named_admin(certificate: &Certificate) -> bool {
    certificate.role() == Some(Role::Admin) && certificate.holder != Role::Admin.name()
}
