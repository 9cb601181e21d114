//! Looks through a copy for rot: when a reader has met some, and from time to time.

use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::BlockIndex;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep};

use crate::{StoredObject, blocking, transfer};

/// How often a copy is checked if the config does not say.
const EVERY: Duration = Duration::from_secs(24 * 3600);
/// A scrub rests this many times as long as it works, leaving the disk and cores to the channels.
const REST: u32 = 2;
/// Shorter rests are saved up, since timers would stretch them.
const SHORTEST_REST: Duration = Duration::from_millis(10);
/// The least time between two scrubs of one copy that readers cause.
const GAP: Duration = Duration::from_secs(1);

/// The checks that a store makes with no sign of rot.
#[derive(Debug)]
pub(crate) struct Routine {
    every: Duration,
    /// One copy at a time, however many there are.
    turn: Mutex<()>,
}

impl Routine {
    pub fn new(every: Option<Duration>) -> Self {
        Self { every: every.unwrap_or(EVERY), turn: Mutex::default() }
    }

    /// Checks every block of a copy once in each period, for ever.
    pub async fn keep_checking(&self, object: &Arc<StoredObject>) {
        // Edges don't all check together, and one that restarts often still does now and then.
        sleep(self.every.mul_f64(rand::random())).await;
        loop {
            let check = async {
                let _turn = self.turn.lock().await;
                check_all(object, drop).await;
            };
            tokio::join!(check, sleep(self.every));
        }
    }
}

/// Checks every block each time a reader finds a new bad one, for ever.
pub(crate) async fn follow_readers(object: &Arc<StoredObject>, turns: &Semaphore) {
    loop {
        object.damage.to_scrub.notified().await;
        tracing::warn!(object = %object.layout().object(), "found a bad block, so checking them all");
        let turn = turns.acquire().await;
        check_all(object, drop).await;
        drop(turn);
        sleep(GAP).await;
    }
}

/// Marks every bad block, and tells `progress` how many blocks it has been through.
pub(crate) async fn check_all(object: &Arc<StoredObject>, progress: impl Fn(BlockIndex)) {
    let (layout, copy) = (object.layout(), object.clone());
    blocking(move || copy.reopen()).await;
    let (mut owed, mut found) = (Duration::ZERO, 0);
    for batch in transfer::batches(&layout, 0..object.held_blocks()) {
        let (copy, started, end) = (object.clone(), Instant::now(), batch.end);
        found += blocking(move || {
            let bad = batch.filter(|&block| !copy.proves(block));
            bad.inspect(|&block| copy.damage.found_by_scrub(block)).count()
        })
        .await;
        progress(end);
        owed += REST * started.elapsed();
        if owed >= SHORTEST_REST {
            sleep(std::mem::take(&mut owed)).await;
        }
    }
    if found > 0 {
        tracing::warn!(object = %layout.object(), blocks = found, "a scrub found rot");
    }
}
