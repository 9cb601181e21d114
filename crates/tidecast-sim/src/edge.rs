//! An edge: the real channel sender, transmitter and servers, on the simulated network.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::edge_address;
use tidecast_sender::stats::Stats;
use tidecast_sender::{
    ChannelOutput, ChannelSender, Limits, Moment, SharedState, Transmitter, Unsent,
};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::packet::SkipNotice;
use tidecast_wire::time::Time;

use crate::forger::Forger;
use crate::log::{Log, Replica};
use crate::object::title_name;
use crate::servers::Servers;
use crate::storage::{Contents, Reads, Storage};
use crate::streams::Listener;
use crate::world::Surroundings;
use crate::{Disk, Sabotage, Scenario};

/// How long an edge with an empty disk takes to get the object.
const FILLING: Duration = Duration::from_secs(4);
/// How much longer it takes to precode it.
const PRECODING: Duration = Duration::from_secs(2);

pub(crate) struct Edge {
    index: usize,
    pub ailments: Ailments,
    /// What it will find when it next starts.
    pub disk: Disk,
    pub process: Option<Process>,
    /// The figures of each process that it has run.
    pub stats: Vec<Arc<Stats>>,
    /// Its last process's, which stands for the keys on its disk.
    shared: Option<Arc<SharedState>>,
    rng: SmallRng,
}

/// What the faults now in force do to an edge.
#[derive(Default)]
pub(crate) struct Ailments {
    pub dead: bool,
    pub frozen: bool,
    pub draining: bool,
    pub strained: bool,
    /// The share of datagrams that it sheds, if it is swamped.
    pub shed: Option<f64>,
    pub lag: Duration,
    pub read_latency: Duration,
    pub skew: Duration,
    pub rot: Option<u32>,
    pub has_lost_titles: bool,
    pub wrong_rows: Option<u64>,
}

pub(crate) struct Process {
    pub replica: Replica,
    channel_sender: ChannelSender,
    channel_sender_due: Time,
    transmitter: Transmitter,
    servers: Servers,
    reads: Reads,
    filled_at: Time,
    drained: bool,
}

impl Edge {
    pub fn new(scenario: &Scenario, index: usize) -> Self {
        let rng = scenario.generator(&format!("edge {index}"));
        let (ailments, process, stats) = Default::default();
        Self { index, ailments, disk: Disk::Kept, process, stats, shared: None, rng }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some() && !self.ailments.frozen
    }

    pub fn listener(&self) -> Listener {
        match self.process {
            None => Listener::None,
            Some(_) if self.ailments.frozen => Listener::Frozen,
            Some(_) => Listener::Running(self.stats.len()),
        }
    }

    /// Tells its process which titles no edge has, as its store would find out.
    pub fn find_losses(&self, scenario: &Scenario) {
        let lost = (0..scenario.titles()).filter(|_| self.ailments.has_lost_titles).map(title_name);
        self.stats
            .last()
            .into_iter()
            .for_each(|it| it.faults.set_lost_titles(lost.clone().collect()));
    }

    pub fn step(&mut self, log: &mut Log, forger: &mut Forger, around: &mut Surroundings<'_>) {
        let (now, index) = (around.now, self.index);
        let drained = self.process.as_ref().is_some_and(|p| p.drained && !self.ailments.draining);
        if self.ailments.dead || drained {
            self.process = None;
            around.checks.overload.edge_stopped(index);
            around.network.at_edges[index].clear();
            return around.network.heartbeats[index].clear();
        }
        if self.ailments.frozen {
            return;
        }
        if self.process.is_none() {
            self.process = Some(self.start(log, around));
            self.find_losses(around.scenario);
        }
        let Some(Process {
            replica,
            channel_sender,
            channel_sender_due,
            transmitter,
            servers,
            reads,
            filled_at,
            drained,
        }) = &mut self.process
        else {
            return;
        };
        let moment = Moment {
            now,
            fleet_now: replica.fleet_time(now, self.ailments.skew),
            catalogue: &replica.catalogue,
        };
        let sabotage = around.scenario.sabotage;
        let filled_at = Some(*filled_at).filter(|_| sabotage != Some(Sabotage::NeverFill));
        let contents = Contents {
            is_filled: filled_at.is_some_and(|at| now >= at),
            is_precoded: filled_at.is_some_and(|at| now >= at + PRECODING),
            rot: self.ailments.rot,
            is_lost: self.ailments.has_lost_titles,
            wrong_rows: self
                .ailments
                .wrong_rows
                .or((sabotage == Some(Sabotage::UncheckedRot)).then_some(50)),
        };
        reads.finish(now, self.ailments.read_latency);
        let mut store = Storage { now, objects: around.objects, contents, reads };

        if self.ailments.draining {
            *drained = true;
            channel_sender.drain();
        }
        if now >= *channel_sender_due {
            while let Some((_, (from, heartbeat))) = around.network.heartbeats[index].take(now) {
                channel_sender.hear(now, EdgeId(from as u16), &heartbeat);
            }
            *channel_sender_due = channel_sender.run(moment, &mut store, &mut |heartbeat| {
                around.checks.leftovers.heartbeat(now, &heartbeat);
                around.network.broadcast(now, index, &heartbeat);
            });
        }
        let mut socket = ChannelSocket { edge: index, forger, around };
        // A step of the clock is longer than a burst.
        while transmitter.run(moment, &mut store, &mut socket) <= now {}
        servers.step(moment, &self.ailments, &mut store, around);
    }

