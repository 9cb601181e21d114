//! `tidecast publish FOLDER`: makes a build's titles, and puts them on the fleet.

mod earlier;
mod spool;
mod summary;

use std::fs;
use std::path::Path;
use std::sync::Mutex;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tidecast_builds::{Build, Error, Index, OutwardLinks, Part, Release, Report, Task};
use tidecast_edge::admin::{self, Client, PublishOptions, Published, TitleStatus};
use tidecast_fleet::HELD;
use tidecast_wire::ids::{Name, ObjectId};

use self::earlier::Shelf;
use self::spool::Spool;
use self::summary::{Download, Summary};
use crate::meter::Meter;
use crate::output::counted;
use crate::source::Source;
use crate::{FleetOption, note, stray_keys};

#[derive(Args)]
#[command(next_help_heading = "For a folder")]
pub struct FolderOptions {
    /// An earlier build to make a patch from, by its name, branch or folder. Give the newest first
    /// [default: the last three of this name but for the version, and those that players are on]
    #[arg(long, value_name = "BUILD")]
    from: Vec<String>,
    /// Make only the full title
    #[arg(long, conflicts_with = "from")]
    no_patches: bool,
    /// Leave out symbolic links that lead out of the folder, which are otherwise refused
    #[arg(long)]
    omit_outward_links: bool,
    /// Keep it from players until a branch moves to it
    #[arg(long, conflicts_with_all = ["release_at", "release_in"])]
    hold: bool,
    /// Let players download it encrypted before its release. With no release time, it is held
    #[arg(long)]
    preload: bool,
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
        let is_given = !self.from.is_empty()
            || self.no_patches
            || self.omit_outward_links
            || self.hold
            || self.preload
            || self.dry_run;
        ensure!(
            source.folder().is_some() || !is_given,
            "--from, --no-patches, --omit-outward-links, --hold, --preload and --dry-run are for a folder, and {source} is none"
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
        let client = self.fleet.client()?;
        let (titles, now) =
            (client.list()?, client.time_of_day()?.earliest.duration_since(UNIX_EPOCH)?.as_secs());
        let meter = Mutex::new(Meter::new());
        let report: Report = &|task, done, total| {
            if let Ok(mut meter) = meter.try_lock() {
                meter.show(done, total, describe(task).into());
            }
        };
        let build = self.read_folder(&client, choices, report)?;
        let spool = Spool::new(&self.source.spool_folder()?)?;
        let shelf = Shelf::new(self.fleet.open()?, &client, (&titles, now), spool.path());
        let own = shelf.published(self.name, &build)?;
        ensure!(
            own.as_ref().is_none_or(|own| own.full.key.is_some() == choices.preload),
            "{} was published before, and can't change whether it is a preload",
            self.name
        );
        let bases = shelf.bases((self.name, own.as_ref()), choices, report)?;

        let make = if choices.preload { Release::encrypted } else { Release::new };
        let mut release = make(self.name, &build, spool.path(), report)?;
        let (mut patches, mut rollbacks) = (Vec::new(), Vec::new());
        for base in bases {
            let (from, known) = (base.to_string(), base.known.clone());
            let old = shelf.open(base, report).with_context(|| format!("can't get {from}"))?;
            match known {
                // Neither its name nor its bytes may get out with this build.
                Some(known) if known.is_held => release.come_after(&known.index),
                Some(known) => {
                    release.follow(&known.index);
                    if known.is_current {
                        let bytes = release.patch_back_to(&old, &known.name)?;
                        rollbacks.push(Download { build: from.clone(), bytes });
                    }
                }
                None => {}
            }
            patches.push(Download { build: from, bytes: release.patch_from(&old)? });
        }
        let index = own.unwrap_or_else(|| release.index());
        let upload = || self.upload((&release, &index), choices, &titles, spool.path());
        let published = (!choices.dry_run).then(upload).transpose()?;
        Ok(Summary {
            name: self.name.clone(),
            build: build.id().to_string(),
            bytes: build.size(),
            files: build.files(),
            full_bytes: index.full.length,
            patches,
            rollbacks,
            published,
        })
    }

