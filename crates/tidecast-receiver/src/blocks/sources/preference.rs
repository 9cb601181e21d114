//! A relay that a console prefers to its channels, since blocks spare its disk.
//!
//! The console leaves its channel only once a relay has accepted it, and goes back there when it has
//! none. So these orders never reach an edge.

use std::time::Duration;

use tidecast_wire::relay::NamedRelay;
use tidecast_wire::time::Time;

use super::{RelayFault, Sources};
use crate::outbox::Outbox;

/// How often a console that has found no relay with room asks again.
const ASKING: Duration = Duration::from_secs(20);
/// A relay is left once its ticket allows less than this share of what made it worth taking.
const WORTH_KEEPING: f64 = 0.8;

#[derive(Clone, Copy)]
pub(super) struct Preference {
    least_bps: f64,
    is_met: bool,
}

impl Sources {
    /// Says from what rate a relay is preferred, if one is. Returns whether one is to send everything.
    pub fn prefer_relay(&mut self, now: Time, least_bps: Option<f64>) -> bool {
        let was_met = self.bars_edge();
        self.preference = least_bps.map(|least_bps| {
            let needed_bps = if was_met { WORTH_KEEPING * least_bps } else { least_bps };
            let visit = self.visit.as_ref().filter(|visit| allows(&visit.relay, needed_bps));
            Preference { least_bps, is_met: visit.is_some_and(|it| it.is_accepted || was_met) }
        });
        if was_met && self.preference.is_some_and(|it| !it.is_met) {
            self.fail(now, RelayFault::Slow);
        }
        self.bars_edge()
    }

    pub(super) fn bars_edge(&self) -> bool {
        self.preference.is_some_and(|preference| preference.is_met)
    }

    /// Asks for a relay and dials it, though there are no orders yet.
    pub(super) fn seek_preferred(&mut self, now: Time, allowance_bps: f64, outbox: &mut Outbox) {
        let Some(Preference { least_bps, is_met }) = self.preference else { return };
        self.last_wanted = now;
        self.visit.take_if(|visit| !is_met && !allows(&visit.relay, least_bps));
        self.judge(now, allowance_bps);
        if self.visit.is_some() || self.named_at.is_none_or(|at| now - at >= ASKING) {
            self.ask(now, outbox);
        }
        if self.visit.is_none()
            && let Some(&relay) = self.candidate(now).filter(|relay| allows(relay, least_bps))
        {
            self.dial(now, relay);
        }
    }
}

fn allows(relay: &NamedRelay, rate_bps: f64) -> bool {
    relay.ticket.rate_bps as f64 >= rate_bps
}
