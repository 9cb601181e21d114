//! The entry point for [summaries](crate::summary).

use std::ops::Range;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::layout::Layout;
use tidecast_wire::time::Time;

use super::Client;
use crate::summary::{Light, Summary};

impl Client {
    /// Takes in a summary in place of [`Self::handle_multicast`], and overwrites its witness.
    pub fn handle_summary(&mut self, summary: &mut Summary) {
        self.download.hear_summary(summary);
    }

    /// What stands in for [`Self::poll_timeout`]: when it next needs a summary and a turn. No packet
    /// wakes it, so this is soon while its rate is changing, and most of a second away on a calm line.
    pub fn poll_summary(&mut self, now: Time) -> Time {
        let Some(due) = self.download.next_summary(now) else { return self.poll_timeout() };
        self.due = due;
        self.poll_timeout()
    }

    /// Answers [`Output::Opened`](crate::Output::Opened) for a light console.
    pub fn resume_light(&mut self, layout: &Layout, light: Light) {
        self.resume(BlockSet::empty(layout.blocks()).into());
        self.download.lighten(light);
    }

    /// Begins a light console's turn, and returns when bytes would have come since the last. The
    /// `pulse` has a witness of its layer, and one group's count, which ends `now` if that is still sent.
    pub fn handle_pulse(&mut self, now: Time, pulse: &mut Summary) -> Option<Range<Time>> {
        self.download.hear_pulse(now, pulse)
    }

    /// What stands in for [`Self::poll_timeout`] in a light console. It is seconds away while all is well.
    pub fn poll_light(&mut self, now: Time) -> Time {
        self.due = self.download.next_light_turn(now).unwrap_or(self.due);
        self.poll_timeout()
    }
}
