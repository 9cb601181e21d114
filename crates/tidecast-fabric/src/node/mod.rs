//! One host's part of the fabric: a switch thread, and workers that feed the lines.

pub(crate) mod batch;
mod consoles;
mod delivery;
mod edges;
pub(crate) mod message;
mod peers;
mod port;
mod subscribers;
mod summarised;
mod switch;
mod tallies;
mod worker;

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::sync_channel;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use crate::frame::{MAX_PAYLOAD, nanos_now};
use tidecast_net::{Waker, udp};

use rustc_hash::FxHashMap;

use self::consoles::Consoles;
use self::edges::Edges;
use self::peers::Wires;
use self::port::Port;
use self::summarised::Summarised;
use self::switch::{Outputs, Switch};
use self::worker::{Work, Worker};
use crate::address::{edge_address_v4, edge_of};
use crate::model::{Calendar, MILLISECOND, Nanos, nanos};
use crate::summary::LineEvent;
use crate::tap::TapFeed;
use crate::{Change, ChangeId, Counters, Error, Fabric, Stubs, SummaryLines, Tap, Target};

/// The shortest time from one of the switch's rounds to the next.
const TICK: Nanos = MILLISECOND;
/// Several sockets share the node's port only so that it has several receive buffers.
const SOCKETS: usize = 8;
const SOCKET_BUFFER: usize = 128 << 20;
/// These keep a worker a fifth busy, which leaves it room for when every console is sent a key at once.
const LINES_PER_WORKER: usize = 2500;
/// How many rounds a worker may fall behind.
const WORK_BACKLOG: usize = 1024;
/// The fabric stands in for hardware, so it goes ahead of the processes that it serves where that is allowed.
const NICENESS: i32 = -20;

/// How a node uses its host.
#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// Threads that feed the lines. By default, one for every three cores, or more for a large crowd.
    pub workers: Option<usize>,
    /// How many taps to spread the groups over.
    pub taps: usize,
}

/// A running node. Dropping it stops it.
///
/// Changes are made to every host's node alike. Each ignores the lines of other hosts, and indices out of range.
pub struct Node {
    fabric: Arc<Fabric>,
    shared: Arc<Shared>,
    changes: AtomicU64,
    host: usize,
    switch_thread: Option<JoinHandle<()>>,
    workers: Vec<JoinHandle<()>>,
}

struct Shared {
    switch: Mutex<Switch>,
    waker: Waker,
    stopping: AtomicBool,
}

impl Node {
    /// Starts the node of host `host`.
    pub fn start(
        fabric: &Fabric,
        host: usize,
        options: Options,
    ) -> Result<(Self, Vec<Tap>), Error> {
        fabric.check(host)?;
        let mut fabric = fabric.clone();
        let sockets = listen(&mut fabric, host)?;
        let (fabric, waker) = (Arc::new(fabric), Waker::new()?);
        let mut address = fabric.placement.hosts[host];
        if !address.ip().is_loopback() {
            address.set_ip(Ipv4Addr::UNSPECIFIED.into());
        }
        let wires = Wires::start(&fabric, (host, address), &waker)?;

        let shares = share_lines(&fabric, host, options.workers);
        let (closed, closed_sessions) = sync_channel(WORK_BACKLOG);
        let (mut inboxes, mut workers) = (Vec::new(), Vec::new());
        for lines in shares.clone() {
            let (inbox, work) = sync_channel(WORK_BACKLOG);
            let (port, fabric, closed) =
                (Port::open(fabric.id, host)?, Arc::clone(&fabric), closed.clone());
            workers.push(spawn("fabric-worker", move || {
                Worker::new(fabric, &lines, port, closed).run(&work)
            })?);
            inboxes.push(inbox);
        }
        let (feeds, taps) =
            (0..options.taps).map(|index| TapFeed::new(index, options.taps)).unzip();
        let unix_now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let switch = Switch::new(
            Arc::clone(&fabric),
            (host, Calendar { boot: nanos(unix_now).saturating_sub(nanos_now()) }),
            Edges::new(Port::open(fabric.id, host)?, fabric.topology.servers()),
            Consoles::new(Arc::clone(&fabric), &shares),
            wires,
            Outputs { workers: inboxes, closed_sessions, taps: feeds },
        );
        let shared = Arc::new(Shared { switch: Mutex::new(switch), waker, stopping: false.into() });
        let running = Arc::clone(&shared);
        let switch_thread = Some(spawn("fabric-switch", move || running.run(&sockets))?);
        Ok((
            Self { fabric, shared, changes: AtomicU64::new(0), host, switch_thread, workers },
            taps,
        ))
    }

