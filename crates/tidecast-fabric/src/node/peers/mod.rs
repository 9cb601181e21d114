//! The other hosts' nodes: their clocks, and batches of packets for them.
//!
//! An edge's host sends its multicast to each other host itself, so a slow host holds up no other.

mod split;
#[cfg(test)]
mod tests;

use std::net::UdpSocket;
use std::sync::Arc;

use crate::frame::{Header, Kind, Malformed, Party};
use rustc_hash::FxHashMap;

use self::split::messages;
use super::message::{Downstream, Message, Upstream};
use super::subscribers::Form;
use crate::address::Flow;
use crate::model::link_tree::{Demand, SHARE_INTERVAL};
use crate::model::timers::Every;
use crate::model::{MILLISECOND, Nanos, SECOND};
use crate::summary::{FlowTallies, SLICE, TallyReport};
use crate::{Fabric, Health};

/// A flow's packets are gathered this long before they are relayed.
const RELAY_HOLD: Nanos = 10 * MILLISECOND;
/// Relayed multicast is given this much more delay, so that it still reaches the lines in time order with unicast.
const RELAY_ALLOWANCE: Nanos = 2 * RELAY_HOLD;
/// Unicast between two hosts is gathered this long for each host of consoles. That keeps an edge's host to 4,000 frames
/// a second each way, however many packets they hold, until the longest hold is reached.
const HOLD_PER_HOST: Nanos = MILLISECOND / 4;
const LONGEST_HOLD: Nanos = 20 * MILLISECOND;
const FLOWS_PER_MESSAGE: usize = 4000;
/// A clock offset is let grow by one part in this many, which outruns any drift between two crystals.
const DRIFT: u64 = 2000;
/// No time in a message is believed to be further than this from now.
const FURTHEST: Nanos = 600 * SECOND;

pub(super) struct Peers {
    fabric: Arc<Fabric>,
    host: usize,
    socket: UdpSocket,
    peers: Vec<Peer>,
    /// Multicast waiting to be relayed, and the hosts that want it.
    relaying: FxHashMap<Flow, (Vec<usize>, Vec<Downstream>)>,
    relay_timer: Every,
    /// Hosts for which unicast is waiting.
    waiting: Vec<usize>,
    /// Unicast is given this much more delay, so that gathering it shows as no jitter.
    unicast_hold: Nanos,
    unicast_timer: Every,
}

#[derive(Default)]
struct Peer {
    heard: Option<Nanos>,
    /// Our clock less its, by the quickest frame lately.
    offset: i64,
    /// The same in slices. It follows only a large change, since each step skips or repeats a slice.
    slice_offset: i64,
    down: Vec<Downstream>,
    up: Vec<Upstream>,
    packets_sent: u64,
    packets_expected: u64,
    packets_received: u64,
    frames_received: u64,
    reach: Vec<u32>,
    demand: Demand,
}

impl Peers {
    pub fn new(fabric: Arc<Fabric>, host: usize, socket: UdpSocket) -> Self {
        let peers = fabric.placement.hosts.iter().map(|_| Peer::default()).collect();
        let (relaying, waiting) = Default::default();
        let unicast_hold =
            (fabric.placement.console_hosts.len() as u64 * HOLD_PER_HOST).min(LONGEST_HOLD);
        Self {
            fabric,
            host,
            socket,
            peers,
            relaying,
            relay_timer: Every::new(RELAY_HOLD),
            waiting,
            unicast_hold,
            unicast_timer: Every::new(unicast_hold),
        }
    }

    /// How often a host with consoles says that it is alive. An edge's host hears at most 4,000 of these a second.
    pub fn alive_interval(&self) -> Nanos {
        (self.peers.len() as u64 * MILLISECOND / 4).max(100 * MILLISECOND)
    }

