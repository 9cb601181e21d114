//! Hands what is known of the line from one title to the next.
//!
//! A short download can't afford trains that outlast a fast line's token bucket, so by itself it
//! would run at little more than the slowest line's rate.

use tidecast_wire::time::Time;

use super::controller::State;
use super::leaves::Leaves;
use super::search::Capacity;
use super::{RateController, seconds};

impl RateController {
    /// The rate that the next title can start from. It is 0 while the line is congested or shared,
    /// and unless leaves are fast: otherwise each title's channels would overflow into the next's.
    pub fn carried_bps(&self) -> f64 {
        let is_calm = matches!(self.controller.state, State::Steady | State::Increase { .. });
        if is_calm && self.leaves == Leaves::Fast && !self.is_multicast_capped() {
            self.controller.available
        } else {
            0.0
        }
    }

    /// Takes the last title's word that leaves are fast, since each test of that costs unicast.
    pub fn trust_leaves(&mut self) {
        self.leaves = Leaves::Fast;
    }

    /// Starts from what the line has just carried, instead of measuring it.
    pub fn start_from(&mut self, now: Time, bps: f64) {
        let found = Capacity { bps, error: 0.0, policed: false, crowded: false, bucket: 0.0 };
        self.controller.on_capacity(seconds(now), Some(found));
    }
}
