//! The edge's side of moving a branch.

use std::time::UNIX_EPOCH;

use tidecast_fleet::{Edit, Stamp};
use tidecast_wire::catalogue::{Catalogue, Move};
use tidecast_wire::ids::Name;

use super::{Server, confirmed, refused};
use crate::admin::protocol::{Answer, Branches, Done};

impl Server {
    /// Those whose names start with `prefix`.
    pub(super) fn branches(&self, committed: bool, prefix: &str) -> Branches {
        let (catalogue, now) = (self.catalogue(committed), self.seconds());
        let (state, confirmed) = (self.fleet.committed(), self.fleet.status().confirmed);
        let own = catalogue.branches.iter().filter(|(name, _)| name.as_str().starts_with(prefix));
        let rolling_back = own.clone().filter(|it| state.has_rolled_back_since(it.0, confirmed));
        Branches {
            rolling_back: rolling_back.map(|(name, _)| name.clone()).collect(),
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
        let old = self.catalogue(true).branches.get(&name).cloned().unwrap_or_default();
        let now = self.seconds();
        // Whether this put the move off or came after it would depend on when the archive answers.
        if let Some(Move { build, at }) = &to
            && *at > now
            && old.current(now) == Some(build)
            && is_released(&self.catalogue(true), build, now)
            && self.catalogue(false).branches.get(&name).and_then(|it| it.current(now))
                != Some(build)
        {
            return Err(refused(format_args!(
                "it moves to {build} as soon as the archive answers. To put that off, move it back first"
            )));
        }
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

fn is_released(catalogue: &Catalogue, build: &Name, now: u64) -> bool {
    catalogue.titles.get(build).is_none_or(|index| index.release_at <= Some(now))
}
