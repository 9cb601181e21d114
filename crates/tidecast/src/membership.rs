//! Changing a running fleet's edges: `add-edge`, `replace-edge`, `remove-edge`, `drain` and `continue-without`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use tidecast_edge::admin::{self, Client, Step};
use tidecast_net::Network;
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, Role};
use tidecast_wire::ids::EdgeId;

use crate::host::Host;
use crate::init::Ports;
use crate::{FleetOption, certificates, say};

#[derive(Args)]
pub struct NewHost {
    /// The new machine's IP address or host name, with any @SITE
    host: String,
    /// Have it only vote, and serve nobody
    #[arg(long)]
    voter: bool,
    #[command(flatten)]
    ports: Ports,
}

#[derive(Args)]
pub struct OneEdge {
    #[command(flatten)]
    fleet: FleetOption,
    /// The edge's number, as `status` shows it
    edge: u16,
    /// Go on even if the fleet then has no majority, or a title too few copies
    #[arg(long)]
    force: bool,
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

#[derive(Args)]
pub struct ContinueWithout {
    #[command(flatten)]
    fleet: FleetOption,
    /// The numbers of the edges that are off. If one still runs, it may serve consoles that the others have revoked
    #[arg(required = true, value_name = "EDGE")]
    edges: Vec<u16>,
}

impl ContinueWithout {
    pub fn run(self) -> Result<()> {
        let client = self.fleet.client()?;
        client.continue_without(self.edges.into_iter().map(EdgeId).collect())?;
        Ok(say!("The other edges go on as the fleet.")?)
    }
}

impl AddEdge {
    pub fn run(self) -> Result<()> {
        self.fleet.follow_edges(&self.fleet.client()?);
        let (mut fleet, _lock) = self.fleet.open_to_change()?;
        let spec = self.new.spec(&fleet)?;
        add(&mut fleet, &spec, &self.new.host()?)?;
        self.fleet.copy_history_or_warn(&Client::new(&fleet)?);
        Ok(())
    }
}

impl ReplaceEdge {
    pub fn run(self) -> Result<()> {
        let (mut fleet, _lock) = self.old.fleet.open_to_change()?;
        let spec = self.new.spec(&fleet)?;
        if fleet.edges().contains(&spec.peer(EdgeId(self.old.edge))) {
            // To the fleet this is the same edge with an empty disk.
            return self.old.take_out(&mut fleet, Step::Stop, |fleet, client, old| {
                let held = fleet
                    .certificates(&[])?
                    .into_iter()
                    .filter(|c| c.role() == Some(Role::Edge(old)));
                let serials = Vec::from_iter(held.map(|certificate| certificate.serial));
                client.still_spare()?;
                write_folder(fleet, old, &spec)?;
                explain_install(old, &spec)?;
                // The old machine's disk may end up anywhere.
                certificates::revoke(fleet, &Client::new(fleet)?, &serials, &[old])
            });
        }
        // An edge that has not joined yet may be this command's own, from a run that failed.
        let voters = Client::new(&fleet)?.status().voters;
        let address = spec.peer_address;
        let members = self.old.fleet.client()?.members()?.edges;
        let has_it = |id: &&EdgeId| {
            members.get(id).is_some_and(|it| it.peer.peer_address == address)
                && id.0 != self.old.edge
        };
        if let Some(voter) = voters.iter().find(has_it) {
            let old = self.old.edge;
            bail!(
                "edge {voter} is at {address} already. Give the new machine's address. If edge {voter} \
                 is the replacement, finish with `tidecast remove-edge {old}`"
            );
        }
        let mut host = self.new.host()?;
        if let Some(old) = members.get(&EdgeId(self.old.edge)) {
            (host.site, host.serves) = (host.site.or(old.site.clone()), host.serves && old.serves);
        }
        // The others' configs tie the old ID to the old address.
        self.old.take_out(&mut fleet, Step::Remove, |fleet, client, old| {
            add(fleet, &spec, &host)?;
            remove(fleet, client, old)
        })
    }
}

impl OneEdge {
    pub fn remove(self) -> Result<()> {
        let (mut fleet, _lock) = self.fleet.open_to_change()?;
        self.take_out(&mut fleet, Step::Remove, remove)
    }

    pub fn drain(self) -> Result<()> {
        self.take_out(&mut self.fleet.open()?, Step::Stop, |_, client, id| {
            client.drain(id)?;
            Ok(say!("Edge {id} is sending its consoles to other edges, and will then stop")?)
        })
    }

