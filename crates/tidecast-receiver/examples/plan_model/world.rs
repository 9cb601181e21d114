//! One console and a title's channels, block by block on a virtual clock. The planner is the real one.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidecast_receiver::planner::{ChannelView, Decision, Planner, Situation};
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::catalogue::Stripe;
use tidecast_wire::layout::Layout;
use tidecast_wire::message::UnicastPrice;
use tidecast_wire::time::Time;

/// The share of its line that a console's budget settles at.
const BUDGET_SHARE: f64 = 0.99;
/// The line's queue, in seconds.
const BUFFER: f64 = 0.05;

/// A download that takes more decisions than this counts as never finishing.
const MOST_DECISIONS: u32 = 10_000;

/// A title on the air.
pub struct Title {
    pub layout: Layout,
    pub stripes: Vec<Stripe>,
    pub parity: u8,
    pub unicast: UnicastPrice,
    pub slowest_line: f64,
}

impl Title {
    /// What one copy takes of a line.
    pub fn wire_bits(&self) -> f64 {
        let slot = self.layout.source_symbols(0) as u64 + u64::from(self.parity);
        (u64::from(self.layout.blocks()) * slot * self.layout.packet_bits()) as f64
    }
}

/// What goes wrong, once, at a random moment of the download.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Trouble {
    None,
    /// Every channel runs up to 2% slow, and a third of them stall for 0.5 s.
    Failover,
    /// The console is off its channels for 5 to 30 s.
    Pause,
    /// It is dead for 2 s, and resumes without half the blocks of its last 2 s.
    Kill,
    /// Everything is lost for 5 s.
    Blackout,
    /// The line's rate falls to this share.
    Slowing(f64),
}

/// A console's home.
#[derive(Clone, Copy, Debug)]
pub struct Home {
    pub line: f64,
    pub groups: usize,
    pub leave_delay: f64,
    pub trouble: Trouble,
}

/// How a download went.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// Time over what the line needs for the packets, outages left out of both.
    pub stretch: f64,
    pub line: f64,
    pub joins: u32,
    pub decisions: u32,
    /// The share of the blocks that came by unicast.
    pub unicast: f64,
    /// Seconds of line that overflowed its queue.
    pub overflow: f64,
    /// The longest time without a new block, outages left out.
    pub silence: f64,
    /// The most groups held at once, leaving ones included.
    pub groups: usize,
}

#[derive(Clone, Copy)]
struct Channel {
    /// In packets.
    phase: f64,
    /// Packets a second.
    speed: f64,
    stalls: bool,
    /// How far ahead of the truth the console's estimate is, in seconds.
    error: f64,
    wanted: bool,
    granted_at: f64,
    /// When its packets start to arrive, if joined.
    flows_at: Option<f64>,
    /// When it stops loading the line, once left.
    stops_at: f64,
}

struct World<'a> {
    title: &'a Title,
    home: Home,
    rng: SmallRng,
    planner: Planner,
    channels: Vec<Channel>,
    needed: BlockSet,
    /// The packets held of each partial block.
    partial: BTreeMap<u32, BlockSet>,
    /// When each block was proven.
    proven: Vec<(f64, u32)>,
    grant_delay: f64,
    join_delay: f64,
    /// Packets in a block's slot.
    slot: u64,
    now: f64,
    trouble_at: f64,
    outage: f64,
    /// Bits in the line's queue.
    queue: f64,
    unicast_done: f64,
    outcome: Outcome,
}

/// Plays one download.
pub fn download(title: &Title, home: Home, seed: u64) -> Outcome {
    let mut world = World::new(title, home, seed);
    let ideal = world.ideal();
    let (mut review_at, mut budget, mut troubled) = (0.0_f64, 0.0, false);
    while !world.needed.is_empty() && world.outcome.decisions < MOST_DECISIONS {
        if !troubled && world.now >= world.trouble_at {
            troubled = true;
            world.interrupt();
            review_at = review_at.min(if home.trouble == Trouble::Blackout {
                world.now + world.outage
            } else {
                world.now
            });
        }
        let granted = world.channels.iter().any(|channel| channel.granted_at == world.now);
        if world.now >= review_at
            || world.budget() != budget
            || granted
            || world.has_spent_channel()
        {
            budget = world.budget();
            review_at = world.now + world.decide();
        }
        world.advance(world.next_event().min(review_at));
    }
    world.finish(ideal)
}

