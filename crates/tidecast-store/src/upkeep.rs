//! Keeps the store in step with the catalogue: starts copies, tends them and frees them.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use tidecast_fleet::Fleet;
use tidecast_wire::catalogue::Title;
use tidecast_wire::ids::ObjectId;
use tidecast_wire::layout::Layout;
use tidecast_wire::studio::{CopyId, StudioId};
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
    let peers = Peers { fleet: fleet.clone(), store: store.clone() };
    let turns = Arc::new([AT_ONCE, AT_ONCE, AT_ONCE, precode::at_once()].map(Semaphore::new));
    let mut upkeep = Upkeep { store, peers, turns, tasks: HashMap::new(), failed: HashMap::new() };
    loop {
        catalogues.mark_unchanged();
        upkeep.step(&Needs::of(&fleet)).await;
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
    tasks: HashMap<CopyId, (Arc<StoredObject>, AbortOnDropHandle<()>)>,
    /// The objects that the disk would not take: why, and when to try again.
    failed: HashMap<CopyId, (String, Instant)>,
}

/// What the fleet needs of this edge's store at one moment.
struct Needs {
    /// What it must have a copy of.
    listed: HashSet<CopyId>,
    /// The same with their titles' [coded](Layout::coded) layouts, and those that only withdrawn titles have.
    precoded: HashSet<CopyId>,
    outdated: HashSet<CopyId>,
    /// What it must keep a whole copy of. One that only votes now may have the last.
    wanted: HashSet<(Option<StudioId>, ObjectId)>,
    withdrawn: HashSet<CopyId>,
    is_complete: bool,
}

impl Needs {
    fn of(fleet: &Fleet) -> Self {
        let (outlook, status) = (fleet.outlook(), fleet.status());
        let keeps_titles =
            !status.only_votes || fleet.catalogue().borrow().edges.contains_key(&status.edge);
        let wanted = || outlook.wanted().map(|(_, title)| title.copy().stored());
        let coded = |title: &Title| CopyId { layout: title.layout.coded(), ..title.copy() };
        let in_use = HashSet::from_iter(outlook.wanted().map(|(_, title)| coded(title)));
        let outdated = outlook.withdrawn().map(|title| coded(title));
        Self {
            listed: wanted().filter(|_| keeps_titles).collect(),
            outdated: outdated.filter(|it| outlook.is_complete && !in_use.contains(it)).collect(),
            precoded: if keeps_titles { in_use } else { HashSet::new() },
            wanted: wanted().map(|id| (id.studio, id.layout.object())).collect(),
            withdrawn: outlook.withdrawn().map(|title| title.copy().stored()).collect(),
            is_complete: outlook.is_complete,
        }
    }

    fn listing(&self, id: &CopyId) -> Listing {
        match () {
            () if self.listed.contains(id) => Listing::Listed,
            () if self.wanted.contains(&(id.studio, id.layout.object())) => Listing::InDoubt,
            () if self.withdrawn.contains(id) => Listing::Withdrawn,
            () => Listing::Absent,
        }
    }

    /// The same, if that can be trusted.
    fn verdict(&self, id: &CopyId) -> Option<Listing> {
        self.is_complete.then(|| self.listing(id))
    }
}

impl Upkeep {
    async fn step(&mut self, needs: &Needs) {
        let listed = &needs.listed;
        for title in &needs.precoded {
            let id = &title.stored();
            if let Some(copy) = self.store.copy(id) {
                copy.precode_for(&title.layout);
            } else if self.failed.get(id).is_none_or(|(_, retry_at)| *retry_at <= Instant::now())
                && let Err(error) = self.store.hold_precoded(*title).await
            {
                self.give_up_for_now(id, &error.to_string());
            }
        }

        for title in needs.outdated.iter().filter(|title| listed.contains(&title.stored())) {
            self.free_rows(title).await;
        }

        let mut spent = Vec::new();
        for (id, entry) in self.store.entries().iter_mut() {
            let listing = needs.listing(id);
            entry.retention.review(listing);
            entry.is_listed = listing == Listing::Listed;
            if is_spent(entry, needs.verdict(id)) {
                spent.push(entry.object.clone());
            } else if listing == Listing::Listed || entry.holds > 0 {
                let tended = self.tasks.get(id).map(|(object, _)| object);
                if !tended.is_some_and(|object| Arc::ptr_eq(object, &entry.object)) {
                    let (store, object) = (self.store.clone(), entry.object.clone());
                    let task = tend(store, object.clone(), self.peers.clone(), self.turns.clone());
                    self.tasks.insert(*id, (object, AbortOnDropHandle::new(tokio::spawn(task))));
                }
            }
        }
        let began = Instant::now();
        for object in spent {
            self.free(object).await;
            // New titles must not wait for a disk that deletes slowly.
            if began.elapsed() > TICK {
                self.store.0.changed.notify_one();
                break;
            }
        }

        let is_growing = |id| self.store.copy(&id).is_some_and(|c| c.held_blocks() > 0);
        self.failed.retain(|id, _| listed.contains(id) && !is_growing(*id));
        let not_precoded =
            self.tasks.values().flat_map(|(object, _)| object.row_sets()).filter_map(|rows| {
                match &*lock(&rows.precoding) {
                    Precoding::Failed(cause) => Some(cause.clone()),
                    _ => None,
                }
            });
        let cause = self.failed.values().map(|(cause, _)| cause.clone()).chain(not_precoded).min();
        lock(&self.store.0.disk_health).not_storing =
            cause.map(|cause| format!("it can't store a title: {cause}"));
    }

