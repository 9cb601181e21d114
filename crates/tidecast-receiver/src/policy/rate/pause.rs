//! Leaving the line nearly idle for a moment, to see the path's least delay.
//!
//! A queue that another download has kept full since the first packet passes for the path's own
//! delay. A search has just held that download back, so the queue empties once the console gives way.

use super::RateController;
use super::gauge::chance;
use super::search::{Search, Start};
use super::state::State;
use super::view::View;
use crate::path::Gateway;
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Pause {
    pub search: Search,
    /// The lateness of packets while the search kept the queue full.
    full: f64,
    /// The delay that was a queue at the search's rate.
    threshold: f64,
}

impl RateController {
    pub(super) fn pause(&mut self, search: Search, view: &View<'_>) {
        let full = view.window.last(view.gauge.span(3)).unwrap_or(view.window).usual_lateness();
        let threshold = view.gauge.threshold();
        let rate_bps = LEAST_SHARE * search.last.carried_bps;
        let layers = self.menu.fit(rate_bps, self.layers, LEAST_SHARE);
        self.enter(State::Pause(Pause { search, full, threshold }), layers);
    }

    pub(super) fn review_pause(&mut self, pause: Pause, view: &View<'_>, gateway: &mut Gateway) {
        let Pause { mut search, full, threshold } = pause;
        let was_lossy = search.start.is_some_and(|start| start.loss > 0.0);
        let span = SAMPLE.0 * if was_lossy { 4 } else { 1 };
        let Some(latest) = view.window.last(span) else { return };
        let (least, most) = latest.queue_range();
        let fall = full - latest.base() - least;
        let has_emptied =
            fall > threshold && most - least < fall / 2.0 && latest.growth() > FULL - 1.0;
        // The layers that it has left may fill the queue for as long as leaves take, and take all the loss.
        let longest = self.menu.leave_delay + search.last.queue + SILENCE.as_secs_f64() / 2.0;
        if !has_emptied && view.age.as_secs_f64() < longest {
            return;
        }
        self.learn_leaves(gateway, has_emptied.then_some(search.last.is_prompt(view.age)));
        let has_queue = has_emptied || view.samples.queued(threshold) > 0.0;
        let is_busy = has_queue || was_lossy || view.gauge.is_lossy(&view.window, LOSS);
        // A policer adds no delay, and passes trains at the speed of the link before it. Had the
        // line been that fast, the search would have won more of it.
        search.train_bps.take_if(|bps| !has_queue && *bps > 2.0 * search.most_bps);
        let hidden = search.start.map_or(0.0, |start| start.lateness - latest.base());
        self.beliefs.is_policed = fall < 2.0 * threshold;
        // A policer that lost packets before the console had filled it, and loses few now, has another flow.
        let idle_loss = view.window.last(STEADY_SPAN).unwrap_or(latest).whole_loss();
        let was_busy = match has_queue {
            true if has_emptied => hidden > threshold.min(fall / 3.0),
            // A near server fills a short queue again at once, and was already overflowing it before.
            true => was_lossy && hidden > threshold,
            false => search.start.is_some_and(|start| idle_loss < start.loss / 4.0),
        };
        // The line's own loss is still there. Unless that line made a queue, it may be a full link's.
        if let Some(Start { loss, .. }) = &mut search.start
            && (!has_emptied || latest.whole_loss() < *loss - chance(*loss, &latest))
        {
            *loss = 0.0;
        }
        // The drain that may follow has no queue to empty, and no leave to time.
        (search.last.queue, search.last.carried) = (0.0, FULL);
        self.conclude(search, is_busy, was_busy);
    }
}
