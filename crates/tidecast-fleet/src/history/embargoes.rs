//! The moves that no longer release their builds, since a later command gave the build a time of its own.
//!
//! A title has one release time, which the next move replaces. This is what it goes back to if that move is called off.

use immutable_chunkmap::map::MapS;
use serde::{Deserialize, Serialize};
use tidecast_wire::catalogue::{Catalogue, Title};
use tidecast_wire::ids::Name;

use super::edit::Edit;

/// The time that each branch waits for, by its build and its own name.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Embargoes(MapS<(Name, Name), u64>);

impl Embargoes {
    /// The time before which a branch's move does not release a build, or 0.
    pub fn until(&self, build: &Name, branch: &Name) -> u64 {
        self.0.get(&(build.clone(), branch.clone())).copied().unwrap_or(0)
    }

    pub(super) fn note(&mut self, edit: &Edit, before: &Catalogue) {
        match edit {
            Edit::Reschedule(build, at) => self.impose(build, *at, before),
            Edit::Publish(build, Title { release_at: Some(at), .. })
                if before.titles.get(build).is_some_and(|old| old.release_at != Some(*at)) =>
            {
                self.impose(build, *at, before)
            }
            Edit::SetBranch { name, branch: Some(branch), now, .. } => {
                // A withdrawal calls a move off by leaving the branch where it is, which releases nothing.
                let coming = before.branches.get(name).and_then(|old| old.coming(*now));
                let awaited = coming.and_then(|next| before.titles.get(&next.build));
                if let Some(to) =
                    branch.last_move().filter(|_| awaited.is_none_or(|it| !it.withdrawn))
                {
                    self.0.remove_cow(&(to.build, name.clone()));
                }
            }
            _ => {}
        }
    }

    fn impose(&mut self, build: &Name, at: u64, catalogue: &Catalogue) {
        for (branch, _) in catalogue.branches.iter().filter(|(_, it)| it.ever_has(build)) {
            self.0.insert_cow((build.clone(), branch.clone()), at);
        }
    }
}
