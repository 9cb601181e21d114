//! Which source of blocks takes a console's orders: a relay that its edge has named, or the edge.
//!
//! A relay that fails in any way is rested, and the next is dialled. Orders wait for that only a
//! moment, and then go to the edge until some relay has accepted the console. Accepting is
//! no proof, since caches that share a slow origin all do that. So the relay after a failed one is on
//! *probation*, and if it sends too little, the edge takes over for a while.

#[cfg(feature = "summaries")]
mod light;
mod preference;
mod rest;
mod returns;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::SmallRng;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{ChannelStatus, Request};
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::relay::{
    MAX_NAMED_RELAYS, NamedRelay, RelayKey, RelayRequest, TICKET_LEAD, TICKET_RENEWAL,
};
use tidecast_wire::time::Time;

use self::preference::Preference;
use self::rest::Rest;
use super::assembly::Assembly;
use super::pace::{Pace, RelayedLine, Verdict};
use super::slow_line::SlowLine;
use crate::outbox::Outbox;
use crate::tuning::MEMORY;

/// A relay that owes blocks loses the orders once it has sent nothing for this long, besides the time that
/// so many bits take at the rate allowed.
const SILENCE: (Duration, u64) = (Duration::from_millis(1100), 24_000);
/// How long a relay has to accept a console, besides three round trips.
const ACCEPTANCE: Duration = Duration::from_millis(700);
/// How long orders wait for a relay. With [`SILENCE`], this bounds what a failure costs.
const GRACE: Duration = Duration::from_millis(1400);
/// The same after a slow relay. The rest is kept for the early returns to it, which may be in vain.
const GRACE_AFTER_SLOW: Duration = Duration::from_millis(400);
/// How long after a failure the next relay must be sending well, and for how long none is dialled if not.
const PROBATION: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(5));
/// If its first relay only trickles, a console leaves its line to the edge for this long. Another try
/// would hold up the edge's answers, before it has been able to measure the line.
const FIRST_MEASURE: Duration = Duration::from_secs(7);
/// A change of source loses the block that is arriving, so it can wait once that has taken this long.
const BLOCK_BEGUN: Duration = Duration::from_millis(250);
/// How often a console looks whether a relay's time is up.
const WATCH: Duration = Duration::from_millis(100);

/// Who answers orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Edge,
    /// The relay of the dial that has this number.
    Relay(u32),
}

/// Why a relay is left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RelayFault {
    /// It is dead, paused or out of reach.
    Silent,
    /// It is full, filling or damaged.
    Unavailable,
    Slow,
    /// It sent what no correct relay would.
    Lied,
}

/// What the console has on order, and the most that it allows.
#[derive(Clone, Copy)]
pub(super) struct Orders {
    pub any: bool,
    /// When the block that is arriving began to.
    pub arriving_since: Option<Time>,
    pub allowance_bps: f64,
}

pub(crate) struct Sources {
    pub layout: Layout,
    /// Whether it can use a cache.
    pub has_https: bool,
    /// Whether the edge has said that there are relays and that it has unicast of its own to spare,
    /// and the round trip to it.
    has_relays: bool,
    spare_unicast: bool,
    pub round_trip: Duration,
    named: Vec<NamedRelay>,
    named_at: Option<Time>,
    next_asking: Time,
    /// Its last request for tickets, until that has an answer, and when the first with none was.
    question: Option<(Time, RelayRequest)>,
    rests: BTreeMap<RelayKey, Rest>,
    visit: Option<Visit>,
    /// The visit to a relay that has fallen silent, until that resumes or another accepts the console.
    paused: Option<Visit>,
    probes: Vec<SocketAddr>,
    dials: u32,
    /// The source that was last chosen, and since when orders have had none.
    chosen: Option<Source>,
    waiting_since: Option<Time>,
    /// When a relay failed, until another has shown that it works.
    failed_at: Option<Time>,
    /// How long orders wait after that failure.
    grace: Duration,
    next_dial: Time,
    measures_until: Time,
    /// Whether the edge has named a better relay than the present one.
    has_better: bool,
    last_wanted: Time,
    pace: Pace,
    slow_line: SlowLine,
    preference: Option<Preference>,
    rng: SmallRng,
}

