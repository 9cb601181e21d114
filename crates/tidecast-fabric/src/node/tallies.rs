//! Tallies this host's edges' multicast as it reaches links with [summarised lines](crate::summary).

use std::collections::BTreeMap;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::subscribers::Tree;
use crate::address::Flow;
use crate::model::Nanos;
use crate::summary::{FlowTallies, SLICE, TALLY_ALLOWANCE, Tally};

const TALLIES_PER_FRAME: usize = 1500;

#[derive(Default)]
pub(super) struct Tallies {
    flows: FxHashMap<Flow, FlowCounter>,
    /// When to pass on what has been tallied, if anything has.
    pub due: Option<Nanos>,
}

#[derive(Default)]
pub(super) struct FlowCounter {
    packets: u64,
    stamp: Nanos,
    /// By link: the count of packets when one last arrived, and where its latest tally is.
    links: Vec<(u64, usize)>,
    tallies: Vec<(u32, Tally)>,
    /// The first packet since tallies were last passed on, with its stamp.
    witness: Option<(Bytes, Nanos)>,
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
        if counter.witness.is_none() {
            counter.witness = Some((Bytes::copy_from_slice(payload), stamp));
            counter.subscribers.clone_from(&tree.tallied);
            counter.links.resize(tree.forms.len(), (0, usize::MAX));
            self.due.get_or_insert((stamp + 1).next_multiple_of(SLICE));
        }
        counter
    }

    /// What is due to be passed on, by host.
    pub fn take_due(&mut self, now: Nanos) -> BTreeMap<usize, Vec<FlowTallies>> {
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        if self.due.take_if(|due| *due <= now).is_none() {
            return by_host;
        }
        for (&flow, counter) in &mut self.flows {
            let Some((witness, stamp)) = counter.witness.take() else { continue };
            for wants in counter.subscribers.chunk_by(|a, b| a.0 == b.0) {
                let (host, mut tallies) = (wants[0].0, counter.tallies.clone());
                tallies.retain(|&(link, _)| wants.binary_search(&(host, link)).is_ok());
                // A flow is told of even if the links lost it all, since its edge did send it.
                let none = tallies.is_empty().then_some(&[][..]);
                for tallies in tallies.chunks(TALLIES_PER_FRAME).chain(none).map(<[_]>::to_vec) {
                    let news = FlowTallies { flow, witness: witness.clone(), stamp, tallies };
                    by_host.entry(host).or_default().push(news);
                }
            }
            counter.tallies.clear();
        }
        by_host
    }
}

impl FlowCounter {
    /// The packet reaches the lines under `link` at this time.
    #[inline]
    pub fn arrived(&mut self, link: u32, at: Nanos) {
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
