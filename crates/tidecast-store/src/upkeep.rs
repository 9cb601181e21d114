//! Keeps the store in step with the catalogue: starts copies, tends them and frees them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tidecast_fleet::Fleet;
use tidecast_wire::catalogue::{Catalogue, EPOCH_LEAD, EPOCH_LENGTH};
use tidecast_wire::layout::Layout;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::object::Holding;
use crate::peers::Peers;
use crate::precode::Precoding;
use crate::store::Entry;
use crate::{Store, StoredObject, blocking, fill, heal, lock, precode, scrub};

const TICK: Duration = Duration::from_millis(500);
/// How long a disk that would not take an object is left alone.
const RETRY: Duration = Duration::from_secs(5);
/// How long a partial copy outlives its publish, for the client to come back or the log to list it.
const PARTIAL_GRACE: Duration = Duration::from_secs(5);
/// A whole copy may have counted toward a majority. An edge with a lease has seen all that was
/// committed a lead and an epoch ago, so after this long it would know of the title.
const WHOLE_GRACE: Duration = EPOCH_LEAD.saturating_add(EPOCH_LENGTH.saturating_mul(2));

/// Copies that are filled at once, and as many that are healed and scrubbed. Others take turns, so
/// that an empty disk needs no more files, threads and streams for many objects than for few.
const AT_ONCE: usize = 16;

pub(crate) async fn run(store: Store, fleet: Fleet) {
    let mut catalogues = fleet.catalogue();
    let peers = Peers { fleet: fleet.clone(), this_edge: store.0.edge };
    let turns = Arc::new([AT_ONCE, AT_ONCE, AT_ONCE, precode::at_once()].map(Semaphore::new));
    let mut upkeep = Upkeep { store, peers, turns, tasks: HashMap::new(), failed: HashMap::new() };
    loop {
        // In this order, so that the catalogue is no older than the lease.
        let leased = fleet.status().epoch.is_some();
        let catalogue = catalogues.borrow_and_update().clone();
        upkeep.step(&catalogue, leased).await;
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
    async fn step(&mut self, catalogue: &Catalogue, leased: bool) {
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
            let listed = listed.contains(layout);
            if listed {
                entry.unlisted_since = None;
            }
            if is_spent(entry, leased && !listed) {
                spent.push(entry.object.clone());
            } else if listed || entry.holds > 0 {
                let tended = self.tasks.get(layout).map(|(object, _)| object);
                if !tended.is_some_and(|object| Arc::ptr_eq(object, &entry.object)) {
                    let (store, object) = (self.store.clone(), entry.object.clone());
                    let task = tend(store, object.clone(), self.peers.clone(), self.turns.clone());
                    self.tasks
                        .insert(*layout, (object, AbortOnDropHandle::new(tokio::spawn(task))));
                }
            }
        }
        for object in spent {
            self.free(object, &withdrawn).await;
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

    async fn free(&mut self, object: Arc<StoredObject>, withdrawn: &HashSet<Layout>) {
        let (store, layout) = (self.store.clone(), object.layout());
        if let Holding::Failed(reason) = object.holding() {
            self.give_up_for_now(&layout, &reason);
        }
        // An unpublished object in a shared folder may be an import that awaits its publish.
        let whole_too = !store.0.folder_is_shared || withdrawn.contains(&layout);
        self.tasks.remove(&layout);
        let removed = blocking(move || {
            let _reshaping = lock(&store.0.reshaping);
            let mut entries = store.entries();
            let is_same = |entry: &&Entry| Arc::ptr_eq(&entry.object, &object);
            if entries.get(&layout).filter(is_same).is_none_or(|entry| !is_spent(entry, true)) {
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

/// Whether a copy should go. `unlisted` means that a current catalogue has no use for it.
fn is_spent(entry: &Entry, unlisted: bool) -> bool {
    let grace = match entry.object.holding() {
        _ if entry.holds > 0 => return false,
        Holding::Failed(_) => return true,
        Holding::Partial(_) => PARTIAL_GRACE,
        Holding::Whole => WHOLE_GRACE,
    };
    unlisted && entry.unlisted_since.is_none_or(|since| since.elapsed() >= grace)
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
