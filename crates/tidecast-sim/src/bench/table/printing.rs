//! A table as Markdown.

use std::fmt;

use super::{Summary, Table};
use crate::bench::statistics::geometric_mean;

/// Figures that have columns of their own.
const COLUMNS: [&str; 11] = [
    "downloads",
    "p50",
    "p99",
    "best_p50",
    "best_p99",
    "slowest_s",
    "carried",
    "unicast_percent",
    "dropped_percent",
    "changes_a_minute",
    "longest_wait_s",
];

/// Figures that only the JSON file, the targets and the ledgers show.
const UNPRINTED: [&str; 8] = [
    "mean",
    "best_mean",
    "over_best_p99",
    "cache_p50",
    "cache_p99",
    "gain_over_cache",
    "slower_than_cache_percent",
    "rival_tenth_percent",
];

pub(super) fn is_printed(figure: &str) -> bool {
    !UNPRINTED.contains(&figure)
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "| Row | Downloads | Stretch: median, p99 | Best possible | Slowest, s | Titles carried \
             | Unicast % | Links drop % | Changes a minute | Longest wait, s | Also |\n{}|",
            "|---".repeat(11)
        )?;
        for row in &self.rows {
            let [
                count,
                p50,
                p99,
                best_p50,
                best_p99,
                slowest,
                carried,
                unicast,
                dropped,
                changes,
                wait,
            ] = COLUMNS.map(|name| row.figure(name));
            let others = row.figures.iter().filter(|(name, _)| !COLUMNS.contains(&name.as_str()));
            let others = others.filter(|(name, _)| is_printed(name));
            let others =
                Vec::from_iter(others.map(|(name, value)| format!("{name} {}", brief(*value))));
            writeln!(
                f,
                "| {:26} | {count:3} | {p50:5.2}, {p99:5.2} | {best_p50:.2}, {best_p99:.2} | {:>5} | {carried:.2} \
                 | {unicast:6.2} | {dropped:4.1} | {changes:3.0} | {wait:3.0} | {} |",
                row.name,
                brief(slowest),
                others.join(", ")
            )?;
        }
        let over_best = |rows: &[Summary]| {
            geometric_mean(rows.iter().map(|it| it.figure("p99") / it.figure("best_p99")))
        };
        write!(
            f,
            "\np99 over the best possible, as a geometric mean: {:.3}",
            over_best(&self.rows)
        )?;
        for rows in self.rows.chunk_by(|one, next| one.group() == next.group()) {
            write!(f, "; {} {:.3}", rows[0].group(), over_best(rows))?;
        }
        writeln!(f, ". {}", self.seeds())?;
        let mut breaches =
            self.rows.iter().flat_map(|row| row.breaches.iter().map(|it| (&row.name, it)));
        breaches.try_for_each(|(row, breach)| writeln!(f, "{row}, {breach}"))
    }
}

/// About three digits.
pub(super) fn brief(value: f64) -> String {
    let decimals = match value {
        _ if value.fract() == 0.0 || value >= 100.0 => 0,
        10.0.. => 1,
        _ => 2,
    };
    format!("{value:.decimals$}")
}
