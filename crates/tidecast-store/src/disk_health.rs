//! Watches the edge's disk, and says what is wrong with it.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::{IteratorRandom, SliceRandom};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::folder::{KEEP_FREE, free_bytes};
use crate::read_times::Debounce;
use crate::{Store, StoredObject, blocking, lock};

const SAMPLE: Duration = Duration::from_millis(500);
/// The least time between two reads that only test the disk.
const PROBE_GAP: Duration = Duration::from_secs(2);
/// Copies that are looked for on disk in each of those gaps.
const LOOKED_FOR: usize = 256;
/// How long an operator waits for copies to be tested.
const PROBE_ALL_FOR: Duration = Duration::from_secs(1);
/// Objects always leave more than this, so something else has taken the log's room.
const FULL_BELOW: u64 = KEEP_FREE / 2;

/// What is wrong with an edge's disk, each in words for the operator.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DiskHealth {
    /// It has hardly any room left.
    pub full: Option<String>,
    /// It would not take an object that the fleet has published.
    pub not_storing: Option<String>,
    /// It reads too slowly for what it is asked.
    pub slow: Option<String>,
    /// Most of its reads fail.
    pub failing: Option<String>,
}

/// Keeps the store's [`DiskHealth`] current. Only the first of its tasks never touches the disk,
/// so that one goes on when the disk hangs.
pub(crate) async fn watch(store: &Store) {
    let idle = Notify::new();
    tokio::join!(
        judge_reads(store, &idle),
        probe(store, &idle),
        measure_room(store),
        find_deleted(store)
    );
}

async fn judge_reads(store: &Store, idle: &Notify) {
    let (mut slow, mut failing) = (Debounce::default(), Debounce::default());
    loop {
        sleep(SAMPLE).await;
        let (sample, now) = (store.0.disk.read_times.take(), Instant::now());
        if sample.is_empty() {
            idle.notify_waiters();
        } else {
            slow.note(now, sample.slowness(slow.cause(now).is_some()));
            failing.note(now, sample.failure());
        }
        let mut health = lock(&store.0.disk_health);
        (health.slow, health.failing) = (slow.cause(now), failing.cause(now));
    }
}

/// Reads a block now and then while nothing else does, so that an idle disk is judged too.
async fn probe(store: &Store, idle: &Notify) {
    loop {
        idle.notified().await;
        let object = whole_copies(store, 1).pop();
        blocking(move || object.map(|object| object.probe_at_random())).await;
        sleep(PROBE_GAP).await;
    }
}

/// A copy that is deleted can still be read through its open files, and one that is cut short may not
/// be read for long. Neither must count as a copy.
async fn find_deleted(store: &Store) {
    loop {
        sleep(PROBE_GAP).await;
        let objects = whole_copies(store, LOOKED_FOR);
        blocking(move || {
            let gone = objects.iter().filter(|one| {
                let (folder, id) = (&one.disk.folder, one.id());
                !folder.has_whole(&id).unwrap_or(false)
                    || one
                        .row_sets()
                        .iter()
                        .any(|rows| rows.is_sealed() && !folder.has_precoded(&id, &rows.layout))
            });
            for object in gone {
                object.reopen();
                object.probe_end();
            }
        })
        .await;
    }
}

/// Tests every whole copy, or as many as there is time for. It does not return while a read hangs.
pub(crate) async fn probe_all(store: &Store) {
    let count = store.entries().len();
    let (mut objects, started) = (whole_copies(store, count), Instant::now());
    objects.shuffle(&mut rand::rng());
    blocking(move || {
        for object in objects.iter().take_while(|_| started.elapsed() < PROBE_ALL_FOR) {
            object.reopen();
            object.probe_end();
            object.probe_at_random();
        }
    })
    .await;
}

/// Up to `most` whole copies, chosen at random.
fn whole_copies(store: &Store, most: usize) -> Vec<Arc<StoredObject>> {
    let entries = store.entries();
    let whole = entries.values().map(|entry| &entry.object).filter(|object| object.is_whole());
    whole.cloned().choose_multiple(&mut rand::rng(), most)
}

async fn measure_room(store: &Store) {
    loop {
        let data_dir = store.0.data_dir.clone();
        let full = blocking(move || fullness(&data_dir)).await;
        lock(&store.0.disk_health).full = full;
        sleep(SAMPLE).await;
    }
}

fn fullness(data_dir: &Path) -> Option<String> {
    let free = free_bytes(&rustix::fs::statvfs(data_dir).ok()?);
    (free < FULL_BELOW)
        .then(|| format!("its disk is full: {} has {free} bytes free", data_dir.display()))
}
