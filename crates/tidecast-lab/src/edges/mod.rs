//! This host's edges: their configs, their processes and what events do to them.

mod archive;
mod confine;
pub(crate) mod disk;
mod relay;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::Signal;
use tidecast_edge::StatsSnapshot;
use tidecast_fabric::{Fabric, FabricSockets};
use tidecast_report::record::EdgeRecord;
use tidecast_report::scenario::{Action, Disk};
use tidecast_report::{Scenario, Seeded};
use tidecast_trust::{EdgeConfig, FleetDir};
use tidecast_wire::ids::EdgeId;
use tokio::runtime::Handle;

use crate::child::{self, Part, Process};
use crate::error::{At, Error, cannot};
use crate::log::Log;
use crate::usage::{self, Memory};
use archive::Archive;
pub(crate) use confine::Cores;
pub(crate) use disk::if_present;
use relay::Relay;

const KEY_LOG: &str = "keys.jsonl";
/// Where an edge keeps its objects and their precoded rows, within its data folder.
const OBJECTS: &str = "objects";

pub(crate) struct EdgeSetup<'a> {
    pub scenario: &'a Scenario,
    pub fleet: &'a FleetDir,
    pub fabric: &'a Fabric,
    pub own: &'a [u16],
    pub cores: &'a Cores,
    /// Whether this host runs consoles too. Its edges then have threads for only half its cores.
    pub has_consoles: bool,
    pub shared_objects: Option<&'a Path>,
    pub logs: &'a Path,
    /// For each edge.
    pub log_bytes: usize,
    pub runtime: &'a Handle,
}

pub(crate) struct Edges {
    own: BTreeMap<u16, Edge>,
    archive: Option<Archive>,
    cores: Cores,
    /// Events on any of the fleet's edges, oldest first.
    in_force: Vec<InForce>,
    seed: u64,
}

struct InForce {
    event: usize,
    action: Action,
    edges: Vec<u16>,
}

struct Edge {
    process: Option<Process>,
    // After the process, whose end it waits for.
    log: Log,
    config: PathBuf,
    data: PathBuf,
    /// To each other edge, if that is in another site or the scenario ever isolates one.
    relays: BTreeMap<u16, Relay>,
    is_confined: bool,
    record: EdgeRecord,
    cpu_of_ended: Duration,
    cpu_recorded: Duration,
    /// The present process's counts, when it was last asked.
    said: StatsSnapshot,
}

/// Where an edge writes the keys that it seals with.
pub(crate) fn key_log(fleet: &FleetDir, edge: u16) -> PathBuf {
    fleet.edge_config_path(EdgeId(edge)).with_file_name(KEY_LOG)
}

/// An edge's process. It logs its keys and lets its clock be skewed, which no config file can ask for.
pub(crate) fn main(config_file: &Path) -> Result<(), Error> {
    let mut config = EdgeConfig::load(config_file)?;
    config.key_log = Some(config_file.with_file_name(KEY_LOG));
    config.wall_clock_offset_file = Some(skew_file(config_file));
    tidecast_edge::run(config, &FabricSockets, || ()).map_err(cannot("run an edge"))
}

impl Edges {
    pub fn start(setup: &EdgeSetup<'_>) -> Result<Self, Error> {
        let serve = || Archive::start(setup.scenario, setup.fleet, setup.runtime);
        let archive = setup.own.contains(&0).then(serve).transpose()?;
        let start = |&id: &u16| {
            let mut edge = Edge::configure(id, setup)?;
            edge.spawn()?;
            Ok((id, edge))
        };
        let own = setup.own.iter().map(start).collect::<Result<_, Error>>()?;
        let (cores, seed) = (setup.cores.clone(), setup.scenario.seed);
        Ok(Self { own, archive, cores, in_force: Vec::new(), seed })
    }

    /// Keeps each disk as it is now, for an edge that is to come back with an old one.
    pub fn snapshot_disks(&self) -> Result<(), Error> {
        for edge in self.own.values() {
            let copy = |wanted: fn(&Path) -> bool| disk::copy(&edge.data, &edge.old_disk(), wanted);
            copy(|path| path.starts_with(OBJECTS)).at(&edge.data)?;
            // The log changes as it is read, and is small enough to stop the edge for.
            edge.signal(Signal::STOP);
            let copied = copy(|path| !path.starts_with(OBJECTS));
            edge.signal(Signal::CONT);
            copied.at(&edge.data)?;
        }
        Ok(())
    }

