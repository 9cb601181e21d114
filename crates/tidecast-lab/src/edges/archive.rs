//! The fleet's archive, which the host of edge 0 serves over TCP, on that edge's peer port.

use std::ops::Range;

use tidecast_edge::admin::{Client, Edge, Genesis, Members};
use tidecast_report::Scenario;
use tidecast_trust::{ArchiveAddress, ArchiveConfig, FleetDir, Peer};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::error::{At, Error, cannot};

pub(super) struct Archive {
    config: ArchiveConfig,
    /// The edges of its site, if it has one.
    site: Option<Range<u16>>,
    runtime: Handle,
    server: Option<JoinHandle<()>>,
}

pub(super) fn address(fleet: &FleetDir) -> ArchiveAddress {
    ArchiveAddress::Server(fleet.edges()[0].peer_address.into())
}

impl Archive {
    /// Begins the history of a fleet with the scenario's sites, and serves it.
    pub fn start(scenario: &Scenario, fleet: &FleetDir, runtime: &Handle) -> Result<Self, Error> {
        let folder = FleetDir::folder_beside(fleet.path())?;
        let config = fleet.create_archive_server(&folder, fleet.edges()[0].peer_address)?;
        let in_its_site = |peer: &Peer| {
            let site = scenario.site_of(peer.id.0).map(|site| site.name.clone());
            Edge { site, ..Edge::from(*peer) }
        };
        let members = Members::first(fleet.edges().iter().map(in_its_site));
        let genesis = Genesis { members, ..Genesis::default() };
        let served = ArchiveAddress::Folder(config.archive_dir.clone());
        let founded = Client::new(fleet).and_then(|client| client.found_with(&served, genesis));
        founded.map_err(cannot("begin the fleet's history"))?;
        let site = scenario.sites.iter().find(|site| site.has_archive).map(|it| it.edges.clone());
        let mut archive = Self { config, site, runtime: runtime.clone(), server: None };
        archive.follow_site(|_| false)?;
        Ok(archive)
    }

    /// Serves unless every edge of its site is lost.
    pub fn follow_site(&mut self, is_lost: impl Fn(u16) -> bool) -> Result<(), Error> {
        if self.site.clone().is_some_and(|mut edges| edges.all(is_lost)) {
            if let Some(server) = self.server.take() {
                server.abort();
                // Its port is free only once it has ended.
                self.runtime.block_on(server).ok();
            }
        } else if self.server.is_none() {
            let listener = self.runtime.block_on(TcpListener::bind(self.config.listen));
            let serve =
                tidecast_archive::serve(listener.to("serve the archive")?, self.config.clone());
            self.server = Some(self.runtime.spawn(async {
                let Err(error) = serve.await;
                tracing::error!(%error, "the archive can't be served");
            }));
        }
        Ok(())
    }
}
