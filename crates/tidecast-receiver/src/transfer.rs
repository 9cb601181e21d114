//! A download once its object is known. At each turn it measures, decides, and acts.

mod fetching;
mod routing;
#[cfg(feature = "summaries")]
mod summary;

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::catalogue::Plan;
use tidecast_wire::code::{ROW_BYTES, ReceivedRow};
use tidecast_wire::ids::{BlockIndex, ChannelIndex};
use tidecast_wire::layout::{IP_UDP_OVERHEAD, Layout};
use tidecast_wire::message::{ChannelStatus, MAX_FETCHES, Measurements, Offer};
use tidecast_wire::reception::Obstacle;
use tidecast_wire::time::Time;

use crate::account::Account;
use crate::blocks::{Fetches, Holdings, Ledger, Source};
use crate::breaker::Breaker;
use crate::edge_fault::EdgeFault;
use crate::event::{Event, PathEstimate, Progress, TimeSpent};
use crate::membership::{Channel, Heard, Listener, Membership};
use crate::outbox::{Command, Outbox, Output};
use crate::path::{Gateway, Monitor};
use crate::policy::{
    Conditions, LineUse, Menu, RateController, Turn, Wanted, choose_channel, is_small, is_top_up,
};
use crate::routes::Routes;
use crate::tuning::{FEWEST_PACKETS, HASH_SHARE, MARGIN, SAMPLE, SILENCE};

/// Rows whose buffers are kept for later ones. A fast line's come some hundreds at a time.
const SPARE_ROWS: usize = 512;

pub(crate) struct Transfer {
    pub layout: Layout,
    /// The slowest and the fastest line on sale.
    lines: (f64, f64),
    pub status: ChannelStatus,
    pub ledger: Ledger,
    pub fetches: Fetches,
    pub membership: Membership,
    pub monitor: Monitor,
    gateway: Gateway,
    pub routes: Routes,
    /// When the layers of the last route will be off the line.
    route_clear_at: Time,
    rate: RateController,
    pub breaker: Breaker,
    pub account: Account,
    spare_rows: Vec<Vec<u8>>,
    /// What was decided at the last turn, and when the next is.
    is_by_unicast: bool,
    pub layers_in_reach: u8,
    lent_bps: f64,
    /// The room for wanted blocks that comes on top of the layers.
    extra_bps: f64,
    estimate: PathEstimate,
    next_turn: Time,
    /// Why multicast last failed to come, if the application has found that out.
    pub obstacle: Option<Obstacle>,
    pub started: Time,
    pub last_progress: Time,
    /// When it last needed any packet.
    last_needed: Time,
}

/// What the application and the connection allow.
#[derive(Clone, Copy)]
pub(crate) struct Allowed {
    pub multicast: bool,
    pub hashes: bool,
    /// Without that, it asks for the hash list once it has this share of the title, and some rows.
    pub hashes_from: f64,
    pub cap_bps: Option<u64>,
    pub paused: bool,
    pub fetches: bool,
    /// Where the home's router would have a repeater.
    pub router: Option<SocketAddr>,
}

impl Transfer {
    /// `layout` is the one that the application was told.
    pub fn new(now: Time, layout: Layout, offer: &Offer, holdings: Holdings, seed: u64) -> Self {
        let slowest = offer.slowest_line_bps.max(1) as f64;
        let ledger = Ledger::new(layout, holdings);
        let mut account = Account::default();
        account.resumed_bytes = ledger.received_bytes();
        Self {
            layout,
            lines: (slowest, slowest.max(offer.fastest_line_bps as f64)),
            status: offer.channel_status.clone(),
            fetches: Fetches::new(layout, ledger.coding.generations(), slowest),
            ledger,
            membership: Membership::new(layout, usable_plan(&layout, offer)),
            monitor: Monitor::default(),
            gateway: Gateway::default(),
            routes: Routes::new(seed),
            route_clear_at: now,
            rate: RateController::new(now, slowest, layout.packet_bits() as f64),
            breaker: Breaker::default(),
            account,
            spare_rows: Vec::new(),
            is_by_unicast: false,
            layers_in_reach: 0,
            lent_bps: 0.0,
            extra_bps: 0.0,
            estimate: PathEstimate::default(),
            next_turn: now,
            obstacle: None,
            started: now,
            last_progress: now,
            last_needed: now,
        }
    }

