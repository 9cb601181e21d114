//! One summarised line while its console runs: its gateway, its two directions, and the unicast on its way down.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use super::arrived::{Arrived, time};
use super::downlink::{Carried, FluidDownlink, Slices};
use super::feeds::Feeds;
use super::link::FluidLink;
use super::mail::{Membership, ToSwitch};
use super::pulse::Pulse;
use super::tally::SLICE;
use crate::address::Flow;
use crate::change::Changes;
use crate::frame::Join;
use crate::model::gateway::Gateway;
use crate::model::line::{Uplink, normal_conditions};
use crate::model::{Moment, Nanos};
use crate::node::batch::{Arrival, Batch};
use crate::{Fabric, LineCounters};

/// What the homes of one thread have in common.
pub(super) struct Shared {
    pub fabric: Arc<Fabric>,
    pub feeds: Feeds,
    /// The summarised links above them, by their indices in the topology.
    pub links: BTreeMap<u32, FluidLink>,
    pub to_switch: Vec<ToSwitch>,
    /// Room for the many slices of a calm line, which each borrows in turn.
    pub slices: Slices,
}

pub(super) struct Home {
    line: u32,
    summarised_link: Option<u32>,
    uplink: Uplink,
    downlink: FluidDownlink,
    /// A light line has this in place of its downlink's flows.
    pub pulse: Option<Pulse>,
    gateway: Gateway,
    /// When a join or a leave takes effect, the earliest last.
    gateway_timers: Vec<Nanos>,
    joins: Vec<Join>,
    serial: u32,
    membership: Membership,
    is_watched: bool,
    pub moves: u8,
    /// Unicast packets in order, each with when it reaches the console.
    arriving: VecDeque<(Nanos, Arc<Batch>, u32)>,
}

impl Home {
    pub fn new(fabric: &Fabric, line: u32, now: Nanos) -> Self {
        Self {
            line,
            summarised_link: fabric.topology.summarised_link_of(line),
            uplink: Uplink::new(&fabric.topology, line),
            downlink: FluidDownlink::new(&fabric.topology, line, now),
            pulse: None,
            gateway: Gateway::new(fabric.topology.seed, line),
            gateway_timers: Vec::new(),
            joins: Vec::new(),
            serial: 0,
            membership: Membership::default(),
            is_watched: true,
            moves: 0,
            arriving: VecDeque::new(),
        }
    }

    pub fn address(&self, fabric: &Fabric) -> SocketAddrV4 {
        fabric.directory().address(self.line, self.moves, 1)
    }

    /// Joins a group for these sources, or with `None` leaves it.
    pub fn set_sources(
        &mut self,
        now: Nanos,
        (group, sources): (Ipv4Addr, Option<Vec<Ipv4Addr>>),
        shared: &mut Shared,
    ) {
        self.advance(now, shared);
        match (self.joins.iter_mut().find(|join| join.group == group), sources) {
            (Some(join), Some(sources)) => join.sources = sources,
            (None, Some(sources)) => {
                self.serial += 1;
                self.joins.push(Join { serial: self.serial, group, sources });
            }
            (_, None) => self.joins.retain(|join| join.group != group),
        }
        let kind = shared.fabric.topology.line(self.line).1;
        self.gateway.report(kind, self.joins.clone(), now, |due| self.gateway_timers.push(due));
        self.gateway_timers.sort_unstable_by(|a, b| b.cmp(a));
        self.gateway_timers.dedup();
        self.follow_gateway(shared);
    }

    pub fn set_conditions(&mut self, now: Nanos, changes: &Changes, shared: &mut Shared) {
        self.advance(now, shared);
        let kind = shared.fabric.topology.line(self.line).1;
        let conditions = changes.applied_to(normal_conditions(kind));
        self.uplink.set(&conditions);
        self.is_watched = conditions.watched;
        self.downlink.set(conditions);
        self.follow_gateway(shared);
    }

    pub fn expire_memberships(&mut self, now: Nanos, shared: &mut Shared) {
        self.advance(now, shared);
        self.gateway.expire();
        self.follow_gateway(shared);
    }

    /// Sends a packet up, and returns when it reaches a link that carries packets, if it does.
    pub fn send(&mut self, now: Nanos, payload: usize, shared: &mut Shared) -> Option<Moment> {
        let moment = self.uplink.carry(now, payload)?;
        let delay = self.link(&mut shared.links).map_or(Some(0), FluidLink::cross)?;
        Some(Moment { at: moment.at + delay, ..moment })
    }

    /// Sends a packet down the line, and returns when it reaches the console, if it does.
    pub fn carry(
        &mut self,
        now: Nanos,
        (batch, arrival): (&Arc<Batch>, Arrival),
        shared: &mut Shared,
    ) -> Option<Nanos> {
        // One that is still on a link joins the queue as it is now, so that the line never runs ahead of its console.
        let is_up_to_date = self.advance(arrival.moment.at.min(now), shared);
        let packet = &batch.packets[arrival.packet as usize];
        let payload = packet.len.into();
        let on_link = self.link(&mut shared.links).map_or(Some(0), |link| link.down(payload))?;
        let at = arrival.moment.at + on_link;
        let arrives = at + self.downlink.carry(at, payload, is_up_to_date)?;
        let place = self.arriving.partition_point(|(earlier, ..)| *earlier <= arrives);
        (packet.to == self.address(&shared.fabric)).then(|| {
            self.arriving.insert(place, (arrives, Arc::clone(batch), arrival.packet));
            arrives
        })
    }

