//! Measuring a line that may have another download on it.
//!
//! That download makes a queue at any rate, so congestion says nothing of the line. The console
//! overfills the line, whose rate then shows in the speed of trains of packets. Where packets come in
//! batches, it doubles its rate until that brings no more, which holds the other back for a second or two.
//!
//! It then leaves the line nearly idle for a moment. A queue that the other download has kept full
//! since the first packet passes for the path's own delay, and empties only in that *pause*.

use std::time::Duration;

use super::RateController;
use super::drain::Cause;
use super::gauge::{Congestion, chance};
use super::state::State;
use super::view::View;
use crate::path::{Gateway, Window};
use crate::policy::layers::LayerSet;
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Search {
    /// What the last step carried.
    pub last: Congestion,
    /// The most that any step has.
    pub most_bps: f64,
    /// The speed of trains of packets, if they showed one.
    pub train_bps: Option<f64>,
    /// How the download began, unless this is a later search.
    pub start: Option<Start>,
    pub pause: Option<Pause>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Pause {
    /// The lateness of packets while the search kept the queue full.
    full: f64,
    /// The delay that was a queue at the search's rate.
    threshold: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Start {
    /// The path's delay before the console loaded it, and its loss, unless that may be chance.
    pub lateness: f64,
    pub loss: f64,
    /// What got through when the line was first full, if it has been.
    pub carried_bps: Option<f64>,
    /// Whether nothing so far suggests another download.
    seems_alone: bool,
    /// Whether it lost next to nothing, even by chance, until the line was full.
    was_lossless: bool,
}

impl Search {
    fn new(last: Congestion, most_bps: f64, start: Option<Start>) -> Self {
        Self { last, most_bps, train_bps: None, start, pause: None }
    }

    /// The line's whole rate. A policer is never `busy`, and passes trains at the speed of the link before it.
    fn line_bps(&self, is_busy: bool) -> f64 {
        let unlost = 1.0 - self.start.map_or(0.0, |start| start.loss);
        match self.train_bps {
            Some(bps) if is_busy && FULL * unlost * bps > self.last.carried_bps => bps,
            Some(_) => self.last.carried_bps,
            None => self.most_bps,
        }
    }

    /// A line that was full can give more only at another download's cost.
    fn is_alone(&self, line_bps: f64) -> bool {
        self.start.is_some_and(|it| it.carried_bps.is_none_or(|bps| bps > FULL * line_bps))
    }
}

impl RateController {
    /// The search that the `first` congestion calls for, given the samples `before` it. None is needed if
    /// the console's own step made a long queue on an idle path, and any line carries as much.
    pub(super) fn first_search(&self, first: Congestion, before: &Window<'_>) -> Option<Search> {
        let (Congestion { carried, carried_bps, .. }, gauge) = (first, self.gauge());
        let loss = if gauge.is_lossy(before, LOSS) { before.loss() } else { 0.0 };
        let was_idle = gauge.queued(before) < LEAST_SHARE && loss == 0.0;
        let is_past_limit =
            gauge.is_long(first) && (carried < FULL * FULL || self.doubled().is_none());
        let seems_alone = was_idle && carried_bps > FULL * self.slowest_line_bps;
        let is_plain = seems_alone && is_past_limit;
        let start = Start {
            lateness: before.usual_lateness(),
            loss,
            carried_bps: Some(carried_bps),
            seems_alone,
            was_lossless: before.whole_loss() < LOSS / 4.0,
        };
        (!is_plain).then_some(Search::new(first, carried_bps, Some(start)))
    }

    /// Heavy loss on a path that had none is push enough, so only the pause is left to make.
    pub(super) fn begin_search(&mut self, search: Search, view: &View<'_>) {
        let Search { last, start, .. } = search;
        let is_limit = last.queue == 0.0 && last.carried < 1.0 - HEAVY_LOSS;
        match is_limit && start.is_some_and(|it| it.seems_alone && it.was_lossless) {
            true => {
                self.end_search(Search { train_bps: view.line_train_bps(last), ..search }, view)
            }
            false => self.push(search, view),
        }
    }

    /// Begins a later search. That may end early by chance, so it lowers the last result only a little.
    pub(super) fn search_again(&mut self, last: Congestion, view: &View<'_>) {
        let most_bps = self.beliefs.alone_bps * if view.is_crowded { 1.0 } else { FULL };
        self.push(Search::new(last, most_bps, None), view);
    }

    /// Takes a search's next step, or ends it if there is no more to take.
    fn push(&mut self, search: Search, view: &View<'_>) {
        // So much loss is push enough, and more would silence a TCP download for many seconds.
        let more = match search.last.carried < 2.0 * HEAVY_LOSS {
            true => Some(self.layers),
            false => self.doubled(),
        };
        match more {
            Some(layers) => self.enter(State::Search(search), layers),
            None => self.end_search(search, view),
        }
    }

    pub(super) fn review_search(&mut self, search: Search, view: &View<'_>, gateway: &mut Gateway) {
        match search.pause {
            Some(pause) => self.review_pause(search, pause, view, gateway),
            None => self.review_push(search, view),
        }
    }

    fn review_push(&mut self, search: Search, view: &View<'_>) {
        let (last, span) = (search.last, STEADY_SPAN / 3);
        // If a far higher rate brings no more, there was no other download to give way.
        let is_plain = |it: &Congestion| {
            it.carried < FULL * FULL
                && (it.carried_bps / last.carried_bps - 1.0).abs() < PROBE_STEP.0
        };
        if search.start.is_some_and(|it| it.seems_alone)
            && let Some(congestion) = view.overfill().filter(is_plain)
        {
            self.measure_bucket(congestion, view);
            let drain = self.plan_cut(congestion, Cause::Rise, LayerSet::NONE);
            return self.undo_rise(drain, view);
        }
        let Some(latest) = view.window.last(span) else { return };
        let reading = view.gauge.read(&latest);
        if !view.is_settled && reading.loss < HEAVY_LOSS {
            return;
        }
        let train_bps = view.line_train_bps(reading);
        let most_bps = search.most_bps.max(reading.carried_bps);
        let mut search = Search { last: reading, most_bps, train_bps, ..search };
        if let Some(start) = &mut search.start {
            start.seems_alone = false;
            // If a higher rate loses no larger a share, the line was not yet full.
            let has_risen = self.rate() * FULL > last.carried_bps / last.carried;
            if has_risen
                && reading.queue == 0.0
                && reading.carried > FULL * last.carried
                && reading.carried > MOSTLY
            {
                (start.loss, start.carried_bps) = (reading.loss.min(last.loss).max(0.0), None);
            } else {
                start.carried_bps.get_or_insert(reading.carried_bps);
            }
        }
        if train_bps.is_some() && search.start.is_none_or(|start| start.carried_bps.is_some()) {
            return self.end_search(search, view);
        }
        // The other download takes a round trip to give way, and BBR ten if the queue overflows.
        let yielding = if last.loss > 2.0 * LOSS { STEADY_SPAN } else { Duration::ZERO };
        let queue = Duration::from_secs_f64(view.window.queue().clamp(0.0, SILENCE.as_secs_f64()));
        if !view.window.covers(span + queue.max(yielding)) {
            return;
        }
        let chance = 2.0 / (latest.packets() * reading.carried).sqrt();
        let has_gained = reading.carried_bps > (1.0 + (1.0 - FULL).max(chance)) * last.carried_bps;
        match (has_gained, reading.carried > FULL) {
            (false, false) => self.end_search(search, view),
            // Any longer would trip the circuit breaker.
            _ if reading.carried < MOSTLY && self.now - self.rise.began() > ROUND => {
                self.end_search(search, view)
            }
            // With no more to take, it stays for as long as the other goes on giving way.
            (true, false) if self.doubled().is_none() => {
                self.enter(State::Search(search), self.layers)
            }
            _ => self.push(search, view),
        }
    }

    fn end_search(&mut self, search: Search, view: &View<'_>) {
        self.measure_bucket(search.last, view);
        if self.line_bps().is_none() {
            self.beliefs.carried(self.now, search.last.carried_bps * (1.0 - MARGIN));
            // Less than any line carries, with no sign of another download, is not worth a pause.
            if search.train_bps.is_none_or(|bps| MOSTLY * bps < search.last.carried_bps)
                && search.last.queue == 0.0
                && self.test_for_cap(search.last, self.fit(), false)
            {
                return;
            }
        }
        // A policer adds no delay, forms no trains, and loses nothing until it is overfilled.
        let is_policed = search.train_bps.is_none()
            && search.start.is_some_and(|start| start.was_lossless)
            && view.window.usual_lateness() - view.window.base() < view.gauge.threshold() / 3.0;
        // Loss before the line was full may be the overflow of a queue that is partly hidden.
        let is_long =
            view.gauge.is_long(search.last) && search.start.is_none_or(|it| it.loss == 0.0);
        // It takes a whole line only once it has seen that empty, which also times its leaves.
        let is_shared = is_long && !search.is_alone(search.line_bps(true));
        self.beliefs.set_policed(is_policed || self.beliefs.is_policed);
        match is_policed || is_shared {
            true => self.conclude(search, !is_policed, false),
            false => self.pause(search, view),
        }
    }

    fn pause(&mut self, search: Search, view: &View<'_>) {
        let full = view.window.last(view.gauge.span(3)).unwrap_or(view.window).usual_lateness();
        let pause = Some(Pause { full, threshold: view.gauge.threshold() });
        let layers = self.menu.fit(LEAST_SHARE * search.last.carried_bps, self.layers, LEAST_SHARE);
        self.enter(State::Search(Search { pause, ..search }), layers);
    }

    fn review_pause(
        &mut self,
        mut search: Search,
        Pause { full, threshold }: Pause,
        view: &View<'_>,
        gateway: &mut Gateway,
    ) {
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
        self.beliefs.set_policed(fall < 2.0 * threshold);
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

    /// Shares the line or takes it all.
    fn conclude(&mut self, search: Search, is_busy: bool, was_busy: bool) {
        let (Search { mut last, train_bps, start, .. }, line_bps) =
            (search, search.line_bps(is_busy));
        // What it has won from another download is less than the line, and no reason to doubt a better figure.
        let knows_better = !self.beliefs.is_alone_rough && self.beliefs.alone_bps > line_bps;
        if train_bps.is_some() || !knows_better {
            self.beliefs.found_whole_line(line_bps, train_bps.is_none());
        }
        self.beliefs.rival_mut().search.put_off(self.now, 2 * DOUBT);
        let Some(start) = start.filter(|_| !was_busy && search.is_alone(line_bps)) else {
            return self.share();
        };
        if start.loss > 0.0 {
            self.beliefs.accept_loss(self.now + 3 * DOUBT, start.loss);
            last.carried_bps /= 1.0 - start.loss;
        }
        self.cut(last, Cause::Rise, LayerSet::NONE);
    }

    fn doubled(&self) -> Option<LayerSet> {
        self.menu.raise(self.layers, self.rate() / FULL, self.rate() * (1.0 + DOUBLING))
    }
}
