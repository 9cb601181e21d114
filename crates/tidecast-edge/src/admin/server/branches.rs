//! The edge's side of moving a branch.

use std::time::UNIX_EPOCH;

use tidecast_fleet::{Edit, Stamp};
use tidecast_wire::catalogue::Move;
use tidecast_wire::ids::Name;

use super::{Server, confirmed};
use crate::admin::protocol::{Answer, Branches, Done};

impl Server {
    /// Those whose names start with `prefix`.
    pub(super) fn branches(&self, prefix: &str) -> Branches {
        let (catalogue, now) = (self.fleet.catalogue().borrow().clone(), self.seconds());
        let own = catalogue.branches.iter().filter(|(name, _)| name.as_str().starts_with(prefix));
        Branches {
            branches: own.map(|(name, it)| (name.clone(), it.clone().settled(now))).collect(),
        }
    }

    /// With no move, it removes the branch. The stamp fails the edit if the branch has changed meanwhile.
    pub(super) async fn set_branch(
        &self,
        stamp: Stamp,
        name: Name,
        to: Option<Move>,
    ) -> Answer<Done> {
        let old = self.fleet.catalogue().borrow().branches.get(&name).cloned().unwrap_or_default();
        let now = self.seconds();
        let branch = to.clone().map(|next| old.with_move(next, now));
        let edit = Edit::SetBranch { name: name.clone(), branch, now, releases: Vec::new() };
        confirmed(self.edit(stamp, edit)).await?;
        tracing::info!(name = name.as_str(), ?to, "set a branch");
        Ok(Done {})
    }

    /// The time by which titles are released.
    pub(super) fn seconds(&self) -> u64 {
        self.fleet.wall_clock().start().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
    }
}
