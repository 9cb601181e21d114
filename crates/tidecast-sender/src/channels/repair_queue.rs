//! The extra parity that a channel owes its members, for blocks that it has lately sent.

use std::collections::VecDeque;
use std::time::Duration;

use tidecast_wire::numbering::{Numbering, USABLE_SYMBOLS};
use tidecast_wire::time::Time;

/// How long after a block has passed its members may still ask for parity.
const REPAIR_WINDOW: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct RepairQueue {
    passed: VecDeque<Passed>,
    /// Slots with parity owed, oldest first.
    owed: VecDeque<u64>,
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
    /// Notes that a block has gone by. `sent` is its first symbol that repair may use.
    pub fn note_passed(&mut self, now: Time, slot: u64, sent: u8) {
        while self.passed.front().is_some_and(|passed| now - passed.at > REPAIR_WINDOW) {
            self.passed.pop_front();
        }
        self.passed.push_back(Passed { slot, at: now, sent, wanted: sent, needs: Vec::new() });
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
        if let Some(&(last, _)) = enough.filter(|(last, _)| *last >= passed.wanted) {
            if passed.wanted == passed.sent {
                self.owed.push_back(slot);
            }
            passed.wanted = last + 1;
        }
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
