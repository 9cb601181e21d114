//! The option `--fleet`, and what every command does to keep that folder current.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use rustix::fs::{Access, access};
use rustix::process::geteuid;
use tidecast_edge::admin::{self, Client};
use tidecast_trust::FleetDir;

use crate::output::note;

const LOCK: &str = "changes.lock";

/// The option that every admin command has.
#[derive(Args)]
pub struct FleetOption {
    /// The fleet's folder, made by `init` or `up`
    #[arg(long, value_name = "DIR")]
    pub fleet: PathBuf,
}

impl FleetOption {
    pub fn open(&self) -> Result<FleetDir> {
        FleetDir::open(&self.fleet).context("can't open the fleet's folder")
    }

    /// Opens the folder once no other command is changing it, and keeps others out while the file
    /// is open.
    pub fn open_to_change(&self) -> Result<(FleetDir, File)> {
        let path = self.open()?.path().join(LOCK);
        let lock = File::create(&path).and_then(|file| file.lock().map(|()| file));
        let lock = lock.with_context(|| format!("can't lock {}", path.display()))?;
        Ok((self.open()?, lock))
    }

    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(&self.open()?)?)
    }

    /// Runs a command that changes the fleet. It undoes nothing that comes after this call.
    pub fn change<T>(&self, command: impl FnOnce(&Client) -> Result<T>) -> Result<T> {
        let mut client = self.client()?;
        client.begin()?;
        if self.follow_edges(&client) {
            return self.change(command);
        }
        command(&client).inspect(|_| self.copy_history_or_warn(&client))
    }

    /// Brings the folder's copy of the history up to date, if it keeps one and can be written.
    pub fn copy_history(&self, client: &Client) -> Result<(), admin::Error> {
        let keeps_one = self.open().is_ok_and(|folder| folder.has_archive_key());
        match keeps_one && access(&self.fleet, Access::WRITE_OK).is_ok() {
            true => client.copy_history(),
            false => Ok(()),
        }
    }

    /// The same, for a command whose own work is done.
    pub fn copy_history_or_warn(&self, client: &Client) {
        if let Err(error) = self.copy_history(client) {
            note!("Warning: this folder's copy of the history lacks the change: {error}");
        }
    }

    /// Tells the folder of the edges that were added and removed without it. Returns whether it had to.
    ///
    /// If that fails, as in a read-only folder, the command goes on with the edges that it has.
    pub fn follow_edges(&self, client: &Client) -> bool {
        let follow = || -> Result<bool> {
            // A new file would belong to this user, and shut the old one's owner out.
            let is_own = self.fleet.join("fleet.toml").metadata()?.uid() == geteuid().as_raw();
            if !is_own {
                return Ok(false);
            }
            let members = client.members()?;
            let lock = File::create(self.fleet.join(LOCK))?;
            lock.try_lock()?;
            let edges = members.edges.values().map(|edge| edge.peer);
            let mut folder = self.open()?;
            folder.hide_from_consoles(
                members.edges.values().filter(|it| !it.serves).map(|it| it.peer.id),
            );
            Ok(folder.follow_edges(edges, &members.removed)?)
        };
        follow().unwrap_or(false)
    }
}
