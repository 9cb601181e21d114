//! Serves a share of a relay's consoles: checks their tickets, and takes them in turn.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidecast_quic::{Availability, Probe};
use tidecast_wire::ids::ConsoleId;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{Message, Notice, Request, ToConsole, ToEdge};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::{Grant, Lease, RelayNotice, RelayRequest, Ticket};
use tidecast_wire::studio::CopyId;
use tidecast_wire::time::Time;

use super::connections::{Connections, SessionId, Tell};
use super::fetches::{Fetches, PaidBits};
use super::lateness::Lateness;
use super::service::Service;
use super::strain::Strain;
use super::turns::Turns;
use crate::base::blocks::Blocks;
use crate::base::lock::lock;
use crate::base::moment::Moment;
use crate::base::places::Place;
use crate::base::tuning::{
    HELLO_PATIENCE, LEAST_UNICAST_BPS, NEWCOMER_COST, RECHECK, TURNS_AT_ONCE,
};
use crate::channels::shared::SharedState;
use crate::links::{self, Class};

/// How often every console's ticket is looked at.
const SWEEP: Duration = Duration::from_millis(250);
/// How long a console has to read a refusal.
const FAREWELL: Duration = Duration::from_secs(1);
/// What takes the place of [`NEWCOMER_COST`] while a thread is behind with its own consoles.
const COST_WHILE_BEHIND: (Duration, Duration) =
    (Duration::from_millis(20), Duration::from_millis(400));

/// A relay's latest lease. Clones share it.
#[derive(Clone, Default)]
pub struct CurrentLease(Arc<Mutex<Arc<Lease>>>);

impl CurrentLease {
    /// Replaces it.
    pub fn set(&self, lease: Lease) {
        *lock(&self.0) = lease.into();
    }

    /// What it is now.
    pub fn get(&self) -> Arc<Lease> {
        lock(&self.0).clone()
    }
}

/// The consoles of one of a relay's threads. None is sent a byte without a ticket whose epoch
/// has yet to end.
pub struct TicketTable {
    shared: Arc<SharedState>,
    current_lease: CurrentLease,
    lease: Arc<Lease>,
    entries: Vec<Option<Entry>>,
    turns: Turns,
    next_sweep: Time,
    strain: Strain,
    newcomers: Pacer,
    lateness: Lateness,
}

struct Entry {
    /// When its ticket ends, or else its time to show one or to read its refusal.
    until: Time,
    is_refused: bool,
    /// A ticket that is newer than the relay's lease.
    unchecked: Option<(Layout, Ticket)>,
    visit: Option<Box<Visit>>,
}

/// A console that has been admitted.
struct Visit {
    copy: CopyId,
    holder: u64,
    place: (ConsoleId, Arc<Place>),
    fetches: Fetches,
    /// The rates that the console asks for, and that its ticket allows.
    asked_bps: u64,
    ticket_bps: u64,
    /// The turn that it has booked at the port, and that turn's bytes.
    booking: Option<(links::Ticket, usize)>,
    paid: PaidBits,
    last_served: Time,
}

impl TicketTable {
    /// A table with no consoles.
    pub fn new(shared: Arc<SharedState>, current_lease: CurrentLease) -> Self {
        let (lease, entries, turns, next_sweep, newcomers) = Default::default();
        Self {
            shared,
            current_lease,
            lease,
            entries,
            turns,
            next_sweep,
            newcomers,
            lateness: Lateness::default(),
            strain: Strain::None,
        }
    }

    fn is_full(&self) -> bool {
        self.is_strained() || self.free_places() == 0
    }

    fn most_consoles(&self) -> u64 {
        self.lease.most_consoles().min(self.shared.most_connections())
    }

