//! The share of channel packets lost just lately. A total since the last report would blend a
//! link's fall with the seconds before it, and the fleet would cut the link too little.

use std::time::Duration;

use tidecast_wire::time::Time;

/// A mark is made once this long has passed and this many packets have been due.
const SPACING: (Duration, u64) = (Duration::from_millis(250), 32);

/// Running totals of channel packets.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    pub due: u64,
    pub received: u64,
}

#[derive(Default)]
pub(super) struct RecentLoss {
    /// The totals at the last three marks, oldest first.
    marks: [Totals; 3],
    marked: Time,
}

impl RecentLoss {
    pub fn review(&mut self, now: Time, totals: Totals) {
        if now - self.marked >= SPACING.0 && totals.due >= self.marks[2].due + SPACING.1 {
            (self.marks, self.marked) = ([self.marks[1], self.marks[2], totals], now);
        }
    }

    /// The loss since the oldest mark, in thousandths.
    pub fn permille(&self, totals: Totals) -> u16 {
        let due = totals.due.saturating_sub(self.marks[0].due);
        let lost = due.saturating_sub(totals.received - self.marks[0].received);
        (1000 * lost / due.max(1)) as u16
    }
}
