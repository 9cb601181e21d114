//! A home that passes less multicast than its line carries, where unicast brings the rest.
//!
//! Such a cap looks like the line's own limit. A little unicast tells them apart, since on a full
//! line it can come only at the channels' cost.

use std::time::Duration;

use super::RateController;
use super::beliefs::Beliefs;
use super::gauge::Congestion;
use super::state::State;
use super::view::View;
use crate::policy::layers::LayerSet;
use crate::tuning::*;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Capped {
    pub stage: Stage,
    /// The layers that pass the cap, and what they brought with no unicast beside them.
    pub within: LayerSet,
    within_bps: f64,
    /// What they and unicast last brought together.
    pub total_bps: f64,
    /// The bytes that had come by unicast when this stage began.
    unicast_bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stage {
    /// It adds a little unicast, to see whether the line has room.
    Test,
    /// Unicast fills the line.
    Fill,
    /// It tries more layers too.
    Retry,
}

impl Capped {
    /// How much unicast is to come beside the layers, while that is a test.
    pub fn test_bps(&self) -> Option<f64> {
        (self.stage == Stage::Test).then_some(CAP_TEST * self.within_bps)
    }
}

impl RateController {
    /// Starts on unicast if this `reading` may be a cap that the layers `within` pass, and returns whether it has.
    pub(super) fn test_for_cap(
        &mut self,
        reading: Congestion,
        within: LayerSet,
        spare_unicast: bool,
    ) -> bool {
        let (beliefs, most_bps) = (self.beliefs, self.menu.most_bps());
        let within_bps = reading.carried_bps * (1.0 - beliefs.own_loss);
        // No line on sale is this slow, unless the application or the edge holds the console back.
        let is_starved = |bps: f64| bps < (1.0 - CAP_TEST) * self.slowest_line_bps.min(most_bps);
        // Near the top of the layers, a limit with no queue is more likely the sender's.
        let is_low =
            is_starved(within_bps) || (self.rate() < most_bps / 2.0 && !beliefs.has_slowed());
        // With no layer left to give up, only unicast can show whose limit a trickle is.
        let is_suspected =
            beliefs.is_policed && is_low || self.has_no_less() && is_starved(within_bps);
        let was_never_better = self.line_bps().is_some_and(is_starved);
        let test = if is_starved(within_bps) { beliefs.trickle_test } else { beliefs.cap_test };
        if self.now < test.at || !(was_never_better || is_suspected && spare_unicast) {
            return false;
        }
        let (stage, pause) =
            if is_starved(within_bps) { (Stage::Fill, DOUBT) } else { (Stage::Test, 8 * DOUBT) };
        self.beliefs.cap_test.put_off(self.now, pause);
        self.beliefs.trickle_test.put_off(self.now, DOUBT);
        // A moment's loss or queue can fail a test, so it takes two to believe in a line slower than any on sale.
        if stage == Stage::Test
            && within_bps < FULL * self.slowest_line_bps
            && beliefs.cap_test.is_untested()
        {
            self.beliefs.cap_test.at = self.now + RETRY;
        }
        let capped = Capped { stage, within, within_bps, total_bps: 0.0, unicast_bytes: 0 };
        self.enter_stage(capped, stage, within);
        true
    }

    pub(super) fn review_cap(&mut self, mut capped: Capped, view: &View<'_>) {
        let (View { gauge, window, age, .. }, rate) = (view, self.rate());
        let unicast_bits = 8.0 * (self.unicast_bytes - capped.unicast_bytes) as f64;
        let Capped { within, within_bps, .. } = capped;
        // Under a low cap, half a second has so few packets that two more would pass for a gain.
        let retry_span = (gauge.packet_time() * 6 * SAMPLE.1).max(STEADY_SPAN / 2);
        match capped.stage {
            Stage::Test => {
                // Enough to empty the bucket, and then to cause loss that shows.
                let seconds = view.beliefs.bucket + 10.0 * gauge.threshold();
                let limit = Duration::from_secs_f64(2.0 * seconds / CAP_TEST) + STEADY_SPAN / 2;
                if *age > limit || window.last(gauge.span(3)).is_some_and(|it| !gauge.is_calm(&it))
                {
                    self.settle(within);
                } else if unicast_bits >= seconds * rate && window.covers(gauge.span(6)) {
                    self.enter_stage(capped, Stage::Fill, within);
                }
            }
            Stage::Fill => {
                let Some(latest) = window.last(STEADY_SPAN).filter(|_| *age >= RETRY) else {
                    return;
                };
                let channel_bps = gauge.read(&latest).carried_bps * (1.0 - gauge.own_loss);
                capped.total_bps = channel_bps + unicast_bits / age.as_secs_f64();
                // If the layers alone now bring more, it was not a cap that held them back.
                let more_bps = (1.0 + CAP_TEST / 2.0) * within_bps;
                let has_room = channel_bps < more_bps && capped.total_bps > more_bps;
                // The cap's own buffer would hide a small step for long.
                let raise = |gain| view.menu.raise(within, rate * gain, rate * (1.0 + DOUBLING));
                let is_lossy = latest.loss() > HEAVY_LOSS / 2.0;
                match raise(2.0 * FULL).or_else(|| raise(1.0 + CAP_TEST)) {
                    Some(more) if has_room => self.enter_stage(capped, Stage::Retry, more),
                    None if has_room && is_lossy => self.enter_stage(capped, Stage::Fill, within),
                    // No line on sale is this slow, so there is nothing to wait for.
                    _ if channel_bps >= more_bps && rate < self.slowest_line_bps / 2.0 => {
                        self.leave_cap()
                    }
                    _ => self.settle(within),
                }
            }
            Stage::Retry if window.covers(2 * retry_span) => {
                let latest = window.last(retry_span).unwrap_or(*window);
                let gained = gauge.read(&latest).carried_bps - within_bps;
                if gained < CAP_TEST * (rate - view.menu.rate(within)) {
                    return self.enter_stage(capped, Stage::Fill, within);
                }
                self.leave_cap();
            }
            Stage::Retry => {}
        }
    }

    fn leave_cap(&mut self) {
        let Beliefs { line_bps, line_seen, .. } = self.beliefs;
        self.beliefs =
            Beliefs { available_bps: self.rate(), line_bps, line_seen, ..Beliefs::default() };
        self.restart(self.layers);
    }

    fn enter_stage(&mut self, capped: Capped, stage: Stage, layers: LayerSet) {
        let unicast_bytes = self.unicast_bytes;
        self.enter(State::Capped(Capped { stage, unicast_bytes, ..capped }), layers);
    }
}
