//! `tidecast import`: puts a bundle from an export on a fleet, with the very hashes that its mirror has.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use indicatif::DecimalBytes;
use tidecast_edge::admin::PublishOptions;

use super::spool::Spool;
use super::upload::Uploader;
use crate::export::bundle::Bundle;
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
    /// The most multicast groups that its channels may use
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    channels: Option<u32>,
    /// Print the title as JSON
    #[arg(long)]
    json: bool,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let bundle = Bundle::open(&self.bundle)?;
        let (name, index) = (bundle.name(), &bundle.index);
        let (published, now) = self.fleet.change(|client| {
            let release_at = self.release.time(client, name)?;
            let options = PublishOptions { channels: self.channels, release_at };
            // A bundle does not say whether its build is out, so it is never released by default.
            let (holds, is_preload) = (release_at.is_none(), bundle.is_preload());
            let uploader = Uploader { client, name, options, holds, is_preload };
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
}
