//! Carries packets over one shared link and each console's line, and heartbeats between edges.

use std::collections::VecDeque;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tidecast_fabric::{Household, LineKind, edge_address};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

use crate::Scenario;
use crate::scenario::pick;
use crate::streams::Listener;
use crate::traffic::{Cause, Traffic};

/// Packets that a socket holds for a process that is not reading.
const SOCKET_PACKETS: usize = 8192;
/// Sockets hand multicast over in batches, to save wake-ups.
const HANDOVER_MS: [u64; 3] = [1, 20, 160];
const FIRST_CONSOLE: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();
/// A throttled port takes this much of its rate at once.
const PORT_BURST: Duration = Duration::from_millis(50);
const PEER_DELAY: Duration = Duration::from_millis(2);

pub(crate) struct Network {
    pub backbone: Household,
    /// The way up a symmetric backbone.
    pub backbone_up: Option<Household>,
    pub lines: Vec<Household>,
    pub at_consoles: Vec<Mailbox<Arrival>>,
    /// Datagrams, and where they are from.
    pub at_edges: Vec<Mailbox<(SocketAddr, Vec<u8>)>>,
    /// Heartbeats, by the edge that sent them.
    pub heartbeats: Vec<Mailbox<(usize, Vec<u8>)>>,
    /// Pairs of edges, where the first can't reach the second.
    pub severed: Vec<(usize, usize)>,
    /// Edges that are cut off from every console.
    pub stranded: Vec<usize>,
    pub heartbeat_loss: f64,
    /// Each edge's TCP port.
    pub listeners: Vec<Listener>,
    /// The packets a second that each edge's port takes from consoles, if that is limited.
    pub throttle: Option<u32>,
    /// The share of channel packets that comes again, and how much later.
    pub echo: Option<(f64, Duration)>,
    /// Those copies, with their edges and groups.
    copies: Mailbox<(usize, SocketAddr, Vec<u8>)>,
    /// What edges have sent in this step of the clock, until [`Self::carry`].
    sent: Vec<Sent>,
    /// When the backbone last dropped a packet.
    last_drop: Option<Time>,
    ports: Vec<Pacer>,
    pub traffic: Traffic,
    /// How often each console is handed its multicast.
    handovers: Vec<Duration>,
    rng: SmallRng,
}

enum Sent {
    /// A packet, with its source and group.
    ToGroup(Ipv4Addr, Ipv4Addr, Rc<[u8]>),
    /// A datagram, with its edge and where it is to.
    ToConsole(usize, SocketAddr, Vec<u8>),
}

pub(crate) enum Arrival {
    /// A packet, and when it came off the line.
    Channel(Time, Rc<[u8]>),
    /// A datagram, where it is from, and where it is to.
    Unicast(SocketAddr, SocketAddr, Vec<u8>),
}

/// What is on its way to one socket, or waiting in it.
pub(crate) struct Mailbox<T> {
    /// In order of arrival.
    items: VecDeque<(Time, T)>,
}

impl Network {
    pub fn new(scenario: &Scenario) -> Self {
        let mut rng = scenario.generator("network");
        let shared = LineKind { delay: Duration::from_millis(1), ..LineKind::default() };
        let link = LineKind { buffer: scenario.backbone_buffer, ..shared.clone() };
        let backbone = Household::new(rng.random(), scenario.provider.backbone_bps, &link);
        let honest = scenario.customers.iter().map(|customer| (customer.rate_bps, &customer.line));
        let hostile =
            scenario.hostile.iter().map(|_| (scenario.provider.fastest_line_bps, &shared));
        let lines: Vec<_> = honest
            .chain(hostile)
            .map(|(rate_bps, kind)| Household::new(rng.random(), rate_bps, kind))
            .collect();
        Self {
            backbone,
            backbone_up: scenario
                .symmetric
                .then(|| Household::new(rng.random(), scenario.provider.backbone_bps, &shared)),
            at_consoles: Mailbox::many(lines.len()),
            handovers: (0..lines.len())
                .map(|line| {
                    let drawn = Duration::from_millis(pick(&mut rng, &HANDOVER_MS));
                    scenario.customers.get(line).and_then(|c| c.handover).unwrap_or(drawn)
                })
                .collect(),
            lines,
            at_edges: Mailbox::many(scenario.edges),
            heartbeats: Mailbox::many(scenario.edges),
            severed: Vec::new(),
            stranded: Vec::new(),
            heartbeat_loss: 0.0,
            listeners: vec![Listener::None; scenario.edges],
            throttle: None,
            echo: None,
            copies: Mailbox { items: VecDeque::new() },
            sent: Vec::new(),
            last_drop: None,
            ports: (0..scenario.edges).map(|_| Pacer::default()).collect(),
            traffic: Traffic::default(),
            rng,
        }
    }

