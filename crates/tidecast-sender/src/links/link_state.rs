//! One link as one edge sees it: its own consoles, the other edges', and what they may all have.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::{ChannelIndex, EdgeId, Name};
use tidecast_wire::network_map::LinkIndex;
use tidecast_wire::pacer::{Pacer, time_to_send};
use tidecast_wire::time::Time;

use super::allocator::{Demand, Opening, allocate};
use super::capacity::{CapacityEstimator, Load};
use super::channel_set::ChannelSet;
use super::status::LinkStatus;
use super::title_cost::TitleCost;
use super::unicast_share::UnicastShare;
use super::usage::{LinkUsage, TitleUsage};

/// How often a link is reviewed while more than half of it is planned for, and otherwise.
const BUSY_INTERVAL: Duration = Duration::from_millis(200);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);
/// What another edge said is believed for this long, which outlasts two lost heartbeats.
const MEMORY: Duration = Duration::from_millis(3500);
/// Overhead is measured a second late, so this much more is allowed for each console: usually, and
/// while the next keys are handed out.
const UNFORESEEN_BPS: (u64, u64) = (300, 1400);
/// A link is tight if a handout of keys takes this share of what its channels leave.
const TIGHT: f64 = 0.1;
/// Fetches then get at least this share of what shaped packets may have.
const TIGHT_FETCHES: f64 = 0.5;
/// Shaped packets get this share of the link, less its channels, and this much of it at once.
const SHAPED: (f64, Duration) = (0.94, Duration::from_millis(20));
/// However full of channels it is, they get this share, and this much for each console.
const LEAST_SHAPED: (f64, u64) = (0.03, 1000);
/// It takes no newcomer while its consoles lose this share.
const SWAMPED: f32 = 0.6;
/// The link is overloaded while their queue is this long.
const LONGEST_QUEUE: Duration = Duration::from_millis(1200);

pub(super) struct LinkState {
    rate_bps: u64,
    multicast: bool,
    /// This edge's consoles.
    pub own: LinkUsage,
    /// How many of them are below each child link. `None` stands for this link itself.
    pub by_child: BTreeMap<Option<LinkIndex>, u32>,
    /// By title number, for this edge's consoles or any other's.
    titles: BTreeMap<u32, LinkTitle>,
    others: BTreeMap<EdgeId, (Time, LinkUsage)>,
    /// Every edge's consoles, as of the last allocation.
    pub total: LinkUsage,
    pub estimator: CapacityEstimator,
    pub unicast: UnicastShare,
    /// Whether members are being sent their next keys, or are about to be.
    pub is_handout: bool,
    shaped: Pacer,
    multicast_bps: u64,
    busy: bool,
    /// When it was last reviewed, and how many consoles this edge had then.
    reviewed: (Time, u32),
    /// Whether an opening has changed since news was last taken, and the rest of what was so then.
    news: (bool, [bool; 3], u32),
    pub completed: u64,
    pub failed: u64,
}

pub(super) struct LinkTitle {
    cost: Arc<TitleCost>,
    pub own: TitleUsage,
    /// This edge's members of each channel.
    members: BTreeMap<ChannelIndex, u32>,
    /// This edge's consoles of the title, whether or not they can use channels.
    pub consoles: u32,
    /// Whether other edges were last told of any.
    told: bool,
    others: BTreeMap<EdgeId, (Time, TitleUsage)>,
    /// It is set while this edge has consoles of the title.
    pub opening: Option<Opening>,
}

/// What an edge tells the others of a link.
pub(super) struct Word {
    pub link: LinkUsage,
    pub titles: Vec<(u32, TitleUsage)>,
}

impl LinkState {
    pub fn new(rate_bps: u64, multicast: bool) -> Self {
        let (own, by_child, titles, others, total, estimator, unicast) = Default::default();
        Self {
            rate_bps,
            multicast,
            own,
            by_child,
            titles,
            others,
            total,
            estimator,
            unicast,
            is_handout: false,
            shaped: Pacer::default(),
            multicast_bps: 0,
            busy: false,
            reviewed: Default::default(),
            news: Default::default(),
            completed: 0,
            failed: 0,
        }
    }

    pub fn title(&mut self, cost: &Arc<TitleCost>) -> &mut LinkTitle {
        self.titles.entry(cost.number).or_insert_with(|| LinkTitle {
            cost: cost.clone(),
            own: TitleUsage::default(),
            members: BTreeMap::new(),
            consoles: 0,
            told: false,
            others: BTreeMap::new(),
            opening: None,
        })
    }

