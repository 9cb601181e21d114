//! Congestion that the fleet has traced to a shared link.
//!
//! A console can't tell a full link from a full line, so it backs off from both. But a link carries
//! every channel that any console is on, and only the fleet can relieve it, by closing channels.
//! Once the fleet says that it is doing so, the console takes back the rate that it gave up.

use super::controller::Controller;

/// The fleet takes less than this many seconds to trace congestion. Older back-offs stand.
const EPISODE: f64 = 10.0;
/// Heavy loss that comes back once the rate has been taken back may be the console's own, so the rate
/// then stays low for this long. The first time it does not, or the planner would settle on channels
/// so slow that they outlast the download.
const HOLD: f64 = 4.0;

#[derive(Default)]
pub(super) struct SharedLink {
    /// Whether the edge says that a link is congested.
    pub congested: bool,
    /// Whether it says that one is tight, and whether leaves have been taken for fast because of that.
    pub tight: bool,
    pub has_guessed_leaves: bool,
    /// Samples that have shown congestion. The edge learns of a link's trouble from these.
    pub backoffs: u32,
    episode: Option<Episode>,
    restored_at: Option<f64>,
}

/// A run of back-offs.
struct Episode {
    before: Controller,
    last_backoff: f64,
    /// When the first rate may be taken back.
    held_until: f64,
}

impl SharedLink {
    /// Notes that the controller, which was in this state, has backed off.
    pub fn on_backoff(&mut self, now: f64, before: Controller, is_heavy: bool) {
        let earlier = self.episode.take().filter(|episode| now - episode.last_backoff < EPISODE);
        let before = earlier.map_or(before, |episode| episode.before);
        let is_back = self.restored_at.is_some_and(|at| now - at < EPISODE / 2.0);
        let held_until = if is_heavy && is_back { now + HOLD } else { now };
        self.episode = Some(Episode { before, last_backoff: now, held_until });
    }

    /// The state to go back to, if the link is to blame for the last back-offs.
    pub fn take_restored(&mut self, now: f64) -> Option<Controller> {
        let is_due = |episode: &mut Episode| {
            (episode.held_until..episode.last_backoff + EPISODE).contains(&now)
        };
        let congested = self.congested;
        let episode = self.episode.take_if(|episode| congested && is_due(episode))?;
        self.restored_at = Some(now);
        Some(episode.before)
    }
}
