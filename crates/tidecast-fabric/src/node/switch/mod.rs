//! The thread at the centre of a node. It reads every frame, and moves packets through the shared links.
//!
//! It works in rounds of about a millisecond: read, put the packets in time order, route them, hand the results on.

mod intake;

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender};

use crate::frame::nanos_now;
use bytes::Bytes;
use tidecast_wire::packet::SkipNotice;

use super::batch::{Arrival, Batch, Origin, Packet, Pool};
use super::consoles::Consoles;
use super::edges::Edges;
use super::message::{Downstream, Message, Upstream};
use super::peers::{Peers, Wires};
use super::subscribers::{Form, Subscriptions};
use super::summarised::Summarised;
use super::tallies::Tallies;
use super::worker::Work;
use crate::address::{Flow, edge_of};
use crate::model::egress::Egress;
use crate::model::link_tree::{LinkTree, Route, SHARE_INTERVAL};
use crate::model::timers::{Every, Timers};
use crate::model::{Calendar, MILLISECOND, Moment, Nanos, SECOND};
use crate::tap::TapFeed;
use crate::{Fabric, Health};

/// How often a host repeats what it is interested in, and how long that is believed.
const INTEREST_INTERVAL: Nanos = 500 * MILLISECOND;
const INTEREST_LIFE: Nanos = 5 * SECOND;
/// An edge judges its load by how long datagrams have waited for it, so a late host's are not dated further back.
const LONGEST_BACKDATING: Nanos = 10 * MILLISECOND;

pub(super) struct Switch {
    fabric: Arc<Fabric>,
    host: usize,
    calendar: Calendar,
    pub link_tree: LinkTree,
    /// By edge, and then by relay.
    pub egresses: Vec<Egress>,
    pub edges: Edges,
    pub consoles: Consoles,
    pub summarised: Summarised,
    tallies: Tallies,
    /// Channel packets from this time on may be waiting on a socket that this round has not emptied.
    unread_from: Option<Nanos>,
    pub peers: Peers,
    wires: Wires,
    subscriptions: Subscriptions,
    /// The way down to each link's lines.
    unicast_routes: Vec<Route>,
    /// Packets on their way up. The lines' and links' own queues bound how many.
    upstream: Timers<Upstream>,
    pub batch: Batch,
    pool: Pool,
    pub outputs: Outputs,
    periodic: Periodic,
    pub health: Health,
}

/// The other threads.
pub(super) struct Outputs {
    pub workers: Vec<SyncSender<Work>>,
    pub closed_sessions: Receiver<u64>,
    pub taps: Vec<TapFeed>,
}

struct Periodic {
    interest: Every,
    alive: Every,
    shares: Every,
    reach: Vec<u32>,
}

impl Switch {
    pub fn new(
        fabric: Arc<Fabric>,
        (host, calendar): (usize, Calendar),
        edges: Edges,
        consoles: Consoles,
        wires: Wires,
        outputs: Outputs,
    ) -> Self {
        let peers = Peers::new(Arc::clone(&fabric), host);
        let link_tree =
            LinkTree::new(&fabric.topology, host, fabric.placement.edge_hosts.len(), calendar);
        let periodic = Periodic {
            interest: Every::new(INTEREST_INTERVAL),
            alive: Every::new(peers.alive_interval()),
            shares: Every::new(SHARE_INTERVAL),
            reach: vec![0; fabric.topology.edges],
        };
        let links = 0..fabric.topology.packet_links() as u32;
        let topology = &fabric.topology;
        let port_bps = |edge| topology.relay(edge).map(|line| line.rate_bps).or(topology.port_bps);
        Self {
            egresses: (0..topology.servers())
                .map(|it| Egress::new(port_bps(it), calendar))
                .collect(),
            unicast_routes: links.map(|link| link_tree.route([link].into_iter())).collect(),
            tallies: Tallies::default(),
            fabric,
            host,
            calendar,
            link_tree,
            edges,
            consoles,
            summarised: Summarised::default(),
            unread_from: None,
            peers,
            wires,
            subscriptions: Subscriptions::default(),
            upstream: Timers::default(),
            batch: Batch::default(),
            pool: Pool::default(),
            outputs,
            periodic,
            health: Health::default(),
        }
    }

