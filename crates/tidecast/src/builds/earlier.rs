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

use super::FolderOptions;
use crate::note;

/// How many earlier builds get a patch of their own. Older ones go through these.
const BASES: usize = 3;
/// How long a download may bring nothing.
const PATIENCE: Duration = Duration::from_secs(60);

/// The builds that a fleet has.
pub struct Shelf<'a> {
    fleet: FleetDir,
    client: &'a Client,
    titles: &'a [TitleStatus],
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
}

impl<'a> Shelf<'a> {
    pub fn new(
        fleet: FleetDir,
        client: &'a Client,
        titles: &'a [TitleStatus],
        spool: &Path,
    ) -> Self {
        Self { fleet, client, titles, folder: spool.join("earlier") }
    }

    /// The bases for a new build, the newest first. `own` is its index, if it has been published before.
    pub fn bases(
        &self,
        (name, own): (&Name, Option<&Index>),
        choices: &FolderOptions,
        report: Report,
    ) -> Result<Vec<Base>> {
        let on_fleet = |known| Base { known: Some(known), local: None };
        if choices.no_patches {
            return Ok(Vec::new());
        }
        if choices.from.is_empty() {
            let series = self
                .series_before(name, own)
                .context("can't read the earlier builds. --no-patches does without them")?;
            if series.is_empty() {
                note!(
                    "No earlier build's name starts with {:?}, so there are no patches",
                    stem(name)
                );
            }
            return Ok(series.into_iter().take(BASES).map(on_fleet).collect());
        }
        let series = self.series_before(name, own)?;
        let base = |from: &String| {
            if !Path::new(from).is_dir() {
                let title = self.builds().find(|title| title.name.as_str() == from);
                let name = title.context("it is neither a folder nor a live build")?.name.clone();
                return Ok(on_fleet(Known { index: self.index(&name)?, name }));
            }
            let old = choices.scan(from.as_ref(), report)?;
            let known = series.iter().find(|known| known.index.build == old.id()).cloned();
            anyhow::Ok(Base { known, local: Some((from.clone(), old)) })
        };
        let bases = choices.from.iter();
        bases.map(|from| base(from).with_context(|| format!("can't patch from {from}"))).collect()
    }

    /// The base's files. Those of one from the fleet last until the next call.
    pub fn open(&self, base: Base, report: Report) -> Result<Build> {
        if let Some((_, build)) = base.local {
            return Ok(build);
        }
        let name = base.known.expect("it is one or the other").name;
        note!("Downloading {name}, to make a patch from it");
        self.as_console(&name, |install, events| install.run(&self.folder, events))?;
        Ok(Build::scan(&self.folder, OutwardLinks::Refuse, report)?)
    }

    /// The builds whose names start like `name` and that came before it, the newest first.
    fn series_before(&self, name: &Name, own: Option<&Index>) -> Result<Vec<Known>> {
        let alike = self.builds().filter(|it| stem(&it.name) == stem(name) && it.name != *name);
        let known = |title: &TitleStatus| {
            Ok(Known { name: title.name.clone(), index: self.index(&title.name)? })
        };
        let mut series = alike.map(known).collect::<Result<Vec<_>>>()?;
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

impl fmt::Display for Base {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.known, &self.local) {
            (Some(known), _) => known.name.fmt(f),
            (None, local) => local.iter().try_for_each(|(path, _)| path.fmt(f)),
        }
    }
}

/// A name without its version.
fn stem(name: &Name) -> &str {
    name.as_str().split(|letter: char| letter.is_ascii_digit()).next().unwrap_or_default()
}
