//! Installs, updates or repairs a folder: chooses the titles to take, and applies them in one transaction.

mod budget;
mod claim;
mod clearing;
mod commit;
mod guard;
mod journal;
mod keeping;
mod kinship;
mod naming;
mod obstacles;
mod pieces;
mod plan;
mod put_back;
mod reclaim;
mod recognise;
mod record;
mod room;
mod route;
mod schedule;
mod site;
mod source;
mod spelling;
mod supply;
mod survey;
mod transaction;
mod work;

use std::collections::HashMap;
use std::rc::Rc;

use journal::{Journal, Notes};
use kinship::{Links, Names};
pub use pieces::Table as PiecesTable;
pub use put_back::{Onto, put_back, put_back_on};
use recognise::share_present;
use record::Record;
use room::check_download_fits;
use route::{Route, decode_manifest};
use site::Site;
pub use source::{Replaced, Source, Stage};
use source::{fetch_one, read};
use survey::Survey;
use tidecast_console::{Name, Refusal};
use transaction::Transaction;
use work::{JOURNAL, TAKEN, Work};

use crate::disk::{Disk, Traces, remove_all};
use crate::error::{Error, Result};
use crate::index::{Index, Part, Patch, cheapest_route};
use crate::manifest::{BuildId, Manifest, WORK};

/// How often files that changed during an update are mended before it gives up.
const MAX_REPAIRS: usize = 3;
/// An update that is refused keeps its downloads for the next try only if they are longer than this.
const WORTH_KEEPING: u64 = 64 << 20;

/// An extended attribute must fit in one block, which may have only 1 KiB.
const KIN_IN_A_LABEL: usize = 8;

/// How the application has asked for a build.
#[derive(Clone, Default)]
pub struct Request {
    /// The branch that it named, unless it named the build.
    pub branch: Option<Name>,
    /// Whether to delete another game that the folder holds, instead of failing.
    pub replace: bool,
}

/// Makes the folder the build of `index`, and returns how many patches that took.
pub fn update(
    disk: &mut dyn Disk,
    source: &mut dyn Source,
    index: &Index,
    request: Request,
) -> Result<usize> {
    let mut update = Update::new(Site::new(disk, source), index, request)?;
    let outcome = update.run();
    update.site.source.stop();
    outcome.inspect_err(|error| _ = update.tidy_after(error))
}

/// Downloads the titles that an update to the build of `preview` will take, and changes no file.
pub fn preload(disk: &mut dyn Disk, source: &mut dyn Source, preview: &Index) -> Result<()> {
    let mut update = Update::new(Site::new(disk, source), preview, Request::default())?;
    let outcome = update.preload();
    update.site.source.stop();
    outcome
}

struct Update<'a> {
    site: Site<'a>,
    index: &'a Index,
    request: Request,
    work: Work,
    /// What the journal says, or will once there is one. With no record, its base is the empty build.
    journal: Journal,
    installed_as: Names,
    /// What the wanted build is to be recorded as.
    names: Names,
    /// The patch that is being downloaded.
    arriving: Option<Patch>,
}

impl<'a> Update<'a> {
    fn new(mut site: Site<'a>, index: &'a Index, request: Request) -> Result<Self> {
        let record = Record::decode(&site.disk.record()?).unwrap_or_default();
        let (installed_as, base) = (record.names(), Rc::new(record.manifest));
        let journal = Journal::read(&mut site.disk, &base)?;
        let mut journal =
            journal.unwrap_or(Journal { target: base.clone(), base, ..Journal::default() });
        let known = std::mem::replace(&mut journal.patches, index.patches.clone());
        journal.learn_patches([known, record.patches].concat());
        let work = Work::of(index.build);
        let names = Names {
            build: Some(index.full.owner.clone()),
            branch: request.branch.clone(),
            kin: index.kin.clone().unwrap_or_default(),
            are_whole: true,
        };
        Ok(Self { site, index, request, work, journal, installed_as, names, arriving: None })
    }

    fn run(&mut self) -> Result<usize> {
        let overtaken = self.overtaken_preloads();
        let applied = if self.resume()? { 0 } else { self.advance()? };
        for repairs in 0.. {
            self.record()?;
            let survey = Survey::take(&mut self.site, &self.journal, Stage::Finishing)?;
            match survey.first_fault(&self.journal.target) {
                None => break,
                Some(path) if repairs >= MAX_REPAIRS => return Err(Error::Changed(path)),
                Some(_) => self.travel(&[])?,
            }
        }
        for preload in overtaken {
            let _it_only_takes_room = preload.remove(&mut self.site.disk);
        }
        self.site.disk.sync().map(|()| applied)
    }