    /// Follows a later edge's offer. A fleet that was restored may have published the same object
    /// on other channels.
    pub fn follow(&mut self, now: Time, offer: &Offer, is_same_path: bool, outbox: &mut Outbox) {
        let plan = usable_plan(&self.layout, offer);
        if !is_same_path || *self.membership.plan() != plan {
            self.membership.choose(now, None, outbox);
            self.membership = Membership::new(self.layout, plan);
            self.rate = RateController::new(now, self.lines.0, self.layout.packet_bits() as f64);
            self.monitor.forget();
        }
    }

    pub fn take_status(&mut self, status: ChannelStatus) {
        self.fetches.sources.has_relays = status.has_relays;
        self.fetches.sources.spare_unicast = status.spare_unicast;
        self.breaker.hear_edge(status.jammed);
        self.status = status;
        self.hurry();
    }

    /// Has the next run take a turn.
    pub fn hurry(&mut self) {
        self.next_turn = Time::default();
    }

    /// Counts a datagram against the line.
    pub fn count(&mut self, datagram: &[u8]) {
        self.account.bits += 8 * (datagram.len() + IP_UDP_OVERHEAD) as u64;
    }

    /// Takes in a channel packet, and returns whether it could be read.
    pub fn hear_channel(&mut self, at: Time, packet: &mut [u8], outbox: &mut Outbox) -> Option<()> {
        self.count(packet);
        self.membership.read_delay.latest = at;
        self.listen(at, outbox, |channel, mut listener| channel.hear(at, packet, &mut listener))??;
        self.account.channel_packets += 1;
        Some(())
    }

    pub fn hear_block(
        &mut self,
        now: Time,
        place: (Source, BlockIndex, u32),
        piece: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), EdgeFault> {
        self.account.unicast_bytes += piece.len() as u64;
        let block = self.fetches.hear_block(now, place, piece, &self.ledger)?;
        if let Some(block) = block.filter(|block| self.ledger.needs(block.index())) {
            self.ledger.add_block(block.index());
            outbox.push(Output::Block(block));
            self.note_progress(now, outbox);
            self.hurry();
        }
        Ok(())
    }

    pub fn hear_hashes(
        &mut self,
        now: Time,
        first: u32,
        piece: &[u8],
        outbox: &mut Outbox,
    ) -> Result<(), EdgeFault> {
        self.account.hash_bytes += piece.len() as u64;
        if let Some(list) = self.fetches.hear_hashes(now, first, piece)? {
            outbox.push(Output::Hashes(list));
            self.hurry();
        }
        Ok(())
    }

    pub fn recycle_row(&mut self, row: ReceivedRow) {
        if self.spare_rows.len() < SPARE_ROWS {
            self.spare_rows.push(row.bytes);
        }
    }

    pub fn note_progress(&mut self, now: Time, outbox: &mut Outbox) {
        self.last_progress = self.last_progress.max(now);
        outbox.event(Event::Progress(self.progress()));
    }

