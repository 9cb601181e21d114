//! The other hosts' nodes: their clocks, and batches of packets for them.
//!
//! An edge's host sends its multicast to each other host itself, so a slow host holds up no other.
//! All that it has for one host goes in one frame, since small packets are dear between virtual machines.

#[cfg(test)]
mod tests;
mod wires;

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use rustc_hash::FxHashMap;

pub(super) use self::wires::Wires;
use super::message::{Downstream, Message, Upstream};
use super::subscribers::Form;
use crate::address::Flow;
use crate::frame::Malformed;
use crate::model::link_tree::{Demand, SHARE_INTERVAL};
use crate::model::timers::Every;
use crate::model::{MILLISECOND, Nanos, SECOND};
use crate::summary::{FlowTallies, SLICE, TallyReport};
use crate::{Fabric, Health, Placement, Stubs};

/// A flow's packets are gathered this long before they are relayed.
const RELAY_HOLD: Nanos = 10 * MILLISECOND;
/// Relayed multicast is given this much more delay, so that it still reaches the lines in time order with unicast.
const RELAY_ALLOWANCE: Nanos = 2 * RELAY_HOLD;
/// Unicast between two hosts is gathered this long for each other host. That keeps an edge's host to 4,000 frames
/// a second each way, however many packets they hold, until the longest hold is reached.
const HOLD_PER_HOST: Nanos = MILLISECOND / 4;
const LONGEST_HOLD: Nanos = 20 * MILLISECOND;
/// A clock offset is let grow by one part in this many, which outruns any drift between two crystals.
const DRIFT: u64 = 2000;
/// No time in a message is believed to be further than this from now.
const FURTHEST: Nanos = 600 * SECOND;

pub(super) struct Peers {
    fabric: Arc<Fabric>,
    host: usize,
    peers: Vec<Peer>,
    pub stubs: Option<Box<dyn Stubs>>,
    /// Stubs that made no packet.
    unrestored: u64,
    /// Multicast waiting to be relayed, and the hosts that want it.
    relaying: FxHashMap<Flow, (Vec<usize>, Vec<Downstream>)>,
    relay_timer: Every,
    /// Hosts for which something is waiting, and those whose frames go at the next flush.
    waiting: BTreeSet<usize>,
    pressing: BTreeSet<usize>,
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
    /// The encoded messages of its next frame, and the packets in them.
    messages: Vec<Bytes>,
    packets_waiting: u64,
    packets_sent: u64,
    packets_expected: u64,
    packets_received: u64,
    frames_received: u64,
    reach: Vec<u32>,
    demand: Demand,
}

impl Peers {
    pub fn new(fabric: Arc<Fabric>, host: usize) -> Self {
        let peers = Vec::from_iter(fabric.placement.hosts.iter().map(|_| Peer::default()));
        let (relaying, waiting, pressing) = Default::default();
        let unicast_hold = ((peers.len() as u64 - 1) * HOLD_PER_HOST).min(LONGEST_HOLD);
        Self {
            fabric,
            host,
            peers,
            stubs: None,
            unrestored: 0,
            relaying,
            relay_timer: Every::new(RELAY_HOLD),
            waiting,
            pressing,
            unicast_hold,
            unicast_timer: Every::new(unicast_hold),
        }
    }

    /// How often a host with consoles says that it is alive. An edge's host hears at most 4,000 of these a second.
    pub fn alive_interval(&self) -> Nanos {
        (self.peers.len() as u64 * MILLISECOND / 4).max(100 * MILLISECOND)
    }

    /// Reads a frame from host `from`, and returns its messages with their times in this host's clock.
    pub fn receive(
        &mut self,
        from: usize,
        mut frame: &[u8],
        now: Nanos,
    ) -> Result<Vec<Message>, Malformed> {
        let mut field = || frame.try_get_u64_le().ok().filter(|&it| it < 1 << 60);
        let (sent, packets_before) = field().zip(field()).ok_or(Malformed::Length)?;
        let mut messages = Message::decode_all(frame, &self.fabric, self.host)?;
        let peer = self.peers.get_mut(from).ok_or(Malformed::Invalid("host"))?;
        peer.note_clock(sent, now);
        let packets = messages.iter().map(Message::packets).sum::<u64>();
        peer.frames_received += 1;
        peer.packets_received += packets;
        peer.packets_expected = packets_before + packets;
        messages.iter_mut().for_each(|message| peer.take_in(message, now));
        if let Some(stubs) = &mut self.stubs {
            self.unrestored += messages.iter_mut().map(|it| restore(it, &mut **stubs)).sum::<u64>();
        }
        Ok(messages)
    }

    /// Passes this host's edges' new keys on. Call it before their packets are queued.
    pub fn share_keys(&mut self) {
        let keys = self.stubs.as_mut().map(|stubs| stubs.take_keys()).unwrap_or_default();
        if !keys.is_empty() {
            let Placement { console_hosts, summary_hosts, edge_hosts, .. } = &self.fabric.placement;
            // Relays' lines are on the edges' hosts.
            let relays = edge_hosts.clone().filter(|_| !self.fabric.topology.relays.is_empty());
            let hosts = BTreeSet::from_iter(
                console_hosts.clone().chain(summary_hosts.clone()).chain(relays),
            );
            self.tell(hosts, &Message::Keys(keys.into()));
        }
    }

