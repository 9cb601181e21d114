//! Shares one link between titles' channels and unicast.
//!
//! The *level* is the speed that the link can afford for a console on unicast. At any level, each
//! title is served in the cheaper of two ways: by unicast, or by the lowest tier that is as fast.
//! The allocator finds the highest level at which all of that fits. It keeps no state, so edges
//! that know the same usage decide the same.

use std::sync::Arc;

use tidecast_wire::message::UnicastPrice;

use super::channel_set::ChannelSet;
use super::title_cost::{Loads, TitleCost};
use super::usage::{LinkUsage, TitleUsage};

/// The share of a link that is planned for. The rest drains the queues that bursts leave.
const FILL: f64 = 0.97;
/// The share of a link that channels never take, so that repair never stops.
const REPAIR_RESERVE: f64 = 0.03;
/// On a link that is cut, tiers are opened for only this share of the room. The rest repairs what
/// overflowed, and lets unicast, which can stop at once, be what tests a higher estimate.
const SHARE_WHILE_CUT: f64 = 0.78;
/// What keys, channel statuses and acknowledgements take for each console.
const CONTROL_BPS: f64 = 1_500.0;
/// A title with n consoles gets n to this power times the level, because one more channel speeds
/// up all n. At 0 every console would get one speed, and at 0.5 the mean time would be least.
const CROWD_WEIGHT: f64 = 0.25;
/// The crowd is favoured only up to this many times its mean line, past which it gains little.
const USEFUL_LINES: f64 = 2.5;
/// However many consoles need unicast, the others keep this part of their even share of a link.
/// Otherwise a region that loses its multicast would close channels that cost little, for everyone.
const ASSURED: f64 = 0.5;
/// From this many consoles, a title that can't have all of tier 0 is still better off taking its
/// channels in turn than on unicast.
const TAKE_TURNS_FROM: u32 = 8;
/// Channels that already flow are kept until unicast is this much cheaper, as leaving them wastes
/// the blocks under way.
const SWITCHING_MARGIN: f64 = 1.25;
/// A last block or two is this share of a small object. Unless a title's whole crowd could have
/// that much by unicast, none may, since they all reach their last blocks together.
const LAST_BLOCKS_SHARE: f64 = 0.006;

/// All that is asked of a link.
pub(super) struct Demand<'a> {
    pub capacity_bps: u64,
    pub multicast: bool,
    pub usage: &'a LinkUsage,
    pub titles: &'a [(Arc<TitleCost>, TitleUsage)],
}

#[derive(Debug)]
pub(super) struct Allocation {
    /// One for each title.
    pub titles: Vec<Opening>,
    /// What the channels that flow take.
    pub multicast_bps: u64,
    /// What they leave for unicast.
    pub unicast_bps: u64,
    /// What the link is expected to carry.
    pub planned_bps: u64,
}

/// Which of a title's channels a console may be on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Opening {
    /// Channels of higher tiers can be finished, and not joined.
    pub tier: u8,
    /// Channels that there is no room for. They can't be joined, and must be left.
    pub shed: ChannelSet,
    /// Whether the title has channels at all. If not, they are all shed.
    pub multicast: bool,
    /// Whether none of tier 0 is shed, so that channels can bring the whole object.
    pub covers_object: bool,
    pub unicast_price: UnicastPrice,
    /// Whether a link has little room for control traffic. Only its state knows.
    pub is_tight: bool,
}

/// How a title is served at some level.
#[derive(Clone, Copy)]
struct Service {
    /// Its highest open tier, or none if it goes by unicast.
    tier: Option<usize>,
    cost_bps: f64,
}

struct Title<'a> {
    cost: &'a TitleCost,
    usage: TitleUsage,
    loads_bps: Loads,
    flowing_bps: f64,
}

