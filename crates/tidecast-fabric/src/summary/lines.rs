//! One thread's share of a host's summarised lines. It stands in for their consoles' sockets.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidecast_net::Waker;
use tidecast_wire::time::Time;

use super::arrived::{Arrived, time};
use super::feeds::Feeds;
use super::home::{Home, Shared};
use super::link::{FluidLink, LinkTotals};
use super::mail::{LineEvent, Mailbox, ToLines, ToSwitch};
use super::pulse::{BACKBONE, Pulse};
use super::tally::SLICE;
use crate::address::edge_of;
use crate::change::Changes;
use crate::model::timers::Every;
use crate::model::{Nanos, nanos};
use crate::node::message::Upstream;
use crate::{Fabric, Health, LineCounters};

/// Lines that one thread drives, each named by its place in [`Self::lines`]. A line carries nothing
/// until it is attached.
pub struct SummaryLines {
    lines: Vec<u32>,
    homes: Vec<Option<Box<Home>>>,
    changes: BTreeMap<usize, Changes>,
    shared: Shared,
    mailbox: Mailbox,
    switch: Waker,
    watch: Every,
    health: Health,
}

impl SummaryLines {
    pub(crate) fn new(
        fabric: Arc<Fabric>,
        lines: Vec<u32>,
        mailbox: Mailbox,
        switch: Waker,
    ) -> Self {
        let topology = &fabric.topology;
        let links =
            BTreeSet::from_iter(lines.iter().filter_map(|&it| topology.summarised_link_of(it)));
        let links = links.into_iter().map(|link| (link, FluidLink::new(topology, link))).collect();
        Self {
            homes: lines.iter().map(|_| None).collect(),
            lines,
            changes: BTreeMap::new(),
            shared: Shared {
                fabric,
                feeds: Feeds::default(),
                links,
                to_switch: Vec::new(),
                slices: Default::default(),
            },
            mailbox,
            switch,
            watch: Every::new(5 * SLICE),
            health: Health::default(),
        }
    }

    /// Their indices in the topology, in order.
    pub fn lines(&self) -> &[u32] {
        &self.lines
    }

    /// Trades news with the node, and must be called every few milliseconds. It tells `wake` when to
    /// call [`Self::receive`] for a line: as unicast arrives, and when a fast flow has stopped.
    pub fn exchange(&mut self, now: Time, mut wake: impl FnMut(usize, Time)) {
        let (at, shared) = (nanos(now.0), &mut self.shared);
        let mut mail = self.mailbox.lock();
        mail.post_to_switch(&mut shared.to_switch);
        let has_news = mail.awaits_switch();
        mail.health.merge(&mem::take(&mut self.health));
        mail.held_bytes = 0;
        let letters = mem::take(&mut mail.to_lines);
        drop(mail);
        if has_news {
            self.switch.wake();
        }
        letters.into_iter().for_each(|letter| self.take(at, letter, &mut wake));
        if self.watch.take(at).is_none() {
            return;
        }
        let Shared { fabric, feeds, .. } = &mut self.shared;
        let links = feeds.take_stopped(at);
        if !feeds.take_silenced(BACKBONE, at) && links.is_empty() {
            return;
        }
        for (place, home) in self.homes.iter().enumerate() {
            let has_stopped = match home.as_ref().map(|home| &home.pulse) {
                None => false,
                Some(Some(pulse)) => pulse.has_stopped(at, feeds),
                Some(None) => {
                    links.binary_search(&fabric.topology.packet_link_of(self.lines[place])).is_ok()
                }
            };
            if has_stopped {
                wake(place, now);
            }
        }
    }

    /// A console starts on this line.
    pub fn attach(&mut self, place: usize, now: Time) {
        let mut home = Home::new(&self.shared.fabric, self.lines[place], nanos(now.0));
        if let Some(changes) = self.changes.get(&place) {
            home.set_conditions(nanos(now.0), changes, &mut self.shared);
        }
        self.homes[place] = Some(Box::new(home));
    }

    /// A light console starts on this line. It is told only whether its groups cross the backbone, by
    /// one [`Arrived::Group`] that ends now if they do, and a witness. They take none of its line.
    pub fn attach_light(&mut self, place: usize, now: Time) {
        self.attach(place, now);
        self.homes[place].iter_mut().for_each(|home| home.pulse = Some(Pulse::default()));
    }

    /// The console has gone, and its groups with it.
    pub fn detach(&mut self, place: usize, now: Time) {
        if let Some(mut home) = self.homes[place].take() {
            home.expire_memberships(nanos(now.0), &mut self.shared);
        }
    }

