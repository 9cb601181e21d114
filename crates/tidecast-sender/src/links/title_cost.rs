//! What a title's layers cost a link, and which of them its consoles ask for.

use std::sync::{Arc, OnceLock};

use tidecast_wire::catalogue::{LayerIndex, Plan};
use tidecast_wire::crowding::{SLOT, Sample, Sampling};
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::layout::Layout;
use tidecast_wire::schedule::Schedule;
use tidecast_wire::title_id::TitleId;

use super::claims::{Claims, bucket, rate};
use super::extras::Extras;
use super::ladder::Rung;
use super::usage::TitleUsage;

/// A title on one stack, after the number that heartbeats give it. One that is only planned has no ID.
pub(super) type CostKey = (u32, Option<TitleId>);

/// What a title's layers cost a link.
pub struct TitleCost {
    pub(super) key: CostKey,
    /// Element `n` is the rate of the first `n` layers of a channel.
    first_bps: Vec<f64>,
    /// The rate of each set of the first eight layers, and of the next eight.
    set_bps: Vec<[f64; 2]>,
    /// The least line on which a console takes each layer.
    needs_bps: Vec<f64>,
    /// How many packets of each layer a slot's sample has, on average.
    sampled: Vec<f64>,
    /// How many layers there are but for the spare.
    pub(super) ordinary: LayerIndex,
    ladder: OnceLock<Vec<Rung>>,
    pub(super) extras: Extras,
}

impl TitleCost {
    /// The cost of the title that has this number.
    pub fn new(number: u32, plan: &Plan, layout: &Layout) -> Self {
        let rates = (0..plan.layers.len() as LayerIndex).map(|layer| plan.rate_bps(layout, layer));
        let cost = Self::of_rates(number, rates, plan.ordinary_layers(), Extras::of(plan));
        let sampled = |layer| {
            let stride = Sampling::new(Schedule::new(layout, plan, 0, layer)).stride();
            cost.layer_bps(layer) * SLOT.as_secs_f64() / (stride * layout.packet_bits()) as f64
        };
        Self { sampled: (0..cost.layers()).map(sampled).collect(), ..cost }
    }

    pub(super) fn of_rates(
        number: u32,
        rates: impl Iterator<Item = u64>,
        ordinary: LayerIndex,
        extras: Extras,
    ) -> Self {
        let mut first_bps = vec![0.0];
        rates.for_each(|bps| first_bps.push(first_bps[first_bps.len() - 1] + bps as f64));
        let layer_bps =
            |layer: usize| first_bps.get(layer + 1).map_or(0.0, |it| it - first_bps[layer]);
        let set_bps = |bits: usize| {
            let layers = (0..8).filter(|it| bits >> it & 1 == 1);
            [0, 8].map(|first| layers.clone().map(|it| layer_bps(first + it)).sum())
        };
        let set_bps = (0..256).map(set_bps).collect();
        let needs_bps = |layer| {
            let equals = (0..=layer).filter(|it| layer_bps(*it) > 0.9 * layer_bps(layer));
            equals.map(layer_bps).sum()
        };
        let needs_bps = (0..usize::from(ordinary)).map(needs_bps).collect();
        let sampled = vec![u64::BITS.into(); first_bps.len() - 1];
        Self {
            key: (number, None),
            first_bps,
            set_bps,
            needs_bps,
            sampled,
            ordinary,
            ladder: OnceLock::new(),
            extras,
        }
    }

    /// How many layers a channel has.
    pub fn layers(&self) -> LayerIndex {
        (self.first_bps.len() - 1) as LayerIndex
    }

    /// The rate of so many of a channel's first layers.
    pub fn bps(&self, layers: LayerIndex) -> f64 {
        self.first_bps[usize::from(layers.min(self.layers()))]
    }

    pub(super) fn ladder(&self) -> &[Rung] {
        self.ladder.get_or_init(|| ladder(self, self.ordinary))
    }

    pub(super) fn layer_bps(&self, layer: LayerIndex) -> f64 {
        self.bps(layer + 1) - self.bps(layer)
    }

