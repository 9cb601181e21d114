//! `tidecast migrate`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tidecast_edge::admin::{self, Client, Genesis, Members};
use tidecast_migrate::OldFleet;
use tidecast_trust::FleetDir;

use crate::archive::{self, ArchiveOption};
use crate::output::counted;
use crate::{FleetOption, note, say};

#[derive(Args)]
pub struct Migrate {
    #[command(flatten)]
    fleet: FleetOption,
    /// A copy of fleet-log.redb from the data_dir of each edge, or of most, made after all have
    /// stopped [default: the logs of the edges that ran from this folder]
    #[arg(value_name = "LOG")]
    logs: Vec<PathBuf>,
    /// Another admin's folder, whose recorded changes the logs must have too
    #[arg(long, value_name = "DIR")]
    record: Vec<PathBuf>,
    #[command(flatten)]
    archive: ArchiveOption,
}

impl Migrate {
    pub fn run(self) -> Result<()> {
        let (mut fleet, _lock) = self.fleet.open_to_change()?;
        if let Ok(archive) = fleet.archive() {
            return Ok(say!("The fleet needs no migration. Its history is in {archive}.")?);
        }
        migrate(&mut fleet, &self.archive, self.logs, &self.record)?;
        archive::explain(&fleet)?;
        Ok(say!("Install each edge-N on its host again, and start the edges with this program.")?)
    }
}

/// Gives a stopped fleet of 0.1 to 0.4 an archive that begins with all that it had.
pub fn migrate(
    fleet: &mut FleetDir,
    archive: &ArchiveOption,
    logs: Vec<PathBuf>,
    admins: &[PathBuf],
) -> Result<()> {
    let archive = archive.for_fleet_in(fleet.path())?;
    let old = read(fleet, logs, admins).context("the fleet is not migrated, and is unchanged")?;
    let genesis = Genesis {
        members: Members { removed: old.removed, ..Members::default() },
        titles: old.catalogue.titles,
        revoked: old.catalogue.revoked,
        network: old.catalogue.network,
        token_keys: old.catalogue.token_keys,
        highest_epoch: old.unused_epoch,
        ..Genesis::default()
    };
    let titles = counted(genesis.titles.len() as u64, "title");
    let revoked = counted(genesis.revoked.len() as u64, "revoked console");
    match archive::found(fleet, &archive, genesis) {
        Err(error) if matches!(error.downcast_ref(), Some(admin::Error::HasHistory(_))) => bail!(
            "{error}, so this folder is from before its migration: use the newer one. If that \
             migration was cut short and no edge has run since, delete that history first"
        ),
        outcome => outcome.context("the fleet is not migrated")?,
    }
    tidecast_migrate::drop_old_keys(fleet)?;
    fleet.set_archive(archive)?;
    old.unread.iter().for_each(|cause| note!("Warning: {cause}"));
    for name in old.forgotten {
        note!(
            "Warning: {name} was lost and then withdrawn, and its name is now free for other bytes"
        );
    }
    Ok(say!("Migrated the fleet, with {titles} and {revoked}.")?)
}

fn read(fleet: &FleetDir, logs: Vec<PathBuf>, admins: &[PathBuf]) -> Result<OldFleet> {
    let running = Vec::from_iter(Client::new(fleet)?.running_edges().iter().map(|edge| edge.0));
    ensure!(running.is_empty(), "the edges {running:?} are running: stop every edge first");
    let logs = if logs.is_empty() { tidecast_migrate::logs_here(fleet)? } else { logs };
    tidecast_migrate::read(fleet, &logs, admins)
}
