//! `tidecast publish FOLDER --export DIR`: makes a build's bundle with no fleet.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidecast_builds::{Build, Contents, Gatherer, Index, Part, Product, Release, Report, Titles};
use tidecast_wire::ids::Name;

use super::earlier::{Known, NEWEST};
use super::spool::Spool;
use super::summary::{Download, Exported, Summary};
use super::{FolderOptions, Patches, with_meter};
use crate::branches::AS_LISTED;
use crate::export::bundle::Bundle;
use crate::export::catalogue::{self, Catalogue, Entry};
use crate::export::{Export, public, steps};
use crate::note;
use crate::source::{Source, cant_write};
use crate::stray_keys::Owner;

pub struct Exporter<'a> {
    pub export: &'a Export,
    pub source: &'a Source,
    pub name: &'a Name,
    pub release_at: Option<u64>,
    pub choices: &'a FolderOptions,
}

/// A build to make a patch from. It is in the export, or in a folder that was named, or both.
struct Base {
    label: String,
    known: Option<Known>,
    local: Option<Build>,
}

impl Exporter<'_> {
    pub fn run(&self, json: bool) -> Result<()> {
        let summary = with_meter(|report| self.publish(report));
        summary.with_context(|| format!("can't publish {}", self.source))?.print(json)
    }

    fn publish(&self, report: Report) -> Result<Summary> {
        let Self { export, source, name, choices, .. } = *self;
        let product = choices.product()?;
        let (build, _) = choices.read_folder(source, Owner::Export(export.folder()), report)?;
        let catalogue = export.catalogue()?;
        self.check_name(&catalogue, (&build, &product))?;
        if !choices.dry_run {
            export.create()?;
        }
        let parent = if choices.dry_run { source.spool_folder()? } else { export.private() };
        let spool = Spool::new(&parent).with_context(|| cant_write(&parent))?;
        let made = spool.path().join("bundle");
        let (index, patches) = match catalogue.build(name) {
            Some(_) => (self.mend((&build, &product), spool.path(), report)?, None),
            None => {
                build.check_names()?;
                let (release, patches) =
                    self.pack((&build, &product), &catalogue, spool.path(), report)?;
                choices.check_unchanged(source, &build)?;
                Bundle::create(&made, &release.index(), release.parts())?;
                (release.index(), Some(patches))
            }
        };
        let repeated = patches.is_none();
        let enter = || -> Result<_> {
            let mut catalogue = export.step(|it| self.enter(it, (&build, &product), &made))?;
            let (state, mirror_key) =
                (steps::state(catalogue.build_mut(name)?), export.key()?.to_string());
            let bundle = export.bundle_path(name).to_string_lossy().into();
            Ok(Exported { repeated, state, mirror_key, bundle })
        };
        let exported = (!choices.dry_run).then(enter).transpose()?;
        let Patches { forward, back } =
            patches.unwrap_or_else(|| self.listed_in(&index, &catalogue));
        Ok(Summary {
            name: name.clone(),
            product,
            build: build.id().to_string(),
            bytes: build.size(),
            files: build.files(),
            full_bytes: index.full.length,
            patches: forward,
            rollbacks: back,
            published: None,
            exported,
        })
    }

    /// Fails if the name is bound to anything else.
    fn check_name(
        &self,
        catalogue: &Catalogue,
        (build, product): (&Build, &Product),
    ) -> Result<()> {
        let name = self.name;
        ensure!(!catalogue.branches.contains_key(name), "a branch has the name {name}");
        // Disks and servers that ignore case would give both the same files.
        let is_alike =
            |other: &&Name| *other != name && other.as_str().eq_ignore_ascii_case(name.as_str());
        if let Some(other) = catalogue.builds.iter().map(|it| &it.name).find(is_alike) {
            bail!("{name} differs from {other} only in case");
        }
        let Some(entry) = catalogue.build(name) else { return Ok(()) };
        let id = self.export.bundle(name)?.index.build;
        ensure!(id == build.id(), "{name} is already the build {id}");
        ensure!(
            entry.product == *product,
            "{name} was published before as the product {}, and not as {product}",
            entry.product
        );
        ensure!(
            entry.is_preload == self.choices.preload,
            "{name} was published before, and can't change whether it is a preload"
        );
        Ok(())
    }

    /// Lists the bundle that was `made`, or brings back a build that is listed.
    fn enter(
        &self,
        catalogue: &mut Catalogue,
        build: (&Build, &Product),
        made: &Path,
    ) -> Result<()> {
        // Another command may have taken the name meanwhile.
        self.check_name(catalogue, build)?;
        let (name, is_preload) = (self.name, self.choices.preload);
        let held = (self.choices.hold || is_preload).then_some(catalogue::Release::Held);
        let asked = self.release_at.map(catalogue::Release::At).or(held);
        let Ok(entry) = catalogue.build_mut(name) else {
            let bundle = self.export.bundle_path(name);
            public::remove(&bundle).and_then(|()| fs::rename(made, &bundle))?;
            public::sync(bundle.parent().expect("it is in the export"))?;
            let (name, product) = (name.clone(), build.1.clone());
            let release = asked.unwrap_or(catalogue::Release::At(0));
            catalogue.builds.push(Entry {
                name,
                product,
                is_preload,
                release,
                is_withdrawn: false,
            });
            return Ok(());
        };
        self.export.remove_damaged_copies(name)?;
        let was_withdrawn = std::mem::take(&mut entry.is_withdrawn);
        let is_to_wait = self.choices.hold || self.release_at > Some(crate::titles::own_time());
        match (entry.release, asked) {
            (catalogue::Release::Done, _) if is_to_wait && was_withdrawn => bail!(
                "{name} has been released, and a mirror can't hold it again. With no hold or time, it comes back now"
            ),
            (catalogue::Release::Done, _) if is_to_wait => {
                note!(
                    "Warning: {name} was published before, and stays released. To keep it from players, withdraw it"
                );
                Ok(())
            }
            (catalogue::Release::Done, _) | (_, None) => Ok(()),
            (_, Some(asked)) => catalogue.reschedule(name, asked),
        }
    }

    /// Makes again any part that has rotted of a build that was published before, and returns its index.
    fn mend(&self, build: (&Build, &Product), spool: &Path, report: Report) -> Result<Index> {
        let bundle = self.export.bundle(self.name)?;
        let damaged = bundle.damaged_parts();
        if !damaged.is_empty() && !self.choices.dry_run {
            let mut earlier = self.export.catalogue()?;
            let place = earlier.builds.iter().position(|it| it.name == *self.name);
            earlier.builds.truncate(place.unwrap_or_default());
            let (release, _) = self.pack(build, &earlier, spool, report)?;
            bundle.mend(&damaged, release.parts())?;
            note!("Mended the bundle of {}, which was damaged", self.name);
        }
        Ok(bundle.index)
    }

    fn pack<'a>(
        &self,
        (build, product): (&'a Build, &Product),
        catalogue: &Catalogue,
        spool: &Path,
        report: Report<'a>,
    ) -> Result<(Release<'a>, Patches)> {
        let bases = self.bases(catalogue, product, report)?;
        let mut release = match self.choices.preload {
            true => Release::encrypted((self.name, product), build, spool, report)?,
            false => Release::new((self.name, product), build, spool, report)?,
        };
        let bundles = catalogue.builds.iter().filter(|it| it.product == *product);
        let bundles = Bundles(bundles.filter_map(|it| self.export.bundle(&it.name).ok()).collect());
        let (mut gatherer, mut patches) =
            (Gatherer::new(&bundles, build, spool), Patches::default());
        for Base { label, known, local } in bases {
            let old = match (local, &known) {
                (Some(local), _) => Arc::new(Contents::from(local)),
                (None, known) => {
                    let index = &known.as_ref().expect("it is one or the other").index;
                    gatherer.gather(index).with_context(|| format!("can't read {label}"))?
                }
            };
            release.declare_version_of(old.id(), known.as_ref().map(|known| &known.index));
            patches.make(&mut release, (label, &old), known)?;
        }
        Ok((release, patches))
    }

    /// The newest first. They are those that a fleet would pick.
    fn bases(&self, catalogue: &Catalogue, product: &Product, report: Report) -> Result<Vec<Base>> {
        if self.choices.no_patches {
            return Ok(Vec::new());
        }
        let versions =
            Vec::from_iter(catalogue.builds.iter().rev().filter(|it| it.product == *product));
        let newest = versions.iter().find(|build| build.is_out()).map(|build| &build.name);
        let known = |entry: &Entry| -> Result<Known> {
            let (name, index) = (entry.name.clone(), self.export.bundle(&entry.name)?.index);
            let is_current =
                entry.is_out() && (newest == Some(&name) || catalogue.is_on_a_branch(&name));
            Ok(Known { name, index, is_held: !entry.is_out(), is_current })
        };
        let listed = |entry: &Entry| -> Result<Base> {
            Ok(Base { label: entry.name.to_string(), known: Some(known(entry)?), local: None })
        };
        let named = |from: &String| -> Result<Base> {
            if Path::new(from).is_dir() {
                let old = self.choices.scan(from.as_ref(), report)?;
                let mut alike = versions.iter().filter_map(|entry| known(entry).ok());
                let known = alike.find(|known| known.index.build == old.id());
                if let Some(other) =
                    old.installed_as()?.filter(|other| other != product && known.is_none())
                {
                    bail!("it is of the product {other}, and not of {product}");
                }
                return Ok(Base { label: from.clone(), known, local: Some(old) });
            }
            let name: Name = from.parse()?;
            let name =
                catalogue.branches.get(&name).and_then(|it| it.current(AS_LISTED)).unwrap_or(&name);
            let entry = catalogue
                .build(name)
                .context("it is neither a folder, nor a build or a branch of the export")?;
            ensure!(
                entry.product == *product,
                "{name} is of the product {}, and not of {product}",
                entry.product
            );
            listed(entry)
        };
        if !self.choices.from.is_empty() {
            let base = |from| named(from).with_context(|| format!("can't patch from {from}"));
            return self.choices.from.iter().map(base).collect();
        }
        let live = versions.iter().filter(|build| !build.is_withdrawn).enumerate();
        let is_wanted = |(rank, build): &(usize, &&Entry)| {
            *rank < NEWEST || newest == Some(&build.name) || catalogue.is_on_a_branch(&build.name)
        };
        let wanted = live.filter(is_wanted).take(Index::MAX_EARLIER);
        let bases = wanted.map(|(_, entry)| listed(entry)).collect::<Result<Vec<_>>>()?;
        if bases.is_empty() {
            note!("No earlier build is of the product {product}, so there are no patches");
        }
        Ok(bases)
    }

    /// The patches of a build that was published before.
    fn listed_in(&self, index: &Index, catalogue: &Catalogue) -> Patches {
        let mut patches = Patches::default();
        let others =
            catalogue.builds.iter().rev().filter_map(|it| self.export.bundle(&it.name).ok());
        for other in others {
            let download = |from, to| {
                let patch = index.patches.iter().find(|it| (it.from, it.to) == (from, to))?;
                Some(Download { build: other.name().to_string(), bytes: Some(patch.part.length) })
            };
            patches.forward.extend(download(other.index.build, index.build));
            patches.back.extend(download(index.build, other.index.build));
        }
        patches
    }
}

/// Those of one product.
struct Bundles(Vec<Bundle>);

impl Bundles {
    fn open(&self, part: &Part) -> Option<File> {
        self.0.iter().find_map(|bundle| File::open(bundle.file(part)).ok())
    }
}

/// A gatherer proves every piece that it makes of these bytes.
impl Titles for Bundles {
    type Error = anyhow::Error;

    fn fetch(&self, part: &Part, ranges: &[Range<u64>], mut to: &File) -> Result<()> {
        let mut file = self.open(part).with_context(|| format!("no bundle has {}", part.object))?;
        for range in ranges {
            file.seek(SeekFrom::Start(range.start))?;
            let length = range.end - range.start;
            ensure!(
                io::copy(&mut (&file).take(length), &mut to)? == length,
                "{} is cut short",
                part.object
            );
        }
        Ok(())
    }

    fn has(&self, part: &Part) -> bool {
        self.open(part).is_some()
    }
}
