//! The order of feeds, and of the commands that change them.

use serde::{Deserialize, Serialize};
use tidecast_wire::time::Time;

/// Version 0.7 numbers feeds by the milliseconds since 1970, which stay below this.
const FIRST_ORIGIN: u64 = 1 << 62;
const GROUP_SHIFT: u32 = 28;
/// Leaders of 0.7 go on from a term's number, and have room for 65,536 updates before the next term's.
const TERM_SHIFT: u32 = 16;
/// The bits of [`Version::random`] that are random.
const RANDOM_BITS: u32 = 24;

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
/// adds one to `number`, and makes that a whole feed's `origin`. So a term starts both at the same value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// It stands for the group and the term.
    pub origin: u64,
    /// Only a leader of 0.7 takes it above `origin`.
    pub number: u64,
    /// A count within the term, and then random bits for a leader that was rolled back with its memory.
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
        let after = |origin: u64| origin.saturating_add(term.number << TERM_SHIFT);
        let own = after(FIRST_ORIGIN | term.group << GROUP_SHIFT);
        // A restore with clocks that went back can leave a feed that seems to be of a later term.
        let highest = latest.origin.max(latest.number);
        let origin = if own > highest { own } else { after(highest) };
        let opening = Version { origin, number: origin, random: 0 };
        Self { term, opening, last: opening }
    }

    /// One that ignores terms, which only the simulation asks for.
    pub fn counting_on(latest: Version) -> Self {
        Self { term: Term::default(), opening: latest, last: latest }
    }

    pub fn next(&mut self, random: u64) -> Version {
        let boundary = self.boundary();
        self.last = Version { random: boundary.random | random >> (64 - RANDOM_BITS), ..boundary };
        self.last
    }

    /// It is above the versions so far, and below all that follow.
    pub fn boundary(&self) -> Version {
        Version { random: ((self.last.random >> RANDOM_BITS) + 1) << RANDOM_BITS, ..self.last }
    }

    pub fn ticket(&self, now: Time) -> Ticket {
        Ticket { opening: self.opening, nanos: now.0.as_nanos() as u64 }
    }
}

impl Version {
    /// The name of a step on the way to this version. No edge ever holds it.
    pub(super) fn step(self, index: usize) -> Self {
        Self { origin: 1 + index as u64, ..self }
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
    fn so_it_does_a_whole_feed_that_a_leader_of_0_7_has_made_in_between() {
        let first_of = |term| Numbering::above(Version::default(), term, None).next(0);
        let number = first_of(term(100, 7)).number + 5000;
        let whole = Version { origin: number, number, random: u64::MAX };
        assert!(first_of(term(100, 9)) > whole && first_of(term(101, 1)) > whole);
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
