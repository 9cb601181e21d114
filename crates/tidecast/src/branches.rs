//! `tidecast branch`: releases and rollbacks.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use jiff::Timestamp;
use tidecast_edge::admin::Client;
use tidecast_wire::catalogue::{Branch, Move};
use tidecast_wire::ids::Name;

use crate::builds::{self, HELD};
use crate::titles::{Release, seconds};
use crate::{FleetOption, print_json, print_table, say};

#[derive(Subcommand)]
pub enum Branches {
    /// Move a branch to a build, now or at a set time. A build that is held is released then
    Set {
        #[command(flatten)]
        branch: OneBranch,
        /// The build
        build: Name,
        #[command(flatten)]
        release: Release,
    },
    /// Move a branch back to the build that it named before
    Back(OneBranch),
    /// Remove a branch. Its builds stay
    Remove(OneBranch),
    /// List the branches
    List {
        #[command(flatten)]
        fleet: FleetOption,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
pub struct OneBranch {
    #[command(flatten)]
    fleet: FleetOption,
    /// What consoles ask for, such as kestrel-live
    #[arg(value_name = "BRANCH")]
    name: Name,
}

impl Branches {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Set { branch, build, release } => branch.change(|client, _| {
                let at = release.time(client, &build)?.unwrap_or(0);
                Ok(Some(Move { build: build.clone(), at }))
            }),
            Self::Back(branch) => branch.change(|_, old| {
                let earlier = old.context("no branch has that name")?.builds.iter().nth_back(1);
                Ok(Some(Move { build: earlier.context("it has no earlier build")?.clone(), at: 0 }))
            }),
            Self::Remove(branch) => {
                branch.change(|_, old| old.map(|_| None).context("no branch has that name"))
            }
            Self::List { fleet, json: true } => print_json(&fleet.client()?.branches()?),
            Self::List { fleet, json: false } => {
                let branches = fleet.client()?.branches()?;
                let rows = branches.iter().map(|(name, it)| [name.to_string(), describe(it)]);
                print_table(["BRANCH", "BUILD"], rows)
            }
        }
    }
}

impl OneBranch {
    /// `choose` gives the move, or `None` to remove the branch.
    fn change(
        &self,
        choose: impl Fn(&Client, Option<&Branch>) -> Result<Option<Move>>,
    ) -> Result<()> {
        let name = &self.name;
        let changed = self.fleet.change(|client| {
            let old = client.branches()?.remove(name);
            let next = choose(client, old.as_ref())?;
            // First, so that a move which is refused releases nothing.
            client.set_branch(name.clone(), next.clone())?;
            let mut branches = client.branches()?;
            for Move { build, .. } in next.into_iter().chain(old.and_then(|old| old.next)) {
                release_with_branches(client, &build, branches.values())?;
            }
            Ok(branches.remove(name))
        });
        match changed.with_context(|| format!("can't change the branch {name}"))? {
            Some(branch) => Ok(say!("{name} is {}", describe(&branch))?),
            None => Ok(say!("Removed {name}")?),
        }
    }
}

/// Has a build that is still held be released when the first branch comes to it, and not before.
fn release_with_branches<'a>(
    client: &Client,
    build: &Name,
    branches: impl Iterator<Item = &'a Branch>,
) -> Result<()> {
    let now = seconds(client.time_of_day()?.earliest);
    let arrivals = branches.filter_map(|branch| match branch.builds.last() == Some(build) {
        true => Some(now),
        false => branch.next.as_ref().filter(|next| next.build == *build).map(|next| next.at),
    });
    let at = arrivals.min().unwrap_or(HELD);
    let held =
        builds::timed_titles(client, build)?.into_iter().filter(|it| it.release_at > Some(now));
    // The index sorts first, and must be the last to be released.
    held.rev().try_for_each(|title| Ok(client.reschedule(title.name, at).map(drop)?))
}

fn describe(branch: &Branch) -> String {
    let current = branch.builds.last().map_or("empty", Name::as_str);
    let Some(Move { build, at }) = &branch.next else { return current.into() };
    let time = Timestamp::from_second(*at as i64).unwrap_or(Timestamp::MAX);
    format!("{current}, and {build} from {time}")
}
