//! Finds the builds to make patches from, and gets their files.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::fmt;
use std::fs::File;
use std::io::Read;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tidecast_builds::{
    Build, BuildId, Contents, Gatherer, Index, Part, Patch, Product, Report, Titles,
};
use tidecast_console::{Name, ObjectId};
use tidecast_edge::admin::{self, Client, TitleStatus};
use tidecast_trust::FleetDir;
use tidecast_wire::catalogue::Branch;

use super::{FolderOptions, download, product};
use crate::note;
use crate::studios::Studios;
use crate::titles::seconds;

/// How many of the newest builds get a patch of their own, whether or not players are on them.
pub const NEWEST: usize = 3;

/// The builds that a fleet has.
pub struct Shelf<'a> {
    fleet: FleetDir,
    client: &'a Client,
    /// As edges serve them, or will once the archive has those that are `waiting`.
    titles: Vec<TitleStatus>,
    waiting: HashSet<Name>,
    /// With the changes that wait for the archive, in order of name.
    committed: Vec<TitleStatus>,
    studios: Studios,
    /// That of the build which is being published.
    pub product: Product,
    /// In Unix seconds.
    now: u64,
    spool: PathBuf,
}

/// A build to make a patch from. It is on the fleet, or in a folder that was named, or both.
pub struct Base {
    pub known: Option<Known>,
    local: Option<(String, Build)>,
}

