//! One console's part in its title's crowd and its link's.

use std::sync::{Arc, Mutex};

use tidecast_wire::ids::Name;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::Measurements;

use super::crowd::{ByRoute, Bytes, Crowd, Routes};
use super::histogram::{Histogram, LINK_DIGITS, TITLE_DIGITS};
use super::table::Census;
use crate::base::lock::lock;
use crate::base::tuning::SMALL_FETCH_BLOCKS;

/// A console's rate is an average over about this long, or the latter half of a younger download.
const MEMORY_MS: u64 = 20_000;
/// Reports that are closer than this say too little of a rate.
const LEAST_SPAN_MS: u64 = 1500;

/// Counts a console for as long as it lives.
pub(crate) struct Counted {
    /// Its title's crowd, and its link's.
    crowds: [Arc<Mutex<Crowd>>; 2],
    /// The bytes that it has added to them, and the routes of its first report.
    added: ByRoute,
    first_routes: Option<Routes>,
    part: Part,
    /// The report that its rate was last worked out from: its time, channel packets and unicast bytes.
    measured: [u64; 3],
}

#[derive(Clone, Copy)]
enum Part {
    Waiting,
    Unmeasured,
    Measured { missing_bytes: u64, bps: ByRoute, is_silent: bool },
}

impl Counted {
    pub fn waiting(census: &Census, title: &Name, link: &Name) -> Self {
        let mut counted = Self::downloading(census, title, link);
        counted.count_as(Part::Waiting);
        counted
    }

    pub fn downloading(census: &Census, title: &Name, link: &Name) -> Self {
        let title = lock(&census.titles).named(title);
        let link = lock(&census.links).named(link);
        let (added, first_routes) = Default::default();
        Self {
            crowds: [title, link],
            added,
            first_routes,
            part: Part::Unmeasured,
            measured: [0; 3],
        }
    }

    pub fn move_to(&mut self, census: &Census, link: &Name) {
        let part = self.part;
        self.count_as(Part::Unmeasured);
        self.crowds[1] = lock(&census.links).named(link);
        self.count_as(part);
    }

    /// Counts a report's new bytes.
    pub fn add(&mut self, bytes: Bytes, routes: Routes) {
        self.first_routes.get_or_insert(routes);
        self.added.combine(routes.of(bytes), u64::saturating_add);
        for crowd in &self.crowds {
            lock(crowd).delivered_bytes.combine(routes.of(bytes), u64::saturating_add);
        }
    }

    /// How many bytes it has been counted for.
    pub fn added_bytes(&self) -> u64 {
        self.added.total()
    }

    /// Splits the totals of its whole download by route. What came before it did is taken to have come as its first
    /// bytes here.
    pub fn by_route(&self, (channels, unicast): Bytes) -> ByRoute {
        let repeater = self.added.repeater.min(channels);
        let relay = self.added.relay.min(unicast);
        let channel = self.added.channel.min(channels - repeater);
        let edge = self.added.edge.min(unicast - relay);
        let earlier = (channels - repeater - channel, unicast - relay - edge);
        let mut all = self.first_routes.map(|routes| routes.of(earlier)).unwrap_or_default();
        all.combine(ByRoute { channel, repeater, relay, edge }, u64::saturating_add);
        all
    }

    /// Takes in what a report says of the present.
    pub fn report(
        &mut self,
        report: &Measurements,
        layout: &Layout,
        routes: Routes,
        open_bps: u64,
    ) {
        // The totals cover earlier connections too, so one that has just moved here has a rate at once.
        let totals = [report.elapsed_ms, report.channel_packets, report.unicast_bytes];
        let [span_ms, packets, unicast_bytes] =
            std::array::from_fn(|at| totals[at].saturating_sub(self.measured[at]));
        if span_ms >= LEAST_SPAN_MS {
            let rate = |bytes: u64| (bytes.saturating_mul(8000) / span_ms).min(Histogram::MAX);
            let channel_bytes = packets.saturating_mul(layout.symbol_size() as u64);
            let mut bps = routes.of((rate(channel_bytes), rate(unicast_bytes)));
            if let Part::Measured { bps: earlier, .. } = self.part {
                let memory_ms = MEMORY_MS.min(report.elapsed_ms / 2);
                let new_ms = span_ms.min(memory_ms);
                bps.combine(earlier, |new, old| {
                    (new * new_ms + old * (memory_ms - new_ms)) / memory_ms
                });
            }
            let missing_bytes = u64::from(report.missing_blocks) * layout.block_size() as u64;
            // The last few blocks come by unicast in any case.
            let needs_channels =
                open_bps > 0 && report.missing_blocks as usize > SMALL_FETCH_BLOCKS;
            let is_silent =
                needs_channels && (report.silent || report.channel_bps == 0 || packets == 0);
            let missing_bytes = missing_bytes.min(layout.length());
            self.count_as(Part::Measured { missing_bytes, bps, is_silent });
            self.measured = totals;
        }
    }

    /// Counts it as getting nothing, until it reports again.
    pub fn stall(&mut self) {
        if let Part::Measured { missing_bytes, bps, is_silent } = self.part
            && bps.total() > 0
        {
            self.count_as(Part::Measured { missing_bytes, bps: ByRoute::default(), is_silent });
        }
    }

    /// Replaces its part in each crowd.
    fn count_as(&mut self, part: Part) {
        let before = std::mem::replace(&mut self.part, part);
        for (crowd, digits) in self.crowds.iter().zip([TITLE_DIGITS, LINK_DIGITS]) {
            let crowd = &mut *lock(crowd);
            before.apply(crowd, u64::wrapping_sub, |it, value| it.remove(value, digits));
            part.apply(crowd, u64::wrapping_add, |it, value| it.insert(value, digits));
        }
    }
}

impl Part {
    fn apply(
        self,
        crowd: &mut Crowd,
        sum: fn(u64, u64) -> u64,
        tally: impl Fn(&mut Histogram, u64),
    ) {
        match self {
            Self::Waiting => crowd.waiting = sum(crowd.waiting, 1),
            Self::Unmeasured => {}
            Self::Measured { missing_bytes, bps, is_silent } => {
                crowd.silent = sum(crowd.silent, is_silent.into());
                crowd.missing_bytes = sum(crowd.missing_bytes, missing_bytes);
                crowd.delivered_bps.combine(bps, sum);
                tally(&mut crowd.rates_bps, bps.total());
                let seconds = match bps.total() {
                    0 if missing_bytes > 0 => Histogram::MAX,
                    bps => (8 * missing_bytes).div_ceil(bps.max(1)),
                };
                tally(&mut crowd.seconds_left, seconds);
            }
        }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.count_as(Part::Unmeasured);
    }
}
