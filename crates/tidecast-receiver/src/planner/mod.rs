//! Which channels a console joins, and when.
//!
//! The rest of a download is a packing problem: each needed segment takes some rate for some time,
//! on a line of fixed width. The planner keeps a schedule for all of it, and before each switch
//! spends a bounded search on finding one that finishes sooner.

mod builder;
mod catch_up;
mod last_blocks;
mod needs;
mod outlook;
mod schedule;
mod search;
mod switching;

use std::ops::Range;
use std::time::Duration;

use self::catch_up::CatchUp;
use self::last_blocks::LastBlocks;
use self::outlook::Outlook;
use self::schedule::{Schedule, Step, Turn};
use self::search::{Occasion, Search};
use self::switching::Switch;
use tidecast_wire::block_set::BlockSet;
use tidecast_wire::catalogue::Stripe;
use tidecast_wire::ids::{BlockIndex, ChannelIndex};
use tidecast_wire::layout::Layout;
use tidecast_wire::message::UnicastPrice;
use tidecast_wire::time::Time;

/// Bounds on [`Decision::review_in`], in seconds.
const REVIEW: Range<f64> = 0.004..10.0;
/// A schedule that slips by these seconds, plus this share of the time left, no longer holds.
const LATE: (f64, f64) = (0.1, 0.01);
/// Channels go on slipping while they repair, so slips are searched over no more often than this,
/// nor than a twentieth of the time left.
const SLIPS_APART: Duration = Duration::from_secs(2);
/// One that slips by these seconds and this share has missed a block. On a tight link it is searched
/// over at once, or the link would carry the joins of a schedule that is about to be replaced.
const SPOILED: (f64, f64) = (1.0, 0.1);
/// How long a leave is remembered, in case the gateway is then found to be slow.
const LEAVES_REMEMBERED: Duration = Duration::from_secs(3);

/// One console's planner for one title.
#[derive(Debug)]
pub struct Planner {
    layout: Layout,
    tracks: Vec<Track>,
    /// The distinct stripes.
    segments: Vec<Range<BlockIndex>>,
    schedule: Schedule,
    /// When `schedule` was worked out.
    decided: Time,
    /// The finish that the last search found, in seconds from then.
    promised: f64,
    next_slip: Time,
    /// The budget, groups, count of open channels and leave delay that it was for.
    room: (u64, usize, usize, Duration),
    /// Channels that were left, and when. Leaves may yet turn out to be slow.
    leaving: Vec<(usize, Time)>,
    /// Since when the joined rates have been above the budget, in the hope of a channel's end.
    overlap_since: Option<Time>,
    search: Search,
    last_blocks: LastBlocks,
    catch_up: CatchUp,
}

/// What a console knows when it has to decide.
#[derive(Clone, Copy, Debug)]
pub struct Situation<'a> {
    /// The console's clock.
    pub now: Time,
    /// Blocks that are not proven, and not left to repair or unicast.
    pub needed: &'a BlockSet,
    /// The needed blocks that channels were joined in, and the share of each that came after the join.
    pub held: &'a [(BlockIndex, f32)],
    /// One for each stripe.
    pub channels: &'a [ChannelView],
    /// What channels may take of the line.
    pub budget_bps: u64,
    /// How many groups the gateway allows.
    pub max_groups: usize,
    /// Parity symbols sent with each block.
    pub parity: u8,
    /// How readily to fetch by unicast what a channel would bring later.
    pub unicast: UnicastPrice,
    /// Whether its links have little room for the messages and repair that each join brings.
    pub link_tight: bool,
    /// Whether a link has held it to few channels, now or earlier, and has room to make up for that.
    pub link_narrow: bool,
    /// Whether whole blocks are on order by unicast.
    pub fetching: bool,
    /// From asking for a key to holding it.
    pub grant_delay: Duration,
    /// From a join to its first packet.
    pub join_delay: Duration,
    /// How long a left channel loads the line and holds its group, while delivering nothing.
    pub leave_delay: Duration,
}

