//! Divides the shared links among titles and unicast, at each heartbeat.

use std::collections::BTreeMap;
use std::time::Duration;

use super::title_state::TitleState;
use crate::capacity::Capacity;
use crate::heartbeat::{Item, Poll};
use crate::link_allocator::LinkAllocator;
use crate::shared::SharedState;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::{FleetTime, Time};

pub(super) struct LinkReview {
    link_allocator: LinkAllocator,
    capacity: Capacity,
    /// Whether shed channels are silent, though they still have members.
    pub muted: bool,
    /// Other edges' own estimates of the narrowest link.
    estimates: BTreeMap<EdgeId, u64>,
    /// The fleet's unicast since the last heartbeat, and this edge's count of bytes then.
    unicast: (u64, u64),
}

impl LinkReview {
    pub fn new(shared: &SharedState) -> Self {
        Self {
            link_allocator: LinkAllocator::new(shared.provider),
            capacity: Capacity::default(),
            muted: false,
            estimates: BTreeMap::new(),
            unicast: (0, 0),
        }
    }

    pub fn hear(
        &mut self,
        now: Time,
        from: EdgeId,
        poll: Poll,
        unicast_bits: u64,
        capacity_bps: u64,
    ) {
        self.capacity.hear(now, poll);
        self.unicast.0 = self.unicast.0.saturating_add(unicast_bits);
        self.estimates.insert(from, capacity_bps);
    }

    /// Brings the narrowest link's rate up to date, and returns this edge's word on it. `others`
    /// has the demand for unicast of each other edge that is heard.
    pub fn estimate(
        &mut self,
        (now, beat): (Time, Duration),
        (me, shared): (EdgeId, &SharedState),
        busy: &[&mut TitleState],
        others: &BTreeMap<EdgeId, u64>,
    ) -> Item {
        let poll = std::mem::take(&mut shared.demand().poll);
        let sent = shared.stats.unicast_bytes.get();
        let (others_bits, sent_before) = std::mem::replace(&mut self.unicast, (0, sent));
        let unicast_bits = 8 * (sent - sent_before);
        let unicast_bps = (others_bits as f64 + unicast_bits as f64) / beat.as_secs_f64();
        let load_bps = multicast_bps(busy, self.muted).saturating_add(unicast_bps as u64);
        let configured_bps = shared.provider.narrowest_link_bps;
        self.capacity.hear(now, poll);
        let capacity_bps = self.capacity.review(now, load_bps, configured_bps);
        // All go by the first edge's estimate, as a tier that is open at one edge loads the link.
        self.estimates.retain(|edge, _| others.contains_key(edge));
        let first = self.estimates.range(..me).next();
        self.link_allocator.link_bps =
            first.map_or(capacity_bps, |(_, bps)| configured_bps.min(*bps));
        shared.stats.link_estimate_bps.set(self.link_allocator.link_bps);
        Item::Links { poll, unicast_bits, capacity_bps }
    }

    /// Opens and sheds the busy titles' channels, and returns this edge's budget for unicast.
    pub fn allocate(
        &mut self,
        at: (Time, FleetTime),
        shared: &SharedState,
        busy: &mut [&mut TitleState],
        (own_demand_bps, others): (u64, &BTreeMap<EdgeId, u64>),
    ) -> u64 {
        let active_bps = multicast_bps(busy, self.muted);
        let titles: Vec<_> =
            busy.iter().map(|p| (&p.channel_map.title.stripes[..], p.receivers())).collect();
        let mut tiers = self.link_allocator.open_tiers(&titles, active_bps);
        let shed = self.link_allocator.shed(&titles, &mut tiers);
        let others: Vec<_> = others.values().copied().collect();
        let unicast_bps = self.link_allocator.unicast_bps(active_bps, own_demand_bps, &others);
        // Each console has its turn, so a few that ask for much can't take the room from the rest.
        let receivers: u64 = titles.iter().map(|(_, receivers)| u64::from(*receivers)).sum();
        let turn_bps = self.link_allocator.unicast_bps(active_bps, 1, &[]) / receivers.max(1);
        let has_room = own_demand_bps < unicast_bps || turn_bps >= shared.provider.slowest_line_bps;
        let spare_unicast = self.link_allocator.spare_unicast(&titles, has_room);
        for ((title_state, open_tier), shed) in busy.iter_mut().zip(tiers).zip(shed) {
            title_state.take_stock(at, open_tier, spare_unicast, shed);
        }
        self.muted = self.link_allocator.is_swamped(multicast_bps(busy, false));
        unicast_bps
    }
}

fn multicast_bps(busy: &[&mut TitleState], muted: bool) -> u64 {
    busy.iter().map(|title_state| title_state.active_bps(muted)).sum()
}
