//! The transfer of a [light console](crate::summary::Light), which takes its bytes as read.

use std::ops::Range;
use std::time::Duration;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::catalogue::EPOCH_LENGTH;
use tidecast_wire::crowding::PathReport;
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::Measurements;
use tidecast_wire::time::Time;

use super::{Allowed, Transfer};
use crate::blocks::{Fetches, Ledger};
use crate::event::Progress;
use crate::outbox::Outbox;
use crate::policy::Menu;
use crate::stall::STALL;
use crate::summary::{Light, Summary};
use crate::tuning::SILENCE;

/// Its ledger has only the title's first blocks. The first can be fetched, and the second keeps it incomplete.
const LEDGER_BLOCKS: u64 = 2;

/// What stands in for rate control and for the count of rows.
pub(crate) struct Script {
    light: Light,
    /// The layers that its line would carry, of those that were last open, and their rate.
    held: LayerSet,
    open: Option<LayerSet>,
    held_bps: f64,
    /// Whether the last pulse showed that its channel is being sent, under a key that it has.
    hears_channel: bool,
    supply: Option<Supply>,
}

/// What has brought bytes since the last turn.
#[derive(Clone, Copy)]
struct Supply {
    is_relay: bool,
    bytes_a_second: f64,
    since: Time,
    /// When its keys or its ticket end, or it has every byte.
    until: Time,
}

impl Transfer {
    /// Has it follow a script from now on. It must hold nothing yet.
    pub fn lighten(&mut self, light: Light) {
        let length = self.layout.length().min(LEDGER_BLOCKS << self.layout.block_log2());
        let head = Layout::new(self.layout.object(), length, self.layout.block_log2())
            .expect("the start of a title is a title too");
        self.ledger = Ledger::new(head, BlockSet::empty(head.blocks()).into());
        // It dials no relay, so its seed is never drawn on.
        self.fetches = Fetches::new(self.layout, self.ledger.coding.generations(), self.lines.0, 0);
        self.take_status(self.status.clone());
        let (held, open, held_bps, hears_channel, supply) = Default::default();
        self.script = Some(Script { light, held, open, held_bps, hears_channel, supply }.into());
    }

    /// Counts what would have come since the last turn, and returns when it would have.
    pub fn hear_pulse(
        &mut self,
        now: Time,
        pulse: &mut Summary,
        outbox: &mut Outbox,
    ) -> Option<Range<Time>> {
        let script = self.script.as_mut()?;
        let opens =
            self.membership.granted_mut().and_then(|it| it.hear_summary(pulse, &mut Vec::new()));
        let heard_until = opens.and(pulse.groups.first()).map(|count| count.during.end);
        script.hears_channel = heard_until == Some(now);

        let supply = script.supply.take()?;
        let sent_until = if supply.is_relay { now } else { heard_until? };
        let span = supply.since..supply.until.min(sent_until);
        if span.is_empty() {
            return None;
        }
        let bytes = ((span.end - span.start).as_secs_f64() * supply.bytes_a_second).ceil() as u64;
        let bytes = bytes.min(script.light.lacks);
        script.light.lacks -= bytes;
        if supply.is_relay {
            self.account.unicast_bytes += bytes;
        } else {
            self.account.channel_packets += bytes.div_ceil(self.layout.symbol_size() as u64);
        }
        if script.light.lacks == 0 {
            (0..self.ledger.have().capacity()).for_each(|block| self.ledger.add_block(block));
        }
        self.note_progress(span.end, outbox);
        Some(span)
    }

    /// What stands in for a turn of [`Self::run`].
    pub(super) fn run_script(
        &mut self,
        now: Time,
        waited: Duration,
        allowed: Allowed,
        outbox: &mut Outbox,
    ) -> Option<Time> {
        let mut script = self.script.take()?;
        self.hold_channel(now, &mut script, allowed, outbox);
        script.supply = self.supply_by_channel(now, &script);
        let has_given_up_on_channel = !script.light.has_multicast || waited >= 2 * SILENCE;
        if script.supply.is_none() && (has_given_up_on_channel || self.is_by_unicast) {
            script.supply = self.supply_by_relay(now, &script, outbox);
        }
        self.is_by_unicast = script.supply.is_some_and(|supply| supply.is_relay);
        if script.supply.is_some() {
            self.fetches.cancel(outbox);
        } else if allowed.fetches {
            self.trickle(now, waited, outbox);
        }
        self.script = Some(script);
        self.membership.deadline()
    }

    /// When its supply next needs a turn. With none it is in trouble, and takes turns as any console does.
    pub fn next_scripted_turn(&self) -> Option<Time> {
        let supply = self.script.as_ref()?.supply?;
        let renewal = Some(self.fetches.sources.next_renewal())
            .filter(|at| supply.is_relay && *at > supply.since);
        Some(renewal.into_iter().chain(self.membership.deadline()).fold(supply.until, Time::min))
    }

