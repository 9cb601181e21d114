//! What each of an edge's threads works from.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tidecast_fleet::Fleet;
use tidecast_sender::{Moment, SharedState};
use tidecast_store::Store;
use tidecast_wire::catalogue::Catalogue;
use tokio::sync::watch;

use crate::{Fingerprints, Stats};

#[derive(Clone)]
pub(crate) struct Context {
    pub fleet: Fleet,
    pub store: Store,
    pub fingerprints: Fingerprints,
    pub shared: Arc<SharedState>,
    pub stats: Arc<Stats>,
    pub draining: watch::Receiver<bool>,
    pub stop: Arc<AtomicBool>,
}

impl Context {
    pub fn is_stopping(&self) -> bool {
        self.stop.load(Relaxed)
    }
}

/// One thread's copy of the catalogue, and its clocks.
pub(crate) struct View {
    fleet: Fleet,
    updates: watch::Receiver<Arc<Catalogue>>,
    catalogue: Arc<Catalogue>,
}

impl View {
    pub fn new(fleet: &Fleet) -> Self {
        let mut updates = fleet.catalogue();
        let catalogue = updates.borrow_and_update().clone();
        Self { fleet: fleet.clone(), updates, catalogue }
    }

    pub fn moment(&mut self) -> Moment<'_> {
        if self.updates.has_changed().unwrap_or(false) {
            self.catalogue = self.updates.borrow_and_update().clone();
        }
        let now = tidecast_net::now();
        Moment { now, fleet_now: self.fleet.fleet_time(now), catalogue: &self.catalogue }
    }
}
