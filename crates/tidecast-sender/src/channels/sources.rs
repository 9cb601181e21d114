//! The source addresses that members are told for each of a title's channels.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};

use super::candidates::{Candidate, Candidates};
use tidecast_wire::catalogue::Stack;
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::message::{JOINED_SOURCES, MAX_SOURCES};

/// Who sends a running channel, and who would take over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Pair {
    pub sender: IpAddr,
    /// A sender that is cut off has none. Its standby has probably taken over elsewhere, and
    /// members that joined for both would get every packet twice.
    pub standby: Option<IpAddr>,
}

/// One title's sources at one moment.
pub(crate) struct SourceTable {
    pub(super) candidates: Arc<Candidates>,
    pub(super) pairs: Vec<Option<Pair>>,
    /// Each source's address on the added IPv6 stack, if it has one.
    pub(super) ipv6: BTreeMap<IpAddr, IpAddr>,
    /// For each channel and stack.
    lists: Vec<[OnceLock<Arc<[IpAddr]>>; 2]>,
}

/// How soon a member must learn of a change in a channel's sources.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// It hears the sender and no other, so the news can share a packet with its next key.
    WithNextKey,
    /// It hears the sender, but is also joined for an edge that may be sending duplicates.
    Soon,
    /// It is not joined for the sender.
    AtOnce,
}

impl SourceTable {
    pub(super) fn new(
        candidates: Arc<Candidates>,
        pairs: Vec<Option<Pair>>,
        ipv6: BTreeMap<IpAddr, IpAddr>,
    ) -> Self {
        Self { candidates, lists: vec![Default::default(); pairs.len()], pairs, ipv6 }
    }

    /// A channel's sender, standby and reserves. It is empty if no edge can send the channel.
    pub fn of(&self, channel: ChannelIndex, stack: Stack) -> &Arc<[IpAddr]> {
        let main = self.on_main_stack(channel);
        if stack == Stack::Main {
            return main;
        }
        self.lists[usize::from(channel)][stack as usize].get_or_init(|| {
            let is_sent = main.first().is_some_and(|sender| self.ipv6.contains_key(sender));
            main.iter()
                .filter_map(|source| self.ipv6.get(source).copied().filter(|_| is_sent))
                .collect()
        })
    }

    fn on_main_stack(&self, channel: ChannelIndex) -> &Arc<[IpAddr]> {
        self.lists[usize::from(channel)][Stack::Main as usize].get_or_init(|| {
            let mut list = match self.pairs[usize::from(channel)] {
                Some(Pair { sender, standby: None }) => return [sender].into(),
                Some(Pair { sender, standby: Some(standby) }) => vec![sender, standby],
                None => Vec::new(),
            };
            // Edges on one machine share an address.
            list.dedup();
            let mut fill = |most: usize, edges: &[Candidate]| {
                for edge in edges {
                    if list.len() < most && !list.contains(&edge.source) {
                        list.push(edge.source);
                    }
                }
            };
            let ranked = self.candidates.ranked(channel);
            fill(JOINED_SOURCES, ranked);
            // A member may hold this list for an epoch, and an absent edge can return sooner.
            if ranked.len() >= JOINED_SOURCES {
                fill(MAX_SOURCES, &self.candidates.ranked_with_absent(channel));
            }
            list.into()
        })
    }
}

impl Urgency {
    /// How soon a member that was `told` one list needs the `current` one, if it does.
    pub fn of(told: &[IpAddr], current: &[IpAddr]) -> Option<Self> {
        let [joined, wanted] = [told, current].map(|list| &list[..list.len().min(JOINED_SOURCES)]);
        if told == current {
            None
        } else if !joined.contains(current.first()?) {
            Some(Self::AtOnce)
        } else if !wanted.contains(&joined[0]) || wanted.len() < joined.len() {
            Some(Self::Soon)
        } else {
            Some(Self::WithNextKey)
        }
    }
}