    /// Reads a frame from host `from`, and returns it with its times in this host's clock.
    pub fn receive(
        &mut self,
        from: usize,
        sent: Nanos,
        body: &[u8],
        now: Nanos,
    ) -> Result<Message, Malformed> {
        let mut message = Message::decode(body, &self.fabric, self.host)?;
        let peer = self.peers.get_mut(from).ok_or(Malformed::Invalid("host"))?;
        peer.frames_received += 1;
        let sample = now as i64 - sent as i64;
        let drifted = peer
            .heard
            .replace(now)
            .map(|heard| peer.offset + (now.saturating_sub(heard) / DRIFT) as i64);
        peer.offset = drifted.map_or(sample, |drifted| drifted.min(sample));
        message.rebase(|time| {
            time.saturating_add_signed(peer.offset)
                .clamp(now.saturating_sub(FURTHEST), now + FURTHEST)
        });
        match &mut message {
            Message::Down { sequence, packets } => peer.count_received(*sequence, packets.len()),
            Message::Tallies { sequence, report: TallyReport { flows, open_slice } } => {
                peer.count_received(*sequence, flows.len());
                if peer.offset.abs_diff(peer.slice_offset * SLICE as i64) > SLICE {
                    peer.slice_offset = (peer.offset + SLICE as i64 / 2).div_euclid(SLICE as i64);
                }
                let tallies = flows.iter_mut().flat_map(|flow| &mut flow.tallies);
                for slice in tallies.map(|(_, tally)| &mut tally.slice).chain(open_slice) {
                    *slice = slice.saturating_add_signed(peer.slice_offset);
                }
            }
            Message::Up { sequence, packets } => peer.count_received(*sequence, packets.len()),
            Message::Alive { reach } => peer.reach = std::mem::take(reach),
            Message::Demand(demand) => peer.demand = std::mem::take(demand),
            Message::Interest { .. } => {}
        }
        Ok(message)
    }

    /// Queues a multicast packet for those of `hosts` that are not this one.
    pub fn multicast(&mut self, hosts: &[usize], mut packet: Downstream) {
        packet.arrivals.iter_mut().for_each(|(_, moment)| moment.at += RELAY_ALLOWANCE);
        let others = || hosts.iter().copied().filter(|&host| host != self.host).collect();
        self.relaying
            .entry(Flow::of(packet.from, packet.to))
            .or_insert_with(|| (others(), Vec::new()))
            .1
            .push(packet);
    }

    pub fn unicast_down(&mut self, host: usize, mut packet: Downstream) {
        packet.arrivals.iter_mut().for_each(|(_, moment)| moment.at += self.unicast_hold);
        self.waiting_for(host).down.push(packet);
    }

    pub fn unicast_up(&mut self, host: usize, mut packet: Upstream) {
        packet.moment.at += self.unicast_hold;
        self.waiting_for(host).up.push(packet);
    }

    /// When something that waits is to be sent.
    pub fn next_due(&self) -> Option<Nanos> {
        let unicast = (!self.waiting.is_empty()).then(|| self.unicast_timer.next_due());
        let multicast = (!self.relaying.is_empty()).then(|| self.relay_timer.next_due());
        unicast.into_iter().chain(multicast).min()
    }

    pub fn flush(&mut self, now: Nanos) {
        if self.relay_timer.take(now).is_some() {
            for (hosts, packets) in std::mem::take(&mut self.relaying).into_values() {
                self.send_down(&hosts, packets);
            }
        }
        if self.unicast_timer.take(now).is_some() {
            for host in std::mem::take(&mut self.waiting) {
                let down = std::mem::take(&mut self.peers[host].down);
                self.send_down(&[host], down);
                for packets in messages(std::mem::take(&mut self.peers[host].up), Upstream::size) {
                    let sequence = self.peers[host].count_sent(packets.len());
                    self.send(host, &Message::Up { sequence, packets });
                }
            }
        }
    }

