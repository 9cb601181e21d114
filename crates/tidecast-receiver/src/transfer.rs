//! A download once its object is known: shares the line between channels and unicast.

use std::time::Duration;

use super::account::Account;
use super::circuit_breaker::CircuitBreaker;
use super::congestion_breaker::CongestionBreaker;
use super::outbox::{Outbox, Output};
use super::recent_loss::{RecentLoss, Totals};
use super::subscriptions::Subscriptions;
use super::{Event, PathEstimate, Progress};
use crate::blocks::BlockTracker;
use crate::rate::{Arrival, Lines, RateController};
use tidecast_wire::assembler::Added;
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::{IP_UDP_OVERHEAD, Layout};
use tidecast_wire::message::{
    ChannelStatus, LOSS_BUCKETS, MAX_FETCHES, Measurements, Offer, Report, Request,
};
use tidecast_wire::packet::{channel_id_of, symbol_of};
use tidecast_wire::probe::ProbePacket;
use tidecast_wire::time::Time;

/// While joins are refused, unicast fills the line if channels are held to less than this share of it.
const STARVED: f64 = 0.5;
/// Whole blocks are on order for this much of the line.
const ORDER_AHEAD: Duration = Duration::from_millis(300);
/// The longer that unicast has filled the line, the further ahead it orders, up to this long and
/// this many bytes. A slow line then stays busy while a burst of loss holds up its next order.
const FURTHEST_AHEAD: Duration = Duration::from_secs(2);
const FURTHEST_AHEAD_BYTES: f64 = 2e6;
const FEWEST_ON_ORDER: usize = 3;
/// Multicast has this long to come back before unicast takes over.
const FALLBACK_WAIT: Duration = Duration::from_millis(250);
/// With this little of the download left, repair no longer waits for a report.
const LAST_STRETCH: Duration = Duration::from_secs(3);
/// With this little, it no longer waits for parity on a channel either.
const LAST_MOMENT: Duration = Duration::from_millis(500);
/// Each stall orders twice as many blocks as the last, up to this many, so that a console whose
/// channels keep missing its last blocks does not crawl at one block a stall.
const LARGEST_RESCUE: usize = 32;

pub(super) struct Transfer {
    pub layout: Layout,
    pub blocks: BlockTracker,
    pub subscriptions: Subscriptions,
    pub account: Account,
    pub rate: RateController,
    pub fastest_line_bps: u64,
    pub falling_back: bool,
    fell_back_at: Time,
    /// What the present edge has been told it may send.
    pub allowed_bps: Option<f64>,
    /// Symbols that had been ordered as repair at the last report.
    repair_reported: u64,
    losses: [u32; LOSS_BUCKETS],
    breaker: CircuitBreaker,
    congestion_breaker: CongestionBreaker,
    recent_loss: RecentLoss,
    /// Blocks to order at the next stall.
    rescue: usize,
    estimate: PathEstimate,
    pub started: Time,
    pub last_proven: Time,
}

/// What the application allows.
#[derive(Clone, Copy)]
pub(super) struct Allowed {
    pub multicast: bool,
    pub cap_bps: Option<u64>,
}

impl Transfer {
    pub fn new(now: Time, offer: &Offer, have: BlockSet, probe_token: u64) -> Self {
        let missing = f64::from(offer.layout.blocks() - have.len());
        let lines = Lines {
            slowest_bps: offer.slowest_line_bps.max(1) as f64,
            fastest_bps: offer.fastest_line_bps.max(offer.slowest_line_bps).max(1) as f64,
            least_channel_bps: offer.stripes.iter().map(|s| s.rate_bps).min().unwrap_or(0) as f64,
            packet_bits: offer.layout.packet_bits() as f64,
            object_bits: missing * 8.0 * offer.layout.block_size() as f64,
        };
        Self {
            layout: offer.layout,
            blocks: BlockTracker::new(offer.layout, have),
            subscriptions: Subscriptions::new(
                offer.layout,
                offer.stripes.clone(),
                offer.channel_status.clone(),
            ),
            account: Account::default(),
            rate: RateController::new(lines, probe_token),
            fastest_line_bps: offer.fastest_line_bps,
            falling_back: false,
            fell_back_at: now,
            allowed_bps: None,
            repair_reported: 0,
            losses: [0; LOSS_BUCKETS],
            breaker: CircuitBreaker::default(),
            congestion_breaker: CongestionBreaker::default(),
            recent_loss: RecentLoss::default(),
            rescue: 1,
            estimate: PathEstimate::default(),
            started: now,
            last_proven: now,
        }
    }

