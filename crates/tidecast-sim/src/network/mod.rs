//! Carries packets over the shared links and each home's line, and heartbeats between edges.

mod addresses;
mod homes;
mod links;
mod mailbox;
mod sockets;

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tidecast_fabric::{Addressee, Household, LineKind, SharedLinks, edge_address, edge_of};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;

pub(crate) use self::addresses::{console_address, console_at, facing, in_ipv6, v4};
use self::homes::{Flow, Homes};
use self::links::{Destination, Links};
use self::mailbox::Mailbox;
pub(crate) use self::sockets::Meter;
use self::sockets::Sockets;
use crate::scenario::pick;
use crate::streams::Listener;
use crate::traffic::{Cause, Traffic};
use crate::world::TICK;
use crate::{Customer, Scenario};

/// Sockets hand multicast over in batches, to save wake-ups.
const HANDOVER_MS: [u64; 3] = [1, 20, 160];
/// A throttled port takes this much of its rate at once.
const PORT_BURST: Duration = Duration::from_millis(50);
const PEER_DELAY: Duration = Duration::from_millis(2);

pub(crate) struct Network {
    pub links: Links,
    pub homes: Homes,
    pub at_consoles: Sockets,
    /// For each console, the tunnel above its line that its IPv6 comes through, if it has IPv6.
    ipv6_tunnels: Vec<Option<Household>>,
    /// Datagrams, and where they are from. The relay's socket follows the edges'.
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
    /// How many channel packets of each edge have reached a home in the last second, and in this one.
    reach: Vec<[u64; 2]>,
    /// The links whose homes the packet in hand has reached.
    reached: Vec<usize>,
    /// When a link last dropped a packet.
    last_drop: Option<Time>,
    ports: Vec<Pacer>,
    pub traffic: Traffic,
    rng: SmallRng,
}

#[derive(Clone)]
pub(crate) enum Sent {
    /// A packet, with its source and group.
    ToGroup(Ipv4Addr, Ipv4Addr, Rc<[u8]>),
    /// A datagram, with its edge and where it is to.
    ToConsole(usize, SocketAddr, Rc<[u8]>),
}

pub(crate) enum Arrival {
    /// A packet, and when it came off the line.
    Channel(Time, Rc<[u8]>),
    /// A datagram, where it is from, and where it is to.
    Unicast(SocketAddr, SocketAddr, Rc<[u8]>),
}

impl Network {
    pub fn new(scenario: &Scenario) -> Self {
        let mut rng = scenario.generator("network");
        let shared = LineKind { delay: Duration::from_millis(1), ..LineKind::default() };
        let link = LineKind { buffer: scenario.backbone_buffer, ..shared.clone() };
        let (seed, mut homes) = (rng.random(), Homes::default());
        for customer in &scenario.customers {
            match customer.housemate {
                Some(housemate) => homes.add_beside(housemate),
                None => homes.add(
                    Household::new(rng.random(), customer.rate_bps, &customer.line),
                    customer.link,
                ),
            }
        }
        for _ in &scenario.hostile {
            homes.add(Household::new(rng.random(), scenario.provider.fastest_line_bps, &shared), 0);
        }
        let way = |seed, kind| Box::new(Household::new(seed, scenario.provider.backbone_bps, kind));
        let links = if scenario.links.is_empty() {
            Links::One(way(seed, &link), scenario.symmetric.then(|| way(rng.random(), &shared)))
        } else {
            Links::Tree(SharedLinks::new(scenario.seed, &scenario.links), Default::default())
        };
        let consoles = scenario.customers.len() + scenario.hostile.len();
        let servers = scenario.edges + scenario.relay_bps.iter().len();
        let handover = |console| {
            let drawn = Duration::from_millis(pick(&mut rng, &HANDOVER_MS));
            scenario.customers.get(console).and_then(|it: &Customer| it.handover).unwrap_or(drawn)
        };
        let tunnel = |console| {
            let rate_bps = scenario.customers.get(console).and_then(|it: &Customer| it.ipv6_bps)?;
            Some(Household::new(seed, rate_bps, &shared))
        };
        Self {
            links,
            homes,
            at_consoles: Sockets {
                mailboxes: Mailbox::many(consoles),
                handovers: (0..consoles).map(handover).collect(),
                meters: vec![Meter::default(); consoles],
            },
            ipv6_tunnels: (0..consoles).map(tunnel).collect(),
            at_edges: Mailbox::many(servers),
            heartbeats: Mailbox::many(scenario.edges),
            severed: Vec::new(),
            stranded: Vec::new(),
            heartbeat_loss: 0.0,
            listeners: vec![Listener::None; scenario.edges],
            throttle: None,
            echo: None,
            copies: Mailbox::new(),
            sent: Vec::new(),
            reach: vec![[0; 2]; scenario.edges],
            reached: Vec::new(),
            last_drop: None,
            ports: (0..servers).map(|_| Pacer::default()).collect(),
            traffic: Traffic::default(),
            rng,
        }
    }

