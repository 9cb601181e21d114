//! What an edge knows of the other edges from their heartbeats.
//!
//! An edge that hears few others can't tell whether they have failed or its own link has. So it
//! draws conclusions from silence only while it is in touch with a majority. Otherwise it goes on
//! as it was.

use std::collections::BTreeMap;
use std::time::Duration;

use super::fitness::Standing;
use super::lacking::Pages;
use crate::base::moment::Moment;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// How long an edge may be silent before it is taken for dead.
pub(super) const SILENCE: Duration = Duration::from_millis(450);
/// An edge that was heard within this long is certainly alive. It is over a heartbeat short of
/// [`SILENCE`], so an edge whose link is cut doubts itself before it takes any other for dead.
const RECENT: Duration = Duration::from_millis(320);
/// An edge that has been out of touch for this long counts as cut off.
const CUT_OFF: Duration = Duration::from_millis(1500);

pub(super) struct Peers {
    me: EdgeId,
    heard: BTreeMap<EdgeId, Peer>,
    /// The same for voters that serve no console.
    witnesses: BTreeMap<EdgeId, Peer>,
    pub also_lacking: Pages,
    /// When each edge was last heard, if it heard this one too.
    last_mutual: BTreeMap<EdgeId, Option<Time>>,
    /// Edges that this one does not hear, but that most of its peers or a witness hear and find ready.
    vouched: Vec<EdgeId>,
    in_touch: bool,
    /// Since when it has been in touch and had a lease.
    ready_since: Option<Time>,
    last_in_touch: Option<Time>,
    certain: bool,
    /// When it last heard no other edge at all.
    last_alone: Time,
    left_out: bool,
}

/// Another edge's last word on itself.
pub(super) struct Peer {
    pub heard: Time,
    pub hears_me: bool,
    pub hears: Vec<EdgeId>,
    pub ready: bool,
    pub standing: Standing,
    pub lacks: Vec<u32>,
    pub vouches: Vec<EdgeId>,
    pub connections: u64,
}

impl Peers {
    pub fn new(me: EdgeId) -> Self {
        Self {
            me,
            heard: BTreeMap::new(),
            witnesses: BTreeMap::new(),
            also_lacking: Pages::default(),
            last_mutual: BTreeMap::new(),
            vouched: Vec::new(),
            in_touch: false,
            ready_since: None,
            last_in_touch: None,
            certain: false,
            last_alone: Time::default(),
            left_out: false,
        }
    }

    pub fn hear(&mut self, from: EdgeId, peer: Peer) {
        self.heard.insert(from, peer);
    }

    pub fn forget_all(&mut self) {
        self.heard.clear();
        self.witnesses.clear();
        self.last_mutual.clear();
    }

    /// Forgets the silent, and works out whether this edge is in touch with most voters both ways.
    pub fn review(&mut self, moment: Moment<'_>) {
        let (now, Catalogue { edges, voters, .. }) = (moment.now, moment.catalogue);
        // A voter that serves no console counts here, and says who else is alive.
        let mutual = self.heard.iter().map(|(edge, it)| (*edge, it.hears_me.then_some(it.heard)));
        self.last_mutual.extend(mutual);
        self.witnesses.extend(self.heard.extract_if(.., |edge, _| !edges.contains_key(edge)));
        self.witnesses.retain(|edge, peer| now - peer.heard < SILENCE && voters.contains(edge));
        self.heard.retain(|_, peer| now - peer.heard < SILENCE);
        self.also_lacking.forget_old(now, 2 * SILENCE);
        let is_majority = |window| {
            let heard = |edge| self.last_mutual.get(edge).copied().flatten();
            let all = voters.iter().chain(edges.keys().filter(|_| voters.is_empty()));
            let near = all
                .clone()
                .filter(|it| **it == self.me || heard(*it).is_some_and(|at| now - at < window));
            2 * near.count() > all.count()
        };
        let (is_in_touch, is_recent) = (is_majority(SILENCE), is_majority(RECENT));
        self.in_touch = is_in_touch && edges.contains_key(&self.me);
        self.last_in_touch = self.in_touch.then_some(now).or(self.last_in_touch);
        let ready = self.in_touch && moment.lease().is_some();
        self.ready_since = ready.then(|| self.ready_since.unwrap_or(now));
        let all_ready = self.heard.len() + 1 == edges.len()
            && self.heard.values().all(|peer| peer.hears_me && peer.ready);
        // Without a wait, the first edge back from an outage would take every channel.
        let waited = self.ready_since.is_some_and(|since| all_ready || now - since >= RECENT);
        self.certain = waited && is_recent;
        if self.heard.is_empty() {
            self.last_alone = now;
        }
        // Edges that lose their majority together each still have the other's word from before.
        let settled = self.last_in_touch.unwrap_or_default() + RECENT;
        let is_news =
            |peer: &Peer| now - peer.heard < RECENT && (!peer.hears_me || peer.heard > settled);
        self.left_out = !self.in_touch
            && self.heard.values().any(|peer| peer.ready && is_news(peer))
            && now - self.last_alone >= RECENT;

        let is_vouched = |edge: &EdgeId| {
            let vouchers = self.heard.values().filter(|peer| peer.vouches.contains(edge));
            2 * vouchers.count() > self.heard.len()
                || self.witnesses.values().any(|voter| voter.vouches.contains(edge))
        };
        let unheard = edges.keys().filter(|e| **e != self.me && !self.heard.contains_key(e));
        self.vouched = unheard.copied().filter(is_vouched).collect();
    }

