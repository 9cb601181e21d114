//! The release times that follow from a branch's move.

use tidecast_wire::catalogue::{Branch, Catalogue};
use tidecast_wire::ids::Name;

/// The release time of a build that waits for a branch: the start of the year 9999.
pub const HELD: u64 = 253_370_764_800;

/// The titles' new times, if the branch `name` becomes `new`. An unreleased build that it goes to,
/// or was going to, is released when the first branch comes to it.
pub(super) fn after_move(
    catalogue: &Catalogue,
    name: &Name,
    new: Option<&Branch>,
    now: u64,
) -> Vec<(Name, u64)> {
    let others = catalogue.branches.iter().filter(|it| it.0 != name).map(|it| it.1);
    let first_arrival = |build: &Name| {
        others.clone().chain(new).filter_map(|it| it.arrival(build, now)).min().unwrap_or(HELD)
    };
    let target = new.and_then(|new| new.current(u64::MAX));
    let called_off = catalogue.branches.get(name).and_then(|old| Some(&old.coming(now)?.build));
    let mut releases = Vec::new();
    for build in target.into_iter().chain(called_off.filter(|_| called_off != target)) {
        let at = first_arrival(build);
        let unreleased = catalogue.titles.iter().filter(|(name, title)| {
            name.whole() == build.as_str() && !title.withdrawn && title.release_at > Some(now)
        });
        releases.extend(unreleased.map(|(name, _)| (name.clone(), at)));
    }
    releases
}