    fn start(&mut self, log: &mut Log, around: &Surroundings<'_>) -> Process {
        let (scenario, index) = (around.scenario, self.index);
        let limits = match scenario.sabotage {
            Some(Sabotage::IgnoreLimits) => Limits { members: u64::MAX, connections: u64::MAX },
            _ => scenario.limits,
        };
        let stats = Arc::<Stats>::default();
        self.stats.push(stats.clone());
        let shared = SharedState::new(stats.clone(), limits, scenario.provider);
        scenario.port_bps.inspect(|bps| shared.set_port_rate(*bps));
        if scenario.is_crowd {
            shared.set_crowd(0);
        }
        let disk = std::mem::replace(&mut self.disk, Disk::Kept);
        let stored = self.shared.replace(shared.clone()).filter(|_| disk != Disk::Empty);
        let stored = stored.map(|last| last.pass_keys.all().to_vec()).unwrap_or_default();
        let seed = scenario.generator(&format!("passes {index} {}", self.stats.len())).random();
        shared.pass_keys.start(EdgeId(index as u16), seed, stored);
        let addresses = [Some(edge_address(index)), scenario.ipv6_address_of(index)];
        let sources = Vec::from_iter(addresses.iter().flatten().map(SocketAddr::ip));
        let (channel_sender, transmitter) =
            ChannelSender::new(EdgeId(index as u16), &sources, shared.clone());
        Process {
            replica: log.replica(index, disk),
            servers: Servers::new(index, &shared, stats, &mut self.rng),
            reads: Reads::default(),
            channel_sender,
            transmitter,
            channel_sender_due: around.now,
            filled_at: if disk == Disk::Empty { around.now + FILLING } else { Time::default() },
            drained: false,
        }
    }
}

struct ChannelSocket<'a, 'b> {
    edge: usize,
    forger: &'a mut Forger,
    around: &'a mut Surroundings<'b>,
}

impl ChannelOutput for ChannelSocket<'_, '_> {
    fn send(&mut self, group: SocketAddr, packets: &[u8], packet_len: usize) -> Result<(), Unsent> {
        let Surroundings { now, network, checks, scenario, .. } = self.around;
        for packet in packets.chunks(packet_len) {
            if !scenario.is_checked() {
                network.multicast(*now, self.edge, group, packet);
                continue;
            }
            let Some(sealed) = checks.channel_packet(*now, packet) else { continue };
            if scenario.sabotage == Some(Sabotage::ReuseNonce) {
                checks.channel_packet(*now, &self.forger.twin(&sealed, packet));
            }
            let (before, after) = self.forger.around(&sealed, packet);
            for packet in [before.as_deref(), Some(packet), after.as_deref()].into_iter().flatten()
            {
                network.multicast(*now, self.edge, group, packet);
            }
        }
        Ok(())
    }

    fn send_notice(&mut self, group: SocketAddr, notice: SkipNotice) {
        self.around.network.multicast(self.around.now, self.edge, group, &notice.encode());
    }

    fn key_in_use(&mut self, descriptor: &Descriptor, epoch: &Epoch) {
        if self.around.scenario.is_checked() {
            self.around.checks.nonces.key_in_use(descriptor, epoch);
        }
    }
}
