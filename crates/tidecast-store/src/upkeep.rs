//! Keeps the store in step with the catalogue: starts copies, tends them and frees them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tidecast_fleet::Fleet;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::object::Holding;
use crate::peers::Peers;
use crate::precode::Precoding;
use crate::retention::Listing;
use crate::store::Entry;
use crate::{Store, StoredObject, blocking, fill, heal, lock, precode, scrub};

const TICK: Duration = Duration::from_millis(500);
/// How long a disk that would not take an object is left alone.
const RETRY: Duration = Duration::from_secs(5);

/// Copies that are filled at once, and as many that are healed and scrubbed. Others take turns, so
/// that an empty disk needs no more files, threads and streams for many objects than for few.
const AT_ONCE: usize = 16;

pub(crate) async fn run(store: Store, fleet: Fleet) {
    let mut catalogues = fleet.catalogue();
    let peers = Peers { fleet: fleet.clone(), this_edge: store.0.edge };
    let turns = Arc::new([AT_ONCE, AT_ONCE, AT_ONCE, precode::at_once()].map(Semaphore::new));
    let mut upkeep = Upkeep { store, peers, turns, tasks: HashMap::new(), failed: HashMap::new() };
    loop {
        // In this order, so that the catalogue is no older than the read that made the edge current,
        // and the doubts are no older than the catalogue.
        let is_current = fleet.status().current;
        let catalogue = catalogues.borrow_and_update().clone();
        upkeep.step(&catalogue, &fleet.objects_in_doubt(), is_current).await;
        tokio::select! {
            Ok(()) = catalogues.changed() => {}
            () = upkeep.store.0.changed.notified() => {}
            () = sleep(TICK) => {}
        }
    }
}

struct Upkeep {
    store: Store,
    peers: Peers,
    /// For filling, healing, scrubbing and precoding.
    turns: Arc<[Semaphore; 4]>,
    tasks: HashMap<Layout, (Arc<StoredObject>, AbortOnDropHandle<()>)>,
    /// The objects that the disk would not take: why, and when to try again.
    failed: HashMap<Layout, (String, Instant)>,
}

impl Upkeep {
    async fn step(
        &mut self,
        catalogue: &Catalogue,
        in_doubt: &HashSet<ObjectId>,
        is_current: bool,
    ) {
        let layouts = |withdrawn| -> HashSet<Layout> {
            let titles = catalogue.titles.values().filter(|title| title.withdrawn == withdrawn);
            titles.map(|title| title.layout.stored()).collect()
        };
        let (listed, withdrawn) = (layouts(false), layouts(true));
        for layout in &listed {
            if self.store.copy(layout).is_none()
                && self.failed.get(layout).is_none_or(|(_, retry_at)| *retry_at <= Instant::now())
                && let Err(error) = self.store.hold(*layout).await
            {
                self.give_up_for_now(layout, &error.to_string());
            }
        }

        let mut spent = Vec::new();
        for (layout, entry) in self.store.entries().iter_mut() {
            let listing = match () {
                () if listed.contains(layout) => Listing::Listed,
                () if in_doubt.contains(&layout.object()) => Listing::InDoubt,
                () if withdrawn.contains(layout) => Listing::Withdrawn,
                () => Listing::Absent,
            };
            entry.retention.review(listing);
            let verdict = is_current.then_some(listing);
            if is_spent(entry, verdict) {
                spent.push((entry.object.clone(), verdict));
            } else if listing == Listing::Listed || entry.holds > 0 {
                let tended = self.tasks.get(layout).map(|(object, _)| object);
                if !tended.is_some_and(|object| Arc::ptr_eq(object, &entry.object)) {
                    let (store, object) = (self.store.clone(), entry.object.clone());
                    let task = tend(store, object.clone(), self.peers.clone(), self.turns.clone());
                    self.tasks
                        .insert(*layout, (object, AbortOnDropHandle::new(tokio::spawn(task))));
                }
            }
        }
        for (object, verdict) in spent {
            self.free(object, verdict).await;
        }

        let is_growing = |layout| self.store.copy(&layout).is_some_and(|c| c.held_blocks() > 0);
        self.failed.retain(|layout, _| listed.contains(layout) && !is_growing(*layout));
        let not_precoded =
            self.tasks.values().filter_map(|(object, _)| match &*lock(&object.precoding) {
                Precoding::Failed(cause) => Some(cause.clone()),
                _ => None,
            });
        let cause = self.failed.values().map(|(cause, _)| cause.clone()).chain(not_precoded).min();
        lock(&self.store.0.disk_health).not_storing =
            cause.map(|cause| format!("it can't store a title: {cause}"));
    }

    async fn free(&mut self, object: Arc<StoredObject>, verdict: Option<Listing>) {
        let (store, layout) = (self.store.clone(), object.layout());
        // An unpublished object in a shared folder may be an import that awaits its publish.
        let mut whole_too = !store.0.folder_is_shared || verdict == Some(Listing::Withdrawn);
        if let Holding::Failed(reason) = object.holding() {
            self.give_up_for_now(&layout, &reason);
            // What is left of a whole copy is the start of the next.
            whole_too &= verdict == Some(Listing::Withdrawn);
        }
        self.tasks.remove(&layout);
        let removed = blocking(move || {
            let _reshaping = lock(&store.0.reshaping);
            let mut entries = store.entries();
            let is_same = |entry: &&Entry| Arc::ptr_eq(&entry.object, &object);
            if entries.get(&layout).filter(is_same).is_none_or(|entry| !is_spent(entry, verdict)) {
                return Ok(());
            }
            entries.remove(&layout);
            drop(entries);
            tracing::info!(object = %layout.object(), "letting go of an object");
            object.delete(whole_too)
        });
        if let Err(error) = removed.await {
            tracing::error!(object = %layout.object(), %error, "can't free an object");
        }
    }

    fn give_up_for_now(&mut self, layout: &Layout, reason: &str) {
        tracing::error!(object = %layout.object(), reason, "can't store an object");
        self.failed.insert(*layout, (reason.to_owned(), Instant::now() + RETRY));
    }
}

/// Whether a copy should go. `verdict` is what the catalogue says of it, if that can be trusted.
fn is_spent(entry: &Entry, verdict: Option<Listing>) -> bool {
    let is_whole = match entry.object.holding() {
        _ if entry.holds > 0 => return false,
        Holding::Failed(_) => return true,
        holding => holding == Holding::Whole,
    };
    verdict.is_some_and(|listing| entry.retention.is_spent(Instant::now(), listing, is_whole))
}

async fn tend(store: Store, object: Arc<StoredObject>, peers: Peers, turns: Arc<[Semaphore; 4]>) {
    let [fills, heals, scrubs, precodes] = &*turns;
    // Healing starts with the fill, because blocks can rot before the last one arrives.
    tokio::join!(
        fill::fill(&object, &peers, fills),
        heal::heal(&object, &peers, heals),
        precode::keep_precoded(&object, precodes),
        scrub::follow_readers(&object, scrubs),
        store.0.scrubs.keep_checking(&object),
    );
}