    /// Keeps the keys of the channel that has the whole title. Of its layers, it joins only the lowest.
    fn hold_channel(
        &mut self,
        now: Time,
        script: &mut Script,
        allowed: Allowed,
        outbox: &mut Outbox,
    ) {
        let plan = self.membership.plan();
        let rate = |layer| plan.rate_bps(&self.layout, layer).max(1) as f64;
        let rates = Vec::from_iter((0..plan.ordinary_layers()).map(rate));
        let menu = Menu::new(&rates, usize::MAX);
        let has_channel = allowed.multicast && menu.has_any();
        self.membership.choose(now, has_channel.then_some(0), outbox);
        let Some(channel) = self.membership.granted_mut() else { return };
        if !script.light.has_multicast {
            self.layers_in_reach = 1;
            return;
        }
        channel.hold(now, |layer| layer == 0, (&self.gateway, false), outbox);
        let line_bps = script.light.line_bps as f64;
        self.layers_in_reach = menu.layers_for(line_bps) as u8;
        let open = menu.only(self.status.open(0));
        if script.open != Some(open.open()) {
            script.open = Some(open.open());
            script.held = open.settle(line_bps, script.held);
            script.held_bps = open.rate(script.held);
        }
    }

    fn supply_by_channel(&self, now: Time, script: &Script) -> Option<Supply> {
        let keys_end = self.membership.deadline().filter(|_| script.hears_channel)?;
        self.supply(script, script.held_bps, now..keys_end)
    }

    fn supply_by_relay(
        &mut self,
        now: Time,
        script: &Script,
        outbox: &mut Outbox,
    ) -> Option<Supply> {
        let (ticket, least_end) = self.fetches.sources.keep_ticket(now, outbox)?;
        // It has the key of the epoch before its ticket's, if it is on a channel.
        let before =
            ticket.sequence.checked_sub(1).and_then(|it| self.membership.keyring.epoch(it));
        let end = before.map_or(least_end, |epoch| epoch.ends + EPOCH_LENGTH);
        let bps = script.light.line_bps.min(ticket.rate_bps) as f64;
        Some(Supply { is_relay: true, ..self.supply(script, bps, now..end)? })
    }

    fn supply(&self, script: &Script, bps: f64, valid: Range<Time>) -> Option<Supply> {
        let bytes_a_second =
            bps * self.layout.symbol_size() as f64 / self.layout.packet_bits() as f64;
        let time_left =
            Duration::try_from_secs_f64(script.light.lacks as f64 / bytes_a_second).ok()?;
        let until = valid.end.min(valid.start + time_left.max(Duration::from_millis(1)));
        (valid.start < until).then_some(Supply {
            is_relay: false,
            bytes_a_second,
            since: valid.start,
            until,
        })
    }

    /// A console with no other supply would fill its line from its edge. This one orders a single
    /// block each time that it stalls, so that the edge owes it that or a refusal.
    fn trickle(&mut self, now: Time, waited: Duration, outbox: &mut Outbox) {
        if waited >= STALL {
            self.ledger.forget_block(0);
            self.fetches.order(0, &self.ledger);
        }
        self.fetches.send(now, self.lines.0, outbox);
    }
}

impl Script {
    pub(super) fn is_relayed(&self) -> bool {
        self.supply.is_some_and(|supply| supply.is_relay)
    }

    pub(super) fn progress(&self, transfer: &Transfer) -> Progress {
        let total_bytes = transfer.layout.length();
        let received_bytes = total_bytes.saturating_sub(self.light.lacks);
        Progress {
            received_bytes,
            proven_bytes: received_bytes,
            total_bytes,
            ..Progress::default()
        }
    }

    pub(super) fn measurements(&self, now: Time, transfer: &Transfer) -> Measurements {
        let channel = transfer.membership.granted();
        let missing = self.light.lacks.div_ceil(transfer.layout.block_size() as u64);
        Measurements {
            elapsed_ms: (now - transfer.started).as_millis() as u64,
            missing_blocks: if transfer.ledger.is_complete() { 0 } else { missing as u32 },
            channel_packets: transfer.account.channel_packets,
            unicast_bytes: transfer.account.unicast_bytes,
            line_bps: self.light.line_bps,
            channel_bps: channel.map_or(0, |_| self.held_bps as u64),
            layers: transfer.layers_in_reach,
            path: self.path_report(transfer),
            silent: channel.is_some_and(|channel| channel.silence(now) > 2 * SILENCE),
            ..Measurements::default()
        }
    }

    /// It is no witness, since it does not see what its links drop.
    pub(super) fn path_report(&self, transfer: &Transfer) -> PathReport {
        let held = transfer.membership.granted().map_or(LayerSet::NONE, |_| self.held);
        PathReport { held, has_found_line: true, ..PathReport::default() }
    }
}
