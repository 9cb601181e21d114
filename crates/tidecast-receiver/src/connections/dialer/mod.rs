//! Which edge to connect to.
//!
//! A handshake costs both ends a millisecond and the line 3 kB, so a crowd that tried many at once
//! would keep a struggling fleet down. A console that needs an edge goes round the fleet with
//! probes, which cost next to nothing, and shakes hands with one that answers. Each handshake goes
//! to the edge that was dialled longest ago, so an edge that answers probes and is no use gets one
//! turn, like a dead one. As probes may be filtered, some handshakes don't wait for an answer.

mod tunnels;
mod turn;

use std::net::SocketAddr;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use tidecast_quic::{Availability, Probe};
use tidecast_wire::time::Time;

use self::turn::Turn;
use crate::stall::{FIRST_GAP, HOPELESS, HURRIED_GAP, LONGEST_SILENCE, PATIENCE, ROUND, STALL};
use crate::{Failure, Wait};

/// A console that full edges turn away asks again when the edge tells it to, and no sooner than
/// this. No other rest is longer, which keeps its silence short.
const QUEUE_REST: Duration = Duration::from_secs(3);
/// The gap after its unanswered probes. An edge that is out of CPU answers late, and must not be
/// asked more for that.
const QUEUE_GAP: Duration = Duration::from_millis(1500);
/// It hurries in this last part of its 10 s, which is time for a round of 24 edges and a handshake.
const QUEUE_HURRY: Duration = Duration::from_millis(2750);
/// A console that has neither blocks nor any answer goes round the fleet this often. One edge that
/// returns then gets seven tries in its 10 s, which is enough for a line that loses a fifth each way.
const OUTAGE_ROUND: Duration = Duration::from_millis(1250);
/// If another edge is overloaded, the console's own probably is too, and has this long to say so.
pub(super) const OVERLOADED_GRACE: Duration = Duration::from_millis(2500);
/// A download fails if one search rejects every edge within this long.
const REJECTION: Duration = Duration::from_secs(60);
const MAX_EDGES: usize = 256;

/// Why a console wants a new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[doc(hidden)]
pub enum Need {
    /// It has none.
    Connection,
    /// Its edge is silent, or no use. It keeps that connection until it has another.
    Replacement,
}

/// How fast to go round the fleet.
#[derive(Clone, Copy, PartialEq, Eq)]
#[doc(hidden)]
pub enum Pace {
    Steady,
    /// The console's silence is nearing its limit. A search that begins so late makes its first
    /// round twice as fast.
    Pressed,
    /// As fast as a line that loses many probes calls for.
    Hurried,
}

/// Something to send to an edge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[doc(hidden)]
pub enum Call {
    Handshake(SocketAddr),
    /// Ask whether it is there, and pass its answer to [`Dialer::answered`].
    Probe(SocketAddr),
}

/// Takes a console through the fleet's edges in an order of its own.
#[doc(hidden)]
pub struct Dialer {
    edges: Vec<Edge>,
    next_probed: usize,
    search: Option<Search>,
    /// No search begins before this.
    resting_until: Time,
    /// Times turned away since the console was last served.
    rebuffs: u32,
    /// Whether it was last turned away for want of room. It then asks with probes alone.
    is_queueing: bool,
    /// Whether that has happened since it last had a place.
    was_crowded_out: bool,
    turn: Turn,
    /// Whether the last edge to turn it away was out of service. Others may be too, so it asks before it shakes hands.
    doubts_fleet: bool,
    /// Whether blocks are coming by channels or from a relay.
    pub has_data: bool,
    /// Whether its edge has no majority, and is keeping its connection.
    pub is_suspended: bool,
    /// Whether it has a place to lose, and so shakes hands only with an edge that has said that it has room.
    pub needs_invitation: bool,
    /// Whether it is a relay or a publisher.
    pub goes_first: bool,
    /// The last edge to say that it was full.
    last_full: Option<usize>,
    /// The last edge to answer a probe, and when.
    last_answer: Option<(usize, Time)>,
    /// Whether the line may be what loses the probes, so that a few would not be enough.
    pub persists: bool,
    /// Whether the way to the fleet is overfull. Another edge would then be no better.
    pub is_path_full: bool,
    /// How long the application has had neither a block nor a refusal.
    pub silence: Duration,
    rng: SmallRng,
}

