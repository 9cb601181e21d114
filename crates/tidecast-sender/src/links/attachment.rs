//! One console's place on the links between it and the edges.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::catalogue::{Stack, Title};
use tidecast_wire::companion::Protection;
use tidecast_wire::message::Measurements;
use tidecast_wire::network_map::LinkIndex;
use tidecast_wire::prefetch::prefetch;
use tidecast_wire::time::Time;

use super::allocator::Opening;
use super::channel_set::ChannelSet;
use super::link_state::{LinkState, count_down};
use super::samples::{History, Sample, Samples};
use super::table::LinkTable;
use super::title_cost::TitleCost;
use super::unicast_share::HANDSHAKE_BITS;
use super::usage::{Crowd, NEWCOMER_PARTS};
use crate::plan::NARROW_LINES;

/// Fewer packets than this between two reports say nothing of a path.
const FEWEST_PACKETS: u64 = 16;
/// Fetches wait while a link's shaped packets wait this long.
const BACKLOG: Duration = Duration::from_millis(150);

/// Counts a console on each of its links for as long as it lives.
pub(crate) struct Attachment {
    table: Arc<LinkTable>,
    title: Arc<TitleCost>,
    /// The addresses and groups by which it is served.
    pub stack: Stack,
    /// From the console's own link up to the root, with what it now adds to each.
    hops: Vec<(LinkIndex, Option<Part>)>,
    line_bps: u64,
    /// The title's length.
    bits: f64,
    is_newcomer: bool,
    reception: Reception,
    demand_bps: u64,
    /// The channels that it is counted on.
    channels: ChannelSet,
    opening: Opening,
    /// The sum of its links' versions at the last update.
    version: u32,
    /// How often its links' queues for unicast have been begun again, and the same at its last booking.
    restarts: (u32, u32),
    /// Whether channels could have brought the whole object, all the time since its last report.
    was_covered: bool,
    history: History,
    /// Whether one of its links is taken to carry less than the map says.
    pub link_congested: bool,
    /// Whether one of its links is overfilled by what connections send unasked.
    pub link_overloaded: bool,
    /// Whether one is tight: now, and when that was last taken.
    link_tight: (bool, bool),
    /// Bits that have been booked, and that its connection has yet to send.
    unsent_bits: u64,
    /// The companions that it takes.
    pub protection: Option<Protection>,
}

/// How a console got its packets between its last two reports.
#[derive(Clone, Copy, Default, PartialEq)]
struct Reception {
    receiving: bool,
    unreached: bool,
    mostly_unicast: bool,
}

/// What a console adds to one link's usage.
#[derive(Clone, Copy, PartialEq)]
struct Part {
    line: Crowd,
    unicast_only: bool,
    is_newcomer: bool,
    reception: Reception,
    protection: Option<Protection>,
    demand_bps: u64,
}

impl Attachment {
    pub fn new(table: Arc<LinkTable>, address: IpAddr, stack: Stack, title: &Title) -> Self {
        let lines = table.map.description();
        let mut attachment = Self {
            title: table.cost_of(title, stack),
            stack,
            hops: table.map.path(table.map.link_of(address)).map(|link| (link, None)).collect(),
            // Until the console has measured its line, the middle of those on sale.
            line_bps: (lines.slowest_line_bps as f64 * lines.fastest_line_bps as f64).sqrt() as u64,
            bits: 8.0 * title.layout.length() as f64,
            is_newcomer: true,
            table,
            reception: Reception::default(),
            demand_bps: 0,
            channels: ChannelSet::default(),
            opening: Opening::unlimited(),
            version: 0,
            restarts: (0, 0),
            was_covered: true,
            history: History::default(),
            link_congested: false,
            link_overloaded: false,
            link_tight: (false, false),
            unsent_bits: HANDSHAKE_BITS,
            protection: None,
        };
        attachment.update(ChannelSet::default());
        attachment
    }

