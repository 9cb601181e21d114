//! Decides whether this edge sends a channel.
//!
//! No election is needed, because two senders make the same packets: an overlap only wastes the
//! network for a heartbeat or two. Whoever sends keeps the channel while it has members. When
//! its claims stop, the first candidate that is able takes over from the last number claimed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::carousel::Carousel;
use crate::channel_map::ChannelMap;
use tidecast_wire::ids::{ChannelIndex, EdgeId};
use tidecast_wire::numbering::Numbering;
use tidecast_wire::position;
use tidecast_wire::time::{FleetTime, Time};

/// How long an edge may be silent before it is taken for dead.
pub(super) const SILENCE: Duration = Duration::from_millis(450);
/// How long a silent edge's members still count. They are finding another edge meanwhile.
pub(super) const ORPHAN_GRACE: Duration = Duration::from_secs(8);
/// How long a channel runs on after its last member has left.
const LINGER: Duration = Duration::from_millis(100);
/// How long it does when that member lost its connection, and may be finding another edge.
const ABANDONED_LINGER: Duration = Duration::from_millis(2500);
/// A standby resumes exactly where a claim this recent left off.
const RESUMABLE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Election {
    members: BTreeMap<EdgeId, (u32, Time)>,
    wanted_until: Time,
    claim: Option<Claim>,
    pub carousel: Option<Carousel>,
}

/// The latest word from whoever sends the channel, this edge included.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub edge: EdgeId,
    pub term: u32,
    pub next: u64,
    pub heard: Time,
}

/// What a election is reviewed against.
pub(super) struct Review<'a> {
    pub now: Time,
    pub fleet_now: FleetTime,
    pub me: EdgeId,
    pub channel_map: &'a ChannelMap,
    pub parity: u8,
    /// Whether an edge, this one included, could send the title now.
    pub able: &'a dyn Fn(EdgeId) -> bool,
}

impl Election {
    pub fn note_members(&mut self, now: Time, edge: EdgeId, count: u32) {
        match count {
            0 => self.members.remove(&edge),
            _ => self.members.insert(edge, (count, now)),
        };
    }

    pub fn note_abandoned(&mut self, now: Time) {
        self.wanted_until = self.wanted_until.max(now + ABANDONED_LINGER);
    }

    /// The channel's members, fleet-wide.
    pub fn members(&self) -> u32 {
        self.members.values().fold(0, |sum, (count, _)| sum.saturating_add(*count))
    }

    pub fn note_claim(&mut self, claim: Claim) {
        let stands = |known: &Claim| {
            (known.term, known.edge) > (claim.term, claim.edge)
                && claim.heard - known.heard < SILENCE
        };
        if !self.claim.as_ref().is_some_and(stands) {
            self.claim = Some(claim);
            self.carousel = None;
        }
    }

    /// This edge's claim, if it is sending.
    pub fn own_claim(&self) -> Option<Claim> {
        self.carousel.as_ref().and(self.claim)
    }

    /// Starts or stops sending. Returns whether the channel was taken over from another edge.
    pub fn review(&mut self, channel: ChannelIndex, review: &Review<'_>) -> bool {
        let Review { now, me, channel_map, able, .. } = *review;
        self.members.retain(|_, (_, heard)| now - *heard < ORPHAN_GRACE);
        // Its members may all be on edges that fell with the sender, before this one heard of them.
        if self.claim.is_some_and(|claim| !able(claim.edge) && now - claim.heard < 2 * SILENCE) {
            self.wanted_until = now + ORPHAN_GRACE;
        }
        let was_wanted = now < self.wanted_until;
        if !self.members.is_empty() {
            self.wanted_until = self.wanted_until.max(now + LINGER);
        }
        if now >= self.wanted_until || !able(me) {
            self.carousel = None;
            return false;
        }
        if let (Some(carousel), Some(claim)) = (&self.carousel, &mut self.claim) {
            (claim.next, claim.heard) = (carousel.next(), now);
            return false;
        }
        let sender = match self.claim {
            Some(claim) if now - claim.heard < SILENCE && able(claim.edge) => Some(claim.edge),
            _ => channel_map.candidates(channel).find(|edge| able(*edge)),
        };
        if sender != Some(me) {
            return false;
        }
        let resumed = self.claim.filter(|claim| was_wanted && now - claim.heard < RESUMABLE);
        let next = match resumed {
            Some(claim) => claim.next,
            None => Numbering::in_slot(
                self.position((now, review.fleet_now), channel_map, channel, review.parity) as u64,
                0,
            ),
        };
        let term = self.claim.map_or(0, |claim| claim.term.wrapping_add(1));
        self.claim = Some(Claim { edge: me, term, next, heard: now });
        self.carousel = Some(Carousel::new(now, channel_map, channel, next));
        resumed.is_some_and(|claim| claim.edge != me)
    }

    /// Blocks into the stripe, now.
    pub fn position(
        &self,
        (now, fleet_now): (Time, FleetTime),
        channel_map: &ChannelMap,
        channel: ChannelIndex,
        parity: u8,
    ) -> f64 {
        let title = &channel_map.title;
        let stripe = &title.stripes[usize::from(channel)];
        let (from, elapsed) = match self.claim {
            None => (0.0, fleet_now.0),
            Some(claim) => {
                let numbering = channel_map.descriptor(channel).numbering();
                let (block, symbol) = numbering.locate(claim.next);
                let slot = title.layout.source_symbols(block) + usize::from(parity);
                let within = (f64::from(symbol) / slot as f64).min(1.0);
                (f64::from(block - stripe.first_block) + within, now - claim.heard)
            }
        };
        position::advance(&title.layout, stripe, parity, from, elapsed)
    }
}
