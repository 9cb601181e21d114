//! Mends the bad blocks of a copy from peers, and looks for more once one is seen.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::join_all;
use tidecast_proto::ids::BlockIndex;
use tokio::time::{Instant, sleep};

use crate::peers::{Backoff, Peers};
use crate::{StoredObject, blocking, transfer};

/// Blocks being fetched at once.
const HEALS_AT_ONCE: usize = 16;
/// A scrub rests this many times as long as it works, leaving the disk and cores to the channels.
const SCRUB_REST: u32 = 2;
/// Shorter rests are saved up, since timers would stretch them.
const SHORTEST_REST: Duration = Duration::from_millis(10);
/// The least time between two scrubs of one copy.
const SCRUB_GAP: Duration = Duration::from_secs(1);

/// Mends blocks as they are found, for ever.
pub(crate) async fn heal(object: &Arc<StoredObject>, peers: &Peers, healed: &AtomicU64) {
    let mut backoff = Backoff::new();
    loop {
        let blocks = object.damage.next(HEALS_AT_ONCE);
        if blocks.is_empty() {
            object.damage.to_heal.notified().await;
            continue;
        }
        let mended = join_all(blocks.into_iter().map(|block| mend(object, peers, block))).await;
        let mended = mended.into_iter().filter(|&mended| mended).count() as u64;
        healed.fetch_add(mended, Relaxed);
        sleep(backoff.after(mended > 0)).await;
    }
}

async fn mend(object: &Arc<StoredObject>, peers: &Peers, block: BlockIndex) -> bool {
    peers.fetch(object, block..block + 1).await;
    // Only reading it back shows that the disk took it, or that an edge sharing the folder did.
    let copy = object.clone();
    blocking(move || copy.files.read(block, Vec::new()).is_ok()).await
        && object.damage.mended(block)
}

/// Checks every block each time a reader finds a new bad one, for ever.
pub(crate) async fn scrub(object: &Arc<StoredObject>) {
    let layout = object.layout();
    loop {
        object.damage.to_scrub.notified().await;
        tracing::warn!(object = %layout.object(), "found a bad block, so checking them all");
        let mut owed = Duration::ZERO;
        for batch in transfer::batches(&layout, 0..object.held_blocks()) {
            let (copy, started) = (object.clone(), Instant::now());
            blocking(move || {
                let bad = batch.filter(|&block| copy.files.read(block, Vec::new()).is_err());
                bad.for_each(|block| copy.damage.found_by_scrub(block));
            })
            .await;
            owed += SCRUB_REST * started.elapsed();
            if owed >= SHORTEST_REST {
                sleep(std::mem::take(&mut owed)).await;
            }
        }
        sleep(SCRUB_GAP).await;
    }
}