    fn check_ticket(
        &mut self,
        (now, session_id): (Time, SessionId),
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Result<(), Refusal> {
        let (room, lease) = ((&self.shared.stats.connections, self.most_consoles()), &self.lease);
        let Some(entry) = &mut self.entries[session_id] else { return Ok(()) };
        let Some((layout, ticket)) = entry.unchecked else { return Ok(()) };
        let Some(Grant { copy, until }) = lease.check(now, &ticket, &layout).transpose()? else {
            return Ok(());
        };
        entry.unchecked = None;
        if entry.visit.as_ref().is_some_and(|it| it.copy != copy) {
            return Err(Refusal::BadToken);
        } else if !blocks.holds(&copy) {
            return Err(Refusal::Filling);
        }
        if entry.visit.is_none() {
            let holder = ticket.holder.to_string().parse().expect("a number is a valid name");
            let place = self.shared.places.take(&holder, room).ok_or(Refusal::Overloaded)?;
            let mut fetches = Fetches::new(copy, lease.slowest_line_bps);
            fetches.shortens_proofs = true;
            entry.visit = Some(Box::new(Visit {
                copy,
                holder: ticket.holder,
                place: (holder, place),
                fetches,
                asked_bps: lease.slowest_line_bps,
                ticket_bps: 0,
                booking: None,
                paid: PaidBits::default(),
                last_served: now,
            }));
            connections.tell(session_id, &ToConsole::Own(Notice::Relay(RelayNotice::Accepted)));
        }
        if let Some(visit) = &mut entry.visit {
            visit.ticket_bps = ticket.rate_bps.min(lease.fastest_line_bps);
            visit.set_rate(now);
        }
        entry.until = until;
        Ok(())
    }

    fn sweep(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) {
        self.lease = self.current_lease.get();
        for session_id in 0..self.entries.len() {
            let checked = self.check_ticket((moment.now, session_id), blocks, connections);
            let Some(Entry { until, visit, .. }) = &self.entries[session_id] else { continue };
            let reason = match (checked, visit) {
                (Err(reason), _) => reason,
                (_, Some(visit)) if visit.place.1.is_lost() => Refusal::Superseded,
                _ if moment.now < *until => continue,
                (_, Some(_)) => Refusal::TokenExpired,
                (_, None) => {
                    self.disconnect(session_id);
                    connections.close(session_id);
                    continue;
                }
            };
            self.refuse(moment, session_id, reason, connections);
        }
    }

    fn queue(&mut self, earliest: Time, session_id: SessionId) {
        if let Some(Entry { visit: Some(visit), .. }) = &self.entries[session_id]
            && !visit.fetches.is_empty()
        {
            self.turns.push(
                session_id,
                visit.fetches.due().max(earliest),
                visit.fetches.is_mid_block(),
            );
        }
    }
}

impl Visit {
    fn hear(
        &mut self,
        now: Time,
        request: Request,
        store: &mut dyn Blocks,
        tell: Tell<'_>,
    ) -> Result<(), Refusal> {
        if self.fetches.is_empty() {
            self.last_served = now;
        }
        match request {
            Request::Fetch(blocks) => {
                self.fetches.push_all(blocks, tell)?;
                store.expect(&self.copy, self.holder, &mut self.fetches.blocks());
            }
            Request::Allow(bps) => {
                self.asked_bps = bps;
                self.set_rate(now);
            }
            Request::CancelFetches => self.fetches.cancel(),
            _ => return Err(Refusal::Misbehaved),
        }
        Ok(())
    }

    fn set_rate(&mut self, now: Time) {
        self.fetches.allow(now, self.asked_bps.min(self.ticket_bps.max(LEAST_UNICAST_BPS)));
    }

    /// Books a turn at the port, and takes it if it has come. Returns when to call again at the soonest.
    fn serve(
        &mut self,
        (now, session_id): (Time, SessionId),
        (shared, fair_bps): (&SharedState, u64),
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Time {
        let later = now + ((now - self.last_served) / 4).clamp(*RECHECK.start(), *RECHECK.end());
        if self.fetches.is_empty() || !connections.has_room(session_id) {
            return later;
        }
        let (place, bytes) = *self.booking.get_or_insert_with(|| {
            let bytes = self.fetches.quantum(fair_bps);
            let bits = self.paid.book(bytes, connections.sent_bits(session_id));
            (shared.port.book(now, Class::Bulk, bits), bytes)
        });
        let turn = shared.port.turn(now, Class::Bulk, place);
        if turn > now {
            self.last_served = turn;
            return turn;
        }
        connections.expect_data(session_id, bytes);
        let send: Tell<'_> = &mut |data| connections.send_data(session_id, &data);
        let served = self.fetches.serve(now, bytes, blocks, send);
        shared.stats.unicast_bytes.add(served.block_bytes as u64);
        self.booking = served.is_waiting.then_some((place, bytes - served.block_bytes));
        if served.is_waiting && served.block_bytes == 0 {
            return later;
        }
        self.last_served = now;
        now
    }
}

impl Service for TicketTable {
    fn set_strain(&mut self, strain: Strain) {
        self.strain = strain;
    }

