//! The fleet's own list of the other admins' folders, whose records a restore waits for.
//!
//! A folder is known by its certificate, since an admin may have several. It stays in the list, revoked or not,
//! until its bans have been taken over from a fleet that had them all.

use std::path::PathBuf;
use std::time::SystemTime;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tidecast_trust::{Certificate, FleetDir, Role, read_text, write_private};

#[derive(Serialize, Deserialize)]
pub struct Admins {
    #[serde(skip)]
    path: PathBuf,
    pub folders: Vec<Certificate>,
    /// Those that were renewed in place, or whose bans were taken over.
    pub retired: Vec<Certificate>,
}

impl Admins {
    /// With no list yet, any certificate may be that of a folder. Before 0.4, revoking one took over no bans.
    pub fn of(fleet: &FleetDir) -> Result<Self> {
        let path = fleet.path().join("admins.json");
        if path.try_exists()? {
            let admins = serde_json::from_str(&read_text(&path)?)
                .with_context(|| path.display().to_string())?;
            return Ok(Self { path, ..admins });
        }
        let mut folders = fleet.certificates(&[])?;
        folders.retain(is_named_admin);
        Ok(Self { path, folders, retired: Vec::new() })
    }

    /// Returns whether there were any such folders.
    pub fn retire(&mut self, is_it: impl Fn(&Certificate) -> bool) -> bool {
        let before = self.retired.len();
        self.retired.extend(self.folders.extract_if(.., |it| is_it(it)));
        self.retired.len() > before
    }

    /// Retires the folders whose certificates are revoked, or have expired and have a successor. Their bans
    /// must be taken over before that is saved.
    pub fn strike_revoked(
        &mut self,
        fleet: &FleetDir,
        may_go: impl Fn(&Certificate) -> bool,
    ) -> Result<bool> {
        let (revoked, all) = (fleet.revocations()?, self.folders.clone());
        let lasts = |it: &Certificate| it.time_left(SystemTime::now()).is_some();
        let is_replaced = |it: &Certificate| {
            !lasts(it) && all.iter().any(|other| other.holder == it.holder && lasts(other))
        };
        Ok(self.retire(|it| may_go(it) && (revoked.contains(&it.serial) || is_replaced(it))))
    }

    pub fn save(&self) -> Result<()> {
        Ok(write_private(&self.path, &serde_json::to_string_pretty(self)?)?)
    }
}

pub fn is_named_admin(certificate: &Certificate) -> bool {
    certificate.role() == Some(Role::Admin) && certificate.holder != Role::Admin.name()
}
