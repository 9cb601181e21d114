//! Changing a running fleet's edges: `add-edge`, `replace-edge`, `remove-edge`, `drain` and `continue-without`.

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::Args;
use tidecast_edge::admin::{self, Client, Edge, Health, Members, Step};
use tidecast_net::Network;
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, Peer, Role};
use tidecast_wire::ids::EdgeId;

use crate::fleet_option::is_made;
use crate::host::Host;
use crate::init::Ports;
use crate::{FleetOption, certificates, note, say};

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
        let edges = self.edges.into_iter().map(EdgeId).collect();
        // It only reads the folder, which may be a snapshot.
        let client = Client::new(&self.fleet.client()?.informed_folder())?;
        client.continue_without(edges)?;
        say!("The other edges go on as the fleet.")?;
        note!("Repeat any ban that exited 3 from another folder, since they may not have it.");
        self.fleet.witness(&client, Ok(()))
    }
}

impl AddEdge {
    pub fn run(self) -> Result<()> {
        self.fleet.change_both(|fleet| {
            let spec = self.new.spec(fleet, None)?;
            add(fleet, &spec, &self.new.host()?)
        })
    }
}

impl ReplaceEdge {
    pub fn run(self) -> Result<()> {
        self.old.fleet.change_both(|fleet| {
            let (spec, host) =
                (self.new.spec(fleet, Some(EdgeId(self.old.edge)))?, self.new.host()?);
            match fleet.edges().contains(&spec.peer(EdgeId(self.old.edge))) {
                true => self.at_same_address(fleet, &spec, &host),
                false => self.at_new_address(fleet, &spec, host),
            }
        })
    }

    /// To the fleet this is the same edge with an empty disk.
    fn at_same_address(
        &self,
        fleet: &mut FleetDir,
        spec: &EdgeSpec,
        host: &Host<'_>,
    ) -> Result<()> {
        self.check_is_off(fleet)?;
        self.old.take_out(fleet, Step::Stop, |fleet, client, old| {
            let serials = certificates::all_of(fleet, &Role::Edge(old).name())?;
            check_new(fleet, old, spec)?;
            client.still_spare()?;
            if host.site.is_some() || !host.serves {
                let mut client = Client::new(fleet)?;
                client.begin()?;
                let member = client.members()?.edges.remove(&old);
                let edge = host.edge(spec.peer(old), member.as_ref());
                fleet.set_serves(old, edge.serves);
                go_on(client.add_edge(edge).map_err(Into::into))?;
            }
            // This comes first, as it covers every certificate that was issued before it.
            fleet.revoke(&serials)?;
            write_folder(fleet, old, spec)?;
            explain_install(old, spec)?;
            // The old machine's disk may end up anywhere.
            certificates::revoke(fleet, &Client::new(fleet)?, &serials, &[old])
        })
    }

    /// What runs at that address may be the new machine, if the command is being run again.
    fn check_is_off(&self, fleet: &FleetDir) -> Result<()> {
        let id = EdgeId(self.old.edge);
        let was_replaced = fleet.revocations()?.generation_of(&Role::Edge(id).name()) > 0;
        if self.old.force && !was_replaced {
            return Ok(());
        }
        let edge = Client::new(fleet)?.status().edges.into_iter().find(|edge| edge.id == id);
        ensure!(
            edge.and_then(|edge| edge.report).is_none_or(|it| it.health == Health::Draining),
            "edge {id} is running at that address, so nothing was changed. If that is the new machine, the \
             replacement has been made. If it is the old one, drain it first"
        );
        Ok(())
    }

    fn at_new_address(
        &self,
        fleet: &mut FleetDir,
        spec: &EdgeSpec,
        mut host: Host<'_>,
    ) -> Result<()> {
        let (members, old) = (Client::new(fleet)?.members()?, EdgeId(self.old.edge));
        // An edge that has not joined yet may be this command's own, from a run that failed.
        let mut others = members.edges.values().map(|it| it.peer).filter(|it| it.id != old);
        if let Some(Peer { id, peer_address, .. }) = others
            .find(|it| it.peer_address == spec.peer_address && !members.joining.contains(&it.id))
        {
            bail!(
                "edge {id} is at {peer_address} already. Give the new machine's address. If edge {id} \
                 is the replacement, finish with `tidecast remove-edge {old}`"
            );
        }
        Edge { site: host.site, serves: host.serves, .. } =
            host.edge(spec.peer(old), members.edges.get(&old));
        // The others' configs tie the old ID to the old address.
        self.old.take_out(fleet, Step::Remove, |fleet, client, old| {
            go_on(add(fleet, spec, &host))?;
            remove(fleet, client, old)
        })
    }
}

impl OneEdge {
    pub fn remove(self) -> Result<()> {
        self.fleet.change_both(|fleet| self.take_out(fleet, Step::Remove, remove))
    }

