//! Tells each tunnel of a home's router which flows the others hold.
//!
//! They all share the home's line, where a flow that one of them holds costs the next nothing.

use std::collections::{BTreeMap, BTreeSet};

use crate::membership::{Action, FLOWS_PER_REPORT, Record, encode_report};
use crate::message::Message;
use crate::tunnel::{Change, Flow, Tunnel};

/// Pass it each of a [`Relay`](crate::Relay)'s changes, and then send [`Self::take_news`].
#[derive(Default)]
pub struct Housemates {
    held: BTreeSet<(Flow, Tunnel)>,
    /// What each tunnel was last told.
    told: BTreeMap<Tunnel, Vec<Flow>>,
    has_changed: bool,
}

impl Housemates {
    /// Takes in a change to what a tunnel gets.
    pub fn apply(&mut self, tunnel: Tunnel, change: Change) {
        self.has_changed |= match change {
            Change::Subscribe(flow) => self.held.insert((flow, tunnel)),
            Change::Unsubscribe(flow) => self.held.remove(&(flow, tunnel)),
        };
    }

    /// A datagram for each tunnel whose housemates have changed groups. It is only advice, and is not repeated.
    pub fn take_news(&mut self) -> Vec<(Tunnel, Vec<u8>)> {
        if !std::mem::take(&mut self.has_changed) {
            return Vec::new();
        }
        let families = BTreeMap::from_iter(
            self.held.iter().map(|(flow, tunnel)| (*tunnel, flow.group.is_ipv6())),
        );
        self.told.retain(|tunnel, _| families.contains_key(tunnel));
        let news = |(tunnel, is_ipv6)| {
            let others = self
                .held
                .iter()
                .filter(|(flow, of)| *of != tunnel && flow.group.is_ipv6() == is_ipv6);
            let mut flows = Vec::from_iter(others.map(|(flow, _)| *flow));
            flows.dedup_by_key(|flow| flow.group);
            flows.truncate(FLOWS_PER_REPORT);
            let told = self.told.entry(tunnel).or_default();
            (*told != flows).then(|| {
                told.clone_from(&flows);
                (tunnel, encode(is_ipv6, &flows))
            })
        };
        families.into_iter().filter_map(news).collect()
    }
}

fn encode(is_ipv6: bool, flows: &[Flow]) -> Vec<u8> {
    let record =
        |it: &Flow| Record { action: Action::Keep, group: it.group, sources: vec![it.source] };
    let report = encode_report(is_ipv6, &Vec::from_iter(flows.iter().map(record)));
    let mut datagram = Vec::new();
    Message::Housemates(&report).encode(&mut datagram);
    datagram
}
