//! Picks the layers of a channel that add up to a rate.

use tidecast_wire::catalogue::{LayerIndex, MAX_LAYERS};
pub(crate) use tidecast_wire::layer_set::LayerSet;

use crate::tuning::{CHANGE_COST, DOUBT};

/// The layers that a console may choose from, and what limits the choice.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Menu {
    rates: [f64; MAX_LAYERS],
    layers: usize,
    /// Those of them that are closed all the same.
    gaps: LayerSet,
    max_groups: usize,
    /// It aims no lower than this, since less would bring too few rows and keys to show progress.
    pub least_bps: f64,
    /// The most that it may take in all.
    pub limit_bps: f64,
    /// Seconds for which a layer still loads the line after it is left.
    pub leave_delay: f64,
}

impl Menu {
    /// A menu of the layers that have these rates.
    pub fn new(rates: &[f64], max_groups: usize) -> Self {
        let mut menu =
            Self { layers: rates.len(), max_groups, limit_bps: f64::MAX, ..Self::default() };
        menu.rates[..rates.len()].copy_from_slice(rates);
        menu
    }

    /// The same with only the first `layers` to choose from.
    pub fn first(self, layers: u8) -> Self {
        Self { layers: self.layers.min(layers.into()), ..self }
    }

    /// The same with only the `open` layers to choose from.
    pub fn only(self, open: LayerSet) -> Self {
        Self {
            gaps: self.gaps | LayerSet::first(open.height()).without(open),
            ..self.first(open.height())
        }
    }

    pub fn open(&self) -> LayerSet {
        LayerSet::first(self.layers as LayerIndex).without(self.gaps)
    }

    /// Whether these layers are open, and within the limits on groups and rate.
    pub fn allows(&self, set: LayerSet) -> bool {
        set.without(self.open()).is_empty()
            && set.len() <= self.max_groups
            && self.rate(set) <= self.limit_bps
    }

    /// The most that it could take with no limit on groups.
    pub fn most_bps(&self) -> f64 {
        self.rate(self.open()).min(self.limit_bps)
    }

    /// The seconds of the line that slow leaves waste in going from one set to another.
    pub fn waste(&self, from: LayerSet, to: LayerSet) -> f64 {
        self.rate(from.without(to)) / self.rate(from).max(1.0) * self.leave_delay
    }

    pub fn has_gaps(&self) -> bool {
        self.open() != LayerSet::first(self.open().height())
    }

    /// Whether any layer is within the limit.
    pub fn has_any(&self) -> bool {
        self.layers > 0 && self.rates[0] <= self.limit_bps
    }

    pub fn rate(&self, set: LayerSet) -> f64 {
        set.iter().map(|layer| self.rates[usize::from(layer)]).sum()
    }

    /// How many of the first layers a console of up to this rate may need.
    pub fn layers_for(&self, rate_bps: f64) -> usize {
        let rates = &self.rates[..self.layers];
        let least = |at: usize| rates[..=at].iter().filter(|it| **it == rates[at]).sum::<f64>();
        (0..self.layers).rfind(|at| least(*at) <= rate_bps).map_or(1, |at| at + 1)
    }

    /// The layers to hold for a while, within `rate_bps`.
    pub fn settle(&self, rate_bps: f64, held: LayerSet) -> LayerSet {
        self.fit(rate_bps, held, CHANGE_COST.0)
    }

    /// The same, where each join and leave must gain the share `cost`.
    pub fn fit(&self, rate_bps: f64, held: LayerSet, cost: f64) -> LayerSet {
        self.best(rate_bps, held, cost * rate_bps.min(self.most_bps()))
    }

    /// The largest layer within `rate_bps`, and as many more of its rate as fit. It leaves groups
    /// free for a climb.
    pub fn start(&self, rate_bps: f64) -> LayerSet {
        let first = self.raise(LayerSet::NONE, 0.0, rate_bps).unwrap_or_default();
        let more = |held: &LayerSet| {
            let more = self.raise(*held, self.rate(*held) + 0.9 * self.rate(first), rate_bps);
            more.filter(|it| self.rate(*it) <= rate_bps)
        };
        std::iter::successors(Some(first), more).last().unwrap_or(first)
    }

    /// The most of `held` that fits within `rate_bps`.
    pub fn within(&self, held: LayerSet, rate_bps: f64) -> LayerSet {
        self.only(held & self.open()).fit(rate_bps, held, 0.0)
    }

    /// The least of `whole` that brings `least_bps`, or else all of it.
    pub fn part_of(&self, whole: LayerSet, least_bps: f64) -> LayerSet {
        let menu = self.only(whole);
        let parts = menu.sets(self.rate(whole), whole, 0.0);
        let enough = parts.filter(|(_, bps)| *bps >= least_bps);
        enough.min_by(|a, b| a.1.total_cmp(&b.1)).map_or(whole, |(part, _)| part)
    }

    /// `held` and one more layer, so as to bring over `least_bps`, and as nearly `aim_bps` as fits
    /// that. If the gateway is full, the smallest layer makes room.
    pub fn raise(&self, held: LayerSet, least_bps: f64, aim_bps: f64) -> Option<LayerSet> {
        let smallest = held.iter().next().filter(|_| held.len() >= self.max_groups);
        let kept = smallest.map_or(held, |layer| held.without(LayerSet::NONE.with(layer)));
        let more = (0..self.layers as LayerIndex).filter(|layer| self.may_add(kept, *layer));
        let sets = more.map(|layer| kept.with(layer));
        let sets = sets.filter(|set| self.rate(*set) > least_bps && self.allows(*set));
        let by_rate = |a: &LayerSet, b: &LayerSet| self.rate(*a).total_cmp(&self.rate(*b));
        let aim_bps = aim_bps.max(self.least_bps);
        let fitting = sets.clone().filter(|set| self.rate(*set) <= aim_bps).max_by(by_rate);
        // Near a limit it may take a swap of several layers to gain anything.
        let swap = || Some(self.settle(aim_bps.max(1.3 * least_bps), held));
        fitting
            .or_else(|| sets.min_by(by_rate))
            .or_else(swap)
            .filter(|it| self.rate(*it) > least_bps)
    }

