//! One line and its gateway, for a caller that keeps its own clock and has no sockets.

use std::net::Ipv4Addr;
use std::time::Duration;

use crate::frame::Join;
use tidecast_wire::time::Time;

use super::gateway::{Carried, Gateway};
use super::line::{Downlink, RIVAL_LEAD, Uplink, normal_conditions};
use super::{Moment, Nanos, nanos};
use crate::address::Flow;
use crate::change::Changes;
use crate::{Change, ChangeId, Line, LineCounters, LineKind, Topology};

/// The fabric's model of a console's line. Offer it packets in the order of their times.
///
/// The console counts as started from its first packet or join, and a rival from 5 s before that.
pub struct Household {
    kind: LineKind,
    downlink: Downlink,
    uplink: Uplink,
    changes: Changes,
    gateway: Gateway,
    joins: Vec<Join>,
    serial: u32,
    started: bool,
    /// When joins and leaves take effect.
    due: Vec<Nanos>,
    flows: Vec<Carried>,
}

impl Household {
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

    /// Joins a group, or changes the sources of one that is joined.
    pub fn join(&mut self, now: Time, group: Ipv4Addr, sources: Vec<Ipv4Addr>) {
        self.serial += 1;
        match self.joins.iter_mut().find(|join| join.group == group) {
            Some(join) => join.sources = sources,
            None => self.joins.push(Join { serial: self.serial, group, sources }),
        }
        self.report(now);
    }

    /// Leaves the groups that `leaves` picks.
    pub fn leave(&mut self, now: Time, leaves: impl Fn(Ipv4Addr) -> bool) {
        self.joins.retain(|join| !leaves(join.group));
        self.report(now);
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

    /// When a UDP payload sent toward the console reaches it, if it does.
    pub fn down(&mut self, sent: Time, payload: usize, multicast: bool) -> Option<Time> {
        let sent = self.start(sent);
        self.downlink.carry(Moment::on_time(sent), payload, multicast).map(time)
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
        self.gateway.report(&self.kind, self.joins.clone(), now, |at| self.due.push(at));
        self.flows = self.gateway.flows();
    }
}

/// The model's clock is ahead of the caller's, so that a rival can start before the caller's time 0.
fn model_time(at: Time) -> Nanos {
    nanos(at.0) + RIVAL_LEAD
}

fn time(at: Nanos) -> Time {
    Time(Duration::from_nanos(at - RIVAL_LEAD))
}
