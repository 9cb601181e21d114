//! The extra parity that a channel owes its members, for blocks that it has lately sent.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::numbering::{Numbering, USABLE_SYMBOLS};
use tidecast_wire::time::Time;

/// How long after a block has passed its members may still ask for parity.
const REPAIR_WINDOW: Duration = Duration::from_secs(4);
/// Repair slows the channel for all its members, so in the long run it is held to this share.
const REPAIR_SHARE: f64 = 0.025;
/// It saves up for an outage this long, which a whole crowd would otherwise fetch or wait a lap for.
const LONGEST_OUTAGE: Duration = Duration::from_secs(1);

pub(super) struct RepairQueue {
    passed: VecDeque<Passed>,
    /// Slots with parity owed, oldest first.
    owed: VecDeque<u64>,
    interval: Duration,
    /// How many more symbols may be granted.
    room: f64,
}

/// A block that went by lately.
struct Passed {
    slot: u64,
    at: Time,
    /// The first symbol not sent.
    sent: u8,
    /// The first symbol that too few members need.
    wanted: u8,
    /// How many members need symbols up to each number.
    needs: Vec<(u8, u32)>,
}

impl RepairQueue {
    /// For a channel whose packets are `interval` apart.
    pub fn new(interval: Duration) -> Self {
        let room = LONGEST_OUTAGE.div_duration_f64(interval);
        Self { passed: VecDeque::new(), owed: VecDeque::new(), interval, room }
    }

    /// Notes that a block has gone by. `sent` is its first symbol that repair may use.
    pub fn note_passed(&mut self, now: Time, slot: u64, sent: u8) {
        let elapsed = self.passed.back().map_or(Duration::ZERO, |last| now - last.at);
        let most = LONGEST_OUTAGE.div_duration_f64(self.interval);
        self.room = most.min(self.room + elapsed.div_duration_f64(self.interval) * REPAIR_SHARE);
        while self.passed.pop_front_if(|passed| now - passed.at > REPAIR_WINDOW).is_some() {}
        let needs = Vec::new();
        self.passed.push_back(Passed { slot, at: now, sent, wanted: sent, needs });
    }

    /// Notes that `count` more members need parity up to `number`, and owes them as much of it
    /// as at least `threshold` members need.
    pub fn note_shortfall(&mut self, number: u64, count: u32, threshold: u32) {
        let (slot, symbol) = (Numbering::slot(number), Numbering::symbol(number));
        let Some(passed) = self.passed.iter_mut().rev().find(|passed| passed.slot == slot) else {
            return;
        };
        if symbol < passed.wanted || usize::from(symbol) >= USABLE_SYMBOLS {
            return;
        }
        match passed.needs.binary_search_by_key(&symbol, |need| need.0) {
            Ok(found) => passed.needs[found].1 = passed.needs[found].1.saturating_add(count),
            Err(place) => passed.needs.insert(place, (symbol, count)),
        }
        let mut members = 0u32;
        let enough = passed.needs.iter().rev().find(|(_, count)| {
            members = members.saturating_add(*count);
            members >= threshold
        });
        let more = enough.map_or(0, |(last, _)| (last + 1).saturating_sub(passed.wanted));
        let more = more.min(self.room as u8);
        if more > 0 && passed.wanted == passed.sent {
            self.owed.push_back(slot);
        }
        passed.wanted += more;
        self.room -= f64::from(more);
    }

    /// The slot that has been owed parity longest.
    pub fn first_slot(&self) -> Option<u64> {
        self.owed.front().copied()
    }

    /// Takes that slot's next packet number, unless the slot has been forgotten.
    pub fn pop(&mut self) -> Option<u64> {
        let slot = self.owed.pop_front()?;
        let passed = self.passed.iter_mut().find(|passed| passed.slot == slot)?;
        let number = Numbering::in_slot(slot, passed.sent);
        passed.sent += 1;
        if passed.sent < passed.wanted {
            self.owed.push_front(slot);
        }
        Some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The repair packets sent over 1,000 blocks of 200 symbols, at 50 a second, when a crowd lacks
    /// `short` symbols of each.
    fn repairs(short: impl Fn(u64) -> u8) -> usize {
        let mut queue = RepairQueue::new(Duration::from_micros(100));
        let mend = |slot: u64| {
            queue.note_passed(Time(Duration::from_millis(20 * slot)), slot, 200);
            queue.note_shortfall(Numbering::in_slot(slot, 199 + short(slot)), 100, 3);
            std::iter::from_fn(|| queue.pop()).count()
        };
        (0..1000).map(mend).sum()
    }

    #[test]
    fn a_shared_burst_is_mended_in_full_and_lasting_loss_only_up_to_the_limit() {
        assert_eq!(repairs(|slot| if (500..520).contains(&slot) { 30 } else { 0 }), 600);
        assert_eq!(repairs(|_| 4), 4000);
        assert_eq!(repairs(|slot| if (500..550).contains(&slot) { 39 } else { 0 }), 1950);
        // One second's packets, and 2.5% of the rest.
        assert_eq!(repairs(|_| 40), 10_000 + 4995);
    }
}