struct Edge {
    address: SocketAddr,
    dialled: Option<Time>,
    /// When a handshake may follow its answer to a probe of this search.
    answered: Option<Time>,
    /// When its certificate or version was last not acceptable.
    rejected: Option<Time>,
    /// Whether it gets no turn for that. It may be renewed or upgraded, so it misses only one round.
    is_shunned: bool,
    has_bad_tunnel: bool,
}

struct Search {
    need: Need,
    probes: u32,
    next_probe: Time,
    /// The gap before that.
    gap: Duration,
    handshakes: u32,
    /// The last handshake, or else the search's start.
    last_handshake: Time,
    /// When it began, or the last rest that an edge's answer called for ends.
    asks_from: Time,
    /// When an edge first said since then that it is open.
    invited: Option<Time>,
    /// The last edge to say so.
    last_open: Option<SocketAddr>,
    /// When any last said that it takes consoles.
    welcomed: Option<Time>,
    last_answer: Option<Time>,
    began_pressed: bool,
    is_pressed: bool,
}

impl Dialer {
    pub fn new(edges: &[SocketAddr], seed: u64) -> Self {
        let (known, next_probed, search, resting_until, rebuffs, last_answer) = Default::default();
        let rng = SmallRng::seed_from_u64(seed);
        let mut dialer = Self {
            edges: known,
            next_probed,
            search,
            resting_until,
            rebuffs,
            is_queueing: false,
            was_crowded_out: false,
            turn: Turn::default(),
            doubts_fleet: false,
            has_data: false,
            is_suspended: false,
            needs_invitation: false,
            goes_first: false,
            last_full: None,
            last_answer,
            persists: false,
            is_path_full: false,
            silence: Duration::ZERO,
            rng,
        };
        dialer.learn(edges);
        dialer
    }

    /// Adds edges that the console did not know of.
    pub fn learn(&mut self, addresses: &[SocketAddr]) {
        let known = self.edges.len();
        for &address in addresses {
            if self.edge(address).is_none() && self.edges.len() < MAX_EDGES {
                let (dialled, answered, rejected, is_shunned, has_bad_tunnel) = Default::default();
                self.edges.push(Edge {
                    address,
                    dialled,
                    answered,
                    rejected,
                    is_shunned,
                    has_bad_tunnel,
                });
            }
        }
        self.edges[known..].shuffle(&mut self.rng);
    }

    /// The fleet's edges, in the console's own order.
    pub fn edges(&self) -> impl ExactSizeIterator<Item = SocketAddr> + Clone {
        self.edges.iter().map(|edge| edge.address)
    }

    /// Starts, goes on with or ends the search for an edge.
    pub fn set_need(&mut self, now: Time, need: Option<Need>) {
        for edge in &mut self.edges {
            edge.rejected.take_if(|at| need.is_none() || now - *at >= REJECTION);
            edge.has_bad_tunnel &= need.is_some();
            edge.is_shunned = edge.rejected.is_some()
                && edge.rejected.max(edge.dialled).is_some_and(|at| now - at < ROUND);
        }
        if self.search.as_ref().map(|search| search.need) == need {
            return;
        }
        self.edges.iter_mut().for_each(|edge| edge.answered = None);
        // Consoles that met one fault together don't start together.
        let spread = if need == Some(Need::Connection) { Duration::ZERO } else { FIRST_GAP };
        let start = self.resting_until.max(now + spread.mul_f32(self.rng.random()));
        let start = start.max(self.turn.rests_until().unwrap_or(start));
        self.search = need.map(|need| Search {
            need,
            probes: 0,
            next_probe: start,
            gap: Duration::ZERO,
            handshakes: 0,
            last_handshake: start,
            asks_from: start,
            invited: None,
            last_open: None,
            welcomed: None,
            last_answer: None,
            began_pressed: false,
            is_pressed: false,
        });
    }