    /// Whether this edge is in touch with a majority.
    pub fn is_in_touch(&self) -> bool {
        self.in_touch
    }

    /// Whether it also hears that majority so well, and for so long, that another edge's silence means something.
    pub fn is_certain(&self) -> bool {
        self.certain
    }

    pub fn is_cut_off(&self, now: Time) -> bool {
        self.last_in_touch.is_none_or(|at| now - at >= CUT_OFF)
    }

    /// Whether this edge is out of touch while another says that it is in touch.
    pub fn is_left_out(&self) -> bool {
        self.left_out
    }

    /// Whether three in four of the others are fit, so that they can take this edge's consoles.
    /// Any fewer suggests that the whole fleet is short of capacity.
    pub fn are_fit(&self) -> bool {
        let fit = self.heard.values().filter(|peer| peer.ready && !peer.standing.impaired).count();
        fit > 0 && 4 * fit >= 3 * self.heard.len()
    }

    /// Whether another edge is alive by its peers' word, though this one does not hear it.
    pub fn is_vouched_for(&self, edge: EdgeId) -> bool {
        self.vouched.contains(&edge)
    }

    /// The standing of another edge, if it could take on a title's channels.
    pub fn standing(&self, edge: EdgeId, title: u32) -> Option<Standing> {
        match self.heard.get(&edge) {
            Some(peer) => {
                let lacks = peer.lacks.contains(&title) || self.also_lacking.lacks(edge, title);
                (peer.ready && !lacks).then_some(peer.standing)
            }
            None => self.is_vouched_for(edge).then(Standing::default),
        }
    }

    /// How many consoles each other edge has, of those that are fit to take any console that this one could.
    pub fn loads(&self, can_send: impl Fn(u32) -> bool) -> impl Iterator<Item = (EdgeId, u64)> {
        let fit = move |peer: &Peer| {
            peer.ready && !peer.standing.impaired && !peer.lacks.iter().any(|it| can_send(*it))
        };
        let fit = self.heard.iter().filter(move |(_, peer)| fit(peer));
        fit.map(|(edge, peer)| (*edge, peer.connections))
    }

    pub fn is_heard(&self, edge: EdgeId) -> bool {
        self.heard.contains_key(&edge)
    }

    /// The edges in touch that another such edge does not hear, and whose claims this one must repeat for it.
    /// That falls to the lowest edge that lies between the two.
    pub fn cut_from_another(&self) -> Vec<EdgeId> {
        let ready = || self.heard.iter().filter(|(_, peer)| peer.ready);
        let is_between = |one: &EdgeId, other: &Peer| {
            let mut lower = self.heard.range(..self.me);
            !lower.any(|(edge, peer)| peer.hears.contains(one) && other.hears.contains(edge))
        };
        let is_missed = |one: &EdgeId| {
            ready().any(|(it, other)| {
                it != one && !other.hears.contains(one) && is_between(one, other)
            })
        };
        ready().map(|(edge, _)| *edge).filter(is_missed).collect()
    }

    pub fn hears(&self) -> Vec<EdgeId> {
        self.heard.keys().copied().collect()
    }

    pub fn vouches(&self, now: Time) -> Vec<EdgeId> {
        let sound =
            |peer: &Peer| peer.ready && !peer.standing.impaired && now - peer.heard < RECENT;
        self.heard.iter().filter(|(_, peer)| sound(peer)).map(|(edge, _)| *edge).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_voter_that_serves_nobody_vouches_for_the_edge_at_the_other_site() {
        let [me, far, voter] = [0, 1, 2].map(EdgeId);
        let edges = [me, far].map(|edge| (edge, ([192, 0, 2, 1], 1).into())).into();
        let catalogue =
            Catalogue { edges, voters: [me, far, voter].into(), ..Catalogue::default() };
        let (mut peers, heard) = (Peers::new(me), Time(Duration::from_secs(9)));
        let (standing, lacks, hears, connections) = Default::default();
        let vouches = vec![me, far];
        peers.hear(
            voter,
            Peer {
                heard,
                hears_me: true,
                hears,
                ready: false,
                standing,
                lacks,
                vouches,
                connections,
            },
        );
        for (now, is_alive) in [(heard, true), (heard + RECENT, true), (heard + SILENCE, false)] {
            peers.review(Moment { now, fleet_now: None, catalogue: &catalogue });
            assert_eq!(peers.is_vouched_for(far), is_alive);
        }
    }
}
