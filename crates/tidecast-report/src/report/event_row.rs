//! One event's line in `events.jsonl`.

use serde::Serialize;
use tidecast_wire::ids::ConsoleId;

use super::played::PlayedEvent;
use super::row::{Row, seconds, to_micros};
use crate::scenario::{Event, Target};

/// An event as it was played. Times are seconds from time 0.
#[derive(Serialize)]
pub(super) struct EventRow<'a> {
    event: usize,
    #[serde(rename = "do")]
    action: &'static str,
    at_s: f64,
    from_s: Option<f64>,
    until_s: Option<f64>,
    edges: Vec<u16>,
    relays: Vec<u16>,
    consoles: Vec<&'a ConsoleId>,
    confirmations: Vec<ConfirmationRow<'a>>,
}

#[derive(Serialize)]
struct ConfirmationRow<'a> {
    at_s: f64,
    locked_out_from: u64,
    consoles: Vec<&'a ConsoleId>,
}

impl<'a> EventRow<'a> {
    pub fn new(
        index: usize,
        event: &Event,
        hit: Option<&PlayedEvent>,
        population: &'a [Row],
    ) -> Self {
        let name = |&number: &u32| &population[number as usize].console;
        let confirmations = hit.iter().flat_map(|hit| &hit.confirmations);
        Self {
            event: index,
            action: event.action.name(),
            at_s: seconds(event.at),
            from_s: hit.map(|hit| to_micros(hit.span.start)),
            until_s: hit.map(|hit| to_micros(hit.span.end)).filter(|end| end.is_finite()),
            edges: hit.iter().flat_map(|hit| &hit.edges).copied().collect(),
            relays: match (&event.target, hit) {
                (Target::Relay(relays), Some(_)) => relays.clone(),
                _ => Vec::new(),
            },
            consoles: hit.iter().flat_map(|hit| &hit.consoles).map(name).collect(),
            confirmations: Vec::from_iter(confirmations.map(|(confirmation, consoles)| {
                ConfirmationRow {
                    at_s: seconds(confirmation.at),
                    locked_out_from: confirmation.locked_out_from,
                    consoles: consoles.iter().map(name).collect(),
                }
            })),
        }
    }
}