pub(super) fn allocate(demand: &Demand<'_>) -> Allocation {
    let capacity = demand.capacity_bps as f64;
    let control = (f64::from(demand.usage.consoles) * CONTROL_BPS).min(capacity / 2.0);
    let titles: Vec<_> = demand.titles.iter().map(Title::new).collect();
    let flowing: f64 = titles.iter().map(|title| title.flowing_bps).sum();
    let companions = demand.usage.companions_bps(flowing.min(capacity));
    let (usable, reserve) = (capacity * FILL - control - companions, capacity * REPAIR_RESERVE);
    let serve = |title: &Title<'_>, level| title.service(level, demand.multicast);
    let titles_at = |level| titles.iter().map(|title| serve(title, level).cost_bps).sum::<f64>();
    let share = if demand.usage.estimate_bps.is_some() { SHARE_WHILE_CUT } else { 1.0 };
    let (unicast_only, planned) = (demand.usage.unicast_only, (usable - reserve) * share);
    let level =
        highest_level(|level| titles_at(level) + unicast_only.unicast_bps(level) <= planned);
    let members: f64 = titles.iter().map(|title| f64::from(title.usage.crowd.consoles)).sum();
    let assured =
        planned * ASSURED * members / (members + f64::from(unicast_only.consoles)).max(1.0);
    let titles_level = if titles_at(level) < assured {
        highest_level(|level| titles_at(level) <= assured).max(level)
    } else {
        level
    };
    let mut services: Vec<_> = titles.iter().map(|title| serve(title, titles_level)).collect();
    let remainder = planned - titles_at(titles_level) - unicast_only.unicast_bps(level);
    let unspent = spend_remainder(&titles, &mut services, remainder);

    let on_channels = services.iter().filter(|service| service.tier.is_some());
    let channels_bps: f64 = on_channels.map(|service| service.cost_bps).sum();
    // Unicast can stop at once, so it may use what control traffic leaves of its allowance.
    let unplanned = demand.usage.overhead_bps as f64 - control;
    let link = Room {
        for_joins: channels_bps + unspent - flowing,
        before_overflow: usable - flowing,
        for_unicast: usable - channels_bps,
    };
    Allocation {
        titles: titles.iter().zip(services).map(|(title, how)| title.open(how, &link)).collect(),
        multicast_bps: (flowing + companions) as u64,
        unicast_bps: (usable - flowing - unplanned).max(reserve) as u64,
        planned_bps: (planned - unspent) as u64,
    }
}

/// What a link has left. Each may be negative.
struct Room {
    for_joins: f64,
    before_overflow: f64,
    for_unicast: f64,
}

/// Bisects between 1 bit and 1 Tbit a second, to within a thousandth.
fn highest_level(fits: impl Fn(f64) -> bool) -> f64 {
    if fits(f64::INFINITY) {
        return f64::INFINITY;
    }
    let (mut low, mut high) = (1.0_f64, 1e12_f64);
    while high > low * 1.001 {
        let middle = (low * high).sqrt();
        *if fits(middle) { &mut low } else { &mut high } = middle;
    }
    low
}

