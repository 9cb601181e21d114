//! Measuring a line that may have another download on it.
//!
//! That download makes a queue at any rate, so congestion says nothing of the line. The console
//! doubles its rate until that brings no more, which holds the other back for a second or two.

use std::time::Duration;

use super::gauge::{Congestion, chance};
use super::view::View;
use crate::path::Window;
use crate::policy::layers::LayerSet;
use crate::tuning::{DOUBLING, FULL, HEAVY_LOSS, LOSS, SEARCH_GAIN, STEADY_SPAN};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Search {
    /// What the last step carried, and whether another download has shown.
    pub last: Congestion,
    pub has_rival: bool,
    /// The best measure of the line so far.
    pub line_bps: f64,
    /// What was lost before the first congestion, if this follows that.
    pub prior_loss: f64,
}

pub(super) enum Outcome {
    Rise(Search, LayerSet),
    Measured(Search),
}

impl Search {
    /// Whether the first congestion may be less than the line's limit, given the samples `before` the
    /// step that met it. Another download causes some at any rate, and any line carries the slowest on sale.
    pub fn is_needed(
        view: &View<'_>,
        first: Congestion,
        before: &Window<'_>,
        slowest_line_bps: f64,
    ) -> bool {
        let was_troubled = view.gauge.queued(before) > 0.2
            || before.loss() > 2.0 * LOSS + chance(2.0 * LOSS, before);
        first.carried > FULL || was_troubled || first.carried_bps < FULL * slowest_line_bps
    }

    pub fn new(last: Congestion) -> Self {
        Self { last, has_rival: false, line_bps: last.carried_bps, prior_loss: 0.0 }
    }

    /// A search after the first congestion, which the samples `before` led up to.
    pub fn first(last: Congestion, before: &Window<'_>) -> Self {
        let loss = before.loss();
        Self { prior_loss: loss - chance(loss, before) / 2.0, ..Self::new(last) }
    }

    /// The next step from `held`, or the result if there is no more to take.
    pub fn rise(self, view: &View<'_>) -> Outcome {
        // So much loss is push enough, and more would silence a TCP download for many seconds.
        if self.last.carried < 2.0 * HEAVY_LOSS {
            return Outcome::Rise(self, view.layers);
        }
        let rate = view.rate_bps();
        let more =
            view.menu.raise(view.layers, rate * (1.0 + SEARCH_GAIN), rate * (1.0 + DOUBLING));
        more.map_or(Outcome::Measured(self), |layers| Outcome::Rise(self, layers))
    }

    pub fn review(&self, view: &View<'_>) -> Option<Outcome> {
        // The other download takes a round trip to give way, and BBR ten if the queue overflows.
        let span = STEADY_SPAN / 3;
        let yielding = if self.last.loss > 2.0 * LOSS { STEADY_SPAN } else { Duration::ZERO };
        let queue = Duration::from_secs_f64(view.window.queue().clamp(0.0, 0.5));
        let latest =
            view.window.last(span).filter(|_| view.window.covers(span + queue.max(yielding)))?;
        let reading = view.gauge.read(&latest);
        if !view.is_settled && reading.loss < HEAVY_LOSS {
            return None;
        }
        let chance = 2.0 / (latest.packets() * reading.carried).sqrt();
        let has_gained =
            reading.carried_bps > (1.0 + SEARCH_GAIN.max(chance)) * self.last.carried_bps;
        // A line that was full can give more only at another download's cost.
        let has_rival = self.has_rival
            || (has_gained
                && (self.last.queue > 0.0 || reading.carried < FULL * self.last.carried));
        let line_bps = self.line_bps.max(reading.carried_bps);
        let search = Self { last: reading, has_rival, line_bps, ..*self };
        Some(match search.rise(view) {
            // With no more to take, it stays for as long as the other goes on giving way.
            Outcome::Measured(_) if has_gained && reading.carried < FULL => {
                Outcome::Rise(search, view.layers)
            }
            rise if has_gained || reading.carried > FULL => rise,
            _ => Outcome::Measured(search),
        })
    }
}
