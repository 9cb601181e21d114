//! Decides which channel is to bring what is needed, or that a relay is.

use std::time::Duration;

use tidecast_wire::code::ROW_BYTES;
use tidecast_wire::ids::ChannelIndex;
use tidecast_wire::sweep::Sweep;
use tidecast_wire::time::Time;

use super::{Allowed, Transfer, cap};
use crate::outbox::{Outbox, Output};
use crate::policy::{
    Decodes, Disk, DiskSpeed, Outlook, Prospect, ROWS_IN_MEMORY, Reception, SweepProspect, Wanted,
    is_top_up,
};
use crate::tuning::RETRY;

/// From leaving one channel to the first packet of the next, where leaves are fast.
const CHANGE: Duration = Duration::from_millis(400);
/// From when a packet is due until its row is counted, on a line with a long queue.
const KEY_WAIT: Duration = Duration::from_millis(600);
/// A console is aboard a sweep at most this long before the first dwell that it needs.
const EARLY: Duration = Duration::from_secs(1);
/// A relay must promise to be this many times as fast as channels.
const RELAY_GAIN: f64 = 1.1;
/// Blocks from a relay replace the rows that a console holds, so those may be at most this share of the title.
const SPARE_ROWS: f64 = 0.1;
/// A slow disk is given this many decodes at a time, so that it is soon free for a sweep.
const SLOW_DECODES: usize = 2;

#[derive(Default)]
pub(crate) struct Choice {
    pub disk: Option<DiskSpeed>,
    channel: Option<ChannelIndex>,
    /// Whether a relay sends every block, to spare the disk.
    is_relayed: bool,
    /// The rows that each dwell brings, if that channel is a sweep for which decodes may wait.
    brings: Option<u32>,
    reception: Reception,
    decodes: Decodes,
}

impl Transfer {
    /// Chooses, and returns what that leaves the console allowed to do.
    pub(super) fn choose(
        &mut self,
        now: Time,
        allowed: Allowed,
        wanted: &Wanted,
        outbox: &mut Outbox,
    ) -> Allowed {
        self.top_up();
        let rate_bps = self.rate.available_bps().min(cap(allowed));
        if self.choice.disk.is_some_and(|it| it.is_slow) && !self.rate.is_rising() && rate_bps > 0.0
        {
            let packets = (self.account.channel_packets, self.account.lost);
            self.choice.reception.note(now, self.rate.available_bps(), packets);
        }
        let mut outlook = self.outlook(now, cap(allowed));
        // Wanted blocks would take the room that a sweep counts on.
        outlook.sweeps.retain(|it| !wanted.has_pending_hurry() || self.is_on(it.index));
        // A change of channel would cut a measurement of the line short.
        let kept =
            self.choice.channel.filter(|it| self.rate.is_rising() && outlook.can_stay_on(*it));
        let chosen = kept.or_else(|| outlook.choose(self.choice.channel));
        if std::mem::replace(&mut self.choice.channel, chosen) != chosen {
            let (needed_rows, undecoded) = (self.ledger.needed_rows(), self.ledger.undecoded());
            let decode_seconds = outlook.decode_seconds;
            tracing::debug!(chosen, needed_rows, undecoded, decode_seconds, "changing channel");
        }

        let has_choice = allowed.multicast
            && wanted.has_line()
            && (self.choice.is_relayed || !self.is_by_unicast);
        let least_bps = self.least_relayed_bps(&outlook, rate_bps).filter(|_| has_choice);
        let is_relayed = self.fetches.sources.prefer_relay(now, least_bps);
        if std::mem::replace(&mut self.choice.is_relayed, is_relayed) != is_relayed {
            self.ledger.ignore_rows(is_relayed);
            self.fetches.cancel(outbox);
            self.is_by_unicast = false;
        }
        let sweep = self.sweep().filter(|_| !is_relayed && !self.is_by_unicast);
        let chosen = outlook.sweeps.iter().find(|it| self.is_on(it.index));
        let rows = self.ledger.coding.rows(0) + self.ledger.coding.surplus(0);
        // A late decode waits for the sweep to end, so none may be held without one, or against a wanted range.
        let may_hold = wanted.has_line() && (wanted.is_owed_any() || !wanted.lacks_any());
        self.choice.brings =
            sweep.and(chosen).filter(|_| may_hold).map(|it| it.may_bring.min(rows));
        let sweep_bps = sweep.map(|it| (it.full_bps(&self.layout) * self.tunnel_overhead()) as u64);
        Allowed {
            multicast: allowed.multicast && !is_relayed,
            cap_bps: allowed.cap_bps.into_iter().chain(sweep_bps).min(),
            // Its first decode is only a dwell away.
            hashes: allowed.hashes || sweep.is_some(),
            ..allowed
        }
    }

    pub(super) fn best_channel(&self) -> Option<ChannelIndex> {
        self.choice.channel
    }

    /// Tells the application which generations to decode now.
    pub(super) fn order_decodes(&mut self, now: Time, outbox: &mut Outbox) {
        let (Choice { decodes, brings, disk, .. }, ledger) = (&mut self.choice, &mut self.ledger);
        let (order, needed_rows) = (|it| outbox.push(Output::Decode(it)), ledger.needed_rows());
        if decodes.len() == 0 && disk.is_none_or(|it| !it.is_slow) {
            return ledger.ready.drain(..).for_each(order);
        }
        let rows = brings.unwrap_or(ROWS_IN_MEMORY);
        ledger.ready.drain(..).for_each(|ready| decodes.hold(ready, rows, needed_rows));
        let under_way = ledger.undecoded() - decodes.len();
        match brings {
            Some(_) => (under_way..1).map_while(|_| decodes.next(now, needed_rows)).for_each(order),
            None => (under_way..SLOW_DECODES).map_while(|_| decodes.release()).for_each(order),
        }
    }

