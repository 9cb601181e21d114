//! What a whole download would take, for comparing channel plans.

use std::time::Duration;

use super::outlook::Outlook;
use super::{ChannelView, Planner, Situation};
use crate::block_set::BlockSet;
use crate::time::Time;

/// A typical console's delay for a key, a join and a leave.
const DELAY: Duration = Duration::from_millis(30);

/// Both are over the time that the object takes at the whole budget.
pub(crate) struct Forecast {
    /// The download's time.
    pub stretch: f64,
    /// The longest that a missed block takes to come round.
    pub longest_lap: f64,
}

impl Planner {
    /// The outcome for a console that starts from nothing, with every channel open.
    pub(crate) fn forecast(mut self, budget_bps: u64, max_groups: usize) -> Forecast {
        let situation = Situation {
            now: Time::default(),
            needed: &BlockSet::full(self.layout.blocks()),
            held: &[],
            channels: &vec![
                ChannelView { open: true, ..ChannelView::default() };
                self.tracks.len()
            ],
            budget_bps,
            max_groups,
            parity: 0,
            grant_delay: DELAY,
            join_delay: DELAY,
            leave_delay: DELAY,
        };
        let outlook = Outlook::new(&situation, &self.layout, &self.tracks, &self.cells);
        self.schedule.replay(&[], &outlook);
        self.search.complete(&mut self.schedule, &outlook);
        self.search.improve(&mut self.schedule, 20.0_f64 as u32, false, &outlook);
        let longest_lap =
            outlook.spans.iter().map(|span| outlook.shortest_lap(span.cell)).fold(0.0, f64::max);
        Forecast {
            stretch: self.schedule.finish / outlook.horizon,
            longest_lap: longest_lap / outlook.horizon,
        }
    }
}
