//! What `branch`, `reschedule`, `withdraw` and `list` do with `--export`, and `tidecast refresh`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use indicatif::DecimalBytes;
use jiff::Timestamp;
use tidecast_trust::units::Span;
use tidecast_wire::catalogue::Branch;
use tidecast_wire::ids::Name;

use super::Export;
use super::catalogue::{Catalogue, Entry, Release};
use crate::branches::{AS_LISTED, describe};
use crate::{note, print_json, print_table, say};

#[derive(Args)]
pub struct Refresh {
    /// The export's folder
    #[arg(long, value_name = "DIR")]
    export: PathBuf,
    /// For how long branch files count, from now on. A new export has 7d
    #[arg(long, value_name = "TIME")]
    valid_for: Option<Span>,
    /// Only print the public half of private/next.key, which this makes if need be. Once launchers have that,
    /// rename the file to signing.key
    #[arg(long, conflicts_with = "valid_for")]
    next_key: bool,
}

impl Refresh {
    pub fn run(self) -> Result<()> {
        let (export, valid_for) =
            (Export::open(&self.export)?, self.valid_for.map(|it| it.0.as_secs()));
        if self.next_key {
            return Ok(say!("{}", export.next_key()?)?);
        }
        ensure!(valid_for != Some(0), "--valid-for must be at least 1s");
        export.step(|catalogue| {
            catalogue.valid_for = valid_for.unwrap_or(catalogue.valid_for);
            Ok(())
        })?;
        Ok(say!("{}", export.key()?)?)
    }
}

impl Export {
    /// [`Self::change`], and says what is left to do.
    pub fn step(&self, edit: impl FnOnce(&mut Catalogue) -> Result<()>) -> Result<Catalogue> {
        let catalogue = self.change(edit)?;
        let moves = catalogue.branches.values().filter_map(|it| Some(it.next.as_ref()?.at));
        let releases = catalogue.builds.iter().filter_map(|build| match build.release {
            Release::At(time) => Some(time),
            Release::Held | Release::Done => None,
        });
        let next = match moves.chain(releases).min().filter(|time| *time < catalogue.expires) {
            Some(time) => format!("at {} to release what is due then", date(time)),
            None => format!("before its branch files expire at {}", date(catalogue.expires)),
        };
        note!("Copy {} to the mirror. Run `tidecast refresh` {next}", self.public().display());
        Ok(catalogue)
    }

    /// Returns what has become of the branch.
    pub fn change_branch(
        &self,
        name: &Name,
        edit: impl FnOnce(&mut Catalogue) -> Result<()>,
    ) -> Result<Option<Branch>> {
        let cant = || format!("can't change the branch {name}");
        Ok(self.step(|catalogue| edit(catalogue).with_context(cant))?.branches.remove(name))
    }

    pub fn reschedule(&self, name: &Name, time: u64) -> Result<()> {
        let mut catalogue = self.step(|catalogue| catalogue.reschedule(name, Release::At(time)))?;
        Ok(say!("{name} is {}", state(catalogue.build_mut(name)?))?)
    }

    pub fn withdraw(&self, name: &Name) -> Result<()> {
        let catalogue = self.step(|catalogue| catalogue.withdraw(name))?;
        for (branch, it) in
            catalogue.branches.iter().filter(|it| it.1.current(AS_LISTED) == Some(name))
        {
            note!(
                "Warning: {branch} is {}. Its players are refused {name}, so move it with `tidecast branch`",
                describe(it)
            );
        }
        Ok(())
    }

    pub fn list(&self, json: bool) -> Result<()> {
        let (mut rows, mut records) = (Vec::new(), Vec::new());
        for build in self.catalogue()?.builds {
            let (name, state) = (&build.name, state(&build));
            let (index, bundle) = (self.bundle(name)?.index, self.bundle_path(name));
            let (hash, bytes, product) = (index.build.to_string(), index.size, &build.product);
            records.push(serde_json::json!({
                "name": name, "state": state, "product": product, "build": hash, "bytes": bytes,
                "bundle": bundle.to_string_lossy(),
            }));
            rows.push([name.to_string(), state, DecimalBytes(bytes).to_string(), hash]);
        }
        if json {
            print_json(&records)
        } else {
            print_table(["BUILD", "STATE", "SIZE", "HASH"], rows.into_iter())
        }
    }
}

pub fn state(build: &Entry) -> String {
    match build.release {
        _ if build.is_withdrawn => "withdrawn".into(),
        Release::Held => "held until a branch names it".into(),
        Release::At(time) => format!("held until {}", date(time)),
        Release::Done => "released".into(),
    }
}

fn date(seconds: u64) -> Timestamp {
    seconds.try_into().ok().and_then(|it| Timestamp::from_second(it).ok()).unwrap_or(Timestamp::MAX)
}