    /// Takes a turn if one is due, and returns when the next is if no packet comes first. The
    /// console has been listening since `awake_since`, and has `waited` so long for a block.
    pub fn run(
        &mut self,
        now: Time,
        (awake_since, waited): (Time, Duration),
        allowed: Allowed,
        wanted: &mut Wanted,
        outbox: &mut Outbox,
    ) -> Option<Time> {
        self.membership.watch_keys(now, outbox);
        if now >= self.next_turn || !self.ledger.ready.is_empty() && self.fetches.has_hashes() {
            self.next_turn = now + SAMPLE.0 / 2;
            if waited > 2 * SILENCE {
                self.listen(now, outbox, |channel, mut listener| channel.flush(&mut listener));
            }
            self.hand_over(allowed, outbox);
            let blocks = self.find_wanted(now, allowed, wanted);
            self.steer(now, awake_since, allowed, wanted, outbox);
            if allowed.fetches {
                self.fetch(now, (&blocks, waited), allowed, wanted, outbox);
            }
            self.fetches.set_cap(allowed.cap_bps.map(|_| self.unicast_cap(allowed)), outbox);
            self.account_for(now, outbox);
        }
        // Where packets are handed over seldom, a look between two batches would learn nothing.
        let delay = self.membership.read_delay.delay;
        let look = if delay > SILENCE / 2 { delay } else { SILENCE / 4 };
        let watch = self.membership.granted().map(|_| now + look);
        let retry = Some(self.membership.refused_until).filter(|until| *until > now);
        [watch, retry, self.membership.deadline(), self.fetches.sources.deadline(now)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether it lacks a block that it is to fetch now, and that no decode is about to bring.
    pub fn lacks_blocks(&self, wanted: &Wanted) -> bool {
        self.ledger.needed_rows() > 0 && (wanted.has_line() || wanted.is_owed_any())
    }

    /// Whether the application, if it `wants` the hash list, or a decode is waiting for that.
    pub fn lacks_hashes(&self, wants: bool) -> bool {
        (wants || !self.ledger.ready.is_empty()) && !self.fetches.has_hashes()
    }

    pub fn progress(&self) -> Progress {
        Progress {
            proven_bytes: self.ledger.proven_bytes(),
            received_bytes: self.ledger.received_bytes(),
            total_bytes: self.layout.length(),
            multicast_bytes: self.account.channel_packets * self.layout.symbol_size() as u64,
            unicast_bytes: self.account.unicast_bytes,
            hash_bytes: self.account.hash_bytes,
            channels: self.membership.granted().map_or(0, Channel::delivering),
        }
    }

    pub fn measurements(&self, now: Time) -> Measurements {
        let channel = self.membership.granted();
        let missing = (self.ledger.needed_rows() * ROW_BYTES as u64) >> self.layout.block_log2();
        let heard_until = self.membership.read_delay.heard_until(now);
        Measurements {
            elapsed_ms: (now - self.started).as_millis() as u64,
            missing_blocks: (missing as u32).max(u32::from(!self.ledger.is_complete())),
            channel_packets: self.account.channel_packets,
            unicast_bytes: self.account.unicast_bytes,
            line_bps: self.rate.line_bps().unwrap_or(0.0) as u64,
            channel_bps: channel.map_or(0.0, Channel::joined_bps) as u64,
            layers: self.layers_in_reach,
            jammed: self.breaker.is_open(),
            repeater: self.repeater_in_use(),
            obstacle: self.obstacle,
            silent: channel.is_some_and(|channel| channel.silence(heard_until) > 2 * SILENCE),
        }
    }

    pub fn line_use(&self, wanted: &Wanted) -> LineUse {
        let is_on = self.membership.granted().is_some() || self.membership.released_at.is_some();
        let is_clear = self.rate.is_steady() && self.gateway.leaves_fast == Some(true);
        let carried_bps = self.rate.line_bps().filter(|_| wanted.has_line());
        LineUse {
            lacks_wanted: wanted.lacks_any(),
            wanted_bps: wanted.asked_bps() as u64,
            lent_bps: self.lent_bps as u64,
            line_bps: self.rate.available_bps().max(self.lines.0) as u64,
            clears_in: if is_on { self.known_leave_delay() } else { Duration::ZERO },
            carried_bps: carried_bps.map(|bps| if is_clear { bps as u64 } else { 0 }),
        }
    }

    /// The rate of its line, or its best guess at that.
    pub fn line_bps(&self) -> f64 {
        self.rate.line_bps().unwrap_or(0.0).max(self.rate.available_bps())
    }

    pub fn queue(&self) -> Duration {
        Duration::from_secs_f64(self.monitor.queue().clamp(0.0, 60.0))
    }

    pub fn time_spent(&self) -> TimeSpent {
        self.account.time_spent(&self.layout, self.ledger.received_bytes(), self.line_bps())
    }

    /// Lets `read` have the channel, and takes in what it hears.
    fn listen<T>(
        &mut self,
        now: Time,
        outbox: &mut Outbox,
        read: impl FnOnce(&mut Channel, &mut dyn Listener) -> T,
    ) -> Option<T> {
        let (channel, mut has_gained) = (self.membership.granted_mut()?, false);
        let result = read(channel, &mut |heard: Heard<'_>| match heard {
            Heard::Arrival(arrival) => {
                self.account.lost = (self.account.lost + arrival.advance).saturating_sub(1);
                self.breaker.note_packet(arrival.lateness);
                self.monitor.note(arrival);
            }
            Heard::Row(row) if self.ledger.add_row(row) => {
                has_gained = true;
                let spare = self.spare_rows.pop().unwrap_or_default();
                let bytes = std::mem::replace(&mut row.bytes, spare);
                outbox.push(Output::Row(ReceivedRow { bytes, ..*row }));
            }
            Heard::Row(_) => {}
            Heard::Forgery => self.monitor.forget(),
        });
        if has_gained {
            self.note_progress(now, outbox);
        }
        Some(result)
    }

    /// Tells the application which generations to decode, and gets the list that proves them.
    fn hand_over(&mut self, allowed: Allowed, outbox: &mut Outbox) {
        let from = (allowed.hashes_from * self.layout.length() as f64) as u64;
        let is_due = self.ledger.received_bytes() > self.ledger.proven_bytes().max(from);
        let is_needed = allowed.hashes || is_due || !self.ledger.ready.is_empty();
        if outbox.connected && is_needed && allowed.cap_bps != Some(0) {
            let list = self.fetches.ask_for_hashes(outbox);
            list.into_iter().for_each(|list| outbox.push(Output::Hashes(list)));
        }
        if self.fetches.has_hashes() {
            self.ledger.ready.drain(..).for_each(|it| outbox.push(Output::Decode(it)));
        }
        self.ledger.obsolete.drain(..).for_each(|it| outbox.push(Output::Discard(it)));
    }

    /// The wanted blocks that come next. It asks for the room to hurry them.
    fn find_wanted(&mut self, now: Time, allowed: Allowed, wanted: &mut Wanted) -> Vec<BlockIndex> {
        let blocks = wanted.next_blocks(&self.layout, &self.ledger, MAX_FETCHES / 2);
        let is_hurried = allowed.fetches
            && !allowed.paused
            && (wanted.hurries_all || wanted.has_budget(&self.layout, self.status.spare_unicast));
        let bytes = if is_hurried { blocks.len() * self.layout.block_size() } else { 0 };
        // A waiting title's blocks come after its hash list, and its cap is what it has borrowed.
        let borrows = allowed.cap_bps.is_some() && !wanted.has_line() && wanted.lacks_any();
        let hash_bytes = if borrows { self.fetches.awaited_hash_bytes() } else { 0 };
        wanted.ask_for_room(now, bytes + hash_bytes);
        blocks
    }

    /// Decides on a channel and its layers, and on whether unicast is to fill the line instead.
    fn steer(
        &mut self,
        now: Time,
        awake_since: Time,
        allowed: Allowed,
        wanted: &Wanted,
        outbox: &mut Outbox,
    ) {
        if let Turn::Own { carried_bps: carried_bps @ 1.., .. } = wanted.turn
            && self.account.channel_packets == 0
            && self.rate.line_bps().is_none()
        {
            self.gateway.leaves_fast = Some(true);
            self.rate.start_from(now, carried_bps as f64);
        }
        // Layers make room for wanted blocks, unless unicast already has most of the line.
        let makes_room = self.rate.line_bps().is_some() && !self.rate.leaves_line_to_unicast();
        let [available_bps, line_bps] =
            [self.rate.available_bps(), self.line_bps().max(self.lines.0)]
                .map(|it| it.min(cap(allowed)));
        let (room_bps, extra_bps) =
            if makes_room { wanted.split_room(available_bps, line_bps) } else { (0.0, 0.0) };
        let most_bps = if room_bps > 0.0 { self.rate.available_bps() } else { f64::MAX };
        let kept = if self.fetches.awaited_hash_bytes() > 0 { HASH_SHARE } else { MARGIN };
        let is_unmeasured = self.rate.line_bps().is_none() && !self.rate.leaves_line_to_unicast();
        let extra_bps =
            if is_unmeasured { wanted.room(self.lines.0.min(cap(allowed))).0 } else { extra_bps };
        self.extra_bps = if extra_bps > 0.0 { extra_bps + room_bps } else { 0.0 };
        let layers_cap_bps = (1.0 - kept) * cap(allowed) / self.tunnel_overhead();
        let limit_bps = most_bps.min(layers_cap_bps - extra_bps) - room_bps;
        let menu = self.menu(now, limit_bps);

        let is_active = wanted.has_line() && !allowed.paused;
        let unproven = self.layout.length() - self.ledger.proven_bytes();
        let is_small = self.status.spare_unicast
            && self.account.channel_packets == 0
            && is_small(unproven, self.lines.0);
        let has_use = allowed.multicast && !is_small && menu.has_any();
        let index = self.best_channel().filter(|_| has_use);
        // Wanted blocks take the whole line for as long as no channel has been joined.
        let goes_first = wanted.has_pending_hurry()
            && self.account.channel_packets == 0
            && wanted.has_budget(&self.layout, self.status.spare_unicast);
        self.membership.choose(now, index.filter(|_| is_active && !goes_first), outbox);
        let was_by_unicast = self.is_by_unicast;
        // Asking for a channel is no reason to give up the block that is arriving.
        let lacks_channel = index.is_none()
            || self.breaker.is_resting()
            || now < self.membership.refused_until
            || was_by_unicast && self.membership.granted().is_none();
        if let Some(menu) = self.pass_breaker(now, menu, outbox) {
            self.hold_layers(now, awake_since, menu, outbox);
        }
        self.routes.offer(allowed.router, &self.status.repeaters);
        self.review_routes(now, menu, outbox);
        self.is_by_unicast = is_active && (lacks_channel || self.rate.takes_unicast());
        if was_by_unicast && !self.is_by_unicast {
            self.fetches.cancel(outbox);
        }
        let (total_bps, free_bps) = self.budget(allowed);
        let (room_bps, others_share) = wanted.room(total_bps);
        self.lent_bps = free_bps.min(room_bps) * others_share;
        let reach_bps = self.rate.reach_bps().min(cap(allowed));
        self.layers_in_reach = if has_use { menu.layers_for(reach_bps) as u8 } else { 0 };
    }

    /// What all the titles on its line may take together, and what its layers leave of that.
    fn budget(&self, allowed: Allowed) -> (f64, f64) {
        let joined_bps = self.membership.granted().map_or(0.0, Channel::joined_bps);
        // Where unicast fills the line, its own congestion control finds what that takes.
        let is_measured = joined_bps > 0.0 && !self.rate.leaves_line_to_unicast();
        let line_bps = if is_measured { self.rate.available_bps() } else { self.lines.1 };
        let line_bps = match self.extra_bps > 0.0 && is_measured {
            true => joined_bps + self.extra_bps,
            false => line_bps,
        };
        let total_bps = line_bps.min(cap(allowed));
        // Layers that bring nothing may still load the line, but must not starve what does come.
        let layers_bps =
            if self.rate.is_silent() { joined_bps.min(total_bps / 2.0) } else { joined_bps };
        // Only a rate that was measured has the layers in it.
        let free_bps = if is_measured { total_bps } else { cap(allowed) } - layers_bps;
        (total_bps, free_bps.clamp(0.0, total_bps))
    }

    /// What its layers and its loans leave of the application's cap.
    fn unicast_cap(&self, allowed: Allowed) -> f64 {
        let joined_bps = self.membership.granted().map_or(0.0, Channel::joined_bps);
        (cap(allowed) - joined_bps - self.lent_bps).max(MARGIN * cap(allowed))
    }

    /// The channel that brings most of what is needed. It leaves a last trifle to unicast.
    fn best_channel(&mut self) -> Option<ChannelIndex> {
        let (current, channels) = (self.membership.index(), &self.membership.plan().channels);
        if let Some(range) = current.map(|index| &channels[usize::from(index)])
            && self.status.spare_unicast
            && is_top_up(self.ledger.needed_from(range), range.len(), self.layout.length())
        {
            self.ledger.leave_to_unicast(range);
        }
        let needed = channels.iter().map(|range| self.ledger.needed_from(range).0);
        let choices: Vec<_> = self.status.open_layers.iter().copied().zip(needed).collect();
        choose_channel(&choices, current, self.gateway.leaves_fast != Some(false))
    }

    /// Every layer that it could use, if its links had them all open.
    fn menu(&self, now: Time, limit_bps: f64) -> Menu {
        let plan = self.membership.plan();
        let rate = |layer: usize| plan.rate_bps(&self.layout, layer as u8).max(1) as f64;
        let rates: Vec<_> = (0..plan.layers.len()).map(rate).collect();
        let mut menu = Menu::new(&rates, plan.ordinary_layers(), self.gateway.max_groups(now));
        (menu.limit_bps, menu.leave_delay) = (limit_bps, self.gateway.leave_delay().as_secs_f64());
        menu.least_bps =
            (FEWEST_PACKETS * self.layout.packet_bits() as f64).min(self.lines.0 / 2.0);
        // The spare costs a shared link its whole rate, so it is only for a gateway that needs it.
        if self.gateway.is_small() { menu } else { menu.first(plan.ordinary_layers()) }
    }

    /// What the circuit breaker leaves of a menu. While that is open, the console holds no layer.
    /// What it has come to believe on a jammed link is wrong, so it forgets that.
    fn pass_breaker(&mut self, now: Time, mut menu: Menu, outbox: &mut Outbox) -> Option<Menu> {
        let packet_bits = self.layout.packet_bits() as f64;
        let joined_bps = self.membership.granted().map_or(0.0, Channel::joined_bps);
        let plan = self.membership.plan();
        let lowest_bps = plan.layers.first().map_or(0, |_| plan.rate_bps(&self.layout, 0) + 1);
        let least = menu.least_bps.max(lowest_bps as f64);
        let heard_until = self.membership.read_delay.heard_until(now);
        if self.breaker.review(heard_until, joined_bps / packet_bits, least / packet_bits) {
            outbox.commands.push_back(Command::Ping);
        }
        if self.breaker.is_open() || self.breaker.is_resting() {
            if self.breaker.blames_link() {
                self.rate = RateController::new(now, self.lines.0, packet_bits);
            }
            self.monitor.forget();
            self.membership.granted_mut()?.hold(now, |_| false, (&self.gateway, false), outbox);
            return None;
        }
        menu.limit_bps = menu.limit_bps.min(self.breaker.limit(least / packet_bits) * packet_bits);
        Some(menu)
    }

    fn hold_layers(&mut self, now: Time, awake_since: Time, menu: Menu, outbox: &mut Outbox) {
        let heard_until = self.membership.read_delay.heard_until(now);
        let is_clear = now >= self.route_clear_at
            && self.membership.released_at.is_none_or(|at| now - at >= self.known_leave_delay());
        let Some(channel) = self.membership.granted_mut().filter(|_| is_clear) else { return };
        let loss = self.monitor.since(now - 2 * SILENCE).loss();
        channel.watch(now, (heard_until, awake_since), (&mut self.gateway, loss), outbox);
        let held = self.rate.layers();
        let layers = self.rate.decide(Conditions {
            now,
            menu: menu.first(self.status.open_layers[usize::from(channel.index)]),
            monitor: &mut self.monitor,
            gateway: &mut self.gateway,
            settled: channel.settled(|layer| held.contains(layer)),
            silence: channel.time_unmeasured(heard_until),
            unicast_bytes: self.account.unicast_bytes,
            spare_unicast: self.status.spare_unicast,
        });
        let limits = (&self.gateway, self.rate.may_overfill());
        channel.hold(now, |layer| layers.contains(layer), limits, outbox);
    }

    fn account_for(&mut self, now: Time, outbox: &mut Outbox) {
        let (line_bps, channel) = (self.line_bps(), self.membership.granted());
        if self.ledger.needed_rows() == 0 {
            self.account.pause();
            self.account.decoding = (now - self.last_needed).as_secs_f64();
        } else {
            self.last_needed = now;
            let joined_bps = channel.map_or(0.0, Channel::joined_bps);
            let taken_bps = if self.is_by_unicast { line_bps } else { joined_bps };
            // Startup's figure for the line is not yet the line's.
            if self.rate.line_bps().is_some() {
                self.account.review(now, line_bps, taken_bps);
            }
        }
        let estimate = PathEstimate {
            line_bps: line_bps as u64,
            budget_bps: self.rate.available_bps() as u64,
            max_groups: self.gateway.max_groups(now),
            leave_delay: self.gateway.leave_delay(),
            falling_back: self.is_by_unicast && self.ledger.needed_rows() > 0,
        };
        if std::mem::replace(&mut self.estimate, estimate) != estimate {
            outbox.event(Event::Adapted(estimate));
        }
    }

    /// How long a leave takes, if it has been seen to be slow.
    fn known_leave_delay(&self) -> Duration {
        self.gateway.leaves_fast.map_or(Duration::ZERO, |_| self.gateway.leave_delay())
    }
}

fn cap(allowed: Allowed) -> f64 {
    allowed.cap_bps.map_or(f64::MAX, |cap| cap as f64)
}

/// Symbols of another size than the application keeps are no use to it.
fn usable_plan(layout: &Layout, offer: &Offer) -> Plan {
    let fits = layout.symbol_size() == offer.layout.symbol_size();
    if fits { offer.plan.clone() } else { Plan::default() }
}
