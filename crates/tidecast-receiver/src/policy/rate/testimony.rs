//! What a witness tells the edges of its path.
//!
//! A full link misleads every state of the controller, so this goes by the samples and not by beliefs.

use std::time::Duration;

use tidecast_wire::crowding::Testimony;

use super::RateController;
use super::view::Conditions;
use crate::path::Window;
use crate::tuning::*;

/// A queue that lets less than this share through is overflowing.
pub(super) const OVERFLOW: f64 = 0.93;
/// It counts once it has lasted this long, which a quick trial's does not.
const OVERFLOW_SPAN: Duration = Duration::from_millis(400);
/// Another download in the home may take the share that gets through down to this.
const BESIDE_A_RIVAL: f64 = 0.8;

impl RateController {
    pub(super) fn testify(&self, conditions: &Conditions<'_>, is_calm: bool) -> Option<Testimony> {
        let trouble = |carried: f64, queue: f64| {
            Some(Testimony::Trouble {
                carried: (1e3 * carried) as u16,
                queue_ms: (1e3 * queue) as u16,
            })
        };
        let lower_effort = conditions.link.lower_effort;
        if conditions.silence > SILENCE + self.gauge().packet_time() * 3 {
            return trouble(0.0, 0.0).filter(|_| lower_effort && self.line_bps().is_some());
        }
        let recent = conditions.monitor.since(self.now - ROUND - STEADY_SPAN);
        let is_new = self.is_trouble_new();
        let most =
            if self.is_beside_a_rival() && !lower_effort { BESIDE_A_RIVAL } else { OVERFLOW };
        // A queue that is falling has lost its cause, and another download lets its own fall often.
        let stands = |it: &Window<'_>| {
            let (least, longest) = it.queue_range();
            least > self.gauge().threshold()
                && (it.is_pinned() || is_new && it.queue() > FULL * longest)
        };
        if !is_calm && self.now >= self.link.unproven_until {
            // Samples from the time of its own overload say nothing of a link.
            let recent = recent.since(self.link.unproven_until - SILENCE);
            let overflow =
                recent.last(OVERFLOW_SPAN).filter(|it| stands(it) && self.share_carried(it) < most);
            if let Some(it) = overflow.or_else(|| {
                recent.last(STEADY_SPAN).filter(|it| !self.is_beside_a_rival() && stands(it))
            }) {
                return trouble(self.share_carried(&it), it.usual_lateness() - it.base());
            }
        }
        // Its own overload is over within a round, and it may take a crowded link for another download.
        let is_full = |it: &Window<'_>| conditions.link.is_crowded && it.is_pinned() && stands(it);
        if let Some(it) = recent.last(ROUND).filter(is_full).and_then(|it| it.last(STEADY_SPAN)) {
            return trouble(self.share_carried(&it), it.usual_lateness() - it.base());
        }
        // A queue that has been full since the first packet does not show, and its loss may pass for the line's.
        if is_calm && self.beliefs.own_loss < LOSS && !lower_effort {
            return Some(Testimony::Calm);
        }
        let loss = |it: Window<'_>| if lower_effort { it.whole_loss() } else { it.loss() };
        // A start with slow leaves overfills the line for seconds.
        let is_lasting = lower_effort && self.link.unproven_until + ROUND < self.now
            || self.now - self.link.clean_at > RETRY;
        match recent.last(ROUND).filter(|_| is_lasting).map(|it| it.halves().map(loss)) {
            Some([early, late]) if 1.0 - early.min(late) < most => {
                trouble(1.0 - early.min(late), 0.0)
            }
            _ => is_calm.then_some(Testimony::Calm),
        }
    }

    /// The share of what a queue is offered that it lets through. The rest is lost, or makes it grow.
    pub(super) fn share_carried(&self, window: &Window<'_>) -> f64 {
        let unlost = (1.0 - window.loss()) / (1.0 - self.beliefs.own_loss).max(FULL);
        (unlost * (1.0 - window.growth().max(0.0))).min(1.0)
    }
}