    pub fn progress(&self) -> Progress {
        let symbol = self.layout.symbol_size() as u64;
        Progress {
            proven_bytes: self.blocks.proven_bytes(),
            total_bytes: self.layout.length(),
            multicast_bytes: (self.account.channel_packets + self.account.companion_packets)
                * symbol,
            unicast_bytes: self.account.unicast_symbols * symbol,
            channels: self.subscriptions.flowing().count(),
        }
    }

    pub fn measurements(&self, now: Time) -> Measurements {
        Measurements {
            elapsed_ms: (now - self.started).as_millis() as u64,
            missing_blocks: self.layout.blocks() - self.blocks.have.len(),
            channel_packets: self.account.channel_packets,
            // The fleet would take a busy console's own drops for a link's, and cut the link.
            loss_permille: match self.subscriptions.read_delay.is_overrun(now) {
                true => 0,
                false => self.recent_loss.permille(self.channel_totals(now)),
            },
            unicast_symbols: self.account.unicast_symbols,
            queue_delay_ms: self.rate.queue().as_millis().min(u16::MAX.into()) as u16,
            line_bps: self.rate.line_bps() as u64,
            backoffs: self.rate.backoffs(),
        }
    }

    /// Takes in a channel packet, and returns whether it could be read.
    pub fn hear_channel(
        &mut self,
        arrived: Time,
        packet: &mut [u8],
        outbox: &mut Outbox,
    ) -> Option<()> {
        self.account.bits += wire_bits(packet);
        self.subscriptions.read_delay.latest = arrived;
        let id = channel_id_of(packet)?;
        let Some((channel, grant)) = self.subscriptions.channels.reader(id, arrived) else {
            let (channel, companion) = self.subscriptions.channels.companion(id)?;
            self.blocks.add_parity(channel, companion.open(packet)?);
            self.account.companion_packets += 1;
            self.deliver_rebuilt(arrived, outbox);
            return Some(());
        };
        let receiver = grant.receiver.as_mut()?;
        let opened = grant.opener.open(packet).ok()?;
        let (block, number) = receiver.numbering.locate(opened.number);
        let symbol = symbol_of(&self.layout, block, number, opened.payload).ok()?;

        let first = receiver.last_heard.is_none();
        let step = receiver.note(arrived, opened.number, &self.layout);
        if let Some(sent) = step.sent() {
            let (at, spacing) = (arrived.0.as_secs_f64(), receiver.packet_interval().as_secs_f64());
            self.rate.on_channel_packet(Arrival { channel, at, spacing, sent });
        }
        (self.blocks.loss, self.blocks.loss_cause) =
            (self.rate.loss, self.rate.loss_cause(arrived));
        if step.expected > 0 {
            self.blocks.note_packet(
                arrived,
                step.expected - 1,
                self.subscriptions.channel_status.parity,
            );
        }
        self.breaker.note_packet(arrived);
        self.breaker.note_loss(step.expected.saturating_sub(1), self.rate.loss);
        self.congestion_breaker.note_packet(self.layout.packet_bits());
        self.account.channel_packets += 1;
        self.account.lost += step.missed;
        let added = self.blocks.add_from_channel((block, number), symbol, step.in_place);

        self.rate.on_surplus(step.surplus || added == Added::Contested);

        let needed_before = self.blocks.needed.len();
        if let Some((first_slot, count)) = step.passed {
            for slot in first_slot..first_slot + count {
                self.blocks.passed(receiver.numbering.block_in(slot), channel, slot);
            }
        }
        if let Some((block, slot)) = receiver.take_finished_entry() {
            self.blocks.passed(block, channel, slot);
        }
        // Parity on the channel itself is for those who have no companion.
        if let Some(lost) = step.lost_in_first.filter(|_| !self.blocks.is_protected(channel)) {
            self.losses[(lost as usize).min(LOSS_BUCKETS - 1)] += 1;
        }
        let proven = matches!(added, Added::Proven(_));
        match added {
            Added::Proven(_) => receiver.acknowledge(opened.number),
            Added::Contested | Added::Spoiled => self.breaker.note_forgery(),
            Added::Duplicate if usize::from(number) >= self.layout.source_symbols(block) => {
                self.account.spare_parity += 1;
            }
            _ => {}
        }
        if first {
            self.subscriptions.first_packet(arrived, channel);
        }
        if proven || self.blocks.needed.len() < needed_before {
            let stripe = self.subscriptions.stripe(channel).range();
            let needed = &self.blocks.needed;
            if needed.next_in(block..stripe.end).or_else(|| needed.next_in(stripe)).is_none() {
                self.subscriptions.plan_at = Time::default();
            }
        }
        self.deliver(arrived, added, outbox);
        self.deliver_rebuilt(arrived, outbox);
        Some(())
    }

