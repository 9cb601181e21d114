//! Sums, extremes and medians over consoles' rows.

use super::row::{Row, rank};
use crate::population::ConsoleKind;
use crate::record::Outcome;

/// The consoles that count in figures of time.
pub(super) fn timed<'a>(rows: &[&'a Row]) -> impl Iterator<Item = &'a Row> {
    rows.iter().copied().filter(|row| !row.set_aside)
}

/// The most of them that were downloading at one time.
pub(super) fn peak_at_once(rows: &[&Row]) -> u64 {
    let spans = timed(rows).filter(|row| row.recorded);
    let mut steps = Vec::from_iter(
        spans.flat_map(|it| [(it.start_s, 1), (it.revoked_s.unwrap_or(it.end_s), -1)]),
    );
    steps.sort_unstable_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)));
    steps
        .iter()
        .fold((0, 0), |(now, most): (i64, i64), (_, step)| (now + step, most.max(now + step)))
        .1 as u64
}

pub(super) fn unicast_share(rows: &[&Row]) -> f64 {
    // A light console is delivered nothing, so its keys and reports would be a share of others' bytes.
    let unicast = |row: &Row| if row.kind == ConsoleKind::Light { 0 } else { row.unicast_bytes };
    ratio(sum(rows, unicast), sum(rows, |row| row.delivered_bytes))
}

/// Over the consoles that have a record.
pub(super) fn median(rows: &[&Row], of: fn(&Row) -> f64) -> f64 {
    let mut sorted: Vec<f64> = rows.iter().filter(|row| row.recorded).map(|row| of(row)).collect();
    sorted.sort_by(f64::total_cmp);
    sorted.get(rank(50, sorted.len())).copied().unwrap_or(0.0)
}

/// A count, over the sum of the download times of the consoles that have a record.
pub(super) fn per_second(rows: &[&Row], of: fn(&Row) -> u64) -> f64 {
    let time: f64 = rows.iter().filter(|row| row.recorded).map(|row| row.end_s - row.start_s).sum();
    if time > 0.0 { sum(rows, of) as f64 / time } else { 0.0 }
}

/// Stays a number, as JSON needs, when there is nothing to divide by.
pub(super) fn ratio(over: u64, under: u64) -> f64 {
    over as f64 / under.max(1) as f64
}

pub(super) fn sum(rows: &[&Row], of: fn(&Row) -> u64) -> u64 {
    rows.iter().map(|row| of(row)).sum()
}

pub(super) fn count(rows: &[&Row], outcome: Outcome) -> u64 {
    rows.iter().filter(|row| row.outcome == outcome).count() as u64
}

pub(super) fn longest(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, f64::max)
}
