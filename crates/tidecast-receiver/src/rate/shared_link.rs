//! Congestion that the fleet has traced to a shared link.
//!
//! A console can't tell a full link from a full line, so it backs off from both. But a link carries
//! every channel that any console is on, and only the fleet can relieve it, by closing channels.
//! Once the fleet says that it is doing so, the console takes back the rate that it gave up.

use super::controller::Controller;

/// The fleet takes less than this many seconds to trace congestion. Older back-offs stand.
const EPISODE: f64 = 10.0;

#[derive(Default)]
pub(super) struct SharedLink {
    /// Whether the edge says that a link is congested.
    pub congested: bool,
    /// Samples that have shown congestion. The edge learns of a link's trouble from these.
    pub backoffs: u32,
    /// The controller before the present run of back-offs, and the time of the last.
    before: Option<(Controller, f64)>,
    /// The rate is not taken back again before this, in case the line is congested too.
    next_restore: f64,
}

impl SharedLink {
    /// Notes that the controller, which was in this state, has backed off.
    pub fn on_backoff(&mut self, now: f64, before: Controller) {
        let earlier = self.before.take().filter(|(_, last)| now - last < EPISODE);
        self.before = Some((earlier.map_or(before, |(earlier, _)| earlier), now));
    }

    /// The state to go back to, if the link is to blame for the last back-offs.
    pub fn take_restored(&mut self, now: f64) -> Option<Controller> {
        let is_due = self.congested && now >= self.next_restore;
        let (before, _) = self.before.take_if(|(_, last)| is_due && now - *last < EPISODE)?;
        self.next_restore = now + EPISODE / 2.0;
        Some(before)
    }
}