    /// Finishes the round that `began` then, and returns when the next is due even if nothing arrives.
    pub fn finish_round(&mut self, began: Nanos, now: Nanos) -> Nanos {
        while let Ok(session) = self.outputs.closed_sessions.try_recv() {
            self.consoles.detach(session, now);
        }
        self.consoles.advance(now);
        for packet in self.summarised.collect(&mut self.consoles.group_stats, now) {
            start_up(&mut self.upstream, &self.fabric, packet);
        }
        self.spread_interest();
        let is_sent_here =
            |it: &Packet| it.origin == Origin::LocalEdge && it.to.ip().is_multicast();
        if self.batch.packets.iter().any(is_sent_here) {
            self.peers.share_keys();
        }
        self.route_down();
        let read_until = self.unread_from.take().map_or(began, |from| from.min(began));
        for (host, report) in self.tallies.take_due(now, read_until) {
            match host == self.host {
                true => self.summarised.take_tallies(host, report, &mut self.consoles.group_stats),
                false => self.peers.send_tallies(host, report),
            }
        }
        self.route_up(now);
        self.hand_on();
        self.edges.flush();
        let periodic = self.run_periodic(now);
        self.peers.flush(nanos_now(), |host, frame| self.wires.send(host, frame));
        [
            self.upstream.next_due(),
            self.consoles.next_due(),
            self.peers.next_due(),
            self.tallies.due,
        ]
        .into_iter()
        .flatten()
        .fold(periodic, Nanos::min)
    }

    /// Tells each source's host which links have begun or ceased to need its flows.
    fn spread_interest(&mut self) {
        let changes = [&mut self.consoles.interest_changes, &mut self.summarised.interest_changes];
        let [packets, tallies] = changes.map(std::mem::take);
        for (form, (flow, link, wanted)) in in_forms(packets, tallies) {
            match self.fabric.find_edge(edge_of(flow.source)) {
                Some(host) if host != self.host => {
                    self.peers.send_interest(host, form, wanted, vec![(flow, link)])
                }
                Some(host) if wanted => {
                    self.subscriptions.add(flow, (form, host, link), Nanos::MAX)
                }
                Some(host) => self.subscriptions.remove(flow, (form, host, link)),
                None => {}
            }
        }
    }

    fn route_down(&mut self) {
        let packets = &self.batch.packets;
        let mut order: Vec<u32> = (0..packets.len() as u32).collect();
        order.retain(|&index| packets[index as usize].origin != Origin::Peer);
        order.sort_by_key(|&index| packets[index as usize].stamp);
        for index in order {
            let packet = self.batch.packets[index as usize];
            let (edge, multicast) = (edge_of(*packet.from.ip()), packet.to.ip().is_multicast());
            let left = match packet.origin {
                Origin::LocalEdge => {
                    let left = self.egresses[edge].send(packet.stamp, packet.len.into(), multicast);
                    left.map(|it| Moment {
                        at: it.at + self.fabric.topology.edge_delay(edge),
                        ..it
                    })
                }
                _ => Some(Moment::on_time(packet.stamp)),
            };
            let Some(left) = left else { continue };
            if multicast && edge < self.fabric.topology.edges {
                self.route_multicast(index, &packet, left);
            } else if self.route_unicast(index, &packet, left).is_none() {
                self.health.unroutable += 1;
            }
        }
        self.batch.arrivals.sort_by_key(|arrival| (arrival.link, arrival.moment.at));
    }

