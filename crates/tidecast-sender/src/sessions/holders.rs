//! A relay's consoles over HTTPS. They are known by their tickets, since a cache puts many on one
//! connection.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidecast_wire::layout::Layout;
use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::relay::{Grant, TICKET_RENEWAL, Ticket};
use tidecast_wire::time::Time;

use super::fetches::wire_bits;
use super::ticket_table::CurrentLease;
use crate::base::lock::lock;
use crate::channels::shared::SharedState;
use crate::links::{self, Class};

/// How far a console may run ahead of its ticket's rate. One that keeps to that never waits.
const BURST: Duration = Duration::from_millis(500);
const FRAME_BITS: u64 = 8 * 1514;

/// The holders of tickets who have lately asked for blocks.
pub struct Holders {
    shared: Arc<SharedState>,
    lease: CurrentLease,
    pacers: Mutex<HashMap<u64, Pacer>>,
}

/// Leave to answer one request.
pub struct Permit {
    /// When the ticket's rate allows that.
    pub from: Time,
    /// Nothing may be sent once it has ended.
    pub grant: Grant,
    bits: u64,
    booking: Option<links::Ticket>,
}

impl Holders {
    /// They share the places and the port of the [`TicketTable`](crate::TicketTable)s of `shared`.
    pub fn new(shared: Arc<SharedState>, lease: CurrentLease) -> Self {
        Self { shared, lease, pacers: Mutex::default() }
    }

    /// What a ticket allows, if it is good for an object now.
    pub fn check(&self, now: Time, ticket: &Ticket, layout: &Layout) -> Result<Grant, Refusal> {
        self.lease.get().check(now, ticket, layout).unwrap_or(Err(Refusal::TokenExpired))
    }

    /// Charges so many bytes to a ticket's holder.
    pub fn admit(
        &self,
        now: Time,
        (ticket, layout): (&Ticket, &Layout),
        bytes: usize,
    ) -> Result<Permit, Refusal> {
        let (grant @ Grant { until, .. }, lease) =
            (self.check(now, ticket, layout)?, self.lease.get());
        let most = lease.most_consoles().min(self.shared.most_connections());
        let mut pacers = lock(&self.pacers);
        if !pacers.contains_key(&ticket.holder) && !self.shared.stats.connections.take_one_of(most)
        {
            return Err(Refusal::Overloaded);
        }
        let pacer = pacers.entry(ticket.holder).or_default();
        let from = pacer.free_at().max(now);
        if from >= until {
            return Err(Refusal::Overloaded);
        }
        let rate_bps = ticket.rate_bps.min(lease.fastest_line_bps);
        pacer.spend(now, time_to_send(8 * bytes as u64, rate_bps).min(until - now), BURST);
        Ok(Permit { from, grant, bits: wire_bits(bytes), booking: None })
    }

    /// `now` if a request may be answered, and otherwise when to ask again.
    pub fn turn(&self, now: Time, permit: &mut Permit) -> Time {
        if now < permit.from {
            return permit.from;
        }
        let port = &self.shared.port;
        let booking =
            permit.booking.get_or_insert_with(|| port.book(now, Class::Bulk, permit.bits));
        port.turn(now, Class::Bulk, *booking)
    }

    /// Books the port for so many full packets that TCP has sent again.
    pub fn note_repeats(&self, now: Time, packets: u64) {
        self.shared.port.book(now, Class::Bulk, packets * FRAME_BITS);
    }

    /// Gives back the places of those who have been idle for so long that they have hung up.
    pub fn sweep(&self, now: Time) {
        let has_gone = |_: &u64, pacer: &mut Pacer| now - pacer.free_at() > TICKET_RENEWAL;
        let mut pacers = lock(&self.pacers);
        pacers.extract_if(has_gone).for_each(|_| self.shared.stats.connections.give_one_back());
    }
}
