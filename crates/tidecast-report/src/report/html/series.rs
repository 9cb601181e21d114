//! Figures second by second, for the plots over time.

use super::plot::Axis;
use crate::record::Traffic;
use crate::report::results::Report;
use crate::report::row::Row;
use crate::report::spelling::number;

fn seconds_shown(report: &Report) -> usize {
    /// A run goes on a little past its limit while it stops. A record that claims more is cut.
    const GRACE_S: f64 = 600.0;
    report.figures.duration_s.min(report.scenario.time_limit.as_secs_f64() + GRACE_S).ceil()
        as usize
}

pub(super) fn time_axis(report: &Report) -> Axis {
    Axis::linear(0.0, seconds_shown(report) as f64, |seconds| format!("{} s", number(seconds)))
}

pub(super) fn backbone_by_second(report: &Report, of: fn(&Traffic) -> u64) -> Vec<f64> {
    let seconds = report.merged.copies_of(0).flatten().take(seconds_shown(report));
    seconds.map(|second| of(second) as f64).collect()
}

/// For each second, the mean of the sum of `level` over the consoles that were downloading.
pub(super) fn rows_by_second(report: &Report, level: impl Fn(&Row) -> f64) -> Vec<f64> {
    let mut steps = vec![0.0; seconds_shown(report)];
    for row in report.rows.iter().filter(|row| row.recorded) {
        for (at, change) in [(row.start_s, level(row)), (row.end_s, -level(row))] {
            let shares = [1.0 - at.fract(), at.fract()];
            for (step, share) in steps.iter_mut().skip(at as usize).zip(shares) {
                *step += change * share;
            }
        }
    }
    let mut sum = 0.0;
    for step in &mut steps {
        sum += *step;
        *step = sum.max(0.0);
    }
    steps
}

/// For the end of each second, the share of all consoles whose `time` had come.
pub(super) fn share_by_second(report: &Report, time: fn(&Row) -> Option<f64>) -> Vec<f64> {
    let mut times: Vec<_> = report.rows.iter().filter_map(time).collect();
    times.sort_by(f64::total_cmp);
    let count_by = |second| times.partition_point(|&at| at <= second as f64);
    (1..=seconds_shown(report)).map(|end| count_by(end) as f64 / report.rows.len() as f64).collect()
}