    fn is_strained(&self) -> bool {
        self.strain >= Strain::Full
    }

    fn free_places(&self) -> u64 {
        self.most_consoles().saturating_sub(self.shared.stats.connections.get())
    }

    fn would_refuse(&self, _: Time, _: SocketAddr) -> bool {
        self.is_full()
    }

    /// Even refusals would take a crowd seconds, and its own consoles would leave meanwhile.
    fn hear_newcomer(&mut self, now: Time) -> bool {
        let (cost, burst) =
            if self.lateness.is_behind(now) { COST_WHILE_BEHIND } else { NEWCOMER_COST };
        self.newcomers.try_spend(now, cost, burst)
    }

    /// After a pause or a start it can accept nobody until its edge has answered a report.
    fn availability(
        &self,
        at: Moment<'_>,
        _: (IpAddr, Probe),
        _: &dyn Connections,
    ) -> Availability {
        match self.is_full() || !self.lease.covers_new_tickets(at.now) {
            true => Availability::Full(Duration::ZERO),
            false => Availability::Open,
        }
    }

    fn connect(&mut self, now: Time, session_id: SessionId) {
        self.disconnect(session_id);
        if self.entries.len() <= session_id {
            self.entries.resize_with(session_id + 1, || None);
        }
        let (is_refused, unchecked, visit) = Default::default();
        let until = now + HELLO_PATIENCE;
        self.entries[session_id] = Some(Entry { until, is_refused, unchecked, visit });
    }

    fn disconnect(&mut self, session_id: SessionId) {
        let entry = self.entries.get_mut(session_id).and_then(Option::take);
        if let Some((holder, place)) = entry.and_then(|entry| entry.visit).map(|visit| visit.place)
        {
            self.shared.places.give_back(holder, &place, &self.shared.stats.connections);
        }
    }

    fn hear(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        message: ToEdge<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) {
        let now = moment.now;
        let Some(Some(entry @ Entry { is_refused: false, .. })) = self.entries.get_mut(session_id)
        else {
            return;
        };
        let outcome = match (message, &mut entry.visit) {
            (Message::Own(Request::Relay(RelayRequest::Show { layout, ticket })), _) => {
                entry.unchecked = Some((layout.stored(), ticket));
                self.check_ticket((now, session_id), blocks, connections)
            }
            (Message::Own(request), Some(visit)) => {
                visit.hear(now, request, blocks, &mut |reply| connections.tell(session_id, &reply))
            }
            _ => Err(Refusal::Misbehaved),
        };
        match outcome {
            Ok(()) => self.queue(now, session_id),
            Err(reason) => self.refuse(moment, session_id, reason, connections),
        }
    }

    fn refuse(
        &mut self,
        moment: Moment<'_>,
        session_id: SessionId,
        reason: Refusal,
        connections: &mut dyn Connections,
    ) {
        if let Some(Some(Entry { is_refused: false, .. })) = self.entries.get(session_id) {
            self.connect(moment.now, session_id);
            let entry = self.entries[session_id].as_mut().expect("it has just been made");
            (entry.is_refused, entry.until) = (true, moment.now + FAREWELL);
            self.shared.stats.count_refusal(reason);
            let refusal = Notice::Refused {
                reason,
                retry_after: Duration::ZERO,
                edges: Vec::new(),
                lacks_cpu: None,
            };
            connections.tell(session_id, &ToConsole::Own(refusal));
        }
    }

    fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        connections: &mut dyn Connections,
    ) -> Time {
        let now = moment.now;
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP;
            self.sweep(moment, blocks, connections);
            self.shared.port.set_rate(self.lease.port_bps);
            self.shared.port.review(now, 0);
        }
        let fair_bps = self.lease.port_bps / self.shared.stats.connections.get().max(1);
        self.lateness.note_run(now, self.turns.next());
        for _ in 0..TURNS_AT_ONCE {
            let Some(session_id) = self.turns.pop(now) else { break };
            if let Some(Entry { visit: Some(visit), until, .. }) = &mut self.entries[session_id]
                && now < *until
            {
                visit.fetches.delay = self.lateness.delay();
                connections.expect_delay(session_id, visit.fetches.delay);
                let again =
                    visit.serve((now, session_id), (&self.shared, fair_bps), blocks, connections);
                self.queue(again, session_id);
            }
        }
        self.turns.next().map_or(self.next_sweep, |turn| turn.min(self.next_sweep))
    }
}
