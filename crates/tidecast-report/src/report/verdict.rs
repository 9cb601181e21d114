//! Which promises and expectations held, and whether the run counts.

use serde::Serialize;

use super::figures::Figures;
use super::merged::Merged;
use super::row::Row;
use crate::population::ConsoleKind;
use crate::scenario::{Bounds, EdgeChoice, Scenario, Target};

const MAX_LOCKOUT_S: f64 = 30.0;

/// A limit on one of the report's `promises`.
pub(super) struct Promise {
    path: &'static str,
    /// What it counts or measures, in plain words.
    pub words: &'static str,
    limit: f64,
    /// Whether an overloaded host could break it for the product.
    host_can_break: bool,
    /// Whether the run did anything that could have broken it.
    tested: fn(&Figures, &[Row]) -> bool,
}

pub(super) const PROMISES: [Promise; 7] = [
    Promise {
        path: "promises.wrong_bytes",
        words: "Wrong bytes handed to an application",
        limit: 0.0,
        host_can_break: false,
        tested: |_, rows| {
            rows.iter().any(|it| it.kind == ConsoleKind::Whole && it.delivered_bytes > 0)
        },
    },
    Promise {
        path: "promises.nonce_reuses",
        words: "Times that one key and packet number sealed two different packets",
        limit: 0.0,
        host_can_break: false,
        tested: |figures, _| figures.fabric.checked_packets > 0,
    },
    Promise {
        path: "promises.offset_conflicts",
        words: "Bytes sent on a channel that were not the object's",
        limit: 0.0,
        host_can_break: false,
        tested: |figures, _| figures.fabric.checked_packets > 0,
    },
    Promise {
        path: "promises.longest_silence_s",
        words: "Seconds that a console went with neither data nor a refusal",
        limit: 10.0,
        host_can_break: true,
        tested: |_, rows| rows.iter().any(|row| row.recorded),
    },
    Promise {
        path: "promises.longest_lockout_s",
        words: "Seconds that a removed console could still read its channel or get blocks",
        limit: MAX_LOCKOUT_S,
        host_can_break: true,
        tested: |_, rows| rows.iter().any(shows_lockout),
    },
    Promise {
        path: "promises.opened_after_lockout",
        words: "Packets that a removed console read once it was locked out",
        limit: 0.0,
        host_can_break: false,
        tested: |_, rows| rows.iter().any(|row| row.last_locked_out_s.is_some()),
    },
    Promise {
        path: "promises.members_without_key_at_switch",
        words: "Members that lacked the new key when it came into use",
        limit: 0.0,
        host_can_break: true,
        tested: |figures, _| figures.channels.epochs > 0 && figures.channels.peak_members > 0,
    },
];

/// What a run's figures come to.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Verdict {
    /// 0 if all held, 1 if a promise broke, 2 if the run is void, 3 if it fell short otherwise.
    pub exit_code: u8,
    /// Why the run is void, if it is.
    pub void: Vec<String>,
    /// How the run was harder than its scenario. These change no exit code.
    pub caveats: Vec<String>,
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
    /// False for a promise that nothing in the run could have broken.
    pub tested: bool,
}

impl Verdict {
    pub(super) fn new(
        scenario: &Scenario,
        merged: &Merged,
        figures: &Figures,
        rows: &[Row],
    ) -> Self {
        let numbers = figures.numbers();
        let check = |path: &str, bounds: Bounds| {
            let value = numbers.get(path).copied();
            let range = bounds.min.unwrap_or(f64::MIN)..=bounds.max.unwrap_or(f64::MAX);
            let held = value.is_some_and(|value| range.contains(&value));
            Check { path: path.to_owned(), value, bounds, held, tested: true }
        };
        let at_most = |path, max| check(path, Bounds { min: None, max: Some(max) });
        let promises = Vec::from(PROMISES.map(|promise| {
            let check = at_most(promise.path, promise.limit);
            Check { tested: !check.held || (promise.tested)(figures, rows), ..check }
        }));
        let mut expectations =
            vec![at_most("consoles.refused", 0.0), at_most("consoles.unfinished", 0.0)];
        expectations.extend(scenario.expect.iter().map(|(path, bounds)| check(path, *bounds)));

        let mut void = why_void(scenario, merged);
        let is_late = |(check, promise): (&Check, Promise)| !check.held && promise.host_can_break;
        let hosts = merged.machines.starved_past_limit();
        if !hosts.is_empty() && promises.iter().zip(PROMISES).any(is_late) {
            void.push(format!("a promise was missed while time was stolen from hosts {hosts:?}"));
        }
        let broke = |(check, promise): (&Check, Promise)| {
            !check.held && (void.is_empty() || !promise.host_can_break)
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
        Self { exit_code, void, caveats: merged.machines.caveats(), promises, expectations }
    }

    /// The exit code in words.
    pub fn headline(&self) -> &'static str {
        let all_tested = self.promises.iter().all(|promise| promise.tested);
        match self.exit_code {
            0 if all_tested => "Every promise and every expectation held",
            0 => "Every promise that was tested and every expectation held",
            1 => "A promise broke",
            2 => "The run is void",
            _ => "No promise broke, but an expectation was missed",
        }
    }
}

/// Whether a console was seen to be locked out. One with no channel has no packet to fail on, so it
/// must have been refused, and then watched for as long as a lockout may take.
fn shows_lockout(row: &Row) -> bool {
    let is_watched = row.revoked_s.is_some_and(|at| row.end_s - at > MAX_LOCKOUT_S);
    row.last_locked_out_s > row.last_served_s() || (is_watched && row.refusals > 0)
}

fn why_void(scenario: &Scenario, merged: &Merged) -> Vec<String> {
    let mut void = merged.void.clone();
    void.extend(merged.machines.why_void());
    for (why, count) in &merged.packets.unchecked {
        void.push(format!("{count} channel packets could not be checked: {why}"));
    }
    let unrecorded: Vec<_> =
        (0..scenario.fleet.edges).filter(|edge| !merged.edges.contains_key(edge)).collect();
    if !unrecorded.is_empty() {
        void.push(format!("no record covers edges {unrecorded:?} and their packets"));
    }
    for (index, event) in scenario.events.iter().enumerate() {
        // A link, a relay or a listed edge is there even if the run ends before its event is due.
        let is_fixed = matches!(
            event.target,
            Target::Link(_) | Target::Relay(_) | Target::Edge(EdgeChoice::Listed(_))
        );
        let excused = is_fixed && event.at >= merged.ended;
        if !excused && !merged.played.0.contains_key(&index) {
            let (action, at) = (event.action.name(), event.at.as_secs_f64());
            void.push(format!("the `{action}` event at {at} s found no target"));
        }
    }
    void
}
