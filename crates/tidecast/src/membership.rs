//! Changing a running fleet's edges: `add-edge`, `replace-edge`, `remove-edge` and `drain`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidecast_edge::admin::Client;
use tidecast_net::Network;
use tidecast_trust::{EdgeSpec, FleetDir};
use tidecast_wire::ids::EdgeId;

use crate::init::Ports;
use crate::{FleetOption, say};

#[derive(Args)]
pub struct NewHost {
    /// The new machine's IP address or host name
    host: String,
    #[command(flatten)]
    ports: Ports,
}

#[derive(Args)]
pub struct OneEdge {
    #[command(flatten)]
    fleet: FleetOption,
    /// The edge's number, as `status` shows it
    edge: u16,
}

#[derive(Args)]
pub struct AddEdge {
    #[command(flatten)]
    fleet: FleetOption,
    #[command(flatten)]
    new: NewHost,
}

#[derive(Args)]
pub struct ReplaceEdge {
    #[command(flatten)]
    old: OneEdge,
    #[command(flatten)]
    new: NewHost,
}

impl AddEdge {
    pub fn run(self) -> Result<()> {
        add(&mut self.fleet.open()?, &self.new.spec()?)
    }
}

impl ReplaceEdge {
    pub fn run(self) -> Result<()> {
        let ((mut fleet, old), spec) = (self.old.open()?, self.new.spec()?);
        if fleet.edges().contains(&spec.peer(old)) {
            // To the fleet this is the same edge with an empty disk.
            write_folder(&mut fleet, old, &spec)?;
            return explain_install(old, &spec);
        }
        // The others' configs tie the old ID to the old address.
        add(&mut fleet, &spec)?;
        remove(&mut fleet, old)
    }
}

impl OneEdge {
    pub fn remove(self) -> Result<()> {
        let (mut fleet, id) = self.open()?;
        remove(&mut fleet, id)
    }

    pub fn drain(self) -> Result<()> {
        let (fleet, id) = self.open()?;
        Client::new(&fleet)?.drain(id)?;
        Ok(say!("Edge {id} is sending its consoles to other edges, and will then stop")?)
    }

    fn open(&self) -> Result<(FleetDir, EdgeId)> {
        let (fleet, id) = (self.fleet.open()?, EdgeId(self.edge));
        ensure!(fleet.edges().iter().any(|edge| edge.id == id), "the fleet has no edge {id}");
        Ok((fleet, id))
    }
}

impl NewHost {
    fn spec(&self) -> Result<EdgeSpec> {
        self.ports.on(&self.host)
    }
}

fn write_folder(fleet: &mut FleetDir, id: EdgeId, spec: &EdgeSpec) -> Result<()> {
    let on_real_hosts = matches!(fleet.console_profile().network, Network::Kernel { .. });
    ensure!(on_real_hosts, "a fleet from `up` can't take another host: make one with `init`");
    Ok(fleet.put_edge(id, spec)?)
}

/// Run again after a failure, it finishes adding the same edge.
fn add(fleet: &mut FleetDir, spec: &EdgeSpec) -> Result<()> {
    let written =
        fleet.edges().iter().find(|edge| **edge == spec.peer(edge.id)).map(|edge| edge.id);
    let id = written.unwrap_or(fleet.next_edge_id());
    if written.is_none() {
        write_folder(fleet, id, spec)?;
    }
    Client::new(fleet)?
        .add_edge(spec.peer(id))
        .context("the edge's folder is written, but the fleet was not told: run this again")?;
    explain_install(id, spec)
}

fn remove(fleet: &mut FleetDir, id: EdgeId) -> Result<()> {
    Client::new(fleet)?.remove_edge(id)?;
    fleet.remove_edge(id)?;
    Ok(say!("Removed edge {id}. Stop it if it still runs.")?)
}

fn explain_install(id: EdgeId, spec: &EdgeSpec) -> Result<()> {
    let host = spec.console_address.ip();
    Ok(say!(
        "Copy edge-{id} to {host}, and run `tidecast edge --config edge-{id}/edge.toml` there."
    )?)
}
