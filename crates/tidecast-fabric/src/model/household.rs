//! One line and its gateway, for a caller that keeps its own clock and has no sockets.

use std::net::Ipv4Addr;
use std::time::Duration;

use crate::frame::Join;
use tidecast_wire::time::Time;

use super::gateway::{Carried, Gateway};
use super::line::{Addressee, Downlink, Uplink, normal_conditions};
use super::traffic::LEAD;
use super::{Moment, Nanos, nanos};
use crate::address::Flow;
use crate::change::Changes;
use crate::{Change, ChangeId, Line, LineCounters, LineKind, Topology};

/// The fabric's model of a home's line. Offer it packets in the order of their times.
///
/// The console counts as started from its first packet or join, and the rest of the home from 5 s before that.
pub struct Household<T = ()> {
    kind: LineKind,
    downlink: Downlink<T>,
    uplink: Uplink,
    changes: Changes,
    gateway: Gateway,
    /// What each console is joined to: its number, the group and the sources.
    wishes: Vec<(usize, Ipv4Addr, Vec<Ipv4Addr>)>,
    /// What the gateway asks for on behalf of them all.
    joins: Vec<Join>,
    serial: u32,
    started: bool,
    is_unheard: bool,
    /// When joins and leaves take effect.
    due: Vec<Nanos>,
    flows: Vec<Carried>,
}

impl Household {
    /// When a UDP payload arrives, if it does, in a wired home with a plain queue.
    pub fn down(&mut self, sent: Time, payload: usize, multicast: bool) -> Option<Time> {
        let group = Addressee::Group(Ipv4Addr::UNSPECIFIED);
        let to = if multicast { group } else { Addressee::Device { device: 0, flow: 0 } };
        self.down_to(sent, payload, to, || panic!("this home holds packets, so it needs `down_to`"))
    }
}

impl<T> Household<T> {
    /// A line whose losses and reordering follow from `seed`.
    pub fn new(seed: u64, rate_bps: u64, kind: &LineKind) -> Self {
        let (line_kinds, lines) = (vec![kind.clone()], vec![Line { link: 0, kind: 0, rate_bps }]);
        let topology = Topology { seed, line_kinds, lines, ..Topology::default() };
        Self {
            kind: kind.clone(),
            downlink: Downlink::new(&topology, 0),
            uplink: Uplink::new(&topology, 0),
            changes: Changes::default(),
            gateway: Gateway::new(seed, 0),
            started: false,
            is_unheard: false,
            wishes: Vec::new(),
            joins: Vec::new(),
            serial: 0,
            due: Vec::new(),
            flows: Vec::new(),
        }
    }

    /// Applies a change under `id`, or with `None` undoes the one that has it.
    pub fn change(&mut self, id: u64, change: Option<Change>) {
        self.changes.remove(ChangeId(id));
        change.into_iter().for_each(|change| self.changes.add(ChangeId(id), change));
        let conditions = self.changes.applied_to(normal_conditions(&self.kind));
        self.downlink.set(&conditions);
        self.uplink.set(&conditions);
    }

    /// A console joins a group, or changes the sources of one that it has joined.
    pub fn join(&mut self, now: Time, console: usize, group: Ipv4Addr, sources: Vec<Ipv4Addr>) {
        self.serial += 1;
        self.wishes.retain(|wish| (wish.0, wish.1) != (console, group));
        self.wishes.push((console, group, sources));
        if self.joins.iter().all(|join| join.group != group) {
            self.joins.push(Join { serial: self.serial, group, sources: Vec::new() });
        }
        self.report(now);
    }

    /// A console leaves the groups that `leaves` picks. The gateway keeps those that another has joined.
    pub fn leave(&mut self, now: Time, console: usize, leaves: impl Fn(Ipv4Addr) -> bool) {
        self.wishes.retain(|(of, group, _)| *of != console || !leaves(*group));
        self.report(now);
    }

    /// Whether a console is joined to this flow.
    pub fn is_joined(&self, console: usize, source: Ipv4Addr, group: Ipv4Addr) -> bool {
        self.wishes
            .iter()
            .any(|wish| (wish.0, wish.1) == (console, group) && wish.2.contains(&source))
    }

    /// The groups that a console has joined.
    pub fn groups(&self, console: usize) -> impl Iterator<Item = Ipv4Addr> {
        self.wishes.iter().filter(move |wish| wish.0 == console).map(|wish| wish.1)
    }

