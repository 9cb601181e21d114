//! The tickets of a [light console](crate::summary::Light), which dials no relay with them.

use tidecast_wire::relay::{TICKET_LEAD, Ticket};
use tidecast_wire::time::Time;

use super::Sources;
use crate::outbox::Outbox;

impl Sources {
    /// Asks for tickets when a console on a relay would. Returns the best that it has, and the earliest that this ends.
    pub fn keep_ticket(&mut self, now: Time, outbox: &mut Outbox) -> Option<(Ticket, Time)> {
        self.ask(now, outbox);
        Some((self.named.first()?.ticket, self.named_at? + TICKET_LEAD))
    }

    pub fn next_renewal(&self) -> Time {
        self.next_asking
    }
}
