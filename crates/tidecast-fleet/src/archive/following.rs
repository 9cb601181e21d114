//! Following an archive that has moved, until the edge's config names its new place.
//!
//! Only a move that the edge has heard of is followed. An edge that has not may have been restored, and stops.
//! The old place may be lost along with its mark, so the edges that a seeding reaches are also told the new one.
//!
//! Edges look for the marks with each request. One that has been told the new place asks there first, for as long as
//! its config names the old one. Once it has heard of a later ID, it asks first at the place that answered last, and
//! after a restart at its config's.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use tidecast_archive::Store;

use super::{Archive, ArchiveError, ArchiveReply, ArchiveRequest};

/// Opens the store that some marks lead to, each in the place that the last one names.
type Open = dyn Fn(&[String]) -> Option<Arc<dyn Store>> + Send + Sync;

/// The marks that a request has followed, each with the archive that it names.
type Trail = Vec<(String, Archive)>;

/// The archive that an edge's config names, and its successors.
pub struct Following {
    place: String,
    configured: Archive,
    open: Box<Open>,
    /// That of the last request.
    trail: Mutex<Trail>,
    /// Whether the last answer came by way of the place that the edge was told of.
    has_told_place_answered: AtomicBool,
}

impl Following {
    /// It has followed nothing yet from the `place` that is configured.
    pub fn new(
        place: String,
        configured: Archive,
        open: impl Fn(&[String]) -> Option<Arc<dyn Store>> + Send + Sync + 'static,
    ) -> Self {
        Self {
            place,
            configured,
            open: Box::new(open),
            trail: Mutex::default(),
            has_told_place_answered: false.into(),
        }
    }

    /// Does what an edge asks. It takes the way that a restarted edge would, so that a break in that shows.
    pub async fn perform(&self, request: ArchiveRequest) -> Result<ArchiveReply, ArchiveError> {
        let last = self.trail.lock().unwrap().clone();
        if request.is_checked {
            return self.follow(last.clone(), &last, &request).await;
        }
        let relocation = request.relocation.as_ref().filter(|it| it.from == self.place);
        let Some(told) = relocation.and_then(|it| self.step(&Trail::new(), it.to.clone(), &last))
        else {
            return self.follow(Trail::new(), &last, &request).await;
        };
        // An archive that it was not told of may be back in the old place, and either place may be silent.
        let is_told_first = relocation.is_some_and(|it| it.archive >= request.archive)
            || self.has_told_place_answered.load(Relaxed);
        let ask = async |is_told: bool| {
            let trail = Vec::from_iter(is_told.then(|| told.clone()));
            let reply = self.follow(trail, &last, &request).await;
            reply.inspect(|_| self.has_told_place_answered.store(is_told, Relaxed))
        };
        match ask(is_told_first).await {
            // The archive, or a later mark, may be in the other place.
            Err(
                fault @ (ArchiveError::Moved(_)
                | ArchiveError::Store(_)
                | ArchiveError::Replaced
                | ArchiveError::Empty),
            ) => ask(!is_told_first).await.map_err(|_| fault),
            other => other,
        }
    }

    async fn follow(
        &self,
        mut trail: Trail,
        last: &Trail,
        request: &ArchiveRequest,
    ) -> Result<ArchiveReply, ArchiveError> {
        loop {
            self.trail.lock().unwrap().clone_from(&trail);
            let archive = trail.last().map_or(&self.configured, |(_, archive)| archive);
            let moved = match (archive.perform(request.clone()).await, trail.last()) {
                (Err(moved @ ArchiveError::Moved(_)), _) => moved,
                (Err(ArchiveError::Empty), Some((place, _))) => {
                    return Err(ArchiveError::Moved(place.clone()));
                }
                (other, _) => return other,
            };
            let to = archive.moves().await?.pop().filter(|to| {
                to.id.is_some_and(|id| id <= request.archive)
                    && trail.iter().all(|(place, _)| *place != to.place)
            });
            trail.push(to.and_then(|to| self.step(&trail, to.place, last)).ok_or(moved)?);
        }
    }

    /// Opens the place that follows a trail, unless the `last` request has.
    fn step(&self, trail: &Trail, place: String, last: &Trail) -> Option<(String, Archive)> {
        let places = Vec::from_iter(trail.iter().map(|it| it.0.clone()).chain([place.clone()]));
        let opened = last.get(trail.len()).filter(|it| it.0 == place).map(|it| it.1.store.clone());
        let store = opened.or_else(|| (self.open)(&places))?;
        Some((place, Archive { store, ..self.configured.clone() }))
    }
}
