//! A console that waits for its title to be published or released.
//!
//! It keeps its connection, so the release costs no handshake, and a new time reaches it at once.

use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::message::{Notice, Release, ToConsole};
use tidecast_wire::prefetch::prefetch;
use tidecast_wire::refusal::Refusal;

use super::admission::{released, standing};
use super::connections::Tell;
use super::identity::Identity;
use crate::base::moment::Moment;
use crate::base::places::Place;
use crate::base::tuning::WAITING_FILL;
use crate::channels::shared::{FleetView, SharedState};

pub(super) struct Waiter {
    pub identity: Identity,
    place: Arc<Place>,
    /// The release time that it was last told, which is `None` for a title that is unknown.
    told: Option<Option<u64>>,
}

impl Waiter {
    pub fn new(identity: Identity, place: Arc<Place>, shared: &SharedState) -> Self {
        shared.stats.waiting.add(1);
        Self { identity, place, told: None }
    }

    /// Starts to load what it keeps elsewhere in memory.
    pub fn prefetch_parts(&self) {
        prefetch(self.identity.name.as_str());
        prefetch(&*self.place);
    }

    /// Ends its wait. The caller must give its place to a session, or back.
    pub fn end(self, shared: &SharedState) -> (Identity, Arc<Place>) {
        shared.stats.waiting.give_one_back();
        (self.identity, self.place)
    }

    /// Tells the console whatever is new. Returns whether its title is released, or else why it
    /// can wait here no longer.
    pub fn review(
        &mut self,
        (moment, wall_clock): (Moment<'_>, u64),
        (shared, fleet_view): (&SharedState, &FleetView),
        tell: Tell<'_>,
    ) -> Result<bool, Refusal> {
        self.identity.check(moment.catalogue, wall_clock)?;
        if self.place.is_lost() {
            return Err(Refusal::Superseded);
        }
        let (reason, at) = match standing(moment, fleet_view, &self.identity) {
            Ok(title) if released(title, &self.identity, wall_clock).is_ok() => return Ok(true),
            Ok(title) => (Refusal::NotReleased, title.release_at),
            Err(Refusal::UnknownTitle) => (Refusal::UnknownTitle, None),
            Err(reason) => return Err(reason),
        };
        if self.told.replace(at) != Some(at) {
            shared.stats.count_refusal(reason);
            let release = |at| Release { at, left: Duration::from_secs(at - wall_clock) };
            tell(ToConsole::Own(Notice::Wait(at.map(release))));
        }
        self.identity.tell_news(moment.catalogue, wall_clock, tell);
        let others = shared.stats.connections.get().saturating_sub(1);
        let has_room = (others as f64) < WAITING_FILL * shared.limits.connections as f64;
        if has_room { Ok(false) } else { Err(reason) }
    }

    /// How long its title is still held back, as far as it has been told.
    pub fn left(&self, wall_clock: u64) -> Duration {
        let seconds = |at: u64| Duration::from_secs(at.saturating_sub(wall_clock));
        self.told.flatten().map_or(Duration::MAX, seconds)
    }
}
