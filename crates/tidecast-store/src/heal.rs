//! Mends the bad blocks of a copy from peers.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::future::join_all;
use tidecast_wire::ids::BlockIndex;
use tokio::time::sleep;

use crate::peers::{Backoff, Peers};
use crate::{StoredObject, blocking};

/// Blocks being fetched at once.
const HEALS_AT_ONCE: usize = 16;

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