    pub fn need(&self) -> Option<Need> {
        self.search.as_ref().map(|search| search.need)
    }

    /// Whether it waits for a place in a full fleet.
    pub fn is_queueing(&self) -> bool {
        self.is_queueing
    }

    /// What it would say of itself in a datagram that is not to get it a turn.
    pub fn standing(&self, now: Time) -> Probe {
        let Self { has_data, is_suspended, goes_first, .. } = *self;
        let waited = self.turn.waited(now);
        Probe { has_data, is_suspended, has_turn: true, goes_first, knows_busy_links: true, waited }
    }

    /// Since when it has queued. A new download may take that over from an earlier one.
    pub fn queued_since(&mut self) -> &mut Option<Time> {
        &mut self.turn.queued_since
    }

    /// What to say in a probe that [`Self::dial`] has called for.
    pub fn probe(&mut self, now: Time) -> Probe {
        Probe { has_turn: !self.turn.ask_for_one(now), ..self.standing(now) }
    }

    /// The next call that is due.
    pub fn dial(&mut self, now: Time, pace: Pace) -> Option<Call> {
        if self.turn.must_ask_early(now, self.has_data, self.silence)
            && let Some(search) = &mut self.search
        {
            (search.next_probe, search.asks_from) = (now, now);
        }
        if let Some((index, _)) = self.next_handshake().filter(|(_, due)| now >= *due) {
            let (search, edge) = (self.search.as_mut()?, &mut self.edges[index]);
            if search.handshakes == 0 && search.need == Need::Connection {
                // Until probes are known to pass, one goes along, to find out.
                (self.next_probed, search.next_probe) = if self.last_answer.is_some() {
                    (index + 1, now + 2 * FIRST_GAP)
                } else {
                    (index, now)
                };
            }
            // Another try at a rejected edge must not put off the others' turns.
            edge.is_shunned = edge.rejected.is_some();
            if !edge.is_shunned {
                (search.handshakes, search.last_handshake) = (search.handshakes + 1, now);
            }
            (edge.dialled, edge.answered) = (Some(now), None);
            return Some(Call::Handshake(edge.address));
        }
        let is_lost = self.is_outage() && self.silence >= STALL && !self.is_path_full;
        let search = self.search.as_mut().filter(|search| now >= search.next_probe)?;
        let count = self.edges.len();
        let until_hurry = LONGEST_SILENCE.saturating_sub(self.silence + QUEUE_HURRY);
        // A console that queues probes too slowly to get round a fleet that is mostly dead.
        let is_repeat = self.is_queueing && search.probes % 2 == 1 && !until_hurry.is_zero();
        // On a lossy line, every other probe goes to the edge that is likeliest to run.
        let is_spare = pace == Pace::Hurried && !self.is_queueing && search.probes % 2 == 1;
        // So it does for a while if only an edge that is out of service answers.
        let is_doubted = self.doubts_fleet && search.probes % 2 == 1;
        let likeliest = self.last_answer.filter(|(_, at)| {
            is_spare && now - *at < LONGEST_SILENCE
                || is_doubted && (PATIENCE..3 * PATIENCE).contains(&(now - *at))
        });
        let repeated = self.last_full.filter(|_| is_repeat).or(likeliest.map(|(edge, _)| edge));
        let index = repeated
            .into_iter()
            .chain((self.next_probed..).take(count).map(|index| index % count))
            .find(|&index| !self.edges[index].is_shunned)?;
        search.is_pressed = pace == Pace::Pressed;
        search.began_pressed |= search.probes == 0 && search.is_pressed;
        let is_late = search.began_pressed && (search.probes as usize) < count;
        // A small fleet's round has so few probes that loss can take them all.
        let is_last_chance = until_hurry.is_zero()
            && self.silence < LONGEST_SILENCE
            && search.last_answer.is_none_or(|at| !self.is_queueing && now - at > QUEUE_REST)
            && !self.is_path_full;
        let longest = if self.persists || is_last_chance { 2 * HURRIED_GAP } else { ROUND };
        let gap = match pace {
            _ if self.is_queueing && self.silence >= LONGEST_SILENCE => ROUND / count.max(3) as u32,
            _ if self.is_queueing => until_hurry.mul_f32(0.6).clamp(HURRIED_GAP, QUEUE_GAP),
            _ if self.edges[index].dialled == Some(now) => 2 * FIRST_GAP,
            Pace::Hurried => HURRIED_GAP,
            _ if is_lost => {
                longest.min(OUTAGE_ROUND / count.clamp(3, 24) as u32).min(ROUND / count as u32)
            }
            // It is in no hurry, and a crowd's probes must not grow with the fleet.
            _ if self.has_data => {
                longest.min(doubled(search.probes)).min(ROUND / count.clamp(3, 8) as u32)
            }
            _ if is_late => longest.min(ROUND / 2 / count.max(3) as u32),
            _ => longest.min(doubled(search.probes)).min(ROUND / count.max(3) as u32),
        };
        search.next_probe = now + gap.mul_f32(self.rng.random_range(0.8..1.2));
        (search.probes, search.gap) = (search.probes + 1, gap);
        if repeated != Some(index) {
            self.next_probed = index + 1;
        }
        Some(Call::Probe(self.edges[index].address))
    }

