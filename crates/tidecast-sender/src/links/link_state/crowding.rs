//! Keeps a link's [room](crate::links::room) up to date with what its consoles see.

use std::time::Duration;

use tidecast_wire::crowding::Trial;
use tidecast_wire::layer_set::LayerSet;
use tidecast_wire::time::Time;

use super::LinkState;
use crate::base::tuning::CHANNEL_FILL;
use crate::links::claims::rate;
use crate::links::division::Division;
use crate::links::link_title::LinkTitle;
use crate::links::outlook::Outlook;
use crate::links::title_cost::{Demand, TitleCost};
use crate::links::witnesses::{Evidence, verdict};

/// A link that is cut is tried about this often, by consoles with quick leaves and by those with slow ones.
const TRIAL_GAPS: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(6));

impl LinkState {
    /// Takes in a trial by a console of this title.
    pub fn note_trial(&mut self, now: Time, cost: &TitleCost, trial: Trial) {
        let Trial::Gained { layers, carried, met_link } = trial else {
            return self.room.confirm(now);
        };
        if self.room.is_cut(now) {
            let titles = self.demands();
            let own = titles.iter().find(|it| it.cost.key == cost.key);
            let added = layers.without(own.map_or(LayerSet::NONE, |it| it.claims.held(0)));
            let held_bps: f64 = titles.iter().map(Demand::held_bps).sum();
            let offered_bps = held_bps + self.unicast_load_bps() + cost.rate(added);
            // Layers that met no queue have room, and so does the margin that they need to open.
            let share = if carried < 1000 { f64::from(carried) / 1e3 } else { 1.01 / CHANNEL_FILL };
            self.room.raise(now, (offered_bps * share) as u64, met_link);
        }
    }

    /// The fastest line that a console below it has found.
    pub fn fastest_line_bps(&self) -> Option<f64> {
        self.titles.values().filter_map(LinkTitle::fastest_line).max().map(rate)
    }

    pub(super) fn demands(&self) -> Vec<Demand> {
        self.titles.values().map(LinkTitle::demand).collect()
    }

    pub(super) fn sees_trouble(&self) -> bool {
        self.witnesses.sees_trouble() || self.others_evidence.values().any(Evidence::sees_trouble)
    }

    pub(super) fn hear_witnesses(&mut self, now: Time, titles: &[Demand]) {
        self.titles
            .values_mut()
            .zip(titles)
            .for_each(|(title, all)| title.note_held(now, &all.claims));
        if !self.sees_trouble() {
            return;
        }
        let own = self.witnesses.evidence();
        if let Some(verdict) =
            verdict(self.others_evidence.values().chain([&own]), self.supply.is_access)
            && self.room.judged.is_outdated_by(now, verdict.share)
        {
            let layers_bps: f64 = self
                .titles
                .values()
                .zip(titles)
                .map(|(it, all)| it.recent_bps(self.room.judged.until.min(now), &all.claims))
                .sum();
            tracing::debug!(?now, ?verdict, layers_bps, "a link is full");
            self.room.note_verdict(now, verdict, layers_bps + self.unicast_load_bps());
        }
    }

    pub(super) fn follow_division(&mut self, now: Time, titles: &[Demand], division: &Division) {
        if self.room.is_crowded(now) && overlap_bps(titles, division) > self.room.bps(now) as f64 {
            self.room.expect_full(now);
        }
        let outlook = Outlook {
            is_short: division.is_short,
            is_crowded: self.room.is_crowded(now),
            lower_effort: self.room.lower_effort,
            cut_until: self.room.cut_until,
            full_until: self.room.full_until,
            judged: self.room.judged,
            members: rounded(self.total.consoles.saturating_sub(self.total.unreached)),
            trial_gaps: self.room.is_cut(now).then(|| self.trial_gaps()),
        };

        self.has_news |= std::mem::replace(&mut self.outlook, outlook) != outlook;
    }

    /// A console with slow leaves overfills the link for seconds, so it seldom makes a trial while others can.
    fn trial_gaps(&self) -> [Duration; 2] {
        let [all, quick] = [self.total.held_back, self.total.held_back_quick].map(rounded);
        let slow = TRIAL_GAPS.1 * if self.total.held_back_quick > 0 { 6 } else { 1 };
        [TRIAL_GAPS.0 * quick, slow * all].map(|gap| gap * self.room.steadiness())
    }

    fn unicast_load_bps(&self) -> f64 {
        self.total.unicast_bps as f64 + self.total.relay_bps as f64
    }
}

/// What a link carries while layers open, and those that close in their place have yet to be left.
fn overlap_bps(titles: &[Demand], division: &Division) -> f64 {
    let open = |place: usize| division.open(place) & titles[place].wanted();
    let opens =
        |(place, title): (usize, &Demand)| !open(place).without(title.claims.open).is_empty();
    let load = |(place, title): (usize, &Demand)| {
        title.charge(open(place) | (title.claims.open & title.claims.held(0)))
    };
    if titles.iter().enumerate().any(opens) {
        titles.iter().enumerate().map(load).sum()
    } else {
        0.0
    }
}

fn rounded(count: u32) -> u32 {
    1 << count.max(1).ilog2()
}