    /// Equal layers are taken lowest first, so a link carries no more of them than its fastest console takes.
    fn may_add(&self, set: LayerSet, layer: LayerIndex) -> bool {
        let rate = |layer: LayerIndex| self.rates[usize::from(layer)];
        let below = layer.checked_sub(1).filter(|below| rate(*below) == rate(layer));
        !(set | self.gaps).contains(layer) && below.is_none_or(|below| set.contains(below))
    }

    /// Most of `set`, with about `less_bps` off its rate, such that one join restores it.
    pub fn ease(&self, set: LayerSet, less_bps: f64) -> LayerSet {
        let rate = |layer: LayerIndex| self.rates[usize::from(layer)];
        let is_enough = |layer: &LayerIndex| rate(*layer) >= less_bps / 2.0;
        let is_top_of_its_rate = |layer: &LayerIndex| {
            !set.iter().any(|other| other > *layer && rate(other) == rate(*layer))
        };
        match set.iter().filter(is_top_of_its_rate).find(is_enough) {
            Some(layer) if rate(layer) < self.rate(set) / 3.0 => {
                set.without(LayerSet::default().with(layer))
            }
            _ => self.best(self.rate(set) - less_bps, set, less_bps / 2.0),
        }
    }

    /// The set within `rate_bps` that brings most, when each join and leave costs `change_bps`.
    /// It is empty only if the limit leaves no room for any layer.
    fn best(&self, rate_bps: f64, held: LayerSet, change_bps: f64) -> LayerSet {
        let rate_bps = rate_bps.max(self.rates[0].max(self.least_bps)).min(self.limit_bps);
        let worth = |(set, sum): (LayerSet, f64)| {
            let (left, joined) = (held.without(set), set.without(held));
            // A change must pay for itself before the rate is likely to move again.
            let wasted = self.rate(left) * self.leave_delay / (2 * DOUBT).as_secs_f64();
            (set, sum - wasted - change_bps * (left.len() + joined.len()) as f64)
        };
        let best =
            self.sets(rate_bps, held, change_bps).map(worth).max_by(|a, b| a.1.total_cmp(&b.1));
        best.map(|(set, _)| set).unwrap_or_default()
    }

    /// A set with a rate between these two, which is near the first and takes few changes from `held`.
    pub fn just_past(&self, held: LayerSet, near_bps: f64, far_bps: f64) -> Option<LayerSet> {
        let sets = self.sets(near_bps.max(far_bps).min(self.limit_bps), held, 0.0);
        let slack_bps = (far_bps - near_bps).abs() / 8.0;
        let cost = |(set, bps): &(LayerSet, f64)| {
            f64::from(held.changes_to(*set)) * ((bps - near_bps).abs() + slack_bps)
        };
        let between = sets.filter(|(_, bps)| *bps > near_bps.min(far_bps));
        between.min_by(|a, b| cost(a).total_cmp(&cost(b))).map(|(set, _)| set)
    }

    /// Every set within `rate_bps`, and its rate, that adds no layer below `least_bps` to `held`.
    fn sets(
        &self,
        rate_bps: f64,
        held: LayerSet,
        least_bps: f64,
    ) -> impl Iterator<Item = (LayerSet, f64)> {
        let mut sets = vec![(LayerSet::default(), 0.0)];
        for (layer, rate) in (0..).zip(&self.rates[..self.layers]) {
            if !held.contains(layer) && *rate < least_bps {
                continue;
            }
            for at in 0..sets.len() {
                let (set, sum) = sets[at];
                if sum + rate <= rate_bps && set.len() < self.max_groups && self.may_add(set, layer)
                {
                    sets.push((set.with(layer), sum + rate));
                }
            }
        }
        sets.into_iter().skip(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATES: [f64; 12] = [1., 2., 4., 8., 16., 32., 64., 128., 256., 256., 256., 512.];

    fn rates(set: LayerSet) -> Vec<f64> {
        set.iter().map(|layer| RATES[usize::from(layer)]).collect()
    }

    #[test]
    fn any_rate_is_met_closely_with_the_lowest_trunks() {
        let menu = Menu::new(&RATES, 8).first(11);
        for rate in (100..1024).map(f64::from) {
            let set = menu.settle(rate, LayerSet::default());
            assert!((0.985 * rate..=rate).contains(&menu.rate(set)), "{rate}: {:?}", rates(set));
            let trunks: Vec<_> = set.iter().filter(|layer| *layer >= 8).collect();
            assert_eq!(trunks, (8..8 + (rate / 256.0) as u8).collect::<Vec<_>>());
        }
    }

    #[test]
    fn a_small_gateway_takes_the_spare_if_it_is_open() {
        let settle = |open| rates(Menu::new(&RATES, 4).first(open).settle(970.0, LayerSet::NONE));
        assert_eq!(settle(12), [64., 128., 256., 512.]);
        assert_eq!(settle(11), [128., 256., 256., 256.]);
    }

    #[test]
    fn a_slow_leave_is_not_paid_for_a_small_gain() {
        let fast = Menu::new(&RATES, 8).first(11);
        let held = fast.settle(248.0, LayerSet::default());
        assert_eq!(rates(fast.settle(264.0, held)), [8., 256.]);
        assert!(Menu { leave_delay: 2.0, ..fast }.settle(264.0, held).contains(7));
    }
}