    /// Takes in a unicast datagram, and returns whether it was a probe's rather than QUIC's.
    pub fn hear_unicast(&mut self, arrived: Time, datagram: &[u8]) -> bool {
        self.account.bits += wire_bits(datagram);
        let packet = ProbePacket::decode(datagram);
        let is_probe = packet.is_some_and(|packet| self.rate.on_probe_packet(arrived, &packet));
        if !is_probe {
            self.rate.on_unicast(arrived, wire_bits(datagram) as f64);
        }
        is_probe
    }

    /// Takes in symbols from the edge, and returns whether they were well formed.
    pub fn hear_edge(
        &mut self,
        now: Time,
        at: (BlockIndex, u8),
        bytes: &[u8],
        outbox: &mut Outbox,
    ) -> bool {
        let (block, first) = at;
        let symbols = bytes.chunks_exact(self.layout.symbol_size());
        if block >= self.layout.blocks()
            || !symbols.remainder().is_empty()
            || usize::from(first) + symbols.len() > self.layout.source_symbols(block)
        {
            return false;
        }
        for (number, symbol) in (first..).zip(symbols) {
            self.account.unicast_symbols += 1;
            self.breaker.note_gain(-1);
            let added = self.blocks.add_from_edge(block, number, symbol);
            self.deliver(now, added, outbox);
        }
        self.deliver_rebuilt(now, outbox);
        true
    }

    pub fn take_channel_status(&mut self, now: Time, channel_status: ChannelStatus) {
        self.rate.set_link_congested(now, channel_status.link_congested);
        self.rate.set_link_tight(channel_status.link_tight);
        self.blocks.set_link_tight(channel_status.link_tight);
        self.subscriptions.was_link_narrow |= channel_status.link_narrow;
        let old = std::mem::replace(&mut self.subscriptions.channel_status, channel_status);
        let new = &self.subscriptions.channel_status;
        if (old.open_tier, &old.shed) != (new.open_tier, &new.shed) {
            self.subscriptions.plan_at = now;
        }
    }

    /// Brings the rate up to date, and asks for the probes that it needs.
    pub fn measure(&mut self, now: Time, allowed: Allowed, outbox: &mut Outbox) {
        let load = self.subscriptions.load(now);
        if self.congestion_breaker.trips(now, load.joined_bps, self.last_proven) {
            self.subscriptions.release_all(now, outbox);
        }
        self.recent_loss.review(now, self.channel_totals(now));
        self.rate.cap_bps = allowed.cap_bps;
        if !self.falling_back {
            self.fell_back_at = now;
        }
        self.falling_back = self.is_falling_back(now, allowed);
        if self.falling_back && !self.rate.is_multicast_capped() {
            self.rate.stand_by(now);
        }
        if self.rate.update(now, load) {
            self.subscriptions.plan_at = now;
        }
        if let Some(probe) = self.rate.poll_probe().filter(|_| outbox.connected) {
            outbox.send(Request::Probe(probe));
        }
        let is_filled = self.falling_back && !self.blocks.needed.is_empty();
        let line_bps = self.rate.line_bps();
        self.account.review(now, line_bps, if is_filled { line_bps } else { load.flowing_bps });
    }

