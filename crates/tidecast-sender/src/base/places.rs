//! An edge's places for connections, and how many of them one identity may take.
//!
//! The newest connection always gets in, because the edge can't tell a console's dead connections
//! from its live ones until they time out.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use super::count::Count;
use super::lock::lock;
use tidecast_wire::ids::ConsoleId;

/// The most connections that one identity may have to one edge. Each download takes one.
pub const CONNECTIONS_PER_IDENTITY: usize = 8;

/// Each identity's places, oldest first.
#[derive(Default)]
pub struct Places(Mutex<BTreeMap<ConsoleId, Vec<Arc<Place>>>>);

/// One connection's place. Any session table may change it, so its own session table looks before it serves.
pub struct Place {
    lost: AtomicBool,
}

impl Place {
    /// Whether it has gone to a newer connection.
    pub fn is_lost(&self) -> bool {
        self.lost.load(Relaxed)
    }
}

impl Places {
    /// Takes one of the edge's `limit` places, or the identity's oldest if it has all that it may.
    pub fn take(&self, console: &ConsoleId, (taken, limit): (&Count, u64)) -> Option<Arc<Place>> {
        let mut identities = lock(&self.0);
        match identities.get_mut(console).filter(|held| held.len() >= CONNECTIONS_PER_IDENTITY) {
            Some(held) => held.remove(0).lost.store(true, Relaxed),
            None => taken.take_one_of(limit).then_some(())?,
        }
        let place = Arc::new(Place { lost: false.into() });
        identities.entry(console.clone()).or_default().push(place.clone());
        Some(place)
    }

    pub fn give_back(&self, console: ConsoleId, place: &Arc<Place>, taken: &Count) {
        let mut identities = lock(&self.0);
        if let (false, Entry::Occupied(mut held)) = (place.is_lost(), identities.entry(console)) {
            taken.give_one_back();
            held.get_mut().retain(|other| !Arc::ptr_eq(other, place));
            if held.get().is_empty() {
                held.remove();
            }
        }
    }
}
