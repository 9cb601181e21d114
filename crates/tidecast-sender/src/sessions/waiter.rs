//! A console that waits for its title to be published or released.
//!
//! It keeps its connection, so the release costs no handshake, and a new time reaches it at once.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::Name;
use tidecast_wire::message::{Notice, Release, ToConsole};
use tidecast_wire::processor::prefetch;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::{Time, TimeOfDay};

use super::admission::{keeps_members, released, standing};
use super::connections::Tell;
use super::identity::Identity;
use super::silence::hold_off;
use crate::base::moment::Moment;
use crate::base::places::Place;
use crate::base::tuning::{OFFER_OVERDUE, WAITING_FILL};
use crate::census::Counted;
use crate::channels::shared::{FleetView, SharedState};

pub(super) struct Waiter {
    pub identity: Identity,
    place: Arc<Place>,
    _counted: Counted,
    /// The release time that it was last told, which is `None` for a title that is unknown.
    told: Option<Option<u64>>,
    /// Since when its title has been released, and how often it has been told to hold off.
    due: Option<(Time, u32)>,
}

/// Spares a waiter its reviews, which would be most of its cost, while they could find nothing new.
#[derive(Clone, Copy, Default)]
pub(super) struct Rest {
    outlook: Outlook,
    /// When its token next needs attention, in seconds since 1970.
    until: u64,
}

/// A digest of what all waiters' reviews depend on.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Outlook(u64);

impl Outlook {
    pub fn new(
        (moment, time): (Moment<'_>, TimeOfDay),
        (shared, fleet_view): (&SharedState, &FleetView),
    ) -> Self {
        let (catalogue, mut digest) = (moment.catalogue, DefaultHasher::new());
        for title in catalogue.titles.values() {
            (title.withdrawn, title.release_at.filter(|at| time.earliest < *at)).hash(&mut digest);
        }
        for branch in catalogue.branches.values() {
            (branch.current(time.earliest), &branch.next).hash(&mut digest);
        }
        (catalogue.revoked.len(), catalogue.token_keys.as_ref().map(|keys| keys.len()))
            .hash(&mut digest);
        (keeps_members(moment, fleet_view).is_ok(), has_room(shared)).hash(&mut digest);
        // Whatever else may end a wait, such as a lost place, is found once in each epoch.
        catalogue.epochs.last().map(|epoch| epoch.sequence).hash(&mut digest);
        Self(digest.finish())
    }
}

impl Rest {
    pub fn lasts(self, outlook: Outlook, time: TimeOfDay) -> bool {
        self.outlook == outlook && time.latest < self.until
    }
}

impl Waiter {
    pub fn new(identity: Identity, place: Arc<Place>, link: &Name, shared: &SharedState) -> Self {
        shared.stats.waiting.add(1);
        let _counted = Counted::waiting(&shared.stats.census, &identity.name, link);
        Self { identity, place, _counted, told: None, due: None }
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
        (moment, time): (Moment<'_>, TimeOfDay),
        (shared, fleet_view): (&SharedState, &FleetView),
        tell: Tell<'_>,
    ) -> Result<bool, Refusal> {
        self.identity.check(moment.catalogue, time)?;
        self.identity.follow_branch(moment.catalogue, time);
        if self.place.is_lost() {
            return Err(Refusal::Superseded);
        }
        let (reason, at) = match standing(moment, fleet_view, &self.identity) {
            Ok(title) if released(title, &self.identity, time.earliest).is_ok() => {
                // It asks for nothing, so an edge that has no time for it must say so unasked.
                let (since, holds) = self.due.get_or_insert((moment.now, 0));
                if moment.now - *since >= OFFER_OVERDUE * (*holds).max(1) {
                    *holds += 1;
                    if self.told.replace(title.release_at) != Some(title.release_at) {
                        // It would otherwise sleep until the later time that it was told.
                        let at = title.release_at.unwrap_or(time.earliest);
                        tell(ToConsole::Own(Notice::Wait(Some(Release {
                            at,
                            left: Duration::ZERO,
                        }))));
                    }
                    tell(ToConsole::Own(hold_off()));
                    self.identity.warn_of_expiry(time, tell);
                }
                return Ok(true);
            }
            Ok(title) => (Refusal::NotReleased, title.release_at),
            Err(Refusal::UnknownTitle) => (Refusal::UnknownTitle, None),
            Err(reason) => return Err(reason),
        };
        self.due = None;
        if self.told.replace(at) != Some(at) {
            shared.stats.count_refusal(reason);
            let release = |at| Release { at, left: Duration::from_secs(at - time.earliest) };
            tell(ToConsole::Own(Notice::Wait(at.map(release))));
        }
        self.identity.warn_of_expiry(time, tell);
        if has_room(shared) { Ok(false) } else { Err(reason) }
    }

    /// Has its next review tell it of its release afresh.
    pub fn tell_again(&mut self) {
        (self.told, self.due) = (None, None);
    }

    /// Whether it should have had its offer by now.
    pub fn is_overdue(&self) -> bool {
        self.due.is_some_and(|(_, holds)| holds > 0)
    }

    /// The console checks that its edge is there, which the acknowledgement shows. If its title is
    /// unknown, the wait that it was told has run out, so its next review tells it again.
    pub fn hear_check(&mut self, rest: &mut Rest) {
        if self.told.take_if(|at| at.is_none()).is_some() {
            *rest = Rest::default();
        }
    }

    /// The rest that follows a review which found its title held back.
    pub fn rest(&self, outlook: Outlook) -> Rest {
        Rest { outlook, until: self.identity.next_news() }
    }

    /// How long its title is still held back, as far as it has been told.
    pub fn left(&self, time: TimeOfDay) -> Duration {
        let seconds = |at: u64| Duration::from_secs(at.saturating_sub(time.earliest));
        self.told.flatten().map_or(Duration::MAX, seconds)
    }
}

/// Whether the edge has room for one of its consoles to wait.
fn has_room(shared: &SharedState) -> bool {
    shared.stats.connections.get() as f64 <= WAITING_FILL * shared.most_connections() as f64
}