    /// Joins and leaves channels, and orders what they won't bring.
    pub fn steer(&mut self, now: Time, allowed: Allowed, outbox: &mut Outbox) {
        self.breaker.review(now, self.last_proven, || self.blocks.symbols_awaiting_repair());
        let falling_back = self.falling_back;
        self.deliver_rebuilt(now, outbox);
        let left_bits = 8.0 * f64::from(self.blocks.needed.len()) * self.layout.block_size() as f64;
        let seconds_left = left_bits / self.rate.line_bps();
        self.subscriptions.want_protection(now, self.blocks.protection());
        let estimate = PathEstimate {
            line_bps: self.rate.line_bps() as u64,
            budget_bps: self.rate.channels_bps() as u64,
            max_groups: self.subscriptions.gateway.max_groups,
            leave_delay: self.rate.leave_delay(),
            falling_back,
        };
        if std::mem::replace(&mut self.estimate, estimate) != estimate {
            outbox.event(Event::Adapted(estimate));
        }
        if !allowed.multicast || !self.rate.is_ready() || self.breaker.is_resting(now) {
            self.subscriptions.release_all(now, outbox);
            self.subscriptions.plan_at = now + Duration::from_secs(1);
        } else if now >= self.subscriptions.plan_at {
            let unicast = self.subscriptions.plan(now, &self.rate, &mut self.blocks, outbox);
            self.rate.note_plan(self.subscriptions.load(now));
            if outbox.connected && !falling_back {
                // Orders can't be taken back, and shed channels will return.
                let room = FEWEST_ON_ORDER.saturating_sub(self.blocks.on_order());
                let most = if self.subscriptions.channel_status.shed.is_empty() {
                    usize::MAX
                } else {
                    room
                };
                unicast.into_iter().take(most).for_each(|block| self.blocks.order(block));
            }
        }
        if !outbox.connected {
            return;
        }
        self.blocks.order_gaps();
        if seconds_left < LAST_STRETCH.as_secs_f64() {
            self.blocks.resolve_shorts(now, seconds_left < LAST_MOMENT.as_secs_f64());
        }
        if falling_back {
            self.order_ahead(now);
        }
    }

    /// Orders whatever would prove a block soonest.
    pub fn order_anything(&mut self, now: Time) {
        self.blocks.abandon_windows();
        self.blocks.resolve_shorts(now, true);
        if self.blocks.on_order() == 0 {
            let blocks: Vec<_> = self.blocks.needed.iter().take(self.rescue).collect();
            blocks.into_iter().for_each(|block| self.blocks.order_afresh(block));
            self.rescue = (self.rescue * 2).min(LARGEST_RESCUE);
        }
    }

    /// What channels take of the line, with those that are still leaving.
    pub fn taken_bps(&self) -> f64 {
        self.subscriptions.planned_bps.max(self.subscriptions.flowing_bps()) as f64
    }

    /// Sends the orders that have built up, and the pace at which to answer them.
    pub fn send_orders(&mut self, now: Time, stalled: bool, outbox: &mut Outbox) {
        let (taken_bps, usable) = (self.taken_bps(), self.rate.total_bps());
        let allowance = match self.rate.unicast_bps(taken_bps) {
            // The connection's own congestion control finds what the line takes.
            _ if self.falling_back && taken_bps == 0.0 => {
                let most = self.rate.cap_bps.unwrap_or(u64::MAX).min(self.fastest_line_bps);
                most as f64 - self.rate.lent_bps
            }
            spare if stalled => spare.max(usable / 2.0),
            spare => spare,
        };
        let bits = self.account.unicast_symbols * self.layout.packet_bits();
        let awaited =
            self.allowed_bps.filter(|_| self.blocks.on_order() > 0).map(|bps| bps.min(usable));
        self.blocks.lag.review(now, bits, awaited);
        let moved = self.allowed_bps.is_none_or(|told| (allowance - told).abs() > usable * 0.01);
        if moved && self.blocks.on_order() > 0 {
            self.allowed_bps = Some(allowance);
            outbox.send(Request::Allow(allowance as u64));
        }
        // Each message stays well inside the edge's limit on length.
        for orders in self.blocks.take_orders().chunks(48) {
            outbox.send(Request::Fetch(orders.to_vec()));
        }
    }