    /// Lets joins and leaves take effect, and sends the late copies that are due.
    pub fn advance(&mut self, now: Time) {
        self.homes.advance(now, |flow| self.links.forget_route(flow));
        if now.0.subsec_nanos() == 0 {
            self.reach.iter_mut().for_each(|reach| *reach = [reach[1], 0]);
        }
        while let Some((_, (edge, group, packet))) = self.copies.take(now) {
            self.forward(edge, group, &packet);
        }
    }

    /// What each console's meter has counted since the last call.
    pub fn take_meters(&mut self) -> Vec<Meter> {
        self.at_consoles.meters.iter_mut().map(std::mem::take).collect()
    }

    /// The edge whose channels bring homes the most packets.
    pub fn main_sender(&self) -> usize {
        (0..self.reach.len()).max_by_key(|edge| self.reach[*edge]).unwrap_or(0)
    }

    pub fn multicast(&mut self, now: Time, edge: usize, group: SocketAddr, packet: &[u8]) {
        if let Some((_, delay)) = self.echo.filter(|(share, _)| self.rng.random_bool(*share)) {
            self.copies.put(now + delay, (edge, group, packet.into()));
        }
        self.forward(edge, group, packet);
    }

    fn forward(&mut self, edge: usize, group: SocketAddr, packet: &[u8]) {
        // No tunnel carries multicast.
        if group.is_ipv6() {
            return;
        }
        let (source, group) = (v4(edge_address(edge).ip()), v4(group.ip()));
        let pruned = !self.homes.carriers.contains_key(&(source, group));
        if !pruned && !self.stranded.contains(&edge) {
            self.sent.push(Sent::ToGroup(source, group, packet.into()));
        }
    }

    /// The edge or relay that has an address.
    pub fn server_at(&self, address: SocketAddr) -> Option<usize> {
        let server = Some(edge_of(v4(address.ip()))).filter(|it| *it < self.at_edges.len())?;
        (facing(edge_address(server), address) == address).then_some(server)
    }

    pub fn send_down(&mut self, edge: usize, to: SocketAddr, packet: &[u8]) {
        if !self.stranded.contains(&edge) {
            self.sent.push(Sent::ToConsole(edge, to, packet.into()));
        }
    }