    fn route_multicast(&mut self, index: u32, packet: &Packet, left: Moment) {
        let flow = Flow::of(packet.from, packet.to);
        let links = self.fabric.topology.packet_links();
        let Some(tree) = self.subscriptions.tree(flow, &self.link_tree, links) else { return };
        let first = self.batch.arrivals.len();
        let entry = if let Origin::Injected(link) = packet.origin { link.into() } else { 0 };
        let is_tallied = packet.origin == Origin::LocalEdge
            && !tree.tallied.is_empty()
            && SkipNotice::decode(self.batch.payload(packet)).is_none();
        let mut counter = is_tallied
            .then(|| self.tallies.sent(flow, tree, packet.stamp, self.batch.payload(packet)));
        let reached = |link, moment: Moment| {
            let [as_packets, as_tallies] = tree.forms[link as usize];
            if as_packets {
                self.batch.arrivals.push(Arrival { link, packet: index, moment });
            }
            if let Some(counter) = counter.as_mut().filter(|_| as_tallies) {
                counter.arrived(link, moment);
            }
        };
        self.link_tree.down(&tree.route, (entry, left), packet.len.into(), true, reached);
        let wanted_here = tree.hosts.binary_search(&self.host).is_ok();
        if tree.hosts.len() > usize::from(wanted_here) {
            self.peers.multicast(&tree.hosts, for_peers(&self.batch, packet, first));
        }
        if !wanted_here {
            self.batch.arrivals.truncate(first);
        } else if packet.origin == Origin::LocalEdge {
            self.consoles.group_stats.packet(flow, packet.stamp);
        }
    }

    fn route_unicast(&mut self, index: u32, packet: &Packet, left: Moment) -> Option<()> {
        let line = self.fabric.directory().line_at(*packet.to.ip())? as usize;
        let route = &self.unicast_routes[self.fabric.topology.packet_link_of(line as u32) as usize];
        let first = self.batch.arrivals.len();
        let reached =
            |link, moment| self.batch.arrivals.push(Arrival { link, packet: index, moment });
        let (links, len) = (&mut self.link_tree, packet.len.into());
        match self.fabric.topology.relay(edge_of(*packet.from.ip())) {
            Some(relay) => {
                links.down_from_below(route, (relay.link, left), len, reached).then_some(())?
            }
            None => links.down(route, (0, left), len, false, reached),
        }
        let host = self.fabric.host_of_line(line);
        if host != self.host && self.batch.arrivals.len() > first {
            self.peers.unicast_down(host, for_peers(&self.batch, packet, first));
            self.batch.arrivals.truncate(first);
        } else if self.batch.arrivals.len() > first {
            self.batch
                .arrivals
                .pop_if(|arrival| self.summarised.take_unicast(line as u32, *arrival));
        }
        Some(())
    }

    /// Packets from many lines merge on the way up, so each waits for its time at every link.
    fn route_up(&mut self, now: Nanos) {
        while let Some((_, packet)) = self.upstream.pop_due(now) {
            let ends_below = self.fabric.topology.relay(packet.edge).map(|relay| relay.link);
            match (self.fabric.host_of_edge(packet.edge), packet.link) {
                (host, _) if host != self.host => self.peers.unicast_up(host, packet),
                (_, link) if link == ends_below => {
                    let arrived = packet.moment.at.max(now.saturating_sub(LONGEST_BACKDATING));
                    self.edges.deliver(packet.edge, packet.from, arrived, &packet.payload)
                }
                // It came from a line that is not below its relay.
                (_, None) => self.health.unroutable += 1,
                (_, Some(link)) => {
                    if let Some(moment) =
                        self.link_tree.up(link, packet.moment, packet.payload.len())
                    {
                        self.upstream.add(
                            moment.at,
                            Upstream { link: self.link_tree.parent(link), moment, ..packet },
                        );
                    }
                }
            }
        }
    }