    /// What an attached line has carried.
    pub fn counters(&self, place: usize) -> LineCounters {
        self.homes[place].as_ref().map(|home| home.counters()).unwrap_or_default()
    }

    /// What has gone down each summarised link above these lines, by its index in the topology.
    pub fn link_totals(&self) -> impl Iterator<Item = (u32, LinkTotals)> {
        self.shared.links.iter().map(|(&index, link)| (index, link.totals()))
    }

    /// Joins a group, or replaces the sources of one that is joined. With `None`, it leaves.
    pub fn set_sources(
        &mut self,
        place: usize,
        now: Time,
        group: IpAddr,
        sources: Option<&[IpAddr]>,
    ) {
        if let (Some(home), Some(group)) = (&mut self.homes[place], ipv4(&group)) {
            let sources = sources.map(|sources| sources.iter().filter_map(ipv4).collect());
            home.set_sources(nanos(now.0), (group, sources), &mut self.shared);
        }
    }

    /// Sends a datagram up the line.
    pub fn send(&mut self, place: usize, now: Time, to: SocketAddr, payload: &[u8]) {
        let fabric = &self.shared.fabric;
        let edge = ipv4(&to.ip()).map(edge_of).filter(|&edge| fabric.find_edge(edge).is_some());
        let (Some(home), Some(edge)) = (&mut self.homes[place], edge) else {
            return self.health.unroutable += 1;
        };
        if let Some(moment) = home.send(nanos(now.0), payload.len(), &mut self.shared) {
            let Shared { fabric, to_switch, .. } = &mut self.shared;
            let (from, payload) = (home.address(fabric), Bytes::copy_from_slice(payload));
            let link = Some(fabric.topology.packet_link_of(self.lines[place]));
            to_switch.push(ToSwitch::Packet(Upstream { from, edge, link, moment, payload }));
        }
    }

    /// Tells `each` of all that has come off the line since the last call.
    pub fn receive(&mut self, place: usize, now: Time, each: impl FnMut(Arrived<'_>)) {
        if let Some(home) = &mut self.homes[place] {
            home.receive(nanos(now.0), &mut self.shared, each);
        }
    }

    /// When to call [`Self::receive`] again for what is on its way already.
    pub fn next_due(&self, place: usize, now: Time) -> Option<Time> {
        self.homes[place].as_ref()?.next_due(nanos(now.0)).map(time)
    }

    /// Counts a console's turn that came this late towards the node's [`Health`].
    pub fn note_lag(&mut self, lag: Duration) {
        self.health.packets += 1;
        self.health.note_lag(nanos(lag), 1);
    }

    fn take(&mut self, now: Nanos, letter: ToLines, wake: &mut impl FnMut(usize, Time)) {
        let Self { homes, changes, shared, health, .. } = self;
        match letter {
            ToLines::Tallies(host, report) => shared.feeds.take_report(host, &report, now, health),
            ToLines::Unicast(batch, arrivals) => {
                for (place, arrival) in arrivals {
                    if let Some(home) = &mut homes[place]
                        && let Some(arrives) = home.carry(now, (&batch, arrival), shared)
                    {
                        wake(place, time(arrives));
                    }
                }
            }
            ToLines::Event(place, event) => {
                if let LineEvent::Apply(id, change) = event {
                    changes.entry(place).or_default().add(id, change);
                }
                let Some(home) = &mut homes[place] else { return };
                match event {
                    LineEvent::Apply(..) => home.set_conditions(now, &changes[&place], shared),
                    LineEvent::ExpireMemberships => home.expire_memberships(now, shared),
                    LineEvent::ChangeAddress => home.moves = home.moves.wrapping_add(1),
                }
            }
            ToLines::ChangeLinks(indices, id, change) => {
                for index in indices {
                    if let Some(link) = shared.links.get_mut(&(index as u32)) {
                        link.advance(shared.feeds.known_until(now), &shared.feeds.all);
                        link.apply(id, change);
                    }
                }
            }
            ToLines::Undo(id) => {
                for link in shared.links.values_mut() {
                    link.advance(shared.feeds.known_until(now), &shared.feeds.all);
                    link.undo(id);
                }
                for (&place, changes) in changes {
                    if let (true, Some(home)) = (changes.remove(id), &mut homes[place]) {
                        home.set_conditions(now, changes, shared);
                    }
                }
            }
        }
    }
}

fn ipv4(address: &IpAddr) -> Option<Ipv4Addr> {
    if let IpAddr::V4(address) = address { Some(*address) } else { None }
}
