//! Which edge a request by a pass goes to.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::connections::Dialer;

/// Requests that go one at a time, and to the same edge for as long as that answers.
#[derive(Default)]
pub(super) struct Lane {
    /// Where the last went, or the last answer came from.
    edge: Option<SocketAddr>,
    sent: Option<Time>,
    rests_until: Time,
    /// Requests in a row that have had no answer.
    pub unanswered: u32,
    is_turned_down: bool,
}

/// The console's way round the fleet.
#[derive(Default)]
pub(super) struct Round {
    /// The last edge that answered a probe and could serve, which is asked first.
    pub live: Option<SocketAddr>,
    /// The family of the addresses by which it is served. The other has other groups.
    pub is_ipv6: bool,
    /// The edge whose tunnel it keeps for its pass. Every request goes there.
    pub tunnel: Option<Tunnel>,
    next: usize,
}

#[derive(Clone, Copy)]
pub(super) struct Tunnel {
    pub edge: SocketAddr,
    /// When the first request went that has had no answer since.
    pub owed_since: Option<Time>,
}

impl Lane {
    pub fn sent(&mut self, now: Time, edge: SocketAddr) {
        (self.edge, self.sent, self.is_turned_down) = (Some(edge), Some(now), false);
        self.unanswered += 1;
    }

    pub fn answered(&mut self, edge: SocketAddr) {
        (self.edge, self.unanswered) = (Some(edge), 0);
    }

    /// Returns whether that is the first sign that its last request was turned down.
    pub fn note_probe_answer(&mut self, from: SocketAddr) -> bool {
        let is_its_answer = self.unanswered > 0 && self.edge == Some(from);
        is_its_answer && !std::mem::replace(&mut self.is_turned_down, true)
    }

    /// Whether nothing at all has come of its last request.
    pub fn is_unheard(&self) -> bool {
        self.unanswered > 0 && !self.is_turned_down
    }

    /// Lets the next request go at once if the last was not heard, since there is a new way. Returns whether it was not.
    pub fn start_again(&mut self) -> bool {
        let was_unheard = self.is_unheard();
        if was_unheard {
            (self.sent, self.unanswered) = (None, 0);
        }
        was_unheard
    }

    pub fn rest_until(&mut self, end: Time) {
        self.rests_until = end;
    }

    /// When the next may go, if one that has no answer is given `gap`.
    pub fn free_at(&self, gap: Duration) -> Time {
        if self.unanswered > 0 { self.paced_at(gap) } else { self.rests_until }
    }

    /// The same if even answered ones are `gap` apart.
    pub fn paced_at(&self, gap: Duration) -> Time {
        self.sent.map_or(self.rests_until, |sent| self.rests_until.max(sent + gap))
    }

    /// Begins with the edge that answers another lane, if it has none of its own.
    pub fn follow(&mut self, other: &Self) {
        self.edge = self.edge.or(other.edge.filter(|_| other.unanswered == 0));
    }
}

impl Round {
    /// An edge that answers probes and no passes must not take most of the tries that are `few`.
    pub fn edge_for(
        &mut self,
        now: Time,
        lane: &Lane,
        are_few: bool,
        dialer: &mut Dialer,
    ) -> Option<SocketAddr> {
        if let Some(tunnel) = &mut self.tunnel {
            tunnel.owed_since.get_or_insert(now);
            return Some(tunnel.edge);
        }
        let is_first = lane.unanswered == 0;
        if is_first && lane.edge.is_some() {
            return lane.edge;
        }
        let is_ipv6 = self.is_ipv6;
        let is_usable = |edge: &SocketAddr| edge.is_ipv6() == is_ipv6;
        // An answer's address can be forged, so only one of the fleet's is believed.
        let is_likely = |live: &mut SocketAddr| {
            (is_first || !are_few && lane.edge != Some(*live))
                && dialer.edges().any(|it| it == *live)
        };
        let likely = self.live.take_if(is_likely).filter(is_usable);
        likely.or_else(|| dialer.give_turn(now).filter(is_usable)).or_else(|| {
            let edges = dialer.edges().filter(is_usable);
            self.next += 1;
            edges.clone().nth(self.next.checked_rem(edges.count())?)
        })
    }
}