    fn hand_on(&mut self) {
        let batch = (!self.batch.packets.is_empty()).then(|| {
            let next = self.pool.take();
            self.pool.share(std::mem::replace(&mut self.batch, next))
        });
        if let Some(batch) = &batch {
            self.summarised.hand_on(batch);
            self.health.untapped +=
                self.outputs.taps.iter().map(|tap| tap.offer(batch)).sum::<u64>();
        }
        let batch = batch.filter(|batch| !batch.arrivals.is_empty());
        for (worker, orders) in self.outputs.workers.iter().zip(&mut self.consoles.orders) {
            if batch.is_some() || !orders.is_empty() {
                // A worker that is far behind holds the switch up, whose sockets then overflow, and that is counted.
                let work = Work::Round { batch: batch.clone(), orders: std::mem::take(orders) };
                worker.send(work).expect("workers outlive the switch");
            }
        }
    }

    /// Returns when something is next due.
    fn run_periodic(&mut self, now: Nanos) -> Nanos {
        self.consoles.group_stats.sample(self.calendar.second(now));
        let fabric = Arc::clone(&self.fabric);
        let placement = &fabric.placement;
        if self.periodic.interest.take(now).is_some() {
            self.subscriptions.drop_lapsed(now);
            if placement.hosts.len() > 1 {
                self.periodic.reach = self.reach(now);
                self.repeat_interest();
            }
        }
        if self.periodic.alive.take(now).is_some() {
            // Only the first host is asked who reaches most.
            let reach = self.periodic.reach.clone();
            self.peers.tell([placement.edge_hosts.start], &Message::Alive { reach });
        }
        let sharded = placement.edge_hosts.len() > 1 && placement.edge_hosts.contains(&self.host);
        if let Some(elapsed) = self.periodic.shares.take(now).filter(|_| sharded) {
            let demand = self.link_tree.take_demand(elapsed);
            self.link_tree.share_out(&demand, self.peers.demands(now));
            self.peers.tell(placement.edge_hosts.clone(), &Message::Demand(demand));
        }
        let Periodic { interest, alive, shares, .. } = &self.periodic;
        let due = interest.next_due().min(alive.next_due());
        if sharded { due.min(shares.next_due()) } else { due }
    }

    fn repeat_interest(&mut self) {
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for (form, (flow, link)) in in_forms(self.consoles.interests(), self.summarised.interests())
        {
            if let Some(host) =
                self.fabric.find_edge(edge_of(flow.source)).filter(|&host| host != self.host)
            {
                by_host.entry((host, form)).or_default().push((flow, link));
            }
        }
        for ((host, form), flows) in by_host {
            self.peers.send_interest(host, form, true, flows);
        }
    }

    /// For each edge, how many consoles here are joined to a group that it is sending to.
    pub fn reach(&self, now: Nanos) -> Vec<u32> {
        let mut reach = self.consoles.reach(now);
        self.summarised.add_reach(&mut reach, &self.consoles.group_stats, now);
        reach
    }

    pub fn inject(&mut self, link: u16, ends: [SocketAddrV4; 2], payload: &[u8]) {
        self.batch.add(ends, nanos_now(), Origin::Injected(link), payload);
    }
}

fn in_forms<T>(
    packets: impl IntoIterator<Item = T>,
    tallies: impl IntoIterator<Item = T>,
) -> impl Iterator<Item = (Form, T)> {
    let packets = packets.into_iter().map(|it| (Form::Packets, it));
    packets.chain(tallies.into_iter().map(|it| (Form::Tallies, it)))
}

/// Queues a packet that has come up its line. The delay to its edge's site is added here, which saves a timer.
fn start_up(upstream: &mut Timers<Upstream>, fabric: &Fabric, mut packet: Upstream) {
    packet.moment.at += fabric.topology.edge_delay(packet.edge);
    upstream.add(packet.moment.at, packet);
}

/// A packet with its arrivals, which are the batch's from `first` on.
fn for_peers(batch: &Batch, packet: &Packet, first: usize) -> Downstream {
    Downstream {
        from: packet.from,
        to: packet.to,
        stamp: (packet.origin == Origin::LocalEdge).then_some(packet.stamp),
        arrivals: batch.arrivals[first..]
            .iter()
            .map(|arrival| (arrival.link, arrival.moment))
            .collect(),
        payload: Bytes::copy_from_slice(batch.payload(packet)),
        is_stub: false,
    }
}
