//! Which edge to connect to, and when to give up on it.
//!
//! A handshake costs both ends a millisecond and the line 3 kB, so a crowd that tried many at
//! once would keep a struggling fleet down. A console that gets no answer knocks on other edges
//! instead, which costs next to nothing, and shakes hands only with one that answers.

use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use tidecast_wire::time::Time;

/// How long one handshake may take before it is abandoned.
pub const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(6);
/// How long an edge may leave the console's packets unanswered before it looks for another.
/// It keeps the connection meanwhile, since on a bad path that does better than a handshake.
const PATIENCE: Duration = Duration::from_secs(2);
/// The same for a console whose silence is nearing its limit. It also goes through rounds twice as fast.
const PRESSED_PATIENCE: Duration = Duration::from_millis(700);
/// While it has no connection, a console knocks on this many edges, this often.
const KNOCKS: usize = 6;
const ROUND: Duration = Duration::from_millis(600);
/// Each further handshake waits one more round, up to this many.
const SLOWEST_HANDSHAKES: u32 = 4;
/// Consoles that lose one edge come back spread over this long.
const JITTER: Duration = Duration::from_millis(400);
/// The longest that a console holds off by its own choice, which keeps its silence short.
const LONGEST_BACKOFF: Duration = Duration::from_secs(3);
const MAX_EDGES: usize = 256;

/// Something to send to an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// Start a handshake. The first to finish is the one to keep.
    Handshake(SocketAddr),
    /// Ask whether it is there, and pass its answer to [`Dialer::answered`].
    Knock(SocketAddr),
}

/// Takes a console through the fleet's edges in an order of its own.
pub struct Dialer {
    edges: Vec<SocketAddr>,
    next_edge: usize,
    /// When to try more edges, unless one has answered.
    next_round: Option<Time>,
    /// Handshakes begun since the last connection, and when the last began.
    handshakes: (u32, Time),
    /// The first edge to answer this round's knocks.
    live: Option<SocketAddr>,
    /// Times turned away since the console was last served.
    rebuffs: u32,
    /// Since when the edge has owed an acknowledgement.
    unanswered: Option<Time>,
    pressed: bool,
    rng: SmallRng,
}

