//! Decides whether this edge sends a channel.
//!
//! No vote is needed, because two senders make the same packets: an overlap only wastes the
//! network for a heartbeat or two. The sender claims the channel in every heartbeat and names its
//! standby, the first of the other candidates. Members are joined for those two. The channel moves
//! only when the sender releases it or its claims stop, and then to the standby if that is able.
//!
//! A sender releases a channel when it can't send, when it is impaired or unheard and the standby
//! is better off, or when the standby outranks it, as an added or restarted edge does on its share.
//! Unless it is failing, it waits until members have joined for that standby.

use std::sync::Arc;
use std::time::Duration;

use super::audience::Audience;
use super::candidates::Candidate;
use super::channel_map::ChannelMap;
use super::dealing::{is_large, warming_time};
use super::fitness::{Fitness, Standing};
use super::peers::{Peers, SILENCE};
use super::transmission::Transmission;
use super::transmitter::Transmitters;
use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::ids::{ChannelIndex, EdgeId};
use tidecast_wire::time::Time;

/// For this long after a claim, the channel is its standby's to take.
const SUCCESSION: Duration = SILENCE.saturating_mul(2);
/// To start a channel that another edge claimed this lately counts as a takeover.
const TAKEOVER: Duration = Duration::from_secs(2);
/// A standby that outranks the sender waits this long. By then it has shown itself steady, and
/// every member has learnt of it along with a key.
const SETTLE: Duration = EPOCH_LENGTH.saturating_add(Duration::from_secs(5));
/// Another edge must look better off for this long, which is time for it to report the same trouble.
const CONFIRM: Duration = Duration::from_millis(150);
/// Edges may rank a large title's candidates differently, as they do during an upgrade. So each of the
/// first few starts a channel that the one before has left unsent this long, and then all the rest do.
const TURN: Duration = SUCCESSION;
const TURNS: usize = 3;

#[derive(Default)]
pub(super) struct Election {
    pub audience: Audience,
    claim: Option<Claim>,
    /// Since when this edge, as the sender, has had its present standby.
    standby_since: Time,
    /// Whether members were told of that standby along with the channel.
    is_first_standby: bool,
    /// Since when the channel has been wanted, and nobody's.
    unsent_since: Option<Time>,
    /// Since when that standby has been better off.
    worse_since: Option<Time>,
    pub transmission: Option<Transmission>,
}

/// The latest word from whoever sends the channel, this edge included.
#[derive(Clone, Copy)]
pub(super) struct Claim {
    pub edge: EdgeId,
    pub term: u32,
    pub layers: u8,
    pub standby: Option<EdgeId>,
    /// Whether the edge has stopped, for its standby to go on.
    pub released: bool,
    pub heard: Time,
}

/// What a title's elections are reviewed against.
pub(super) struct Review<'a> {
    pub now: Time,
    pub me: EdgeId,
    /// Whether this edge may go on with a channel that it has.
    pub can_send: bool,
    pub peers: &'a Peers,
    /// The standing of an edge, this one included, if it could take on a channel now.
    pub candidacy: &'a dyn Fn(EdgeId) -> Option<Standing>,
    pub fitness: &'a Fitness,
    pub channel_map: &'a Arc<ChannelMap>,
    pub transmitters: &'a Transmitters,
}

/// A change of sender that the other edges should hear of at once.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Change {
    TookOver,
    Released,
}

impl Election {
    /// Returns whether it names other edges than the last one, or comes after a silence.
    pub fn note_claim(&mut self, claim: Claim) -> bool {
        let stands = |known: &Claim| {
            (known.term, known.edge) > (claim.term, claim.edge)
                && claim.heard - known.heard < SILENCE
        };
        if self.claim.as_ref().is_some_and(stands) {
            return false;
        }
        self.transmission = None;
        self.claim.replace(claim).is_none_or(|last| {
            (last.edge, last.standby) != (claim.edge, claim.standby)
                || claim.heard - last.heard >= SILENCE
        })
    }

    /// This edge's claim, while it sends and until a successor answers its release.
    pub fn own_claim(&self, now: Time, me: EdgeId) -> Option<Claim> {
        let releasing = |claim: &Claim| claim.released && now - claim.heard < SILENCE;
        self.claim.filter(|c| c.edge == me && (self.transmission.is_some() || releasing(c)))
    }

    /// The edges that members of a running channel should be joined for. The last claimant stays
    /// first until its successor is heard, as it may be only this edge that has lost it.
    pub fn pair(&self, now: Time, peers: &Peers) -> Option<(EdgeId, Option<EdgeId>)> {
        let running =
            |claim: &Claim| now - claim.heard < SUCCESSION || peers.is_vouched_for(claim.edge);
        self.claim.filter(running).map(|claim| (claim.edge, claim.standby))
    }