    pub fn begin(&mut self, event: usize, action: Action, edges: &[u16]) -> Result<(), Error> {
        self.in_force.push(InForce { event, action, edges: edges.to_vec() });
        self.settle()?;
        for (id, edge) in self.own.iter().filter(|(id, _)| edges.contains(id)) {
            match action {
                Action::Corrupt { share } => {
                    let dice = Seeded::new(self.seed, "corruption", &format!("{event} {id}"));
                    disk::corrupt(&edge.data.join(OBJECTS), share, dice)
                }
                Action::Kill { disk: Disk::Empty } => edge.wipe_disk(),
                Action::Kill { disk: Disk::Old } => edge
                    .wipe_disk()
                    .and_then(|()| disk::copy(&edge.old_disk(), &edge.data, |_| true)),
                _ => Ok(()),
            }
            .at(&edge.data)?;
        }
        Ok(())
    }

    pub fn end(&mut self, event: usize) -> Result<(), Error> {
        self.in_force.retain(|in_force| in_force.event != event);
        self.settle()
    }

    /// Brings every edge into line with the events in force, of which the latest applies.
    fn settle(&mut self) -> Result<(), Error> {
        let on =
            |id: u16| self.in_force.iter().rev().filter(move |event| event.edges.contains(&id));
        let side =
            |id| on(id).find(|event| event.action == Action::Isolate).map(|event| event.event);
        if let Some(archive) = &mut self.archive {
            use Action::{Isolate, Kill, Pause};
            let is_outage = |event: &InForce| matches!(event.action, Kill { .. } | Pause | Isolate);
            archive.follow_site(|id| on(id).any(is_outage))?;
        }
        for (&id, edge) in &mut self.own {
            edge.relays.iter().for_each(|(&peer, relay)| relay.set_open(side(id) == side(peer)));
            let skew = on(id).find_map(|event| match event.action {
                Action::Skew { by_s } => Some(by_s),
                _ => None,
            });
            edge.set_skew(skew.unwrap_or(0.0))?;
            if on(id).any(|event| matches!(event.action, Action::Kill { .. })) {
                edge.stop();
            } else if edge.process.is_none() {
                edge.spawn()?;
            }
            let cores = on(id).find_map(|event| match event.action {
                Action::Confine { cores } => Some(usize::from(cores)),
                _ => None,
            });
            let was_confined = std::mem::replace(&mut edge.is_confined, cores.is_some());
            if let Some(process) = edge.process.as_ref().filter(|_| was_confined || cores.is_some())
            {
                self.cores.confine(process.pid(), cores).to("confine an edge")?;
            }
            let paused = on(id).any(|event| event.action == Action::Pause);
            edge.signal(if paused { Signal::STOP } else { Signal::CONT });
        }
        Ok(())
    }

    /// Describes any edge that has ended with no event to explain it, and starts it again, as a
    /// service manager would.
    pub fn find_crashes(&mut self) -> Result<Vec<String>, Error> {
        let crashed = self
            .own
            .iter_mut()
            .filter(|(_, edge)| edge.process.as_ref().is_some_and(Process::has_ended));
        let crashes: Vec<_> = crashed
            .filter_map(|(id, edge)| {
                Some(format!("edge {id} ended by itself ({}): see its log", edge.stop()?))
            })
            .collect();
        if !crashes.is_empty() {
            self.settle()?;
        }
        Ok(crashes)
    }

    /// Adds the CPU time since the last call to `second`, or to nothing before time 0.
    pub fn measure(&mut self, second: Option<usize>) {
        for edge in self.own.values_mut() {
            edge.read_memory();
            let running =
                edge.process.as_ref().and_then(|process| usage::cpu_time(process.pid()).ok());
            let total = edge.cpu_recorded.max(edge.cpu_of_ended + running.unwrap_or_default());
            let used = total - std::mem::replace(&mut edge.cpu_recorded, total);
            if let Some(second) = second {
                edge.record.cpu_ms.resize(edge.record.cpu_ms.len().max(second + 1), 0);
                edge.record.cpu_ms[second] += used.as_millis() as u32;
            }
        }
    }

    pub fn own(&self) -> impl Iterator<Item = u16> {
        self.own.keys().copied()
    }

