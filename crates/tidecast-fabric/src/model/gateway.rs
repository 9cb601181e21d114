//! A home gateway: which of a console's joins take effect, and when.
//!
//! As on a Linux bridge, each source of each group is an entry of its own. A join that keeps its serial number and
//! changes its sources therefore leaves the sources that stay undisturbed.

use crate::frame::{Join, MAX_GROUPS, MAX_SOURCES};
use rand::Rng;
use rand::rngs::SmallRng;

use super::loss::Stream;
use super::{Nanos, SECOND, nanos};
use crate::LineKind;
use crate::address::Flow;

/// Past this many entries, most of them being left, a console that joins and leaves in a loop is ignored.
const MAX_ENTRIES: usize = 4 * MAX_GROUPS * MAX_SOURCES;
/// IGMPv3's defaults (RFC 3376, section 8): a host repeats a change within the first, and is queried within the second.
const REPEAT_INTERVAL: Nanos = SECOND;
const QUERY_INTERVAL: Nanos = 125 * SECOND;

#[derive(Debug)]
pub(crate) struct Gateway {
    /// What the console is joined to.
    joins: Vec<Join>,
    /// In the order in which they were asked for, which is the order in which they get room.
    entries: Vec<Entry>,
    random: SmallRng,
    /// The console's joins, leaves and changes of sources so far.
    pub changes: u64,
}

#[derive(Debug)]
struct Entry {
    flow: Flow,
    state: State,
    /// Set once the console has left.
    ends: Option<Nanos>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// A message about the join gets through at this time, and takes effect the join delay later.
    HeardAt(Nanos),
    Carried,
    /// Refused or expired. The console can't tell, and only a new join helps.
    Ignored,
}

/// A flow that comes down the line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Carried {
    pub flow: Flow,
    /// If not, the console has left, and the flow only loads the line.
    pub wanted: bool,
}

impl Gateway {
    pub fn new(seed: u64, line: u32) -> Self {
        let random = Stream::Gateway(line).generator(seed);
        Self { joins: Vec::new(), entries: Vec::new(), random, changes: 0 }
    }

    /// Takes all that the console is now joined to, and tells `due` when to call [`advance`](Self::advance).
    pub fn report(
        &mut self,
        kind: &LineKind,
        joins: Vec<Join>,
        now: Nanos,
        mut due: impl FnMut(Nanos),
    ) {
        let before = std::mem::take(&mut self.joins);
        for left in before.iter().filter(|join| same_join(&joins, join).is_none()) {
            let ends = self.send_message(kind, now) + nanos(kind.leave_delay);
            flows_of(left).for_each(|flow| self.leave(flow, now, ends));
            due(ends);
        }
        for join in joins.iter().filter(|join| !before.contains(join)) {
            let heard = self.send_message(kind, now);
            let earlier: Vec<_> = same_join(&before, join).into_iter().flat_map(flows_of).collect();
            for &flow in earlier.iter().filter(|flow| !join.sources.contains(&flow.source)) {
                self.leave(flow, now, heard + nanos(kind.leave_delay));
                due(heard + nanos(kind.leave_delay));
            }
            let room = MAX_ENTRIES - self.entries.len();
            let added = flows_of(join).filter(|flow| !earlier.contains(flow)).take(room);
            self.entries.extend(added.map(|flow| Entry {
                flow,
                state: State::HeardAt(heard),
                ends: None,
            }));
            due(heard + nanos(kind.join_delay));
        }
        self.joins = joins;
    }

    /// When the network learns of a change: from its message, from the repeat of that, or from the next query.
    fn send_message(&mut self, kind: &LineKind, now: Nanos) -> Nanos {
        self.changes += 1;
        let lost = (0..2).take_while(|_| self.random.random_bool(kind.igmp_loss)).count();
        now + self.random.random_range(0..=[0, REPEAT_INTERVAL, QUERY_INTERVAL][lost])
    }

    /// A leave also stands for any earlier one that was lost, and withdraws a join that has not got through.
    fn leave(&mut self, flow: Flow, now: Nanos, ends: Nanos) {
        for entry in self.entries.iter_mut().filter(|entry| entry.flow == flow) {
            entry.ends = Some(entry.ends.map_or(ends, |earlier| earlier.min(ends)));
            if matches!(entry.state, State::HeardAt(heard) if heard > now) {
                entry.state = State::Ignored;
            }
        }
    }

    pub fn advance(&mut self, kind: &LineKind, now: Nanos) {
        self.entries.retain(|entry| entry.ends.is_none_or(|ends| ends > now));
        for index in 0..self.entries.len() {
            let Entry { flow, state, .. } = self.entries[index];
            if matches!(state, State::HeardAt(heard) if heard + nanos(kind.join_delay) <= now) {
                let admitted = kind.multicast && self.has_room(kind, flow);
                self.entries[index].state = if admitted { State::Carried } else { State::Ignored };
            }
        }
    }

    fn has_room(&self, kind: &LineKind, flow: Flow) -> bool {
        let flows = distinct(self.carried().chain([flow]));
        let groups = flows.chunk_by(|one, next| one.group == next.group).count();
        groups <= kind.max_groups && kind.max_entries.is_none_or(|max| groups + flows.len() <= max)
    }

    /// Forgets every group, without telling the console.
    pub fn expire(&mut self) {
        self.entries.iter_mut().for_each(|entry| entry.state = State::Ignored);
    }

    /// What comes down the line, in order. A flow that is rejoined while it still comes is heard at once.
    pub fn flows(&self) -> Vec<Carried> {
        let is_wanted = |flow: Flow| {
            self.joins
                .iter()
                .any(|join| join.group == flow.group && join.sources.contains(&flow.source))
        };
        distinct(self.carried())
            .into_iter()
            .map(|flow| Carried { flow, wanted: is_wanted(flow) })
            .collect()
    }

    fn carried(&self) -> impl Iterator<Item = Flow> {
        self.entries.iter().filter(|entry| entry.state == State::Carried).map(|entry| entry.flow)
    }
}

fn same_join<'a>(among: &'a [Join], join: &Join) -> Option<&'a Join> {
    among.iter().find(|other| (other.serial, other.group) == (join.serial, join.group))
}

fn flows_of(join: &Join) -> impl Iterator<Item = Flow> {
    join.sources.iter().map(|&source| Flow { group: join.group, source })
}

fn distinct(flows: impl Iterator<Item = Flow>) -> Vec<Flow> {
    let mut flows: Vec<_> = flows.collect();
    flows.sort_unstable();
    flows.dedup();
    flows
}
