//! The entry point for [summaries](crate::summary).

use tidecast_wire::time::Time;

use super::Client;
use crate::summary::Summary;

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

    /// Has a download that starts part-way do without the hash list, as it would have that by now.
    pub fn assume_hashes(&mut self) {
        self.download.assume_hashes();
    }
}
