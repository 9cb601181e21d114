//! Decides which blocks to order by unicast, and at what rate.

use std::time::Duration;

use tidecast_wire::ids::BlockIndex;
use tidecast_wire::message::TRICKLE_BPS;
use tidecast_wire::time::Time;

use super::{Allowed, Transfer, cap};
use crate::membership::Channel;
use crate::outbox::Outbox;
use crate::policy::{Turn, Wanted};
use crate::stall::STALL;
use crate::tuning::MARGIN;

/// A console that has only decodes left fetches a block after this long with none. That comes before it would complain.
const LATE_DECODE: Duration = STALL.saturating_sub(Duration::from_millis(500));

impl Transfer {
    /// Orders wanted blocks, then those that channels are not to bring.
    pub(super) fn fetch(
        &mut self,
        now: Time,
        (blocks, waited): (&[BlockIndex], Duration),
        allowed: Allowed,
        wanted: &mut Wanted,
        outbox: &mut Outbox,
    ) {
        if allowed.paused || self.breaker.is_open() || self.breaker.blames_link() {
            return self.fetches.cancel(outbox);
        }
        let (total_bps, free_bps) = self.budget(allowed);
        let is_late = self.ledger.awaits_only_decodes() && waited >= LATE_DECODE;
        let allowance_bps = match wanted.turn {
            _ if is_late => self.lines.0,
            Turn::Waiting { borrowed_bps } => (borrowed_bps as f64).max(MARGIN * self.lines.0),
            Turn::Own { .. } if wanted.is_on_top => self.lines.1.min(self.unicast_cap(allowed)),
            Turn::Own { .. } => {
                // A test for a cap on multicast, or a stall, calls for more than the layers leave.
                let joined_bps = self.membership.granted().map_or(0.0, Channel::joined_bps);
                let called_bps = match self.rate.test_bps() {
                    Some(bps) => bps.min(cap(allowed) - joined_bps),
                    None if waited >= STALL => total_bps / 2.0,
                    None => 0.0,
                };
                (free_bps.max(called_bps) - self.lent_bps).max(MARGIN * total_bps)
            }
        };
        // Unicast is not in a lower-effort class, and would take the link from neighbours and channels alike.
        let is_starved = self.links.are_channels_starved(now) && self.account.channel_packets > 0;
        let allowance_bps =
            if is_starved { allowance_bps.min(self.lines.0 / 4.0) } else { allowance_bps };
        let least_bps = self.unicast_cap(allowed).min(TRICKLE_BPS as f64);
        let allowance_bps = allowance_bps.clamp(least_bps, cap(allowed));
        let goal =
            self.fetches.on_order() + self.fetches.room(now, allowance_bps.min(self.lines.0));
        for block in blocks {
            if self.fetches.on_order() < goal && !self.fetches.is_on_order(*block) {
                self.fetches.order(*block, &self.ledger);
                wanted.spend(if self.is_by_unicast { 0 } else { self.layout.block_size() });
            }
        }
        let room = goal - self.fetches.on_order();
        if is_late && room > 0 && self.fetches.on_order() == 0 {
            let block = self.ledger.overtake_decodes();
            block.into_iter().for_each(|block| self.fetches.order(block, &self.ledger));
        } else if self.is_by_unicast && room > 0 {
            // A channel that has been heard may come back. Otherwise the disk and an install gain from the order.
            match self.account.channel_packets > 0 && allowed.multicast {
                true => self.fetches.order_evenly(room, &self.ledger),
                false => self.fetches.order_any(room, &self.ledger),
            }
        } else if wanted.has_line() && room > 0 {
            self.fetches.order_leftovers(room, &self.ledger);
            // The edge then owes it a block or a refusal.
            if waited >= STALL && self.fetches.on_order() == 0 {
                self.fetches.order_any(1, &self.ledger);
            }
        }
        self.fetches.send(now, allowance_bps, outbox);
    }
}
