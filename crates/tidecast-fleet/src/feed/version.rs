//! The order of feeds, and of the commands that change them.

use serde::{Deserialize, Serialize};
use tidecast_wire::time::Time;

/// Version 0.7 numbers feeds by the milliseconds since 1970, which stay below this.
const FIRST_ORIGIN: u64 = 1 << 62;
const GROUP_SHIFT: u32 = 22;
/// A term has room for eight years of updates, at one a second.
const TERM_SHIFT: u32 = 28;

/// A term of a group, which has one leader at most. Later terms compare as greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term {
    /// The group's first epoch number. Unlike the slot of its `Start`, that rises through a restore.
    pub group: u64,
    /// It rises with each election.
    pub number: u64,
    /// Whether it is the first term of the fleet's first group, before which there can have been no feed.
    pub is_first: bool,
}

/// Names one feed, and orders it among all others. The default is that of an edge which has never had one.
///
/// Edges of 0.7 store and compare these fields too, so both builds agree on which feed is the later. A leader of 0.7
/// makes a whole feed's `origin` from the last `number`, which is therefore never below its `origin`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// It stands for the group.
    pub origin: u64,
    /// It stands for the term, and a count within that.
    pub number: u64,
    /// It tells apart the feeds of a leader that was rolled back with its memory.
    pub random: u64,
}

/// When a command began, by the clock of the edge that led then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    opening: Version,
    nanos: u64,
}

/// The versions and tickets of one term.
#[derive(Clone, Copy, Debug)]
pub(super) struct Numbering {
    term: Term,
    pub opening: Version,
    last: Version,
}

impl Numbering {
    /// A numbering that outranks `latest`, and all that any earlier term has made. It goes on from `present` if it can.
    pub fn above(latest: Version, term: Term, present: Option<Self>) -> Self {
        if let Some(present) = present.filter(|it| it.term == term && it.last >= latest) {
            return present;
        }
        let opening_of = |origin: u64| {
            let number = origin.saturating_add(term.number << TERM_SHIFT);
            Version { origin, number, random: 0 }
        };
        let own = opening_of(latest.origin.max(FIRST_ORIGIN | term.group << GROUP_SHIFT));
        // A restore with clocks that went back, or a leader of 0.7, can leave a feed that seems to be of a later term.
        let opening = if own > latest { own } else { opening_of(latest.origin.saturating_add(1)) };
        Self { term, opening, last: opening }
    }

    /// One that ignores terms, which only the simulation asks for.
    pub fn counting_on(latest: Version) -> Self {
        Self { term: Term::default(), opening: latest, last: latest }
    }

    pub fn next(&mut self, random: u64) -> Version {
        self.last = Version { number: self.last.number.saturating_add(1), random, ..self.last };
        self.last
    }

    /// It is above the versions so far, and below all that follow.
    pub fn boundary(&self) -> Version {
        Version { number: self.last.number.saturating_add(1), random: 0, ..self.last }
    }

    pub fn ticket(&self, now: Time) -> Ticket {
        Ticket { opening: self.opening, nanos: now.0.as_nanos() as u64 }
    }
}

impl Version {
    /// The name of a step on the way to this version. It ranks below every feed that an edge holds.
    pub(super) fn step(self, index: usize) -> Self {
        Self { origin: 0, number: 1 + index as u64, random: self.random }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn term(group: u64, number: u64) -> Term {
        Term { group, number, is_first: false }
    }

    #[test]
    fn a_later_term_outranks_versions_that_it_never_saw() {
        let first_of = |term| Numbering::above(Version::default(), term, None).next(0);
        let mut busy = Numbering::above(Version::default(), term(100, 7), None);
        let stray = (0..100_000).map(|_| busy.next(u64::MAX)).last().unwrap();
        assert!(first_of(term(100, 8)) > stray && first_of(term(101, 1)) > stray);
    }

    #[test]
    fn leaders_of_both_builds_outrank_each_other_in_turn() {
        let by_old_leader = |latest: Version| {
            let number = 1_800_000_000_000.max(latest.number + 1);
            Version { origin: number, number, random: 0 }
        };
        let mut latest = Version::default();
        for term in [term(100, 3), term(100, 5), term(101, 1), term(50, 1)] {
            let old = by_old_leader(latest);
            let new = Numbering::above(old, term, None).next(0);
            assert!(latest < old && old < new, "{term:?}");
            latest = new;
        }
    }
}
