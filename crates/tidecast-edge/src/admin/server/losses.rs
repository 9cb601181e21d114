//! Passes a command's finding that the fleet has lost changes on to the alerts. No edge can tell that by itself.

use std::sync::Arc;
use std::time::Duration;

use tidecast_fleet::ArchiveId;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::Server;

/// The operator may go on with another copy of the folder, so a finding that nobody repeats lapses.
const BELIEVED: Duration = Duration::from_hours(24);
const REVIEW_EVERY: Duration = Duration::from_millis(200);

/// The archive that lacks changes, and when a command last found so.
#[derive(Default)]
pub(super) struct Finding(Mutex<Option<(ArchiveId, Instant)>>);

impl Server {
    pub(super) async fn note_loss(&self) {
        *self.loss.0.lock().await = Some((self.fleet.status().archive, Instant::now()));
    }

    /// Seeding an archive settles which history stands.
    pub(super) async fn show_loss(self: Arc<Self>) {
        loop {
            let stands = self.loss.0.lock().await.is_some_and(|(archive, found)| {
                archive == self.fleet.status().archive && found.elapsed() < BELIEVED
            });
            self.stats.lost_changes.set(stands.into());
            sleep(REVIEW_EVERY).await;
        }
    }
}