    fn read_folder(
        &self,
        client: &Client,
        choices: &FolderOptions,
        report: Report,
    ) -> Result<Build> {
        let Source { expect_hash, expect_size, unchecked, .. } = *self.source;
        let folder = self.source.folder().context("it is gone")?.canonicalize()?;
        let keys = self.fleet.open()?.path().canonicalize()?;
        ensure!(
            !keys.starts_with(&folder) && !folder.starts_with(&keys),
            "it overlaps the fleet's folder, whose private keys every player would get"
        );
        let build = choices.scan(&folder, report)?;
        stray_keys::check_build(self.fleet, client, build.paths().map(|it| folder.join(it)))?;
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
            crate::source::writers::check_folder(&folder)?;
        }
        if let Some(expected) = expect_size {
            ensure!(size == expected, "it has {size} bytes, and {expected} were expected");
        }
        Ok(build)
    }

    /// A repeat keeps the `index` that it had, and checks or mends the titles that this lists.
    fn upload(
        &self,
        (release, index): (&Release, &Index),
        choices: &FolderOptions,
        titles: &[TitleStatus],
        spool: &Path,
    ) -> Result<Published> {
        let listed = |name: &Name| titles.iter().find(|title| title.name == *name);
        let release_at = match listed(self.name).cloned() {
            Some(TitleStatus { name, object, .. })
                if object != blake3::hash(&index.encode()).to_string() =>
            {
                return Err(admin::Error::NameTaken { name, object }.into());
            }
            Some(title) => self.options.release_at.or(title.release_at),
            None => self.options.release_at.or((choices.hold || choices.preload).then_some(HELD)),
        };
        let is_listed =
            |part: &Part| index.full == *part || index.patches.iter().any(|it| it.part == *part);
        for (part, path) in release.parts().iter().filter(|(part, _)| is_listed(part)) {
            let wanted = match part.owner == *self.name {
                true => release_at.filter(|_| part.key.is_none()),
                // A patch back has an earlier build's bytes, so it has that build's release time.
                false => listed(&part.owner).and_then(|owner| owner.release_at),
            };
            // A publish that was cut short may have left it with another time.
            let release_at =
                wanted.or(listed(&part.name()).and_then(|it| it.release_at).map(|_| 0));
            (self.put)(path, &part.name(), PublishOptions { release_at, ..self.options })?;
        }
        let put_index = |index: &Index, name: &Name, release_at| {
            let path = spool.join("index");
            fs::write(&path, index.encode())?;
            // Consoles fetch it by unicast.
            (self.put)(&path, name, PublishOptions { channels: Some(1), release_at })
        };
        // The preview comes first, since it is what keeps the index from relays.
        if let Some(name) = self.name.preview().filter(|_| choices.preload) {
            put_index(&index.preview(), &name, None)?;
        }
        put_index(index, self.name, release_at)
    }
}

/// Those of a build's titles that wait for its release. A preload's encrypted ones don't.
pub fn timed_titles(client: &Client, name: &Name) -> Result<Vec<TitleStatus>> {
    let mut titles = titles_of(client, name)?;
    if titles.iter().any(|title| title.name.is_preview()) {
        titles.retain(|title| title.release_at.is_some());
    }
    Ok(titles)
}

/// The title `name` and any parts that it has, without those that are withdrawn.
pub fn titles_of(client: &Client, name: &Name) -> Result<Vec<TitleStatus>> {
    let live = client.list()?.into_iter().filter(|title| !title.withdrawn);
    Ok(live.filter(|title| title.name.whole() == name.as_str()).collect())
}

fn describe(task: Task) -> &'static str {
    match task {
        Task::Hashing => "hashing",
        Task::Compressing => "compressing",
        Task::Indexing => "reading the build that a patch starts from",
        Task::Patching => "making a patch",
    }
}
