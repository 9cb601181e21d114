//! Copies what the store and the log know of the disk into the edge's list of faults.

use std::sync::Arc;
use std::time::Duration;

use tidecast_fleet::Fleet;
use tidecast_sender::faults::Fault;
use tidecast_store::{DiskHealth, Missing, Store};
use tokio::time::timeout;

use crate::Stats;

const REVIEW: Duration = Duration::from_millis(250);

/// Raises and clears the faults of the edge's disk. It never returns.
pub async fn watch_disk(fleet: Fleet, store: Store, stats: Arc<Stats>) {
    let (faults, mut changes) = (&stats.faults, store.missing_objects());
    loop {
        let DiskHealth { full, not_storing, slow, failing } = store.disk_health();
        faults.set(Fault::DiskFull, full);
        faults.set(Fault::NotStoring, not_storing);
        faults.set(Fault::DiskSlow, slow);
        faults.set(Fault::DiskFailing, failing);
        faults.set(Fault::LogFailing, fleet.status().log_fault.map(|cause| format!("it {cause}")));

        let (objects, catalogue) =
            (changes.borrow_and_update().clone(), fleet.catalogue().borrow().clone());
        let titles = |why| {
            let live = catalogue.titles.iter().filter(|(_, title)| !title.withdrawn);
            let missing =
                live.filter(|(_, title)| objects.get(&title.copy().stored()) == Some(&why));
            missing.map(|(name, _)| name.clone()).collect()
        };
        faults.set_lost_titles(titles(Missing::Lost));
        faults.set_unavailable_titles(titles(Missing::Unavailable));
        let _ = timeout(REVIEW, changes.changed()).await;
    }
}