    /// Whether its search has been round the fleet with no answer. A whole crowd may then be
    /// searching, and will all have their first answers in the same second.
    pub fn is_outage(&self) -> bool {
        let count = self.edges.len();
        self.search
            .as_ref()
            .is_some_and(|it| it.last_answer.is_none() && it.probes as usize > count.max(3))
    }

    /// In an outage, gives the next probe's turn to a key pass. Every edge answers a pass, if only
    /// as it would a probe, so a fleet that returns need not get both.
    pub fn give_turn(&mut self, now: Time) -> Option<SocketAddr> {
        let (count, is_outage) = (self.edges.len(), self.is_outage());
        // While its 10 s run out, probes go far more often than passes do.
        let is_pressed = (STALL..LONGEST_SILENCE).contains(&self.silence);
        let search = self.search.as_mut().filter(|_| is_outage && !is_pressed)?;
        let index = self.next_probed.checked_rem(count)?;
        search.next_probe = search.next_probe.clamp(now, now + search.gap) + search.gap;
        self.next_probed = index + 1;
        Some(self.edges[index].address)
    }

    /// An edge gave a key for a pass. It is probed next, once the key has had time to bring blocks,
    /// unless the console's 10 s are running out.
    pub fn answered_pass(&mut self, now: Time, address: SocketAddr) {
        let (Some(index), Some(search)) = (self.edge(address), &mut self.search) else { return };
        if search.last_answer.is_none() {
            let is_pressed = (STALL..LONGEST_SILENCE).contains(&self.silence);
            let rest = if is_pressed { 0.0 } else { self.rng.random_range(0.5..1.0) };
            (self.next_probed, search.next_probe) = (index, now + PATIENCE.mul_f32(rest));
        }
    }

    /// An edge has sent a handshake on to another, after this `round_trip`. It gets the next, if that one has not
    /// answered in its time.
    pub fn directed(&mut self, now: Time, address: SocketAddr, round_trip: Duration) {
        if let Some(index) = self.edge(address) {
            self.edges[index].answered = Some(now + round_trip + FIRST_GAP);
        }
    }

    /// When [`Self::dial`] next has a call.
    pub fn deadline(&self) -> Option<Time> {
        let probe = self.search.as_ref().filter(|_| self.usable().next().is_some())?.next_probe;
        Some(self.next_handshake().map_or(probe, |(_, due)| due.min(probe)))
    }