    pub fn receive(&mut self, now: Nanos, shared: &mut Shared, mut each: impl FnMut(Arrived<'_>)) {
        shared.slices.append(&mut self.downlink.slices);
        let own = std::mem::replace(&mut self.downlink.slices, std::mem::take(&mut shared.slices));
        if !self.advance(now, shared) {
            each(Arrived::UnknownFrom(time(shared.feeds.known_until(now))));
        }
        while let Some((at, batch, packet)) = self.arriving.pop_front_if(|next| next.0 <= now) {
            let packet = &batch.packets[packet as usize];
            each(Arrived::Unicast(time(at), packet.from.into(), batch.payload(packet)));
        }
        if self.arriving.is_empty() {
            self.arriving.shrink_to(4);
        }
        if let Some(pulse) = self.pulse.as_ref().filter(|_| self.downlink.passes_multicast()) {
            pulse.tell(now, &shared.feeds, &mut each);
        }
        self.downlink.summarise(now, &shared.feeds.all, &mut each);
        shared.slices = std::mem::replace(&mut self.downlink.slices, own);
        self.downlink.slices.append(&mut shared.slices);
    }

    pub fn next_due(&self, now: Nanos) -> Option<Nanos> {
        // A timer that is overdue waits for tallies.
        let timer =
            self.gateway_timers.last().map(|&due| if due >= now { due } else { now + 5 * SLICE });
        let arrival = self.arriving.front().map(|(at, ..)| *at);
        arrival.into_iter().chain(timer).min()
    }

    pub fn counters(&self) -> LineCounters {
        let mut counters = self.downlink.counters();
        self.uplink.add_to(&mut counters);
        LineCounters { membership_changes: self.gateway.changes, ..counters }
    }

    /// Returns whether it got as far as `now`, which it does unless tallies are late.
    fn advance(&mut self, now: Nanos, shared: &mut Shared) -> bool {
        let until = shared.feeds.known_until(now);
        while let Some(due) = self.gateway_timers.pop_if(|due| *due <= until) {
            self.flow_until(due, shared);
            self.gateway.advance(shared.fabric.topology.line(self.line).1, due);
            self.follow_gateway(shared);
        }
        self.flow_until(until, shared);
        until == now
    }

    fn flow_until(&mut self, until: Nanos, Shared { feeds, links, .. }: &mut Shared) {
        let mut link = self.link(links);
        link.iter_mut().for_each(|link| link.advance(until, &feeds.all));
        self.downlink.advance(until, &feeds.all, link.as_deref());
    }

    fn link<'a>(&self, links: &'a mut BTreeMap<u32, FluidLink>) -> Option<&'a mut FluidLink> {
        links.get_mut(&self.summarised_link?)
    }

    /// Tells the downlink, its link and the switch of whatever has changed in what the gateway carries.
    fn follow_gateway(&mut self, Shared { fabric, feeds, links, to_switch, .. }: &mut Shared) {
        let mut link = self.link(links);
        let (carried, flows) = (self.gateway.flows(), &mut self.downlink.flows);
        if let Some(pulse) = &mut self.pulse {
            let wanted = carried.iter().filter(|it| it.wanted);
            pulse.follow(wanted.map(|it| it.flow), feeds, to_switch);
        }
        let mut added = if self.pulse.is_none() { carried.clone() } else { Vec::new() };
        flows.retain_mut(|flow| {
            let place = added.iter().position(|it| it.flow == feeds.all[flow.feed].flow);
            match place {
                Some(place) => flow.is_wanted = added.swap_remove(place).wanted,
                None => {
                    feeds.unsubscribe(flow.feed, to_switch);
                    link.iter_mut().for_each(|link| link.remove_flow(flow.feed));
                }
            }
            place.is_some()
        });
        for new in added {
            let feed =
                feeds.subscribe(new.flow, fabric.topology.packet_link_of(self.line), to_switch);
            link.iter_mut().for_each(|link| link.add_flow(feed));
            flows.push(Carried::new(feed, new.wanted));
        }

        let mask = !(fabric.topology.groups_per_channel - 1);
        let channel = |flow: Flow| Flow { group: (flow.group.to_bits() & mask).into(), ..flow };
        let wanted = carried.iter().filter(|it| it.wanted);
        let mut channels = Vec::from_iter(wanted.map(|it| channel(it.flow)));
        channels.sort_unstable();
        channels.dedup();
        let membership = Membership { channels, is_watched: self.is_watched };
        if membership != self.membership {
            let before = std::mem::replace(&mut self.membership, membership.clone());
            to_switch.push(ToSwitch::Membership([before, membership]));
        }
    }
}
