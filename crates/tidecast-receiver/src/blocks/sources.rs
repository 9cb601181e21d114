//! Which source of blocks takes a console's orders: a relay that its edge has named, or the edge.
//!
//! A relay that fails in any way is rested, and the next is dialled. Orders wait for that only a
//! moment, and then go to the edge until some relay has accepted the console. Accepting is
//! no proof, since caches that share a slow origin all do that. So the relay after a failed one is on
//! *probation*, and if it sends too little, the edge takes over for a while.

#[cfg(feature = "summaries")]
mod light;
mod preference;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tidecast_wire::layout::Layout;
use tidecast_wire::message::Request;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::relay::{
    MAX_NAMED_RELAYS, NamedRelay, RelayKey, RelayRequest, TICKET_LEAD, TICKET_RENEWAL,
};
use tidecast_wire::time::Time;

use self::preference::Preference;
use super::pace::{Pace, Verdict};
use super::slow_line::SlowLine;
use crate::outbox::Outbox;
use crate::tuning::MEMORY;

/// A relay that owes blocks is dead once it has sent nothing for this long, besides the time that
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
/// A relay that has failed rests about the first time, doubled for each failure in a row, up to about
/// the second. One that is slow or wrong rests that long at once, since only using it shows whether
/// it still is. But a console at its edge loads the backbone, so that returns early to a slow one.
const REST: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(32));
/// On a very slow line a try costs seconds and seldom works, so there is only one in about this long.
const SLOW_LINES_REST: Duration = Duration::from_secs(50);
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
    /// It is dead, full, filling or damaged.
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
    /// Whether the edge has said that there are relays and that it has unicast to spare, and the
    /// round trip to it.
    pub has_relays: bool,
    pub spare_unicast: bool,
    pub round_trip: Duration,
    named: Vec<NamedRelay>,
    named_at: Option<Time>,
    next_asking: Time,
    rests: BTreeMap<RelayKey, Rest>,
    visit: Option<Visit>,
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
}

struct Rest {
    since: Time,
    /// From 0.5 to 1.5.
    spread: f32,
    fault: RelayFault,
    failures: u32,
}

/// The relay that is being dialled or used.
struct Visit {
    relay: NamedRelay,
    is_accepted: bool,
    dialled: Time,
    /// When it was dialled, last sent a piece, or last owed nothing.
    heard: Time,
    /// The bytes that have been ordered from it and have not come. It may send no others.
    owed: u64,
    requests: VecDeque<Request>,
}