    /// Makes the report of the last `elapsed`, and orders the repairs that are due with it.
    pub fn report(&mut self, now: Time, elapsed: Duration, outbox: &mut Outbox) -> Report {
        self.blocks.resolve_shorts(now, false);
        let ordered = self.blocks.repair_symbols - self.repair_reported;
        self.repair_reported = self.blocks.repair_symbols;
        self.rate.on_repair(ordered * self.layout.packet_bits(), elapsed);

        let in_use: Vec<_> = self
            .subscriptions
            .channels
            .receivers()
            .flat_map(|r| [r.current(), r.entry.map(|e| e.0)])
            .collect();
        self.blocks.tidy(|block| in_use.contains(&Some(block)));
        self.subscriptions.channels.acknowledge(now, outbox);
        let mut losses = std::mem::take(&mut self.losses).to_vec();
        while losses.last() == Some(&0) {
            losses.pop();
        }
        let shortfalls = self.blocks.take_shortfalls(now, self.subscriptions.channel_status.parity);
        Report {
            losses,
            shortfalls,
            wants_channel_status: false,
            protection: self.subscriptions.protection,
        }
    }

    fn channel_totals(&self, now: Time) -> Totals {
        let received = self.account.channel_packets;
        Totals { due: received + self.account.lost + self.subscriptions.overdue(now), received }
    }

    fn deliver_rebuilt(&mut self, now: Time, outbox: &mut Outbox) {
        for block in self.blocks.rebuild() {
            self.deliver(now, Added::Proven(block), outbox);
        }
        self.account.rebuilt = self.blocks.rebuilt_symbols;
    }

    fn deliver(&mut self, now: Time, added: Added, outbox: &mut Outbox) {
        if let Added::Proven(block) = added {
            self.last_proven = self.last_proven.max(now);
            self.account.bare_bytes += block.data().len() as u64;
            let symbols = self.layout.source_symbols(block.index());
            self.account.source_symbols += symbols as u64;
            self.breaker.note_gain(symbols as i64);
            outbox.push(Output::Block(block.with_mtu(self.layout.stored().mtu())));
            outbox.event(Event::Progress(self.progress()));
        }
    }

    /// Whether unicast should fill the line, because channels can't.
    fn is_falling_back(&self, now: Time, allowed: Allowed) -> bool {
        let starved = self.rate.total_bps() * STARVED;
        let never_heard = self.account.channel_packets == 0;
        !allowed.multicast
            || self.breaker.is_resting(now)
            || self
                .subscriptions
                .down_since
                .is_some_and(|since| never_heard || now - since > FALLBACK_WAIT)
            || self.subscriptions.is_shut_out()
            || self.rate.is_multicast_capped()
            || (now < self.subscriptions.refused_until
                && (self.subscriptions.planned_bps as f64) < starved)
    }

    /// Keeps whole blocks on order, those that no joined channel is bringing first.
    fn order_ahead(&mut self, now: Time) {
        let rate = self.rate.line_bps().min(self.allowed_bps.unwrap_or(f64::MAX)) / 8.0;
        let further = ((now - self.fell_back_at) / 2).min(FURTHEST_AHEAD).as_secs_f64();
        let bytes =
            (rate * further).min(FURTHEST_AHEAD_BYTES).max(rate * ORDER_AHEAD.as_secs_f64());
        let window =
            (bytes as usize / self.layout.block_size()).clamp(FEWEST_ON_ORDER, MAX_FETCHES / 2);
        if self.blocks.on_order() > window * 2 / 3 {
            return;
        }
        let coming: Vec<_> = self.subscriptions.flowing().map(|stripe| stripe.range()).collect();
        let needed = &self.blocks.needed;
        let is_coming = |block: &BlockIndex| coming.iter().any(|stripe| stripe.contains(block));
        let blocks = needed.iter().filter(|b| !is_coming(b)).chain(needed.iter().filter(is_coming));
        for block in blocks.take(window - self.blocks.on_order()).collect::<Vec<_>>() {
            self.blocks.order(block);
        }
    }
}

/// What a datagram takes of a line.
fn wire_bits(datagram: &[u8]) -> u64 {
    8 * (datagram.len() + IP_UDP_OVERHEAD) as u64
}