/// What a console knows of one channel.
#[derive(Clone, Copy, Debug, Default)]
pub struct ChannelView {
    /// Blocks into the stripe, now: exact if joined, else an estimate.
    pub position: f64,
    /// Whether it may be joined.
    pub open: bool,
    /// Whether the console is on it.
    pub joined: bool,
    /// Whether the console holds its key.
    pub granted: bool,
}

/// What to do now.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Decision {
    /// Be joined to exactly these. One not yet granted is asked for, and joined on its grant.
    ///
    /// Where joins are slower than leaves, a channel is listed that much before the one it
    /// replaces is dropped. What flows stays within the budget, though the listed rates may not.
    pub join: Vec<ChannelIndex>,
    /// Ask for the keys of these.
    pub soon: Vec<ChannelIndex>,
    /// Blocks worth fetching by unicast now. They are no longer `needed` while they are on order.
    pub unicast: Vec<BlockIndex>,
    /// What channels that were left still take of the line.
    pub lingering_bps: u64,
    /// When to decide again at the latest.
    pub review_in: Duration,
}

/// What never changes about a channel.
#[derive(Clone, Copy, Debug)]
struct Track {
    segment: usize,
    rate: f64,
}

impl Planner {
    /// A planner for a title with these channels.
    pub fn new(layout: &Layout, stripes: &[Stripe]) -> Self {
        let mut segments = Vec::new();
        let track = |stripe: &Stripe| {
            let within = |block: BlockIndex| block.min(layout.blocks());
            let range = within(stripe.first_block)
                ..within(stripe.first_block.saturating_add(stripe.blocks));
            let segment =
                segments.iter().position(|segment| *segment == range).unwrap_or_else(|| {
                    segments.push(range.clone());
                    segments.len() - 1
                });
            Track { segment, rate: stripe.rate_bps.max(1) as f64 }
        };
        Self {
            layout: *layout,
            tracks: stripes.iter().map(track).collect(),
            segments,
            schedule: Schedule::default(),
            decided: Time::default(),
            promised: 0.0,
            next_slip: Time::default(),
            room: Default::default(),
            leaving: Vec::new(),
            overlap_since: None,
            search: Search::new(layout),
            last_blocks: LastBlocks::new(layout),
            catch_up: CatchUp::default(),
        }
    }

    /// Call it at `review_in`, when a joined channel's stripe has no needed block left, and when
    /// the budget, the groups, a grant or an open flag changes.
    pub fn decide(&mut self, situation: &Situation<'_>) -> Decision {
        let now = situation.now;
        let mut outlook = Outlook::new(situation, &self.layout, &self.tracks, &self.segments);
        let remembered = LEAVES_REMEMBERED.max(situation.leave_delay);
        self.leaving.retain(|&(channel, left)| {
            now - left < remembered && !outlook.channels[channel].joined
        });
        let flows_for = |&(channel, left): &(usize, Time)| {
            (channel, (left + situation.leave_delay - now).as_secs_f64())
        };
        outlook.leaving = self.leaving.iter().map(flows_for).filter(|left| left.1 > 0.0).collect();

        self.reschedule(situation, &outlook);
        let overdue =
            self.overlap_since.is_some_and(|since| now - since > situation.join_delay * 2);
        let switch = Switch::following(&self.schedule.steps, !overdue, &outlook);
        let listed: f64 = switch.join.iter().map(|&channel| outlook.channels[channel].rate).sum();
        self.overlap_since = (listed > 1.0).then(|| self.overlap_since.unwrap_or(now));
        let left = outlook.joined.iter().filter(|channel| !switch.join.contains(channel));
        self.leaving.extend(left.map(|&channel| (channel, now)));

        let lingering = self
            .leaving
            .iter()
            .filter(|(_, left)| *left + situation.leave_delay > now + situation.join_delay);
        let lingering_bps = lingering.map(|(channel, _)| self.tracks[*channel].rate as u64).sum();

        let (segments, steps) = (&self.segments, &self.schedule.steps);
        let mut unicast = self.last_blocks.order(situation, segments, steps, &outlook);
        if unicast.is_empty() {
            unicast = self.catch_up.order(situation, segments, steps, &outlook);
        }
        let changes = switch.join.len() != outlook.joined.len()
            || switch.join.iter().any(|channel| !outlook.joined.contains(channel));
        if changes || !unicast.is_empty() {
            let Situation { budget_bps, max_groups, leave_delay, .. } = situation;
            let (finish, least) = (self.schedule.finish, outlook.horizon);
            tracing::debug!(?now, budget_bps, max_groups, ?leave_delay, ?switch.join, listed, finish, least, unicast = unicast.len(), "planned");
        }
        let idle = !unicast.is_empty()
            || !outlook.scraps.is_empty()
            || self.catch_up.is_behind
            || LastBlocks::is_slack(&self.schedule.steps, &outlook);
        let mut review = switch.review.min(if idle { LastBlocks::ROUND } else { REVIEW.end });
        if self.has_slipped(&outlook) {
            review = review.min((self.next_slip - now).as_secs_f64());
        }
        let indices = |channels: Vec<usize>| {
            channels.into_iter().map(|channel| channel as ChannelIndex).collect()
        };
        Decision {
            join: indices(switch.join),
            soon: indices(switch.soon),
            unicast,
            lingering_bps,
            review_in: Duration::from_secs_f64(review.max(REVIEW.start)),
        }
    }

