//! Tells each tunnel of a home's router which flows the earlier tunnels hold.
//!
//! They all share the home's line, where a flow that one of them holds costs the next nothing.

use std::collections::BTreeSet;

use crate::membership::{Action, FLOWS_PER_REPORT, Record, encode_report};
use crate::message::Message;
use crate::tunnel::{Change, Flow, Tunnel};

/// A repeater with more tunnels than this serves no single home, and the later ones are told nothing.
const LARGEST_HOME: usize = 16;

/// Pass it each of a [`Relay`](crate::Relay)'s changes, and then send [`Self::take_news`].
#[derive(Default)]
pub struct Housemates {
    /// The earliest first.
    tunnels: Vec<Housemate>,
}

struct Housemate {
    tunnel: Tunnel,
    is_ipv6: bool,
    held: BTreeSet<Flow>,
    told: Vec<Flow>,
}

impl Housemates {
    /// Takes in a change to what a tunnel gets.
    pub fn apply(&mut self, tunnel: Tunnel, change: Change) {
        let has_room = self.tunnels.len() < LARGEST_HOME;
        match (self.tunnels.iter_mut().find(|it| it.tunnel == tunnel), change) {
            (Some(it), Change::Subscribe(flow)) => _ = it.held.insert(flow),
            (Some(it), Change::Unsubscribe(flow)) => _ = it.held.remove(&flow),
            (None, Change::Subscribe(flow)) if has_room => {
                let is_ipv6 = flow.group.is_ipv6();
                self.tunnels.push(Housemate {
                    tunnel,
                    is_ipv6,
                    held: [flow].into(),
                    told: Vec::new(),
                })
            }
            (None, _) => {}
        }
    }

    /// A datagram for each tunnel whose earlier housemates have changed groups. Ask for a `repeat`
    /// about once a second, since a gateway soon forgets what it was told.
    pub fn take_news(&mut self, repeat: bool) -> Vec<(Tunnel, Vec<u8>)> {
        // One that has left everything may be about to join other groups, so it is told once more, as the last.
        self.tunnels.sort_by_key(|it| it.held.is_empty());
        let (mut earlier, mut news) = (BTreeSet::<Flow>::new(), Vec::new());
        for Housemate { tunnel, is_ipv6, held, told } in &mut self.tunnels {
            let is_ipv6 = *is_ipv6;
            let of_family = earlier.iter().filter(|flow| flow.group.is_ipv6() == is_ipv6);
            let mut flows = Vec::from_iter(of_family.copied());
            flows.dedup_by_key(|flow| flow.group);
            flows.truncate(FLOWS_PER_REPORT);
            if flows != *told || repeat && !flows.is_empty() {
                news.push((*tunnel, encode(is_ipv6, &flows)));
            }
            *told = flows;
            earlier.extend(&*held);
        }
        self.tunnels.retain(|it| !it.held.is_empty());
        news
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
