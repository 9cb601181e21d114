//! Mends the bad blocks of a copy from peers.

use std::sync::Arc;

use futures_util::future::join_all;
use tidecast_wire::ids::BlockIndex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::peers::{Backoff, Fetched, Peers};
use crate::{StoredObject, blocking};

/// Blocks of one copy being fetched at once.
const HEALS_AT_ONCE: usize = 16;

/// Mends blocks as they are found, for ever. Each batch takes one of `turns`.
pub(crate) async fn heal(object: &Arc<StoredObject>, peers: &Peers, turns: &Semaphore) {
    let (id, mut backoff) = (object.id(), Backoff::new());
    loop {
        let blocks = object.damage.next(HEALS_AT_ONCE);
        if blocks.is_empty() {
            object.disk.searches.end(&id);
            object.damage.to_heal.notified().await;
            continue;
        }
        let turn = turns.acquire().await;
        let outcomes = join_all(blocks.into_iter().map(|block| mend(object, peers, block))).await;
        drop(turn);
        let best = outcomes.into_iter().min().expect("the batch has a block");
        object.disk.searches.note(Instant::now(), id, best);
        sleep(backoff.after(best == Fetched::Blocks)).await;
    }
}

async fn mend(object: &Arc<StoredObject>, peers: &Peers, block: BlockIndex) -> Fetched {
    let fetched = peers.fetch(object, block..block + 1).await;
    // An edge that shares the folder may have mended it, and a bad disk may not have taken it.
    let copy = object.clone();
    match blocking(move || copy.is_mended(block)).await {
        true => Fetched::Blocks,
        false => fetched.max(Fetched::Nothing),
    }
}
