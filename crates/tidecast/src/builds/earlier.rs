//! Finds the builds to make patches from, and gets their files.

use std::cmp::Reverse;
use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use tidecast_builds::{Build, Error, Index, Install, OutwardLinks, Report};
use tidecast_console::{Event, Name, Options, Refusal};
use tidecast_edge::admin::{Client, TitleStatus};
use tidecast_fabric::FabricSockets;
use tidecast_trust::FleetDir;
use tidecast_wire::catalogue::Branch;

use super::FolderOptions;
use crate::note;

/// How many of the newest builds get a patch of their own, whether or not players are on them.
const NEWEST: usize = 3;
/// How long a download may bring nothing.
const PATIENCE: Duration = Duration::from_secs(60);

/// The builds that a fleet has.
pub struct Shelf<'a> {
    fleet: FleetDir,
    client: &'a Client,
    titles: &'a [TitleStatus],
    /// In Unix seconds.
    now: u64,
    /// Each earlier build is installed here in turn, so all but the first come as patches.
    folder: PathBuf,
}

/// A build to make a patch from. It is on the fleet, or in a folder that was named, or both.
pub struct Base {
    pub known: Option<Known>,
    local: Option<(String, Build)>,
}

#[derive(Clone)]
pub struct Known {
    pub name: Name,
    pub index: Index,
    pub is_held: bool,
    /// Whether a branch names it, or it is the newest that is released. Players update from these, and go back to them.
    pub is_current: bool,
}

impl<'a> Shelf<'a> {
    pub fn new(
        fleet: FleetDir,
        client: &'a Client,
        (titles, now): (&'a [TitleStatus], u64),
        spool: &Path,
    ) -> Self {
        Self { fleet, client, titles, now, folder: spool.join("earlier") }
    }

    /// The bases for a new build, the newest first. `own` is its index, if it has been published before.
    pub fn bases(
        &self,
        (name, own): (&Name, Option<&Index>),
        choices: &FolderOptions,
        report: Report,
    ) -> Result<Vec<Base>> {
        if choices.no_patches {
            return Ok(Vec::new());
        }
        let earlier = self
            .series_before(name, own)
            .context("can't read the earlier builds. --no-patches does without them")?;
        let mut bases = match &choices.from[..] {
            [] => Vec::from_iter(closest(earlier, name).into_iter().map(Base::on_fleet)),
            named => {
                let base = |from: &String| {
                    let base = self.named(from, &earlier, choices, report);
                    base.with_context(|| format!("can't patch from {from}"))
                };
                named.iter().map(base).collect::<Result<_>>()?
            }
        };
        if bases.is_empty() {
            note!(
                "No earlier build's name starts with {:?}, so there are no patches. --from names a build or a branch",
                stem(name)
            );
        }
        self.mark_current(bases.iter_mut().flat_map(|base| &mut base.known))?;
        if choices.from.is_empty() {
            let mut rank = 0..;
            bases.retain(|base| rank.next() < Some(NEWEST) || base.is_current());
            bases.truncate(Index::MAX_EARLIER);
        }
        Ok(bases)
    }

    fn named(
        &self,
        from: &str,
        earlier: &[Known],
        choices: &FolderOptions,
        report: Report,
    ) -> Result<Base> {
        if !Path::new(from).is_dir() {
            let branches = self.client.branches()?;
            let branch = branches.iter().find(|(name, _)| name.as_str() == from);
            let name = branch.and_then(|(_, it)| it.current(self.now)).map_or(from, Name::as_str);
            let title = self.builds().find(|title| title.name.as_str() == name);
            let title = title
                .context("it is neither a folder nor a live build, nor a branch that names one")?;
            return self.known(title).map(Base::on_fleet);
        }
        let old = choices.scan(from.as_ref(), report)?;
        let known = earlier.iter().find(|known| known.index.build == old.id()).cloned();
        Ok(Base { known, local: Some((from.into(), old)) })
    }

    /// The newest come first.
    fn mark_current<'k>(&self, builds: impl Iterator<Item = &'k mut Known>) -> Result<()> {
        let branches = self.client.branches()?;
        for (rank, known) in builds.filter(|known| !known.is_held).enumerate() {
            let names_it = |branch: &Branch| branch.current(self.now) == Some(&known.name);
            known.is_current = rank == 0 || branches.values().any(names_it);
        }
        Ok(())
    }

    /// The base's files. Those of one from the fleet last until the next call.
    pub fn open(&self, base: Base, report: Report) -> Result<Build> {
        if let Some((_, build)) = base.local {
            return Ok(build);
        }
        let name = base.known.expect("it is one or the other").name;
        note!("Downloading {name}, to make a patch from it");
        self.as_console(&name, |install, events| install.replacing().run(&self.folder, events))?;
        Ok(Build::scan(&self.folder, OutwardLinks::Refuse, report)?)
    }

