//! The most valuable set of channels that fits a line: a small knapsack, searched within a bound.

/// Steps after which the search settles for the best so far.
const MAX_STEPS: u32 = 3000;

/// A channel on offer.
#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    pub channel: usize,
    /// At most one channel of a cell is taken.
    pub cell: usize,
    pub rate: f64,
    /// Value for each bit a second.
    pub worth: f64,
}

/// The channels to take, within `rate` and `groups`.
pub(super) fn pack(offers: &mut [Offer], rate: f64, groups: usize) -> Vec<usize> {
    offers.sort_unstable_by(|a, b| b.worth.total_cmp(&a.worth));
    let mut search = Search {
        offers,
        taken: Vec::new(),
        best: Vec::new(),
        best_value: 0.0,
        steps: 0,
        richest: Vec::new(),
    };
    search.richest = offers.iter().map(|offer| offer.rate * offer.worth).collect();
    for at in (1..offers.len()).rev() {
        search.richest[at - 1] = search.richest[at - 1].max(search.richest[at]);
    }
    for fair_share in [0.8, 0.4, 0.0] {
        search.steps = 0;
        search.extend(0, rate, groups, 0.0, fair_share);
    }
    search.best.iter().map(|offer| offer.channel).collect()
}

struct Search<'a> {
    /// By falling worth.
    offers: &'a [Offer],
    /// The highest value of any one offer from each index on.
    richest: Vec<f64>,
    taken: Vec<Offer>,
    best: Vec<Offer>,
    best_value: f64,
    steps: u32,
}

impl Search<'_> {
    /// Tries additions to `taken` that each fill `fair_share` of the rate left for each group left.
    fn extend(&mut self, from: usize, rate: f64, groups: usize, value: f64, fair_share: f64) {
        if value > self.best_value {
            self.best_value = value;
            self.best.clone_from(&self.taken);
        }
        if groups == 0 {
            return;
        }
        let least = fair_share * rate / groups as f64;
        for (at, offer) in self.offers.iter().enumerate().skip(from) {
            let bound = (rate * offer.worth).min(groups as f64 * self.richest[at]);
            if value + bound <= self.best_value || self.steps > MAX_STEPS {
                return;
            }
            if (least..=rate).contains(&offer.rate)
                && self.taken.iter().all(|taken| taken.cell != offer.cell)
            {
                self.steps += 1;
                self.taken.push(*offer);
                self.extend(
                    at + 1,
                    rate - offer.rate,
                    groups - 1,
                    value + offer.rate * offer.worth,
                    fair_share,
                );
                self.taken.pop();
            }
        }
    }
}