    /// An edge answered a probe. Returns how long the console now rests, if it does.
    pub fn answered(
        &mut self,
        now: Time,
        address: SocketAddr,
        availability: Availability,
    ) -> Option<Duration> {
        let index = self.edge(address)?;
        self.last_answer = Some((index, now));
        let is_back = self.is_outage() && self.silence >= LONGEST_SILENCE;
        let search = self.search.as_mut()?;
        search.last_answer = Some(now);
        if availability.outage().is_some() {
            // The first few rests are short, since only some edges may be cut off.
            self.rebuffs = self.rebuffs.saturating_add((now >= search.asks_from).into());
            self.doubts_fleet = true;
            let rest = backoff(25, self.rebuffs).min(Availability::OUTAGE_WAIT);
            let rest = rest.mul_f32(self.rng.random_range(0.5..1.0));
            self.edges[index].answered = None;
            search.rest_until(self.turn.rests_until().unwrap_or(now).max(now + rest));
            return Some(rest);
        }
        if let Some((_, named)) = availability.queueing() {
            // Other edges are asked at once the first time, as one full edge says little of them.
            (self.is_queueing, search.asks_from, search.invited) = (true, now, None);
            self.was_crowded_out |= self.is_path_full || is_back;
            self.last_full = std::mem::replace(&mut self.was_crowded_out, true).then_some(index);
            self.last_full?;
            let named =
                named.min(Availability::LONGEST_WAIT).mul_f32(self.rng.random_range(0.9..1.0));
            let gap = QUEUE_REST.mul_f32(self.rng.random_range(0.7..1.0)).max(named);
            let turn = self.turn.take(now, gap, self.has_data);
            search.rest_until(turn);
            return Some(turn - now);
        }
        search.welcomed = Some(now);
        let overloaded = availability == Availability::Congested;
        // If it was the path that failed, the old connection answers first, and saves a handshake.
        let grace = match search.need {
            Need::Connection => Duration::ZERO,
            _ if overloaded && !search.is_pressed => OVERLOADED_GRACE,
            _ => FIRST_GAP,
        };
        match overloaded {
            true => (search.asks_from, search.invited) = (now + grace, None),
            false => {
                (search.invited, search.last_open) = (search.invited.or(Some(now)), Some(address))
            }
        }
        let edge = &mut self.edges[index];
        let is_being_dialled = edge.dialled.is_some_and(|at| now - at < 4 * FIRST_GAP);
        if !is_being_dialled {
            edge.answered.get_or_insert(now + grace);
            if overloaded {
                search.next_probe = search.next_probe.max(now + grace / 2);
            }
        }
        None
    }

    /// Whether its search should have had a connection or a refusal by now.
    pub fn has_failed(&self, now: Time) -> bool {
        self.search.as_ref().is_some_and(|search| match (search.invited, search.need) {
            (Some(invited), _) => now >= invited + PATIENCE,
            (None, Need::Connection) => now >= search.asks_from + PATIENCE,
            // Its own edge has already had its time.
            (None, Need::Replacement) => now >= search.asks_from + 2 * FIRST_GAP,
        })
    }

    /// An edge's certificate or version was not acceptable. Returns that once it is true of all.
    pub fn rejected(
        &mut self,
        now: Time,
        address: SocketAddr,
        failure: Failure,
    ) -> Option<Failure> {
        let index = self.edge(address)?;
        let edge = &mut self.edges[index];
        (edge.is_shunned, edge.answered) = (true, None);
        // It has cost the fleet nothing, so the next handshake need not wait.
        if let (None, Some(search)) = (edge.rejected.replace(now), &mut self.search) {
            search.handshakes = search.handshakes.saturating_sub(1);
        }
        self.edges.iter().all(|edge| edge.rejected.is_some()).then_some(failure)
    }

    pub fn has_rejected(&self, address: SocketAddr) -> bool {
        self.edge(address).is_some_and(|index| self.edges[index].rejected.is_some())
    }

    /// An edge made an offer, so the console no longer waits for a place.
    pub fn admitted(&mut self) {
        (self.is_queueing, self.was_crowded_out, self.doubts_fleet) = (false, false, false);
        self.turn = Turn::default();
    }

    /// A block has come while it had a place.
    pub fn served(&mut self) {
        self.rebuffs = 0;
        self.admitted();
    }