    /// Those of earlier builds that are out or withdrawn, and that the branch is not still to move to. Only the
    /// fleet can tell, since a hotfix too is published after the preload that it comes before.
    fn overtaken_preloads(&mut self) -> Vec<Work> {
        // A check should not wait for the fleet, and neither should a game that can't be played.
        if self.journal.base.id() == self.index.build || self.journal.notes.is_binding {
            return Vec::new();
        }
        let mut preloads = self.work.preloads_before(&mut self.site.disk, self.index.serial);
        preloads.retain(|(_, name)| {
            use tidecast_console::Error::Refused;
            matches!(
                self.site.source.look_up(name),
                Ok(_) | Err(Error::Download(Refused(Refusal::Withdrawn)))
            )
        });
        let next = self.request.branch.as_ref().and_then(Name::preview);
        let is_passed = |preload: &Work| match next.as_ref().map(|it| self.site.source.look_up(it))
        {
            Some(Ok(next)) => Work::of(next.build) != *preload,
            Some(Err(error)) => is_unavailable(&error),
            None => true,
        };
        preloads.into_iter().map(|it| it.0).filter(is_passed).collect()
    }

    fn preload(&mut self) -> Result<()> {
        let target = self.journal.target.id();
        self.journal.base = self.journal.target.clone();
        // The record may list a plain patch to the preload, which nobody gets before the release.
        let Index { full, patches, .. } = self.index;
        self.journal.patches.retain(|it| it.part.owner != full.owner || patches.contains(it));
        if self.is_unknown()? {
            self.recognise(Rc::default())?;
        }
        if self.journal.base.id() == self.index.build {
            return Ok(());
        }
        self.work.make_for_preload(&mut self.site.disk, self.index, target)?;
        self.by_any_route(|this, patches| {
            for (_, part) in this.titles(patches) {
                this.start(&part, patches).and_then(|()| this.site.source.finish())?;
            }
            Ok(())
        })
        .map(drop)
    }

    /// Deals with an update that was cut short, and returns whether that has given the wanted build.
    fn resume(&mut self) -> Result<bool> {
        if !self.journal.notes.pending.is_empty() || !self.journal.notes.is_binding {
            clearing::undo(&mut self.site, &mut self.journal)?;
        }
        if !self.journal.notes.is_binding {
            return remove_all(&mut self.site.disk, TAKEN).map(|()| false);
        }
        self.journal.notes.replaced.iter().for_each(|file| self.site.source.tell(file.clone()));
        let unfinished = self.journal.target.id();
        if unfinished == self.index.build {
            self.journal.notes.names.iter().for_each(|names| self.names.inherit(names));
            self.work.remove_others(&mut self.site.disk)?;
            let full = Some(&self.index.full);
            return Transaction::resume(&mut self.site, &mut self.journal, full)
                .run()
                .map(|()| true);
        }
        let wanted = self.wanted()?;
        self.check_kinship(&wanted)?;
        let full = self.index.earlier.iter().find(|it| it.0 == unfinished).map(|it| &it.1);
        // Patches can only start from a whole build. It is not the wanted one, so the journal stays.
        match Transaction::resume(&mut self.site, &mut self.journal, full).run() {
            Ok(()) => self.arrive(Notes { is_binding: true, ..Notes::default() })?,
            Err(error @ Error::Download(_)) if !is_unavailable(&error) => return Err(error),
            Err(error) if !self.journal.notes.pending.is_empty() => return Err(error),
            Err(_) => self.journal.abandon(),
        }
        Ok(false)
    }

    /// Makes the target the base of whatever comes next.
    fn arrive(&mut self, notes: Notes) -> Result<()> {
        let journal = &mut self.journal;
        (journal.base, journal.abandoned, journal.notes) =
            (journal.target.clone(), Vec::new(), notes);
        self.site.disk.sync()?;
        remove_all(&mut self.site.disk, TAKEN)
    }

    /// Goes from the base to the wanted build, and returns how many patches that took.
    fn advance(&mut self) -> Result<usize> {
        if !self.journal.notes.is_binding && self.is_unknown()? {
            let wanted = self.wanted()?;
            self.recognise(wanted)?;
        }
        self.by_any_route(|this, patches| this.travel(patches))
    }