    /// Runs `work` if the fleet can spare the edge.
    fn take_out(
        &self,
        fleet: &mut FleetDir,
        step: Step,
        work: impl FnOnce(&mut FleetDir, &Client, EdgeId) -> Result<()>,
    ) -> Result<()> {
        let (id, client) = (EdgeId(self.edge), Client::new(fleet)?);
        let is_listed = fleet.edges().iter().any(|edge| edge.id == id);
        // After a restore, or another admin's change, the log has other edges than the folder.
        let members = (step == Step::Remove).then(|| client.members()).transpose()?;
        let is_member = members.as_ref().map_or(is_listed, |it| it.edges.contains_key(&id));
        ensure!(is_listed || members.is_some_and(|it| it.knows(id)), "the fleet has no edge {id}");
        if self.force || !is_member {
            return work(fleet, &client, id);
        }
        client.if_spare(id, step, || work(fleet, &client, id)).map_err(|refusal| {
            anyhow!("{refusal}. Nothing was changed. Mend that first, or override it with --force")
        })?
    }
}

impl NewHost {
    fn host(&self) -> Result<Host<'_>> {
        Host::parse(&self.host, !self.voter)
    }

    fn spec(&self, fleet: &FleetDir) -> Result<EdgeSpec> {
        let spec = self.ports.on(self.host()?.address, sibling(fleet).as_ref())?;
        ensure!(
            spec.ipv6_address.is_some()
                || fleet.edges().iter().any(|edge| edge.ipv6_address.is_none()),
            "the fleet serves IPv6 too, so give both addresses, as in 192.0.2.1+2001:db8::1"
        );
        Ok(spec)
    }
}

/// The newest edge whose folder has not been moved to its host. A new edge is set up like it.
fn sibling(fleet: &FleetDir) -> Option<EdgeConfig> {
    let mut configs = fleet.edges().iter().rev().map(|edge| fleet.edge_config_path(edge.id));
    configs.find_map(|path| EdgeConfig::load(path).ok())
}

fn write_folder(fleet: &mut FleetDir, id: EdgeId, spec: &EdgeSpec) -> Result<()> {
    let on_real_hosts = matches!(fleet.console_profile().network, Network::Kernel { .. });
    ensure!(on_real_hosts, "a fleet from `up` can't take another host: make one with `init`");
    let (sibling, path) = (sibling(fleet), fleet.edge_config_path(id));
    fleet.put_edge(id, spec)?;
    let Some(sibling) = sibling else { return Ok(()) };
    let mut config = EdgeConfig::load(&path)?;
    config.port_rate = sibling.port_rate;
    config.max_members = sibling.max_members;
    config.max_connections = sibling.max_connections;
    config.scrub_every = sibling.scrub_every;
    config.channels = sibling.channels;
    Ok(config.save(path)?)
}

/// Run again after a failure, it finishes adding the same edge.
fn add(fleet: &mut FleetDir, spec: &EdgeSpec, host: &Host<'_>) -> Result<()> {
    let written =
        fleet.edges().iter().find(|edge| **edge == spec.peer(edge.id)).map(|edge| edge.id);
    let id = written.unwrap_or(fleet.next_edge_id());
    if written.is_none() {
        // A fleet that is down should leave the folder as it is.
        Client::new(fleet)?.members().context("the edge was not added")?;
        fleet.hide_from_consoles((!host.serves).then_some(id));
        write_folder(fleet, id, spec)?;
    }
    match Client::new(fleet)?.add_edge(host.edge(spec.peer(id))) {
        Ok(()) => explain_install(id, spec),
        Err(refusal @ admin::Error::Refused(_)) if written.is_none() => {
            fleet.remove_edge(id)?;
            Err(refusal).context("the edge was not added")
        }
        Err(error) => Err(error)
            .context("the edge's folder is written, but the fleet was not told: run this again"),
    }
}

fn remove(fleet: &mut FleetDir, client: &Client, id: EdgeId) -> Result<()> {
    client.remove_edge(id)?;
    fleet.remove_edge(id)?;
    Ok(say!("Removed edge {id}. Stop it if it still runs.")?)
}

fn explain_install(id: EdgeId, spec: &EdgeSpec) -> Result<()> {
    let host = spec.console_address.ip();
    Ok(say!(
        "Copy edge-{id} to {host}, and run `tidecast edge --config edge-{id}/edge.toml` there."
    )?)
}
