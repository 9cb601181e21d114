//! One edge's part of the unicast that a link has room for, and the queue for it.

use std::time::Duration;

use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::time::Time;

/// Unicast that may go at once after a lull.
const BURST: Duration = Duration::from_millis(10);
/// Turns are timed when they are booked. A queue that is this long is begun again once the link has
/// so many times the room that some of them were booked with, or it would idle while they wait.
const RESTART: (Duration, f64) = (Duration::from_secs(2), 3.0);
/// However small an edge's demand beside the others', it gets this much of an even share.
const LEAST_SHARE: f64 = 0.25;
/// Demand of this many times its mean over so many reviews is a surge, and gets only this share of
/// its room. The connections that it starts have overhead that is yet to be measured.
const SURGE: (f64, f64) = (1.25, 0.85);
/// Fewer consoles than this make no surge, as a few packets from each fit in any queue.
const SURGE_CONSOLES: u32 = 16;
const USUAL_TELLINGS: f64 = 8.0;
/// Probes may take this share of a link even while it has less room, since a console that can't
/// measure its line wastes more. They may run this far ahead of that rate, or behind it.
const PROBES: (f64, Duration) = (0.1, Duration::from_secs(1));
/// A console's first probe tells it most, so those have an allowance of their own.
const FIRST_PROBES: (f64, Duration) = (0.25, Duration::from_secs(2));
/// Handshakes may take this share of a link, and run this far ahead of that rate or behind it.
const HANDSHAKES: (f64, Duration) = (0.25, Duration::from_secs(2));
/// What an edge sends for a handshake, its test of the packet size, an offer and the first keys.
pub(super) const HANDSHAKE_BITS: u64 = 8 * 4000;
/// Each console's overhead is counted twice a second, so the rate is a mean over about this long.
const OVERHEAD_MEMORY: Duration = Duration::from_millis(700);

#[derive(Default)]
pub(super) struct UnicastShare {
    /// What the link has room for, from all edges.
    room_bps: f64,
    others_demand_bps: f64,
    /// This edge's demand as it last told the others, and the time before.
    told_bps: Option<[u64; 2]>,
    /// The mean of what it has told them lately.
    usual_bps: Option<f64>,
    /// Edges with consoles below the link, this one included.
    edges: f64,
    /// This edge's consoles with fetches waiting.
    pub waiting: u32,
    queue: Pacer,
    /// The least room that a turn in the queue was booked with.
    least_room_bps: f64,
    /// How often the queue has been begun again, which voids its turns.
    pub restarts: u32,
    /// Later probes, and first ones.
    probes: [Pacer; 2],
    handshakes: Pacer,
    /// Bits that have been booked and not yet counted as sent, and the rate of the last booking.
    booked: (u64, u64),
    /// Bits that were sent without a booking since the rates were last taken, and their mean rate.
    overhead: (u64, f64),
}

impl UnicastShare {
    pub fn divide(&mut self, room_bps: u64, others_demand_bps: u64, other_edges: usize) {
        self.room_bps = room_bps as f64;
        self.others_demand_bps = others_demand_bps as f64;
        self.edges = (other_edges + 1) as f64;
    }

    /// Notes the demand that the other edges are being told of.
    pub fn tell(&mut self, own_demand_bps: u64) {
        self.told_bps = Some([own_demand_bps, self.told_bps.map_or(0, |[last, _]| last)]);
        let usual_bps = self.usual_bps.get_or_insert(0.0);
        *usual_bps += (own_demand_bps as f64 - *usual_bps) / USUAL_TELLINGS;
    }

    /// This edge's rate. Room is divided by demand, and any that is over is divided evenly.
    /// A rise counts only once the others have had time to hear of it, as theirs may have risen too.
    pub fn rate_bps(&self, own_demand_bps: u64) -> u64 {
        let is_surge = self.waiting >= SURGE_CONSOLES
            && self.usual_bps.is_some_and(|usual| own_demand_bps as f64 > usual * SURGE.0);
        let own_demand_bps = self.told_bps.into_iter().flatten().fold(own_demand_bps, u64::min);
        let own = own_demand_bps as f64;
        let over = (self.room_bps - own - self.others_demand_bps).max(0.0);
        let by_demand = own * self.met(own_demand_bps) + over / self.edges;
        let by_demand = by_demand * if is_surge { SURGE.1 } else { 1.0 };
        by_demand.max(self.room_bps * LEAST_SHARE / self.edges) as u64
    }

    /// The share of all demand that there is room for.
    pub fn met(&self, own_demand_bps: u64) -> f64 {
        (self.room_bps / (own_demand_bps as f64 + self.others_demand_bps).max(1.0)).min(1.0)
    }