    pub fn hear_link(&mut self, now: Time, from: EdgeId, usage: LinkUsage) {
        if self.own.consoles > 0 {
            self.estimator.hear(usage.samples);
        }
        self.others.insert(from, (now, usage));
    }

    /// Whether it is taken to carry less than the map says.
    pub fn is_congested(&self) -> bool {
        self.total.estimate_bps.is_some()
    }

    /// Whether traffic that never waits for a turn is overfilling it. Unless that is a good part
    /// of the link, it is the channels that don't fit. It goes by the map, since an estimate may
    /// come of loss in the homes, whose consoles must then go on trying hard.
    pub fn is_overloaded(&self) -> bool {
        self.own.consoles > 0
            && (self.total.overhead_bps > self.spare_bps()
                || self.shaped.free_at() > self.reviewed.0 + LONGEST_QUEUE)
    }

    /// Whether a handshake would only add to its trouble.
    pub fn is_closed(&self) -> bool {
        self.is_overloaded() || (self.own.consoles > 0 && self.estimator.loss > SWAMPED)
    }

    /// Whether its consoles' control traffic could overfill it before that was measured.
    pub fn is_tight(&self) -> bool {
        let keys_bps = UNFORESEEN_BPS.1 * u64::from(self.total.consoles);
        keys_bps as f64 > TIGHT * self.spare_bps() as f64
    }

    /// Whether anything that a console with no fetches takes from it has changed since the last call.
    pub fn take_news(&mut self) -> bool {
        let signs = [self.is_congested(), self.is_overloaded(), self.is_tight()];
        let now = (false, signs, self.unicast.restarts);
        std::mem::replace(&mut self.news, now) != now
    }

    /// Whether packets are waiting for room.
    pub fn is_queueing(&self, now: Time) -> bool {
        self.shaped.free_at() > now
    }

    /// Books packets of any kind, and returns when they may go.
    pub fn book_packets(&mut self, now: Time, bits: u64) -> Time {
        let share = f64::from(self.own.consoles.max(1)) / f64::from(self.total.consoles.max(1));
        let cost = time_to_send(bits, (self.shaped_bps() as f64 * share.min(1.0)) as u64);
        let turn = self.shaped.free_at();
        self.shaped.spend(now, cost, SHAPED.1);
        turn
    }

    fn shaped_bps(&self) -> u64 {
        let [usable_bps, least_bps] =
            [SHAPED.0, LEAST_SHAPED.0].map(|share| (self.rate_bps as f64 * share) as u64);
        let least_bps = least_bps + LEAST_SHAPED.1 * u64::from(self.total.consoles);
        usable_bps.saturating_sub(self.multicast_bps).max(least_bps)
    }

    /// What channels leave of it, or else a quarter.
    fn spare_bps(&self) -> u64 {
        self.shaped_bps().max(self.rate_bps / 4)
    }

    /// Whether another edge has consoles below it too.
    pub fn is_shared(&self) -> bool {
        !self.others.is_empty()
    }

    /// Reviews the link if that is due. Returns this edge's word on it, if it has or had consoles.
    pub fn review(&mut self, now: Time, may_forget: bool) -> Option<Word> {
        let (then, consoles_then) = self.reviewed;
        // A crowd that grows this fast could fill an idle link before its next review.
        let surging = self.own.consoles > consoles_then + consoles_then / 4;
        let interval = if self.busy { BUSY_INTERVAL } else { IDLE_INTERVAL };
        if now - then < interval && !surging {
            return None;
        }
        self.reviewed = (now, self.own.consoles);
        if may_forget {
            self.forget(now);
        }
        if self.own.consoles == 0 && consoles_then == 0 {
            return None;
        }
        (self.own.unicast_bps, self.own.overhead_bps) = self.unicast.take_rates_bps(now - then);
        let only_child = self.by_child.keys().next().filter(|_| self.by_child.len() == 1);
        self.own.only_child = only_child.copied().flatten();
        self.estimator.hear(self.own.samples);
        let load_bps = self.multicast_bps.saturating_add(self.total.unicast_bps);
        let LinkUsage { overhead_bps, consoles, .. } = self.total;
        let children = self.by_child.len() - usize::from(self.by_child.contains_key(&None));
        let load =
            Load { bps: load_bps.saturating_sub(overhead_bps), overhead_bps, consoles, children };
        let answerable = self.total.only_child.is_none();
        self.own.estimate_bps = self.estimator.review(now, load, self.rate_bps, answerable);
        self.allocate();
        self.unicast.review(now);
        self.unicast.tell(self.own.unicast_demand_bps);

        let titles = self.titles.iter_mut().filter_map(|(number, title)| {
            let told = std::mem::replace(&mut title.told, title.consoles > 0);
            (told || title.told).then_some((*number, title.own))
        });
        let word = Word { link: self.own, titles: titles.collect() };
        self.own.samples = Default::default();
        Some(word)
    }

