//! Makes a partial copy whole, from the start to the end.

use std::sync::Arc;

use tidecast_wire::ids::BlockIndex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::object::Holding;
use crate::peers::{Backoff, Fetched, Peers};
use crate::{StoredObject, blocking};

/// After this much a peer is chosen afresh, so that one slow peer doesn't set the pace.
const RUN_BYTES: usize = 1 << 30;
/// Blocks to check on disk before looking whether the copy is still wanted.
const ADOPT_BLOCKS: usize = 256;

/// Returns once the copy is whole, or its disk has failed it. Each step takes one of `turns`.
pub(crate) async fn fill(object: &Arc<StoredObject>, peers: &Peers, turns: &Semaphore) {
    let (layout, mut holding) = (object.layout(), object.holding.subscribe());
    // An upload may bring the last block while peers are still being asked.
    let filled = async {
        let lacking = |now: &Holding| matches!(now, Holding::Partial(n) if *n < layout.blocks());
        holding.wait_for(|now| !lacking(now)).await.is_ok()
    };
    tokio::select! {
        biased;
        _ = filled => {}
        () = gather(object, peers, turns) => {}
    }
    object.disk.searches.end(&object.id());
    if matches!(object.holding(), Holding::Partial(_)) {
        let (copy, _turn) = (object.clone(), turns.acquire().await);
        if blocking(move || copy.complete()).await.is_ok() {
            tracing::info!(object = %layout.object(), bytes = layout.length(), "stored an object");
        }
    }
}

async fn gather(object: &Arc<StoredObject>, peers: &Peers, turns: &Semaphore) {
    let layout = object.layout();
    let run = (RUN_BYTES / layout.block_size()) as BlockIndex;
    let mut backoff = Backoff::new();
    loop {
        let (copy, turn) = (object.clone(), turns.acquire().await);
        if blocking(move || copy.adopt(ADOPT_BLOCKS)).await {
            continue;
        }
        let first = object.held_blocks();
        let fetched = peers.fetch(object, first..layout.blocks().min(first + run)).await;
        drop(turn);
        object.disk.searches.note(Instant::now(), object.id(), fetched);
        sleep(backoff.after(fetched == Fetched::Blocks)).await;
    }
}
