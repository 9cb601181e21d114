//! Asking the other edges how their feeds stand.

use std::collections::BTreeMap;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::standing::Standing;
use super::turn::{Output, Turn};

/// An edge asks one other this often, each in turn.
pub(super) const ASK_EVERY: Duration = Duration::from_secs(1);

/// Each other edge has one question under way at most.
#[derive(Clone, Default)]
pub(super) struct Peers {
    all: BTreeMap<EdgeId, Peer>,
    /// How many questions have been asked.
    asked: u64,
    /// The last edge that was asked in its turn, and when.
    last_in_turn: (EdgeId, Time),
}

#[derive(Clone, Default)]
struct Peer {
    /// The number of the question that is under way.
    asking: Option<u64>,
    asked_at: Time,
    is_due: bool,
    /// The number of the last question that has ended.
    ended: u64,
    /// Its answer, if it had one.
    standing: Option<Standing>,
    answered_at: Time,
}

impl Peers {
    /// Questions that are asked from now on have higher numbers.
    pub fn asked(&self) -> u64 {
        self.asked
    }

    /// The edge is asked as soon as it can be.
    pub fn prompt(&mut self, edge: EdgeId) {
        self.all.entry(edge).or_default().is_due = true;
    }

    /// The edge is asked unless it has been within `pause`.
    pub fn poll(&mut self, edge: EdgeId, pause: Duration, now: Time) {
        let peer = self.all.entry(edge).or_default();
        peer.is_due |= peer.asking.is_none() && now - peer.asked_at >= pause;
    }

    pub fn note_answer(&mut self, edge: EdgeId, standing: Option<Standing>, now: Time) {
        if let Some(peer) = self.all.get_mut(&edge)
            && let Some(number) = peer.asking.take()
        {
            peer.answered_at = if standing.is_some() { now } else { peer.answered_at };
            (peer.ended, peer.standing) = (number, standing);
        }
    }

    /// Drops an answer that has proved to be of no use.
    pub fn forget(&mut self, edge: EdgeId) {
        self.all.entry(edge).or_default().standing = None;
    }

    /// Whether a question after the first `since` has been answered, or has failed.
    pub fn has_ended(&self, edge: EdgeId, since: u64) -> bool {
        self.all.get(&edge).is_some_and(|peer| peer.ended > since)
    }

    /// The answer to the last question, if that came after the first `since`.
    pub fn standing(&self, edge: EdgeId, since: u64) -> Option<&Standing> {
        self.all.get(&edge).filter(|peer| peer.ended > since)?.standing.as_ref()
    }

    pub fn answered_at(&self, edge: EdgeId) -> Time {
        self.all.get(&edge).map(|peer| peer.answered_at).unwrap_or_default()
    }

    /// Asks those that are due, and the one whose turn it is.
    pub fn ask(&mut self, turn: &mut Turn) {
        let ((last, at), now) = (self.last_in_turn, turn.view.now);
        if now - at >= ASK_EVERY
            && let Some(edge) = turn.others().min_by_key(|edge| (*edge <= last, *edge))
        {
            self.last_in_turn = (edge, now);
            self.prompt(edge);
        }
        let members = &turn.view.members.edges;
        self.all.retain(|edge, peer| members.contains_key(edge) || peer.asking.is_some());
        for (edge, peer) in self.all.iter_mut().filter(|(_, it)| it.is_due && it.asking.is_none()) {
            self.asked += 1;
            (peer.asking, peer.asked_at, peer.is_due) = (Some(self.asked), now, false);
            turn.outputs.push(Output::Ask(*edge));
        }
    }
}