    pub fn note_stats(&mut self, edge: u16, stats: StatsSnapshot) {
        let Some(Edge { record, said, .. }) = self.own.get_mut(&edge) else { return };
        let before = std::mem::replace(said, stats);
        record.peak_connections = record.peak_connections.max(said.connections);
        // A smaller count is a new process's.
        let added = |count: fn(&StatsSnapshot) -> u64| {
            count(said).checked_sub(count(&before)).unwrap_or(count(said))
        };
        record.joins_refused += added(|stats| stats.joins_refused);
        record.unicast_repair_bytes += added(|stats| stats.unicast_repair_bytes);
        record.key_handout_ms = record.key_handout_ms.max(said.key_handout_ms);
    }

    /// Ends every edge.
    pub fn finish(self) -> Vec<EdgeRecord> {
        self.own.values().for_each(|edge| edge.signal(Signal::KILL));
        self.own.into_values().map(|edge| edge.record).collect()
    }
}

impl Edge {
    fn configure(id: u16, setup: &EdgeSetup<'_>) -> Result<Self, Error> {
        let EdgeSetup { scenario, fleet, .. } = *setup;
        let path = fleet.edge_config_path(EdgeId(id));
        let mut config = EdgeConfig::load(&path)?;
        config.network = setup.fabric.edge_network(id.into());
        config.archive = archive::address(fleet);
        config.peers = fleet.edges().to_vec();
        config.max_members = scenario.fleet.max_members_per_edge;
        config.max_connections = scenario.fleet.max_connections_per_edge;
        config.port_rate = scenario.fleet.port_rate;
        config.shared_objects = setup.shared_objects.map(Path::to_owned);
        if let Some(threads) = scenario.fleet.threads_per_edge {
            config.threads = Some(threads.get().into());
        } else if setup.own.len() > 1 {
            let shares = setup.own.len() * if setup.has_consoles { 2 } else { 1 };
            config.threads = Some(usage::cores().div_ceil(shares));
        }
        let mut relays = BTreeMap::new();
        let isolates = scenario.events.iter().any(|event| event.action == Action::Isolate);
        for peer in config.peers.iter_mut().filter(|peer| peer.id.0 != id) {
            let delay = scenario.delay_between(id, peer.id.0);
            if isolates || !delay.is_zero() {
                let relay =
                    Relay::start(setup.runtime, config.peer_listen.ip(), peer.peer_address, delay);
                let relay = relay.to("start a relay between edges")?;
                peer.peer_address = relay.address;
                relays.insert(peer.id.0, relay);
            }
        }
        config.save(&path)?;
        Ok(Self {
            process: None,
            log: Log::create(&setup.logs.join(format!("edge-{id}.log")), setup.log_bytes)?,
            config: path,
            data: config.data_dir,
            relays,
            is_confined: false,
            record: EdgeRecord { edge: id, ..EdgeRecord::default() },
            cpu_of_ended: Duration::ZERO,
            cpu_recorded: Duration::ZERO,
            said: StatsSnapshot::default(),
        })
    }

    fn spawn(&mut self) -> Result<(), Error> {
        let spawn = |log| Process::spawn(&mut child::command(Part::Edge, &self.config, log));
        self.process = Some(self.log.stdio().and_then(spawn).to("start an edge")?);
        Ok(())
    }

    fn stop(&mut self) -> Option<std::process::ExitStatus> {
        self.read_memory();
        let exit = self.process.take()?.end();
        self.cpu_of_ended += exit.cpu;
        Some(exit.status)
    }

    fn signal(&self, signal: Signal) {
        self.process.iter().for_each(|process| process.signal(signal));
    }

    fn read_memory(&mut self) {
        if let Some(Ok(memory)) = self.process.as_ref().map(|process| Memory::of(process.pid())) {
            self.record.peak_rss_bytes = self.record.peak_rss_bytes.max(memory.peak_resident);
        }
    }

    fn set_skew(&self, seconds: f64) -> Result<(), Error> {
        let path = skew_file(&self.config);
        let next = path.with_extension("new");
        fs::write(&next, seconds.to_string()).and_then(|()| fs::rename(next, &path)).at(&path)
    }

    fn old_disk(&self) -> PathBuf {
        self.data.with_extension("old")
    }

    fn wipe_disk(&self) -> std::io::Result<()> {
        if_present(fs::remove_dir_all(&self.data)).map(drop)
    }
}

fn skew_file(config: &Path) -> PathBuf {
    config.with_file_name("clock-offset")
}
