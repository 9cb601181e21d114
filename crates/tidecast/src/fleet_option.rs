//! The option `--fleet`. That folder is a cache of the fleet's edges, and a witness of its history.
//!
//! A command works with the edges that the fleet names, whether or not the folder can be written.
//! Afterwards it compares the two histories, and saves what it has learnt unless the fleet has lost changes.

use std::fs::File;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use clap::Args;
use jiff::Timestamp;
use tidecast_edge::admin::{self, Client, TimedRelease};
use tidecast_trust::FleetDir;
use tidecast_wire::ids::Name;

use crate::output::note;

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
        let lock = self.open()?.lock_file().context("can't change the fleet's folder")?;
        lock.lock().with_context(|| format!("can't lock {}", self.fleet.display()))?;
        Ok((self.open()?, lock))
    }

    /// The same, with what running edges know of edges and certificates. That needs no majority.
    pub fn open_with_edges(&self) -> Result<(FleetDir, File)> {
        let (fleet, lock) = self.open_to_change()?;
        // A folder whose own key is lost can still renew it.
        Ok((Client::new(&fleet).map_or(fleet, |client| client.informed_folder()), lock))
    }

    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(&self.open()?)?)
    }

    /// Runs a command that changes the fleet. It undoes nothing that comes after this call.
    pub fn change<T>(&self, command: impl FnOnce(&Client) -> Result<T>) -> Result<T> {
        let mut client = self.client()?;
        client.begin().context("Nothing was changed")?;
        let outcome = command(&client);
        if is_made(&outcome) { self.witness(&client, outcome) } else { outcome }
    }

    /// The same for a command that can call off the release of a title, or the move of a branch. It fails if that was
    /// still to come when the command began, and came before the change was made.
    pub fn change_release<T>(
        &self,
        name: &Name,
        command: impl FnOnce(&Client) -> Result<T>,
    ) -> Result<T> {
        let (began, mut late) = (Instant::now(), None);
        let outcome = self.change(|client| {
            let outcome = command(client);
            if is_made(&outcome) {
                late = client.late_call_offs(name, began).and_then(|mut all| all.pop());
            }
            outcome
        });
        let Some(TimedRelease { title, at, .. }) = late else { return outcome };
        let time = Timestamp::from_second(at as i64).unwrap_or(Timestamp::MAX);
        let rest = outcome.err().map(|error| format!(". Besides, {error:#}")).unwrap_or_default();
        bail!(
            "this change was made, but too late: {title} came out at {time}, so players may have it, and any \
             preload's key. `tidecast list` shows whether they still get it, and `reschedule` or `withdraw` stops that{rest}"
        )
    }

    /// Runs a command that changes the folder as well as the fleet, and may need no majority.
    pub fn change_both<T>(&self, command: impl FnOnce(&mut FleetDir) -> Result<T>) -> Result<T> {
        let (mut fleet, _lock) = self.open_with_edges()?;
        let outcome = command(&mut fleet);
        // The edges that are left take a moment to notice that they are too few.
        let failure = outcome.as_ref().err().and_then(anyhow::Error::downcast_ref);
        let is_stopped = matches!(failure, Some(admin::Error::ShutsOutMajority));
        match Client::new(&fleet) {
            Ok(client) if is_made(&outcome) && !is_stopped && client.has_majority() => {
                self.witness(&client, outcome)
            }
            _ => outcome,
        }
    }

    /// Saves any news of edges that a client has. If that fails, the next command learns them again.
    pub fn save_edges(&self, client: &Client) {
        let save = || -> Result<()> {
            let lock = self.open()?.lock_file()?;
            lock.try_lock()?;
            Ok(client.save_edges(self.open()?)?)
        };
        if client.knows_better() && self.open().is_ok_and(|folder| folder.is_own()) {
            save().ok();
        }
    }

    /// Ends a command whose change was made. This comes last, so that a ban reaches even a fleet that has lost changes.
    pub fn witness<T>(&self, client: &Client, outcome: Result<T>) -> Result<T> {
        match client.copy_history() {
            Ok(()) => self.save_edges(client),
            Err(lost) if lost.is_loss() => bail!("this change was made, but {lost}"),
            Err(error) => {
                note!("Warning: this folder's copy of the history lacks the change: {error}")
            }
        }
        outcome
    }
}

/// Whether the fleet has a command's change, confirmed or not.
pub fn is_made<T>(outcome: &Result<T>) -> bool {
    let failure = outcome.as_ref().err();
    failure.is_none_or(|error| error.downcast_ref().is_some_and(admin::Error::is_unconfirmed))
}