    /// Tries the cheapest patches, and others or none if those can't be had. Returns how many it took.
    fn by_any_route(&mut self, go: impl Fn(&mut Self, &[Patch]) -> Result<()>) -> Result<usize> {
        loop {
            let patches = self.cheapest()?;
            match (go(self, &patches), self.arriving.take()) {
                (Err(error), Some(patch)) if is_unavailable(&error) => {
                    self.site.source.stop();
                    self.journal.patches.retain(|other| *other != patch);
                }
                // A build on the way may be far larger than those at both ends.
                (Err(Error::DiskFull { needed }), _)
                    if patches.len() > 1 && !self.journal.notes.is_binding =>
                {
                    self.site.source.stop();
                    for patch in &patches {
                        remove_all(&mut self.site.disk, self.work.by_way_of(patch.to).path())?;
                    }
                    return go(self, &[]).map(|()| 0).map_err(|error| match error {
                        Error::DiskFull { needed: other } => {
                            Error::DiskFull { needed: needed.min(other) }
                        }
                        error => error,
                    });
                }
                (outcome, _) => return outcome.map(|()| patches.len()),
            }
        }
    }

    /// The cheapest patches, or none if the full title is cheaper. What is on the disk costs nothing.
    fn cheapest(&mut self) -> Result<Vec<Patch>> {
        let (disk, base) = (&mut self.site.disk, &self.journal.base);
        let (from, mut costs) = (base.id(), HashMap::new());
        if from == self.index.build || !self.journal.abandoned.is_empty() {
            return Ok(Vec::new());
        }
        let downloads = self.work.downloads(disk)?;
        for part in self.journal.patches.iter().map(|patch| &patch.part).chain([&self.index.full]) {
            costs.insert(part.object, self.work.lacking(&downloads, part));
        }
        let cost = |patch: &Patch| costs[&patch.part.object];
        let route = cheapest_route(&self.journal.patches, (from, self.index.build), cost)
            .unwrap_or_default();
        // What the player has deleted must come from the full title in any case.
        let full = share_present(disk, base) * costs[&self.index.full.object] as f64;
        Ok(if (route.iter().map(cost).sum::<u64>() as f64) < full { route } else { Vec::new() })
    }

    /// Those of these patches, or else the full title, each with the build that it gives.
    fn titles(&self, patches: &[Patch]) -> Vec<(BuildId, Part)> {
        let full = patches.is_empty().then(|| (self.index.build, self.index.full.clone()));
        patches.iter().map(|patch| (patch.to, patch.part.clone())).chain(full).collect()
    }

    fn start(&mut self, part: &Part, patches: &[Patch]) -> Result<()> {
        self.arriving = patches.iter().find(|patch| patch.part == *part).cloned();
        self.site.source.start(part, &self.work.download(part))
    }

    /// Takes these patches. With none, it keeps the pieces that the folder has in their places.
    fn travel(&mut self, patches: &[Patch]) -> Result<()> {
        let mut route = Route::new(self.journal.base.clone(), self.work.clone());
        let is_first = !self.journal.notes.is_binding && !self.has_anything()?;
        let titles =
            if is_first || !patches.is_empty() { self.titles(patches) } else { Vec::new() };
        if titles.is_empty() {
            let wanted = self.wanted()?;
            self.aim_at(wanted)?;
        }
        // To check the build that is installed must not end the download of the next.
        if self.journal.base.id() != self.index.build || self.journal.notes.is_binding || is_first {
            self.work.remove_others(&mut self.site.disk)?;
        }
        if !titles.is_empty() {
            self.work.make(&mut self.site.disk)?;
            self.check_room(&titles, is_first)?;
        }
        for (id, part) in &titles {
            if !route.legs.is_empty() {
                self.site.source.finish()?;
            }
            self.start(part, patches)?;
            let base = (!patches.is_empty()).then(|| &**route.end());
            let build =
                decode_manifest(&read(self.site.source, part, 0..part.table_at)?, base, *id)?;
            let table = read(self.site.source, part, part.table_at..part.frames_at)?;
            route.add((*id, build.into()), part, &table)?;
        }
        if !titles.is_empty() {
            self.aim_at(route.end().clone())?;
        }
        let mut transaction =
            Transaction::new(&mut self.site, &mut self.journal, route, &self.index.full);
        if !titles.is_empty() {
            transaction.stage_while_downloading()?;
            self.arriving = None;
        }
        transaction.run()
    }

    fn aim_at(&mut self, target: Rc<Manifest>) -> Result<()> {
        self.check_kinship(&target)?;
        (self.journal.target, self.journal.notes.names) = (target, Some(self.names.clone()));
        Ok(())
    }

