//! Which edge to connect to, and when to give up on it.

use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::time::Time;

/// How long one handshake may take before it is abandoned.
pub const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(3);
/// How long an edge may leave the console's packets unanswered.
const PATIENCE: Duration = Duration::from_secs(2);
/// More edges are tried this often while none answers.
const ROUND: Duration = Duration::from_secs(1);
/// Edges tried in each round. All of 24 have been tried within 6 s.
const TRIES: [usize; 6] = [1, 1, 2, 4, 8, 8];
/// Consoles that lose one edge come back spread over this long.
const JITTER: Duration = Duration::from_millis(400);
/// The longest that a console holds off by its own choice, which keeps its silence short.
const LONGEST_BACKOFF: Duration = Duration::from_secs(3);
const MAX_EDGES: usize = 256;

/// Takes a console through the fleet's edges in an order of its own.
pub struct Dialer {
    edges: Vec<SocketAddr>,
    next_edge: usize,
    /// When to try more edges, unless one has answered.
    next_round: Option<Time>,
    rounds: usize,
    /// Times turned away since the console was last served.
    rebuffs: u32,
    unanswered_since: Option<Time>,
    rng: SmallRng,
}

impl Dialer {
    /// A dialer that wants a first connection at once.
    pub fn new(edges: &[SocketAddr], seed: u64) -> Self {
        let mut dialer = Self {
            edges: Vec::new(),
            next_edge: 0,
            next_round: Some(Time::default()),
            rounds: 0,
            rebuffs: 0,
            unanswered_since: None,
            rng: SmallRng::seed_from_u64(seed),
        };
        dialer.learn(edges);
        dialer
    }

    /// Adds edges that the console did not know of.
    pub fn learn(&mut self, edges: &[SocketAddr]) {
        let known = self.edges.len();
        for edge in edges {
            if !self.edges.contains(edge) && self.edges.len() < MAX_EDGES {
                self.edges.push(*edge);
            }
        }
        self.edges[known..].shuffle(&mut self.rng);
    }

    /// The edges to start handshakes with now. The first to finish is the one to keep.
    pub fn dial(&mut self, now: Time) -> Vec<SocketAddr> {
        if self.next_round.is_none_or(|due| now < due) {
            return Vec::new();
        }
        // A long outage goes round all the edges again and again, at no more than this pace.
        let tries = TRIES[self.rounds.min(TRIES.len() - 1)].min(self.edges.len());
        self.rounds += 1;
        self.next_round = Some(now + ROUND);
        let chosen = self.edges.iter().cycle().skip(self.next_edge).take(tries).copied().collect();
        self.next_edge = (self.next_edge + tries) % self.edges.len().max(1);
        chosen
    }

    /// A handshake finished.
    pub fn connected(&mut self) {
        (self.next_round, self.rounds, self.unanswered_since) = (None, 0, None);
    }

    /// An edge made an offer.
    pub fn served(&mut self) {
        self.rebuffs = 0;
    }

    /// The connection was lost, or its edge fell silent.
    pub fn lost(&mut self, now: Time) {
        self.unanswered_since = None;
        self.next_round = Some(now + JITTER.mul_f32(self.rng.random()));
    }

    /// An edge turned the console away, for `retry_after` if it said.
    pub fn rebuffed(&mut self, now: Time, retry_after: Option<Duration>) {
        self.rebuffs = self.rebuffs.saturating_add(1);
        let least = if retry_after.is_some() { 25 } else { 250 };
        let backoff = Duration::from_millis(least << self.rebuffs.min(8)).min(LONGEST_BACKOFF);
        let backoff = backoff.mul_f32(self.rng.random_range(0.5..1.0));
        (self.rounds, self.unanswered_since) = (0, None);
        self.next_round = Some(now + backoff.max(retry_after.unwrap_or_default()));
    }

    /// The console sent something that its edge must acknowledge.
    pub fn sent(&mut self, now: Time) {
        self.unanswered_since.get_or_insert(now);
    }

    /// A packet came from the edge.
    pub fn heard(&mut self) {
        self.unanswered_since = None;
    }

    /// Whether the edge has been silent for too long.
    pub fn edge_is_dead(&self, now: Time) -> bool {
        self.unanswered_since.is_some_and(|since| now >= since + PATIENCE)
    }

    /// When [`Self::dial`] or [`Self::edge_is_dead`] next has news.
    pub fn deadline(&self) -> Option<Time> {
        self.next_round.or(self.unanswered_since.map(|since| since + PATIENCE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_one_live_edge_of_24_is_tried_within_6_seconds() {
        let edges: Vec<SocketAddr> = (1..=24).map(|port| ([127, 0, 0, 1], port).into()).collect();
        let mut dialer = Dialer::new(&edges, 1);
        let mut tried: Vec<_> = (0..60)
            .flat_map(|tenth| dialer.dial(Time(Duration::from_millis(100 * tenth))))
            .collect();
        tried.sort();
        assert_eq!(tried, edges);
    }

    #[test]
    fn a_named_retry_time_is_kept() {
        let mut dialer = Dialer::new(&[([127, 0, 0, 1], 1).into()], 1);
        dialer.rebuffed(Time::default(), Some(Duration::from_secs(5)));
        assert!(dialer.dial(Time(Duration::from_millis(4999))).is_empty());
        assert_eq!(dialer.dial(Time(Duration::from_secs(5))).len(), 1);
    }
}
