//! CoDel's choice of which packets to drop (RFC 8289, section 5).

use super::{MILLISECOND, Nanos};

const TARGET: Nanos = 5 * MILLISECOND;
const INTERVAL: Nanos = 100 * MILLISECOND;
const FULL_PACKET: u64 = 1500;
/// If it begins to drop again within this long, it does so at the pace that it had reached.
const MEMORY: Nanos = 16 * INTERVAL;

#[derive(Debug, Default)]
pub(super) struct Codel {
    /// When waits will have been over the target for a whole interval.
    too_long_at: Option<Nanos>,
    is_dropping: bool,
    next_drop: Nanos,
    count: u32,
    /// The count with which it last began to drop.
    first_count: u32,
}

impl Codel {
    pub fn remembers(&self, now: Nanos) -> bool {
        now < self.next_drop + MEMORY
    }

    /// Whether to drop the packet that comes to the head of the queue at `now`.
    pub fn drops(&mut self, now: Nanos, waited: Nanos, queued_bytes: u64) -> bool {
        if waited < TARGET || queued_bytes <= FULL_PACKET {
            (self.too_long_at, self.is_dropping) = (None, false);
            return false;
        }
        if now < *self.too_long_at.get_or_insert(now + INTERVAL) {
            return false;
        }
        if !std::mem::replace(&mut self.is_dropping, true) {
            self.count =
                if self.remembers(now) { (self.count - self.first_count).max(1) } else { 1 };
            (self.first_count, self.next_drop) = (self.count, now);
        } else if now < self.next_drop {
            return false;
        } else {
            self.count += 1;
        }
        self.next_drop += (INTERVAL as f64 / f64::from(self.count).sqrt()) as Nanos;
        true
    }
}