    pub fn send_tallies(&mut self, host: usize, TallyReport { flows, open_slice }: TallyReport) {
        let mut parts = messages(flows, FlowTallies::size);
        let last = TallyReport { flows: parts.pop().unwrap_or_default(), open_slice };
        // Only the last part lets lines go on.
        let parts = parts.into_iter().map(|flows| TallyReport { flows, open_slice: Some(0) });
        for report in parts.chain([last]) {
            let sequence = self.peers[host].count_sent(report.flows.len());
            self.send(host, &Message::Tallies { sequence, report });
        }
    }

    pub fn send_interest(&self, host: usize, form: Form, wanted: bool, flows: &[(Flow, u32)]) {
        for flows in flows.chunks(FLOWS_PER_MESSAGE) {
            self.send(host, &Message::Interest { form, wanted, flows: flows.to_vec() });
        }
    }

    /// Sends a message to those of `hosts` that are not this one.
    pub fn tell(&self, hosts: impl IntoIterator<Item = usize>, message: &Message) {
        hosts
            .into_iter()
            .filter(|&host| host != self.host)
            .for_each(|host| self.send(host, message));
    }

    /// The demand on other hosts' shards. One that has gone silent is taken to have none.
    pub fn demands(&self, now: Nanos) -> impl Iterator<Item = &Demand> + Clone {
        let current =
            self.peers.iter().filter(move |peer| peer.heard_within(10 * SHARE_INTERVAL, now));
        current.map(|peer| &peer.demand).filter(|demand| !demand.is_empty())
    }

    /// Adds, for each edge, the consoles that hear it on other hosts.
    pub fn add_reach(&self, total: &mut [u32], now: Nanos) {
        for peer in self.peers.iter().filter(|peer| peer.heard_within(5 * SECOND, now)) {
            total
                .iter_mut()
                .zip(&peer.reach)
                .for_each(|(total, &reach)| *total = total.saturating_add(reach));
        }
    }

    pub fn health(&self) -> Health {
        let mut health = Health::default();
        for peer in &self.peers {
            let unplanned_drops = peer.packets_expected.saturating_sub(peer.packets_received);
            health.merge(&Health {
                packets: peer.packets_received,
                frames_from_hosts: peer.frames_received,
                unplanned_drops,
                ..Health::default()
            });
        }
        health
    }

    fn waiting_for(&mut self, host: usize) -> &mut Peer {
        if self.peers[host].down.is_empty() && self.peers[host].up.is_empty() {
            self.waiting.push(host);
        }
        &mut self.peers[host]
    }

    fn send_down(&mut self, hosts: &[usize], packets: Vec<Downstream>) {
        for packets in messages(packets, Downstream::size) {
            for (&host, packets) in hosts.iter().zip(std::iter::repeat_n(packets, hosts.len())) {
                let sequence = self.peers[host].count_sent(packets.len());
                self.send(host, &Message::Down { sequence, packets });
            }
        }
    }

    fn send(&self, host: usize, message: &Message) {
        let header = Header::new(self.fabric.id, Kind::Peer, Party::Node(self.host as u32), 0);
        let frame =
            postcard::to_extend(message, header.encode().to_vec()).expect("messages always encode");
        // Lost packets show as a gap at the far end, and everything else is repeated.
        let _ = self.socket.send_to(&frame, self.fabric.placement.hosts[host]);
    }
}

impl Peer {
    fn heard_within(&self, span: Nanos, now: Nanos) -> bool {
        self.heard.is_some_and(|heard| now <= heard + span)
    }

    fn count_sent(&mut self, packets: usize) -> u64 {
        self.packets_sent += packets as u64;
        self.packets_sent - packets as u64
    }

    /// Packets from one origin take different paths and overtake each other, so only the totals are compared.
    fn count_received(&mut self, sequence: u64, packets: usize) {
        self.packets_expected = self.packets_expected.max(sequence.saturating_add(packets as u64));
        self.packets_received += packets as u64;
    }
}
