//! A drop-tail queue in front of a wire of fixed rate or a token bucket, in virtual time.
//!
//! It stores no packets, only when the wire is next free. Packets should be offered in time order. One that a busy
//! host held up comes out of order, bunched with its neighbours. The queue then grows by as long as they were held,
//! so that the host's lateness shows as delay and never as loss.

use super::{Moment, Nanos, SECOND, nanos};
use crate::topology::DEFAULT_BUFFER;

const MIN_PACKETS: usize = 16;
const MAX_GRACE: Nanos = 2 * SECOND;
/// After a longer hold-up, the wait behind the packets that it bunched is the host's doing too.
const STALL: Nanos = SECOND / 50;
/// Grace wears off at this fraction of elapsed time, so that a queue which never empties gets its own size back.
const GRACE_DECAY: u64 = 64;
/// Below this, a few packets would hold the wire for minutes after the rate came back.
pub(super) const MIN_RATE_BPS: f64 = 1000.0;
const FRACTION_BITS: u32 = 16;
/// The wire behind a token bucket.
const FAST_WIRE_BPS: f64 = 2.5e9;
const FULL_PACKET: u64 = 1500;
const MIN_BUCKET_BYTES: u64 = 2 * FULL_PACKET;

#[derive(Debug, Default)]
pub(super) struct Queue {
    /// In fixed point.
    nanos_per_byte: u64,
    buffer: Nanos,
    /// The latest time at which a packet was offered.
    clock: Nanos,
    /// When all that was taken has been paid for at the rate. A bucket has tokens while this is in the past.
    busy_until: Nanos,
    /// The time at the rate of all that was ever taken.
    booked: Nanos,
    bucket: Option<Bucket>,
    /// Twice the integral over time of the wait, up to when the queue is next empty.
    waiting: f64,
    grace: Nanos,
    newest: usize,
    /// How many of the usual 16 packets it is not bound to hold.
    waived: usize,
    /// When each of the last few packets leaves.
    departures: [Nanos; MIN_PACKETS],
}

#[derive(Clone, Copy, Debug, Default)]
struct Bucket {
    depth: Nanos,
    /// The depth at the present rate, which may have to be more.
    least_depth: Nanos,
    wire_nanos_per_byte: u64,
}

fn nanos_per_byte(rate_bps: f64) -> u64 {
    (((8 * SECOND) << FRACTION_BITS) as f64 / rate_bps.max(MIN_RATE_BPS)).ceil() as u64
}

fn time_for(bytes: u64, nanos_per_byte: u64) -> Nanos {
    (bytes * nanos_per_byte).div_ceil(1 << FRACTION_BITS)
}

impl Queue {
    /// A line's queue. One shorter than the default is bound to hold fewer packets in proportion, and two at least.
    pub fn of_line(bucket: Option<Nanos>, buffer: Nanos) -> Self {
        let packets = (MIN_PACKETS as u64 * buffer / nanos(DEFAULT_BUFFER)) as usize;
        Self {
            bucket: bucket.map(|depth| Bucket { depth, ..Bucket::default() }),
            waived: MIN_PACKETS - packets.clamp(2, MIN_PACKETS),
            ..Self::default()
        }
    }

    pub fn resize(&mut self, rate_bps: f64, buffer: Nanos) {
        self.nanos_per_byte = nanos_per_byte(rate_bps);
        self.buffer = buffer;
        if let Some(bucket) = &mut self.bucket {
            bucket.least_depth = bucket.depth.max(time_for(MIN_BUCKET_BYTES, self.nanos_per_byte));
            bucket.wire_nanos_per_byte = nanos_per_byte(rate_bps.max(FAST_WIRE_BPS));
        }
    }

    /// The time of the latest packet.
    pub fn clock(&self) -> Nanos {
        self.clock
    }

    pub fn buffer(&self) -> Nanos {
        self.buffer
    }

    /// How long a packet would wait.
    pub fn wait(&self, now: Nanos) -> Nanos {
        self.busy_until.saturating_sub(now)
    }

    /// How long the wire has been busy in all.
    pub fn busy_time_until(&self, now: Nanos) -> Nanos {
        self.booked.saturating_sub(self.wait(now))
    }

    /// How long this many bytes take at the rate.
    pub fn time_for(&self, bytes: u64) -> Nanos {
        time_for(bytes, self.nanos_per_byte)
    }

    /// The integral, over all time up to `now`, of how long a small packet would have waited.
    pub fn waiting_until(&self, now: Nanos) -> f64 {
        (self.waiting - self.wait_squared(now.max(self.clock))) / 2.0
    }

    fn wait_squared(&self, now: Nanos) -> f64 {
        (self.wait(now) as i64 as f64).powi(2)
    }

    /// Makes this one of `shards` queues that together hold 16 packets at least. If each held 16,
    /// a burst at a shard with a tiny rate would book its wire for seconds.
    pub fn shard(&mut self, shards: usize) {
        self.waived = MIN_PACKETS - MIN_PACKETS.div_ceil(shards);
    }

    /// Returns when the packet's last bit is on the wire, or `None` if the queue is full.
    #[inline]
    pub fn offer(&mut self, moment: Moment, bytes: u64) -> Option<Moment> {
        let held_up = moment.held_up + self.clock.saturating_sub(moment.at);
        let depth = self.bucket.map_or(0, |bucket| bucket.least_depth);
        if moment.at > self.clock {
            let worn = if moment.at >= self.busy_until + depth {
                self.grace
            } else {
                (moment.at - self.clock) / GRACE_DECAY
            };
            self.grace = self.grace.saturating_sub(worn);
            self.clock = moment.at;
        }
        self.grace = self.grace.max(held_up.min(MAX_GRACE));
        let horizon = self.clock + self.grace;
        let oldest = self.departures[(self.newest + 1 + self.waived) % MIN_PACKETS];
        let from = self.busy_until.max(self.clock.saturating_sub(depth));
        let paid = from + self.time_for(bytes);
        let is_full = if self.bucket.is_some() && self.buffer == 0 {
            // It asks every packet for the tokens of a full one, or smaller packets would win them all.
            from + self.time_for(FULL_PACKET) > horizon
        } else {
            self.busy_until > horizon + self.buffer && oldest > horizon
        };
        if is_full {
            return None;
        }
        let before = self.wait_squared(self.clock);
        (self.busy_until, self.booked) = (paid, self.booked + (paid - from));
        self.waiting += self.wait_squared(self.clock) - before;
        let leaves = self.bucket.map_or(paid, |bucket| {
            paid.max(self.clock).max(self.departures[self.newest])
                + time_for(bytes, bucket.wire_nanos_per_byte)
        });
        self.newest = (self.newest + 1) % MIN_PACKETS;
        self.departures[self.newest] = leaves;
        let behind_bunch =
            if self.grace > STALL { self.grace.min(from.saturating_sub(self.clock)) } else { 0 };
        Some(Moment { at: leaves, held_up: held_up + behind_bunch })
    }
}
