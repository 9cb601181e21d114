//! How a console that has no other relay learns that a silent one is back.
//!
//! Silence does not show whether a relay has paused or died. So the orders move on, but the connection
//! stays, and a relay that wakes has its consoles back with its first piece and with no handshake.
//! One that has restarted knows no such connection, and is found by probes.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_quic::Availability;
use tidecast_wire::relay::TICKET_LEAD;
use tidecast_wire::time::Time;

use super::{RelayFault, Sources};

/// A silent relay is probed about this often, while the edge names it.
const PROBE_GAP: Duration = Duration::from_millis(700);

impl Sources {
    /// A piece has come on the connection of a dial. Returns whether that ends its relay's pause.
    pub fn resume(&mut self, now: Time, dial: u32) -> bool {
        let Some(mut visit) = self.paused.take_if(|visit| visit.dial == dial) else { return false };
        tracing::debug!(relay = %visit.relay.address, "a relay has resumed");
        (visit.heard, visit.may_pause) = (now, false);
        self.rests.remove(&visit.relay.key);
        (self.visit, self.failed_at) = (Some(visit), None);
        true
    }

    /// Stops waiting for the relay of a dial to resume.
    pub fn hang_up(&mut self, dial: u32) {
        self.paused.take_if(|visit| visit.dial == dial);
    }

    /// The next relay to send a probe to.
    pub fn poll_probe(&mut self) -> Option<SocketAddr> {
        self.probes.pop()
    }

    /// Takes in the answer to a probe, and returns whether it was a relay's.
    pub fn hear_probe_answer(&mut self, now: Time, from: SocketAddr, said: Availability) -> bool {
        let mut rests = self.rests.values_mut();
        let Some(rest) = rests.find(|rest| rest.address == from) else {
            let visited = self.relays().map(|(_, relay)| relay);
            return visited.chain(&self.named).any(|relay| relay.address == from);
        };
        // A relay that wakes answers a whole crowd's probes at once, each as of when it came.
        // So the crowd spreads out, and only the last answer counts.
        if rest.next_probe.is_some() {
            let end = rest.early_end.unwrap_or(now + PROBE_GAP.mul_f32(rest.spread - 0.5));
            rest.early_end = (said == Availability::Open).then_some(end);
        }
        true
    }

    pub(super) fn watch_silent_relays(&mut self, now: Time) {
        // By then its ticket may have ended, and it would wake only to refuse the console.
        self.paused.take_if(|visit| now - visit.heard > TICKET_LEAD);
        if self.is_accepted() || !self.has_fresh_tickets(now) {
            return;
        }
        for relay in self.named.iter().filter(|relay| !relay.is_cache) {
            let Some(rest) = self.rests.get_mut(&relay.key) else { continue };
            if rest.early_end.is_none() && rest.next_probe.is_some_and(|due| now >= due) {
                assert_eq!(rest.fault, RelayFault::Silent, "no other is probed");
                rest.next_probe = Some(now + PROBE_GAP.mul_f32(rest.spread));
                self.probes.push(relay.address);
            }
        }
    }
}
