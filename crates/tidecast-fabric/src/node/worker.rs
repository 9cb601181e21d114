//! A thread that copies packets down some of this host's lines.
//!
//! It merges what the shared links deliver into one sequence in time order, with the switch's orders in their places.
//! Each packet then visits the lines that carry its flow, so every line sees its channels and its unicast interleaved
//! as they really were.

use std::cmp::{Ordering, Reverse};
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::net::SocketAddrV4;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender};
use std::time::Duration;

use crate::frame::{Table, nanos_now};
use rustc_hash::{FxHashMap, FxHashSet};

use super::batch::{Arrival, Batch};
use super::delivery::{DeliveryQueue, Held};
use super::port::{Outlet, Port};
use crate::address::Flow;
use crate::change::Conditions;
use crate::model::gateway::Carried;
use crate::model::line::{Addressee, Downlink};
use crate::model::timers::Every;
use crate::model::{MILLISECOND, Nanos, SECOND};
use crate::{Fabric, Health, LineCounters};

/// The shortest time from one round to the next, and so the longest that unicast waits.
const TICK: Nanos = 2 * MILLISECOND;
/// A console that is sent nothing for this long gets an empty frame, which finds out whether it is still there.
const PROBE_INTERVAL: Nanos = SECOND / 2;

pub(super) enum Work {
    Round { batch: Option<Arc<Batch>>, orders: Vec<Order> },
    Report(SyncSender<(Vec<LineCounters>, Health)>),
}

pub(super) struct Order {
    pub at: Nanos,
    pub slot: u32,
    pub command: Command,
}

pub(super) enum Command {
    Attach(Option<Outlet>),
    Address(SocketAddrV4),
    /// Tell the console that this version of its joins was heard.
    Confirm(u32),
    Carry(Carried),
    Prune(Flow),
    Conditions(Conditions),
}

pub(super) struct Worker {
    fabric: Arc<Fabric>,
    lines: Lines,
    slots: FxHashMap<u32, u32>,
    links: FxHashSet<u32>,
    /// The lines under each link that carry each flow.
    members: FxHashMap<(u32, Flow), Vec<Member>>,
    runs: BinaryHeap<Run>,
    port: Port,
    table: Table,
    probes: Every,
    /// Tells the switch of sessions whose sockets have closed.
    closed: SyncSender<u64>,
}

struct Lines {
    all: Vec<Line>,
    /// Holds each line's `due`, among older entries that no longer match.
    due: BinaryHeap<Reverse<(Nanos, u32)>>,
    /// The lines whose queues hold packets.
    holding: FxHashSet<u32>,
}

struct Line {
    /// It holds each packet as its batch and its place in that. A home's second console doesn't use its own.
    downlink: Downlink<(Held, u32, Takers)>,
    /// The slot whose downlink it uses. That is its own, or the one before.
    home: u32,
    delivery: DeliveryQueue,
    link: u32,
    address: SocketAddrV4,
}

/// Whether the first and the second console of a home want a packet.
type Takers = [bool; 2];

#[derive(Clone, Copy)]
struct Member {
    slot: u32,
    home: u32,
    wanted: bool,
}

/// What is left of one batch's arrivals to one link. The earliest is the greatest.
struct Run {
    next: Nanos,
    batch: Held,
    arrivals: Range<usize>,
}

impl Worker {
    pub fn new(fabric: Arc<Fabric>, lines: &[u32], port: Port, closed: SyncSender<u64>) -> Self {
        let topology = &fabric.topology;
        let line = |(slot, &index): (u32, &u32)| Line {
            home: slot - u32::from(topology.home_of(index) != index),
            downlink: Downlink::new(topology, index),
            delivery: DeliveryQueue::new(topology.line(index).0.rate_bps),
            link: topology.line(index).0.link,
            address: fabric.directory().address(index, 0, 0),
        };
        Self {
            lines: Lines {
                all: (0..).zip(lines).map(line).collect(),
                due: BinaryHeap::new(),
                holding: FxHashSet::default(),
            },
            slots: lines.iter().copied().zip(0..).collect(),
            links: lines.iter().map(|&index| topology.line(index).0.link).collect(),
            members: FxHashMap::default(),
            runs: BinaryHeap::new(),
            port,
            table: Table::default(),
            probes: Every::new(PROBE_INTERVAL),
            closed,
            fabric,
        }
    }

