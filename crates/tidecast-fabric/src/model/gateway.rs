//! A home gateway: which of a console's joins take effect, and when.

use tidecast_net::frame::{Join, MAX_GROUPS};

use super::{Nanos, nanos};
use crate::LineKind;
use crate::address::Flow;

/// Past this many memberships, most of them being left, a console that joins and leaves in a loop is ignored.
const MAX_MEMBERSHIPS: usize = 4 * MAX_GROUPS;

#[derive(Debug, Default)]
pub(crate) struct Gateway {
    memberships: Vec<Membership>,
}

#[derive(Debug)]
struct Membership {
    join: Join,
    state: State,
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
    /// Takes all that the console is now joined to, and tells `due` when to call [`advance`](Self::advance).
    pub fn report(
        &mut self,
        kind: &LineKind,
        joins: Vec<Join>,
        now: Nanos,
        mut due: impl FnMut(Nanos),
    ) {
        for membership in &mut self.memberships {
            if membership.ends.is_none() && !joins.contains(&membership.join) {
                due(*membership.ends.insert(now + nanos(kind.leave_delay)));
            }
        }
        for join in joins {
            let known =
                self.memberships.iter().any(|known| known.ends.is_none() && known.join == join);
            if !known && self.memberships.len() < MAX_MEMBERSHIPS {
                let starts = now + nanos(kind.join_delay);
                self.memberships.push(Membership {
                    join,
                    state: State::StartsAt(starts),
                    ends: None,
                });
                due(starts);
            }
        }
    }

    pub fn advance(&mut self, kind: &LineKind, now: Nanos) {
        self.memberships.retain(|membership| membership.ends.is_none_or(|ends| ends > now));
        for index in 0..self.memberships.len() {
            if matches!(self.memberships[index].state, State::StartsAt(starts) if starts <= now) {
                let mut groups: Vec<_> = self.carried().map(|carried| carried.join.group).collect();
                groups.push(self.memberships[index].join.group);
                groups.sort_unstable();
                groups.dedup();
                let admitted = kind.multicast && groups.len() <= kind.max_groups;
                self.memberships[index].state =
                    if admitted { State::Carried } else { State::Ignored };
            }
        }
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