impl Sources {
    pub(super) fn new(layout: Layout, slowest_line_bps: f64) -> Self {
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
            rests,
            visit,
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
        }
    }

    /// The relay to be connected to, and the number of that dial.
    pub fn relay(&self) -> Option<(u32, &NamedRelay)> {
        self.visit.as_ref().map(|visit| (self.dials, &visit.relay))
    }

    /// Whether that relay has accepted the console.
    pub fn is_accepted(&self) -> bool {
        self.visit.as_ref().is_some_and(|visit| visit.is_accepted)
    }

    pub fn poll_request(&mut self) -> Option<Request> {
        self.visit.as_mut()?.requests.pop_front()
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
        if let Some(visit) = &mut self.visit {
            match named
                .iter()
                .find(|it| (it.key, it.address) == (visit.relay.key, visit.relay.address))
            {
                Some(renewed) if *renewed != visit.relay => visit.show(*renewed, self.layout),
                Some(_) => {}
                None => self.visit = None,
            }
        }
        (self.named, self.named_at) = (named, Some(now));
    }

    pub fn accepted(&mut self, now: Time) {
        if let Some(visit) = self.visit.as_mut().filter(|visit| !visit.is_accepted) {
            (visit.is_accepted, visit.heard) = (true, now);
        }
    }

    /// Leaves the relay, and rests it.
    pub fn fail(&mut self, now: Time, fault: RelayFault) {
        let Some(Visit { relay, is_accepted, dialled, heard, .. }) = self.visit.take() else {
            return;
        };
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
        let failures = self.rests.get(&relay.key).map_or(0, |rest| rest.failures);
        // Tickets differ at random, so a crowd does not come back together.
        let spread = 0.5 + f32::from(relay.ticket.tag[0]) / 256.0;
        if self.chosen != Some(Source::Edge) && self.failed_at.is_none() {
            self.failed_at = Some(now);
            self.grace = if fault == RelayFault::Slow { GRACE_AFTER_SLOW } else { GRACE };
        }
        self.rests.insert(relay.key, Rest { since: now, spread, fault, failures: failures + 1 });
    }

    /// Has it ask its edge for tickets without waiting for their time.
    pub fn ask_again(&mut self) {
        self.next_asking = Time::default();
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
            Some(visit) if source == Source::Relay(self.dials) => {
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
            (self.visit, self.chosen) = (None, None);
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
        self.slow_line.measure(rested.min(SILENCE.0 / 2), is_edge, orders.allowance_bps);
        self.judge(now, orders.allowance_bps);
        let is_asking = self.ask(now, outbox);
        let is_mid_block = orders.arriving_since.is_some_and(|since| now - since > BLOCK_BEGUN);
        if !is_mid_block && std::mem::take(&mut self.has_better) {
            self.visit = None;
        }
        // A relay that has failed before may do so again, and on a slow line no block would ever end.
        let can_wait = is_mid_block && is_edge;
        if self.visit.is_none()
            && let Some(&relay) = self.candidate(now)
            && !(can_wait && self.rests.contains_key(&relay.key))
        {
            self.dial(now, relay);
        }
        let wait_ends =
            self.failed_at.map_or(self.waiting_since.unwrap_or(now) + GRACE, |at| at + self.grace);
        let may_wait = !is_edge && (is_asking || self.visit.is_some()) && now < wait_ends;
        let source = match &self.visit {
            Some(visit) if visit.is_accepted => Some(Source::Relay(self.dials)),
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
        let (is_accepted, owed, requests) = Default::default();
        self.visit
            .insert(Visit { relay, is_accepted, dialled: now, heard: now, owed, requests })
            .show(relay, self.layout);
        self.dials += 1;
    }

    /// Asks the edge for relays if that is due. Returns whether it has no fresh answer yet.
    fn ask(&mut self, now: Time, outbox: &mut Outbox) -> bool {
        let has_use = self.has_relays || self.visit.is_some();
        if has_use && outbox.connected && now >= self.next_asking {
            self.next_asking = now + TICKET_RENEWAL;
            let current = self.visit.as_ref().map(|visit| visit.relay.key);
            let (https, by_choice) = (self.has_https, self.preference.is_some());
            outbox.send(Request::Relay(RelayRequest::Name { current, https, by_choice }));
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
                return self.fail(now, RelayFault::Unavailable);
            }
        }
        let Some(source) = self.chosen else { return };
        if self.failed_at.is_some_and(|at| now - at >= PROBATION.0)
            && source == Source::Relay(self.dials)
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
                self.visit.iter().for_each(|visit| _ = self.rests.remove(&visit.relay.key));
            }
            _ => {}
        }
    }

    fn pardon_slow(&mut self) {
        if !self.is_line_slow() {
            self.next_dial = Time::default();
            self.rests.retain(|_, rest| rest.fault != RelayFault::Slow);
        }
    }

    /// An edge that has nothing to spare is slow on any line.
    fn is_line_slow(&self) -> bool {
        self.spare_unicast && self.slow_line.is_found()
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
        let end = |rest: &Rest| match self.is_line_slow() {
            true => rest.since + SLOW_LINES_REST + REST.0.mul_f32(rest.spread),
            false => rest.end(self.chosen == Some(Source::Edge)),
        };
        now >= self.next_dial.max(self.measures_until)
            && self.rests.get(&key).is_none_or(|rest| now >= end(rest))
    }
}

impl Rest {
    fn end(&self, is_early: bool) -> Time {
        let is_short =
            self.fault == RelayFault::Unavailable || self.fault == RelayFault::Slow && is_early;
        let short = REST.1.min(REST.0 * (1 << (self.failures - 1).min(8)));
        self.since + if is_short { short } else { REST.1 }.mul_f32(self.spread)
    }
}

impl Visit {
    fn show(&mut self, relay: NamedRelay, layout: Layout) {
        self.relay = relay;
        self.requests
            .push_back(Request::Relay(RelayRequest::Show { layout, ticket: relay.ticket }));
    }
}
