//! Events and key epochs, above the traffic that they stir up.

use std::ops::Range;

use super::plot::{ACROSS, Axis, Plot, peak};
use super::series::{backbone_by_second, rows_by_second, time_axis};
use crate::report::played::PlayedEvent;
use crate::report::results::Report;
use crate::report::spelling::{bits_per_second, grouped, number, scaled};
use crate::scenario::{Action, Event, Scenario, Target};

const LANE: f64 = 19.0;
/// Roughly, for deciding where a label fits.
const PIXELS_PER_LETTER: f64 = 6.6;

pub(super) fn timeline(report: &Report) -> String {
    let unicast = backbone_by_second(report, |second| 8 * second.unicast_bytes);
    let feedback = backbone_by_second(report, |second| second.upstream_packets);
    let downloading = rows_by_second(report, |_| 1.0);
    let count: fn(f64) -> String = |value| scaled(value, "");
    let rate: fn(f64) -> String = bits_per_second;
    let panels = [
        ("Unicast down the backbone: fallback, hash lists and keys", "c1", unicast, rate),
        ("Packets a second up the backbone: feedback", "c4", feedback, count),
        ("Consoles downloading", "c0", downloading, count),
    ];
    let panels = panels.map(|(title, colour, by_second, label)| {
        let y = Axis::linear(0.0, peak(&by_second) * 1.3, label);
        let mut plot = Plot::new(time_axis(report), y, 104.0);
        for (event, hit) in played(report) {
            plot.span("band bad", &shown_span(event, hit, true), 0.0..f64::INFINITY);
        }
        plot.series(colour, &by_second);
        plot.text(ACROSS.start + 6.0, 22.0, "start", "name", title);
        plot.finish(title)
    });
    lanes(report) + &panels.concat()
}

fn lanes(report: &Report) -> String {
    let events: Vec<_> = played(report).collect();
    let mut plot = Plot::strip(time_axis(report), LANE * (events.len() + 1) as f64);
    let rows = |lane: usize| lane as f64 * LANE + 4.0..lane as f64 * LANE + 15.0;
    let baseline = |lane| rows(lane).end + 9.0;
    plot.text(ACROSS.start - 8.0, baseline(0), "end", "", "key epochs");
    for start in report.merged.packets.epochs.values().map(|start| start.as_secs_f64()) {
        plot.span("span c2", &(start..start), rows(0));
    }
    for (lane, (event, hit)) in (1..).zip(events) {
        let span = shown_span(event, hit, false);
        plot.span("span bad", &span, rows(lane));
        let label = describe(&report.scenario, event, hit);
        let (left, right) = (plot.x_of(span.start), plot.x_of(span.end));
        let width = PIXELS_PER_LETTER * label.chars().count() as f64;
        let (x, anchor) = match (right + width < ACROSS.end, left > width) {
            (true, _) => (right + 8.0, "start"),
            (false, true) => (left - 6.0, "end"),
            (false, false) => (left + 8.0, "start"),
        };
        plot.text(x, baseline(lane), anchor, "note", &label);
    }
    plot.finish("Key epochs and events over time")
}

fn played(report: &Report) -> impl Iterator<Item = (&Event, &PlayedEvent)> {
    report.merged.played.0.iter().map(|(&event, hit)| (&report.scenario.events[event], hit))
}

/// An event that can't be undone is a moment. As a `band`, so is one that never was.
fn shown_span(event: &Event, hit: &PlayedEvent, band: bool) -> Range<f64> {
    let is_moment = !event.action.can_be_undone() || (band && hit.span.end.is_infinite());
    hit.span.start..if is_moment { hit.span.start } else { hit.span.end }
}

fn describe(scenario: &Scenario, event: &Event, hit: &PlayedEvent) -> String {
    let percent = |share: f64| format!(" {}%", number(100.0 * share));
    let detail = match event.action {
        Action::Loss { loss: share, .. } | Action::Forge { share } | Action::Corrupt { share } => {
            percent(share)
        }
        Action::Rate { factor } => format!(" × {}", number(factor)),
        Action::Throttle { packets_per_second } => {
            format!(" to {} packets/s", number(packets_per_second))
        }
        Action::Skew { by_s } => format!(" {by_s:+} s"),
        _ => String::new(),
    };
    let whom = match &event.target {
        Target::Link(copies) if copies.copies.len() == 1 => scenario.name_of(copies.spread(0)),
        Target::Link(copies) => scenario.links[copies.link].name.to_string(),
        Target::Edge(_) => match hit.edges.first() {
            Some(edge) if hit.edges.len() == 1 => format!("edge {edge}"),
            _ => format!("{} edges", hit.edges.len()),
        },
        Target::Relay(relays) => match scenario.kind_of_relay(relays[0].into()) {
            (kind, number) if relays.len() == 1 => format!("{kind} {number}"),
            (kind, _) => format!("{} {kind}s", relays.len()),
        },
        Target::Crowd { crowd, .. } => {
            format!("{} of {}", grouped(hit.consoles.len() as u64), scenario.crowds[*crowd].name)
        }
    };
    format!("{}{detail}: {whom}", event.action.name())
}
