//! Shares a link that can't carry all the layers that its consoles want.
//!
//! It raises the sum, over consoles, of a claim times the logarithm of a rate. With infinitely fine
//! layers, each title's rate would then go with its claims. `journal/crowded-links.md` has the numbers' reasons.

use tidecast_wire::layer_set::LayerSet;

use super::ladder::Rung;
use super::title_cost::Demand;
use crate::base::tuning::CROWD_WEIGHT;

/// However urgent the others claim to be, a title weighs this share of what its crowd alone would.
const LEAST_WEIGHT: f64 = 0.5;
/// A change costs messages, and overfills the link while leaves take effect. So it must gain this much
/// for the share of a title's layers that it closes, and this much more for the share of its rate.
const CHANGE_COST: (f64, f64) = (0.15, 0.5);

/// Some layers that a title could have.
#[derive(Clone, Copy)]
struct Choice {
    layers: LayerSet,
    cost_bps: f64,
    worth: f64,
}

/// The ordinary layers to open of each title's first channel. It takes their cost from `room`.
pub(super) fn open_wanted(
    titles: &[Demand],
    may_leave_gaps: bool,
    room: &mut f64,
) -> Vec<LayerSet> {
    let wanted_bps: f64 = titles.iter().map(|it| it.charge(it.wanted())).sum();
    if wanted_bps <= *room {
        *room -= wanted_bps;
        return titles.iter().map(Demand::wanted).collect();
    }
    let weighted = titles.iter().zip(weights(titles));
    let all =
        Vec::from_iter(weighted.map(|(it, weight)| choices(it, weight, may_leave_gaps, *room)));
    let mut chosen =
        vec![Choice { layers: LayerSet::NONE, cost_bps: 0.0, worth: f64::MIN }; titles.len()];
    let mut steps =
        Vec::from_iter(all.iter().zip(&chosen).map(|(all, it)| best_step(all, it, *room)));
    let gain = |step: &Option<(f64, Choice)>| step.map_or(0.0, |it| it.0);
    while let Some(title) =
        (0..steps.len()).rev().max_by(|a, b| gain(&steps[*a]).total_cmp(&gain(&steps[*b])))
        && let Some((_, next)) = steps[title]
    {
        let step_bps = next.cost_bps - chosen[title].cost_bps;
        if step_bps <= *room {
            (chosen[title], *room) = (next, *room - step_bps);
        }
        steps[title] = best_step(&all[title], &chosen[title], *room);
    }
    chosen.iter().map(|choice| choice.layers).collect()
}

/// The layers that are open now, if those fit, and the wanted ones don't. It takes their cost from `room`.
pub(super) fn keep_open(titles: &[Demand], room: &mut f64) -> Option<Vec<LayerSet>> {
    let cost = |layers: fn(&Demand) -> LayerSet| {
        titles.iter().map(|it| it.charge(layers(it))).sum::<f64>()
    };
    let open = |it: &Demand| it.claims.open & it.wanted();
    let is_kept = cost(open) <= *room && cost(Demand::wanted) > *room;
    (is_kept && titles.iter().all(|it| !open(it).is_empty())).then(|| {
        *room -= cost(open);
        titles.iter().map(open).collect()
    })
}

/// The choice within `room` that gains most over `held` for each bit, and that gain.
fn best_step(choices: &[Choice], held: &Choice, room: f64) -> Option<(f64, Choice)> {
    let better = &choices[choices.partition_point(|it| it.worth <= held.worth)..];
    let better = better.iter().take_while(|it| it.cost_bps - held.cost_bps <= room);
    let gain =
        |it: &Choice| ((it.worth - held.worth) / (it.cost_bps - held.cost_bps).max(1.0), *it);
    better.map(gain).max_by(|a, b| a.0.total_cmp(&b.0))
}

fn weights(titles: &[Demand]) -> impl Iterator<Item = f64> {
    let crowd = |title: &Demand| f64::from(title.usage.crowd.max(1));
    let by_crowd = move |title: &Demand| crowd(title).powf(CROWD_WEIGHT);
    let by_claims = move |title: &Demand| title.claims.weight() / crowd(title).sqrt();
    let crowds: f64 = titles.iter().map(by_crowd).sum();
    let claims = titles.iter().map(by_claims).sum::<f64>().max(1.0);
    titles.iter().map(move |it| (by_claims(it) / claims).max(LEAST_WEIGHT * by_crowd(it) / crowds))
}

