//! A home gateway: which of a console's joins take effect, and when.

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_net::frame::{Join, MAX_GROUPS};

use super::loss::Stream;
use super::{Nanos, SECOND, nanos};
use crate::LineKind;
use crate::address::Flow;

/// Past this many memberships, most of them being left, a console that joins and leaves in a loop is ignored.
const MAX_MEMBERSHIPS: usize = 4 * MAX_GROUPS;

/// IGMPv3's defaults (RFC 3376, section 8): a host repeats a change within the first, and is queried within the second.
const REPEAT_INTERVAL: Nanos = SECOND;
const QUERY_INTERVAL: Nanos = 125 * SECOND;

#[derive(Debug)]
pub(crate) struct Gateway {
    memberships: Vec<Membership>,
    random: SmallRng,
    /// The console's joins and leaves so far.
    pub changes: u64,
}

#[derive(Debug)]
struct Membership {
    join: Join,
    state: State,
    /// When a message about the join gets through.
    heard: Nanos,
    /// Set once the console has left.
    ends: Option<Nanos>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    StartsAt(Nanos),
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
        Self { memberships: Vec::new(), random: Stream::Gateway(line).generator(seed), changes: 0 }
    }

    /// Takes all that the console is now joined to, and tells `due` when to call [`advance`](Self::advance).
    pub fn report(
        &mut self,
        kind: &LineKind,
        joins: Vec<Join>,
        now: Nanos,
        mut due: impl FnMut(Nanos),
    ) {
        for index in 0..self.memberships.len() {
            let Membership { join, heard, ends, .. } = &self.memberships[index];
            if ends.is_none() && !joins.contains(join) {
                let (group, was_heard) = (join.group, *heard <= now);
                let ends = self.send_message(kind, now) + nanos(kind.leave_delay);
                self.memberships[index].ends = Some(ends);
                if !was_heard {
                    self.memberships[index].state = State::Ignored;
                }
                // This leave also stands for any earlier one of the group that was lost.
                for other in self.memberships.iter_mut().filter(|it| it.join.group == group) {
                    other.ends = other.ends.map(|earlier| earlier.min(ends));
                }
                due(ends);
            }
        }
        for join in joins {
            let known =
                self.memberships.iter().any(|known| known.ends.is_none() && known.join == join);
            if !known && self.memberships.len() < MAX_MEMBERSHIPS {
                let heard = self.send_message(kind, now);
                let starts = heard + nanos(kind.join_delay);
                self.memberships.push(Membership {
                    join,
                    state: State::StartsAt(starts),
                    heard,
                    ends: None,
                });
                due(starts);
            }
        }
    }

    /// When the network learns of a change: from its message, from the repeat of that, or from the next query.
    fn send_message(&mut self, kind: &LineKind, now: Nanos) -> Nanos {
        self.changes += 1;
        let lost = (0..2).take_while(|_| self.random.random_bool(kind.igmp_loss)).count();
        now + self.random.random_range(0..=[0, REPEAT_INTERVAL, QUERY_INTERVAL][lost])
    }

    pub fn advance(&mut self, kind: &LineKind, now: Nanos) {
        self.memberships.retain(|membership| membership.ends.is_none_or(|ends| ends > now));
        for index in 0..self.memberships.len() {
            if matches!(self.memberships[index].state, State::StartsAt(starts) if starts <= now) {
                let admitted = kind.multicast && self.has_room(kind, &self.memberships[index].join);
                self.memberships[index].state =
                    if admitted { State::Carried } else { State::Ignored };
            }
        }
    }

    fn has_room(&self, kind: &LineKind, join: &Join) -> bool {
        let joins = || self.carried().map(|carried| &carried.join).chain([join]);
        let groups = count_distinct(joins().map(|join| join.group));
        let sources =
            joins().flat_map(|join| join.sources.iter().map(|source| (join.group, source)));
        groups <= kind.max_groups
            && kind.max_entries.is_none_or(|max| groups + count_distinct(sources) <= max)
    }

    /// Forgets every group, without telling the console.
    pub fn expire(&mut self) {
        self.memberships.iter_mut().for_each(|membership| membership.state = State::Ignored);
    }

    /// What comes down the line, in order.
    pub fn flows(&self) -> Vec<Carried> {
        let mut flows = Vec::new();
        for Membership { join, .. } in self.carried() {
            // A group that is rejoined while it still flows is heard at once.
            let current = self
                .memberships
                .iter()
                .find(|other| other.ends.is_none() && other.join.group == join.group);
            flows.extend(join.sources.iter().map(|&source| Carried {
                flow: Flow { group: join.group, source },
                wanted: current.is_some_and(|current| current.join.sources.contains(&source)),
            }));
        }
        flows.sort_unstable();
        flows.dedup();
        flows
    }

    fn carried(&self) -> impl Iterator<Item = &Membership> {
        self.memberships.iter().filter(|membership| membership.state == State::Carried)
    }
}

fn count_distinct<T: Ord>(items: impl Iterator<Item = T>) -> usize {
    let mut items: Vec<_> = items.collect();
    items.sort_unstable();
    items.dedup();
    items.len()
}