/// The relay that is being dialled or used.
struct Visit {
    relay: NamedRelay,
    dial: u32,
    is_accepted: bool,
    /// Whether its silence may be a pause. A relay that has failed, or has resumed, must first serve well.
    may_pause: bool,
    dialled: Time,
    /// When it was dialled, last sent a piece, or last owed nothing.
    heard: Time,
    /// The bytes that have been ordered from it and have not come. It may send no others.
    owed: u64,
    requests: VecDeque<Request>,
    assembly: Assembly,
}

impl Sources {
    pub(super) fn new(layout: Layout, slowest_line_bps: f64, seed: u64) -> Self {
        let (named, named_at, rests, visit, chosen, waiting_since) = Default::default();
        Self {
            layout: layout.stored(),
            has_https: false,
            has_relays: false,
            spare_unicast: false,
            round_trip: Duration::ZERO,
            named,
            named_at,
            next_asking: Time::default(),
            question: None,
            rests,
            visit,
            paused: None,
            probes: Vec::new(),
            dials: 0,
            chosen,
            waiting_since,
            failed_at: None,
            grace: GRACE,
            next_dial: Time::default(),
            measures_until: Time::default(),
            has_better: false,
            last_wanted: Time::default(),
            pace: Pace::new(slowest_line_bps),
            slow_line: SlowLine::default(),
            preference: None,
            rng: SmallRng::seed_from_u64(seed.rotate_left(32)),
        }
    }

    /// The relay to be connected to, and the number of that dial.
    pub fn relay(&self) -> Option<(u32, &NamedRelay)> {
        self.visit.as_ref().map(|visit| (visit.dial, &visit.relay))
    }

    /// The same, and any relay to stay connected to in case it resumes.
    pub fn relays(&self) -> impl Iterator<Item = (u32, &NamedRelay)> {
        self.visit.iter().chain(&self.paused).map(|visit| (visit.dial, &visit.relay))
    }