    /// Carries what edges have sent. A full link has room for only the first packets of a step,
    /// so it gets multicast and unicast mixed at random, or the kind that went last would lose all.
    pub fn carry(&mut self, now: Time) {
        let mut sent = std::mem::take(&mut self.sent);
        let is_link_full = self.last_drop.is_some_and(|at| now - at < Duration::from_secs(1));
        // A line whose leaves don't act stays as full as such a link.
        if is_link_full || self.homes.all.iter().any(|home| home.household.is_unheard()) {
            sent = self.mixed(sent);
        }
        // Neighbours send evenly, so a step's packets in one burst would lose more than their share.
        let is_tree = matches!(self.links, Links::Tree(..));
        let gap = if is_tree { TICK / sent.len().max(1) as u32 } else { Duration::ZERO };
        for (nth, packet) in (0..).zip(sent) {
            let at = now + gap * nth;
            match packet {
                Sent::ToGroup(source, group, bytes) => {
                    self.carry_multicast(at, (source, group), bytes)
                }
                Sent::ToConsole(edge, to, bytes) => self.carry_unicast(at, edge, to, bytes),
            }
        }
        for home in &mut self.homes.all {
            while let Some((arrives, sent)) = home.household.poll(now) {
                self.at_consoles.deliver(home, arrives, &sent);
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

    fn carry_multicast(&mut self, now: Time, flow @ (source, group): Flow, packet: Rc<[u8]>) {
        let (carriers, sent) =
            (&self.homes.carriers[&flow], Sent::ToGroup(source, group, packet.clone()));
        let to = (Destination::Flow(flow), carriers.keys().copied());
        self.reached.clear();
        self.links.down(to, (now, packet.len()), |link, below| {
            self.reached.push(link);
            for place in &carriers[&link] {
                let (home, to) = (&mut self.homes.all[*place], Addressee::Group(group));
                self.reach[edge_of(source)][1] += 1;
                self.at_consoles.count_multicast(home, flow, &packet, true);
                for _ in 0..home.copies {
                    let arrives = home.household.down_to(below, packet.len(), to, || sent.clone());
                    arrives.into_iter().for_each(|at| self.at_consoles.deliver(home, at, &sent));
                }
            }
        });
        let missed = carriers.iter().filter(|(link, _)| !self.reached.contains(link));
        for place in missed.flat_map(|(_, places)| places) {
            self.at_consoles.count_multicast(&self.homes.all[*place], flow, &packet, false);
        }
        self.count(now, Cause::Channel, &packet, self.reached.len() == carriers.len());
    }

    fn carry_unicast(&mut self, now: Time, edge: usize, to: SocketAddr, packet: Rc<[u8]>) {
        if let Some(server) = self.server_at(to) {
            return self.at_edges[server]
                .put(now + PEER_DELAY, (edge_address(edge), packet.to_vec()));
        }
        let (console, mut below) = (console_at(to), None);
        let link = self.homes.home_of(console).link;
        let route = (Destination::Link(link), [link].into_iter());
        self.links.down(route, (now, packet.len()), |_, at| below = Some(at));
        let is_edge = edge < self.heartbeats.len();
        let cause = if is_edge { Cause::of_unicast(&packet) } else { Cause::Relay };
        self.count(now, cause, &packet, below.is_some());
        self.at_consoles.count_unicast(console, &packet, below.is_some());
        if let Some(tunnel) = self.ipv6_tunnels[console].as_mut().filter(|_| to.is_ipv6()) {
            below = below.and_then(|at| tunnel.down(at, packet.len(), false));
        }
        let flow = (console * self.at_edges.len() + edge) as u32;
        let device = Addressee::Device { device: console as u32, flow };
        let (payload, sent) = (packet.len(), Sent::ToConsole(edge, to, packet));
        let home = self.homes.home_of(console);
        if let Some(arrives) =
            below.and_then(|at| home.household.down_to(at, payload, device, || sent.clone()))
        {
            self.at_consoles.deliver(home, arrives, &sent);
        }
    }

    pub fn send_up(&mut self, now: Time, from: SocketAddr, to: SocketAddr, packet: &[u8]) {
        let console = console_at(from);
        let Some(edge) = self.server_at(to) else { return };
        self.traffic.up(now, packet);
        // The shared link takes packets in order, so it goes first.
        if !self.stranded.contains(&edge)
            && let Some(crossed) =
                self.links.up(self.homes.home_of(console).link, now, packet.len())
            && let Some(arrives) = self.homes.of(console).up(crossed, packet.len())
            && self.throttle.is_none_or(|rate| {
                self.ports[edge].try_spend(now, Duration::from_secs(1) / rate, PORT_BURST)
            })
        {
            self.at_edges[edge].put(arrives, (from, packet.into()));
        }
    }

    fn count(&mut self, now: Time, cause: Cause, packet: &[u8], has_crossed: bool) {
        self.traffic.down(now, cause, packet, has_crossed);
        self.last_drop = if has_crossed { self.last_drop } else { Some(now) };
    }

    pub fn broadcast(&mut self, now: Time, from: usize, heartbeat: &[u8]) {
        for to in (0..self.heartbeats.len()).filter(|to| *to != from) {
            if !self.severed.contains(&(from, to)) && !self.rng.random_bool(self.heartbeat_loss) {
                self.heartbeats[to].put(now + PEER_DELAY, (from, heartbeat.to_vec()));
            }
        }
    }
}