    /// The same console on another map, or at another address.
    pub fn moved_to(&self, table: Arc<LinkTable>, address: IpAddr, title: &Title) -> Self {
        let mut moved = Self::new(table, address, self.stack, title);
        (moved.line_bps, moved.reception) = (self.line_bps, self.reception);
        (moved.demand_bps, moved.link_tight) = (self.demand_bps, self.link_tight);
        moved.is_newcomer = self.is_newcomer;
        moved.update(self.channels);
        moved
    }

    pub fn prefetch(&self) {
        prefetch(&self.hops[..]);
    }

    pub fn table(&self) -> &Arc<LinkTable> {
        &self.table
    }

    /// The console's own link.
    pub fn link(&self) -> LinkIndex {
        self.hops[0].0
    }

    /// What its links allowed at the last [`Self::update`].
    pub fn opening(&self) -> Opening {
        self.opening
    }

    /// Counts the console on these channels, and finds out what its links allowed at their last review.
    pub fn follow(&mut self, channels: ChannelSet) {
        let signs = self.link_congested || self.link_overloaded || self.link_tight.0;
        if channels != self.channels
            || self.demand_bps > 0
            || signs
            || self.version() != self.version
        {
            self.update(channels);
        }
    }

    fn version(&self) -> u32 {
        self.hops.iter().map(|(link, _)| self.table.version(*link)).fold(0, u32::wrapping_add)
    }

    /// Counts the console on these channels, and finds out what its links now allow.
    pub fn update(&mut self, channels: ChannelSet) {
        self.version = self.version();
        let before = std::mem::replace(&mut self.channels, channels);
        let mut part = Part {
            line: Crowd { consoles: 1, lines_bps: self.line_bps },
            unicast_only: self.reception.mostly_unicast,
            is_newcomer: self.is_newcomer,
            reception: self.reception,
            protection: self.protection,
            // A console on unicast allows any rate, and leaves the rest to congestion control.
            demand_bps: self.demand_bps.min(self.line_bps.saturating_mul(2)),
        };
        self.restarts.0 = 0;
        (self.link_congested, self.link_overloaded, self.link_tight.0) = Default::default();
        let (mut opening, mut child) = (Opening::unlimited(), None);
        for (link, counted) in &mut self.hops {
            let mut state = self.table.state(*link);
            let old = counted.replace(part);
            if old != Some(part) {
                old.inspect(|old| old.uncount(&mut state, &self.title, child));
                part.count(&mut state, &self.title, child);
            }
            let title = state.title(&self.title);
            title.move_member(before, channels);
            if title.opening.is_none() {
                state.allocate();
            }
            let allowed = state.title(&self.title).opening;
            opening = opening.and(allowed.expect("the title has a console here"));
            self.restarts.0 = self.restarts.0.wrapping_add(state.unicast.restarts);
            self.link_congested |= state.is_congested();
            self.link_overloaded |= state.is_overloaded();
            self.link_tight.0 |= state.is_tight();
            // Links above see only what this one lets through.
            part.unicast_only |= !opening.multicast;
            let met = state.unicast.met(state.own.unicast_demand_bps);
            part.demand_bps = (part.demand_bps as f64 * met).ceil() as u64;
            child = Some(*link);
        }
        self.opening = opening;
        self.was_covered &= opening.covers_object;
    }

    /// Sets the rate at which the console could take the fetches that it has waiting.
    pub fn set_demand(&mut self, demand_bps: u64) {
        if std::mem::replace(&mut self.demand_bps, demand_bps) != demand_bps {
            self.update(self.channels);
        }
    }