    /// Runs until the switch hangs up.
    pub fn run(mut self, inbox: &Receiver<Work>) {
        loop {
            let next_due = [
                self.runs.peek().map(|run| run.next),
                self.lines.due.peek().map(|due| due.0.0),
                (!self.lines.holding.is_empty()).then_some(0),
            ];
            let idle = next_due
                .into_iter()
                .flatten()
                .min()
                .map_or(Nanos::MAX, |due| due.saturating_sub(nanos_now()));
            let first = match inbox.recv_timeout(Duration::from_nanos(idle.min(PROBE_INTERVAL))) {
                Ok(work) => Some(work),
                Err(RecvTimeoutError::Timeout) => None,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let started = nanos_now();
            for work in first.into_iter().chain(inbox.try_iter()).take(super::WORK_BACKLOG) {
                self.accept(work);
            }
            self.fan_out(started);
            self.lines.release(started);
            self.hand_over(started);
            std::thread::sleep(Duration::from_nanos((started + TICK).saturating_sub(nanos_now())));
        }
    }

    fn accept(&mut self, work: Work) {
        match work {
            Work::Round { batch, orders } => {
                batch.into_iter().for_each(|batch| self.add_runs(&Rc::new(batch)));
                for order in orders {
                    self.fan_out(order.at);
                    self.obey(order);
                }
            }
            Work::Report(reply) => {
                let lines =
                    (0..self.lines.all.len()).map(|slot| self.lines.counters(slot)).collect();
                // Whoever asked may have stopped waiting.
                let _ = reply.send((lines, self.port.health));
            }
        }
    }

    fn add_runs(&mut self, batch: &Held) {
        let mut start = 0;
        while let Some(first) = batch.arrivals.get(start) {
            let end = start
                + batch.arrivals[start..].partition_point(|arrival| arrival.link == first.link);
            if self.links.contains(&first.link) {
                self.runs.push(Run {
                    next: first.moment.at,
                    batch: Rc::clone(batch),
                    arrivals: start..end,
                });
            }
            start = end;
        }
    }

    fn obey(&mut self, Order { at, slot, command }: Order) {
        let line = &mut self.lines.all[slot as usize];
        match command {
            Command::Attach(outlet) => {
                match outlet {
                    _ if line.home != slot => {}
                    Some(_) => line.downlink.attach(at),
                    None => line.downlink.detach(at),
                }
                line.delivery.attach(outlet);
            }
            Command::Address(address) => line.address = address,
            Command::Conditions(conditions) => {
                if line.delivery.outlet.is_some() {
                    line.downlink.advance(at);
                }
                line.downlink.set(&conditions);
            }
            Command::Confirm(version) => {
                line.delivery.outlet.iter_mut().for_each(|outlet| outlet.joins_version = version);
                let due = line.delivery.deadline(at, true);
                self.lines.schedule(slot, due);
            }
            Command::Carry(Carried { flow, wanted }) => {
                let members = self.members.entry((line.link, flow)).or_default();
                match members.binary_search_by_key(&slot, |member| member.slot) {
                    Ok(index) => members[index].wanted = wanted,
                    Err(index) => members.insert(index, Member { slot, home: line.home, wanted }),
                }
                if !wanted {
                    line.delivery.forget(flow, at);
                }
            }
            Command::Prune(flow) => {
                let members = self.members.entry((line.link, flow)).or_default();
                members.retain(|member| member.slot != slot);
                if members.is_empty() {
                    self.members.remove(&(line.link, flow));
                }
            }
        }
    }

    /// Puts every packet that has reached the lines by `until` onto them.
    fn fan_out(&mut self, until: Nanos) {
        while let Some(mut run) = self.runs.peek_mut().filter(|run| run.next <= until) {
            let arrival = run.batch.arrivals[run.arrivals.start];
            let packet = &run.batch.packets[arrival.packet as usize];
            if packet.to.ip().is_multicast() {
                let members = self.members.get(&(arrival.link, Flow::of(packet.from, packet.to)));
                let to = Addressee::Group(*packet.to.ip());
                for home in members
                    .into_iter()
                    .flat_map(|it| it.chunk_by(|one, next| one.home == next.home))
                {
                    self.lines.carry(home, &run.batch, &arrival, packet.len, to);
                }
            } else if let Some(&slot) = self
                .fabric
                .directory()
                .line_at(*packet.to.ip())
                .and_then(|line| self.slots.get(&line))
            {
                // What is sent to an address that the console no longer has is dropped at its gateway.
                let Line { address, home, .. } = self.lines.all[slot as usize];
                let member = Member { slot, home, wanted: address == packet.to };
                let device = slot - home;
                let to =
                    Addressee::Device { device, flow: packet.from.ip().to_bits() << 1 | device };
                self.lines.carry(&[member], &run.batch, &arrival, packet.len, to);
            }
            run.arrivals.start += 1;
            if run.arrivals.is_empty() {
                PeekMut::pop(run);
            } else {
                run.next = run.batch.arrivals[run.arrivals.start].moment.at;
            }
        }
    }

    fn hand_over(&mut self, now: Nanos) {
        if self.probes.take(now).is_some() {
            for slot in 0..self.lines.all.len() {
                let delivery = &self.lines.all[slot].delivery;
                if delivery.outlet.is_some() && delivery.last_sent + PROBE_INTERVAL <= now {
                    self.lines.schedule(slot as u32, now);
                }
            }
        }
        while let Some(Reverse((due, slot))) =
            self.lines.due.peek_mut().filter(|due| due.0.0 <= now).map(PeekMut::pop)
        {
            let delivery = &mut self.lines.all[slot as usize].delivery;
            if delivery.due == due {
                let next = delivery.hand_over(now, &mut self.port, &mut self.table);
                delivery.due = Nanos::MAX;
                self.lines.schedule(slot, next);
            }
        }
        while let Some(address) = self.port.next_closed() {
            let mut outlets = self.lines.all.iter().filter_map(|line| line.delivery.outlet);
            if let Some(outlet) = outlets.find(|outlet| outlet.address == address) {
                // If the switch has no room for the news, the next frame finds the port closed again.
                let _ = self.closed.try_send(outlet.session);
            }
        }
    }
}

impl Lines {
    /// Sends a packet down the line of one home's `members`.
    #[inline]
    fn carry(
        &mut self,
        members: &[Member],
        batch: &Held,
        arrival: &Arrival,
        len: u16,
        to: Addressee,
    ) {
        let (home, mut takers) = (members[0].home, Takers::default());
        members.iter().for_each(|member| takers[(member.slot - home) as usize] = member.wanted);
        let arrives =
            self.all[home as usize].downlink.carry(arrival.moment, len.into(), to, || {
                self.holding.insert(home);
                (Rc::clone(batch), arrival.packet, takers)
            });
        if let Some(arrives) = arrives {
            self.post((home, takers), arrives, batch, arrival.packet);
        }
    }

