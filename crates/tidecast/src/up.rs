//! `tidecast up`: a fleet and a fabric on this machine, each a process of its own.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader};
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use tidecast_edge::admin::{Client, Members};
use tidecast_fabric::{Fabric, FreePorts, Node, Options, Topology, edge_address};
use tidecast_net::Network;
use tidecast_trust::{ChannelSettings, EdgeConfig, EdgeSpec, FleetDir, FleetSpec, Peer};
use tidecast_wire::catalogue::Provider;

use crate::archive::ArchiveOption;
use crate::children::{Children, this_program};
use crate::interrupt::Interrupt;
use crate::migrate::migrate;
use crate::watch::Page;
use crate::{init, note, say};

const TICK: Duration = Duration::from_millis(100);
const DEFAULT_EDGES: u16 = 3;
const ANY_PORT: (Ipv4Addr, u16) = (Ipv4Addr::LOCALHOST, 0);
/// Every console gets a line of the fastest kind.
const PROVIDER: Provider = Provider {
    slowest_line_bps: 25_000_000,
    fastest_line_bps: 500_000_000,
    backbone_bps: 10_000_000_000,
    narrowest_link_bps: 10_000_000_000,
};

/// How often a start that is held up says why.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct Up {
    /// How many edges [default: 3, or as many as DIR has]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=64))]
    edges: Option<u16>,
    /// The fleet's folder, with its logs and objects. A fleet that is there already is started again
    #[arg(long, visible_alias = "fleet")]
    dir: PathBuf,
    #[command(flatten)]
    archive: ArchiveOption,
}

/// The fabric's process. It prints how to attach to it, and runs until its input closes.
#[derive(Args)]
pub struct LocalFabric {
    edges: usize,
    /// A fleet that has run before. Studios' folders and consoles' profiles name its fabric
    fleet: Option<PathBuf>,
}

impl Up {
    pub fn run(self) -> Result<()> {
        let interrupt = Interrupt::catch()?;
        let existing = self.existing_fleet()?;
        let _only_user = self.lock()?;
        let existing = existing.map(|fleet| self.with_archive(fleet)).transpose()?;
        let edges = match &existing {
            Some(fleet) => fleet.edges().iter().map(|edge| edge.id.0 + 1).max().unwrap_or(0),
            None => self.edges.unwrap_or(DEFAULT_EDGES),
        };
        let mut children = Children::default();
        let network = start_fabric(&mut children, edges, existing.as_ref().map(|_| &*self.dir))?;
        // Claimed until the edges have bound them, so that another `up` can't choose the same.
        let ports = FreePorts::claim(if existing.is_some() { 0 } else { edges })?;
        let fleet = match existing {
            Some(fleet) => move_to(fleet, network)?,
            None => {
                let edges = on_ports_from(ports.first, edges);
                let spec = FleetSpec { edges, network, provider: PROVIDER };
                init::create(
                    &self.dir,
                    &spec,
                    ChannelSettings::default(),
                    Members::default(),
                    &self.archive,
                    |_| Ok(()),
                )?
            }
        };
        say!("archive: {}", fleet.archive()?)?;
        for edge in fleet.edges() {
            start_edge(&mut children, &fleet, edge)?;
        }

        let client = Client::new(&fleet)?;
        let mut explain_at = Instant::now() + PATIENCE;
        while let Some(hindrance) = hindrance(&client) {
            if Instant::now() >= explain_at {
                note!("Still waiting for {hindrance}");
                explain_at = Instant::now() + PATIENCE;
            }
            let ended = children.take_ended();
            ensure!(ended.is_none(), "{}", ended.unwrap_or_default());
            if interrupt.happened() {
                return Ok(());
            }
            sleep(TICK);
        }
        drop(ports);
        let dir = self.dir.display();
        let page = Page::local(self.dir.clone())?;
        say!("watch: {}", page.url)?;
        say!("The fleet is up until Ctrl-C. In another terminal:")?;
        say!("  tidecast publish --fleet {dir} FILE --name NAME")?;
        say!("  tidecast get --fleet {dir} NAME -o COPY")?;
        // An edge that ends stays down, so that failures can be tried out by hand.
        while !interrupt.happened() {
            match children.take_ended() {
                Some(news) => note!("{news}"),
                None => sleep(TICK),
            }
        }
        Ok(())
    }

    fn existing_fleet(&self) -> Result<Option<FleetDir>> {
        if !FleetDir::exists(&self.dir) {
            return Ok(None);
        }
        let (fleet, dir) = (FleetDir::open(&self.dir)?, self.dir.display());
        let local = matches!(fleet.console_profile().network, Network::Fabric(_));
        ensure!(local, "{dir} holds a fleet for real hosts: give `up` a folder of its own");
        let found = fleet.edges().len();
        let as_asked = self.edges.is_none_or(|edges| usize::from(edges) == found);
        ensure!(
            as_asked,
            "{dir} holds a fleet of {found} edges: leave out --edges, or use a new folder"
        );
        Ok(Some(fleet))
    }