    /// The connection was lost.
    pub fn lost(&mut self, now: Time) {
        let jitter = FIRST_GAP.mul_f32(self.rng.random());
        self.restart(now + jitter);
    }

    /// An edge turned the console away, for `retry_after` if it said.
    pub fn rebuffed(&mut self, now: Time, retry_after: Option<Duration>) {
        (self.rebuffs, self.is_queueing) = (self.rebuffs.saturating_add(1), false);
        let least = if retry_after.is_some() { 25 } else { 250 };
        let backoff = backoff(least, self.rebuffs).min(QUEUE_REST);
        let backoff = backoff.mul_f32(self.rng.random_range(0.5..1.0));
        self.restart(now + backoff.max(retry_after.unwrap_or_default()));
    }

    /// The last edge to turn the console away had no room for it.
    pub fn crowded_out(&mut self) {
        (self.is_queueing, self.was_crowded_out) = (true, true);
    }

    /// The last edge to turn the console away was out of service.
    pub fn met_outage(&mut self) {
        self.doubts_fleet = true;
    }

    /// What the search has found so far, unless the console is resting after a refusal, or has
    /// only just ended its rest.
    pub fn finding(&self, now: Time) -> Option<Wait> {
        let search = self.search.as_ref().filter(|_| now >= self.resting_until + 2 * FIRST_GAP)?;
        // By then a console that queues has asked again the edge that last said it was full.
        if (self.is_queueing || self.doubts_fleet) && now < search.asks_from + PATIENCE {
            return None;
        }
        let foreign =
            self.edges.iter().filter(|it| it.rejected.is_some() || it.has_bad_tunnel).count();
        let is_welcome = search.welcomed.is_some_and(|at| now - at < LONGEST_SILENCE);
        Some(if self.edges.is_empty() {
            Wait::NoAddress
        } else if is_welcome && search.handshakes > 1 && !self.is_queueing {
            Wait::NoHandshake
        } else {
            Wait::NoAnswer { foreign }
        })
    }

    fn restart(&mut self, at: Time) {
        (self.search, self.resting_until) = (None, at);
    }

    /// The edge for the next handshake, and when that is due.
    fn next_handshake(&self) -> Option<(usize, Time)> {
        let Search { need, handshakes, last_handshake: last, .. } = *self.search.as_ref()?;
        let answered =
            self.usable().filter_map(|(index, edge)| Some((edge.dialled, index, edge.answered?)));
        if let Some((_, index, ready)) = answered.min() {
            let gap = handshakes.checked_sub(1).map_or(Duration::ZERO, doubled);
            return Some((index, ready.max(last + gap.min(QUEUE_REST))));
        }
        if self.needs_invitation {
            return None;
        }
        let can_ask_first = self.last_answer.is_some() && (self.doubts_fleet || self.has_data);
        let gap = match (need, handshakes) {
            (Need::Connection, 0) if !self.is_queueing && !can_ask_first => Duration::ZERO,
            _ if self.last_answer.is_some() => HOPELESS,
            _ => doubled(handshakes + 1).min(HOPELESS / 2),
        };
        let (_, index) = self.usable().map(|(index, edge)| (edge.dialled, index)).min()?;
        Some((index, last + gap))
    }

    fn usable(&self) -> impl Iterator<Item = (usize, &Edge)> {
        self.edges.iter().enumerate().filter(|(_, edge)| !edge.is_shunned)
    }

    fn edge(&self, address: SocketAddr) -> Option<usize> {
        self.edges.iter().position(|edge| edge.address == address)
    }
}

impl Search {
    fn rest_until(&mut self, end: Time) {
        (self.probes, self.next_probe, self.began_pressed) = (0, end, false);
        // Probes are getting through, so there is no call for a handshake without an answer.
        (self.last_handshake, self.asks_from) = (end, end);
    }
}

fn backoff(least_millis: u64, rebuffs: u32) -> Duration {
    Duration::from_millis(least_millis << rebuffs.min(8))
}

fn doubled(times: u32) -> Duration {
    FIRST_GAP * (1 << times.min(8))
}

#[cfg(test)]
mod tests;
