//! `tidecast publish FOLDER`: makes a build's titles, and puts them on the fleet.

mod download;
mod earlier;
mod export;
mod folder;
mod import;
mod patches;
mod prefetch;
mod product;
mod spool;
mod summary;
mod upload;

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;

use anyhow::{Context, Result, ensure};
use clap::Args;
use jiff::Timestamp;
use tidecast_builds::{Build, Contents, Gatherer, Index, Part, Product, Release, Report, Task};
use tidecast_edge::admin::{self, Basis, Client, PublishOptions, Published};
use tidecast_fleet::HELD;
use tidecast_wire::ids::Name;

use self::earlier::{Known, Own, Shelf};
pub use self::export::Exporter;
pub use self::import::Import;
use self::prefetch::{Opened, Prefetch};
pub use self::product::SetProduct;
use self::spool::Spool;
use self::summary::{Download, Summary};
use self::upload::Uploader;
use crate::meter::Meter;
use crate::source::{Source, cant_write};
use crate::stray_keys::Owner;
use crate::titles::now;
use crate::{FleetOption, note};

#[derive(Args)]
#[command(next_help_heading = "For a folder")]
pub struct FolderOptions {
    /// What it is a version of, such as kestrel-win64. Builds replace each other in a player's folder exactly when
    /// their products are equal. A folder needs one
    #[arg(long, env = "TIDECAST_PRODUCT")]
    product: Option<String>,
    /// An earlier build to make a patch from, by its name, branch or folder. Give the newest first
    /// [default: the last three of the product, and those that players are on]
    #[arg(long, value_name = "BUILD")]
    from: Vec<String>,
    /// Make only the full title
    #[arg(long, conflicts_with = "from")]
    no_patches: bool,
    /// Leave out symbolic links that lead out of the folder, which are otherwise refused
    #[arg(long)]
    omit_outward_links: bool,
    /// Leave out folders such as .git, which are otherwise refused
    #[arg(long)]
    omit_version_control: bool,
    /// Publish those folders too
    #[arg(long, conflicts_with = "omit_version_control")]
    keep_version_control: bool,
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
    pub client: &'a Client,
}

/// A build that is ready to be sent.
struct Packed<'a> {
    release: Release<'a>,
    index: Index,
    basis: Option<Basis>,
    patches: Patches,
}

/// The patches between a new build and its bases.
#[derive(Default)]
struct Patches {
    forward: Vec<Download>,
    back: Vec<Download>,
}

impl Patches {
    /// Makes those for one base, which is `known` if it has been published.
    fn make(
        &mut self,
        release: &mut Release,
        (from, old): (String, &Arc<Contents>),
        known: Option<Known>,
    ) -> Result<()> {
        match known {
            // Neither its name nor its bytes may get out with this build.
            Some(known) if known.is_held => release.come_after(&known.index),
            Some(known) => {
                release.follow(&known.index);
                // A preload may be out on one branch, and still a secret on another.
                if known.is_current && known.index.full.key.is_none() {
                    let bytes = release.patch_back_to(old, &known.name)?;
                    self.back.push(Download { build: from.clone(), bytes });
                }
            }
            None => {}
        }
        self.forward.push(Download { build: from, bytes: release.patch_from(old)? });
        Ok(())
    }
}

impl FolderOptions {
    /// Whether the source is a folder. It fails if it is not, and one of these options was given.
    pub fn applies_to(&self, source: &Source) -> Result<bool> {
        let is_given = !self.from.is_empty()
            || self.no_patches
            || self.omit_outward_links
            || self.omit_version_control
            || self.keep_version_control
            || self.hold
            || self.preload
            || self.dry_run;
        ensure!(
            source.folder().is_some() || !is_given,
            "--from, --no-patches, --omit-outward-links, --omit-version-control, --keep-version-control, \
             --hold, --preload and --dry-run are for a folder, and {source} is none"
        );
        Ok(source.folder().is_some())
    }

    /// It is read only for a folder, since a single file has no product, whatever the environment says.
    fn product(&self) -> Result<Product> {
        let text = self.product.as_deref().filter(|text| !text.is_empty()).context(
            "a folder needs --product NAME, or TIDECAST_PRODUCT. Give every version of a game the same one, \
             and each other game, platform or add-on its own",
        )?;
        text.parse().with_context(|| format!("{text:?} is no product"))
    }
}

