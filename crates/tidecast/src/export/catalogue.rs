//! Which of an export's builds are released, and where its branches are. Times are seconds since 1970.
//!
//! Static files have no clock. So a time that was set counts only once a step has [settled](Catalogue::settle) it,
//! and until then it can be changed or called off.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidecast_builds::Product;
use tidecast_wire::catalogue::{Branch, Move};
use tidecast_wire::ids::Name;

use crate::branches::AS_LISTED;

/// A daily `refresh` can then fail for nearly a week.
const USUAL_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Catalogue {
    /// The oldest first.
    pub builds: Vec<Entry>,
    pub branches: BTreeMap<Name, Branch>,
    /// When the last step signed the branch files, and when they expire.
    pub signed: u64,
    pub expires: u64,
    /// For how long the next step's count.
    pub valid_for: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub name: Name,
    pub product: Product,
    pub is_preload: bool,
    pub release: Release,
    pub is_withdrawn: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Release {
    /// Until a branch moves to it.
    Held,
    At(u64),
    /// This is final, since anyone may have a copy.
    Done,
}

impl Default for Catalogue {
    fn default() -> Self {
        let (builds, branches, signed, expires) = Default::default();
        Self { builds, branches, signed, expires, valid_for: USUAL_LIFE.as_secs() }
    }
}

impl Entry {
    /// Whether players may have it now.
    pub fn is_out(&self) -> bool {
        self.release == Release::Done && !self.is_withdrawn
    }
}

impl Catalogue {
    pub fn build(&self, name: &Name) -> Option<&Entry> {
        self.builds.iter().find(|build| build.name == *name)
    }

    pub fn build_mut(&mut self, name: &Name) -> Result<&mut Entry> {
        let found = self.builds.iter_mut().find(|build| build.name == *name);
        found.with_context(|| format!("the export has no build named {name}"))
    }

    pub fn is_on_a_branch(&self, build: &Name) -> bool {
        self.branches.values().any(|branch| branch.current(AS_LISTED) == Some(build))
    }

    /// The [`branches`](tidecast_wire::mirror::BranchFile::branches) of a name's file.
    pub fn branches_with(&self, name: &Name) -> Vec<&Name> {
        let build = name.owner().unwrap_or_else(|| name.clone());
        self.branches_where(|branch| branch.ever_has(&build))
    }

    /// Its [`peers`](tidecast_wire::mirror::BranchFile::peers). It never has both.
    pub fn peers_of(&self, name: &Name) -> Vec<&Name> {
        let whole = name.owner().unwrap_or_else(|| name.clone());
        let leads_to = |branch: &Branch| match name.is_preview() {
            true => branch.next.as_ref().map(|next| next.build.clone()),
            false => branch.current(AS_LISTED).cloned(),
        };
        let product_of = |build: &Name| self.build(build).map(|it| &it.product);
        let peers = match self.branches.get(&whole) {
            Some(own) => self.branches_where(|other| leads_to(other) == leads_to(own)),
            None if self.branches_with(name).is_empty() => self.branches_where(|branch| {
                branch.last_move().is_some_and(|last| product_of(&last.build) == product_of(&whole))
            }),
            None => Vec::new(),
        };
        peers.into_iter().filter(|peer| **peer != whole).collect()
    }

    fn branches_where(&self, fits: impl Fn(&Branch) -> bool) -> Vec<&Name> {
        self.branches.iter().filter(|(_, branch)| fits(branch)).map(|(name, _)| name).collect()
    }

    /// Makes the moves and releases that are due, and returns the builds that this releases.
    pub fn settle(&mut self, now: u64) -> Vec<Name> {
        // This puts the steps in order, even within a second or if the clock goes back.
        self.signed = now.max(self.signed + 1);
        self.expires = now.saturating_add(self.valid_for);
        self.branches.values_mut().for_each(|branch| *branch = branch.settled(now));
        let is_due = |build: &&Entry| match build.release {
            _ if build.is_withdrawn => false,
            Release::Done => false,
            Release::At(time) if time <= now => true,
            Release::At(_) | Release::Held => self.is_on_a_branch(&build.name),
        };
        let due = Vec::from_iter(self.builds.iter().filter(is_due).map(|it| it.name.clone()));
        for build in self.builds.iter_mut().filter(|build| due.contains(&build.name)) {
            build.release = Release::Done;
        }
        due
    }

    /// A build that is not yet released then waits for the move, and stays held if that is called off.
    pub fn set_branch(&mut self, name: &Name, next: Move) -> Result<()> {
        ensure!(self.build(name).is_none(), "a build has that name");
        ensure!(
            !name.is_part() && name.preview().is_some(),
            "it is too long, or the name of a part"
        );
        let branch = self.branches.get(name).cloned().unwrap_or_default();
        let present = branch.current(AS_LISTED).and_then(|it| self.build(it));
        let product = present.map(|build| build.product.clone());
        let build = self.build_mut(&next.build)?;
        ensure!(!build.is_withdrawn, "{} is withdrawn. Publish it again first", build.name);
        if let Some(other) = product.filter(|product| *product != build.product) {
            anyhow::bail!("its builds are of the product {other}, and not of {}", build.product);
        }
        if build.release != Release::Done {
            build.release = Release::Held;
        }
        self.branches.insert(name.clone(), branch.with_move(next, AS_LISTED));
        Ok(())
    }

    pub fn go_back(&mut self, name: &Name) -> Result<()> {
        let branch = self.branches.get(name).context("no branch has that name")?;
        let build = branch.builds(AS_LISTED).nth_back(1).context("it has no earlier build")?;
        self.set_branch(name, Move { build: build.clone(), at: 0 })
    }

    pub fn reschedule(&mut self, name: &Name, release: Release) -> Result<()> {
        let is_too_soon = |next: &Move| match release {
            Release::At(time) => next.build == *name && next.at < time,
            Release::Held | Release::Done => false,
        };
        let sooner = self.branches.iter().find(|(_, it)| it.next.as_ref().is_some_and(is_too_soon));
        if let Some((branch, _)) = sooner {
            anyhow::bail!(
                "{branch} is to move to {name} before then. `tidecast branch set` puts that off"
            );
        }
        let build = self.build_mut(name)?;
        ensure!(
            build.release != Release::Done,
            "{name} has been released, and a mirror can't hold it again. `tidecast withdraw` takes it down"
        );
        build.release = release;
        Ok(())
    }

    /// It calls off any release or move that is still to come.
    pub fn withdraw(&mut self, name: &Name) -> Result<()> {
        let build = self.build_mut(name)?;
        build.is_withdrawn = true;
        if build.release != Release::Done {
            build.release = Release::Held;
        }
        for branch in self.branches.values_mut() {
            branch.next.take_if(|next| next.build == *name);
        }
        self.branches.retain(|_, branch| branch.last_move().is_some());
        Ok(())
    }
}
