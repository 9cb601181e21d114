//! The operator's side.

use std::path::Path;

use futures_util::future::try_join_all;
use serde::de::DeserializeOwned;
use tidecast_trust::{FleetDir, Peer};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::layout::Layout;
use tokio::runtime::{Builder, Runtime};

use super::link::{ask_all, ask_edge, ask_fleet};
use super::protocol::Request;
use super::{Error, Progress, PublishOptions, Published, Status, TitleStatus, publish, status};

/// So many of the longest names fit one message.
const REVOKE_BATCH: usize = 30_000;

/// Runs admin commands against a fleet. Calls block, and several threads may make them at once.
///
/// A command that changes the fleet works with a minority of edges down, is tried for 30 s through
/// elections, and is safe to run again.
#[derive(Debug)]
pub struct Client {
    fleet: FleetDir,
    runtime: Runtime,
}

impl Client {
    /// Checks the operator's credentials. No edge is contacted yet.
    pub fn new(fleet: &FleetDir) -> Result<Self, Error> {
        fleet.admin_tls()?;
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build();
        Ok(Self { fleet: fleet.clone(), runtime: runtime.map_err(Error::Start)? })
    }

    /// Publishes a file. It returns once a majority of edges have synced it and the log lists it.
    pub fn publish(
        &self,
        file: &Path,
        name: Name,
        options: PublishOptions,
        progress: &mut dyn FnMut(Progress),
    ) -> Result<Published, Error> {
        self.runtime.block_on(publish::file(&self.fleet, file, name, options, progress))
    }

    /// Publishes an object that one edge at least has, as after [`tidecast_store::import`].
    pub fn publish_held(
        &self,
        layout: Layout,
        name: Name,
        options: PublishOptions,
    ) -> Result<Published, Error> {
        self.runtime.block_on(publish::held(&self.fleet, layout, name, options))
    }

    /// Asks every edge at once. Dead or frozen edges hold it up by 0.4 s, or 3 s if all are.
    pub fn status(&self) -> Status {
        self.runtime.block_on(status::gather(&self.fleet))
    }

    /// Every title, withdrawn ones too, by name.
    pub fn list(&self) -> Result<Vec<TitleStatus>, Error> {
        // An edge that has not caught up would list nothing.
        self.ask::<()>(Request::Ready)?;
        Ok(self.status().titles)
    }

    /// Takes a title down, and has the edges free its object.
    pub fn withdraw(&self, name: Name) -> Result<(), Error> {
        self.ask(Request::Withdraw(name))
    }

    /// Removes consoles, and returns the first key epoch that locks them out.
    ///
    /// It is tried for 90 s, even with every edge down. An edge takes it before it has a quorum, so
    /// that a fleet that comes back commits it ahead of any new key.
    pub fn revoke(&self, consoles: Vec<ConsoleId>) -> Result<u64, Error> {
        let revoke = |some: &[ConsoleId]| {
            let request = Request::Revoke(some.to_vec());
            async move { ask_all::<u64>(&self.fleet, &request).await }
        };
        let epochs =
            self.runtime.block_on(try_join_all(consoles.chunks(REVOKE_BATCH).map(revoke)))?;
        epochs.into_iter().max().ok_or_else(|| Error::Refused("no console was named".into()))
    }

    /// Tells an edge to send its consoles elsewhere and stop.
    pub fn drain(&self, edge: EdgeId) -> Result<(), Error> {
        if !self.fleet.edges().iter().any(|peer| peer.id == edge) {
            return Err(Error::Refused(format!("the fleet has no edge {edge}")));
        }
        let drained = self.runtime.block_on(ask_edge(&self.fleet, edge, &Request::Drain));
        drained.map_err(|cause| Error::EdgeUnreachable(edge, cause.to_string()))
    }

    /// Adds an edge to the running fleet, or gives one new addresses.
    pub fn add_edge(&self, peer: Peer) -> Result<(), Error> {
        self.ask(Request::AddEdge(peer))
    }

    /// Takes an edge out of the running fleet.
    pub fn remove_edge(&self, edge: EdgeId) -> Result<(), Error> {
        self.ask(Request::RemoveEdge(edge))
    }

    fn ask<T: DeserializeOwned>(&self, request: Request) -> Result<T, Error> {
        self.runtime.block_on(ask_fleet(&self.fleet, &request))
    }
}
