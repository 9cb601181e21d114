//! Passes a command's finding that the fleet has lost changes on to the alerts. No edge can tell that by itself.

use std::sync::Arc;
use std::time::Duration;

use tidecast_fleet::{ArchiveId, Place};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use super::Server;

/// The operator may go on with another copy of the folder, so a finding that nobody repeats lapses.
const BELIEVED: Duration = Duration::from_hours(24);
const REVIEW_EVERY: Duration = Duration::from_millis(200);

/// The archive that lacks changes, the last entry that it lacks, and when a command last found so.
#[derive(Default)]
pub(super) struct Finding(Mutex<Option<(ArchiveId, Place, Instant)>>);

impl Server {
    pub(super) async fn note_loss(&self, lacked: Place) {
        *self.loss.0.lock().await = Some((self.fleet.status().archive, lacked, Instant::now()));
    }

    /// Seeding an archive settles which history stands. An edge hears of that archive before it has its
    /// entries, so a finding from in between ends when they come.
    pub(super) async fn show_loss(self: Arc<Self>) {
        loop {
            let finding = self.loss.0.lock().await.filter(|(archive, _, found)| {
                *archive == self.fleet.status().archive && found.elapsed() < BELIEVED
            });
            let stands = match finding {
                Some((_, lacked, _)) => !self.fleet.has_entry(lacked).await.unwrap_or(false),
                None => false,
            };
            self.stats.lost_changes.set(stands.into());
            sleep(REVIEW_EVERY).await;
        }
    }
}
