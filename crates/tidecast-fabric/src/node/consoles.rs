//! The consoles on this host: their sockets, uplinks and gateways. Their downlinks are the workers'.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;

use crate::frame::{ANY_LINE, Header, Join, Malformed};
use rustc_hash::FxHashMap;

use super::port::{Losses, Outlet};
use super::worker::{Command, Order};
use crate::address::{Flow, edge_of};
use crate::change::Changes;
use crate::model::gateway::{Carried, Gateway};
use crate::model::group_stats::GroupStats;
use crate::model::line::{Uplink, normal_conditions};
use crate::model::timers::Timers;
use crate::model::{Moment, Nanos};
use crate::{Change, ChangeId, Fabric, Health, LineCounters};

pub(super) struct Consoles {
    fabric: Arc<Fabric>,
    homes: Vec<Home>,
    by_line: FxHashMap<u32, usize>,
    by_session: FxHashMap<u64, usize>,
    by_socket: FxHashMap<SocketAddr, usize>,
    /// When each gateway has a join or leave taking effect.
    gateway_timers: Timers<usize>,
    /// How many lines under each link carry each flow.
    carriers: FxHashMap<(Flow, u32), u32>,
    pub group_stats: GroupStats,
    /// For each worker, what it has yet to be told.
    pub orders: Vec<Vec<Order>>,
    /// Flows that a link has begun (true) or ceased to need, which their sources' hosts have yet to be told.
    pub interest_changes: Vec<(Flow, u32, bool)>,
    pub health: Health,
}

struct Home {
    line: u32,
    worker: usize,
    /// Its place among that worker's lines.
    slot: u32,
    uplink: Uplink,
    gateway: Gateway,
    changes: Changes,
    flows: Vec<Carried>,
    /// As the group statistics knows it.
    watched: bool,
    socket: Option<(Outlet, Losses)>,
    /// The last socket's session, whose late frames must not take the line back.
    replaced: Option<u64>,
    unplanned_drops: u64,
    sockets: u16,
    moves: u8,
}

impl Consoles {
    /// `shares` lists each worker's lines.
    pub fn new(fabric: Arc<Fabric>, shares: &[Vec<u32>]) -> Self {
        let mut homes = Vec::new();
        for (worker, lines) in shares.iter().enumerate() {
            homes.extend((0..).zip(lines).map(|(slot, &line)| Home {
                line,
                worker,
                slot,
                uplink: Uplink::new(&fabric.topology, line),
                gateway: Gateway::new(fabric.topology.seed, line),
                changes: Changes::default(),
                flows: Vec::new(),
                watched: true,
                socket: None,
                replaced: None,
                unplanned_drops: 0,
                sockets: 0,
                moves: 0,
            }));
        }
        homes.sort_by_key(|home| home.line);
        Self {
            by_line: homes.iter().enumerate().map(|(index, home)| (home.line, index)).collect(),
            group_stats: GroupStats::new(fabric.topology.groups_per_channel),
            fabric,
            homes,
            by_session: FxHashMap::default(),
            by_socket: FxHashMap::default(),
            gateway_timers: Timers::default(),
            carriers: FxHashMap::default(),
            orders: shares.iter().map(|_| Vec::new()).collect(),
            interest_changes: Vec::new(),
            health: Health::default(),
        }
    }

    /// Takes a console's joins, attaching its socket if it is new.
    pub fn joins(
        &mut self,
        line: u32,
        socket: SocketAddr,
        header: &Header,
        joins: Vec<Join>,
    ) -> Result<(), Malformed> {
        let (index, now) = (self.attach(line, socket, header)?, header.sent);
        self.heard(header, 0);
        self.order(index, now, Command::Confirm(header.joins_version));
        self.report(index, joins, now);
        Ok(())
    }

    /// Accounts for a frame of `packets`, and finds the home that it came from.
    pub fn heard(&mut self, header: &Header, packets: usize) -> Option<usize> {
        let index = *self.by_session.get(&header.session)?;
        let home = &mut self.homes[index];
        let drops = home.socket.as_mut()?.1.note(header, packets, &mut self.health);
        home.unplanned_drops = home.unplanned_drops.saturating_add(drops);
        Some(index)
    }