    /// Takes in what the console measured between two reports. Only the edge knows `unicast_loss`.
    pub fn measure(&mut self, before: &Measurements, now: &Measurements, unicast_loss: f32) {
        let packets = now.channel_packets.saturating_sub(before.channel_packets);
        let symbols = now.unicast_symbols.saturating_sub(before.unicast_symbols);
        let covered = std::mem::replace(&mut self.was_covered, true);
        let lines = self.table.map.description();
        self.line_bps = now.line_bps.clamp(lines.slowest_line_bps, lines.fastest_line_bps);
        let could_have_bits = self.line_bps as f64 * now.elapsed_ms as f64 / 1000.0;
        self.is_newcomer = could_have_bits < self.bits / f64::from(NEWCOMER_PARTS);
        // A console that has left its channels to fetch its last blocks has no fault.
        let (is_member, relies_on_unicast) =
            (!self.channels.is_empty(), now.unicast_symbols > now.channel_packets);
        let unreached = covered
            && packets == 0
            && symbols >= FEWEST_PACKETS
            && (is_member || relies_on_unicast);
        let mostly_unicast = unreached || (covered && symbols > packets && relies_on_unicast);
        self.reception = Reception { receiving: packets > 0, unreached, mostly_unicast };
        self.update(self.channels);
        // Multicast that is broken brings nothing either, and is no reason to cut a link.
        let by_channels = packets > 0 && !mostly_unicast;
        if by_channels || symbols >= FEWEST_PACKETS || unicast_loss > 0.0 {
            let channel_loss = f32::from(now.loss_permille.min(1000)) / 1000.0;
            let loss = if by_channels { channel_loss } else { unicast_loss };
            let backed_off = now.backoffs > before.backoffs;
            let queue =
                Duration::from_millis(if packets > 0 { now.queue_delay_ms.into() } else { 0 });
            let sample = self.history.add(loss, queue, backed_off, self.link_congested);
            self.add_sample(sample);
        }
    }

    /// Whether what the console loses is lost to congestion, which more parity would only worsen.
    pub fn is_congested(&self) -> bool {
        self.link_congested || self.history.is_congested()
    }

    /// Whether its links keep it from the channels that would fill a fast line.
    pub fn is_narrow(&self) -> bool {
        let map = &self.table.map;
        let rates = self.hops.iter().map(|(link, _)| map.link(*link).rate_bps);
        let (least_bps, tier) = (rates.fold(u64::MAX, u64::min), self.opening.tier);
        let narrow_bps = NARROW_LINES * map.description().fastest_line_bps as f64;
        let room_bps = self.title.room_bps(tier, least_bps);
        self.link_congested || room_bps.is_some_and(|bps| (bps as f64) < narrow_bps)
    }

    /// Whether its links have room for a probe of so many bits. If so, it is counted on them.
    pub fn afford_probe(&self, now: Time, bits: u64, first: bool) -> bool {
        let states = || self.hops.iter().map(|(link, _)| self.table.state(*link));
        let has_room = !self.link_overloaded
            && states().all(|state| {
                state.unicast.has_room_for_probe(now, first) && (first || !state.is_queueing(now))
            });
        for mut state in states().filter(|_| has_room) {
            let capacity_bps = state.capacity_bps();
            state.unicast.charge_probe(now, bits, first, capacity_bps);
            if state.is_tight() {
                state.book_packets(now, bits);
            }
        }
        has_room
    }

    /// The most that an even turn gives each waiting console of this edge, on any of its links.
    pub fn fair_rate_bps(&self) -> u64 {
        let share = |(link, _): &(LinkIndex, _)| {
            let LinkState { unicast, own, .. } = &*self.table.state(*link);
            unicast.rate_bps(own.unicast_demand_bps) / u64::from(unicast.waiting.max(1))
        };
        self.hops.iter().map(share).fold(u64::MAX, u64::min)
    }

    /// Books so many bits of unicast on each of its links, and returns when they may go.
    pub fn book(&mut self, now: Time, bits: u64) -> Time {
        self.unsent_bits += bits;
        self.restarts.1 = self.restarts.0;
        let turn = |(link, _): &(LinkIndex, _)| {
            let LinkState { unicast, own, .. } = &mut *self.table.state(*link);
            unicast.book(now, bits, own.unicast_demand_bps)
        };
        self.hops.iter().map(turn).fold(now, Time::max)
    }

    /// Whether one of its links is [tight](LinkState::is_tight), if that has changed.
    pub fn take_shaping(&mut self) -> Option<bool> {
        let (is_tight, was_tight) = &mut self.link_tight;
        (std::mem::replace(was_tight, *is_tight) != *is_tight).then_some(*is_tight)
    }