    /// A home's bytes count for its first console, and how the rest of the home fared for both.
    fn counters(&self, slot: usize) -> LineCounters {
        let line = &self.all[slot];
        let LineCounters { queue_delay, rival_share, game, video, .. } =
            self.all[line.home as usize].downlink.counters();
        LineCounters { queue_delay, rival_share, game, video, ..line.downlink.counters() }
    }

    /// Posts the held packets that have left their queues by `now`.
    fn release(&mut self, now: Nanos) {
        let mut holding = std::mem::take(&mut self.holding);
        holding.retain(|&slot| {
            while let Some((arrives, (batch, packet, takers))) =
                self.all[slot as usize].downlink.poll(now)
            {
                self.post((slot, takers), arrives, &batch, packet);
            }
            self.all[slot as usize].downlink.next_due().is_some()
        });
        self.holding = holding;
    }

    #[inline]
    fn post(&mut self, (home, takers): (u32, Takers), arrives: Nanos, batch: &Held, packet: u32) {
        let multicast = batch.packets[packet as usize].to.ip().is_multicast();
        for (slot, _) in (home..).zip(takers).filter(|(_, takes)| *takes) {
            let delivery = &mut self.all[slot as usize].delivery;
            if delivery.outlet.is_some() {
                let due = delivery.post(arrives, batch, packet, multicast);
                self.schedule(slot, due);
            }
        }
    }

    #[inline]
    fn schedule(&mut self, slot: u32, due: Nanos) {
        let delivery = &mut self.all[slot as usize].delivery;
        if due < delivery.due {
            delivery.due = due;
            self.due.push(Reverse((due, slot)));
        }
    }
}

impl Ord for Run {
    fn cmp(&self, other: &Self) -> Ordering {
        other.next.cmp(&self.next)
    }
}

impl PartialOrd for Run {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        self.next == other.next
    }
}

impl Eq for Run {}
