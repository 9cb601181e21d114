//! Keeping a fair share of the line beside another download.

use tidecast_wire::time::Time;

use super::search::Search;
use super::view::View;
use crate::tuning::{BASE_MEMORY, FAIR_SHARE, FULL, HEAVY_LOSS, LOSS, ROUND, SLOWED, STEADY_SPAN};

pub(super) enum Outcome {
    /// The other download has gone.
    Alone,
    /// So many seconds of what seemed its queue are the path's own delay.
    Delay(f64),
    /// It is time to measure the line.
    Search(Search),
    /// The console's share is now this rate.
    Rate(f64),
    /// Steady flows keep the bottleneck overflowing, and this share gets through.
    Overflow(f64),
}

pub(super) fn review(view: &View<'_>, now: Time) -> Option<Outcome> {
    let View { gauge, beliefs, clear, .. } = view;
    if now >= beliefs.search.at {
        let last = gauge.read(&view.window.last(STEADY_SPAN / 2)?);
        // A search may end early by chance, so it lowers the last result only a little.
        let (has_rival, line_bps) = (beliefs.alone_bps > 0.0, FULL * beliefs.alone_bps);
        return Some(Outcome::Search(Search { has_rival, line_bps, ..Search::new(last) }));
    }
    // BBR lets its queue empty every 10 s, so a long look tells it from a queue that is never seen or never falls.
    let (latest, long) = (clear.last(ROUND)?, clear.last(BASE_MEMORY - STEADY_SPAN));
    let (reading, is_lossy) = (gauge.read(&latest), gauge.is_lossy(&latest, LOSS));
    if if is_lossy { long } else { Some(latest) }.is_some_and(|it| gauge.queued(&it) == 0.0) {
        return Some(Outcome::Alone);
    }
    let judged = if reading.loss > HEAVY_LOSS { Some(latest) } else { long };
    if judged.is_some_and(|it| gauge.is_overflowing(&it)) {
        return Some(Outcome::Overflow(reading.carried));
    }
    let standing = long.filter(|long| long.loss() < LOSS / 2.0).map(|long| long.queue_range().0);
    if let Some(seconds) = standing.filter(|seconds| *seconds > gauge.threshold() / 2.0) {
        return Some(Outcome::Delay(seconds));
    }
    // Its share is of what gets through. A download that causes much loss also ignores it, and so
    // kept part of the line while that was measured.
    let fair_bps =
        FAIR_SHARE * beliefs.alone_bps * (1.0 + 6.0 * (reading.loss - LOSS)).clamp(1.0, 1.6);
    let is_off = (fair_bps / beliefs.available_bps - 1.0).abs() > 1.6 * SLOWED;
    is_off.then_some(Outcome::Rate(fair_bps))
}
