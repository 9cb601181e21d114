//! Following an archive that has moved, until the edge's config names its new place.
//!
//! Only a move that the edge has heard of is followed. An edge that has not may have been restored, and stops.

use std::sync::{Arc, Mutex};

use tidecast_archive::Store;

use super::{Archive, ArchiveError, ArchiveReply, ArchiveRequest};

/// Opens the store that some marks lead to, each in the place that the last one names.
type Open = dyn Fn(&[String]) -> Option<Arc<dyn Store>> + Send + Sync;

/// The archive that an edge's config names, and its successors.
pub struct Following {
    configured: Archive,
    open: Box<Open>,
    /// The marks that the last request followed, each with the archive that it names.
    trail: Mutex<Vec<(String, Archive)>>,
}

impl Following {
    /// It has followed nothing yet.
    pub fn new(
        configured: Archive,
        open: impl Fn(&[String]) -> Option<Arc<dyn Store>> + Send + Sync + 'static,
    ) -> Self {
        Self { configured, open: Box::new(open), trail: Mutex::default() }
    }

    /// Does what an edge asks. It takes the way that a restarted edge would, so that a break in that shows.
    pub async fn perform(&self, request: ArchiveRequest) -> Result<ArchiveReply, ArchiveError> {
        let last = self.trail.lock().unwrap().clone();
        let mut trail = if request.is_checked { last.clone() } else { Vec::new() };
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
            let mut places = Vec::from_iter(trail.iter().map(|(place, _)| place.clone()));
            let to = archive.moves().await?.pop().filter(|to| {
                to.id.is_some_and(|id| id <= request.archive) && !places.contains(&to.place)
            });
            let place = to.ok_or(moved.clone())?.place;
            places.push(place.clone());
            let opened =
                last.get(trail.len()).filter(|it| it.0 == place).map(|it| it.1.store.clone());
            let store = opened.or_else(|| (self.open)(&places)).ok_or(moved)?;
            trail.push((place, Archive { store, ..self.configured.clone() }));
        }
    }
}