    fn is_on(&self, index: ChannelIndex) -> bool {
        self.choice.channel == Some(index)
    }

    fn sweep(&self) -> Option<Sweep> {
        Sweep::new(self.membership.plan(), self.choice.channel?)
    }

    /// Leaves a last trifle of its channel to unicast. A sweep is about to bring its own.
    fn top_up(&mut self) {
        let Some(index) = self.membership.index().filter(|_| self.sweep().is_none()) else {
            return;
        };
        let range = &self.membership.plan().channels[usize::from(index)];
        let covered = range.len() as f64 * self.generation_bytes();
        if self.status.allows_bulk_unicast() && is_top_up(self.ledger.needed_from(range), covered) {
            self.ledger.leave_to_unicast(range);
        }
    }

    fn outlook(&mut self, now: Time, cap_bps: f64) -> Outlook {
        let (plan, layout) = (self.membership.plan(), &self.layout);
        let rate_bps = self.rate.available_bps().min(cap_bps);
        let usual = self.choice.reception.usual(rate_bps);
        let open_bps = |index: ChannelIndex| {
            let open = self.status.open_layers.get(usize::from(index));
            open.map_or(0.0, |open| plan.prefix_bps(layout, *open) as f64)
        };
        let mut prospect = |index: ChannelIndex| {
            let generations = plan.channels.get(usize::from(index)).cloned().unwrap_or_default();
            let need = self.ledger.needed_from(&generations);
            let packets =
                usual.mean_bps.min(cap_bps).min(open_bps(index)) / layout.packet_bits() as f64;
            Prospect { index, generations, need, rate: packets * layout.symbol_size() as f64 }
        };
        let whole = prospect(0);
        let parts = plan.parts().map(prospect).filter(|part| part.need.bytes > 0).collect();
        let (disk, change) =
            (Disk::new(self.choice.disk, self.lines.1, layout.run_spans()), self.change_time());
        let sweep = |index| {
            let (sweep, clock) = (Sweep::new(plan, index)?, self.membership.keyring.elapsed(now)?);
            let (reception, dwell) = (&self.choice.reception, sweep.dwell().as_secs_f64());
            let rows = |bps: f64, share: f64| {
                let bps = bps.min(open_bps(index)).min(sweep.full_bps(layout));
                (share * dwell * bps / (layout.packet_bits() * layout.columns() as u64) as f64)
                    as u32
            };
            // The level ignores a cap, which may only be the disk holding other channels back.
            let [brings, level] =
                [rate_bps, usual.low_bps].map(|bps| rows(bps, reception.sure_share(dwell)));
            let may_bring =
                rows(rate_bps.max(reception.high_bps()).min(cap_bps), reception.mean_share());
            // Rows count only once their packets' keys have come.
            let first = sweep.dwells_at(clock.saturating_sub(KEY_WAIT.as_millis()));
            let next = sweep.dwells_at(clock + change.as_millis()) + 1;
            let is_due = sweep.dwells_at(clock + (change + EARLY).as_millis()) >= next;
            let (next, under_way) = (sweep.generation_in(next), (next - first) as u32);
            (level > 0).then_some(SweepProspect {
                index,
                dwell,
                next,
                is_due,
                under_way,
                brings,
                level,
                may_bring,
            })
        };
        let has_use = disk.is_slow && whole.need.bytes > 0;
        let sweeps = plan.sweeps().filter(|_| has_use).filter_map(sweep).collect();
        let needs = if has_use { self.ledger.needs_from_channels() } else { Vec::new() };
        let (generation_bytes, decode_seconds) =
            (self.generation_bytes(), self.choice.decodes.mean_seconds);
        let is_whole_in_runs = self.membership.plan().gathers_rows_in_runs();
        Outlook {
            whole,
            parts,
            sweeps,
            needs,
            disk,
            decode_seconds,
            generation_bytes,
            change,
            is_whole_in_runs,
        }
    }

    /// The rate from which a relay would be sooner than channels, if line and disk could take that.
    fn least_relayed_bps(&self, outlook: &Outlook, rate_bps: f64) -> Option<f64> {
        let (length, proven) = (self.layout.length(), self.ledger.proven_bytes());
        let (lacking, seconds) = ((length - proven) as f64, outlook.seconds() / RELAY_GAIN);
        let least_bps = 8.0 * lacking / seconds.max(1.0);
        let would_gain = self.has_link_room()
            && least_bps < rate_bps
            && outlook.disk.streaming(lacking) < seconds
            && (self.ledger.received_bytes() - proven) as f64 <= SPARE_ROWS * length as f64;
        (outlook.disk.is_slow && (self.choice.is_relayed || would_gain)).then_some(least_bps)
    }

    /// How long a change of channel takes. A gateway that has few groups drops some of the joins.
    fn change_time(&self) -> Duration {
        let retry = if self.gateway.is_small() { RETRY } else { Duration::ZERO };
        CHANGE + self.known_leave_delay() + retry
    }

    /// Whether its links have room beyond the first channel, as far as its parts show.
    fn has_link_room(&self) -> bool {
        self.status.open_layers.iter().skip(1).take(self.membership.plan().parts().len()).max()
            != Some(&0)
    }

    fn generation_bytes(&self) -> f64 {
        f64::from(self.ledger.coding.rows(0)) * ROW_BYTES as f64
    }
}
