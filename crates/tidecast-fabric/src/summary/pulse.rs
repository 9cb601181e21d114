//! What a light line knows of multicast: whether the flows that it has joined cross the backbone.
//!
//! All such lines of a thread share one feed for each flow, so they cost nothing between their turns.

use super::arrived::{Arrived, PacketCount, time};
use super::feeds::Feeds;
use super::mail::ToSwitch;
use super::tally::SLICE;
use crate::address::Flow;
use crate::model::Nanos;

pub(super) const BACKBONE: u32 = 0;

/// The feeds of a light line's flows.
#[derive(Default)]
pub(super) struct Pulse(Vec<usize>);

impl Pulse {
    /// Listens to these flows, and no others.
    pub fn follow(
        &mut self,
        flows: impl Iterator<Item = Flow>,
        feeds: &mut Feeds,
        mail: &mut Vec<ToSwitch>,
    ) {
        let new = flows.map(|flow| feeds.subscribe(flow, BACKBONE, mail)).collect();
        for old in std::mem::replace(&mut self.0, new) {
            feeds.unsubscribe(old, mail);
        }
    }

    /// Whether it listens to some flow, and all are silent.
    pub fn has_stopped(&self, now: Nanos, feeds: &Feeds) -> bool {
        let known_until = feeds.known_until(now);
        !self.0.is_empty() && self.0.iter().all(|&feed| feeds.all[feed].is_silent(known_until))
    }

    /// Tells of the latest packet, which is dated `now` unless its flow is silent.
    pub fn tell(&self, now: Nanos, feeds: &Feeds, each: &mut impl FnMut(Arrived<'_>)) {
        let own = self.0.iter().map(|&feed| &feeds.all[feed]);
        let Some(feed) = own.max_by_key(|feed| feed.last_slice) else { return };
        if feed.witness.is_empty() {
            return;
        }
        let is_silent = feed.is_silent(feeds.known_until(now));
        let at = time(if is_silent { feed.last_slice * SLICE } else { now });
        each(Arrived::Group(feed.flow.group, PacketCount { during: at..at, received: 1, lost: 0 }));
        each(Arrived::Witness(&feed.witness));
    }
}