    /// While a home is unheard, no join or leave acts. That is what follows a query by IGMPv2, since a
    /// source-specific router ignores the answers (RFC 4604, section 2.2.1).
    pub fn set_unheard(&mut self, now: Time, is_unheard: bool) {
        self.is_unheard = is_unheard;
        self.report(now);
    }

    /// Whether it is unheard now.
    pub fn is_unheard(&self) -> bool {
        self.is_unheard
    }

    /// The source and group of each flow that comes down the line, in order.
    pub fn flows(&self) -> impl Iterator<Item = (Ipv4Addr, Ipv4Addr)> {
        self.flows.iter().map(|carried| (carried.flow.source, carried.flow.group))
    }

    /// Starts the rival download afresh, or ends it.
    pub fn set_rival(&mut self, now: Time, running: bool) {
        let now = self.start(now);
        self.downlink.set_rival(now, running);
    }

    /// Makes the gateway forget every group, without telling the console.
    pub fn expire(&mut self) {
        self.gateway.expire();
        self.flows.clear();
    }

    /// Lets the joins and leaves that are due take effect.
    pub fn advance(&mut self, now: Time) {
        if self.due.extract_if(.., |due| *due <= model_time(now)).count() > 0 {
            self.gateway.advance(&self.kind, model_time(now));
            self.flows = self.gateway.flows();
        }
    }

    /// If this flow comes down the line, whether the console is still joined to it.
    pub fn carries(&self, source: Ipv4Addr, group: Ipv4Addr) -> Option<bool> {
        let flow = Flow { group, source };
        self.flows.iter().find(|carried| carried.flow == flow).map(|carried| carried.wanted)
    }

    /// When a UDP payload sent toward the home arrives, unless it is lost or held. A home with Wi-Fi or
    /// with other than plain queuing holds every `packet`, and [`Self::poll`] gives back those that arrive.
    pub fn down_to(
        &mut self,
        sent: Time,
        payload: usize,
        to: Addressee,
        packet: impl FnOnce() -> T,
    ) -> Option<Time> {
        let sent = self.start(sent);
        self.downlink.carry(Moment::on_time(sent), payload, to, packet).map(time)
    }

    /// The next held packet that has left its queues by `now`, and when it arrives. It may overtake earlier ones.
    pub fn poll(&mut self, now: Time) -> Option<(Time, T)> {
        self.downlink.poll(model_time(now)).map(|(arrives, packet)| (time(arrives), packet))
    }

    /// When [`Self::poll`] may next have a packet.
    pub fn next_due(&self) -> Option<Time> {
        self.downlink.next_due().map(|due| time(due.max(LEAD)))
    }

    /// When a UDP payload from the console reaches the link above, if it does.
    pub fn up(&mut self, sent: Time, payload: usize) -> Option<Time> {
        let sent = self.start(sent);
        self.uplink.carry(sent, payload).map(|moment| time(moment.at))
    }

    /// What the line has carried, up to its last packet downstream.
    pub fn counters(&self) -> LineCounters {
        let mut counters = self.downlink.counters();
        self.uplink.add_to(&mut counters);
        LineCounters { membership_changes: self.gateway.changes, ..counters }
    }

    /// Starts the console if it has not started, and gives the model's time.
    fn start(&mut self, now: Time) -> Nanos {
        if !std::mem::replace(&mut self.started, true) {
            self.downlink.attach(model_time(now));
        }
        model_time(now)
    }

    fn report(&mut self, now: Time) {
        let now = self.start(now);
        self.joins.retain_mut(|join| {
            let mut wishes = self.wishes.iter().filter(|wish| wish.1 == join.group).peekable();
            let is_wanted = wishes.peek().is_some();
            join.sources.clear();
            for source in wishes.flat_map(|wish| &wish.2) {
                if !join.sources.contains(source) {
                    join.sources.push(*source);
                }
            }
            is_wanted
        });
        if !self.is_unheard {
            self.gateway.report(&self.kind, self.joins.clone(), now, |at| self.due.push(at));
        }
        self.flows = self.gateway.flows();
    }
}

/// The model's clock is ahead of the caller's, so that a rival can start before the caller's time 0.
pub(super) fn model_time(at: Time) -> Nanos {
    nanos(at.0) + LEAD
}

pub(super) fn time(at: Nanos) -> Time {
    Time(Duration::from_nanos(at - LEAD))
}