    /// Lets joins and leaves take effect, and sends the late copies that are due.
    pub fn advance(&mut self, now: Time) {
        self.lines.iter_mut().for_each(|line| line.advance(now));
        while let Some((_, (edge, group, packet))) = self.copies.take(now) {
            self.forward(edge, group, &packet);
        }
    }

    pub fn multicast(&mut self, now: Time, edge: usize, group: SocketAddr, packet: &[u8]) {
        if let Some((_, delay)) = self.echo.filter(|(share, _)| self.rng.random_bool(*share)) {
            self.copies.put(now + delay, (edge, group, packet.into()));
        }
        self.forward(edge, group, packet);
    }

    fn forward(&mut self, edge: usize, group: SocketAddr, packet: &[u8]) {
        let (source, group) = (v4(edge_address(edge).ip()), v4(group.ip()));
        let pruned = self.lines.iter().all(|line| line.carries(source, group).is_none());
        if !pruned && !self.stranded.contains(&edge) {
            self.sent.push(Sent::ToGroup(source, group, packet.into()));
        }
    }

    pub fn send_down(&mut self, edge: usize, to: SocketAddr, packet: &[u8]) {
        if !self.stranded.contains(&edge) {
            self.sent.push(Sent::ToConsole(edge, to, packet.into()));
        }
    }

    /// Carries what edges have sent. A full backbone has room for only the first packets of a step,
    /// so it gets multicast and unicast mixed at random, or the kind that went last would lose all.
    pub fn carry(&mut self, now: Time) {
        let mut sent = std::mem::take(&mut self.sent);
        if self.last_drop.is_some_and(|at| now - at < Duration::from_secs(1)) {
            sent = self.mixed(sent);
        }
        for packet in sent {
            match packet {
                Sent::ToGroup(source, group, bytes) => {
                    self.carry_multicast(now, (source, group), bytes)
                }
                Sent::ToConsole(edge, to, bytes) => self.carry_unicast(now, edge, to, bytes),
            }
        }
    }

    /// Each kind keeps its own order.
    fn mixed(&mut self, sent: Vec<Sent>) -> Vec<Sent> {
        let is_multicast = |packet: &Sent| matches!(packet, Sent::ToGroup(..));
        let mut kinds = Vec::from_iter(sent.iter().map(is_multicast));
        kinds.shuffle(&mut self.rng);
        let (mut multicast, mut unicast): (VecDeque<_>, VecDeque<_>) =
            sent.into_iter().partition(is_multicast);
        let next = |kind| if kind { multicast.pop_front() } else { unicast.pop_front() };
        kinds.into_iter().filter_map(next).collect()
    }

    fn carry_multicast(
        &mut self,
        now: Time,
        (source, group): (Ipv4Addr, Ipv4Addr),
        packet: Rc<[u8]>,
    ) {
        let Some(below) = self.cross_backbone(now, Cause::Channel, &packet) else { return };
        for (console, line) in self.lines.iter_mut().enumerate() {
            if let Some(wanted) = line.carries(source, group)
                && let Some(arrives) = line.down(below, packet.len(), true)
                && wanted
            {
                let period = self.handovers[console];
                let handed = Time(period * arrives.0.div_duration_f64(period).ceil() as u32);
                self.at_consoles[console].put(handed, Arrival::Channel(arrives, packet.clone()));
            }
        }
    }