    /// Queues a multicast packet for those of `hosts` that are not this one.
    pub fn multicast(&mut self, hosts: &[usize], mut packet: Downstream) {
        packet.arrivals.iter_mut().for_each(|(_, moment)| moment.at += RELAY_ALLOWANCE);
        // One that was injected is not the packet that its number stands for.
        let stubs = self.stubs.as_ref().filter(|_| packet.stamp.is_some());
        if let Some(stub) = stubs.and_then(|stubs| stubs.shorten(&packet.payload)) {
            (packet.payload, packet.is_stub) = (stub.into(), true);
        }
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

    /// Gives `send` the parts of each frame that is due, with its host.
    pub fn flush(&mut self, now: Nanos, mut send: impl FnMut(usize, Vec<Bytes>)) {
        if self.relay_timer.take(now).is_some() {
            for (hosts, packets) in mem::take(&mut self.relaying).into_values() {
                self.pressing.extend(&hosts);
                self.tell(hosts, &Message::Down(packets));
            }
        }
        if self.unicast_timer.take(now).is_some() {
            self.pressing.append(&mut self.waiting);
        }
        for host in mem::take(&mut self.pressing) {
            self.waiting.remove(&host);
            send(host, self.peers[host].take_frame(now));
        }
    }

    /// Lines wait for these, so they go at the next flush.
    pub fn send_tallies(&mut self, host: usize, mut report: TallyReport) {
        if let Some(stubs) = &self.stubs {
            for FlowTallies { witness, .. } in &mut report.flows {
                *witness = stubs.shorten(witness).unwrap_or_default().into();
            }
        }
        self.tell([host], &Message::Tallies(report));
        self.pressing.insert(host);
    }

    pub fn send_interest(
        &mut self,
        host: usize,
        form: Form,
        wanted: bool,
        flows: Vec<(Flow, u32)>,
    ) {
        self.tell([host], &Message::Interest { form, wanted, flows });
    }

    /// Queues a message for those of `hosts` that are not this one.
    pub fn tell(&mut self, hosts: impl IntoIterator<Item = usize>, message: &Message) {
        let (encoded, me) = (message.encode(), self.host);
        for host in hosts.into_iter().filter(|&host| host != me) {
            self.waiting_for(host).add(encoded.clone(), message.packets());
        }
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
        let mut health = Health { unplanned_drops: self.unrestored, ..Health::default() };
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
        self.waiting.insert(host);
        &mut self.peers[host]
    }
}

/// Makes a message's stubs into packets, and returns how many it could not.
fn restore(message: &mut Message, stubs: &mut dyn Stubs) -> u64 {
    if let Message::Keys(keys) = message {
        stubs.learn_keys(keys);
    }
    let mut failures = 0;
    let mut restore = |stub: &mut Bytes| {
        *stub = Bytes::copy_from_slice(stubs.restore(stub).unwrap_or_default());
        failures += u64::from(stub.is_empty());
        !stub.is_empty()
    };
    match message {
        Message::Down(packets) => packets.retain_mut(|it| !it.is_stub || restore(&mut it.payload)),
        Message::Tallies(report) => {
            let witnesses = report.flows.iter_mut().map(|flow| &mut flow.witness);
            witnesses.filter(|it| !it.is_empty()).for_each(|it| _ = restore(it));
        }
        _ => {}
    }
    failures
}

impl Peer {
    fn heard_within(&self, span: Nanos, now: Nanos) -> bool {
        self.heard.is_some_and(|heard| now <= heard + span)
    }

    fn add(&mut self, message: Bytes, packets: u64) {
        self.messages.push(message);
        self.packets_waiting += packets;
    }

    /// A frame is its time, the count of the packets before it, and its messages.
    fn take_frame(&mut self, now: Nanos) -> Vec<Bytes> {
        let unicast =
            [Message::Down(mem::take(&mut self.down)), Message::Up(mem::take(&mut self.up))];
        for message in unicast.iter().filter(|message| message.packets() > 0) {
            self.add(message.encode(), message.packets());
        }
        let header = [now, self.packets_sent].map(u64::to_le_bytes).concat();
        self.packets_sent += mem::take(&mut self.packets_waiting);
        [header.into()].into_iter().chain(self.messages.drain(..)).collect()
    }

    fn note_clock(&mut self, sent: Nanos, now: Nanos) {
        let sample = now as i64 - sent as i64;
        let drift = |heard| (now.saturating_sub(heard) / DRIFT) as i64;
        let drifted = self.heard.replace(now).map(|heard| self.offset + drift(heard));
        self.offset = drifted.map_or(sample, |drifted| drifted.min(sample));
        if self.offset.abs_diff(self.slice_offset * SLICE as i64) > SLICE {
            self.slice_offset = (self.offset + SLICE as i64 / 2).div_euclid(SLICE as i64);
        }
    }

    /// Puts a message's times in this host's clock, and keeps what it says of its own host.
    fn take_in(&mut self, message: &mut Message, now: Nanos) {
        message.rebase(|time| {
            time.saturating_add_signed(self.offset)
                .clamp(now.saturating_sub(FURTHEST), now + FURTHEST)
        });
        match message {
            Message::Tallies(TallyReport { flows, open_slice }) => {
                let tallies = flows.iter_mut().flat_map(|flow| &mut flow.tallies);
                for slice in tallies.map(|(_, tally)| &mut tally.slice).chain(open_slice) {
                    *slice = slice.saturating_add_signed(self.slice_offset);
                }
            }
            Message::Alive { reach } => self.reach = mem::take(reach),
            Message::Demand(demand) => self.demand = mem::take(demand),
            Message::Down(_) | Message::Up(_) | Message::Interest { .. } | Message::Keys(_) => {}
        }
    }
}
