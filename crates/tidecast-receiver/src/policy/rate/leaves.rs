//! Learning whether the gateway's leaves are fast.
//!
//! A leave seems fast if an overload ends just after it. A sender or a host that stalls for a moment
//! ends one too. The overload then comes back, which tells the two apart.

use tidecast_wire::time::Time;

use super::RateController;
use super::state::State;
use super::view::Conditions;
use crate::path::Gateway;
use crate::policy::layers::LayerSet;
use crate::tuning::*;

/// A leave that seemed fast, while a slow one would still be under way.
#[derive(Clone, Copy)]
pub(super) struct TimedLeave {
    relieved_at: Time,
    /// When a slow one would take effect.
    clear_at: Time,
    /// The layers that overloaded the line, and what it carried.
    layers: LayerSet,
    line_bps: f64,
}

impl RateController {
    /// Takes in how fast a leave has just seemed to be.
    pub(super) fn learn_leaves(&mut self, gateway: &mut Gateway, is_fast: Option<bool>) {
        let was_slow = self.menu.leave_delay > 0.0;
        is_fast.into_iter().for_each(|is_fast| gateway.left(is_fast));
        self.menu.leave_delay = gateway.leave_delay().as_secs_f64();
        if was_slow && is_fast == Some(true) {
            let line_bps = self.beliefs.available_bps.max(self.beliefs.alone_bps);
            let layers = self.on_line(self.now);
            let clear_at = std::mem::replace(&mut self.clear_at, self.now);
            self.timed_leave = Some(TimedLeave { relieved_at: self.now, clear_at, layers, line_bps });
        }
    }

    /// Takes that back if as little gets through as would beside the layers that it left.
    pub(super) fn check_timed_leave(&mut self, conditions: &mut Conditions<'_>) {
        let Some(timed) = self.timed_leave.filter(|it| self.now < it.clear_at) else { return };
        let since = conditions.settled.unwrap_or(self.now).max(timed.relieved_at).max(self.changed);
        let gauge = self.gauge();
        let share = timed.line_bps / self.menu.rate(self.layers | timed.layers);
        let overload = gauge.congestion(&conditions.monitor.since(since), gauge.span(3), LOSS);
        if overload.is_some_and(|it| !off("check") && share < FULL && it.carried < (share / FULL).min(FULL)) {
            conditions.gateway.leaves_fast.take_if(|is_fast| *is_fast);
            self.learn_leaves(conditions.gateway, None);
            (self.timed_leave, self.leaving, self.clear_at) = (None, timed.layers, timed.clear_at);
            if let State::Drain(drain) = &mut self.state {
                (drain.has_retreated, drain.times_leaves) = (false, false);
            }
        }
    }
}
