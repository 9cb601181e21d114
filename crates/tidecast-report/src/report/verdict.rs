//! Which promises and expectations held, and whether the run counts.

use serde::Serialize;

use super::figures::Figures;
use super::merged::Merged;
use crate::scenario::{Bounds, EdgeChoice, Scenario, Target};

/// Past this share of unplanned drops, a run measures its hosts and not the product.
const MAX_UNPLANNED_DROPS: f64 = 0.001;

/// Each promise, its limit, and whether an overloaded host could break it for the product.
const PROMISES: [(&str, f64, Cause); 7] = [
    ("promises.wrong_bytes", 0.0, Cause::Product),
    ("promises.nonce_reuses", 0.0, Cause::Product),
    ("promises.offset_conflicts", 0.0, Cause::Product),
    ("promises.longest_silence_s", 10.0, Cause::ProductOrHost),
    ("promises.longest_lockout_s", 30.0, Cause::ProductOrHost),
    ("promises.opened_after_lockout", 0.0, Cause::Product),
    ("promises.members_without_key_at_switch", 0.0, Cause::ProductOrHost),
];

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Product,
    ProductOrHost,
}

/// What a run's figures come to.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Verdict {
    /// 0 if all held, 1 if a promise broke, 2 if the run is void, 3 if it fell short otherwise.
    pub exit_code: u8,
    /// Why the run is void, if it is.
    pub void: Vec<String>,
    /// The promises.
    pub promises: Vec<Check>,
    /// That every console ended well, then the scenario's `[expect]`.
    pub expectations: Vec<Check>,
}

/// One number against its bounds.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Check {
    /// Where it is in `report.json`.
    pub path: String,
    /// None if the run gave no such number.
    pub value: Option<f64>,
    /// What it should lie within.
    #[serde(flatten)]
    pub bounds: Bounds,
    /// Whether it does.
    pub held: bool,
}

impl Verdict {
    pub(super) fn new(scenario: &Scenario, merged: &Merged, figures: &Figures) -> Self {
        let numbers = figures.numbers();
        let check = |path: &str, bounds: Bounds| {
            let value = numbers.get(path).copied();
            let range = bounds.min.unwrap_or(f64::MIN)..=bounds.max.unwrap_or(f64::MAX);
            let held = value.is_some_and(|value| range.contains(&value));
            Check { path: path.to_owned(), value, bounds, held }
        };
        let at_most = |path, max| check(path, Bounds { min: None, max: Some(max) });
        let promises = Vec::from(PROMISES.map(|(path, max, _)| at_most(path, max)));
        let mut expectations =
            vec![at_most("consoles.refused", 0.0), at_most("consoles.unfinished", 0.0)];
        expectations.extend(scenario.expect.iter().map(|(path, bounds)| check(path, *bounds)));

        let void = why_void(scenario, merged);
        let broke = |(check, (_, _, cause)): (&Check, (&str, f64, Cause))| {
            !check.held && (void.is_empty() || cause == Cause::Product)
        };
        let exit_code = if promises.iter().zip(PROMISES).any(broke) {
            1
        } else if !void.is_empty() {
            2
        } else if expectations.iter().any(|check| !check.held) {
            3
        } else {
            0
        };
        Self { exit_code, void, promises, expectations }
    }

    /// The exit code in words.
    pub fn headline(&self) -> &'static str {
        match self.exit_code {
            0 => "Every promise and every expectation held",
            1 => "A promise broke",
            2 => "The run is void",
            _ => "The promises held, but an expectation was missed",
        }
    }
}

fn why_void(scenario: &Scenario, merged: &Merged) -> Vec<String> {
    let mut void = merged.void.clone();
    let (drops, packets) = (merged.unplanned_drops, merged.fabric_packets);
    if drops as f64 > MAX_UNPLANNED_DROPS * packets as f64 {
        void.push(format!("overloaded hosts dropped {drops} of {packets} packets, over 0.1%"));
    }
    for (why, count) in &merged.packets.unchecked {
        void.push(format!("{count} channel packets could not be checked: {why}"));
    }
    let unrecorded: Vec<_> =
        (0..scenario.fleet.edges).filter(|edge| !merged.edges.contains_key(edge)).collect();
    if !unrecorded.is_empty() {
        void.push(format!("no record covers edges {unrecorded:?} and their packets"));
    }
    for (index, event) in scenario.events.iter().enumerate() {
        // A link or a listed edge is there even if the run ends before its event is due.
        let is_fixed =
            matches!(event.target, Target::Link(_) | Target::Edge(EdgeChoice::Listed(_)));
        let excused = is_fixed && event.at >= merged.ended;
        if !excused && !merged.played.0.contains_key(&index) {
            let (action, at) = (event.action.name(), event.at.as_secs_f64());
            void.push(format!("the `{action}` event at {at} s found no target"));
        }
    }
    void
}