    /// The fabric, with the port that this node took if it was given none.
    pub fn fabric(&self) -> &Fabric {
        &self.fabric
    }

    /// Deals this host's summarised lines to at most so many threads. Call it once, before any change.
    pub fn summary_lines(&self, threads: usize) -> Vec<SummaryLines> {
        let (summarised, lines) =
            Summarised::new(&self.fabric, (self.host, threads), &self.shared.waker);
        self.shared.lock().summarised = summarised;
        lines
    }

    /// Has channel packets cross between hosts as stubs. Call it on every host, before any edge sends.
    pub fn use_stubs(&self, stubs: Box<dyn Stubs>) {
        self.shared.lock().peers.stubs = Some(stubs);
    }

    /// Makes a change, which lasts until it is undone.
    pub fn apply(&self, target: Target, change: Change) -> ChangeId {
        let id = ChangeId(self.changes.fetch_add(1, Ordering::Relaxed));
        self.edit(|switch, now| match target {
            Target::Links(links) => {
                switch.summarised.apply_to_links(&links, id, change);
                links.into_iter().for_each(|link| switch.link_tree.apply(link, id, change))
            }
            Target::Lines(lines) => {
                for line in lines {
                    switch.consoles.apply(line, id, change, now);
                    switch.summarised.tell(line, LineEvent::Apply(id, change));
                }
            }
            Target::Edges(edges) => {
                edges.into_iter().for_each(|edge| switch.edges.apply(edge, id, change))
            }
        });
        id
    }

    /// Ends a change. Any earlier one of its kind that is still in force applies again.
    pub fn undo(&self, id: ChangeId) {
        self.edit(|switch, now| {
            switch.link_tree.undo(id);
            switch.edges.undo(id);
            switch.summarised.undo(id);
            switch.consoles.undo(id, now);
        });
    }

    /// Makes these lines' gateways forget their groups, silently. Only a new join brings a group back.
    pub fn expire_memberships(&self, lines: &[usize]) {
        self.edit(|switch, now| {
            for &line in lines {
                switch.consoles.expire_memberships(line, now);
                switch.summarised.tell(line, LineEvent::ExpireMemberships);
            }
        });
    }

    /// Gives these lines' consoles a new IP address and port, silently. Packets to the old one are lost.
    pub fn change_address(&self, lines: &[usize]) {
        self.edit(|switch, now| {
            for &line in lines {
                switch.consoles.change_address(line, now);
                switch.summarised.tell(line, LineEvent::ChangeAddress);
            }
        });
    }

    /// Puts a packet in at the top of a link, as if `source` had sent it to `group`. That edge must be on this host.
    pub fn inject(&self, link: usize, source: Ipv4Addr, group: SocketAddrV4, payload: &[u8]) {
        let (topology, edge) = (&self.fabric.topology, edge_of(source));
        let fits = payload.len() <= MAX_PAYLOAD && group.ip().is_multicast();
        self.edit(|switch, _| {
            if fits && link < topology.packet_links() && edge < topology.edges {
                switch.inject(link as u16, [edge_address_v4(edge), group], payload);
            } else {
                switch.health.unroutable += 1;
            }
        });
    }

    /// For each edge, how many consoles are joined to a group that it is now sending to.
    ///
    /// Only the first host with edges answers for the whole fabric.
    pub fn reach(&self) -> Vec<u32> {
        let (switch, now) = (self.shared.lock(), nanos_now());
        let mut reach = switch.reach(now);
        switch.peers.add_reach(&mut reach, now);
        reach
    }

    /// The edge with the greatest [`reach`](Self::reach), if any has a console.
    pub fn busiest_source(&self) -> Option<usize> {
        let busiest = self.reach().into_iter().enumerate().max_by_key(|&(_, consoles)| consoles);
        busiest.filter(|&(_, consoles)| consoles > 0).map(|(edge, _)| edge)
    }

    /// What has gone down the backbone so far, in bytes.
    pub fn backbone_bytes(&self) -> u64 {
        self.shared.lock().link_tree.bytes_down(0)
    }

