//! Where the time above a stretch of 1 goes.

use std::collections::BTreeMap;

use serde::Serialize;

use super::row::{Row, rank, to_micros};
use crate::population::ConsoleKind;
use crate::record::Outcome;

/// The console library's name for the time that is not above 1.
const BARE_BYTES: &str = "bare_bytes";
/// What is left when the library's causes are taken from the time that the lab measured.
const UNACCOUNTED: &str = "unaccounted";
/// The library turns bytes into seconds at its last estimate of the line. If that was off by more than
/// this share, as where multicast is capped, only the causes that it timed with a clock are believed.
const MISJUDGED: f64 = 0.25;
const CLOCKED: [&str; 3] = ["waiting", "decoding", "waiting_to_decode"];

/// Over the consoles that completed.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Breakdown {
    /// Those from the 48th to the 52nd percentile of stretch, which is steadier than any one.
    pub median: TimeAbove,
    /// The slowest 1%.
    pub slowest: TimeAbove,
}

/// Means over some consoles.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct TimeAbove {
    /// How many.
    pub consoles: u64,
    /// Their stretch.
    pub stretch: f64,
    /// What each cause adds to it. With 1, these add up to the stretch.
    pub causes: BTreeMap<String, f64>,
}

impl Breakdown {
    pub(super) fn new(rows: &[Row]) -> Self {
        // Only a sample of summary consoles say where their time went.
        let is_sampled = |row: &Row| row.kind == ConsoleKind::Whole || !row.time_s.is_empty();
        let complete =
            rows.iter().filter(|row| row.outcome == Outcome::Complete && is_sampled(row));
        let mut sorted: Vec<_> = complete.filter_map(|row| Some((row.stretch?, row))).collect();
        sorted.sort_by(|a, b| a.0.total_cmp(&b.0));
        let count = sorted.len();
        let middle = sorted.get(rank(48, count)..=rank(52, count)).unwrap_or_default();
        let slowest = &sorted[count - count.div_ceil(100)..];
        Self { median: TimeAbove::new(middle), slowest: TimeAbove::new(slowest) }
    }
}

impl TimeAbove {
    fn new(consoles: &[(f64, &Row)]) -> Self {
        let count = consoles.len() as f64;
        let mut mean = Self { consoles: consoles.len() as u64, ..Self::default() };
        for (stretch, row) in consoles {
            mean.stretch += stretch / count;
            let mut left = stretch - 1.0;
            let is_off = |bare: &f32| (f64::from(*bare) / row.ideal_s - 1.0).abs() > MISJUDGED;
            let is_misjudged = row.time_s.get(BARE_BYTES).is_some_and(is_off);
            let counts =
                |cause: &str| CLOCKED.contains(&cause) || !is_misjudged && cause != BARE_BYTES;
            for (cause, &seconds) in row.time_s.iter().filter(|(cause, _)| counts(cause)) {
                let part = f64::from(seconds) / row.ideal_s;
                *mean.causes.entry(cause.clone()).or_default() += part / count;
                left -= part;
            }
            *mean.causes.entry(UNACCOUNTED.to_owned()).or_default() += left / count;
        }
        mean.causes.values_mut().for_each(|part| *part = to_micros(*part));
        mean
    }
}

/// Whether a path is that of a cause. Consoles name those, so they aren't known before a run.
pub(crate) fn is_cause(path: &str) -> bool {
    ["breakdown.median.causes.", "breakdown.slowest.causes."].iter().any(|at| path.starts_with(at))
}
