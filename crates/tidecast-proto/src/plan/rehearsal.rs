//! Choosing among plans by having the console's own planner schedule each, across the range of lines.
//!
//! How well a shape packs swings by 10% and more with small changes when rate is short, and no
//! formula that was tried foresaw it.

use super::{Limits, Plan};
use crate::ids::ObjectId;
use crate::layout::Layout;
use crate::planner::Planner;

/// Each round tries this many lines on the plans still in, then keeps this many plans.
const ROUNDS: [(u32, usize); 3] = [(4, 10), (14, 4), (36, 1)];
/// The gateways' group limits, in turn.
const GROUPS: [usize; 4] = [8, 16, 4, 8];
/// A console that misses blocks waits up to a lap for them. This is what that wait counts for.
const RECOVERY_WEIGHT: f64 = 0.12;

/// The plan that serves the range of lines best, the worst-served ones above all.
pub(super) fn best(plans: Vec<Plan>, limits: &Limits) -> Option<Plan> {
    let mut scored: Vec<_> = plans.into_iter().map(|plan| (0.0, plan)).collect();
    for (lines, keep) in ROUNDS {
        if scored.len() > keep {
            scored.iter_mut().for_each(|(total, plan)| *total = score(plan, lines, limits));
            scored.sort_by(|a, b| a.0.total_cmp(&b.0));
            scored.truncate(keep);
        }
    }
    scored.pop().map(|(_, plan)| plan)
}

/// The root mean square, over lines from the slowest to the fastest, of the share of time lost.
fn score(plan: &Plan, lines: u32, limits: &Limits) -> f64 {
    let Ok(layout) = Layout::new(ObjectId([0; 32]), limits.length, plan.block_log2) else {
        return f64::INFINITY;
    };
    let lost = |line: u32| {
        // Denser toward the fastest, which has the fewest channels to choose from.
        let below_fastest = (f64::from(line) / f64::from(lines - 1)).powf(1.5);
        let budget = limits.fastest * (limits.slowest / limits.fastest).powf(below_fastest);
        let forecast = Planner::new(&layout, &plan.stripes)
            .forecast(budget as u64 + 1, GROUPS[line as usize % GROUPS.len()]);
        forecast.stretch - 1.0 + RECOVERY_WEIGHT * forecast.longest_lap
    };
    ((0..lines).map(|line| lost(line).powi(2)).sum::<f64>() / f64::from(lines)).sqrt()
}
