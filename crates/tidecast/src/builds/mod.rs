//! `tidecast publish FOLDER`: makes a build's titles, and puts them on the fleet.

mod earlier;
mod summary;

use std::fs;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tempfile::TempDir;
use tidecast_builds::{Build, Error, OutwardLinks, Release, Report, Task};
use tidecast_edge::admin::{self, Client, PublishOptions, Published, TitleStatus};
use tidecast_wire::ids::{Name, ObjectId};

use self::earlier::Shelf;
use self::summary::{Download, Summary};
use crate::meter::Meter;
use crate::output::counted;
use crate::source::Source;
use crate::{FleetOption, note};

#[derive(Args)]
#[command(next_help_heading = "For a folder")]
pub struct FolderOptions {
    /// An earlier build to make a patch from, by its name or its folder. Give the newest first
    /// [default: the last three whose names are the same as this one's up to the first digit]
    #[arg(long, value_name = "BUILD")]
    from: Vec<String>,
    /// Make only the full title
    #[arg(long, conflicts_with = "from")]
    no_patches: bool,
    /// Leave out symbolic links that lead out of the folder, which are otherwise refused
    #[arg(long)]
    omit_outward_links: bool,
    /// Say what each player would download, and publish nothing
    #[arg(long)]
    dry_run: bool,
}

pub struct Publisher<'a> {
    pub fleet: &'a FleetOption,
    pub source: &'a Source,
    pub name: &'a Name,
    pub options: PublishOptions,
    /// Publishes one file.
    pub put: &'a dyn Fn(&Path, &Name, PublishOptions) -> Result<Published>,
}

impl FolderOptions {
    /// Whether the source is a folder. It fails if it is not, and one of these options was given.
    pub fn applies_to(&self, source: &Source) -> Result<bool> {
        let is_given =
            !self.from.is_empty() || self.no_patches || self.omit_outward_links || self.dry_run;
        ensure!(
            source.folder().is_some() || !is_given,
            "--from, --no-patches, --omit-outward-links and --dry-run are for a folder, and {source} is none"
        );
        Ok(source.folder().is_some())
    }

    fn scan(&self, folder: &Path, report: Report) -> Result<Build> {
        let links = if self.omit_outward_links { OutwardLinks::Omit } else { OutwardLinks::Refuse };
        match Build::scan(folder, links, report) {
            Err(error @ Error::LinkLeadsOut { .. }) => {
                bail!("{error}. --omit-outward-links leaves such links out")
            }
            build => Ok(build?),
        }
    }
}

impl Publisher<'_> {
    pub fn run(&self, choices: &FolderOptions, json: bool) -> Result<()> {
        let summary = self.publish(choices);
        summary.with_context(|| format!("can't publish {}", self.source))?.print(json)
    }

    fn publish(&self, choices: &FolderOptions) -> Result<Summary> {
        let titles = self.fleet.client()?.list()?;
        let meter = Mutex::new(Meter::new());
        let report: Report = &|task, done, total| {
            if let Ok(mut meter) = meter.try_lock() {
                meter.show(done, total, describe(task).into());
            }
        };
        let build = self.read_folder(choices, report)?;
        let spool = TempDir::with_prefix_in("build-", self.source.spool_folder()?)?;
        let shelf = Shelf::new(self.fleet.open()?, &titles, spool.path());
        let bases = shelf.bases((self.name, &build), choices, report)?;

        let mut release = Release::new(self.name, &build, spool.path(), report)?;
        let (mut patches, mut rollback) = (Vec::new(), None);
        for base in bases {
            let (from, known) = (base.to_string(), base.known.clone());
            let old = shelf.open(base, report).with_context(|| format!("can't get {from}"))?;
            known.iter().for_each(|known| release.follow(&known.index));
            if let Some(known) = known.filter(|_| patches.is_empty()) {
                let bytes = release.patch_back_to(&old, &known.name)?;
                rollback = Some(Download { build: from.clone(), bytes });
            }
            patches.push(Download { build: from, bytes: release.patch_from(&old)? });
        }
        let published = match choices.dry_run {
            true => None,
            false => Some(self.upload(&release, &titles, spool.path())?),
        };
        Ok(Summary {
            name: self.name.clone(),
            build: build.id().to_string(),
            bytes: build.size(),
            files: build.files(),
            full_bytes: release.index().full.length,
            patches,
            rollback,
            published,
        })
    }

    fn read_folder(&self, choices: &FolderOptions, report: Report) -> Result<Build> {
        let Source { expect_hash, expect_size, unchecked, .. } = *self.source;
        let folder = self.source.folder().context("it is gone")?.canonicalize()?;
        let keys = self.fleet.open()?.path().canonicalize()?;
        ensure!(
            !keys.starts_with(&folder) && !folder.starts_with(&keys),
            "it overlaps the fleet's folder, whose private keys every player would get"
        );
        let build = choices.scan(&folder, report)?;
        if let [first, ..] = build.omitted() {
            let links = counted(build.omitted().len() as u64, "outward link");
            note!("Left out {links}, such as {first:?}");
        }
        let (hash, size) = (ObjectId(build.id().0), build.size());
        if let Some(expected) = expect_hash {
            ensure!(hash == expected, "it is the build {hash}, and {expected} was expected");
        } else if !unchecked {
            ensure!(build.files() > 0, "it has no files. --unchecked publishes it all the same");
            build.check_finished().context("it may not be whole. --unchecked takes that risk")?;
        }
        if let Some(expected) = expect_size {
            ensure!(size == expected, "it has {size} bytes, and {expected} were expected");
        }
        Ok(build)
    }

    fn upload(&self, release: &Release, titles: &[TitleStatus], spool: &Path) -> Result<Published> {
        let listed = |name: &Name| titles.iter().find(|title| title.name == *name);
        let (index, index_path) = (release.index().encode(), spool.join("index"));
        if let Some(TitleStatus { name, object, .. }) = listed(self.name).cloned()
            && object != blake3::hash(&index).to_string()
        {
            return Err(admin::Error::NameTaken { name, object }.into());
        }
        for (part, path) in release.parts() {
            // A patch back has an earlier build's bytes, so it has that build's release time.
            let asked = self.options.release_at.filter(|_| part.owner == *self.name);
            let release_at = asked.or_else(|| listed(&part.owner)?.release_at);
            (self.put)(path, &part.name(), PublishOptions { release_at, ..self.options })?;
        }
        fs::write(&index_path, index)?;
        // Consoles fetch an index by unicast.
        (self.put)(&index_path, self.name, PublishOptions { channels: Some(1), ..self.options })
    }
}

/// The titles that carry the build `name`, and are not withdrawn. A single file has none.
pub fn parts_of(client: &Client, name: &Name) -> Result<Vec<Name>> {
    let titles = client.list()?.into_iter().filter(|title| !title.withdrawn);
    let names = titles.map(|title| title.name);
    Ok(names.filter(|part| part.is_part() && part.whole() == name.as_str()).collect())
}

fn describe(task: Task) -> &'static str {
    match task {
        Task::Hashing => "hashing",
        Task::Compressing => "compressing",
        Task::Indexing => "reading the build that a patch starts from",
        Task::Patching => "making a patch",
    }
}