    /// Starts or stops sending. `ranked` gives the channel's candidates.
    pub fn review<'a>(
        &mut self,
        channel: ChannelIndex,
        ranked: impl Fn() -> &'a [Candidate],
        review: &Review<'_>,
    ) -> Option<Change> {
        let was_wanted = self.review_audience(review);
        let unsent_since = self.unsent_since.take().unwrap_or(review.now);
        if self.audience.layers(review.now) == 0 {
            self.transmission = None;
            None
        } else if self.transmission.is_some() {
            self.keep_or_release(ranked(), review)
        } else if review.peers.is_certain()
            && !self.is_claimed(review.now, review.me)
            && (review.candidacy)(review.me).is_some()
        {
            self.unsent_since = Some(unsent_since);
            let is_due = self.successor(ranked(), review) == Some(review.me)
                || self.is_left_to_me(ranked(), review.now - unsent_since, review);
            is_due.then(|| self.start(channel, was_wanted, ranked(), review))?
        } else {
            None
        }
    }

    /// Whether the candidates before this edge have had their turns at a channel of a large title.
    fn is_left_to_me(&self, ranked: &[Candidate], unsent: Duration, review: &Review<'_>) -> bool {
        let place = ranked.iter().position(|candidate| candidate.edge == review.me);
        let turns = place.map_or(TURNS, |place| place.clamp(1, TURNS));
        is_large(&review.channel_map.title)
            && self.pair(review.now, review.peers).is_none()
            && unsent >= TURN * turns as u32
    }

    /// Whether another edge has lately claimed it, and not released it.
    fn is_claimed(&self, now: Time, me: EdgeId) -> bool {
        self.claim.is_some_and(|c| c.edge != me && !c.released && now - c.heard < SILENCE)
    }

    /// Brings the audience up to date. Returns whether the channel was wanted before now.
    fn review_audience(&mut self, review: &Review<'_>) -> bool {
        let now = review.now;
        if review.can_send && !review.peers.is_certain() {
            self.audience.hold(now);
        }
        let fell = |claim: &Claim| {
            now - claim.heard < SUCCESSION
                && claim.edge != review.me
                && (review.candidacy)(claim.edge).is_none()
        };
        if let Some(claim) = self.claim.filter(fell) {
            self.audience.note_orphaned(now, claim.layers);
        }
        let was_wanted = self.audience.layers(now) > 0;
        self.audience.review(now);
        was_wanted
    }

    fn keep_or_release(&mut self, ranked: &[Candidate], review: &Review<'_>) -> Option<Change> {
        let Review { now, me, peers, fitness, channel_map, .. } = *review;
        let own_standing = fitness.standing();
        let (claim, transmission) = (self.claim.as_mut()?, self.transmission.as_mut()?);
        (claim.layers, claim.heard) = (self.audience.layers(now), now);
        transmission.set_layers(claim.layers, review.transmitters);
        let is_better = |edge: &EdgeId| {
            (review.candidacy)(*edge).is_some_and(|standing| standing.is_better_than(own_standing))
        };
        let mut others = ranked.iter().map(|candidate| candidate.edge).filter(|edge| *edge != me);
        let better = others.clone().find(is_better);
        let standby = better.or(others.next()).filter(|_| !peers.is_cut_off(now));
        if std::mem::replace(&mut claim.standby, standby) != standby {
            (self.standby_since, self.is_first_standby) = (now, false);
        }
        self.worse_since = better.map(|_| self.worse_since.unwrap_or(now));
        let (title, stood_by) = (&channel_map.title, now - self.standby_since);
        let is_worse = self.worse_since.is_some_and(|since| now - since >= CONFIRM);
        let is_known = self.is_first_standby || stood_by >= SETTLE;
        let gives_way = || is_worse && (fitness.is_failing() || (is_known && fitness.sheds_one()));
        let outranks = |first: &Candidate| {
            let is_sound = Some(first.edge) == standby && !first.impaired && !first.unheard;
            let has_more_room =
                ranked.iter().any(|it| it.edge == me && first.fit.load < it.fit.load);
            let is_worth_it =
                !is_large(title) || (has_more_room && stood_by >= warming_time(title));
            // One that is only vouched for would not hear of the release.
            is_sound && is_worth_it && stood_by >= SETTLE && !peers.is_vouched_for(first.edge)
        };
        let is_outranked = ranked.first().is_some_and(outranks);
        if review.can_send && !(peers.is_certain() && (is_outranked || gives_way())) {
            return None;
        }
        (claim.released, self.transmission) = (true, None);
        Some(Change::Released)
    }

    /// The edge that should be sending.
    fn successor(&self, ranked: &[Candidate], review: &Review<'_>) -> Option<EdgeId> {
        let first = ranked.first().map(|candidate| candidate.edge);
        let Some(claim) = self.claim else { return first };
        let (age, is_able) =
            (review.now - claim.heard, |e: &EdgeId| (review.candidacy)(*e).is_some());
        if !claim.released && (age < SILENCE || review.peers.is_vouched_for(claim.edge)) {
            Some(claim.edge)
        } else if age < SUCCESSION && (claim.released || !is_able(&claim.edge)) {
            claim.standby.filter(is_able).or(first)
        } else {
            first
        }
    }

    fn start(
        &mut self,
        channel: ChannelIndex,
        was_wanted: bool,
        ranked: &[Candidate],
        review: &Review<'_>,
    ) -> Option<Change> {
        let Review { now, me, channel_map, .. } = *review;
        let takes_over =
            |claim: Claim| was_wanted && claim.edge != me && now - claim.heard < TAKEOVER;
        let change = self.claim.is_some_and(takes_over).then_some(Change::TookOver);
        let term = self.claim.map_or(0, |claim| claim.term.wrapping_add(1));
        let standby = ranked.iter().map(|candidate| candidate.edge).find(|edge| *edge != me);
        let layers = self.audience.layers(now);
        self.claim = Some(Claim { edge: me, term, layers, standby, released: false, heard: now });
        (self.standby_since, self.worse_since) = (now, None);
        self.is_first_standby = change.is_none();
        let transmission = Transmission::new(channel_map.clone(), channel);
        self.transmission.insert(transmission).set_layers(layers, review.transmitters);
        change
    }
}