    /// To find out after the downloads that they can't be applied would waste them.
    fn check_room(&mut self, titles: &[(BuildId, Part)], is_first: bool) -> Result<()> {
        let (downloads, size) = (self.work.downloads(&mut self.site.disk)?, self.index.size);
        let lacking: u64 = titles.iter().map(|(_, part)| self.work.lacking(&downloads, part)).sum();
        let growth = match (downloads.is_empty(), is_first) {
            (true, true) => size,
            (true, false) => size.saturating_sub(self.journal.base.size()),
            (false, _) => 0,
        };
        let certain = if is_first { lacking.max(growth) } else { lacking };
        check_download_fits(&mut self.site.disk, certain, (growth, size))
    }

    /// Fails if the folder holds another game, which the wanted build would delete. It asks only once.
    fn check_kinship(&mut self, wanted: &Manifest) -> Result<()> {
        let Index { build, earlier, full, .. } = self.index;
        if std::mem::replace(&mut self.request.replace, true) {
            return Ok(());
        }
        let mut is_there = false;
        for old in self.journal.builds().filter(|old| old.entries().len() > 0) {
            let id = old.id();
            let length = |patch: &Patch| patch.part.length;
            let route = |ends| cheapest_route(&self.journal.patches, ends, length);
            let cost = route((id, *build)).map(|route| route.iter().map(length).sum::<u64>());
            let links = Links {
                follows: earlier.iter().any(|it| it.0 == id)
                    || cost.is_some()
                    || route((*build, id)).is_some(),
                reused: cost.map_or(0.0, |cost| {
                    1.0 - cost as f64 / (full.length - full.frames_at).max(1) as f64
                }),
            };
            // Version 0.5 recorded no name, but the index may have it.
            let leading_there =
                self.journal.patches.iter().filter(|it| it.to == id).map(|it| &it.part);
            let listed = earlier.iter().filter(|it| it.0 == id).map(|it| &it.1);
            let listed_as = listed.chain(leading_there).next().map(|part| &part.owner);
            let known_as = self.journal.notes.names.iter().chain([&self.installed_as]);
            let mut known_as = known_as
                .map(|it| Names { build: it.build.as_ref().or(listed_as).cloned(), ..it.clone() });
            let is_version =
                |it: &Names| kinship::are_versions((old, it), (wanted, &self.names), links);
            if let Some(mut earlier) = known_as.find(|it| id == *build || is_version(it)) {
                // An unfinished update to another build may have been replacing the game.
                if self.journal.notes.names.is_none() || self.journal.target.id() == *build {
                    earlier.kin.splice(..0, (id != *build).then_some(id));
                    self.names.inherit(&earlier);
                }
                return Ok(());
            }
            // The record outlives a folder that was deleted.
            is_there |=
                self.journal.notes.is_binding || recognise::is_there(&mut self.site.disk, old);
        }
        let name = self
            .installed_as
            .build
            .as_ref()
            .map_or("a game".into(), |it| format!("{:?}", it.as_str()));
        if is_there { Err(Error::AnotherGame(name)) } else { Ok(()) }
    }

    /// Whether the folder has files, and no record of the build that they are.
    fn is_unknown(&mut self) -> Result<bool> {
        if !self.has_anything()? {
            return Ok(false);
        }
        let recorded = self.journal.base.clone();
        if !recognise::is_there(&mut self.site.disk, &recorded) {
            return Ok(true);
        }
        // A backup that is put back brings its own label, but so does an add-on that is copied in.
        let labelled = decode_label(&self.site.disk.traces().label);
        let Some((id, full, _)) = labelled.filter(|it| it.0 != recorded.id()) else {
            return Ok(false);
        };
        match self.fetch_manifest(&full, id) {
            Err(error) if is_unavailable(&error) => Ok(false),
            labelled => Ok(recognise::has_replaced(&mut self.site.disk, &*labelled?, &recorded)),
        }
    }

    /// Guesses which build a folder is, if it is more like one than like `best`. A guess only says which
    /// hashes to look for and which patches to try.
    fn recognise(&mut self, mut best: Rc<Manifest>) -> Result<()> {
        let Traces { label, records } = self.site.disk.traces();
        // If the folder is the wanted build, no other candidate will take a stale record's place.
        let mut recorded = self.journal.base.clone();
        if let Some((.., names)) = decode_label(&label).filter(|(id, ..)| *id == best.id())
            && recorded.entries().len() > 0
        {
            self.consider(best.clone(), names, &mut recorded);
        }
        for record in records.filter_map(|bytes| Record::decode(&bytes)) {
            let names = record.names();
            if self.consider(record.manifest.into(), names, &mut best) {
                self.journal.learn_patches(record.patches);
            }
        }
        let labelled = decode_label(&label).filter(|(id, ..)| *id != best.id());
        let earlier = self.index.earlier.iter().map(|(id, full)| {
            (*id, full.clone(), Names { build: Some(full.owner.clone()), ..Names::default() })
        });
        for (id, full, names) in labelled.into_iter().chain(earlier) {
            match self.fetch_manifest(&full, id) {
                Err(error) if is_unavailable(&error) => {}
                candidate => _ = self.consider(candidate?, names, &mut best),
            }
        }
        Ok(())
    }

