//! A drop-tail queue in front of a wire of fixed rate, in virtual time.
//!
//! It stores no packets, only when the wire is next free. Packets should be offered in time order. One that a busy
//! host held up comes out of order, bunched with its neighbours. The queue then grows by as long as they were held,
//! so that the host's lateness shows as delay and never as loss.

use super::{Moment, Nanos, SECOND};

const MIN_PACKETS: usize = 16;
const MAX_GRACE: Nanos = 2 * SECOND;
/// Grace wears off at this fraction of elapsed time, so that a queue which never empties gets its own size back.
const GRACE_DECAY: u64 = 64;
/// Below this, a few packets would hold the wire for minutes after the rate came back.
pub(super) const MIN_RATE_BPS: f64 = 1000.0;
const FRACTION_BITS: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct Queue {
    /// In fixed point.
    nanos_per_byte: u64,
    buffer: Nanos,
    /// The latest time at which a packet was offered.
    clock: Nanos,
    busy_until: Nanos,
    grace: Nanos,
    newest: usize,
    /// How many of the usual 16 packets it is not bound to hold.
    waived: usize,
    /// When each of the last few packets leaves.
    departures: [Nanos; MIN_PACKETS],
}

impl Queue {
    pub fn resize(&mut self, rate_bps: f64, buffer: Nanos) {
        self.nanos_per_byte =
            (((8 * SECOND) << FRACTION_BITS) as f64 / rate_bps.max(MIN_RATE_BPS)).ceil() as u64;
        self.buffer = buffer;
    }

    /// Makes this one of `shards` queues that together hold 16 packets at least. If each held 16,
    /// a burst at a shard with a tiny rate would book its wire for seconds.
    pub fn shard(&mut self, shards: usize) {
        self.waived = MIN_PACKETS - MIN_PACKETS.div_ceil(shards);
    }

    /// Returns when the packet's last bit is on the wire, or `None` if the queue is full.
    #[inline]
    pub fn offer(&mut self, moment: Moment, bytes: u64) -> Option<Moment> {
        let held_up = (moment.held_up + self.clock.saturating_sub(moment.at)).min(MAX_GRACE);
        if moment.at > self.clock {
            let worn = if moment.at >= self.busy_until {
                self.grace
            } else {
                (moment.at - self.clock) / GRACE_DECAY
            };
            self.grace = self.grace.saturating_sub(worn);
            self.clock = moment.at;
        }
        self.grace = self.grace.max(held_up);
        let horizon = self.clock + self.grace;
        let oldest = self.departures[(self.newest + 1 + self.waived) % MIN_PACKETS];
        if self.busy_until > horizon + self.buffer && oldest > horizon {
            return None;
        }
        self.busy_until = self.busy_until.max(self.clock)
            + (bytes * self.nanos_per_byte).div_ceil(1 << FRACTION_BITS);
        self.newest = (self.newest + 1) % MIN_PACKETS;
        self.departures[self.newest] = self.busy_until;
        Some(Moment { at: self.busy_until, held_up })
    }
}