    /// Sends a packet up a home's line. Returns its source address, the link above, and when it gets there.
    pub fn send_up(
        &mut self,
        index: usize,
        sent: Nanos,
        payload: usize,
    ) -> Option<(SocketAddrV4, u32, Moment)> {
        let home = &mut self.homes[index];
        let moment = home.uplink.carry(sent, payload)?;
        let link = self.fabric.topology.line(home.line).0.link;
        Some((self.address(index), link, moment))
    }

    /// A socket has closed, so its memberships lapse.
    pub fn detach(&mut self, session: u64, now: Nanos) {
        let Some(index) = self.by_session.remove(&session) else { return };
        if let Some((outlet, _)) = self.homes[index].socket.take() {
            self.by_socket.remove(&outlet.address);
        }
        self.homes[index].replaced = Some(session);
        self.order(index, now, Command::Attach(None));
        self.report(index, Vec::new(), now);
    }

    pub fn advance(&mut self, now: Nanos) {
        while let Some((due, index)) = self.gateway_timers.pop_due(now) {
            let home = &mut self.homes[index];
            home.gateway.advance(self.fabric.topology.line(home.line).1, due);
            self.publish_flows(index, self.homes[index].watched, due);
        }
    }

    pub fn next_due(&self) -> Option<Nanos> {
        self.gateway_timers.next_due()
    }

    pub fn apply(&mut self, line: usize, id: ChangeId, change: Change, now: Nanos) {
        if let Some(index) = self.find(line) {
            self.homes[index].changes.add(id, change);
            self.publish_conditions(index, now);
        }
    }

    pub fn undo(&mut self, id: ChangeId, now: Nanos) {
        for index in 0..self.homes.len() {
            if self.homes[index].changes.remove(id) {
                self.publish_conditions(index, now);
            }
        }
    }

    pub fn expire_memberships(&mut self, line: usize, now: Nanos) {
        if let Some(index) = self.find(line) {
            self.homes[index].gateway.expire();
            self.publish_flows(index, self.homes[index].watched, now);
        }
    }

    pub fn change_address(&mut self, line: usize, now: Nanos) {
        if let Some(index) = self.find(line) {
            self.homes[index].moves = self.homes[index].moves.wrapping_add(1);
            self.order(index, now, Command::Address(self.address(index)));
        }
    }

    /// Every flow that some line here carries, with the link above that line.
    pub fn interests(&self) -> impl Iterator<Item = (Flow, u32)> {
        self.carriers.keys().copied()
    }

    /// For each edge, how many consoles here are joined to a group that it is sending to.
    pub fn reach(&self, now: Nanos) -> Vec<u32> {
        let mut reach = vec![0; self.fabric.topology.edges];
        let mut last_counted = vec![None; reach.len()];
        for home in &self.homes {
            for carried in home
                .flows
                .iter()
                .filter(|it| it.wanted && self.group_stats.is_flowing(it.flow, now))
            {
                let edge = edge_of(carried.flow.source);
                if last_counted
                    .get_mut(edge)
                    .is_some_and(|last| last.replace(home.line) != Some(home.line))
                {
                    reach[edge] += 1;
                }
            }
        }
        reach
    }

    /// Completes the workers' counters, and puts them in order.
    pub fn add_uplinks(&self, lines: &mut [LineCounters]) {
        lines.sort_by_key(|line| line.line);
        for (home, counters) in self.homes.iter().zip(lines) {
            home.uplink.add_to(counters);
            counters.membership_changes = home.gateway.changes;
            counters.unplanned_drops = home.unplanned_drops;
        }
    }

    fn find(&self, line: usize) -> Option<usize> {
        self.by_line.get(&u32::try_from(line).ok()?).copied()
    }

