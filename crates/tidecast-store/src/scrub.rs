//! Looks through a copy for rot: when a reader has met some, and from time to time.

use std::sync::Arc;
use std::time::Duration;

use tidecast_wire::ids::BlockIndex;
use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, sleep};

use crate::error::is_shortage;
use crate::{StoredObject, transfer};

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

/// Checks the whole copy each time a reader finds new rot, for ever.
pub(crate) async fn follow_readers(object: &Arc<StoredObject>, turns: &Semaphore) {
    loop {
        object.to_scrub.notified().await;
        tracing::warn!(object = %object.layout().object(), "found rot, so checking the whole copy");
        let turn = turns.acquire().await;
        check_all(object, drop).await;
        drop(turn);
        sleep(GAP).await;
    }
}

/// Marks every bad block and generation, and tells `progress` how many blocks it has been through.
pub(crate) async fn check_all(object: &Arc<StoredObject>, progress: impl Fn(BlockIndex)) {
    let (layout, copy) = (object.layout(), object.clone());
    object.disk.turns.blocking(move || copy.reopen()).await;
    let (mut owed, mut blocks, mut generations) = (Duration::ZERO, 0, 0);
    for batch in transfer::batches(&layout, 0..object.held_blocks()) {
        let (copy, end) = (object.clone(), batch.end);
        blocks += paced(object, &mut owed, move || {
            let bad = batch.filter(|&block| copy.needs_mending(block));
            bad.inspect(|&block| copy.damage.found_by_scrub(block)).count()
        })
        .await;
        progress(end);
    }
    for rows in object.row_sets() {
        for generation in (0..rows.generations).take_while(|_| rows.is_sealed()) {
            let (copy, its_rows) = (object.clone(), rows.clone());
            let is_sound = move || match copy.precoded_file(&its_rows) {
                Ok(file) => file.is_sound(generation),
                Err(cause) => is_shortage(&cause),
            };
            if !paced(object, &mut owed, is_sound).await {
                rows.rot.found_by_scrub(generation);
                generations += 1;
            }
        }
    }
    if blocks + generations > 0 {
        tracing::warn!(object = %layout.object(), blocks, generations, "a scrub found rot");
    }
}

/// Does one step of a scrub, and takes the rest that is `owed` for it.
async fn paced<T: Send + 'static>(
    object: &StoredObject,
    owed: &mut Duration,
    step: impl FnOnce() -> T + Send + 'static,
) -> T {
    let (started, result) = object.disk.turns.blocking(|| (Instant::now(), step())).await;
    *owed += REST * started.elapsed();
    if *owed >= SHORTEST_REST {
        sleep(std::mem::take(owed)).await;
    }
    result
}
