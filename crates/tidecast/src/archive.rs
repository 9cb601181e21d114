//! The archive's commands: `archive`, `init-archive` and `seed-archive`, and the option `--archive`.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use sd_notify::NotifyState;
use tidecast_edge::admin::{self, Client, Genesis, Seed, Seeded};
use tidecast_trust::{ArchiveAddress, ArchiveConfig, EdgeAddress, FleetDir};
use tidecast_wire::ids::EdgeId;
use tokio::net::TcpListener;

use crate::logging::LogOptions;
use crate::{FleetOption, note, say};

/// Every edge tries an archive that was down again within this time.
const EDGES_NOTICE: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Serve {
    /// The server's archive.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    #[command(flatten)]
    log: LogOptions,
}

#[derive(Args)]
pub struct InitArchive {
    #[command(flatten)]
    fleet: FleetOption,
    /// Where edges will reach the server
    #[arg(value_name = "HOST:PORT")]
    address: EdgeAddress,
    /// A new folder, to be moved to its machine
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

#[derive(Args)]
pub struct SeedArchive {
    #[command(flatten)]
    fleet: FleetOption,
    /// A new place for it: a folder, s3://BUCKET/PREFIX or tidecast://HOST:PORT [default: the same place]
    #[arg(long, value_name = "PLACE")]
    archive: Option<ArchiveAddress>,
    /// Go on without most voters' copies, though that may lose bans
    #[arg(long)]
    give_up_later_changes: bool,
    /// Take only this edge's copy, or the folder's, when the copies differ or the fleet has lost changes
    #[arg(long, value_name = "EDGE|folder", value_parser = one_copy, requires = "give_up_later_changes")]
    from: Option<Seed>,
}

/// The option of the commands that begin a fleet's history.
#[derive(Args)]
pub struct ArchiveOption {
    /// Where to keep the fleet's history: a folder that every edge mounts, s3://BUCKET/PREFIX, or
    /// tidecast://HOST:PORT for `tidecast archive` [default: DIR.archive, beside the fleet's folder]
    #[arg(long, value_name = "PLACE")]
    pub archive: Option<ArchiveAddress>,
}

impl ArchiveOption {
    pub fn for_fleet_in(&self, dir: &Path) -> Result<ArchiveAddress> {
        Ok(FleetDir::archive_for(dir, self.archive.clone())?)
    }
}

impl Serve {
    pub fn run(self) -> Result<()> {
        let config = ArchiveConfig::load(&self.config)?;
        let _log = self.log.start_queued()?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (address, bound) = (config.listen, TcpListener::bind(config.listen).await);
            let listener = bound.with_context(|| format!("can't listen on {address}"))?;
            tracing::info!(%address, "serving the archive");
            sd_notify::notify(&[NotifyState::Ready]).context("can't tell systemd")?;
            match tidecast_archive::serve(listener, config).await? {}
        })
    }
}

impl InitArchive {
    pub fn run(self) -> Result<()> {
        write_server(&self.fleet.open()?, &self.address, &self.out)?;
        explain_server(&self.address, &self.out)?;
        Ok(say!("Then run `tidecast seed-archive --archive tidecast://{}`.", self.address)?)
    }
}

impl SeedArchive {
    pub fn run(self) -> Result<()> {
        let (mut fleet, _lock) = self.fleet.open_with_edges()?;
        let old = fleet.archive()?.clone();
        let new = FleetDir::archive_for(fleet.path(), self.archive.clone().or(Some(old)))?;
        let any = if self.give_up_later_changes { Seed::Newest } else { Seed::MostVoters };
        let seeded = Client::new(&fleet)?
            .seed_archive(self.archive.and(Some(&new)), self.from.unwrap_or(any));
        let Seeded { entries, has_moved, has_spare, warnings } =
            seeded.context("the archive is not seeded")?;
        fleet.set_archive(new.clone())?;
        say!("The archive at {new} has the history up to entry {entries}.")?;
        warnings.iter().for_each(|warning| note!("Warning: {warning}."));
        if has_moved {
            say!("Install each edge-N on its host again, and restart the edges.")?;
            if !has_spare {
                say!("Restart them together, since the fleet has no voter to spare.")?;
            }
            return Ok(());
        }
        let (client, began) = (Client::new(&fleet)?, Instant::now());
        while let Some(fault) = unnoticed(&client) {
            if began.elapsed() > EDGES_NOTICE {
                if let Some(admin::Error::LostBans(..)) = fault.downcast_ref() {
                    bail!("the archive is seeded, but {fault}");
                }
                note!("Warning: {fault}");
                break;
            }
            sleep(EDGES_NOTICE / 100);
        }
        Ok(())
    }
}

/// Why the running edges are not yet on a new archive and its history, if that is so.
fn unnoticed(client: &Client) -> Option<anyhow::Error> {
    let status = client.status();
    let has_other_history = || status.can_serve.then(|| client.copy_history().err())?;
    status
        .archive_fault
        .clone()
        .map(anyhow::Error::msg)
        .or_else(|| Some(has_other_history()?.into()))
}

/// Writes a fleet's first entry. A server can't run before its fleet exists, so its folder is made
/// here, with that entry in it.
pub fn found(fleet: &FleetDir, archive: &ArchiveAddress, genesis: Genesis) -> Result<()> {
    let place = match archive {
        ArchiveAddress::Server(address) => {
            let folder = FleetDir::folder_beside(fleet.path())?;
            let begun = fleet.archive_server_in(&folder);
            let server = begun.map_or_else(|| write_server(fleet, address, &folder), Ok)?;
            &ArchiveAddress::Folder(server.archive_dir)
        }
        other => other,
    };
    Ok(Client::new(fleet)?.found_with(place, genesis)?)
}

/// Says what the edges' hosts need to reach an archive that was just founded.
pub fn explain(fleet: &FleetDir) -> Result<()> {
    let is_local = fleet.edges().iter().all(|edge| edge.peer_address.ip().is_loopback());
    let archive = fleet.archive()?;
    say!("The fleet's history is in {archive}. Never roll that back with the edges.")?;
    match archive {
        ArchiveAddress::Server(address) => {
            explain_server(address, &FleetDir::folder_beside(fleet.path())?)?
        }
        _ if is_local => {}
        ArchiveAddress::Folder(_) => say!(
            "Each host must mount that folder at the same path. If they can't, --archive is needed: \
             it takes a bucket or a server."
        )?,
        ArchiveAddress::Bucket { .. } => say!("Each edge needs the bucket's AWS_ variables.")?,
    }
    Ok(())
}

fn write_server(fleet: &FleetDir, address: &EdgeAddress, folder: &Path) -> Result<ArchiveConfig> {
    ensure!(!folder.exists(), "the server's folder, {}, exists already", folder.display());
    ArchiveAddress::Server(address.clone()).check().map_err(anyhow::Error::msg)?;
    let listen = match address {
        EdgeAddress::Ip(address) => *address,
        EdgeAddress::Name(_, port) => SocketAddr::from((Ipv4Addr::UNSPECIFIED, *port)),
    };
    Ok(fleet.create_archive_server(folder, listen)?)
}

fn explain_server(address: &EdgeAddress, folder: &Path) -> Result<()> {
    let folder = folder.display();
    Ok(say!("Move {folder} to {address}, and run `tidecast archive --config archive.toml` in it.")?)
}

fn one_copy(text: &str) -> Result<Seed, &'static str> {
    match text {
        "folder" => Ok(Seed::Folder),
        _ => text
            .parse()
            .map(|id| Seed::Edge(EdgeId(id)))
            .or(Err("give an edge's number, or `folder`")),
    }
}