    /// Makes `candidate` the guess if the folder is more like it than like `best`, and says so.
    fn consider(&mut self, candidate: Rc<Manifest>, names: Names, best: &mut Rc<Manifest>) -> bool {
        let (disk, index) = (&mut self.site.disk, self.index);
        let [leads_here, does_best] = [candidate.id(), best.id()]
            .map(|id| id == index.build || index.earlier.iter().any(|it| it.0 == id));
        // Of a game and its add-on, the one to update is the one that leads to the wanted build.
        let is_likelier = recognise::is_likelier(disk, &candidate, best)
            || leads_here && !does_best && recognise::holds_both(disk, &candidate, best);
        if is_likelier {
            (self.journal.base, self.journal.target) = (candidate.clone(), candidate.clone());
            (self.journal.notes.is_guess, self.installed_as, *best) = (true, names, candidate);
        }
        is_likelier
    }

    /// The manifest of the wanted build.
    fn wanted(&mut self) -> Result<Rc<Manifest>> {
        let known = [self.journal.base.clone(), self.journal.target.clone()];
        match known.into_iter().find(|known| known.id() == self.index.build) {
            Some(known) => Ok(known),
            None => self.fetch_manifest(&self.index.full, self.index.build),
        }
    }

    fn fetch_manifest(&mut self, full: &Part, id: BuildId) -> Result<Rc<Manifest>> {
        decode_manifest(&fetch_one(self.site.source, full, 0..full.table_at)?, None, id)
            .map(Rc::new)
    }

    fn has_anything(&mut self) -> Result<bool> {
        Ok(self.site.disk.list("")?.iter().any(|name| name != WORK))
    }

    /// Ends a transaction, after which the folder is the wanted build.
    fn record(&mut self) -> Result<()> {
        self.arrive(Notes::default())?;
        let mut names = self.names.clone();
        let extra = minicbor::to_vec(&names).expect("a vector takes anything");
        let (disk, build) = (&mut self.site.disk, &self.journal.target);
        let new = Record::encode(build, (&self.journal.patches, Some(&self.index.full)), &extra);
        let old = disk.record()?;
        if old != new {
            let written = self.work.make(disk).and_then(|()| disk.set_record(&new));
            // To check a folder takes no right to write.
            if written.is_err()
                && Record::decode(&old).is_none_or(|it| it.manifest.id() != self.index.build)
            {
                return written;
            }
        }
        names.kin.truncate(KIN_IN_A_LABEL);
        let label = minicbor::to_vec((self.index.build, &self.index.full, names));
        disk.set_label(&label.expect("a vector takes anything"));
        Journal::remove(disk)?;
        self.work.remove(disk)
    }

    /// An update that was refused before it began leaves no trace, unless that wastes a long download.
    fn tidy_after(&mut self, error: &Error) -> Result<()> {
        let disk = &mut self.site.disk;
        let is_futile = match error {
            Error::Malformed(_) | Error::Forbidden { .. } | Error::LinkLeadsOut { .. } => true,
            Error::InTheWay(_)
            | Error::InUse { .. }
            | Error::Barred(_)
            | Error::AnotherGame(_)
            | Error::DiskFull { .. }
            | Error::UnfitDisk { .. } => {
                let downloaded: u64 = self.work.downloads(disk)?.iter().map(|it| it.1).sum();
                downloaded <= WORTH_KEEPING && !self.work.is_preload(disk)?
            }
            _ => false,
        };
        if is_futile && disk.stat(JOURNAL)?.is_none() { self.work.remove(disk) } else { Ok(()) }
    }
}

fn decode_label(label: &[u8]) -> Option<(BuildId, Part, Names)> {
    minicbor::decode(label).ok().filter(|(_, full, _): &(_, Part, _)| full.check().is_ok())
}

/// Whether the fleet won't give this console one title, though it may give it others.
pub(crate) fn is_withheld(refusal: Refusal) -> bool {
    use Refusal::{Lost, NotEntitled, NotReleased, UnknownTitle, Withdrawn};
    matches!(refusal, Lost | NotEntitled | NotReleased | UnknownTitle | Withdrawn)
}

fn is_unavailable(error: &Error) -> bool {
    matches!(error, Error::Download(tidecast_console::Error::Refused(why)) if is_withheld(*why))
}