    /// Books the next place in the queue for so many bits, and returns when they may go.
    pub fn book(&mut self, now: Time, bits: u64, own_demand_bps: u64) -> Time {
        let turn = self.queue.free_at();
        self.booked = (self.booked.0 + bits, self.rate_bps(own_demand_bps));
        self.queue.spend(now, time_to_send(bits, self.booked.1), BURST);
        self.least_room_bps =
            self.room_bps.min(if turn > now { self.least_room_bps } else { f64::MAX });
        turn
    }

    /// Begins the queue again if the link has far more room than it was booked with.
    pub fn review(&mut self, now: Time) {
        if self.queue.free_at() > now + RESTART.0 && self.room_bps > self.least_room_bps * RESTART.1
        {
            (self.queue, self.probes, self.handshakes, self.booked) = Default::default();
            self.restarts = self.restarts.wrapping_add(1);
        }
    }

    pub fn has_room_for_probe(&self, now: Time, first: bool) -> bool {
        let (_, ahead) = if first { FIRST_PROBES } else { PROBES };
        self.probes[usize::from(first)].free_at() <= now + ahead
    }

    /// Charges for a probe, which goes ahead of the queue.
    pub fn charge_probe(&mut self, now: Time, bits: u64, first: bool, capacity_bps: u64) {
        let (share, behind) = if first { FIRST_PROBES } else { PROBES };
        let rate_bps = (self.room_bps / 2.0).max(capacity_bps as f64 * share) / self.edges;
        self.probes[usize::from(first)].spend(now, time_to_send(bits, rate_bps as u64), behind);
        if self.room_bps / 2.0 < capacity_bps as f64 * share {
            return self.count_overhead(bits);
        }
        // It is taken from the fetches' room at once, where overhead would be a second late.
        self.booked.0 += bits;
        self.booked.1 = self.booked.1.max((self.room_bps / self.edges) as u64);
        self.queue.spend(now, time_to_send(bits, self.booked.1), BURST);
    }

    pub fn has_room_for_handshake(&self, now: Time) -> bool {
        self.handshakes.free_at() <= now + HANDSHAKES.1
    }

    pub fn charge_handshake(&mut self, now: Time, capacity_bps: u64) {
        let rate_bps = capacity_bps as f64 * HANDSHAKES.0 / self.edges.max(1.0);
        self.handshakes.spend(now, time_to_send(HANDSHAKE_BITS, rate_bps as u64), HANDSHAKES.1);
        self.count_overhead(HANDSHAKE_BITS);
    }

    /// Counts bits that went without a booking.
    pub fn count_overhead(&mut self, bits: u64) {
        self.overhead.0 += bits;
    }

    /// The rate of all unicast since the last call, which was `elapsed` ago, and of its overhead.
    pub fn take_rates_bps(&mut self, elapsed: Duration) -> (u64, u64) {
        let rate = |bits: &mut u64| std::mem::take(bits) as f64 / elapsed.as_secs_f64().max(1e-3);
        let (bits, mean_bps) = &mut self.overhead;
        *mean_bps += (rate(bits) - *mean_bps) * elapsed.div_duration_f64(OVERHEAD_MEMORY).min(1.0);
        // Turns that are still to come have not loaded the link.
        let mut sent =
            self.booked.0.min((self.booked.1 as f64 * (elapsed + BURST).as_secs_f64()) as u64);
        self.booked.0 -= sent;
        ((rate(&mut sent) + *mean_bps) as u64, *mean_bps as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_that_was_booked_on_a_full_link_is_begun_again_when_there_is_room() {
        let (mut share, now) = (UnicastShare::default(), Time(Duration::from_secs(1)));
        let mut wait_with = |room_bps| {
            share.divide(room_bps, 0, 0);
            share.review(now);
            ((share.book(now, 60_000, 1) - now).as_secs(), share.restarts)
        };
        let waits = [1000, 1000, 2000, 100_000].map(&mut wait_with);
        assert_eq!(waits, [(0, 0), (59, 0), (119, 0), (0, 1)]);
    }

    #[test]
    fn demand_that_rises_at_every_edge_at_once_does_not_overfill_the_link() {
        let mut share = UnicastShare::default();
        share.divide(1000, 300, 3);
        (0..2).for_each(|_| share.tell(100));
        assert_eq!(share.rate_bps(5000), 250);
        share.waiting = 100;
        assert_eq!(share.rate_bps(5000), 212);
    }

    #[test]
    fn two_edges_together_take_the_whole_room_and_no_more() {
        let rate = |own, other| {
            let mut share = UnicastShare::default();
            share.divide(1000, other, 1);
            share.rate_bps(own)
        };
        assert_eq!([rate(3000, 1000), rate(1000, 3000)], [750, 250]);
        assert_eq!([rate(300, 100), rate(100, 300)], [600, 400]);
    }
}