/// Tiers open in steps, so the level leaves some room over. It buys one more tier for each title
/// that it can, largest crowds first. Returns what is still left.
fn spend_remainder(titles: &[Title<'_>], services: &mut [Service], mut remainder: f64) -> f64 {
    let mut order: Vec<_> = titles.iter().zip(services).collect();
    order.sort_by_key(|(title, service)| {
        std::cmp::Reverse(title.claimants(service.cost_bps) as u64)
    });
    for (title, service) in order {
        if let Some(next) = service.tier.map(|tier| tier + 1)
            && let Some(&cost_bps) = title.loads_bps.get(next)
            && cost_bps - service.cost_bps <= remainder
        {
            remainder -= cost_bps - service.cost_bps;
            *service = Service { tier: Some(next), cost_bps };
        }
    }
    remainder.max(0.0)
}

impl<'a> Title<'a> {
    fn new((cost, usage): &'a (Arc<TitleCost>, TitleUsage)) -> Self {
        let (loads_bps, flowing_bps) =
            (cost.loads_bps(usage.expected_crowd()), cost.rate_bps(usage.flowing));
        Self { cost, usage: *usage, loads_bps, flowing_bps }
    }

    /// Its crowd, as a claim to the tier above the one that costs this. A title that is using that
    /// tier counts for more, or two like crowds would pass it back and forth.
    fn claimants(&self, cost_bps: f64) -> f64 {
        let margin = if self.flowing_bps > cost_bps { SWITCHING_MARGIN } else { 1.0 };
        f64::from(self.usage.crowd.consoles.max(1)) * margin
    }

    fn service(&self, level: f64, multicast: bool) -> Service {
        let Self { cost, usage: TitleUsage { crowd, flowing, .. }, loads_bps, .. } = self;
        let consoles = f64::from(crowd.consoles.max(1));
        // The crowd's shares of the link, pooled. Its channels never get much more than that.
        let pooled_bps = consoles * level;
        let margin = if flowing.is_empty() { 1.0 } else { SWITCHING_MARGIN };
        let as_fast = cost.tier_for(level);
        if multicast && loads_bps[as_fast] <= pooled_bps * margin {
            let affordable = loads_bps.partition_point(|load| *load <= pooled_bps).max(1) - 1;
            let useful_bps = USEFUL_LINES * crowd.lines_bps as f64 / consoles;
            let weighted_for =
                |consoles: f64| cost.tier_for(useful_bps.min(level * consoles.powf(CROWD_WEIGHT)));
            let plain = weighted_for(consoles);
            let weighted = weighted_for(self.claimants(loads_bps[plain])).min(plain + 1);
            let tier = weighted.min(affordable).max(as_fast);
            Service { tier: Some(tier), cost_bps: loads_bps[tier] }
        } else if multicast && crowd.consoles >= TAKE_TURNS_FROM {
            Service { tier: Some(as_fast), cost_bps: pooled_bps }
        } else {
            Service { tier: None, cost_bps: crowd.unicast_bps(level) }
        }
    }

    /// Costs are only expectations, so this holds the title to what really fits. It may take its
    /// own part of the link, or more while other titles leave theirs unused.
    fn open(&self, service: Service, link: &Room) -> Opening {
        let unicast_price = self.unicast_price(link);
        let Some(tier) = service.tier.map(|tier| tier as u8) else {
            let shed = self.cost.ranked().map(|(channel, _)| channel).collect();
            return Opening {
                tier: 0,
                shed,
                multicast: false,
                covers_object: false,
                unicast_price,
                is_tight: false,
            };
        };
        let mut to_keep = service.cost_bps.max(self.flowing_bps + link.before_overflow);
        // Channels of closed tiers are finished only in room that the open ones don't need. Or they
        // would keep those from being joined for up to a lap.
        let for_closed = to_keep - service.cost_bps;
        let to_join = (service.cost_bps - self.flowing_bps).max(link.for_joins);
        let (mut shed, mut covers_object) = (ChannelSet::default(), true);
        for (channel, stripe) in self.cost.ranked() {
            let (flows, rate) = (self.usage.flowing.contains(channel), stripe.rate_bps as f64);
            if stripe.tier > tier {
                to_keep = to_keep.min(for_closed);
            }
            let fits = if flows { rate <= to_keep } else { rate <= to_join || stripe.tier > tier };
            if !fits {
                shed.insert(channel);
                covers_object &= stripe.tier > 0;
            } else if flows {
                to_keep -= rate;
            }
        }
        Opening { tier, shed, multicast: true, covers_object, unicast_price, is_tight: false }
    }

    fn unicast_price(&self, link: &Room) -> UnicastPrice {
        let wanted_bps = self.usage.crowd.lines_bps as f64 * LAST_BLOCKS_SHARE;
        if wanted_bps > link.for_unicast { UnicastPrice::Dear } else { UnicastPrice::Usual }
    }
}

impl Opening {
    /// What a path of no links allows.
    pub(super) fn unlimited() -> Self {
        let (shed, unicast_price) = (ChannelSet::default(), UnicastPrice::Usual);
        Self {
            tier: u8::MAX,
            shed,
            multicast: true,
            covers_object: true,
            unicast_price,
            is_tight: false,
        }
    }

    /// What two links allow between them.
    pub(super) fn and(self, other: Self) -> Self {
        Self {
            tier: self.tier.min(other.tier),
            shed: self.shed.union(other.shed),
            multicast: self.multicast && other.multicast,
            covers_object: self.covers_object && other.covers_object,
            is_tight: self.is_tight || other.is_tight,
            unicast_price: std::cmp::max_by_key(self.unicast_price, other.unicast_price, |price| {
                *price as u8
            }),
        }
    }
}