impl Dialer {
    /// A dialer that wants a first connection at once.
    pub fn new(edges: &[SocketAddr], seed: u64) -> Self {
        let mut dialer = Self {
            edges: Vec::new(),
            next_edge: 0,
            next_round: Some(Time::default()),
            handshakes: (0, Time::default()),
            live: None,
            rebuffs: 0,
            unanswered: None,
            pressed: false,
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

    /// Passes on [`super::Download::is_pressed`].
    pub fn press(&mut self, pressed: bool) {
        self.pressed = pressed;
    }

    /// The calls to make now.
    pub fn dial(&mut self, now: Time) -> Vec<Call> {
        if self.gives_up().is_some_and(|at| now >= at) && !self.is_searching() {
            self.lost(now);
            // Knocks come first, as the path may be at fault and not the edge.
            self.handshakes = (1, Time::default());
        }
        let Some(round) = self.next_round else { return Vec::new() };
        let (begun, last) = self.handshakes;
        let pace = if self.pressed { ROUND / 2 } else { ROUND };
        let may_shake = begun > 0 && now >= last + pace * begun.min(SLOWEST_HANDSHAKES);
        if let Some(edge) = self.live.take_if(|_| may_shake) {
            self.handshakes = (begun + 1, now);
            return vec![Call::Handshake(edge)];
        }
        if now < round {
            return Vec::new();
        }
        (self.next_round, self.live) = (Some(now + pace), None);
        if begun == 0 {
            self.handshakes = (1, now);
            return self.next_edges(1).map(Call::Handshake).collect();
        }
        self.next_edges(KNOCKS).map(Call::Knock).collect()
    }

    /// An edge answered a knock.
    pub fn answered(&mut self, edge: SocketAddr) {
        if self.edges.contains(&edge) {
            self.live.get_or_insert(edge);
        }
    }

    /// A handshake finished.
    pub fn connected(&mut self) {
        self.start_over(None);
    }

    /// An edge made an offer.
    pub fn served(&mut self) {
        self.rebuffs = 0;
    }

    /// The connection was lost.
    pub fn lost(&mut self, now: Time) {
        let jitter = JITTER.mul_f32(self.rng.random());
        self.start_over(Some(now + jitter));
    }

    /// An edge turned the console away, for `retry_after` if it said.
    pub fn rebuffed(&mut self, now: Time, retry_after: Option<Duration>) {
        self.rebuffs = self.rebuffs.saturating_add(1);
        let least = if retry_after.is_some() { 25 } else { 250 };
        let backoff = Duration::from_millis(least << self.rebuffs.min(8)).min(LONGEST_BACKOFF);
        let backoff = backoff.mul_f32(self.rng.random_range(0.5..1.0));
        self.start_over(Some(now + backoff.max(retry_after.unwrap_or_default())));
    }

    /// The console sent something that its edge must acknowledge.
    pub fn sent(&mut self, now: Time) {
        self.unanswered.get_or_insert(now);
    }

    /// A packet came from the edge.
    pub fn heard(&mut self) {
        self.start_over(None);
    }

    /// Whether it wants a new connection, for want of one or of an answer on it.
    pub fn is_searching(&self) -> bool {
        self.next_round.is_some()
    }

    /// When [`Self::dial`] next has news.
    pub fn deadline(&self) -> Option<Time> {
        self.next_round.or(self.gives_up())
    }

    fn gives_up(&self) -> Option<Time> {
        Some(self.unanswered? + if self.pressed { PRESSED_PATIENCE } else { PATIENCE })
    }

    fn start_over(&mut self, at: Option<Time>) {
        (self.next_round, self.handshakes.0, self.live, self.unanswered) = (at, 0, None, None);
    }

    fn next_edges(&mut self, count: usize) -> impl Iterator<Item = SocketAddr> + '_ {
        // A small fleet is gone round more than once, to outlast a burst of loss.
        let (first, edges) = (self.next_edge, self.edges.len().max(1));
        // One more than was tried, so that a small fleet is not always knocked on in one order.
        self.next_edge = (first + count + usize::from(count.is_multiple_of(edges))) % edges;
        self.edges.iter().cycle().skip(first).take(count).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The handshakes of `seconds`, and when each began, if `answers` says who answers a knock.
    fn handshakes(seconds: u64, answers: impl Fn(u16) -> bool) -> Vec<(u16, Duration)> {
        let edges: Vec<SocketAddr> = (1..=24).map(|port| ([127, 0, 0, 1], port).into()).collect();
        let (mut dialer, mut begun) = (Dialer::new(&edges, 1), Vec::new());
        for now in (0..seconds * 50).map(|step| Duration::from_millis(20 * step)) {
            for call in dialer.dial(Time(now)) {
                match call {
                    Call::Handshake(edge) => begun.push((edge.port(), now)),
                    Call::Knock(edge) if answers(edge.port()) => dialer.answered(edge),
                    Call::Knock(_) => {}
                }
            }
        }
        begun
    }

    #[test]
    fn the_one_live_edge_of_24_is_found_within_3_seconds() {
        for live in 1..=24 {
            assert!(handshakes(3, |edge| edge == live).iter().any(|(edge, _)| *edge == live));
        }
    }

    #[test]
    fn a_fleet_that_is_down_costs_one_handshake_and_a_slow_one_few() {
        assert_eq!(handshakes(60, |_| false).len(), 1);
        assert!((20..30).contains(&handshakes(60, |_| true).len()));
    }

    #[test]
    fn a_lone_edge_gets_a_whole_round_of_knocks() {
        let edge = ([127, 0, 0, 1], 1).into();
        let mut dialer = Dialer::new(&[edge], 1);
        assert_eq!(dialer.dial(Time::default()), [Call::Handshake(edge)]);
        assert_eq!(dialer.dial(Time(ROUND)), [Call::Knock(edge); KNOCKS]);
    }

    #[test]
    fn a_pressed_console_looks_for_another_edge_sooner() {
        for (pressed, knocks_at) in [(false, 2000..2500), (true, 700..1200)] {
            let mut dialer = Dialer::new(&[([127, 0, 0, 1], 1).into()], 1);
            dialer.connected();
            dialer.sent(Time::default());
            dialer.press(pressed);
            let knocks = |ms: &u64| !dialer.dial(Time(Duration::from_millis(*ms))).is_empty();
            assert!(knocks_at.contains(&(0..5000).find(knocks).unwrap()));
        }
    }

    #[test]
    fn a_named_retry_time_is_kept() {
        let mut dialer = Dialer::new(&[([127, 0, 0, 1], 1).into()], 1);
        dialer.rebuffed(Time::default(), Some(Duration::from_secs(5)));
        assert!(dialer.dial(Time(Duration::from_millis(4999))).is_empty());
        assert_eq!(dialer.dial(Time(Duration::from_secs(5))).len(), 1);
    }
}
