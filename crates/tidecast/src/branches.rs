//! `tidecast branch`: releases and rollbacks.

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use jiff::Timestamp;
use tidecast_edge::admin::Client;
use tidecast_wire::catalogue::{Branch, Move};
use tidecast_wire::ids::Name;

use crate::titles::Release;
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
            client.set_branch(name.clone(), choose(client, old.as_ref())?)?;
            Ok(client.branches()?.remove(name))
        });
        match changed.with_context(|| format!("can't change the branch {name}"))? {
            Some(branch) => Ok(say!("{name} is {}", describe(&branch))?),
            None => Ok(say!("Removed {name}")?),
        }
    }
}

fn describe(branch: &Branch) -> String {
    let current = branch.builds.last().map_or("empty", Name::as_str);
    let Some(Move { build, at }) = &branch.next else { return current.into() };
    let time = Timestamp::from_second(*at as i64).unwrap_or(Timestamp::MAX);
    format!("{current}, and {build} from {time}")
}
