//! `tidecast init`.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tidecast_edge::admin::{Genesis, Members, vital_site_warning};
use tidecast_net::Network;
use tidecast_trust::units::Rate;
use tidecast_trust::{
    ChannelSettings, EdgeAddress, EdgeConfig, EdgeSpec, FleetDir, FleetSpec, Peer,
};
use tidecast_wire::catalogue::Provider;
use tidecast_wire::catalogue::groups::GroupRange;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::mtu::Mtu;

use crate::archive::{self, ArchiveOption};
use crate::host::Host;
use crate::{note, say};

const METRICS_LISTEN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 9433);
const CONSOLE_PORT: u16 = 4433;
const PEER_PORT: u16 = 4435;

#[derive(Args)]
pub struct Init {
    /// The folder to make
    #[arg(long, visible_alias = "fleet")]
    dir: PathBuf,
    /// The edges' IP addresses or host names, separated by spaces or commas. To serve both IPv4 and
    /// IPv6, give each edge one of each, as in 192.0.2.1+2001:db8::1. Add @SITE to spread the votes over sites
    #[arg(required = true, value_name = "HOST", value_delimiter = ',')]
    hosts: Vec<String>,
    /// An edge that only votes and serves nobody, as at a third site
    #[arg(long, value_name = "HOST")]
    voter: Vec<String>,
    /// List these in console.toml in place of the edges' addresses, such as edges.example.net:4433
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    profile_edges: Vec<EdgeAddress>,
    /// What the edges may send in all, such as 40Gbit
    #[arg(long, value_name = "RATE")]
    backbone: Rate,
    /// The slowest link that many consoles share [default: the backbone]
    #[arg(long, value_name = "RATE")]
    narrowest_link: Option<Rate>,
    /// What each edge's network port carries, such as 25Gbit [default: until packets queue there]
    #[arg(long, value_name = "RATE")]
    port_rate: Option<Rate>,
    /// The slowest line on sale
    #[arg(long, value_name = "RATE", default_value = "25Mbit")]
    slowest_line: Rate,
    /// The fastest line on sale
    #[arg(long, value_name = "RATE", default_value = "1Gbit")]
    fastest_line: Rate,
    /// The interface on which edges send multicast [default: the routing table's choice]
    #[arg(long)]
    interface: Option<String>,
    /// The hop limit of multicast packets
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..))]
    ttl: u8,
    /// The largest multicast IP packet that reaches every home, from 1280 to 9000
    #[arg(long, value_name = "BYTES", default_value_t = Mtu::DEFAULT.into())]
    mtu: i64,
    /// The prefix from which titles get their multicast groups [default: 232.0.0.0/8 or ff3e::8000:0/97]
    #[arg(long, value_name = "PREFIX")]
    groups: Option<GroupRange>,
    /// The DSCP of multicast packets, from 0 to 63
    #[arg(long, default_value_t = 0)]
    dscp: u8,
    #[command(flatten)]
    ports: Ports,
    #[command(flatten)]
    archive: ArchiveOption,
}

/// Where on its host a new edge listens.
#[derive(Args)]
pub struct Ports {
    /// The UDP and TCP port for consoles [default: that of an edge which is on the host already, or else 4433]
    #[arg(long, value_name = "PORT")]
    console_port: Option<u16>,
    /// The UDP port for other edges and admin commands [default: likewise, or else 4435]
    #[arg(long, value_name = "PORT")]
    peer_port: Option<u16>,
    /// Where metrics and the health check are served, with no authentication
    /// [default: as on the fleet's other edges, or else 127.0.0.1:9433]
    #[arg(long, value_name = "ADDRESS")]
    metrics_listen: Option<SocketAddr>,
}

impl Init {
    pub fn run(self) -> Result<()> {
        let named = self
            .hosts
            .iter()
            .map(|it| (it.trim(), true))
            .chain(self.voter.iter().map(|it| (it.trim(), false)));
        let hosts = named
            .filter(|(text, _)| !text.is_empty())
            .map(|(text, serves)| Host::parse(text, serves));
        let hosts = hosts.collect::<Result<Vec<_>>>()?;
        let spec = FleetSpec {
            edges: hosts
                .iter()
                .map(|host| self.ports.on(host.address, None, &[]))
                .collect::<Result<_>>()?,
            network: Network::Kernel { interface: self.interface, ttl: self.ttl },
            provider: Provider {
                slowest_line_bps: self.slowest_line.0,
                fastest_line_bps: self.fastest_line.0,
                backbone_bps: self.backbone.0,
                narrowest_link_bps: self.narrowest_link.unwrap_or(self.backbone).0,
            },
        };
        let channels =
            ChannelSettings { mtu: self.mtu.try_into()?, groups: self.groups, dscp: self.dscp };
        let with_ipv6 = spec.edges.iter().filter(|edge| edge.ipv6_address.is_some()).count();
        ensure!(
            [0, spec.edges.len()].contains(&with_ipv6),
            "give every edge an IPv6 address too, or none"
        );
        crate::workable::check_fleet(&spec, &channels, self.port_rate)?;
        crate::workable::check_profile_edges(&self.profile_edges)?;
        let described = (0..).map(EdgeId).zip(&spec.edges).zip(&hosts);
        let members =
            Members::first(described.map(|((id, spec), host)| host.edge(spec.peer(id), None)));
        ensure!(hosts.iter().any(|host| host.serves), "a fleet needs an edge that serves consoles");
        let settings = |fleet: &mut FleetDir| {
            members.edges.values().for_each(|edge| fleet.set_serves(edge.peer.id, edge.serves));
            for edge in fleet.edges() {
                set_port_rate(fleet, edge.id, self.port_rate)?;
            }
            Ok(fleet.set_profile_edges(self.profile_edges)?)
        };
        let fleet = create(&self.dir, &spec, channels, members.clone(), &self.archive, settings)?;
        say!("Made a fleet in {}. Keep its *.key files secret.", fleet.path().display())?;
        for edge in fleet.edges() {
            say!("  Copy edge-{} to {}", edge.id, edge.console_address.ip())?;
        }
        for site in members.vital_sites() {
            note!("Warning: {}.", vital_site_warning(site));
        }
        if fleet.edges().len() == 2 {
            note!("Warning: a fleet of 2 edges stops when either does. It takes 3 to outlast one.");
        }
        if spec.provider.narrowest_link_bps.min(spec.provider.backbone_bps)
            < spec.provider.fastest_line_bps
        {
            note!(
                "Warning: a shared link is slower than the fastest line, so it will hold those lines back."
            );
        }
        archive::explain(&fleet)?;
        say!("On each host, run `tidecast edge --config edge-N/edge.toml`.")?;
        say!(
            "Then wait for the fleet with `tidecast status --fleet {} --wait 1m`.",
            self.dir.display()
        )?;
        Ok(say!("Give each console console.toml, and a token from `tidecast token`.")?)
    }
}

