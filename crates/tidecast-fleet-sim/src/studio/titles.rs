//! Between the model's builds and the fleet's titles.

use std::array::from_fn;

use tidecast_fleet::{Command, Edit, Intent, State};
use tidecast_wire::catalogue::{self, Catalogue, Move};
use tidecast_wire::ids::{Name, ObjectId};

use super::model::{BUILDS, Branch, Build, Model, Wish};
use crate::access::{TITLE, name};

/// Each build starts with its index and one part.
pub fn first_names() -> impl Iterator<Item = Name> {
    (0..BUILDS).flat_map(|build| [index(build), part(build, 1)])
}

pub fn command(wish: Wish, now: u64) -> Command {
    let edit = match wish {
        Wish::Publish { build, .. } => Edit::Publish(index(build), TITLE.clone()),
        Wish::AddPatch { build, patch } => Edit::Publish(part(build, patch), TITLE.clone()),
        Wish::Withdraw { build } => Edit::Withdraw(index(build)),
        Wish::Reschedule { build, at } => Edit::Reschedule(index(build), at),
        Wish::Move { branch, build, at } => {
            let moved =
                catalogue::Branch::default().with_move(Move { build: index(build), at }, now);
            Edit::SetBranch {
                name: branch_name(branch),
                branch: Some(moved),
                now,
                releases: Vec::new(),
            }
        }
        Wish::Remove { branch } => {
            Edit::SetBranch { name: branch_name(branch), branch: None, now, releases: Vec::new() }
        }
    };
    let hold = matches!(wish, Wish::Publish { hold: true, .. });
    Command { edit, intent: Intent { time: Some((now, now)), hold, ..Intent::default() } }
}

pub fn model_of(state: &State) -> Model {
    let State { catalogue, embargoes, .. } = state;
    let number =
        |name: &Name| (0..BUILDS).find(|it| index(*it) == *name).expect("it is the studio's");
    let build = |build| {
        let title = &catalogue.titles[&index(build)];
        let (release_at, is_by_move) =
            (title.release_at.unwrap_or(0), state.is_timed_by_a_move(&index(build)));
        Build { withdrawn: title.withdrawn, release_at, is_by_move }
    };
    let branch = |branch| {
        let branch = catalogue.branches.get(&branch_name(branch))?;
        let next = branch.next.as_ref().map(|next| (number(&next.build), next.at));
        Some(Branch { builds: branch.builds(0).map(number).collect(), next })
    };
    Model {
        builds: from_fn(build),
        branches: from_fn(|it| branch(it).unwrap_or_default()),
        embargoes: from_fn(|build| from_fn(|it| embargoes.until(&index(build), &branch_name(it)))),
    }
}

/// A part that is up, though its build is withdrawn or has another release time.
pub fn stray_part(catalogue: &Catalogue) -> Option<Name> {
    (0..BUILDS).map(index).find_map(|build| {
        let index = &catalogue.titles[&build];
        let mut parts = catalogue.parts(&build).filter(|(_, part)| !part.withdrawn);
        parts
            .find(|(_, it)| index.withdrawn || it.release_at != index.release_at)
            .map(|it| it.0.clone())
    })
}

/// The build that a branch gives, if that is out.
#[cfg(test)]
pub fn given(catalogue: &Catalogue, branch: usize, now: u64) -> Option<Name> {
    let is_out = |it: &Name| {
        catalogue.titles.get(it).is_some_and(|it| !it.withdrawn && it.release_at <= Some(now))
    };
    catalogue.through_branch(&branch_name(branch), now).filter(is_out)
}

fn index(build: usize) -> Name {
    name(&format!("game-{build}"))
}

fn part(build: usize, nth: u8) -> Name {
    index(build).part(ObjectId([nth; 32])).expect("the name is short")
}

fn branch_name(branch: usize) -> Name {
    name(&format!("branch-{branch}"))
}
