//! The edge's part in seeding an archive.

use futures_util::FutureExt;
use tidecast_archive::Location;
use tidecast_fleet::{ArchiveId, FleetStatus, Relocation};

use super::{Server, agreed};
use crate::admin::protocol::{Answer, Done, OwnCopy};

impl Server {
    pub(super) async fn own_copy(&self, after: u64) -> Answer<OwnCopy> {
        let sealed = agreed(self.fleet.copy_after(after).boxed()).await?;
        let told = agreed(self.fleet.relocation().boxed()).await?;
        let told = told.filter(|it| it.from == self.archive.to_string());
        let moved_to = told.and_then(|it| self.archive.follow(&it.to).ok());
        let FleetStatus { archive, vouches, .. } = self.fleet.status();
        Ok(OwnCopy { sealed, archive, vouches, place: Some(self.archive.clone()), moved_to })
    }

    pub(super) async fn leave_archive(
        &self,
        next: ArchiveId,
        place: Option<Location>,
    ) -> Answer<Done> {
        let to = place.filter(|place| *place != self.archive).map(|place| Relocation {
            from: self.archive.to_string(),
            to: place.seen_from(&self.archive),
            archive: next,
        });
        agreed(self.fleet.leave_archive(next, to).boxed()).await.map(|()| Done {})
    }
}