    /// When to try a fetch's turn, which gives way to keys and refusals on a tight link.
    pub fn wait_for_control(&self, now: Time) -> Time {
        let is_queueing =
            |(link, _): &(LinkIndex, _)| self.table.state(*link).is_queueing(now + BACKLOG);
        if self.link_tight.0 && self.hops.iter().any(is_queueing) { now + BACKLOG } else { now }
    }

    /// Books packets of any kind on each of its links, and returns when they may go.
    pub fn book_packets(&self, now: Time, bits: u64) -> Time {
        let turn = |(link, _): &(LinkIndex, _)| self.table.state(*link).book_packets(now, bits);
        self.hops.iter().map(turn).fold(now, Time::max)
    }

    /// Takes in the bits that its connection has sent lately. Those beyond its bookings are overhead.
    pub fn count_sent(&mut self, bits: u64, is_fetching: bool) {
        let overhead = bits.saturating_sub(self.unsent_bits);
        // Fetches may be cancelled once they are booked.
        let is_idle = bits == 0 && !is_fetching;
        self.unsent_bits = if is_idle { 0 } else { self.unsent_bits.saturating_sub(bits) };
        for (link, _) in self.hops.iter().filter(|_| overhead > 0) {
            self.table.state(*link).unicast.count_overhead(overhead);
        }
    }

    /// Whether the turn that it last booked was given up, as of the last [`Self::update`].
    pub fn is_booking_void(&self) -> bool {
        self.restarts.0 != self.restarts.1
    }

    /// Counts a download that has ended on each of its links.
    pub fn count_outcome(&self, completed: bool) {
        for (link, _) in &self.hops {
            let state = &mut *self.table.state(*link);
            *if completed { &mut state.completed } else { &mut state.failed } += 1;
        }
    }

    fn add_sample(&self, sample: Sample) {
        let mut weight = 1.0;
        for (link, _) in &self.hops {
            let mut state = self.table.state(*link);
            let is_witness = sample.is_witness || state.estimator.was_lately_calm();
            state.own.samples.add(Samples::of(Sample { is_witness, ..sample }, weight));
            weight = 1.0 / state.total.consoles.max(1) as f32;
        }
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        let mut child = None;
        for (link, counted) in &self.hops {
            let mut state = self.table.state(*link);
            counted.inspect(|part| part.uncount(&mut state, &self.title, child));
            state.title(&self.title).move_member(self.channels, Default::default());
            child = Some(*link);
        }
    }
}

impl Part {
    fn count(&self, state: &mut LinkState, title: &Arc<TitleCost>, child: Option<LinkIndex>) {
        state.own.consoles += 1;
        state.own.receiving += u32::from(self.reception.receiving);
        state.own.unreached += u32::from(self.reception.unreached);
        state.own.unicast_demand_bps += self.demand_bps;
        if let Some(protection) = self.protection {
            state.own.protected_bps[protection.index()] += self.line.lines_bps;
        }
        state.unicast.waiting += u32::from(self.demand_bps > 0);
        *state.by_child.entry(child).or_default() += 1;
        state.title(title).consoles += 1;
        state.title(title).own.newcomers += u32::from(self.is_newcomer && !self.unicast_only);
        self.crowd(state, title).add(self.line);
    }

    fn uncount(&self, state: &mut LinkState, title: &Arc<TitleCost>, child: Option<LinkIndex>) {
        state.own.consoles -= 1;
        state.own.receiving -= u32::from(self.reception.receiving);
        state.own.unreached -= u32::from(self.reception.unreached);
        state.own.unicast_demand_bps -= self.demand_bps;
        if let Some(protection) = self.protection {
            state.own.protected_bps[protection.index()] -= self.line.lines_bps;
        }
        state.unicast.waiting -= u32::from(self.demand_bps > 0);
        count_down(&mut state.by_child, child);
        state.title(title).consoles -= 1;
        state.title(title).own.newcomers -= u32::from(self.is_newcomer && !self.unicast_only);
        self.crowd(state, title).remove(self.line);
    }

    fn crowd<'a>(&self, state: &'a mut LinkState, title: &Arc<TitleCost>) -> &'a mut Crowd {
        if self.unicast_only {
            &mut state.own.unicast_only
        } else {
            &mut state.title(title).own.crowd
        }
    }
}