impl Publisher<'_> {
    pub fn run(&self, choices: &FolderOptions, json: bool) -> Result<()> {
        let summary = with_meter(|report| self.publish(choices, report));
        summary.with_context(|| format!("can't publish {}", self.source))?.print(json)
    }

    fn publish(&self, choices: &FolderOptions, report: Report) -> Result<Summary> {
        let stated = choices.product()?;
        let (build, searched) =
            choices.read_folder(self.source, Owner::Fleet(self.fleet, self.client), report)?;
        let parent = self.source.spool_folder()?;
        let spool = Spool::new(&parent).with_context(|| cant_write(&parent))?;
        let shelf =
            Shelf::new(self.fleet.open()?, self.client, (self.name, &stated), spool.path())?;
        let own = shelf.published(self.name, &build, choices.preload)?;
        // One that an earlier version published must be able to return as it was.
        if own.is_none() {
            build.check_names()?;
        }
        let bases = match &own {
            Some(Own::Index(own) | Own::Preview(own)) => shelf.bases_of(own, choices, report),
            Some(Own::OnlyHash) | None => shelf.bases(self.name, choices, report)?,
        };
        let is_repeat = own.is_some();
        let Packed { release, index, basis, patches } = thread::scope(|scope| {
            let gatherer = Gatherer::new(&shelf, &build, spool.path());
            let prefetch = Prefetch::start(scope, gatherer, (bases, !choices.preload));
            self.pack((&build, own), (&shelf, prefetch), choices, (spool.path(), report))
        })?;
        let preview = shelf.preview(self.name)?.unwrap_or_else(|| index.preview());
        let check = || choices.check_unchanged(self.source, &build);
        check()?;
        let Self { client, name, options, .. } = *self;
        let holds = (choices.hold || choices.preload) && options.release_at.is_none();
        let uploader = Uploader {
            client,
            name,
            options,
            holds,
            keeps_withdrawal: false,
            is_preload: choices.preload,
            searched,
        };
        let upload = || -> Result<_> {
            let outcome =
                uploader.upload((release.parts(), &index, &preview), basis, spool.path(), check);
            if let Some(error) = outcome.as_ref().err().filter(|_| !is_repeat) {
                self.report_leftovers(error);
            }
            let (published, sent) = outcome?;
            if is_repeat {
                let base = (!choices.no_patches).then_some(&build);
                self.settle_patches(base, (&index, sent), (&shelf, spool.path()), report)?;
                self.give_product(&index, &shelf)?;
            }
            Ok(published)
        };
        let published = (!choices.dry_run).then(upload).transpose()?;
        published.iter().filter(|_| holds).for_each(|it| self.report_hold(it));
        Ok(Summary {
            name: self.name.clone(),
            product: shelf.product.clone(),
            build: build.id().to_string(),
            bytes: build.size(),
            files: build.files(),
            full_bytes: index.full.length,
            patches: patches.forward,
            rollbacks: patches.back,
            published,
            exported: None,
        })
    }

    /// The parts of a new build stay after a failure. To withdraw them would also defeat any other command that is
    /// publishing the name, and bar an import of it.
    fn report_leftovers(&self, error: &anyhow::Error) {
        let has_fleet = error.is::<tidecast_builds::Error>()
            || matches!(
                error.downcast_ref(),
                Some(admin::Error::Refused(_) | admin::Error::NotStored { .. })
            );
        let name = self.name;
        let titles = has_fleet.then(|| self.client.committed_titles(Some(name)).ok());
        let titles = titles.flatten().unwrap_or_default();
        if titles.iter().any(|title| !title.withdrawn)
            && titles.iter().all(|title| title.name != *name)
        {
            note!(
                "The edges keep and hold what was sent of {name}, until you publish or withdraw it"
            );
        }
    }

    /// Makes the full title, the patches and the index.
    fn pack<'a>(
        &self,
        (build, own): (&'a Build, Option<Own>),
        (shelf, mut prefetch): (&Shelf, Prefetch),
        choices: &FolderOptions,
        (spool, report): (&Path, Report<'a>),
    ) -> Result<Packed<'a>> {
        let named = (self.name, &shelf.product);
        let mut release = match &own {
            Some(_) => {
                let is_listed = |part: &Part| shelf.committed(&part.name()).is_some();
                Release::again((self.name, choices.preload), is_listed, build, spool, report)?
            }
            None if choices.preload => Release::encrypted(named, build, spool, report)?,
            None => Release::new(named, build, spool, report)?,
        };
        let (mut patches, mut considered) = (Patches::default(), Vec::new());
        for Opened { name: from, known, contents } in &mut prefetch {
            let old = match contents.with_context(|| format!("can't get {from}")) {
                // A build can be published again without its patches.
                Err(error) if own.is_some() => {
                    note!("Warning: {error:#}");
                    continue;
                }
                old => old?,
            };
            // A lost index declared only those that were named.
            if own.is_none() || !choices.from.is_empty() {
                release.declare_version_of(old.id(), known.as_ref().map(|known| &known.index));
            }
            if matches!(own, Some(Own::OnlyHash)) {
                release.consider(&old, known.as_ref().map(|known| &known.index))?;
                considered.push((from, old.id()));
                continue;
            }
            let known = known.map(|known| Known { index: shelf.within_product(&known), ..known });
            patches.make(&mut release, (from, &old), known)?;
        }
        let index = match own {
            Some(Own::Index(index)) => index,
            Some(Own::Preview(preview)) => release.index_for(&preview),
            Some(Own::OnlyHash) => {
                let has = |name: &Name, index: &Index| {
                    shelf
                        .committed(name)
                        .is_some_and(|it| *blake3::hash(&index.encode()).to_hex() == it.object)
                };
                let is_listed = |index: &Index| {
                    has(self.name, index)
                        || self.name.preview().is_some_and(|it| has(&it, &index.preview()))
                };
                release.find_index(is_listed).with_context(|| {
                    format!(
                        "{} was another build or had other patches, and a name never changes its bytes. \
                         If this is its folder, first publish again the builds that it was patched from",
                        self.name
                    )
                })?
            }
            None => release.index(),
        };
        for (name, id) in considered {
            let download = |from, to| {
                let patch = index.patches.iter().find(|it| (it.from, it.to) == (from, to))?;
                Some(Download { build: name.clone(), bytes: Some(patch.part.length) })
            };
            patches.forward.extend(download(id, index.build));
            patches.back.extend(download(index.build, id));
        }
        Ok(Packed { basis: prefetch.basis_for(&release), release, index, patches })
    }

    /// A build from before products keeps its index, so the fleet notes the product that it is published again with.
    fn give_product(&self, index: &Index, shelf: &Shelf) -> Result<()> {
        if index.product.is_some() || shelf.product_of(self.name).is_some() {
            return Ok(());
        }
        match self.client.give_product(vec![self.name.clone()], shelf.product.clone()) {
            // It is back, which matters more, as during an upgrade of the fleet.
            Err(error) if !error.is_unconfirmed() => {
                note!("Warning: it has no product yet: {error}");
                Ok(())
            }
            given => Ok(given.map(drop)?),
        }
    }

    fn report_hold(&self, published: &Published) {
        let name = self.name;
        match published.title.release_at {
            Some(HELD) if published.rescheduled => {
                note!("{name} had a release time, and now waits for a branch instead")
            }
            Some(HELD) => {}
            Some(at) if at > now(self.client) => note!(
                "Warning: a branch names {name} or is to move to it, so it is released at {}. \
                 To keep it from players, reschedule or withdraw it",
                Timestamp::from_second(at as i64).unwrap_or(Timestamp::MAX)
            ),
            _ => note!(
                "Warning: {name} was published before, and stays released. To keep it from players, reschedule or withdraw it"
            ),
        }
    }
}

/// Shows how far the reading and packing of `work` have come.
fn with_meter<T>(work: impl FnOnce(Report) -> T) -> T {
    let meter = Mutex::new(Meter::new());
    work(&|task, done, total| {
        if let Ok(mut meter) = meter.try_lock() {
            meter.show(done, total, describe(task).into());
        }
    })
}

fn describe(task: Task) -> &'static str {
    match task {
        Task::Hashing => "hashing",
        Task::Compressing => "compressing",
        Task::Indexing => "reading the build that a patch starts from",
        Task::Patching => "making a patch",
    }
}