    /// The builds whose names start like `name` and that came before it, the newest first.
    fn series_before(&self, name: &Name, own: Option<&Index>) -> Result<Vec<Known>> {
        let alike = self.builds().filter(|it| stem(&it.name) == stem(name) && it.name != *name);
        let mut series = alike.map(|title| self.known(title)).collect::<Result<Vec<_>>>()?;
        series.retain(|known| own.is_none_or(|own| known.index.serial < own.serial));
        series.sort_by_key(|known| Reverse((known.index.serial, known.name.clone())));
        Ok(series)
    }

    /// The index of `name`, if that is a live build. It must then be this one.
    pub fn published(&self, name: &Name, build: &Build) -> Result<Option<Index>> {
        if self.builds().all(|title| title.name != *name) {
            return Ok(None);
        }
        let index = self.index(name)?;
        ensure!(index.build == build.id(), "{name} is already the build {}", index.build);
        Ok(Some(index))
    }

    fn builds(&self) -> impl Iterator<Item = &TitleStatus> {
        let parts = self.titles.iter().filter(|title| title.name.is_part());
        let owners: std::collections::HashSet<_> = parts.map(|part| part.name.whole()).collect();
        let live = self.titles.iter().filter(|title| !title.withdrawn && !title.lost);
        live.filter(move |title| owners.contains(title.name.as_str()))
    }

    fn known(&self, title: &TitleStatus) -> Result<Known> {
        let (name, is_held) = (title.name.clone(), title.release_at > Some(self.now));
        Ok(Known { index: self.index(&name)?, name, is_held, is_current: false })
    }

    fn index(&self, name: &Name) -> Result<Index> {
        self.as_console(name, Install::look_up)
    }

    /// Unlike a player's console, it need not wait for a release, and does not wait for a fleet that is down.
    fn as_console<T>(
        &self,
        name: &Name,
        run: impl FnOnce(Install, &mut dyn FnMut(Event)) -> Result<T, Error>,
    ) -> Result<T> {
        let serial = rand::random();
        let token = self.client.pass(serial)?;
        let (profile, name) = (self.fleet.console_profile(), name.clone());
        let options = Options { profile, token, name, multicast: false };
        let install = Install::new(options).with_sockets(&FabricSockets);
        let (control, (running, ended), mut refusal) =
            (&install.control(), mpsc::channel::<()>(), None);
        let outcome = thread::scope(|scope| {
            scope.spawn(move || {
                let mut last = control.progress();
                while ended.recv_timeout(PATIENCE) == Err(RecvTimeoutError::Timeout) {
                    if std::mem::replace(&mut last, control.progress()) == last
                        && !control.is_busy()
                    {
                        control.cancel();
                    }
                }
            });
            let _running = running;
            run(install, &mut |event| {
                if let Event::Refused { reason, .. } = event {
                    refusal = reason;
                }
                let has_expired =
                    matches!(event, Event::Refused { reason: Some(Refusal::TokenExpired), .. });
                if has_expired || matches!(event, Event::TokenExpiring { .. }) {
                    self.client.pass(serial).into_iter().for_each(|pass| control.renew_token(pass));
                }
            })
        });
        outcome.map_err(|error| match error {
            Error::Download(tidecast_console::Error::Cancelled) => {
                refusal.map_or_else(|| anyhow!("no edge sends anything"), Into::into)
            }
            error => error.into(),
        })
    }
}

impl Base {
    fn on_fleet(known: Known) -> Self {
        Self { known: Some(known), local: None }
    }

    fn is_current(&self) -> bool {
        self.known.as_ref().is_some_and(|known| known.is_current)
    }
}

impl fmt::Display for Base {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.known, &self.local) {
            (Some(known), _) => known.name.fmt(f),
            (None, local) => local.iter().try_for_each(|(path, _)| path.fmt(f)),
        }
    }
}

/// Those of a series that have the same [`words`] as `name`, or all if none has. So `game-win64-2`
/// follows `game-win64-1` and not `game-win32-2`, while `game-r2` still follows `game-r1`.
fn closest(mut series: Vec<Known>, name: &Name) -> Vec<Known> {
    let is_close = |known: &Known| words(&known.name) == words(name);
    if series.iter().any(is_close) {
        series.retain(is_close);
    }
    series
}

/// A name's words before its version, which is the first later one that starts like `1` or `v1`.
fn words(name: &Name) -> Vec<&str> {
    let is_version =
        |word: &str| word.trim_start_matches('v').starts_with(|it: char| it.is_ascii_digit());
    let mut words = name.as_str().split(['-', '_', '/', ' ']);
    words.next().into_iter().chain(words.take_while(|word| !is_version(word))).collect()
}

/// A name up to its first digit.
fn stem(name: &Name) -> &str {
    name.as_str().split(|letter: char| letter.is_ascii_digit()).next().unwrap_or_default()
}