    async fn free(&mut self, object: Arc<StoredObject>) {
        let (store, fleet, id) = (self.store.clone(), self.peers.fleet.clone(), object.id());
        if let Holding::Failed(reason) = object.holding() {
            self.give_up_for_now(&id, &reason);
        }
        self.tasks.remove(&id);
        let verdict = move || Needs::of(&fleet).verdict(&id);
        let removed = blocking(move || delete_if_spent(&store, &object, verdict));
        if let Err(error) = removed.await {
            tracing::error!(object = %id.layout.object(), %error, "can't free an object");
        }
    }

    /// Deletes a withdrawn title's precoded rows, from a copy that stays for a title with other runs.
    async fn free_rows(&self, title: &CopyId) {
        let (store, id, layout) = (self.store.clone(), title.stored(), title.layout);
        let Some(copy) = store.copy(&id).filter(|it| it.row_set(&layout).is_some()) else { return };
        if let Err(error) = blocking(move || delete_rows_unless_held(&store, &copy, &layout)).await
        {
            tracing::error!(object = %layout.object(), %error, "can't free precoded rows");
        }
    }

    fn give_up_for_now(&mut self, id: &CopyId, reason: &str) {
        tracing::error!(object = %id.layout.object(), reason, "can't store an object");
        self.failed.insert(*id, (reason.to_owned(), Instant::now() + RETRY));
    }
}

fn delete_rows_unless_held(
    store: &Store,
    copy: &StoredObject,
    layout: &Layout,
) -> std::io::Result<()> {
    let _reshaping = lock(&store.0.reshaping);
    let is_held = store.entries().get(&copy.id()).is_some_and(|entry| entry.holds > 0);
    if is_held { Ok(()) } else { copy.delete_row_set(layout) }
}

/// Earlier deletions may have taken long, so this asks for the `verdict` only once no publish can begin.
fn delete_if_spent(
    store: &Store,
    object: &Arc<StoredObject>,
    verdict: impl FnOnce() -> Option<Listing>,
) -> std::io::Result<()> {
    let _reshaping = lock(&store.0.reshaping);
    let (verdict, id, mut entries) = (verdict(), object.id(), store.entries());
    let is_same = |entry: &&Entry| Arc::ptr_eq(&entry.object, object);
    if entries.get(&id).filter(is_same).is_none_or(|entry| !is_spent(entry, verdict)) {
        return Ok(());
    }
    entries.remove(&id);
    drop(entries);
    tracing::info!(object = %id.layout.object(), "letting go of an object");
    // An unpublished object in a shared folder may be an import that awaits its publish, and what is left of a whole
    // copy that has failed is the start of the next.
    let may_be_of_use = store.0.folder_is_shared || matches!(object.holding(), Holding::Failed(_));
    object.delete(!may_be_of_use || verdict == Some(Listing::Withdrawn))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_copy_goes_by_what_the_fleet_needs_when_its_turn_comes() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::of_relay(folder.path(), None).unwrap();
        let id = CopyId::common(Layout::new(ObjectId([1; 32]), 1 << 20, 16).unwrap());
        let object = store.hold_now(&id, None).unwrap().object.clone();
        sleep(Duration::from_secs(60)).await;
        for (listing, stays) in [(Listing::Listed, true), (Listing::Withdrawn, false)] {
            let verdict = || {
                assert!(store.0.reshaping.try_lock().is_err(), "a publish could still begin");
                Some(listing)
            };
            delete_if_spent(&store, &object, verdict).unwrap();
            assert_eq!(store.copy(&id).is_some(), stays);
        }
    }
}
