//! The edge's side of moving a branch.

use std::collections::BTreeMap;
use std::time::UNIX_EPOCH;

use tidecast_fleet::node::{CALL_TIMEOUT, TICK};
use tidecast_fleet::{Edit, Stamp};
use tidecast_wire::catalogue::{Branch, Catalogue, Move};
use tidecast_wire::ids::Name;
use tokio::time::{Instant, sleep};

use super::{Server, confirmed, refused};
use crate::admin::protocol::{Answer, Branches, Done};

impl Server {
    /// Those whose names start with `prefix`.
    pub(super) async fn branches(&self, committed: bool, prefix: &str) -> Branches {
        let (mut branches, now) = match committed {
            true => (self.catalogue(true).branches.clone(), self.seconds()),
            false => self.confirmed_branches(prefix).await,
        };
        branches.retain(|name, _| name.as_str().starts_with(prefix));
        let (state, confirmed) = (self.fleet.committed(), self.fleet.status().confirmed);
        let rolling_back =
            branches.keys().filter(|it| state.has_rolled_back_since(it, confirmed, now));
        Branches {
            rolling_back: rolling_back.cloned().collect(),
            branches: branches.into_iter().map(|(name, it)| (name, it.settled(now))).collect(),
        }
    }

    /// The branches with no half of a move, and the time. A move calls the coming one off at once, and is itself
    /// made when it is confirmed. Players can tell only once the old one is due, and then this waits for the archive.
    async fn confirmed_branches(&self, prefix: &str) -> (BTreeMap<Name, Branch>, u64) {
        let began = Instant::now();
        loop {
            let (mut branches, served) =
                (self.fleet.confirmed().catalogue.branches.clone(), self.catalogue(false));
            let (now, mut is_whole) = (self.seconds(), true);
            for (name, branch) in branches.iter_mut().filter(|it| it.0.as_str().starts_with(prefix))
            {
                if let Some(in_force) = served.branches.get(name)
                    && in_force.current(now) != branch.current(now)
                {
                    (*branch, is_whole) = (in_force.clone(), false);
                }
            }
            if is_whole || began.elapsed() > CALL_TIMEOUT {
                return (branches, now);
            }
            sleep(TICK).await;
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
