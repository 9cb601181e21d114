//! Gives the history the indexes of builds that were published without their bytes, as 0.5 did.

use std::collections::HashSet;
use std::sync::Arc;

use tidecast_fleet::{Edit, Error, Intent, Place, Stamp};

use super::{SEED_INTERVAL, Server};

/// No index is longer.
pub(super) const MAX_INDEX_BYTES: u64 = 16 << 10;
/// The indexes that go in one entry.
const AT_ONCE: usize = 32;

impl Server {
    pub(super) async fn keep_indexes(self: Arc<Self>) {
        let mut kept = HashSet::new();
        // The history stores each refusal, so one stands until something else has changed.
        let mut refused_at = None;
        loop {
            tokio::time::sleep(5 * SEED_INTERVAL).await;
            let (status, catalogue) = (self.fleet.status(), self.catalogue(false));
            let serving = status.leader.filter(|leader| catalogue.edges.contains_key(leader));
            if !status.current
                || refused_at == Some(self.fleet.committed().head)
                || serving.as_ref().or(catalogue.edges.keys().next()) != Some(&status.edge)
            {
                continue;
            }
            let mut indexes = Vec::new();
            for (name, title) in catalogue.titles.iter().filter(|it| !it.1.withdrawn) {
                let (layout, object) = (title.layout.stored(), title.layout.object());
                if layout.length() > MAX_INDEX_BYTES
                    || kept.contains(&object)
                    || indexes.len() == AT_ONCE
                    || !(name.is_preview() || catalogue.is_build(name))
                {
                    continue;
                }
                if let Ok(Some(_)) = self.fleet.index(object).await {
                    kept.insert(object);
                } else {
                    indexes.extend(self.read_whole(title.copy().stored()).await);
                }
            }
            if indexes.is_empty() {
                continue;
            }
            let (no_change, stamp) = (Edit::Unrevoke(Vec::new()), Stamp::new(Place::default()));
            let intent = Intent { indexes, ..Intent::default() };
            if let Err(Error::Rejected(_)) = self.edit_with(stamp, no_change, intent).await {
                refused_at = Some(self.fleet.committed().head);
            }
        }
    }
}