    /// Whether that relay has accepted the console.
    pub fn is_accepted(&self) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.is_accepted)
    }

    /// What relays have shown of the line, while one has the orders.
    pub fn relayed_line(&self) -> Option<RelayedLine> {
        matches!(self.chosen, Some(Source::Relay(_))).then_some(self.pace.line)
    }

    /// The next request for the connection of a dial.
    pub fn poll_request(&mut self, dial: u32) -> Option<Request> {
        let mut visits = self.visit.iter_mut().chain(&mut self.paused);
        visits.find(|visit| visit.dial == dial)?.requests.pop_front()
    }

    /// Takes in whether the edge has relays for the console, and unicast of its own to spare.
    pub fn take_status(&mut self, status: &ChannelStatus) {
        if status.has_relays && !self.has_relays {
            self.ask_again();
        }
        (self.has_relays, self.spare_unicast) = (status.has_relays, status.spare_unicast);
    }

    /// Whether blocks can come with no edge for now.
    pub fn is_independent(&self, now: Time) -> bool {
        self.visit.is_some() || self.candidate(now).is_some()
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        (self.visit.is_some() || self.waiting_since.is_some()).then_some(now + WATCH)
    }

    /// Takes in the edge's answer, which now and then puts a better relay before the present one.
    pub fn name(&mut self, now: Time, mut named: Vec<NamedRelay>) {
        named.truncate(MAX_NAMED_RELAYS);
        named.retain(|relay| self.has_https || !relay.is_cache);
        self.rests.retain(|_, rest| now - rest.end(false) < MEMORY);
        let current = self.visit.as_ref().map(|visit| visit.relay.key);
        let mut better = named.iter().take_while(|it| Some(it.key) != current);
        self.has_better = better.any(|relay| self.is_rested(now, relay.key));
        self.visit.take_if(|visit| !visit.renew(&named, self.layout));
        // The edge stops naming a relay whose pause lasts, but its ticket is good for longer.
        self.paused.iter_mut().for_each(|visit| _ = visit.renew(&named, self.layout));
        (self.named, self.named_at, self.question) = (named, Some(now), None);
    }

    pub fn accepted(&mut self, now: Time) {
        if let Some(visit) = self.visit.as_mut().filter(|visit| !visit.is_accepted) {
            (visit.is_accepted, visit.heard) = (true, now);
            self.paused = None;
        }
    }

    /// Hangs up on the relay, and rests it.
    pub fn fail(&mut self, now: Time, fault: RelayFault) {
        self.leave(now, fault);
    }

    /// Takes the orders from the relay, and rests it. Returns the visit that this ends.
    fn leave(&mut self, now: Time, fault: RelayFault) -> Option<Visit> {
        let visit = self.visit.take()?;
        let Visit { relay, is_accepted, dialled, heard, .. } = visit;
        // One that was left for this one may only have had a bad moment, and comes before the edge.
        if is_accepted && fault != RelayFault::Slow {
            self.pardon_slow();
        }
        // What it was told of the others may be seconds old, and one may have lost its copy since.
        if is_accepted {
            self.ask_again();
        }
        if self.slow_line.is_suspected(heard - dialled) {
            self.measures_until = now + FIRST_MEASURE;
        }
        tracing::debug!(relay = %relay.address, ?fault, "leaving a relay");
        if self.chosen != Some(Source::Edge) && self.failed_at.is_none() {
            self.failed_at = Some(now);
            self.grace = if fault == RelayFault::Slow { GRACE_AFTER_SLOW } else { GRACE };
        }
        let rest = Rest::new(now, &relay, fault, self.rests.get(&relay.key), &mut self.rng);
        self.rests.insert(relay.key, rest);
        Some(visit)
    }

    /// Has it ask its edge for tickets without waiting for their time.
    pub fn ask_again(&mut self) {
        self.next_asking = Time::default();
    }

    /// Has it ask a new edge for what the last one did not give.
    pub fn repeat_question(&mut self) {
        if self.question.is_some() {
            self.ask_again();
        }
    }

    /// The request for tickets that has had no answer, and since when, unless it has stopped asking.
    pub fn question(&self, now: Time) -> Option<(Time, &RelayRequest)> {
        let (since, question) = self.question.as_ref()?;
        (now < self.next_asking + GRACE).then_some((*since, question))
    }

    /// Where a relay's pieces are put together.
    pub(super) fn assembly(&mut self, source: Source) -> Option<&mut Assembly> {
        let visit = self.visit.as_mut().filter(|visit| source == Source::Relay(visit.dial));
        visit.map(|visit| &mut visit.assembly)
    }

    /// Counts a piece of a block, and returns whether its source had been asked for so much.
    pub(super) fn hear(&mut self, now: Time, source: Source, bytes: usize) -> bool {
        // The edge's last pieces take the line from a relay that has just got the orders.
        if self.chosen == Some(source) || source == Source::Edge {
            self.pace.count(bytes);
        }
        self.slow_line.count(bytes);
        let Some(visit) = self.visit.as_mut().filter(|_| source != Source::Edge) else {
            return true;
        };
        if bytes > 0 {
            visit.heard = now;
        }
        visit.owed.checked_sub(bytes as u64).map(|owed| visit.owed = owed).is_some()
    }

    pub(super) fn send(&mut self, source: Source, request: Request, outbox: &mut Outbox) {
        match &mut self.visit {
            _ if source == Source::Edge => outbox.send(request),
            Some(visit) if source == Source::Relay(visit.dial) => {
                if let Request::Fetch(blocks) = &request {
                    visit.owed +=
                        blocks.iter().map(|it| self.layout.proven_len(*it) as u64).sum::<u64>();
                }
                visit.requests.push_back(request);
            }
            _ => {}
        }
    }

    /// The source that is to have the orders now, unless they are to wait.
    pub(super) fn choose(
        &mut self,
        now: Time,
        orders: Orders,
        outbox: &mut Outbox,
    ) -> Option<Source> {
        let rested = now - self.last_wanted;
        // Tickets are renewed only while there are orders.
        if rested > TICKET_RENEWAL {
            (self.visit, self.paused, self.chosen) = (None, None, None);
        }
        // No source is to blame for a time with no orders, or one that the console slept through.
        if !orders.any {
            let idle =
                self.visit.iter_mut().filter(|it| it.is_accepted || self.preference.is_none());
            idle.for_each(|visit| visit.heard = now);
            (self.waiting_since, self.failed_at) = (None, None);
            self.pace.restart(now);
            self.seek_preferred(now, orders.allowance_bps, outbox);
            return self.chosen;
        }
        // Some of each sleep counts, or a console that is always late would never leave a dead relay.
        if let Some(slept) = rested.checked_sub(SILENCE.0 / 2) {
            let heard = self.visit.as_mut().map(|visit| &mut visit.heard);
            let clocks = [heard, self.waiting_since.as_mut(), self.failed_at.as_mut()];
            clocks.into_iter().flatten().for_each(|since| *since = now.min(*since + slept));
            self.pace.restart(now);
        }
        self.last_wanted = now;
        let is_edge = self.chosen == Some(Source::Edge);
        match self.spare_unicast {
            true => {
                self.slow_line.measure(rested.min(SILENCE.0 / 2), is_edge, orders.allowance_bps)
            }
            // An edge that rations its unicast is slow on any line.
            false => self.slow_line.forget(),
        }
        self.judge(now, orders.allowance_bps);
        self.watch_silent_relays(now);
        let is_asking = self.ask(now, outbox);
        let is_mid_block = orders.arriving_since.is_some_and(|since| now - since > BLOCK_BEGUN);
        if !is_mid_block && std::mem::take(&mut self.has_better) {
            self.visit = None;
        }
        // A relay that has failed before may do so again, and on a slow line no block would ever end.
        let can_wait = is_mid_block && is_edge;
        if self.visit.is_none()
            && let Some(&relay) = self.candidate(now)
            && !(can_wait && self.rests.get(&relay.key).is_some_and(|it| it.early_end.is_none()))
        {
            self.dial(now, relay);
        }
        let wait_ends =
            self.failed_at.map_or(self.waiting_since.unwrap_or(now) + GRACE, |at| at + self.grace);
        let may_wait = !is_edge && (is_asking || self.visit.is_some()) && now < wait_ends;
        let source = match &self.visit {
            Some(visit) if visit.is_accepted => Some(Source::Relay(visit.dial)),
            _ => (!may_wait && !self.bars_edge()).then_some(Source::Edge),
        };
        self.waiting_since = source.is_none().then(|| self.waiting_since.unwrap_or(now));
        self.failed_at.take_if(|_| source == Some(Source::Edge));
        if std::mem::replace(&mut self.chosen, source) != source {
            tracing::debug!(?source, allowance_bps = orders.allowance_bps, "moving the orders");
            self.pace.restart(now);
            // An early return may be in vain, so it has half of a probation.
            let rest = self.visit.as_ref().and_then(|visit| self.rests.get(&visit.relay.key));
            if is_edge && rest.is_some_and(|rest| now < rest.end(false)) {
                self.failed_at = Some(now - PROBATION.0 / 2);
            }
        }
        source
    }

    fn dial(&mut self, now: Time, relay: NamedRelay) {
        self.has_better = false;
        self.dials += 1;
        let visit = Visit {
            relay,
            dial: self.dials,
            is_accepted: false,
            may_pause: !self.rests.contains_key(&relay.key),
            dialled: now,
            heard: now,
            owed: 0,
            requests: VecDeque::new(),
            assembly: Assembly::of_relay(),
        };
        self.visit.insert(visit).show(relay, self.layout);
    }

    /// Asks for relays if that is due. With no edge to ask, that is left to its pass. Returns whether it has no
    /// fresh answer yet.
    pub fn ask(&mut self, now: Time, outbox: &mut Outbox) -> bool {
        let has_use = self.has_relays || self.visit.is_some();
        if has_use && now >= self.next_asking {
            let since = self.question(now).map_or(now, |(since, _)| since);
            self.next_asking = now + TICKET_RENEWAL;
            let current = self.visit.as_ref().map(|visit| visit.relay.key);
            let (https, by_choice) = (self.has_https, self.preference.is_some());
            let question = RelayRequest::Name { current, https, by_choice };
            if outbox.may_ask() {
                outbox.send(Request::Relay(question.clone()));
            }
            self.question = Some((since, question));
        }
        has_use && !self.has_fresh_tickets(now)
    }

    fn judge(&mut self, now: Time, mut allowance_bps: f64) {
        if let Some(visit) = &self.visit {
            allowance_bps = allowance_bps.min(visit.relay.ticket.rate_bps as f64);
            let patience = match visit.is_accepted {
                true => SILENCE.0 + time_to_send(SILENCE.1, allowance_bps as u64),
                false => ACCEPTANCE + 3 * self.round_trip,
            };
            if now - visit.heard > patience {
                let left = self.leave(now, RelayFault::Silent);
                // On a slow line its late pieces would only get in the edge's way.
                if now >= self.measures_until && !self.slow_line.is_found() {
                    self.paused =
                        left.filter(|it| it.is_accepted && it.may_pause).or(self.paused.take());
                }
                return;
            }
        }
        let Some(source) = self.chosen else { return };
        if self.failed_at.is_some_and(|at| now - at >= PROBATION.0)
            && self.relay().is_some_and(|(dial, _)| source == Source::Relay(dial))
            && let Some(is_poor) = self.pace.has_begun_poorly(now, allowance_bps, SILENCE.1)
        {
            if is_poor {
                self.next_dial = now + PROBATION.1;
                return self.fail(now, RelayFault::Slow);
            }
            self.failed_at = None;
        }
        let (is_relay, has_other) = (source != Source::Edge, self.candidate(now).is_some());
        match self.pace.judge(now, allowance_bps, (is_relay, has_other)) {
            Some(Verdict::Slow) => self.fail(now, RelayFault::Slow),
            Some(Verdict::LineIsSlow) => self.pardon_slow(),
            Some(Verdict::Fine) if is_relay => {
                if let Some(visit) = &mut self.visit {
                    self.rests.remove(&visit.relay.key);
                    visit.may_pause = true;
                }
            }
            _ => {}
        }
    }

    fn pardon_slow(&mut self) {
        if !self.slow_line.is_found() {
            self.next_dial = Time::default();
            self.rests.retain(|_, rest| rest.fault != RelayFault::Slow);
        }
    }

    fn has_fresh_tickets(&self, now: Time) -> bool {
        self.named_at.is_some_and(|at| now - at < TICKET_LEAD - GRACE)
    }

    /// The best relay to dial next.
    fn candidate(&self, now: Time) -> Option<&NamedRelay> {
        let current = self.visit.as_ref().map(|visit| visit.relay.key);
        let is_free = |key| current != Some(key) && self.is_rested(now, key);
        self.named.iter().find(|relay| is_free(relay.key)).filter(|_| self.has_fresh_tickets(now))
    }

    fn is_rested(&self, now: Time, key: RelayKey) -> bool {
        let end = |rest: &Rest| match self.slow_line.is_found() {
            true => rest.end_on_slow_line(),
            false => rest.end(self.chosen == Some(Source::Edge)),
        };
        now >= self.next_dial.max(self.measures_until)
            && self.rests.get(&key).is_none_or(|rest| now >= end(rest))
    }
}

impl Visit {
    /// Shows its relay any new ticket, and returns whether the edge still names that.
    fn renew(&mut self, named: &[NamedRelay], layout: Layout) -> bool {
        let is_same =
            |it: &&NamedRelay| (it.key, it.address) == (self.relay.key, self.relay.address);
        let Some(&renewed) = named.iter().find(is_same) else { return false };
        if renewed != self.relay {
            self.show(renewed, layout);
        }
        true
    }

    fn show(&mut self, relay: NamedRelay, layout: Layout) {
        self.relay = relay;
        self.requests
            .push_back(Request::Relay(RelayRequest::Show { layout, ticket: relay.ticket }));
    }
}