impl<'a> World<'a> {
    fn new(title: &'a Title, home: Home, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        let slot = title.layout.source_symbols(0) as u64 + u64::from(title.parity);
        let slowdown = if home.trouble == Trouble::Failover { 0.02 } else { 0.002 };
        let channel = |stripe: &Stripe| Channel {
            phase: rng.random::<f64>() * f64::from(stripe.blocks) * slot as f64,
            speed: stripe.rate_bps as f64 / title.layout.packet_bits() as f64
                * (1.0 - rng.random_range(0.0..slowdown)),
            stalls: home.trouble == Trouble::Failover && rng.random_ratio(1, 3),
            error: rng.random_range(-0.02..0.03),
            wanted: false,
            granted_at: f64::INFINITY,
            flows_at: None,
            stops_at: 0.0,
        };
        let mut world = Self {
            title,
            home,
            planner: Planner::new(&title.layout, &title.stripes),
            channels: title.stripes.iter().map(channel).collect(),
            needed: BlockSet::full(title.layout.blocks()),
            partial: BTreeMap::new(),
            proven: Vec::new(),
            grant_delay: rng.random_range(0.015..0.05),
            join_delay: if rng.random_ratio(1, 4) { 0.1 } else { 0.02 },
            slot,
            now: 0.0,
            trouble_at: 0.0,
            outage: 0.0,
            queue: 0.0,
            unicast_done: 0.0,
            outcome: Outcome { line: home.line, ..Outcome::default() },
            rng,
        };
        world.trouble_at = world.rng.random_range(0.02..0.98) * title.wire_bits() / home.line;
        world.outage = match home.trouble {
            Trouble::Pause => world.rng.random_range(5.0..30.0),
            Trouble::Kill => 2.0,
            Trouble::Blackout => 5.0,
            _ => 0.0,
        };
        world
    }

    fn slot_bits(&self) -> f64 {
        (self.slot * self.title.layout.packet_bits()) as f64
    }

    fn ideal(&self) -> f64 {
        let whole = self.title.wire_bits() / self.home.line;
        match self.home.trouble {
            Trouble::Slowing(share) => self.trouble_at + (whole - self.trouble_at) / share,
            _ => whole,
        }
    }

    fn line_at(&self, time: f64) -> f64 {
        match self.home.trouble {
            Trouble::Slowing(share) if time >= self.trouble_at => self.home.line * share,
            _ => self.home.line,
        }
    }

    /// It follows a slower line 0.3 s late.
    fn budget(&self) -> f64 {
        BUDGET_SHARE * self.line_at(self.now - 0.3)
    }

    /// Packets that a channel has sent by this time.
    fn sent(&self, channel: &Channel, time: f64) -> f64 {
        let stalled = if channel.stalls { (time - self.trouble_at).clamp(0.0, 0.5) } else { 0.0 };
        channel.phase + channel.speed * (time - stalled)
    }

    fn interrupt(&mut self) {
        if self.home.trouble == Trouble::Kill {
            let recent = self.proven.iter().filter(|proven| proven.0 > self.now - 2.0);
            let lost: Vec<_> =
                recent.filter(|_| self.rng.random()).map(|proven| proven.1).collect();
            self.outage += lost.len() as f64 * self.slot_bits() / self.home.line;
            lost.into_iter().for_each(|block| _ = self.needed.insert(block));
            self.planner = Planner::new(&self.title.layout, &self.title.stripes);
            self.partial.clear();
        }
        if matches!(self.home.trouble, Trouble::Pause | Trouble::Kill) {
            self.now += if self.home.trouble == Trouble::Kill { 2.0 } else { self.outage };
            for channel in &mut self.channels {
                *channel = Channel {
                    wanted: false,
                    granted_at: f64::INFINITY,
                    flows_at: None,
                    ..*channel
                };
            }
        }
    }

    /// Needed blocks in the stripe of each joined channel.
    fn left_on_joined(&self) -> impl Iterator<Item = u32> {
        let joined = self
            .channels
            .iter()
            .zip(&self.title.stripes)
            .filter(|(channel, _)| channel.flows_at.is_some());
        joined.map(|(_, stripe)| self.needed.count_in(stripe.range()))
    }

    fn has_spent_channel(&self) -> bool {
        self.left_on_joined().any(|left| left == 0)
    }

    fn next_event(&self) -> f64 {
        let step = if self.left_on_joined().any(|left| left <= 2) { 0.005 } else { 10.0 };
        let changes = self
            .channels
            .iter()
            .flat_map(|c| [c.granted_at, c.flows_at.unwrap_or(0.0), c.stops_at]);
        let fixed = [self.trouble_at, self.trouble_at + 0.301, self.trouble_at + self.outage];
        changes.chain(fixed).filter(|&time| time > self.now).fold(self.now + step, f64::min)
    }