    fn attach(
        &mut self,
        line: u32,
        socket: SocketAddr,
        header: &Header,
    ) -> Result<usize, Malformed> {
        if let Some(&index) = self.by_session.get(&header.session) {
            return Ok(index);
        }
        let index = match line {
            // A line that still carries its last console's groups would be slow for the next.
            ANY_LINE => {
                self.homes.iter().position(|home| home.socket.is_none() && home.flows.is_empty())
            }
            line => self
                .find(line as usize)
                .filter(|&index| self.homes[index].replaced != Some(header.session)),
        };
        let index = index.ok_or(Malformed::Invalid("line"))?;
        // Whoever had this line is gone, and so is whoever had this port.
        for holder in [Some(index), self.by_socket.get(&socket).copied()].into_iter().flatten() {
            if let Some((outlet, _)) = &self.homes[holder].socket {
                self.detach(outlet.session, header.sent);
            }
        }
        let outlet = Outlet::new(socket, header);
        self.homes[index].socket = Some((outlet, Losses::default()));
        self.homes[index].sockets = self.homes[index].sockets.wrapping_add(1);
        self.by_session.insert(header.session, index);
        self.by_socket.insert(socket, index);
        self.order(index, header.sent, Command::Attach(Some(outlet)));
        self.order(index, header.sent, Command::Address(self.address(index)));
        Ok(index)
    }

    fn report(&mut self, index: usize, joins: Vec<Join>, now: Nanos) {
        let home = &mut self.homes[index];
        let kind = self.fabric.topology.line(home.line).1;
        home.gateway.report(kind, joins, now, |due| self.gateway_timers.add(due, index));
        self.publish_flows(index, self.homes[index].watched, now);
    }

    fn publish_conditions(&mut self, index: usize, now: Nanos) {
        let home = &mut self.homes[index];
        let conditions =
            home.changes.applied_to(normal_conditions(self.fabric.topology.line(home.line).1));
        home.uplink.set(&conditions);
        self.order(index, now, Command::Conditions(conditions));
        self.publish_flows(index, conditions.watched, now);
    }

    /// Tells the worker, the group statistics and the sources of whatever has changed in what a gateway carries.
    fn publish_flows(&mut self, index: usize, watched: bool, now: Nanos) {
        let home = &mut self.homes[index];
        let link = self.fabric.topology.line(home.line).0.link;
        let (before, after) = (std::mem::take(&mut home.flows), home.gateway.flows());
        let was_watched = std::mem::replace(&mut home.watched, watched);
        let find = |flows: &[Carried], flow| {
            flows.binary_search_by_key(&flow, |it| it.flow).ok().map(|at| flows[at])
        };
        for &carried in
            after.iter().filter(|&&carried| find(&before, carried.flow) != Some(carried))
        {
            self.order(index, now, Command::Carry(carried));
            if find(&before, carried.flow).is_none() {
                self.count_carrier(carried.flow, link, true);
            }
        }
        for carried in before.iter().filter(|carried| find(&after, carried.flow).is_none()) {
            self.order(index, now, Command::Prune(carried.flow));
            self.count_carrier(carried.flow, link, false);
        }
        let (groups_before, groups_after) = (self.channels(&before), self.channels(&after));
        for &group in groups_before.iter().filter(|group| !groups_after.contains(group)) {
            self.group_stats.change(group, -1, -i64::from(was_watched), now);
        }
        for &group in &groups_after {
            let stayed = groups_before.contains(&group);
            self.group_stats.change(
                group,
                i64::from(!stayed),
                i64::from(watched) - i64::from(stayed && was_watched),
                now,
            );
        }
        self.homes[index].flows = after;
    }

    /// The first group of each channel that has a wanted flow.
    fn channels(&self, flows: &[Carried]) -> Vec<Ipv4Addr> {
        let wanted = flows.iter().filter(|carried| carried.wanted);
        let mut groups =
            Vec::from_iter(wanted.map(|it| self.group_stats.channel_of(it.flow.group)));
        groups.dedup();
        groups
    }

    fn count_carrier(&mut self, flow: Flow, link: u32, added: bool) {
        let count = self.carriers.entry((flow, link)).or_default();
        *count = if added { *count + 1 } else { *count - 1 };
        if *count == u32::from(added) {
            self.interest_changes.push((flow, link, added));
        }
        if *count == 0 {
            self.carriers.remove(&(flow, link));
        }
    }

    fn order(&mut self, index: usize, at: Nanos, command: Command) {
        let Home { worker, slot, .. } = self.homes[index];
        self.orders[worker].push(Order { at, slot, command });
    }

    fn address(&self, index: usize) -> SocketAddrV4 {
        let Home { line, moves, sockets, .. } = self.homes[index];
        self.fabric.directory().address(line, moves, sockets)
    }
}