impl Ports {
    /// An edge on `host`. Unless told otherwise, it serves metrics the way that `sibling` does, and
    /// has the ports of the first of `edges` that is on that host, so that an address alone names that edge.
    pub fn on(&self, host: &str, sibling: Option<&EdgeConfig>, edges: &[Peer]) -> Result<EdgeSpec> {
        let (ip, ipv6) = resolve(host)?;
        let there = edges.iter().find(|edge| edge.peer_address.ip() == ip);
        let console_port =
            self.console_port.or(there.map(|it| it.console_address.port())).unwrap_or(CONSOLE_PORT);
        let peer_port =
            self.peer_port.or(there.map(|it| it.peer_address.port())).unwrap_or(PEER_PORT);
        let inherited = sibling.and_then(|sibling| {
            let address = sibling.metrics_listen?;
            let on_any_host = address.ip().is_loopback() || address.ip().is_unspecified();
            Some(if on_any_host { address } else { (ip, address.port()).into() })
        });
        let mut metrics = self.metrics_listen.or(inherited).unwrap_or(METRICS_LISTEN);
        // Edges on 127.0.0.x share a machine, and can't share a port on one address.
        if ip.is_loopback() && metrics.ip().is_loopback() {
            metrics.set_ip(ip);
        }
        Ok(EdgeSpec {
            console_address: (ip, console_port).into(),
            ipv6_address: ipv6.map(|ip| (ip, console_port).into()),
            peer_address: (ip, peer_port).into(),
            metrics_listen: Some(metrics),
        })
    }
}

/// Makes a fleet's folder, and begins its history. If it fails or is killed, it leaves no fleet.
pub fn create(
    dir: &Path,
    spec: &FleetSpec,
    channels: ChannelSettings,
    members: Members,
    archive: &ArchiveOption,
    settings: impl FnOnce(&mut FleetDir) -> Result<()>,
) -> Result<FleetDir> {
    let archive = archive.for_fleet_in(dir)?;
    let mut fleet = FleetDir::draft(dir, spec, channels, archive.clone())?;
    settings(&mut fleet)?;
    match archive::found(&fleet, &archive, Genesis { members, ..Genesis::default() }) {
        Ok(()) => Ok(fleet.finish()?),
        Err(error) => {
            FleetDir::discard_draft(dir)?;
            std::fs::remove_dir(dir).ok();
            Err(error.context("no fleet was made, as it needs an --archive that works"))
        }
    }
}

/// Writes a port's rate, if one is known, into an edge's new config.
fn set_port_rate(fleet: &FleetDir, id: EdgeId, port_rate: Option<Rate>) -> Result<()> {
    if port_rate.is_some() {
        let path = fleet.edge_config_path(id);
        let mut config = EdgeConfig::load(&path)?;
        config.port_rate = port_rate;
        config.save(&path)?;
    }
    Ok(())
}

/// An edge's address, and any IPv6 one beside it. An SSM join names its source, so an edge can't have
/// two in one family.
fn resolve(hosts: &str) -> Result<(IpAddr, Option<IpAddr>)> {
    let mut addresses = BTreeSet::new();
    for host in hosts.split('+') {
        let found = (host, 0)
            .to_socket_addrs()
            .with_context(|| format!("{host:?} is not an IP address or a known host name"))?;
        addresses.extend(found.map(|address| address.ip()));
    }
    match Vec::from_iter(addresses)[..] {
        [ip] => Ok((ip, None)),
        [ipv4 @ IpAddr::V4(_), ipv6 @ IpAddr::V6(_)] => Ok((ipv4, Some(ipv6))),
        ref several => {
            bail!("{hosts} has the addresses {several:?}: give the one to use, or IPV4+IPV6")
        }
    }
}
