//! The events as they were played, and what they mean for each console's figures.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::population::Console;
use crate::record::{Confirmation, ConsoleRecord, EventRecord};
use crate::scenario::{Action, Scenario, Target};

/// The events that found a target, by their place in the scenario.
#[derive(Default)]
pub(super) struct PlayedEvents(pub BTreeMap<usize, PlayedEvent>);

/// One event, over all hosts.
#[derive(Default)]
pub(super) struct PlayedEvent {
    /// In seconds. It has no end if the event was never undone.
    pub span: Range<f64>,
    pub edges: BTreeSet<u16>,
    pub consoles: BTreeSet<u32>,
    /// Each host revokes its own consoles.
    pub confirmations: Vec<(Confirmation, Vec<u32>)>,
}

impl PlayedEvents {
    pub fn add(&mut self, scenario: &Scenario, record: &EventRecord) {
        let target = &scenario.events[record.event].target;
        let is_fixed = matches!(target, Target::Link(_) | Target::Relay(_));
        if !is_fixed && record.edges.is_empty() && record.consoles.is_empty() {
            return;
        }
        let from = record.from.as_secs_f64();
        let until = record.until.map_or(f64::INFINITY, |until| until.as_secs_f64());
        let first = PlayedEvent { span: from..until, ..PlayedEvent::default() };
        let hit = self.0.entry(record.event).or_insert(first);
        hit.span = hit.span.start.min(from)..hit.span.end.max(until);
        hit.edges.extend(&record.edges);
        hit.consoles.extend(&record.consoles);
        hit.confirmations.extend(record.confirmation.map(|it| (it, record.consoles.clone())));
    }

    /// When every edge was dead or paused.
    pub fn fleet_down(&self, scenario: &Scenario) -> Vec<Range<f64>> {
        let stops = || self.0.iter().filter(|(event, _)| stops(scenario.events[**event].action));
        let all_down = |at: f64| {
            let hits = stops().filter(|(_, hit)| hit.span.contains(&at));
            let down: BTreeSet<_> = hits.flat_map(|(_, hit)| &hit.edges).collect();
            down.len() == usize::from(scenario.fleet.edges)
        };
        pieces(stops().map(|(_, hit)| &hit.span))
            .into_iter()
            .filter(|p| all_down(p.start))
            .collect()
    }

    /// Whether an edge was killed while this console was connected to it.
    pub fn killed_its_edge(&self, scenario: &Scenario, console: &ConsoleRecord) -> bool {
        self.0.iter().any(|(event, PlayedEvent { span, edges, .. })| {
            let current = console.connections.iter().rfind(|(at, _)| f64::from(*at) < span.start);
            matches!(scenario.events[*event].action, Action::Kill { .. })
                && span.start < console.end.as_secs_f64()
                && current.is_some_and(|(_, edge)| edges.contains(edge))
        })
    }

    /// What the events did to the console with this number.
    pub fn effects(
        &self,
        scenario: &Scenario,
        fleet_down: &[Range<f64>],
        number: u32,
        console: &Console,
    ) -> EventEffects {
        let mut effects = EventEffects { excused: fleet_down.to_vec(), ..EventEffects::default() };
        for (&index, hit) in &self.0 {
            let event = &scenario.events[index];
            let on_line = hit.consoles.contains(&number);
            let on_path = matches!(&event.target, Target::Link(copies)
                if scenario.path_up(console.under).any(|copy| copies.contains(copy)));
            match event.action {
                Action::Cut | Action::BlockUnicast if on_line || on_path => {
                    effects.excused.push(hit.span.clone());
                }
                Action::Rate { factor } if on_line => {
                    effects.rates.push((hit.span.clone(), factor))
                }
                action if on_line && stops(action) => {
                    effects.excused.push(hit.span.clone());
                    effects.stopped.push(hit.span.clone());
                }
                _ => {}
            }
        }
        effects
    }
}

fn stops(action: Action) -> bool {
    matches!(action, Action::Kill { .. } | Action::Pause)
}

/// Cuts time at every start and end, so that each piece is wholly in or out of each span.
fn pieces<'a>(spans: impl Iterator<Item = &'a Range<f64>>) -> Vec<Range<f64>> {
    let mut cuts: Vec<f64> = spans.flat_map(|span| [span.start, span.end]).collect();
    cuts.sort_by(f64::total_cmp);
    cuts.dedup();
    cuts.windows(2).map(|pair| pair[0]..pair[1]).collect()
}

/// What the scenario did to one console. Spans may overlap.
#[derive(Default)]
pub(super) struct EventEffects {
    excused: Vec<Range<f64>>,
    stopped: Vec<Range<f64>>,
    /// In order of start, with their factors.
    rates: Vec<(Range<f64>, f64)>,
}

impl EventEffects {
    /// The seconds of `gap` in which it was paused, dead or cut off, or had no edge to ask.
    pub fn excused(&self, gap: Range<f64>) -> f64 {
        let excused = |piece: &Range<f64>| self.excused.iter().any(|s| s.contains(&piece.start));
        let overlap = |piece: Range<f64>| piece.end.min(gap.end) - piece.start.max(gap.start);
        pieces(self.excused.iter()).into_iter().filter(excused).map(|p| overlap(p).max(0.0)).sum()
    }

    /// Whether it was paused or dead.
    pub fn stopped(&self, at: f64) -> bool {
        self.stopped.iter().any(|span| span.contains(&at))
    }

    /// How long its line takes from `start` over what takes `seconds` at its usual rate.
    pub fn line_needs(&self, start: f64, seconds: f64) -> f64 {
        let rest = start..f64::INFINITY;
        let mut left = seconds;
        let spans = self.rates.iter().map(|(span, _)| span).chain([&rest]);
        for piece in pieces(spans).into_iter().filter(|piece| piece.start >= start) {
            let in_force = self.rates.iter().rfind(|(span, _)| span.contains(&piece.start));
            let factor = in_force.map_or(1.0, |(_, factor)| *factor);
            let done = (piece.end - piece.start) * factor;
            if done >= left {
                return piece.start - start + left / factor;
            }
            left -= done;
        }
        unreachable!("the last piece has no end, and every factor is above 0")
    }
}
