//! `tidecast branch`: releases and rollbacks.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use jiff::Timestamp;
use tidecast_edge::admin::{self, Client};
use tidecast_wire::catalogue::{Branch, Move};
use tidecast_wire::ids::Name;

use crate::destination::{Destination, DestinationOption};
use crate::export::catalogue::Catalogue;
use crate::titles::{Release, seconds};
use crate::{note, print_json, print_table, say};

/// The time at which to read a branch that an edge has listed. It has made every move that was due by its own clock.
pub const AS_LISTED: u64 = 0;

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
        to: DestinationOption,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
pub struct OneBranch {
    #[command(flatten)]
    to: DestinationOption,
    /// What consoles ask for, such as kestrel-live
    #[arg(value_name = "BRANCH")]
    name: Name,
}

/// A rollback that the fleet may yet make. Running `branch back` again could then go back twice.
#[derive(Debug)]
pub struct OpenRollback {
    fleet: String,
    branch: Name,
    build: Name,
}

impl fmt::Display for OpenRollback {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [fleet, branch, build] =
            [&self.fleet, self.branch.as_str(), self.build.as_str()].map(quoted);
        write!(
            f,
            "the rollback may yet take effect, and another `branch back` could then go further. \
             To finish it, use `tidecast branch set --fleet {fleet} {branch} {build}`"
        )
    }
}

/// A word as a shell needs it.
fn quoted(word: &str) -> String {
    match word.chars().all(|it| it.is_alphanumeric() || "-_./+".contains(it)) {
        true => word.into(),
        false => format!("'{}'", word.replace('\'', r"'\''")),
    }
}

impl Branches {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Set { branch, build, release } => branch.change(
                |client, name| {
                    let at = release.time(client, &build)?.unwrap_or(0);
                    Ok(client.set_branch(name.clone(), Some(Move { build: build.clone(), at }))?)
                },
                |catalogue, name| {
                    let at = release.time_for_export()?.unwrap_or(0);
                    catalogue.set_branch(name, Move { build: build.clone(), at })
                },
            ),
            Self::Back(branch) => {
                branch.change(|client, _| branch.go_back(client), Catalogue::go_back)
            }
            Self::Remove(branch) => branch.change(
                |client, name| {
                    // Its removal may be waiting for the archive.
                    let exists = client.committed_branches()?.0.contains_key(name)
                        || client.branches()?.contains_key(name);
                    ensure!(exists, "no branch has that name");
                    Ok(client.set_branch(name.clone(), None)?)
                },
                |catalogue, name| {
                    catalogue.branches.remove(name).map(drop).context("no branch has that name")
                },
            ),
            Self::List { to, json } => {
                let branches = match to.open()? {
                    Destination::Fleet(fleet) => fleet.client()?.branches()?,
                    Destination::Export(export) => export.catalogue()?.branches,
                };
                if json {
                    return print_json(&branches);
                }
                let rows = branches.iter().map(|(name, it)| [name.to_string(), describe(it)]);
                print_table(["BRANCH", "BUILD"], rows)
            }
        }
    }
}

impl OneBranch {
    /// This is the one relative command, so it names its target whenever its outcome is open.
    fn go_back(&self, client: &Client) -> Result<()> {
        let (branches, rolling_back) = client.committed_branches()?;
        let branch = branches.get(&self.name).context("no branch has that name")?;
        let is_repeat = rolling_back.contains(&self.name);
        let target = branch.builds(AS_LISTED).nth_back(usize::from(!is_repeat));
        let build = target.context("it has no earlier build")?.clone();
        let index = client.committed_titles(Some(&build))?.into_iter().find(|it| it.name == build);
        // The edge that released it a moment ago may be slightly ahead of the one that answers.
        let now = seconds(client.time_of_day()?.earliest);
        ensure!(
            index.is_none_or(|index| index.release_at <= Some(now + 1)),
            "that would release {build} before its time. `branch set` does so, or names another build"
        );
        ensure!(
            !is_repeat || self.stays_unconfirmed(client)?,
            "another command has just rolled it back to {build}, so this one was not carried out"
        );
        let outcome =
            client.set_branch(self.name.clone(), Some(Move { build: build.clone(), at: 0 }));
        let (fleet, branch) = (self.to.fleet().fleet.display().to_string(), self.name.clone());
        match outcome {
            Err(error @ (admin::Error::Refused(_) | admin::Error::Overtaken(_))) => {
                Err(error.into())
            }
            outcome => outcome.context(OpenRollback { fleet, branch, build }),
        }
    }