/// The cheapest first, and each worth more than the last.
fn choices(title: &Demand, weight: f64, may_leave_gaps: bool, room: f64) -> Vec<Choice> {
    let (Demand { cost, claims, .. }, wanted) = (title, title.wanted());
    let (total, may_leave_gaps) = (claims.weight(), may_leave_gaps && claims.ignoring_gaps == 0);
    let lines = Vec::from_iter(claims.lines().map(|(line, weight)| (line, weight / total)));
    let (open_bps, paid_bps) =
        (cost.rate(claims.open).max(1.0), title.charge(claims.open).max(1.0));
    let within_reach = title.within_reach();
    let charge = |rung: &Rung| cost.rate(rung.layers & within_reach).min(claims.most_bps());
    let choice = |rung: &Rung| {
        let cost_bps = charge(rung);
        let used: f64 = lines.iter().map(|(line, share)| share * rung.log_rate_on(*line)).sum();
        // Layers that are wanted only for probes are worth a little too.
        let spare = rung.log_rate_on(u8::MAX) * if lines.is_empty() { 1.0 } else { 1e-3 };
        let change = CHANGE_COST.0 * cost.rate(claims.open.without(rung.layers)) / open_bps
            + CHANGE_COST.1 * (1.0 - cost_bps / paid_bps).max(0.0);
        Choice { layers: rung.layers, cost_bps, worth: weight * (used + spare - change) }
    };
    let is_possible = |rung: &&Rung| {
        rung.layers.without(wanted).is_empty()
            && charge(rung) <= room
            && (may_leave_gaps || rung.layers == LayerSet::first(rung.layers.height()))
    };
    let mut choices = Vec::from_iter(cost.ladder().iter().filter(is_possible).map(choice));
    choices.sort_by(|a, b| a.cost_bps.total_cmp(&b.cost_bps));
    // One that is worth no more than a cheaper one is never taken.
    let mut most = f64::MIN;
    choices.retain(|it| {
        let is_better = it.worth > most;
        most = most.max(it.worth);
        is_better
    });
    choices
}

#[cfg(test)]
mod tests {
    use tidecast_wire::ids::ObjectId;
    use tidecast_wire::layout::Layout;

    use super::*;
    use crate::links::claims::{Claim, Claims, Lines, Member};
    use crate::links::extras::Extras;
    use crate::links::title_cost::TitleCost;
    use crate::links::usage::TitleUsage;

    /// A title with eight layers that double, and a console on each of these lines.
    fn demand(lines_bps: &[f64]) -> Demand {
        let rates = (0..8).map(|layer| 88_500 << layer);
        let cost = TitleCost::of_rates(0, rates, 8, Extras { parts: 0, sweeps: 0 }).into();
        let (layout, mut claims) =
            (Layout::new(ObjectId([1; 32]), 1 << 26, 14).unwrap(), Claims::default());
        for &bps in lines_bps {
            let lines = Lines { slowest_bps: bps, fastest_bps: bps };
            let claim = Claim::new(None, &layout, (0, false), lines, || None);
            claims.change(&Member { claim, ..Member::default() }, 1);
        }
        let usage = TitleUsage { crowd: lines_bps.len() as u32, wanted: 8, ..Default::default() };
        Demand { cost, usage, claims }
    }

    #[test]
    fn gaps_let_a_fast_line_use_seven_eighths_of_any_room() {
        for room_bps in (20..220).map(|step| f64::from(step) * 1e5) {
            let title = [demand(&[30e6])];
            let open_bps = title[0].cost.rate(open_wanted(&title, true, &mut room_bps.clone())[0]);
            assert!(open_bps > 0.875 * room_bps, "{open_bps} of {room_bps}");
        }
    }

    #[test]
    fn a_gap_does_not_starve_a_line_that_is_just_short_of_a_layer() {
        let steps = || (40..230).map(|step| f64::from(step) * 1e5);
        for (line_bps, room_bps) in steps().flat_map(|line| steps().map(move |room| (line, room))) {
            let title = [demand(&[line_bps])];
            let open = open_wanted(&title, true, &mut room_bps.clone())[0];
            let taken_bps = title[0].cost.rate(title[0].cost.taken(open, line_bps));
            assert!(
                taken_bps > 0.45 * line_bps.min(room_bps),
                "{taken_bps}: {line_bps}, {room_bps}"
            );
        }
    }
}
