//! Puts a console's packets back in order, on a path that has been seen to reorder them.
//!
//! quinn takes a packet for lost once three later ones are acknowledged, and drops one that 128 have
//! overtaken. Neither can be changed on a running connection, so it is not shown the disorder.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use tidecast_wire::time::Time;

/// A packet that is later than this counts as lost. No packet is held for longer.
pub(crate) const LATEST: Duration = Duration::from_millis(50);
/// Packets wait for this long after a path last needed them to.
const MEMORY: Duration = Duration::from_secs(5);
/// What a gigabit line brings in [`LATEST`].
const MAX_HELD: usize = 4096;

pub(crate) struct Resequencer<T> {
    /// The number after the last that was let through.
    next: u64,
    held: BTreeMap<u64, T>,
    /// Numbers that were lately overtaken, in order, each with when.
    gaps: VecDeque<(Range<u64>, Time)>,
    expected: u64,
    /// How long a gap may hold up the packets behind it, and when it last had to for nearly that long.
    patience: Duration,
    needed_at: Time,
}

impl<T> Resequencer<T> {
    pub fn new() -> Self {
        let (next, held, gaps, expected, patience, needed_at) = Default::default();
        Self { next, held, gaps, expected, patience, needed_at }
    }

    /// The number after the highest that has come.
    pub fn expected(&self) -> u64 {
        self.expected
    }

    /// How long it now waits for a missing packet.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// Returns the packet if it can be read at once. Either way, call [`Self::pop`] next.
    pub fn push(&mut self, arrived: Time, number: u64, packet: T) -> Option<T> {
        self.note(arrived, number);
        // A copy, or a forgery, must not take a true packet's place.
        if number < self.next || self.held.contains_key(&number) {
            return Some(packet);
        }
        if number == self.next || self.patience.is_zero() && self.held.is_empty() {
            self.next = number.saturating_add(1);
            return Some(packet);
        }
        self.held.insert(number, packet);
        None
    }

    /// The next packet that need wait no longer.
    pub fn pop(&mut self, now: Time) -> Option<T> {
        if self.deadline()? > now && self.held.len() < MAX_HELD {
            return None;
        }
        let (number, packet) = self.held.pop_first()?;
        self.next = number.saturating_add(1);
        Some(packet)
    }

    /// When [`Self::pop`] next has a packet.
    pub fn deadline(&self) -> Option<Time> {
        let (&first, _) = self.held.first_key_value()?;
        let overtaken = (first > self.next).then(|| self.overtaken_at(first - 1)).flatten();
        Some(overtaken.map_or(Time::default(), |at| at + self.patience))
    }

    fn note(&mut self, arrived: Time, number: u64) {
        while self.gaps.pop_front_if(|(_, at)| arrived - *at > LATEST).is_some() {}
        if arrived - self.needed_at > MEMORY {
            self.patience = Duration::ZERO;
        }
        if number > self.expected && self.gaps.len() < MAX_HELD {
            self.gaps.push_back((self.expected..number, arrived));
        }
        if number >= self.expected {
            self.expected = number.saturating_add(1);
        } else if let Some(overtaken) = self.overtaken_at(number) {
            let needed = LATEST.min((arrived - overtaken) * 5 / 4);
            if needed >= self.patience / 2 {
                (self.patience, self.needed_at) = (self.patience.max(needed), arrived);
            }
        }
    }

    fn overtaken_at(&self, number: u64) -> Option<Time> {
        let (gap, at) = self.gaps.get(self.gaps.partition_point(|(gap, _)| gap.end <= number))?;
        gap.contains(&number).then_some(*at)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Gives it numbers at these milliseconds, and returns when each came out.
    fn play(arrivals: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let (mut packets, mut out) = (Resequencer::new(), Vec::new());
        let mut arrivals = arrivals.iter().peekable();
        for millis in 0..20_000 {
            let now = Time(Duration::from_millis(millis));
            while let Some(&(_, number)) = arrivals.next_if(|it| it.0 == millis) {
                out.extend(packets.push(now, number, number).map(|it| (millis, it)));
            }
            out.extend(std::iter::from_fn(|| packets.pop(now)).map(|it| (millis, it)));
        }
        out
    }

    #[test]
    fn loss_and_copies_hold_nothing_up() {
        let arrivals = [(0, 0), (1, 2), (2, 2), (3, 0), (4, 9), (5, 10)];
        assert_eq!(play(&arrivals), arrivals);
    }

    #[test]
    fn one_late_packet_makes_it_wait_for_others_for_a_while() {
        let arrivals = [(0, 1), (8, 0), (20, 3), (29, 2), (40, 5), (41, 6), (6000, 8)];
        assert_eq!(
            play(&arrivals),
            [(0, 1), (8, 0), (29, 2), (29, 3), (52, 5), (52, 6), (6000, 8)]
        );
    }

    #[test]
    fn any_numbers_all_come_out_in_time() {
        for seed in 0..100 {
            let (mut rng, mut millis) = (SmallRng::seed_from_u64(seed), 0);
            let mut arrivals = Vec::from_iter((0..500).map(|index: u64| {
                millis += rng.random_range(0..4);
                let wild = [u64::MAX, rng.random(), 0][rng.random_range(0..3)];
                let is_wild = rng.random_ratio(seed as u32 % 2, 100);
                (millis, if is_wild { wild } else { index + rng.random_range(0..20) })
            }));
            let mut out = play(&arrivals);
            for list in [&mut arrivals, &mut out] {
                list.sort_by_key(|&(at, number)| (number, at));
            }
            assert_eq!(out.len(), arrivals.len());
            for ((came, number), (left, same)) in arrivals.into_iter().zip(out) {
                assert_eq!(number, same);
                assert!(left - came <= LATEST.as_millis() as u64, "seed {seed}");
            }
        }
    }
}
