//! A home's Wi-Fi, in which multicast and every device's unicast take turns.

use rand::Rng;
use rand::rngs::SmallRng;

use super::fair_queue::{FairQueue, Waiting};
use super::loss::Chance;
use super::way_home::Header;
use super::{MILLISECOND, Nanos, nanos};
use crate::Wifi;

/// The queue of multicast, among those of the devices.
const MULTICAST: u64 = u64::MAX;
/// What Linux's mac80211 holds for one beacon (`AP_MAX_BC_BUFFER`).
const HELD_PACKETS: u32 = 128;
const FADE: std::ops::Range<Nanos> = 200 * MILLISECOND..1800 * MILLISECOND;

/// Draws the air's rate of unicast from `at` on, and until when that holds.
pub(crate) fn fade(wifi: &Wifi, at: Nanos, random: &mut SmallRng) -> (f64, Nanos) {
    let kept = 1.0 - wifi.fading * random.random::<f64>();
    (wifi.rate_bps as f64 * kept, at + random.random_range(FADE))
}

#[derive(Debug)]
pub(super) struct Air<P> {
    wifi: Wifi,
    queue: FairQueue<(Header, P)>,
    random: SmallRng,
    /// The rate of unicast, and until when it holds.
    rate: (f64, Nanos),
    beacon_phase: Nanos,
    /// What follows the last beacon that has multicast, and the one before.
    bursts: [Burst; 2],
}

#[derive(Clone, Copy, Debug, Default)]
struct Burst {
    beacon: Nanos,
    ends: Nanos,
    packets: u32,
}

impl<P> Air<P> {
    pub fn new(wifi: Wifi, mut random: SmallRng) -> Self {
        let mut queue = FairQueue::new(wifi.fair, false);
        queue.resize(wifi.rate_bps as f64, nanos(wifi.buffer));
        let beacon_phase = random.random_range(0..=wifi.dtim.map_or(0, nanos));
        Self { wifi, queue, random, rate: (0.0, 0), beacon_phase, bursts: Default::default() }
    }

    pub fn push(&mut self, came: Nanos, packet: (Header, P), dropped: impl FnMut((Header, P))) {
        let Header { bytes, multicast, device, .. } = packet.0;
        let (key, rate_bps) = match self.wifi.basic_rate_bps.filter(|_| multicast) {
            Some(rate_bps) => (MULTICAST, rate_bps as f64),
            None => (device, self.unicast_rate(came)),
        };
        let cost = (bytes as f64 * 8e9 / rate_bps).ceil() as Nanos;
        self.queue.push(key, Waiting { packet, came, bytes, cost }, dropped);
    }

    pub fn next_due(&self) -> Option<Nanos> {
        self.queue.next_due()
    }

    /// The packet whose turn it is, and when it has crossed the air, if it does.
    pub fn serve(&mut self) -> Option<((Header, P), Option<Nanos>)> {
        let (begins, (packet, left)) = (self.queue.next_due()?, self.queue.serve()?);
        let left = left.and_then(|left| self.cross(left, left - begins, packet.0.multicast));
        Some((packet, left))
    }

    fn cross(&mut self, left: Nanos, cost: Nanos, multicast: bool) -> Option<Nanos> {
        if !multicast || self.wifi.basic_rate_bps.is_none() {
            let in_the_way = self.bursts.iter().find(|it| (it.beacon..it.ends).contains(&left));
            return Some(in_the_way.map_or(left, |burst| burst.ends));
        }
        let left = self.wifi.dtim.map_or(Some(left), |dtim| self.hold(left, cost, nanos(dtim)))?;
        (!Chance::new(self.wifi.multicast_loss).happens(&mut self.random)).then_some(left)
    }

    fn unicast_rate(&mut self, at: Nanos) -> f64 {
        if at >= self.rate.1 {
            self.rate = fade(&self.wifi, at, &mut self.random);
        }
        self.rate.0
    }

    /// The queue has charged the packet its air time already, so this only moves it to after a beacon.
    fn hold(&mut self, at: Nanos, cost: Nanos, dtim: Nanos) -> Option<Nanos> {
        let beacon = (at + self.beacon_phase).next_multiple_of(dtim) - self.beacon_phase;
        let [last, _] = self.bursts;
        if beacon > last.beacon {
            self.bursts = [Burst { beacon, ends: beacon.max(last.ends), packets: 0 }, last];
        }
        let burst = Some(&mut self.bursts[0]).filter(|burst| burst.packets < HELD_PACKETS)?;
        (burst.ends, burst.packets) = (burst.ends + cost, burst.packets + 1);
        Some(burst.ends)
    }
}
