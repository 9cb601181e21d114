//! The kinds of console side by side.

use super::{Calibration, Kind, Kinds, Percentiles, Promises};
use crate::population::ConsoleKind;
use crate::record::Outcome;
use crate::report::merged::Merged;
use crate::report::row::{INCOMPLETE_STRETCH, Row, to_micros};
use crate::report::sums::{count, longest, peak_at_once, timed, unicast_share};
use crate::scenario::Scenario;

impl Kinds {
    pub(super) fn new(merged: &Merged, rows: &[Row]) -> Self {
        let (whole, threaded): (Vec<_>, Vec<_>) =
            rows.iter().partition(|row| row.kind == ConsoleKind::Whole);
        let (summary, light): (Vec<_>, Vec<_>) =
            threaded.iter().partition(|row| row.kind == ConsoleKind::Summary);
        let cpu_s = whole.iter().map(|row| row.cpu_s).sum();
        let bytes = whole.iter().map(|row| row.peak_private_bytes).max().unwrap_or(0);
        let shared_bytes = merged.summary_bytes.checked_div(peak_at_once(&threaded)).unwrap_or(0);
        Self {
            whole: Kind::new(merged, &whole, cpu_s, bytes),
            summary: Kind::new(merged, &summary, merged.summary_cpu.as_secs_f64(), shared_bytes),
            light: Kind::new(merged, &light, merged.light_cpu.as_secs_f64(), shared_bytes),
        }
    }
}

impl Kind {
    fn new(merged: &Merged, rows: &[&Row], cpu_s: f64, private_bytes: u64) -> Self {
        let promises = Promises::new(merged, rows);
        let time: f64 = rows.iter().filter(|it| it.recorded).map(|it| it.end_s - it.start_s).sum();
        Self {
            consoles: rows.len() as u64,
            complete: count(rows, Outcome::Complete),
            stretch: Percentiles::of_stretch(rows),
            unicast_share: unicast_share(rows),
            longest_wait_s: longest(timed(rows).map(|row| row.longest_wait_s)),
            longest_silence_s: promises.longest_silence_s,
            longest_lockout_s: promises.longest_lockout_s,
            evictions: rows.iter().map(|row| u64::from(row.evictions)).sum(),
            cores_each: if time > 0.0 { cpu_s / time } else { 0.0 },
            private_bytes: if rows.is_empty() { 0 } else { private_bytes },
        }
    }
}

impl Calibration {
    /// Over the twins of which neither was revoked, killed or set aside.
    pub(super) fn new(scenario: &Scenario, mut rows: &[Row]) -> Self {
        let mean =
            |gaps: &[f64]| to_micros(gaps.iter().fold(0.0, |sum, it| sum + it / gaps.len() as f64));
        let (mut gaps, mut worst_crowd) = (Vec::new(), 0.0);
        for crowd in &scenario.crowds {
            let Some(own) = rows.split_off(..crowd.consoles as usize) else { break };
            let (whole, summary) = own.split_at(crowd.whole as usize);
            let twins = whole.iter().zip(summary).filter(|(a, b)| !a.set_aside && !b.set_aside);
            let first = gaps.len();
            gaps.extend(twins.filter_map(|(whole, twin)| Some(gap(whole.stretch?, twin.stretch?))));
            worst_crowd = mean(&gaps[first..]).abs().max(worst_crowd);
        }
        Self {
            pairs: gaps.len() as u64,
            bias: mean(&gaps),
            worst_crowd,
            gap: Percentiles::new(gaps.iter().map(|gap| to_micros(gap.abs()))),
        }
    }
}

/// Twins that both failed to finish have not been shown to agree.
fn gap(whole: f64, twin: f64) -> f64 {
    if whole.min(twin) == INCOMPLETE_STRETCH { INCOMPLETE_STRETCH } else { twin - whole }
}
