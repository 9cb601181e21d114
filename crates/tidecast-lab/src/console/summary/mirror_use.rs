//! A summary console's use of the mirror, by the library's own rule.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_receiver::{Event, Fallback, Way};
use tidecast_trust::Outage;
use tidecast_wire::allowance::Allowance;
use tidecast_wire::pacer::time_to_send;
use tidecast_wire::time::Time;

use crate::mirror::PACKET_BITS;

/// A request is for few packets, which no queue would take for a burst.
pub(super) const PACKETS: u8 = 2;
/// How often a real console looks at the rule.
const TICK: Duration = Duration::from_millis(100);

pub(super) struct MirrorUse {
    pub address: SocketAddr,
    fallback: Fallback,
    line_bps: u64,
    /// While it is on the mirror, when its next request is due.
    next_request: Option<Time>,
    /// Whether it is leaving the fleet alone.
    is_away: bool,
}

/// What a console is to do in one turn.
#[derive(Default)]
pub(super) struct Step {
    /// Whether it leaves the fleet alone, and whether it has only just begun to.
    pub is_away: bool,
    pub must_hang_up: bool,
    pub requests: u32,
}

impl MirrorUse {
    pub fn new(address: SocketAddr, line_bps: u64) -> Self {
        let Outage { wait, rate } = Outage::default();
        let fallback = Fallback::new(Allowance { wait: wait.0, rate_bps: rate.0 }, rand::random());
        Self { address, fallback, line_bps, next_request: None, is_away: false }
    }

    pub fn hear(&mut self, now: Time, event: &Event) {
        self.fallback.hear(now, event);
    }

    pub fn run(&mut self, now: Time) -> Step {
        let Way::Outage { rate_bps } = self.fallback.run(now) else {
            (self.next_request, self.is_away) = (None, false);
            return Step::default();
        };
        let gap = time_to_send(PACKET_BITS * u64::from(PACKETS), rate_bps.min(self.line_bps));
        let (next, mut requests) = (self.next_request.get_or_insert(now), 0);
        *next = (*next).max(now - TICK);
        while *next <= now {
            (*next, requests) = (*next + gap, requests + 1);
        }
        let is_away = !self.fallback.is_checking(now);
        let was_away = std::mem::replace(&mut self.is_away, is_away);
        Step { is_away, must_hang_up: is_away && !was_away, requests }
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        let tick =
            (self.next_request.is_some() || self.fallback.is_waiting()).then_some(now + TICK);
        tick.into_iter().chain(self.next_request).min()
    }
}