    /// Brings the schedule up to date, and searches for a better one if a switch is at stake.
    fn reschedule(&mut self, situation: &Situation<'_>, outlook: &Outlook) {
        let elapsed =
            (situation.now - std::mem::replace(&mut self.decided, situation.now)).as_secs_f64();
        self.search.earn(situation.needed.len());
        self.promised -= elapsed;
        let near = |step: &&Step| step.is_near(outlook);
        let settled: Vec<_> =
            self.schedule.steps.iter().filter(near).map(|step| step.turn.channel).collect();

        let order = self.remaining_order(elapsed, outlook);
        self.schedule.replay(&order, outlook);
        self.search.complete(&mut self.schedule, outlook);

        let open = situation.channels.iter().filter(|view| view.open).count();
        let room = (situation.budget_bps, situation.max_groups, open, situation.leave_delay);
        let is_spoiled = situation.link_tight
            && self.schedule.finish - self.promised > SPOILED.0 + SPOILED.1 * outlook.horizon;
        let late = is_spoiled || (self.has_slipped(outlook) && situation.now >= self.next_slip);
        if late {
            self.next_slip =
                situation.now + SLIPS_APART.max(Duration::from_secs_f64(outlook.horizon / 20.0));
        }
        let is_upset = std::mem::replace(&mut self.room, room) != room;
        if is_upset || late {
            let occasion = if is_upset { Occasion::Upset } else { Occasion::Slip };
            self.search.improve(&mut self.schedule, occasion, outlook);
            self.promised = self.schedule.finish;
        } else if self
            .schedule
            .steps
            .iter()
            .filter(near)
            .any(|step| !settled.contains(&step.turn.channel))
        {
            self.search.improve(&mut self.schedule, Occasion::Switch, outlook);
        }
        self.promised = self.promised.min(self.schedule.finish);
    }

    fn has_slipped(&self, outlook: &Outlook) -> bool {
        self.schedule.finish - self.promised > LATE.0 + LATE.1 * outlook.horizon
    }

    /// The schedule's turns without those that are over, and with the joined channels first.
    fn remaining_order(&self, elapsed: f64, outlook: &Outlook) -> Vec<Turn> {
        let (mut joined, mut ahead) = (Vec::<Turn>::new(), Vec::new());
        for step in self.schedule.steps.iter().filter(|step| !step.is_over()) {
            let turn = Turn { not_before: step.turn.not_before - elapsed, ..step.turn };
            let channel = &outlook.channels[turn.channel];
            let begun = channel.joined && (step.stays || step.is_near(outlook));
            let patience = outlook.patience(turn.channel) / channel.block_time;
            let mut spans = outlook.spans.iter().filter(|span| span.segment == channel.segment);
            if !begun || joined.iter().any(|first| first.channel == turn.channel) {
                ahead.push(turn);
            } else if spans.any(|span| span.run_from(channel.position).wait <= patience) {
                joined.push(turn);
            }
        }
        joined.extend(ahead);
        joined
    }
}