    fn carry_unicast(&mut self, now: Time, edge: usize, to: SocketAddr, packet: Vec<u8>) {
        let console = console_at(to);
        if let Some(below) = self.cross_backbone(now, Cause::of_unicast(&packet), &packet)
            && let Some(arrives) = self.lines[console].down(below, packet.len(), false)
        {
            let arrival = Arrival::Unicast(edge_address(edge), to, packet);
            self.at_consoles[console].put(arrives, arrival);
        }
    }

    pub fn send_up(&mut self, now: Time, from: SocketAddr, to: SocketAddr, packet: &[u8]) {
        let console = console_at(from);
        let edge = (0..self.at_edges.len()).find(|edge| edge_address(*edge) == to);
        let Some(edge) = edge else { return };
        self.traffic.up(now, packet);
        // The shared link takes packets in order, so it goes first.
        if !self.stranded.contains(&edge)
            && let Some(crossed) = match &mut self.backbone_up {
                Some(link) => link.down(now, packet.len(), false),
                None => self.backbone.up(now, packet.len()),
            }
            && let Some(arrives) = self.lines[console].up(crossed, packet.len())
            && self.throttle.is_none_or(|rate| {
                self.ports[edge].try_spend(now, Duration::from_secs(1) / rate, PORT_BURST)
            })
        {
            self.at_edges[edge].put(arrives, (from, packet.into()));
        }
    }

    fn cross_backbone(&mut self, now: Time, cause: Cause, packet: &[u8]) -> Option<Time> {
        let below = self.backbone.down(now, packet.len(), cause == Cause::Channel);
        self.traffic.down(now, cause, packet, below.is_some());
        self.last_drop = below.map_or(Some(now), |_| self.last_drop);
        below
    }

    pub fn broadcast(&mut self, now: Time, from: usize, heartbeat: &[u8]) {
        for to in (0..self.heartbeats.len()).filter(|to| *to != from) {
            if !self.severed.contains(&(from, to)) && !self.rng.random_bool(self.heartbeat_loss) {
                self.heartbeats[to].put(now + PEER_DELAY, (from, heartbeat.to_vec()));
            }
        }
    }

    /// Whether two edges reach each other both ways.
    pub fn links(&self, one: usize, other: usize) -> bool {
        !self.severed.contains(&(one, other)) && !self.severed.contains(&(other, one))
    }
}

impl<T> Mailbox<T> {
    fn many(count: usize) -> Vec<Self> {
        (0..count).map(|_| Self { items: VecDeque::new() }).collect()
    }

    fn put(&mut self, arrives: Time, item: T) {
        if self.items.len() < SOCKET_PACKETS {
            let later = self.items.iter().rev().take_while(|(at, _)| *at > arrives).count();
            self.items.insert(self.items.len() - later, (arrives, item));
        }
    }

    /// The next item that has arrived by `now`, and when it did.
    pub fn take(&mut self, now: Time) -> Option<(Time, T)> {
        self.items.pop_front_if(|(arrives, _)| *arrives <= now)
    }

    pub fn clear(&mut self) {
        self.items.clear();
    }
}

/// A console's address. Its port changes with each new process, and when its gateway forgets it.
pub(crate) fn console_address(console: usize, changes: u16) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_CONSOLE + console as u32), 1024 + changes).into()
}

pub(crate) fn console_at(address: SocketAddr) -> usize {
    (v4(address.ip()).to_bits() - FIRST_CONSOLE) as usize
}

pub(crate) fn v4(address: IpAddr) -> Ipv4Addr {
    match address {
        IpAddr::V4(address) => address,
        IpAddr::V6(_) => unreachable!("every simulated edge has an IPv4 address"),
    }
}
