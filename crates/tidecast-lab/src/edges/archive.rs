//! The fleet's archive, which the host of edge 0 serves over TCP, on that edge's peer port.

use tidecast_edge::admin::{Client, Genesis};
use tidecast_trust::{ArchiveAddress, FleetDir};
use tokio::net::TcpListener;
use tokio::runtime::Handle;

use crate::error::{At, Error, cannot};

pub(super) fn address(fleet: &FleetDir) -> ArchiveAddress {
    ArchiveAddress::Server(fleet.edges()[0].peer_address.into())
}

/// Begins the fleet's history, and serves it until the runtime ends. No event touches it.
pub(super) fn start(fleet: &FleetDir, runtime: &Handle) -> Result<(), Error> {
    let folder = FleetDir::folder_beside(fleet.path())?;
    let config = fleet.create_archive_server(&folder, fleet.edges()[0].peer_address)?;
    let served = ArchiveAddress::Folder(config.archive_dir.clone());
    let founded =
        Client::new(fleet).and_then(|client| client.found_with(&served, Genesis::default()));
    founded.map_err(cannot("begin the fleet's history"))?;
    let listener = runtime.block_on(TcpListener::bind(config.listen)).to("serve the archive")?;
    runtime.spawn(tidecast_archive::serve(listener, config));
    Ok(())
}
