//! `tidecast migrate`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tidecast_edge::admin::{self, Client, Genesis, MAX_VOTERS, Members};
use tidecast_migrate::OldFleet;
use tidecast_trust::FleetDir;

use crate::archive::{self, ArchiveOption};
use crate::output::counted;
use crate::{FleetOption, note, say};

const START_OVER: &str =
    "make sure that no upgraded edge has run, move that archive aside, and run this with";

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
            check_again(&fleet, self.logs, &self.record)?;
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
    let reserved = old.catalogue.titles.iter().filter(|(_, title)| title.is_reserved());
    let reserved = Vec::from_iter(reserved.map(|(name, _)| name.clone()));
    let genesis = Genesis {
        members: members(fleet, &old),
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
             migration was cut short, or the old fleet has run since, {START_OVER} this folder"
        ),
        outcome => outcome.context("the fleet is not migrated")?,
    }
    tidecast_migrate::drop_old_keys(fleet)?;
    old.migrated.save(fleet)?;
    fleet.set_archive(archive)?;
    old.unread.iter().for_each(|cause| note!("Warning: {cause}"));
    for name in reserved {
        note!(
            "A restore had lost {name}. It stays withdrawn, with its hash and release time, until it is published again."
        );
    }
    Ok(say!("Migrated the fleet, with {titles} and {revoked}.")?)
}

/// An edge that had no vote gets one once it is seen to run.
fn members(fleet: &FleetDir, old: &OldFleet) -> Members {
    let mut members = Members::first(fleet.edges().iter().map(|peer| (*peer).into()));
    members.joining.extend(members.edges.keys().filter(|edge| !old.voters.contains(edge)));
    members.voters.new = old.voters.iter().copied().take(MAX_VOTERS).collect();
    Members { removed: old.removed.clone(), ..members }
}

/// Fails unless a migrated fleet's history begins with all that the logs and records have.
fn check_again(fleet: &FleetDir, logs: Vec<PathBuf>, admins: &[PathBuf]) -> Result<()> {
    let is_asked = !logs.is_empty() || !admins.is_empty();
    let outline = match tidecast_migrate::outline(fleet, &named_or_here(fleet, logs)?, admins) {
        // The operator may have deleted the logs, or some of them.
        Err(_) if !is_asked => return Ok(()),
        outline => outline.context("the fleet is migrated, and that can't be checked")?,
    };
    let first = Client::new(fleet)?.folder_copy()?.first_state();
    let first = first.context(
        "the fleet is migrated, and this folder has no copy of the history to check that by",
    )?;
    let edges = first.members.edges.keys().copied().collect();
    let differences = outline.differences(&first.catalogue, &edges).join(", ");
    ensure!(
        differences.is_empty(),
        "the fleet was migrated from other logs than these, which differ in their {differences}. \
         Nothing was changed. To migrate these, {START_OVER} a folder from before the migration"
    );
    Ok(())
}

fn named_or_here(fleet: &FleetDir, logs: Vec<PathBuf>) -> Result<Vec<PathBuf>> {
    if logs.is_empty() { tidecast_migrate::logs_here(fleet) } else { Ok(logs) }
}

fn read(fleet: &FleetDir, logs: Vec<PathBuf>, admins: &[PathBuf]) -> Result<OldFleet> {
    let client = Client::new(fleet)?;
    let running = Vec::from_iter(client.running_edges().iter().map(|edge| edge.0));
    ensure!(running.is_empty(), "the edges {running:?} are running: stop every edge first");
    ensure!(
        !fleet.has_archive_key() || client.folder_copy()?.head().slot <= 1,
        "this folder has the history of a fleet that has run since its migration, so its fleet.toml \
         is from before that: use the newer one"
    );
    tidecast_migrate::read(fleet, &named_or_here(fleet, logs)?, admins)
}