    /// Asks the planner and obeys. Returns the time until its next review.
    fn decide(&mut self) -> f64 {
        let view = |(channel, stripe): (&Channel, &Stripe)| {
            let error =
                if channel.flows_at.is_some() { 0.0 } else { channel.error * channel.speed };
            let blocks = (self.sent(channel, self.now) + error) / self.slot as f64;
            let (joined, granted) = (channel.flows_at.is_some(), channel.granted_at <= self.now);
            ChannelView {
                position: blocks.rem_euclid(stripe.blocks.into()),
                open: true,
                joined,
                granted,
            }
        };
        let views: Vec<_> = self.channels.iter().zip(&self.title.stripes).map(view).collect();
        let entry = |(channel, stripe): (&Channel, &Stripe)| {
            let packet =
                self.sent(channel, channel.flows_at.filter(|&time| time < self.now)?) as u64;
            let block = stripe.first_block + (packet / self.slot % u64::from(stripe.blocks)) as u32;
            Some((
                block,
                1.0 - (packet % self.slot) as f32 / self.title.layout.source_symbols(block) as f32,
            ))
        };
        let entries = self.channels.iter().zip(&self.title.stripes).filter_map(entry);
        let held: Vec<_> = entries.filter(|entry| self.needed.contains(entry.0)).collect();
        let decision = self.planner.decide(&Situation {
            now: Time(Duration::from_secs_f64(self.now)),
            needed: &self.needed,
            held: &held,
            channels: &views,
            budget_bps: self.budget() as u64,
            max_groups: self.home.groups,
            parity: self.title.parity,
            unicast: self.title.unicast,
            link_tight: false,
            link_narrow: false,
            fetching: self.unicast_done > self.now,
            grant_delay: Duration::from_secs_f64(self.grant_delay),
            join_delay: Duration::from_secs_f64(self.join_delay),
            leave_delay: Duration::from_secs_f64(self.home.leave_delay),
        });
        self.outcome.decisions += 1;
        self.obey(&decision);
        decision.review_in.as_secs_f64()
    }

    fn obey(&mut self, decision: &Decision) {
        for (index, channel) in (0..).zip(&mut self.channels) {
            channel.wanted = decision.join.contains(&index);
            if channel.wanted || decision.soon.contains(&index) {
                channel.granted_at = channel.granted_at.min(self.now + self.grant_delay);
            }
            if !channel.wanted && channel.flows_at.take().is_some() {
                channel.stops_at = self.now + self.home.leave_delay;
            }
            if channel.wanted && channel.flows_at.is_none() && channel.granted_at <= self.now {
                channel.flows_at = Some(self.now + self.join_delay);
                self.outcome.joins += 1;
            }
        }
        let groups = self
            .channels
            .iter()
            .filter(|channel| channel.flows_at.is_some() || channel.stops_at > self.now + 1e-6);
        self.outcome.groups = self.outcome.groups.max(groups.count());
        for &block in &decision.unicast {
            let start = self.unicast_done.max(self.now + self.grant_delay);
            self.unicast_done = start + self.slot_bits() / self.line_at(self.now);
            self.outcome.unicast += 1.0 / f64::from(self.title.layout.blocks());
            self.prove(block, self.unicast_done);
        }
    }

    fn advance(&mut self, until: f64) {
        let since_trouble = self.now - self.trouble_at;
        let deaf = match self.home.trouble {
            Trouble::Blackout => (0.0..self.outage - 1e-9).contains(&since_trouble),
            Trouble::Slowing(share) if share < 0.9 => (0.0..0.3).contains(&since_trouble),
            _ => false,
        };
        let mut load = 0.0;
        for index in 0..self.channels.len() {
            let channel = self.channels[index];
            let flowing = channel.flows_at.is_some_and(|time| time <= self.now);
            if (flowing || channel.stops_at > self.now) && !deaf {
                let packets =
                    self.sent(&channel, self.now) as u64..self.sent(&channel, until) as u64;
                load += ((packets.end - packets.start) * self.title.layout.packet_bits()) as f64;
                if flowing {
                    self.receive(index, packets, until);
                }
            }
        }
        let line = self.line_at(self.now);
        let room = (BUFFER * line).max(16.0 * 12_000.0);
        self.queue = (self.queue + load - line * (until - self.now)).max(0.0);
        self.outcome.overflow += (self.queue - room).max(0.0) / line;
        self.queue = self.queue.min(room);
        self.now = until;
    }

    fn receive(&mut self, index: usize, packets: std::ops::Range<u64>, until: f64) {
        let stripe = self.title.stripes[index];
        for slot in packets.start / self.slot..packets.end.div_ceil(self.slot) {
            let block = stripe.first_block + (slot % u64::from(stripe.blocks)) as u32;
            let (from, to) =
                (packets.start.max(slot * self.slot), packets.end.min((slot + 1) * self.slot));
            if !self.needed.contains(block) {
                continue;
            }
            let enough = self.title.layout.source_symbols(block) as u32;
            let whole = to - from >= enough.into() || {
                let held = self.partial.entry(block).or_insert_with(|| BlockSet::empty(256));
                (from..to).for_each(|packet| _ = held.insert((packet % self.slot) as u32));
                held.len() >= enough
            };
            if whole {
                self.prove(block, until - (packets.end - to) as f64 / self.channels[index].speed);
            }
        }
    }

    fn prove(&mut self, block: u32, time: f64) {
        self.needed.remove(block);
        self.partial.remove(&block);
        self.proven.push((time, block));
    }

    fn finish(mut self, ideal: f64) -> Outcome {
        let without_outage = |time: f64| time - (time - self.trouble_at).clamp(0.0, self.outage);
        let mut times: Vec<_> =
            self.proven.iter().map(|proven| without_outage(proven.0)).chain([0.0]).collect();
        times.sort_by(f64::total_cmp);
        self.outcome.silence = times.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max);
        self.outcome.stretch =
            if self.needed.is_empty() { times[times.len() - 1] / ideal } else { f64::INFINITY };
        self.outcome
    }
}