    pub(super) fn sampled_packets(&self, layers: LayerSet) -> f64 {
        layers.iter().filter_map(|layer| self.sampled.get(usize::from(layer))).sum()
    }

    /// The rate that a sample's missed packets stand for.
    pub(super) fn missed_bps(&self, sample: &Sample) -> f64 {
        let missed = |(layer, missed): (LayerIndex, u64)| {
            let share = f64::from(missed.count_ones()) / self.sampled.get(usize::from(layer))?;
            Some(share.min(1.0) * self.layer_bps(layer))
        };
        sample.by_layer().filter_map(missed).sum()
    }

    /// What a console on this line takes of the ordinary ones among these layers.
    pub(super) fn taken(&self, layers: LayerSet, line_bps: f64) -> LayerSet {
        let take = |(set, left_bps): (LayerSet, f64), layer| match left_bps - self.layer_bps(layer)
        {
            rest_bps @ 0.0.. => (set.with(layer), rest_bps),
            _ => (set, left_bps),
        };
        (layers & LayerSet::first(self.ordinary))
            .iter()
            .rev()
            .fold((LayerSet::NONE, line_bps), take)
            .0
    }

    pub(super) fn rate(&self, layers: LayerSet) -> f64 {
        let [low, high] = layers.to_bytes().map(usize::from);
        self.set_bps[low][0] + self.set_bps[high][1]
    }
}

/// What all the edges' consoles of one title ask of a link.
pub struct Demand {
    /// What its layers cost.
    pub cost: Arc<TitleCost>,
    /// Which layers they want.
    pub usage: TitleUsage,
    /// How much they need them. With no claims, titles weigh by their crowds alone.
    pub claims: Claims,
}

impl Demand {
    /// The ordinary layers that some console would use.
    pub(super) fn wanted(&self) -> LayerSet {
        LayerSet::first(self.usage.wanted.min(self.cost.ordinary))
    }

    /// What these layers can cost the link. A few consoles can't make it carry more than their lines do.
    pub(super) fn charge(&self, layers: LayerSet) -> f64 {
        self.cost.rate(layers & self.within_reach()).min(self.claims.most_bps())
    }

    /// The layers that the fastest line could carry. Consoles take equal layers lowest first.
    pub(super) fn within_reach(&self) -> LayerSet {
        let fastest_bps = self.claims.fastest_bps();
        LayerSet::first(self.cost.needs_bps.partition_point(|it| *it <= fastest_bps) as LayerIndex)
    }
}

/// Every set of so many of the first layers that a link may open, the slowest first.
fn ladder(cost: &TitleCost, layers: LayerIndex) -> Vec<Rung> {
    let rung = |layers: LayerSet| {
        let (rate_bps, bottom) = (cost.rate(layers), bucket(cost.layer_bps(0)));
        let top = bucket(rate_bps).saturating_add(2);
        let taken = |line_bps| cost.rate(cost.taken(layers, line_bps)).max(1.0).ln() as f32;
        let log_rate =
            |line| (taken(LINE_RANGE.0 * rate(line)) + taken(LINE_RANGE.1 * rate(line))) / 2.0;
        Rung { layers, rate_bps, top, log_rates: (bottom..=top).rev().map(log_rate).collect() }
    };
    let mut rungs = Vec::from_iter((1..=layers).flat_map(|it| with_gaps(cost, it)).map(rung));
    rungs.sort_by(|a, b| a.rate_bps.total_cmp(&b.rate_bps));
    rungs
}

fn with_gaps(cost: &TitleCost, height: LayerIndex) -> Vec<LayerSet> {
    let smaller =
        (1..height).rev().filter(|it| cost.layer_bps(*it) < 0.9 * cost.layer_bps(height - 1));
    let mut sets = vec![LayerSet::first(height)];
    for layer in smaller.take(GAPS) {
        sets.extend(sets.clone().iter().map(|set| set.without(LayerSet::NONE.with(layer))));
    }
    sets
}

/// A line may be between these multiples of its bucket's rate. One just short of a layer loses much by a gap below that.
const LINE_RANGE: (f64, f64) = (0.89, 1.05);
/// So many of the largest layers that are smaller than the highest may be left out.
const GAPS: usize = 3;