    /// What this node has counted so far.
    pub fn counters(&self) -> Counters {
        let workers = self.shared.lock().outputs.workers.clone();
        let (reply, replies) = sync_channel(workers.len());
        for worker in &workers {
            worker.send(Work::Report(reply.clone())).expect("workers outlive the switch");
        }
        let mut counters = Counters::default();
        for (lines, health) in replies.iter().take(workers.len()) {
            counters.lines.extend(lines);
            counters.health.merge(&health);
        }
        let switch = self.shared.lock();
        switch.consoles.add_uplinks(&mut counters.lines);
        counters.links = switch.link_tree.counters();
        counters.unicast_sent = switch.egresses.iter().map(|port| port.unicast.clone()).collect();
        counters.groups = switch.consoles.group_stats.counters();
        counters.health.merge(&switch.summarised.health());
        for health in
            [&switch.health, switch.edges.health(), &switch.consoles.health, &switch.peers.health()]
        {
            counters.health.merge(health);
        }
        counters
    }

    /// Stops the node, and returns its final counters. Its taps end once they have seen every packet.
    pub fn stop(mut self) -> Counters {
        self.stop_switch();
        self.counters()
    }

    fn edit(&self, edit: impl FnOnce(&mut Switch, Nanos)) {
        edit(&mut self.shared.lock(), nanos_now());
        self.shared.waker.wake();
    }

    fn stop_switch(&mut self) {
        self.shared.stopping.store(true, Ordering::Relaxed);
        self.shared.waker.wake();
        // A thread that panicked has already said why.
        let _ = self.switch_thread.take().map(JoinHandle::join);
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop_switch();
        if let Ok(mut switch) = self.shared.switch.lock() {
            switch.outputs.workers.clear();
            self.workers.drain(..).for_each(|worker| drop(worker.join()));
        }
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Switch> {
        self.switch.lock().expect("the switch does not panic")
    }

    fn run(&self, sockets: &[UdpSocket]) {
        let mut wait = 0;
        loop {
            // One more round after a stop, so that the taps see what was sent before it.
            let stopping = self.stopping.load(Ordering::Relaxed);
            let timeout = Duration::from_nanos(if stopping { 0 } else { wait });
            let ready = self
                .waker
                .wait(sockets.iter().map(AsFd::as_fd), timeout)
                .expect("the sockets are open");
            let started = nanos_now();
            let mut switch = self.lock();
            let readable = sockets.iter().enumerate().filter(|(index, _)| ready >> index & 1 == 1);
            let unread = readable.filter(|(_, socket)| switch.read(socket)).count();
            let behind = switch.read_wires() || unread > 0;
            let due = switch.finish_round(started, nanos_now());
            drop(switch);
            if stopping {
                return;
            }
            if !behind {
                std::thread::sleep(Duration::from_nanos(
                    (started + TICK).saturating_sub(nanos_now()),
                ));
            }
            wait = if behind { 0 } else { due.saturating_sub(nanos_now()) };
        }
    }
}

/// Binds the port to which this host's own processes come, and records which it was.
fn listen(fabric: &mut Fabric, host: usize) -> io::Result<Vec<UdpSocket>> {
    let mut address = fabric.placement.hosts[host];
    if !address.ip().is_loopback() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    let sockets = udp::bind_shared(address, SOCKETS, SOCKET_BUFFER)?;
    fabric.placement.hosts[host].set_port(sockets[0].local_addr()?.port());
    Ok(sockets)
}

/// Gives each worker a like mix of this host's lines, under as few links as can be. Housemates stay together.
fn share_lines(fabric: &Fabric, host: usize, workers: Option<usize>) -> Vec<Vec<u32>> {
    let here = fabric.directory().lines_on(host);
    let here = Vec::from_iter(here.filter(|&line| !fabric.topology.is_summarised(line)));
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let workers = workers.unwrap_or((here.len() / LINES_PER_WORKER).clamp(cores / 3, cores));
    let topology = &fabric.topology;
    let homes = Vec::from_iter(here.into_iter().filter(|&line| topology.home_of(line) == line));
    let seconds =
        FxHashMap::from_iter(topology.housemates.iter().map(|(second, first)| (first, second)));
    let lines = |homes: &[u32]| {
        homes
            .iter()
            .flat_map(|it| [Some(it), seconds.get(it).copied()])
            .flatten()
            .copied()
            .collect()
    };
    homes.chunks(homes.len().div_ceil(workers.max(1)).max(1)).map(lines).collect()
}

fn spawn(name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    std::thread::Builder::new().name(name.into()).spawn(|| {
        // Without the right to do this the fabric only lags sooner, and says so.
        let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), NICENESS);
        body();
    })
}
