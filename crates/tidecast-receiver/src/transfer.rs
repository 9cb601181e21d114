//! A download once its object is known. At each turn it measures, decides, and acts.

mod choosing;
mod fetching;
mod figures;
mod intake;
#[cfg(feature = "summaries")]
mod light;
mod routing;
mod steering;
#[cfg(feature = "summaries")]
mod summary;

use std::time::Duration;

use tidecast_wire::catalogue::Plan;
use tidecast_wire::ids::BlockIndex;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::{ChannelStatus, MAX_FETCHES, Offer};
use tidecast_wire::reception::{Obstacle, Slowness};
use tidecast_wire::time::Time;

use crate::account::Account;
use crate::blocks::{Fetches, Holdings, Ledger};
use crate::breaker::Breaker;
use crate::event::PathEstimate;
use crate::home::Home;
use crate::membership::Membership;
use crate::outbox::{Outbox, Output};
use crate::path::{Gateway, Monitor, Pauses};
use crate::policy::{HeadStart, RateController, Wanted};
use crate::routes::Routes;
use crate::shared_links::SharedLinks;
use crate::tuning::{SAMPLE, SILENCE};

pub(crate) struct Transfer {
    pub layout: Layout,
    /// The slowest and the fastest line on sale.
    lines: (f64, f64),
    pub status: ChannelStatus,
    pub ledger: Ledger,
    pub fetches: Fetches,
    pub membership: Membership,
    pub monitor: Monitor,
    pauses: Pauses,
    gateway: Gateway,
    pub routes: Routes,
    /// When the layers of the last route will be off the line.
    route_clear_at: Time,
    pub choice: choosing::Choice,
    rate: RateController,
    /// Whether rate control has been offered what an earlier download found.
    has_recalled: bool,
    head_start: Option<HeadStart>,
    pub breaker: Breaker,
    pub links: SharedLinks,
    pub account: Account,
    spare_rows: Vec<Vec<u8>>,
    /// What was decided at the last turn, and when the next is.
    pub is_by_unicast: bool,
    pub layers_in_reach: u8,
    lent_bps: f64,
    /// The room for wanted blocks that comes on top of the layers.
    extra_bps: f64,
    estimate: PathEstimate,
    told_cause: Option<Slowness>,
    next_turn: Time,
    /// By when it has asked to be run again, to watch its channel.
    next_look: Option<Time>,
    /// Why multicast last failed to come, if the application has found that out.
    pub obstacle: Option<Obstacle>,
    /// See [`Measurements::is_repair`](tidecast_wire::message::Measurements::is_repair).
    pub is_repair: bool,
    /// When the title was first offered. A wait for its release is no part of what it reports.
    started: Time,
    pub last_progress: Time,
    /// When it last needed any packet.
    last_needed: Time,
    #[cfg(feature = "summaries")]
    script: Option<Box<light::Script>>,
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
    pub home: Home,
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
            fetches: Fetches::new(layout, ledger.coding.generations(), slowest, seed),
            ledger,
            membership: Membership::new(layout, usable_plan(&layout, offer)),
            monitor: Monitor::default(),
            pauses: Pauses::default(),
            gateway: Gateway::default(),
            routes: Routes::new(seed),
            choice: Default::default(),
            route_clear_at: now,
            rate: RateController::new(now, slowest, layout.packet_bits() as f64),
            has_recalled: false,
            head_start: None,
            breaker: Breaker::default(),
            links: SharedLinks::default(),
            account,
            spare_rows: Vec::new(),
            is_by_unicast: false,
            layers_in_reach: 0,
            lent_bps: 0.0,
            extra_bps: 0.0,
            estimate: PathEstimate::default(),
            told_cause: None,
            next_turn: now,
            next_look: None,
            obstacle: None,
            is_repair: false,
            started: now,
            last_progress: now,
            last_needed: now,
            #[cfg(feature = "summaries")]
            script: None,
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
        self.fetches.sources.take_status(&status);
        self.breaker.hear_edge(status.jammed);
        self.breaker.is_lower_effort = status.advice.lower_effort;
        if status.advice.full_ms > 0 && !status.jammed {
            self.breaker.hear_of_relief();
        }
        self.links.note_advice();
        self.status = status;
        self.hurry();
    }

    /// Has the next run take a turn.
    pub fn hurry(&mut self) {
        self.next_turn = Time::default();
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
        #[cfg(feature = "summaries")]
        if self.script.is_some() {
            return self.run_script(now, waited, allowed, outbox);
        }
        // It may have waited for a core with packets unread, or for the kernel to make a join.
        if let Some(absence) = self.next_look.map(|due| now - due).filter(|it| *it > SAMPLE.0)
            && let Some(channel) = self.membership.granted_mut()
        {
            channel.note_absence(now, absence);
        }
        if now >= self.next_turn || !self.ledger.ready.is_empty() && self.fetches.has_hashes() {
            self.next_turn = now + SAMPLE.0 / 2;
            if waited > 2 * SILENCE {
                self.listen(now, outbox, |channel, mut listener| channel.flush(&mut listener));
            }
            let allowed = self.choose(now, allowed, wanted, outbox);
            self.hand_over(now, allowed, outbox);
            let blocks = self.find_wanted(now, allowed, wanted);
            self.steer(now, awake_since, allowed, wanted, outbox);
            if allowed.fetches {
                self.fetch(now, (&blocks, waited), allowed, wanted, outbox);
            } else if self.is_by_unicast || !blocks.is_empty() {
                self.fetches.sources.ask(now, outbox);
            }
            self.fetches.set_cap(allowed.cap_bps.map(|_| self.unicast_cap(allowed)), outbox);
            if let Some(channel) = self.membership.granted_mut() {
                channel.sampler.switch(self.status.advice.is_witness);
            }
            let is_capped = cap(allowed) < self.line_bps();
            self.account_for(now, allowed.paused || is_capped || !wanted.has_line(), outbox);
        }
        // Where packets are handed over seldom, a look between two batches would learn nothing.
        let delay = self.membership.read_delay.delay;
        let look = if delay > SILENCE / 2 { delay } else { SILENCE / 4 };
        let look = if self.next_turn <= now { Duration::ZERO } else { look };
        self.next_look = self.membership.granted().map(|_| now + look);
        let retry = Some(self.membership.refused_until).filter(|until| *until > now);
        [self.next_look, retry, self.membership.deadline(), self.fetches.sources.deadline(now)]
            .into_iter()
            .flatten()
            .min()
    }

    /// Whether it lacks a block that it is to fetch now, or that it will fetch if decodes are late.
    pub fn lacks_blocks(&self, wanted: &Wanted) -> bool {
        self.ledger.needed_rows() > 0 && (wanted.has_line() || wanted.is_owed_any())
            || self.ledger.awaits_only_decodes()
    }

    /// Whether the application, if it `wants` the hash list, or a decode is waiting for that.
    pub fn lacks_hashes(&self, wants: bool) -> bool {
        (wants || !self.ledger.ready.is_empty()) && !self.fetches.has_hashes()
    }

    /// Tells the application which generations to decode, and gets the list that proves them.
    fn hand_over(&mut self, now: Time, allowed: Allowed, outbox: &mut Outbox) {
        let from = (allowed.hashes_from * self.layout.length() as f64) as u64;
        let is_due = self.ledger.has_rows() && self.ledger.received_bytes() > from;
        let is_needed = allowed.hashes || is_due || !self.ledger.ready.is_empty();
        if outbox.connected && is_needed && allowed.cap_bps != Some(0) {
            let list = self.fetches.ask_for_hashes(outbox);
            list.into_iter().for_each(|list| outbox.push(Output::Hashes(list)));
        }
        if self.fetches.has_hashes() {
            self.order_decodes(now, outbox);
        }
        self.ledger.obsolete.drain(..).for_each(|it| outbox.push(Output::Discard(it)));
    }

    /// The wanted blocks that come next. It asks for the room to hurry them.
    fn find_wanted(&mut self, now: Time, allowed: Allowed, wanted: &mut Wanted) -> Vec<BlockIndex> {
        let blocks = wanted.next_blocks(&self.layout, &self.ledger, MAX_FETCHES / 2);
        let is_hurried = allowed.fetches
            && !allowed.paused
            && !wanted.is_on_top
            && (wanted.hurries_all
                || wanted.has_budget(&self.layout, self.status.allows_bulk_unicast()));
        let bytes = if is_hurried { blocks.len() * self.layout.block_size() } else { 0 };
        // A waiting title's blocks come after its hash list, and its cap is what it has borrowed.
        let borrows = allowed.cap_bps.is_some() && !wanted.has_line() && wanted.lacks_any();
        let hash_bytes = if borrows { self.fetches.awaited_hash_bytes() } else { 0 };
        wanted.ask_for_room(now, bytes + hash_bytes);
        blocks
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
