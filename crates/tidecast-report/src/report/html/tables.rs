//! The page's tables.

use std::collections::BTreeSet;

use super::escape::escape;
use crate::report::breakdown::{Breakdown, TimeAbove};
use crate::report::results::Report;
use crate::report::spelling::{bits_per_second, grouped, number, percent, scaled, stretch};
use crate::report::verdict::{Check, PROMISES};
use crate::scenario::LinkCopy;

/// The first cell of each row is text, and is escaped here. The others are markup.
fn table<const N: usize>(
    class: &str,
    heads: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let row = |mut cells: [String; N]| {
        cells[0] = escape(&cells[0]);
        format!("<tr><td>{}", cells.join("<td>"))
    };
    let rows: String = rows.map(row).collect();
    format!(r#"<table class="{class}"><tr><th>{}{rows}</table>"#, heads.join("<th>"))
}

pub(super) fn promises(checks: &[Check]) -> String {
    named_checks(PROMISES.map(|promise| promise.words).into_iter().zip(checks))
}

pub(super) fn expectations(checks: &[Check]) -> String {
    named_checks(checks.iter().map(|check| (check.path.as_str(), check)))
}

fn named_checks<'a>(checks: impl Iterator<Item = (&'a str, &'a Check)>) -> String {
    let row = |(name, check): (&str, &Check)| {
        let (value, mark) = match (check.tested, check.held) {
            (false, _) => (String::new(), "not tested"),
            (true, true) => (check.value_text(), "<b class=good>held</b>"),
            (true, false) => (check.value_text(), "<b class=bad>failed</b>"),
        };
        [name.to_owned(), value, check.bounds_text(), mark.to_owned()]
    };
    table("checks", ["", "Measured", "Bound", ""], checks.map(row))
}

pub(super) fn breakdown(Breakdown { median, slowest }: &Breakdown) -> String {
    let part = |group: &TimeAbove, cause: &str| group.causes.get(cause).copied().unwrap_or(0.0);
    let causes: BTreeSet<_> = median.causes.keys().chain(slowest.causes.keys()).collect();
    let mut causes = Vec::from_iter(causes);
    causes.sort_by(|a, b| part(slowest, b).total_cmp(&part(slowest, a)));
    let parts = median.causes.values().chain(slowest.causes.values());
    let largest = parts.copied().fold(1e-9, f64::max);
    let bar = |colour: &str, part: f64| {
        let width = 80.0 * part.max(0.0) / largest;
        format!(r#"<span class="bar {colour}" style="width:{width:.1}%"></span>{part:+.3}"#)
    };
    let row = |cause: &String| {
        [cause.replace('_', " "), bar("c0", part(median, cause)), bar("c1", part(slowest, cause))]
    };
    let head = |name, group: &TimeAbove| format!("{name}: stretch {:.3}", group.stretch);
    let heads = ["Cause", &head("Median console", median), &head("Slowest 1%", slowest)];
    table("bars", heads, causes.into_iter().map(row))
}

pub(super) fn crowds(report: &Report) -> String {
    let rows = report.scenario.crowds.iter().map(|crowd| {
        let figures = &report.figures.crowds[&crowd.name];
        let lines = [crowd.line_min_bps, crowd.line_max_bps].map(|bps| bits_per_second(bps as f64));
        [
            crowd.name.to_string(),
            lines.join(" to "),
            format!("{} of {}", grouped(figures.complete), grouped(figures.total)),
            stretch(figures.stretch.p50),
            stretch(figures.stretch.p99),
            stretch(figures.stretch.max),
            percent(figures.unicast_share),
            format!("{:.1} s", figures.longest_wait_s),
            format!("{:.0} ms", 1e3 * figures.queue_delay_s),
            crowd.line_kind.rival.map(|_| percent(figures.rival_share)).unwrap_or_default(),
            grouped(figures.refusals),
        ]
    });
    table(
        "",
        [
            "",
            "Lines",
            "Complete",
            "Median",
            "p99",
            "Worst",
            "Unicast",
            "Longest wait",
            "Queue",
            "Rival",
            "Refusals",
        ],
        rows,
    )
}

pub(super) fn links(report: &Report) -> String {
    let rows = report.scenario.links.iter().map(|link| {
        let figures = &report.figures.links[&link.name];
        [
            link.name.to_string(),
            format!("{} × {}", link.count, bits_per_second(link.rate_bps as f64)),
            bits_per_second(figures.peak_bps as f64),
            scaled(figures.multicast_bytes as f64, "B"),
            scaled(figures.unicast_bytes as f64, "B"),
            scaled(figures.upstream_bytes as f64, "B"),
            grouped(figures.queue_drops),
        ]
    });
    table("", ["", "Copies", "Peak", "Multicast", "Unicast", "Upstream", "Queue drops"], rows)
}

/// Every copy of every link, those whose consoles fared worst first.
pub(super) fn link_copies(report: &Report) -> String {
    let mut copies = Vec::new();
    for (link, settings) in report.scenario.links.iter().enumerate() {
        let figures = &report.figures.links[&settings.name].copies;
        copies.extend(figures.iter().map(|(&copy, figures)| (LinkCopy { link, copy }, figures)));
    }
    // Of links with one worst stretch, the lowest is nearest to its cause.
    copies.sort_by(|(_, a), (_, b)| {
        b.stretch.p99.total_cmp(&a.stretch.p99).then(a.consoles.cmp(&b.consoles))
    });
    let rows = copies.into_iter().map(|(copy, figures)| {
        [
            report.scenario.name_of(copy),
            grouped(figures.consoles),
            stretch(figures.stretch.p50),
            stretch(figures.stretch.p99),
            percent(figures.unicast_share),
            format!("{:.1} s", figures.longest_wait_s),
            bits_per_second(figures.peak_bps as f64),
            percent(figures.mean_fill),
            grouped(figures.queue_drops),
        ]
    });
    let heads = [
        "",
        "Consoles",
        "Median",
        "p99",
        "Unicast",
        "Longest wait",
        "Peak",
        "Mean fill",
        "Queue drops",
    ];
    format!("<div class=tall>{}</div>", table("", heads, rows))
}

/// All but those of links' copies, which have a table of their own.
pub(super) fn numbers(report: &Report) -> String {
    let mut figures = report.figures.clone();
    figures.links.values_mut().for_each(|link| link.copies.clear());
    let rows = figures.numbers().into_iter().map(|(path, value)| [path, number(value)]);
    table("", ["Path in report.json", "Value"], rows)
}
