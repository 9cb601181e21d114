//! One line and its gateway, for a caller that keeps its own clock and has no sockets.

use std::net::Ipv4Addr;
use std::time::Duration;

use tidecast_net::frame::Join;
use tidecast_wire::time::Time;

use super::gateway::{Carried, Gateway};
use super::line::{Downlink, Uplink, normal_conditions};
use super::{Moment, Nanos, nanos};
use crate::address::Flow;
use crate::change::Changes;
use crate::{Change, ChangeId, Line, LineKind, Topology};

/// The fabric's model of a console's line. Offer it packets in the order of their times.
pub struct Household {
    kind: LineKind,
    downlink: Downlink,
    uplink: Uplink,
    changes: Changes,
    gateway: Gateway,
    joins: Vec<Join>,
    serial: u32,
    /// When joins and leaves take effect.
    due: Vec<Nanos>,
    flows: Vec<Carried>,
}

impl Household {
    /// A line whose losses and reordering follow from `seed`.
    pub fn new(seed: u64, rate_bps: u64, kind: &LineKind) -> Self {
        let (line_kinds, lines) = (vec![kind.clone()], vec![Line { link: 0, kind: 0, rate_bps }]);
        let topology = Topology { seed, edges: 0, links: Vec::new(), line_kinds, lines };
        Self {
            kind: kind.clone(),
            downlink: Downlink::new(&topology, 0),
            uplink: Uplink::new(&topology, 0),
            changes: Changes::default(),
            gateway: Gateway::default(),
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

    /// Joins a group.
    pub fn join(&mut self, now: Time, group: Ipv4Addr, sources: Vec<Ipv4Addr>) {
        self.serial += 1;
        self.joins.push(Join { serial: self.serial, group, sources });
        self.report(now);
    }

    /// Leaves the groups that `leaves` picks.
    pub fn leave(&mut self, now: Time, leaves: impl Fn(Ipv4Addr) -> bool) {
        self.joins.retain(|join| !leaves(join.group));
        self.report(now);
    }

    /// Makes the gateway forget every group, without telling the console.
    pub fn expire(&mut self) {
        self.gateway.expire();
        self.flows.clear();
    }

    /// Lets the joins and leaves that are due take effect.
    pub fn advance(&mut self, now: Time) {
        if self.due.extract_if(.., |due| *due <= nanos(now.0)).count() > 0 {
            self.gateway.advance(&self.kind, nanos(now.0));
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
        self.downlink.carry(Moment::on_time(nanos(sent.0)), payload, multicast).map(time)
    }

    /// When a UDP payload from the console reaches the link above, if it does.
    pub fn up(&mut self, sent: Time, payload: usize) -> Option<Time> {
        self.uplink.carry(nanos(sent.0), payload).map(|moment| time(moment.at))
    }

    fn report(&mut self, now: Time) {
        self.gateway.report(&self.kind, self.joins.clone(), nanos(now.0), |at| self.due.push(at));
        self.flows = self.gateway.flows();
    }
}

fn time(at: Nanos) -> Time {
    Time(Duration::from_nanos(at))
}
