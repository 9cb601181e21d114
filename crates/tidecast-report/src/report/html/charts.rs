//! Backbone load, completion, and stretch by line speed.

use super::plot::{Axis, Plot, legend, peak};
use super::series::{backbone_by_second, rows_by_second, share_by_second, time_axis};
use crate::record::Outcome;
use crate::report::results::Report;
use crate::report::row::{INCOMPLETE_STRETCH, Row};
use crate::report::spelling::{bits_per_second, grouped, number};

const CROWD_COLOURS: [&str; 10] = ["c0", "c1", "c2", "c3", "c4", "c5", "c6", "c7", "c8", "c9"];

pub(super) fn backbone(report: &Report) -> String {
    let needed = rows_by_second(report, |row| {
        8.0 * row.delivered_bytes as f64 / (row.end_s - row.start_s).max(1e-3)
    });
    let carried =
        backbone_by_second(report, |second| 8 * (second.multicast_bytes + second.unicast_bytes));
    let capacity = report.scenario.links[0].rate_bps as f64;
    let top = peak(&needed).max(capacity) * 1.8;
    let bottom = (peak(&carried).min(capacity) / 20.0).max(top / 1e6);
    let mut plot =
        Plot::new(time_axis(report), Axis::logarithmic(bottom, top, bits_per_second), 250.0);
    plot.series("c1", &needed);
    plot.series("c0", &carried);
    plot.level(capacity, 0.0, "capacity");
    let needed = format!("Unicast would have needed (peak {})", bits_per_second(peak(&needed)));
    let carried = format!("Carried (peak {})", bits_per_second(peak(&carried)));
    legend([("c1", &*needed), ("c0", &*carried)]) + &plot.finish("Backbone load over time")
}

pub(super) fn completion(report: &Report) -> String {
    let started = share_by_second(report, |row| row.recorded.then_some(row.start_s));
    let complete =
        share_by_second(report, |row| (row.outcome == Outcome::Complete).then_some(row.end_s));
    let y = Axis::linear(0.0, 1.0, |share| format!("{:.0}%", 100.0 * share));
    let mut plot = Plot::new(time_axis(report), y, 200.0);
    plot.series("c1", &started);
    plot.series("c0", &complete);
    legend([("c1", "Started"), ("c0", "Complete")]) + &plot.finish("Completion over time")
}

pub(super) fn stretch_by_line(report: &Report) -> String {
    let point = |row: &Row| Some((row.line_bps as f64, row.stretch?));
    let complete = || report.rows.iter().filter(|row| row.outcome == Outcome::Complete);
    let worst = complete().filter_map(|row| row.stretch).fold(1.1, f64::max);
    let y = if worst > 4.0 {
        Axis::logarithmic(1.0, worst * 1.2, number)
    } else {
        Axis::linear(1.0, worst + (worst - 1.0) * 0.1, number)
    };
    let lines = report.scenario.provider();
    let (slowest, fastest) = (lines.slowest_line_bps as f64, lines.fastest_line_bps as f64);
    let mut plot =
        Plot::new(Axis::logarithmic(slowest / 1.04, fastest * 1.04, bits_per_second), y, 250.0);

    let mut entries = Vec::new();
    for (crowd, colour) in report.scenario.crowds.iter().zip(CROWD_COLOURS.into_iter().cycle()) {
        plot.dots(colour, complete().filter(|row| row.crowd == crowd.name).filter_map(point));
        entries.push((colour, crowd.name.as_str()));
    }
    let incomplete = report.figures.consoles.refused + report.figures.consoles.unfinished;
    let label = format!("{} did not complete (along the top)", grouped(incomplete));
    if incomplete > 0 {
        let points = report.rows.iter().filter_map(point);
        plot.dots("bad", points.filter(|(_, stretch)| *stretch >= INCOMPLETE_STRETCH));
        entries.push(("bad", &label));
    }
    let stretch = &report.figures.stretch;
    for (name, value, nudge) in [("median", stretch.p50, 5.0), ("p99", stretch.p99, -5.0)] {
        if (1.0..=worst).contains(&value) {
            plot.level(value, nudge, &format!("{name} {value:.3}"));
        }
    }
    legend(entries) + &plot.finish("Stretch against line speed")
}
