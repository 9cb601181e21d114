//! `tidecast import`: puts a bundle from an export on a fleet, with the very hashes that its mirror has.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::DecimalBytes;
use tidecast_builds::ProvenFiles;
use tidecast_edge::admin::{Client, PublishOptions};
use tidecast_wire::ids::Name;

use super::spool::Spool;
use super::upload::Uploader;
use crate::export::bundle::Bundle;
use crate::stray_keys::{self, Owner, Searched};
use crate::titles::{Release, now, state};
use crate::{FleetOption, note, print_json, say};

#[derive(Args)]
pub struct Import {
    #[command(flatten)]
    fleet: FleetOption,
    /// A folder from an export's private/bundles. With no release time, its build is held until a branch moves to it
    bundle: PathBuf,
    #[command(flatten)]
    release: Release,
    /// Bring the build back if the fleet has withdrawn it. Players get it at once if a branch still names it
    #[arg(long)]
    restore: bool,
    /// The most multicast groups that its channels may use
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    channels: Option<u32>,
    /// Print the title as JSON
    #[arg(long)]
    json: bool,
}

/// What a fleet has of a build. Jobs that import every bundle are run again and again, and must leave that as it is.
#[derive(PartialEq)]
enum Standing {
    New,
    Listed,
    Withdrawn,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let bundle = Bundle::open(&self.bundle)?;
        let (name, index) = (bundle.name(), &bundle.index);
        let (published, now) = self.fleet.change_release(name, |client| {
            // The leader refuses the index if another command changes the build from here on.
            let standing = Standing::of(client, name)?;
            let keeps_withdrawal = !self.restore;
            ensure!(
                !keeps_withdrawal || standing != Standing::Withdrawn,
                "the fleet has withdrawn {name}. --restore brings it back"
            );
            let release_at = self.release.time(client, name)?;
            let options = PublishOptions { channels: self.channels, release_at };
            // A bundle does not say whether its build is out, so it is never released by default.
            let holds = release_at.is_none() && standing != Standing::Listed;
            let is_preload = bundle.is_preload();
            let searched =
                self.search(client, &bundle).with_context(|| format!("can't import {name}"))?;
            let uploader =
                Uploader { client, name, options, holds, keeps_withdrawal, is_preload, searched };
            let spool =
                Spool::new(&std::env::temp_dir()).context("can't make a temporary folder")?;
            let titles = (&bundle.parts()[..], index, &index.preview());
            let uploaded = uploader.upload(titles, None, spool.path(), || Ok(()));
            Ok((uploaded.with_context(|| format!("can't import {name}"))?.0, now(client)))
        })?;
        if self.json {
            return print_json(&published);
        }
        let news = if published.repeated { "Imported before" } else { "Imported" };
        note!("{news}: {}, {}", DecimalBytes(index.size), state(&published.title, now));
        Ok(say!("{}  {name}", index.build)?)
    }

    /// An export knows no fleet, so it could not look for this one's keys.
    fn search(&self, client: &Client, bundle: &Bundle) -> Result<Searched> {
        let path = bundle.file(&bundle.index.full);
        let open = || anyhow::Ok(ProvenFiles::in_title(&bundle.index, File::open(&path)?)?);
        let files = open().with_context(|| format!("can't read {}", path.display()))?;
        stray_keys::check_build(Owner::Fleet(&self.fleet, client), &files)
    }
}

impl Standing {
    /// This saves an upload that the leader would refuse, and stands in for a leader of 0.7.
    fn of(client: &Client, name: &Name) -> Result<Self> {
        let titles = client.committed_titles(Some(name))?;
        Ok(match titles.iter().find(|title| title.name == *name) {
            Some(index) if index.withdrawn => Self::Withdrawn,
            Some(_) => Self::Listed,
            None if titles.iter().any(|part| part.withdrawn) => Self::Withdrawn,
            None => Self::New,
        })
    }
}
