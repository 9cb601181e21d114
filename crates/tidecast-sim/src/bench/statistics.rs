//! Means and percentiles.

pub(super) fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}

pub(super) fn percentile(values: impl Iterator<Item = f64>, rank: usize) -> f64 {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    values.get((values.len() * rank).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
}

pub(super) fn geometric_mean(values: impl Iterator<Item = f64>) -> f64 {
    mean(values.map(f64::ln)).exp()
}

/// The mean of some seeds' values, and how far off it may be at 90% confidence.
pub(super) fn mean_and_margin(values: &[f64]) -> (f64, f64) {
    /// Student's t, from one degree of freedom up.
    const STUDENT: [f64; 15] =
        [6.31, 2.92, 2.35, 2.13, 2.02, 1.94, 1.89, 1.86, 1.83, 1.81, 1.80, 1.78, 1.77, 1.76, 1.75];
    let (middle, freedom) = (mean(values.iter().copied()), values.len().saturating_sub(1));
    if freedom == 0 {
        return (middle, f64::INFINITY);
    }
    let variance = mean(values.iter().map(|it| (it - middle).powi(2))) / freedom as f64;
    (middle, STUDENT[freedom.min(STUDENT.len()) - 1] * variance.sqrt())
}