    /// A rollback that stays unconfirmed has told its operator so, who may only be asking for it again.
    fn stays_unconfirmed(&self, client: &Client) -> Result<bool> {
        std::thread::sleep(tidecast_fleet::node::CALL_TIMEOUT);
        Ok(client.committed_branches()?.1.contains(&self.name))
    }

    fn change(
        &self,
        on_fleet: impl FnOnce(&Client, &Name) -> Result<()>,
        in_export: impl FnOnce(&mut Catalogue, &Name) -> Result<()>,
    ) -> Result<()> {
        let name = &self.name;
        let changed = match self.to.open()? {
            Destination::Export(export) => export.change_branch(name, |it| in_export(it, name)),
            Destination::Fleet(fleet) => fleet.change_release(name, |client| {
                let branch =
                    on_fleet(client, name).and_then(|()| Ok(client.branches()?.remove(name)));
                branch.with_context(|| format!("can't change the branch {name}"))
            }),
        };
        match changed? {
            Some(branch) => {
                if let Some(next) =
                    branch.next.as_ref().filter(|it| branch.current(AS_LISTED) == Some(&it.build))
                {
                    note!(
                        "Warning: players have {} already, so this puts nothing off. To stop them, \
                         move {name} back or reschedule the build",
                        next.build
                    );
                }
                say!("{name} is {}", describe(&branch))?;
                if let (Destination::Fleet(fleet), Some(to)) = (self.to.open()?, branch.last_move())
                {
                    report_loss(&fleet.client()?, name, &to.build);
                }
                Ok(())
            }
            None => Ok(say!("Removed {name}")?),
        }
    }
}

/// Warns if a branch leads to a build that the edges have lost. This follows the move, which nothing may hold up: it
/// also takes players off a build that may do harm.
fn report_loss(client: &Client, branch: &Name, build: &Name) {
    if let Some(title) = client.lost_titles(build).unwrap_or_default().first() {
        note!(
            "Warning: no edge has a good copy of {title}, so players of {branch} may be unable to get {build}. \
             Publish its folder again, or move the branch with `tidecast branch set`"
        );
    }
}

/// Says what the withdrawal of `build` means for the branches that had it `before`.
pub fn report_withdrawal(client: &Client, build: &Name, mut before: BTreeMap<Name, Branch>) {
    let awaits = |branch: &Branch| branch.next.as_ref().is_some_and(|next| next.build == *build);
    let is_hit = |branch: &Branch| awaits(branch) || branch.current(AS_LISTED) == Some(build);
    before.retain(|_, branch| is_hit(branch));
    if before.is_empty() {
        return;
    }
    let after = client.committed_branches().map_or_else(|_| before.clone(), |it| it.0);
    for (name, branch) in after.iter().filter(|(name, _)| before.contains_key(name)) {
        if is_hit(branch) {
            note!(
                "Warning: {name} is {}. Its players are refused {build}, so move it with `tidecast branch`",
                describe(branch)
            );
        } else if awaits(&before[name]) {
            note!("Called off the move of {name} to {build}");
        }
    }
}

/// Warns of the branches that are still to move to `build` before its new `time`.
pub fn report_postponement(client: &Client, build: &Name, time: u64) {
    for (name, branch) in client.committed_branches().unwrap_or_default().0 {
        if branch.next.as_ref().is_some_and(|next| next.build == *build && next.at < time) {
            note!(
                "Warning: {name} is {}, and its players must then wait. `tidecast branch set` puts that off too",
                describe(&branch)
            );
        }
    }
}

pub fn describe(branch: &Branch) -> String {
    let current = branch.current(AS_LISTED).map_or("empty", Name::as_str);
    let Some(Move { build, at }) = &branch.next else { return current.into() };
    let time = Timestamp::from_second(*at as i64).unwrap_or(Timestamp::MAX);
    format!("{current}, and {build} from {time}")
}
