//! The latest tallies of each flow under each link, which all the lines there read.

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::mail::ToSwitch;
use super::tally::{FlowTallies, SLICE, Tally, TallyReport};
use crate::Health;
use crate::address::Flow;
use crate::model::{Nanos, ip_bytes};

/// About 5 s. A line that is not looked at for longer misses the rest, and its run is void by then.
pub(super) const SLICES_KEPT: usize = 256;
/// A flow with this many packets in a slice has stopped once it has none for this many slices.
const DENSE: u32 = 4;
const STOPPED: u64 = 8;
/// Any flow is silent once it has had none for so many. A standby takes over sooner.
const SILENT: u64 = 60;

#[derive(Default)]
pub(super) struct Feeds {
    pub all: Vec<Feed>,
    index: FxHashMap<(Flow, u32), usize>,
    /// The hosts that send channels, each with the first slice that it has not completed.
    open_slices: Vec<(usize, u64)>,
}

pub(super) struct Feed {
    pub flow: Flow,
    link: u32,
    lines: u32,
    ring: Vec<Tally>,
    pub last_slice: u64,
    is_dense: bool,
    /// Whether it has had a packet since it was last found silent.
    has_flowed: bool,
    /// What one of its packets takes on a link.
    pub packet_bytes: f64,
    pub witness: Bytes,
    /// When the edge handed that over.
    pub witnessed: Nanos,
}

impl Feed {
    #[inline]
    pub fn tally(&self, slice: u64) -> Option<&Tally> {
        self.ring.get(slice as usize % SLICES_KEPT).filter(|tally| tally.slice == slice)
    }

    pub fn is_silent(&self, known_until: Nanos) -> bool {
        self.last_slice.saturating_add(SILENT) < known_until / SLICE
    }
}

impl Feeds {
    /// Counts one more line that needs a flow, and returns the index of its feed.
    pub fn subscribe(&mut self, flow: Flow, link: u32, mail: &mut Vec<ToSwitch>) -> usize {
        let index = self.index_of(flow, link);
        self.all[index].lines += 1;
        if self.all[index].lines == 1 {
            mail.push(ToSwitch::Interest(flow, link, true));
        }
        index
    }

    pub fn unsubscribe(&mut self, index: usize, mail: &mut Vec<ToSwitch>) {
        let feed = &mut self.all[index];
        feed.lines -= 1;
        if feed.lines == 0 {
            mail.push(ToSwitch::Interest(feed.flow, feed.link, false));
        }
    }

    pub fn take_report(
        &mut self,
        host: usize,
        report: &TallyReport,
        now: Nanos,
        health: &mut Health,
    ) {
        report.flows.iter().for_each(|news| self.add(news, now, health));
        let place = self.open_slices.iter().position(|(known, _)| *known == host);
        let before = place.map_or(0, |place| self.open_slices.swap_remove(place).1);
        self.open_slices.extend(report.open_slice.map(|slice| (host, slice.max(before))));
    }

    /// How far lines may have come by `now`. They wait for a late host for as long as slices are kept.
    pub fn known_until(&self, now: Nanos) -> Nanos {
        let oldest = (now / SLICE).saturating_sub(SLICES_KEPT as u64);
        let open = self.open_slices.iter().filter(|(_, slice)| *slice > oldest);
        open.map(|(_, slice)| slice.saturating_mul(SLICE)).fold(now, Nanos::min)
    }

    fn index_of(&mut self, flow: Flow, link: u32) -> usize {
        *self.index.entry((flow, link)).or_insert_with(|| {
            self.all.push(Feed {
                flow,
                link,
                lines: 0,
                ring: Vec::new(),
                last_slice: 0,
                is_dense: false,
                has_flowed: false,
                packet_bytes: 0.0,
                witness: Bytes::new(),
                witnessed: 0,
            });
            self.all.len() - 1
        })
    }

    fn add(&mut self, news: &FlowTallies, now: Nanos, health: &mut Health) {
        for (link, tally) in &news.tallies {
            // A line that needs it later then finds a witness.
            let index = self.index_of(news.flow, *link);
            let feed = &mut self.all[index];
            feed.ring.resize(SLICES_KEPT, Tally::default());
            let kept = &mut feed.ring[tally.slice as usize % SLICES_KEPT];
            if kept.slice != tally.slice {
                *kept = Tally { arrived: 0, lost: 0, ..*tally };
            }
            kept.arrived = kept.arrived.saturating_add(tally.arrived);
            kept.lost = kept.lost.saturating_add(tally.lost);
            kept.delay = kept.delay.min(tally.delay);
            feed.is_dense |= kept.arrived >= DENSE;
            feed.has_flowed = true;
            feed.last_slice = feed.last_slice.max(tally.slice);
            feed.packet_bytes = ip_bytes(news.payload.into()) as f64;
            if !news.witness.is_empty() {
                (feed.witness, feed.witnessed) = (news.witness.clone(), news.stamp);
            }
            health.packets += 1;
            health.note_lag(now.saturating_sub(tally.slice.saturating_mul(SLICE)), 1);
        }
    }

    /// Whether a flow that lines need under `link` has just fallen silent.
    pub fn take_silenced(&mut self, link: u32, now: Nanos) -> bool {
        let (mut is_any, now) = (false, self.known_until(now));
        for feed in self.all.iter_mut().filter(|feed| feed.link == link && feed.is_silent(now)) {
            is_any |= std::mem::take(&mut feed.has_flowed) && feed.lines > 0;
        }
        is_any
    }

    /// The links under which a fast flow has just stopped, though lines need it.
    pub fn take_stopped(&mut self, now: Nanos) -> Vec<u32> {
        let (mut links, now) = (Vec::new(), self.known_until(now));
        for feed in &mut self.all {
            if feed.is_dense && feed.last_slice.saturating_add(STOPPED) < now / SLICE {
                feed.is_dense = false;
                links.extend((feed.lines > 0).then_some(feed.link));
            }
        }
        links.sort_unstable();
        links
    }
}
