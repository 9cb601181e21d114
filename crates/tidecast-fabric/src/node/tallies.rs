//! Tallies this host's edges' multicast as it reaches links with [summarised lines](crate::summary).

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::subscribers::Tree;
use crate::address::Flow;
use crate::model::{Moment, Nanos, SECOND};
use crate::summary::{FlowTallies, SLICE, TALLY_ALLOWANCE, Tally, TallyReport};

/// A host is sent reports for this long after its last tally.
const LINGER: Nanos = SECOND;

/// A flow has a witness this often, and whenever its listeners change. Witnesses are most of what
/// goes to a host of summarised lines.
const WITNESS_INTERVAL: Nanos = 5 * SLICE;

#[derive(Default)]
pub(super) struct Tallies {
    flows: FxHashMap<Flow, FlowCounter>,
    /// The hosts that expect reports, each with when it last had a tally.
    listeners: BTreeMap<usize, Nanos>,
    /// When the next reports are due, if any are.
    pub due: Option<Nanos>,
}

#[derive(Default)]
pub(super) struct FlowCounter {
    packets: u64,
    stamp: Nanos,
    /// By link: the count of packets when one last arrived, and where its latest tally is.
    links: Vec<(u64, usize)>,
    tallies: Vec<(u32, Tally)>,
    /// The first packet since tallies were last passed on.
    first: Option<FlowTallies>,
    next_witness: Nanos,
    /// Hosts in order, each with a link.
    subscribers: Vec<(usize, u32)>,
}

impl Tallies {
    /// Notes a packet that is about to go down the links.
    pub fn sent(
        &mut self,
        flow: Flow,
        tree: &Tree,
        stamp: Nanos,
        payload: &[u8],
    ) -> &mut FlowCounter {
        let counter = self.flows.entry(flow).or_default();
        (counter.packets, counter.stamp) = (counter.packets + 1, stamp);
        if counter.first.is_none() {
            let mut witness = Bytes::new();
            if stamp >= counter.next_witness || counter.subscribers != tree.tallied {
                witness = Bytes::copy_from_slice(payload);
                counter.next_witness = stamp + WITNESS_INTERVAL;
            }
            let (payload, tallies) = (payload.len() as u16, Vec::new());
            counter.first = Some(FlowTallies { flow, payload, witness, stamp, tallies });
            counter.subscribers.clone_from(&tree.tallied);
            counter.links.resize(tree.forms.len(), (0, usize::MAX));
            self.due.get_or_insert((stamp + 1).next_multiple_of(SLICE));
        }
        counter
    }

    /// The reports that are due, by host. Every packet that was sent before `read_until` has been noted.
    pub fn take_due(&mut self, now: Nanos, read_until: Nanos) -> BTreeMap<usize, TallyReport> {
        let mut by_host = BTreeMap::<_, TallyReport>::new();
        if self.due.take_if(|due| *due <= now).is_none() {
            return by_host;
        }
        for counter in self.flows.values_mut() {
            let Some(first) = counter.first.take() else { continue };
            for wants in counter.subscribers.chunk_by(|a, b| a.0 == b.0) {
                let (host, mut tallies) = (wants[0].0, counter.tallies.clone());
                tallies.retain(|&(link, _)| wants.binary_search(&(host, link)).is_ok());
                // A flow is told of even if the links lost it all, since its edge did send it.
                let news = FlowTallies { tallies, ..first.clone() };
                by_host.entry(host).or_default().flows.push(news);
                self.listeners.insert(host, read_until);
            }
            counter.tallies.clear();
        }
        self.listeners.retain(|&host, &mut last| {
            let goes_on = read_until < last + LINGER;
            by_host.entry(host).or_default().open_slice =
                goes_on.then_some((read_until + TALLY_ALLOWANCE) / SLICE);
            goes_on
        });
        self.due = (!self.listeners.is_empty()).then(|| (now + 1).next_multiple_of(SLICE));
        by_host
    }
}

impl FlowCounter {
    /// The packet reaches the lines under `link` at this moment. It counts as of when it would have, had
    /// the host been on time.
    #[inline]
    pub fn arrived(&mut self, link: u32, Moment { at, held_up }: Moment) {
        let at = at.saturating_sub(held_up);
        let (last, place) = &mut self.links[link as usize];
        let lost = (self.packets - std::mem::replace(last, self.packets) - 1) as u32;
        let (slice, delay) = ((at + TALLY_ALLOWANCE) / SLICE, at.saturating_sub(self.stamp));
        match self.tallies.get_mut(*place) {
            Some((its_link, tally)) if (*its_link, tally.slice) == (link, slice) => {
                (tally.arrived, tally.lost) = (tally.arrived + 1, tally.lost.saturating_add(lost));
                tally.delay = tally.delay.min(delay);
            }
            _ => {
                *place = self.tallies.len();
                self.tallies.push((link, Tally { slice, arrived: 1, lost, delay }));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;
    use crate::Topology;
    use crate::model::link_tree::LinkTree;
    use crate::model::{Calendar, MILLISECOND};

    /// The report on half a second of a channel. Unicast that was sent at this time crosses the link first.
    fn report(unicast: Nanos) -> TallyReport {
        let mut topology = Topology::simple(1, 50_000_000);
        topology.links[0].rate_bps = 100_000_000;
        let mut links = LinkTree::new(&topology, 0, 1, Calendar::default());
        let (route, forms) = (links.route([0].into_iter()), vec![[false, true]]);
        let tree = Tree { route, hosts: Vec::new(), tallied: vec![(1, 0)], forms };
        let flow = Flow { group: Ipv4Addr::new(232, 0, 0, 1), source: Ipv4Addr::LOCALHOST };
        let mut tallies = Tallies::default();
        links.down(&tree.route, (0, Moment::on_time(unicast)), 100, false, |_, _| {});
        for stamp in (1000..1500).map(|millis| millis * MILLISECOND) {
            let counter = tallies.sent(flow, &tree, stamp, &[0; 1222]);
            let reached = |link, moment| counter.arrived(link, moment);
            links.down(&tree.route, (0, Moment::on_time(stamp)), 1222, true, reached);
        }
        let mut take = |now, read_until| tallies.take_due(now, read_until).remove(&1);
        let report = take(4 * SECOND, 1500 * MILLISECOND).unwrap();
        assert_eq!(take(5 * SECOND, 5 * SECOND).unwrap().open_slice, None);
        assert!(take(6 * SECOND, 6 * SECOND).is_none());
        report
    }

    #[test]
    fn a_host_that_is_late_tallies_what_it_would_have_on_time_and_says_how_far_it_has_come() {
        let [on_time, late] = [0, 4 * SECOND].map(report);
        let counts = |report: &TallyReport| {
            let tallies = report.flows[0].tallies.iter();
            Vec::from_iter(tallies.map(|(_, it)| (it.slice, it.arrived, it.lost, it.delay)))
        };
        assert_eq!(counts(&late), counts(&on_time));
        assert_eq!(late.open_slice, Some((1500 * MILLISECOND + TALLY_ALLOWANCE) / SLICE));
    }
}