    pub fn drain(self) -> Result<()> {
        let mut fleet = self.fleet.client()?.informed_folder();
        self.take_out(&mut fleet, Step::Stop, |_, client, id| {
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

    fn spec(&self, fleet: &FleetDir, replaced: Option<EdgeId>) -> Result<EdgeSpec> {
        let mut edges = fleet.edges().to_vec();
        edges.sort_by_key(|edge| Some(edge.id) != replaced);
        let spec = self.ports.on(self.host()?.address, sibling(fleet).as_ref(), &edges)?;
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

fn check_new(fleet: &FleetDir, id: EdgeId, spec: &EdgeSpec) -> Result<()> {
    let on_real_hosts = matches!(fleet.console_profile().network, Network::Kernel { .. });
    ensure!(on_real_hosts, "a fleet from `up` can't take another host: make one with `init`");
    fleet.check_edge(id, spec)?;
    Ok(Client::new(fleet)?.check_archive_has_not_moved()?)
}

fn write_folder(fleet: &mut FleetDir, id: EdgeId, spec: &EdgeSpec) -> Result<()> {
    let model = EdgeConfig::load(fleet.edge_config_path(id)).ok().or_else(|| sibling(fleet));
    Ok(fleet.put_edge_like(id, spec, model)?)
}

/// The fleet is told first, so that a refusal leaves the folder as it was. Run again after a
/// failure, it finishes adding the same edge.
fn add(fleet: &mut FleetDir, spec: &EdgeSpec, host: &Host<'_>) -> Result<()> {
    const NOT_ADDED: &str = "the edge was not added";
    let mut client = Client::new(fleet)?;
    let members = client.begin().and_then(|()| client.members()).context(NOT_ADDED)?;
    let id = number_for(spec, fleet, &members);
    let member = members.edges.get(&id);
    let has_joined = member.is_some() && !members.joining.contains(&id);
    let edge = host.edge(spec.peer(id), member);
    check_new(fleet, id, spec).context(NOT_ADDED)?;
    fleet.set_serves(id, edge.serves);
    let told = match has_joined && member.is_some_and(|old| old.serves && !edge.serves) {
        true => client.if_spare(id, Step::Stop, || client.add_edge(edge)).with_context(|| {
            format!(
                "edge {id} is at that address already, and would stop serving. Nothing was changed"
            )
        })?,
        false => client.add_edge(edge),
    };
    let told = match told {
        Err(refusal @ (admin::Error::Refused(_) | admin::Error::Overtaken(_))) => {
            return Err(refusal).context(NOT_ADDED);
        }
        Err(error) if !error.is_unconfirmed() => {
            return Err(error).context("the fleet did not confirm the edge: run this again");
        }
        told => told,
    };
    // The folder of one that has joined may have been moved to its host.
    match fleet.edges().contains(&spec.peer(id))
        && (has_joined || fleet.edge_config_path(id).exists())
    {
        true => fleet.save_edges().map_err(Into::into),
        false => write_folder(fleet, id, spec),
    }
    .context("the fleet has the edge, but its folder is not written: run this again")?;
    explain_install(id, spec)?;
    Ok(told?)
}

/// Passes a step that the fleet has taken, confirmed or not. Changes are confirmed in order, so the last speaks for all.
fn go_on(step: Result<()>) -> Result<()> {
    if is_made(&step) { Ok(()) } else { step }
}

/// The number that these addresses have already, or else one that neither the fleet nor the folder has used.
fn number_for(spec: &EdgeSpec, fleet: &FleetDir, members: &Members) -> EdgeId {
    let only_listed = fleet.edges().iter().filter(|edge| !members.knows(edge.id));
    let mut known = members.edges.values().map(|edge| &edge.peer).chain(only_listed);
    known.find(|edge| **edge == spec.peer(edge.id)).map(|edge| edge.id).unwrap_or_else(|| {
        let used = members.edges.keys().chain(&members.removed);
        used.map(|id| EdgeId(id.0.saturating_add(1))).fold(fleet.next_edge_id(), Ord::max)
    })
}

fn remove(fleet: &mut FleetDir, client: &Client, id: EdgeId) -> Result<()> {
    let removal = client.remove_edge(id);
    if removal.as_ref().is_err_and(|error| error.is_unconfirmed()) {
        note!(
            "Warning: edge {id} votes until its removal is confirmed. If it runs, keep it running."
        );
    }
    removal?;
    fleet.remove_edge(id)?;
    Ok(say!("Removed edge {id}. Stop it if it still runs.")?)
}

fn explain_install(id: EdgeId, spec: &EdgeSpec) -> Result<()> {
    let host = spec.console_address.ip();
    Ok(say!(
        "Copy edge-{id} to {host}, and run `tidecast edge --config edge-{id}/edge.toml` there."
    )?)
}