    /// Shares the link out afresh.
    pub fn allocate(&mut self) {
        let mut others = LinkUsage::default();
        let sharing = self.others.values().filter(|(_, usage)| usage.consoles > 0);
        let other_edges = sharing.inspect(|(_, usage)| others.add(usage)).count();
        self.total = self.own;
        self.total.add(&others);
        let titles: Vec<_> = self.titles.values().map(|t| (t.cost.clone(), t.total())).collect();
        let capacity_bps = self.capacity_bps();
        // Overhead is held against the map's rate. Under an estimate that comes of loss in the
        // homes, their retransmissions would leave no room for anything else.
        let measured_bps = self.total.overhead_bps.saturating_sub(self.rate_bps - capacity_bps);
        let (usual, with_keys) = UNFORESEEN_BPS;
        let each_bps = if self.is_handout { with_keys } else { usual };
        let overhead_bps = measured_bps.saturating_add(each_bps * u64::from(self.total.consoles));
        let allocation = allocate(&Demand {
            capacity_bps,
            multicast: self.multicast,
            usage: &LinkUsage { overhead_bps, ..self.total },
            titles: &titles,
        });
        self.multicast_bps = allocation.multicast_bps;
        let is_tight = self.is_tight();
        for (title, opening) in self.titles.values_mut().zip(allocation.titles) {
            let opening = (title.consoles > 0).then_some(Opening { is_tight, ..opening });
            self.news.0 |= std::mem::replace(&mut title.opening, opening) != opening;
        }
        // On a tight link the shaper makes the room, or else complaints would crowd out their cure.
        let share = if is_tight && !self.is_congested() { TIGHT_FETCHES } else { 0.0 };
        let least_bps = (self.shaped_bps() as f64 * share) as u64;
        self.unicast.divide(
            allocation.unicast_bps.max(least_bps),
            others.unicast_demand_bps,
            other_edges,
        );
        self.busy = self.own.consoles > 0
            && allocation.planned_bps.max(self.multicast_bps + self.total.unicast_bps)
                > capacity_bps / 2;
    }

    /// How the link fares, unless this edge has never had a console below it.
    pub fn status(&self, name: &Name) -> Option<LinkStatus> {
        let Self { rate_bps, completed, failed, total, .. } = *self;
        let idle = LinkStatus::idle(name.clone(), rate_bps, completed, failed);
        if self.own.consoles == 0 {
            return (completed + failed > 0).then_some(idle);
        }
        Some(LinkStatus {
            estimate_bps: self.capacity_bps(),
            consoles: total.consoles,
            receiving_multicast: total.receiving,
            missing_multicast: total.unreached,
            multicast_bps: self.multicast_bps,
            unicast_bps: total.unicast_bps,
            loss: self.estimator.loss,
            ..idle
        })
    }

    /// The lowest of the edges' estimates, so that all go by the same.
    pub fn capacity_bps(&self) -> u64 {
        self.total.estimate_bps.map_or(self.rate_bps, |bps| bps.min(self.rate_bps))
    }

    fn forget(&mut self, now: Time) {
        self.others.retain(|_, (heard, _)| now - *heard < MEMORY);
        self.titles.retain(|_, title| {
            title.others.retain(|_, (heard, _)| now - *heard < MEMORY);
            title.consoles > 0 || title.told || !title.others.is_empty()
        });
    }
}

impl LinkTitle {
    pub fn hear(&mut self, now: Time, from: EdgeId, usage: TitleUsage) {
        self.others.insert(from, (now, usage));
    }

    /// Notes that a console has gone from one set of channels to another.
    pub fn move_member(&mut self, from: ChannelSet, to: ChannelSet) {
        if from != to {
            from.without(to).iter().for_each(|channel| count_down(&mut self.members, channel));
            to.without(from).iter().for_each(|c| *self.members.entry(c).or_default() += 1);
            self.own.flowing = self.members.keys().copied().collect();
        }
    }

    fn total(&self) -> TitleUsage {
        let mut total = self.own;
        self.others.values().for_each(|(_, usage)| total.add(usage));
        total
    }
}

/// Takes one off a count, and drops the count at zero.
pub(super) fn count_down<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K) {
    if let Entry::Occupied(mut count) = counts.entry(key) {
        *count.get_mut() -= 1;
        if *count.get() == 0 {
            count.remove();
        }
    }
}