/// What the fleet has of a build that is published again, none of which can ever change.
pub enum Own {
    Index(Index),
    /// That of a preload which was interrupted before its index.
    Preview(Index),
    /// Version 0.5 has freed or lost the index, so this publish must happen to make the same.
    OnlyHash,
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
        (name, stated): (&Name, &Product),
        spool: &Path,
    ) -> Result<Self> {
        let (mut titles, committed) = (client.list()?, client.committed_titles(None)?);
        let up = |titles: &[TitleStatus]| {
            HashSet::<_>::from_iter(
                titles.iter().filter(|it| !it.withdrawn).map(|it| it.name.clone()),
            )
        };
        let waiting = &up(&committed) - &up(&titles);
        titles.retain(|title| !waiting.contains(&title.name));
        titles.extend(committed.iter().filter(|title| waiting.contains(&title.name)).cloned());
        let (studios, now) =
            (Studios::known_to(&fleet, client)?, seconds(client.time_of_day()?.earliest));
        let (product, spool) = (stated.clone(), spool.into());
        let mut shelf =
            Self { fleet, client, titles, waiting, committed, studios, product, now, spool };
        if shelf.committed.iter().all(|title| title.product.is_none()) {
            shelf.read_products();
        }
        shelf.product = product::qualify(stated, name, &shelf.studios, &shelf.committed)?;
        Ok(shelf)
    }

    /// An edge of 0.6 lists no products, so during an upgrade they come from the indexes.
    fn read_products(&mut self) {
        let stated =
            |title: &TitleStatus| Some((title.name.clone(), self.index(title).ok()??.product?));
        let mut products = HashMap::<_, _>::from_iter(self.builds().filter_map(stated));
        self.committed.iter_mut().for_each(|title| title.product = products.remove(&title.name));
    }

    /// The bases for a new build, the newest first. One whose index is lost gets any that 0.5 may have picked too.
    pub fn bases(&self, name: &Name, choices: &FolderOptions, report: Report) -> Result<Vec<Base>> {
        if choices.no_patches {
            return Ok(Vec::new());
        }
        let earlier = self
            .series_before(name, choices)
            .context("can't read the earlier builds. --no-patches does without them")?;
        let is_lost = self.committed(name).is_some();
        let mut bases = match &choices.from[..] {
            [] => Vec::from_iter(earlier.into_iter().map(Base::on_fleet)),
            named => {
                let base = |from: &String| {
                    let base = self.named((name, from), &earlier, choices, report);
                    base.with_context(|| format!("can't patch from {from}"))
                };
                named.iter().map(base).collect::<Result<_>>()?
            }
        };
        if bases.is_empty() {
            note!("No earlier build is of the product {}, so there are no patches", self.product);
            if self.builds().any(|title| self.product_of(&title.name).is_none()) {
                note!(
                    "Builds from before 0.7 have no product until `tidecast set-product` gives them one"
                );
            }
        }
        self.mark_current(bases.iter_mut().flat_map(|base| &mut base.known))?;
        for known in bases.iter_mut().flat_map(|base| &mut base.known) {
            // A patch back that had the bytes of an older one has left no trace.
            let had_it = self.had_patch_back(name, &known.name).unwrap_or(known.is_current);
            known.is_current = had_it || is_lost && known.is_current;
        }
        if choices.from.is_empty() {
            let order =
                |base: &Base| base.known.as_ref().map(|it| (it.index.serial, it.name.clone()));
            let (mut rank, orders) = (0.., Vec::from_iter(bases.iter().map(order)));
            let was_newest =
                |base: &Base| orders.iter().filter(|it| **it > order(base)).count() < NEWEST;
            bases.retain(|base| {
                rank.next() < Some(NEWEST) || base.is_current() || is_lost && was_newest(base)
            });
            bases.truncate(Index::MAX_EARLIER);
        }
        Ok(bases)
    }

    /// Those of a published build's bases that are still to be had, whatever has happened to the branches since.
    pub fn bases_of(&self, own: &Index, choices: &FolderOptions, report: Report) -> Vec<Base> {
        if choices.no_patches {
            return Vec::new();
        }
        let name = &own.full.owner;
        let is_named = |title: &TitleStatus| own.earlier.iter().any(|it| it.1.owner == title.name);
        let likely = self.builds().filter(|it| is_named(it) || self.may_be_version(name, &it.name));
        let earlier = Vec::from_iter(likely.filter_map(|title| self.known(title).ok()));
        let named = choices.from.iter();
        let named =
            named.filter_map(|from| self.named((name, from), &earlier, choices, report).ok());
        let (mut bases, mut taken) = (Vec::new(), HashSet::new());
        for mut base in named.chain(earlier.iter().cloned().map(Base::on_fleet)) {
            let id = base.id();
            let mut takes = |from, owner: &Name| {
                let patch =
                    own.patches.iter().find(|it| it.from == from && it.part.owner == *owner);
                patch.is_some_and(|patch| taken.insert(patch.part.name()))
            };
            base.known
                .iter_mut()
                .for_each(|known| known.is_current = takes(own.build, &known.name));
            if takes(id, name) || base.is_current() {
                bases.push(base);
            }
        }
        bases
    }

    /// The builds that are up and whose publishes made patches from this one or back to it, with those that are not up.
    pub fn lacking_patches(&self, name: &Name, id: BuildId) -> Vec<(Known, Vec<Part>)> {
        let down = self.titles.iter().filter(|title| title.withdrawn || title.lost);
        let down = HashSet::<_>::from_iter(down.map(|title| &title.name));
        let lacks_any = |build: &Name| down.iter().any(|it| it.whole() == build.as_str());
        let is_likely = |other: &Name| {
            let is_later = self.number(other) > self.number(name);
            is_later && self.may_be_version(name, other) && (lacks_any(name) || lacks_any(other))
        };
        let lacking = |later: Known| {
            let is_between = |it: &&Patch| {
                [(id, &later.name), (later.index.build, name)].contains(&(it.from, &it.part.owner))
            };
            let between = later.index.patches.iter().filter(is_between).map(|it| it.part.clone());
            let parts = Vec::from_iter(between.filter(|part| down.contains(&part.name())));
            (!parts.is_empty() && !down.contains(&later.index.full.name()))
                .then_some((later, parts))
        };
        let likely = self.builds().filter(|title| is_likely(&title.name));
        likely.filter_map(|title| self.known(title).ok()).filter_map(lacking).collect()
    }

    fn named(
        &self,
        (new, from): (&Name, &str),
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
            match self.product_of(&title.name) {
                Some(other) => ensure!(
                    *other == self.product,
                    "{} is of the product {other}, and not of {}",
                    title.name,
                    self.product
                ),
                None => ensure!(
                    self.studios.owner(&title.name) == self.studios.owner(new),
                    "{} and {new} don't belong to the same studio",
                    title.name
                ),
            }
            return self.known(title).map(Base::on_fleet);
        }
        let old = choices.scan(from.as_ref(), report)?;
        // Two products may have the same bytes.
        let same = Vec::from_iter(earlier.iter().filter(|known| known.index.build == old.id()));
        let known = same.iter().find(|it| self.may_be_version(new, &it.name)).map(|&it| it.clone());
        let listed_as = same.first().and_then(|it| self.product_of(&it.name)).cloned();
        if let Some(other) = old.installed_as()?.or(listed_as).filter(|_| known.is_none()) {
            ensure!(
                other == self.product,
                "it is of the product {other}, and not of {}",
                self.product
            );
        }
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

    /// The builds that `name` may follow, the newest first. A folder that is named may be any.
    fn series_before(&self, name: &Name, choices: &FolderOptions) -> Result<Vec<Known>> {
        let names_folder = choices.from.iter().any(|from| Path::new(from).is_dir());
        let may_follow = |other: &Name| match self.number(name) {
            // This only narrows the search for a lost index of 0.5, which must come out with the hash that it had.
            Some(own) => self.number(other) < Some(own) && other.stem() == name.stem(),
            None => other != name && (names_folder || self.is_of_product(other)),
        };
        let alike = self.builds().filter(|title| may_follow(&title.name));
        let mut series = alike.map(|title| self.known(title)).collect::<Result<Vec<_>>>()?;
        series.sort_by_key(|known| {
            Reverse((self.number(&known.name), known.index.serial, known.name.clone()))
        });
        Ok(series)
    }

    /// A title's place in the order of publishing. An edge of 0.5 does not tell it.
    fn number(&self, name: &Name) -> Option<u32> {
        self.committed(name)?.number
    }

    /// Whether the first publish of `name` made a patch back to `base`. Its titles were listed in a row.
    /// One that was interrupted may not have got to it, and what it did list must not be left over.
    fn had_patch_back(&self, name: &Name, base: &Name) -> Option<bool> {
        let parts =
            |build: Name| self.committed.iter().filter(move |it| it.name.whole() == build.as_str());
        let (first, last) =
            (parts(name.clone()).filter_map(|it| it.number).min()?, self.number(name));
        let listed = first..last.unwrap_or(u32::MAX);
        let has_it = parts(base.clone()).filter_map(|it| it.number).any(|it| listed.contains(&it));
        (has_it || last.is_some()).then_some(has_it)
    }

    pub fn product_of(&self, build: &Name) -> Option<&Product> {
        self.committed(build)?.product.as_ref()
    }

    fn is_of_product(&self, build: &Name) -> bool {
        self.product_of(build) == Some(&self.product)
    }

    /// Whether another build is worth a look at its index.
    fn may_be_version(&self, name: &Name, other: &Name) -> bool {
        other != name && self.product_of(other).is_none_or(|product| *product == self.product)
    }

    /// A base's index, without the patches that it has inherited to builds that may be of another game.
    pub fn within_product(&self, Known { name, index, .. }: &Known) -> Index {
        let is_declared = |patch: &Patch| index.kin.iter().flatten().any(|kin| *kin == patch.to);
        let stays = |patch: &&Patch| match self.product_of(&patch.part.owner) {
            Some(product) => *product == self.product,
            None => patch.part.owner == *name || is_declared(patch),
        };
        Index { patches: index.patches.iter().filter(stays).cloned().collect(), ..index.clone() }
    }

    /// What `name` is bound to, even if it is withdrawn or lost. That must then be this build.
    pub fn published(&self, name: &Name, build: &Build, is_preload: bool) -> Result<Option<Own>> {
        let preview = name.preview().and_then(|preview| self.committed(&preview));
        let Some(title) = self.committed(name).or(preview) else { return Ok(None) };
        if !self
            .committed
            .iter()
            .any(|part| part.name.is_part() && part.name.whole() == name.as_str())
        {
            let TitleStatus { name, object, .. } = title.clone();
            return Err(admin::Error::NameTaken { name, object }.into());
        }
        ensure!(
            preview.is_some() == is_preload,
            "{name} was published before, and can't change whether it is a preload"
        );
        let index = self.index(title)?;
        let stated = index.as_ref().and_then(|index| index.product.as_ref());
        if let Some(other) = stated.or(self.product_of(name)).filter(|it| **it != self.product) {
            bail!(
                "{name} was published before as the product {other}, and not as {}",
                self.product
            );
        }
        let Some(index) = index else { return Ok(Some(Own::OnlyHash)) };
        ensure!(index.build == build.id(), "{name} is already the build {}", index.build);
        ensure!(index.full.owner == *name, "{name} is a copy of the index of {}", index.full.owner);
        Ok(Some(if title.name == *name { Own::Index(index) } else { Own::Preview(index) }))
    }

    /// The preview that a preload has already. It may name patches that its index lacks.
    pub fn preview(&self, name: &Name) -> Result<Option<Index>> {
        let title = name.preview().and_then(|preview| self.committed(&preview));
        title.map_or(Ok(None), |title| self.index(title))
    }

    pub fn committed(&self, name: &Name) -> Option<&TitleStatus> {
        let at = self.committed.binary_search_by(|title| title.name.cmp(name));
        at.ok().map(|at| &self.committed[at])
    }

    fn builds(&self) -> impl Iterator<Item = &TitleStatus> {
        let parts = self.titles.iter().filter(|title| title.name.is_part());
        let owners: HashSet<_> = parts.map(|part| part.name.whole()).collect();
        let live = self.titles.iter().filter(|title| !title.withdrawn && !title.lost);
        live.filter(move |title| owners.contains(title.name.as_str()))
    }

    fn known(&self, title: &TitleStatus) -> Result<Known> {
        let (name, is_held) = (title.name.clone(), title.release_at > Some(self.now));
        let index = self.index(title)?.with_context(|| format!("{name} is not served"))?;
        Ok(Known { index, name, is_held, is_current: false })
    }

    /// From the history, or else from the edges' stores, if they have it.
    fn index(&self, title: &TitleStatus) -> Result<Option<Index>> {
        if let Some(bytes) = self.client.kept_index(title)? {
            return Ok(Some(Index::decode(&bytes)?));
        }
        if !self.serves(&title.name) {
            return Ok(None);
        }
        ensure!(Index::may_be(title.bytes), tidecast_builds::Error::NotABuild);
        let (mut file, whole) = (tempfile::tempfile_in(&self.spool)?, 0..title.bytes);
        let (named, mut bytes) =
            ((title.name.clone(), title.object.parse().map_err(anyhow::Error::msg)?), Vec::new());
        self.download(named, &[whole], &file)?;
        file.read_to_end(&mut bytes)?;
        Ok(Some(Index::decode(&bytes)?))
    }

    fn download(&self, title: (Name, ObjectId), ranges: &[Range<u64>], to: &File) -> Result<()> {
        let is_waiting = self.waiting.contains(&title.0);
        let fetch = if is_waiting { download::fetch_committed } else { download::fetch };
        fetch((&self.fleet, self.client), title, ranges, to)
    }

    fn serves(&self, name: &Name) -> bool {
        self.titles.iter().any(|it| it.name == *name && !it.withdrawn && !it.lost)
    }
}

impl Titles for Shelf<'_> {
    type Error = anyhow::Error;

    fn fetch(&self, part: &Part, ranges: &[Range<u64>], to: &File) -> Result<()> {
        self.download((part.name(), part.object), ranges, to)
    }

    fn has(&self, part: &Part) -> bool {
        self.serves(&part.name())
    }
}

impl Base {
    pub fn on_fleet(known: Known) -> Self {
        Self { known: Some(known), local: None }
    }

    /// Its bytes.
    pub fn open(self, gatherer: &mut Gatherer<Shelf>) -> Result<Arc<Contents>> {
        if let Some((_, build)) = self.local {
            return Ok(Arc::new(build.into()));
        }
        let Known { name, index, .. } = self.known.expect("it is one or the other");
        note!("Downloading what differs in {name}, to make a patch from it");
        gatherer.gather(&index)
    }

    fn id(&self) -> BuildId {
        let local = self.local.as_ref().map(|(_, build)| build.id());
        local
            .or(self.known.as_ref().map(|known| known.index.build))
            .expect("it is one or the other")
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