    /// Migrates an old fleet to the archive that is named, or follows an archive that has been moved.
    fn with_archive(&self, mut fleet: FleetDir) -> Result<FleetDir> {
        if fleet.archive().is_err() {
            // It may be a backup from before an upgrade, whose later bans are in an archive elsewhere.
            ensure!(
                self.archive.archive.is_some(),
                "{0} is from Tidecast 0.4 or older. If that fleet has been upgraded, use its newer \
                 folder. If not, run `tidecast migrate --fleet {0}`",
                self.dir.display()
            );
            migrate(&mut fleet, &self.archive, Vec::new(), &[])?;
        } else if self.archive.archive.is_some() {
            let moved = self.archive.for_fleet_in(&self.dir)?;
            if moved != *fleet.archive()? {
                let (client, old) = (Client::new(&fleet)?, fleet.archive()?);
                client.check_archive(&moved)?;
                let [from, to] = [old, &moved].map(|it| fs::canonicalize(it.to_string()).ok());
                ensure!(
                    from.is_some() && from == to || !client.is_live_archive(old)?,
                    "{old} still has the fleet's history, and a restored folder would start from it. \
                     Leave out --archive, and then run `tidecast seed-archive --fleet {} --archive {moved}`",
                    self.dir.display()
                );
                fleet.set_archive(moved)?;
            }
        }
        Ok(fleet)
    }

    fn lock(&self) -> Result<File> {
        let dir = self.dir.display();
        let folder = fs::create_dir_all(&self.dir).and_then(|()| File::open(&self.dir));
        let folder = folder.with_context(|| format!("can't use {dir}"))?;
        folder.try_lock().with_context(|| format!("the fleet in {dir} is up already"))?;
        Ok(folder)
    }
}

impl LocalFabric {
    pub fn run(self) -> Result<()> {
        let topology = Topology::simple(self.edges, PROVIDER.fastest_line_bps);
        let mut fabric = Fabric::on_one_host(topology, ANY_PORT.into());
        if let Some(fleet) = self.fleet
            && let Network::Fabric(earlier) = FleetDir::open(fleet)?.console_profile().network
        {
            match UdpSocket::bind(earlier.node) {
                Ok(_) => (fabric.placement.hosts[0], fabric.id) = (earlier.node, earlier.fabric),
                Err(cause) => note!(
                    "The fabric has to leave {}: {cause}. Copies of console.toml and studios' \
                     folders must be made again.",
                    earlier.node
                ),
            }
        }
        let (node, _no_taps) = Node::start(&fabric, 0, Options::default())?;
        say!("{}", serde_json::to_string(&node.fabric().any_console_network())?)?;
        io::copy(&mut io::stdin(), &mut io::sink())?;
        Ok(())
    }
}

fn start_fabric(children: &mut Children, edges: u16, fleet: Option<&Path>) -> Result<Network> {
    let mut command = this_program()?;
    command.args(["local-fabric", "--", &edges.to_string()]).args(fleet);
    command.stdin(Stdio::piped()).stdout(Stdio::piped());
    let child = children.spawn("the fabric".into(), &mut command)?;
    let mut line = String::new();
    BufReader::new(child.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
    let network = serde_json::from_str(&line).context("the fabric did not start")?;
    say!("fabric: pid {}", child.id())?;
    Ok(network)
}

fn start_edge(children: &mut Children, fleet: &FleetDir, edge: &Peer) -> Result<()> {
    let config = fleet.edge_config_path(edge.id);
    let metrics = EdgeConfig::load(&config)?.metrics_listen;
    let log = config.with_extension("log");
    let mut command = this_program()?;
    command.args(["edge", "--config"]).arg(&config);
    command.stderr(File::options().create(true).append(true).open(&log)?);
    let name = format!("edge {} (see {})", edge.id, log.display());
    let pid = children.spawn(name, &mut command)?.id();
    let metrics = metrics.map(|address| format!(", http://{address}/metrics")).unwrap_or_default();
    Ok(say!("edge {}: pid {pid}, {}{metrics}", edge.id, log.display())?)
}

/// An edge's peers and its metrics share a number, one on UDP and one on TCP.
fn on_ports_from(first: u16, edges: u16) -> Vec<EdgeSpec> {
    let spec = |edge: u16| {
        let peer_address = SocketAddr::from((Ipv4Addr::LOCALHOST, first + edge));
        EdgeSpec {
            console_address: edge_address(edge.into()),
            peer_address,
            metrics_listen: Some(peer_address),
            ipv6_address: None,
        }
    };
    (0..edges).map(spec).collect()
}

fn move_to(mut fleet: FleetDir, network: Network) -> Result<FleetDir> {
    for edge in fleet.edges() {
        let path = fleet.edge_config_path(edge.id);
        let mut config = EdgeConfig::load(&path)?;
        config.network = network.clone();
        config.save(&path)?;
    }
    fleet.set_network(network)?;
    Ok(fleet)
}

/// The first edge that does not serve yet, and why.
fn hindrance(client: &Client) -> Option<String> {
    let status = client.status();
    // Only the operator can bring back a title that no edge holds.
    let lost = status.titles.iter().filter(|title| title.lost).count() as u64;
    status.edges.into_iter().find_map(|edge| {
        let why = match edge.report {
            Some(report) if report.health.takes_consoles() && report.titles_lacking <= lost => {
                return None;
            }
            Some(report) => report.condition(),
            None => edge.error.unwrap_or_default(),
        };
        Some(format!("edge {}: {why}", edge.id))
    })
}
