//! Installs, updates or repairs a folder: chooses the titles to take, and applies them in one transaction.

mod admission;
mod budget;
mod claim;
mod clearing;
mod commit;
mod guard;
mod identity;
mod inquiry;
mod journal;
mod keeping;
mod leftovers;
mod needs;
mod obstacles;
mod outlook;
mod pieces;
mod plan;
mod put_back;
mod quick;
mod reclaim;
mod recognise;
mod record;
mod replaced;
mod room;
mod route;
mod schedule;
mod site;
mod source;
mod spelling;
mod statement;
mod storing;
mod supply;
mod survey;
mod transaction;
mod unpack;
mod unread;
mod work;

use std::collections::HashMap;
use std::slice;
use std::sync::Arc;

use identity::Identity;
use journal::{Journal, Notes};
pub use outlook::{Need, Plan};
pub use pieces::Table as PiecesTable;
pub use put_back::{Onto, put_back, put_back_on};
use quick::{Sight, Stamps};
use recognise::share_present;
pub use record::{Record, Stamp};
pub use replaced::Replaced;
use route::{Route, decode_manifest};
use site::Site;
pub use source::{Labour, Source, Stage};
use source::{fetch_one, read};
use statement::{Found, Statement};
use survey::Survey;
use tidecast_console::{Name, Refusal};
use tidecast_wire::product::Product;
use transaction::{Transaction, Unpacked};
pub use unpack::Unpacker;
pub(crate) use work::JOURNAL;
use work::{TAKEN, Work};

use crate::disk::{Disk, Stat, remove_all};
use crate::error::{Error, Result};
use crate::index::{Index, Part, Patch, cheapest_route};
use crate::manifest::{BuildId, Manifest, WORK};

/// How often files that changed during an update are mended before it gives up.
const MAX_REPAIRS: usize = 3;
/// A shorter title is over by unicast before a channel could be joined.
pub(crate) const WORTH_A_CHANNEL: u64 = 256 << 10;
/// Until its manifest is here, a patch is taken to change so many times its own length.
const USUAL_GAIN: u64 = 8;
/// An update that is refused keeps its downloads for the next try only if they are longer than this.
const WORTH_KEEPING: u64 = 64 << 20;

/// How the application has asked for a build.
#[derive(Clone, Default)]
pub struct Request {
    /// The branch that it named, unless it named the build.
    pub branch: Option<Name>,
    /// Whether to delete another game that the folder holds, instead of failing.
    pub replace: bool,
    /// The build's product if its index states none, by the fleet's word or else the application's.
    pub product: Option<Product>,
    /// Whether the application has stated the product, which then counts for a folder that names no build.
    pub vouches_for_folder: bool,
    /// Whether to read and repair every file, even if the update does not change it.
    pub checks_fully: bool,
}

/// What an update has done.
#[derive(Debug, Default)]
pub struct Outcome {
    /// How many patches it took.
    pub patches: usize,
    /// Whether it has read every byte of the build from the disk.
    pub is_verified: bool,
    /// The changed files that it had no need to touch.
    pub left: Vec<String>,
}

/// Makes the folder the build of `index`.
pub fn update(
    disk: &mut dyn Disk,
    source: &mut dyn Source,
    index: &Index,
    request: Request,
) -> Result<Outcome> {
    let mut update = Update::new(Site::new(disk, source), index, request)?;
    update.site.names = update.names_of_builds();
    let outcome = update.run();
    update.site.source.stop();
    outcome.inspect_err(|error| _ = update.tidy_after(error))
}

/// Downloads the titles that an update to the build of `preview` will take, and changes no file.
pub fn preload(
    disk: &mut dyn Disk,
    source: &mut dyn Source,
    preview: &Index,
    request: Request,
) -> Result<()> {
    let mut update = Update::new(Site::new(disk, source), preview, request)?;
    update.is_preload = true;
    let outcome = update.preload();
    update.site.source.stop();
    outcome
}

/// Says what [`update`] would do, and changes nothing.
pub fn inquire(
    disk: &mut dyn Disk,
    source: &mut dyn Source,
    index: &Index,
    request: Request,
) -> Result<Plan> {
    Update::new(Site::new(disk, source), index, request)?.inquire()
}

struct Update<'a> {
    site: Site<'a>,
    index: &'a Index,
    request: Request,
    /// Whether it only downloads, by a preview.
    is_preload: bool,
    work: Work,
    /// What the journal says, or will once there is one. With no record, its base is the empty build.
    journal: Journal,
    /// What the folder's record says.
    recorded: Option<Statement>,
    /// The stamps in it.
    stamps: Vec<Option<Stamp>>,
    /// What the folder's label says, unless it has a record inside. A label outlives the files, so it only names a build to look for.
    labelled: Option<Statement>,
    /// What the wanted build is to be recorded as.
    identity: Identity,
    /// The patch that is being downloaded.
    arriving: Option<Patch>,
}

impl<'a> Update<'a> {
    fn new(mut site: Site<'a>, index: &'a Index, request: Request) -> Result<Self> {
        let Found { recorded, labelled, patches, stamps } = Found::in_folder(&mut site.disk)?;
        let base = recorded.as_ref().and_then(|it| it.manifest.clone()).unwrap_or_default();
        let journal = Journal::read(&mut site.disk, &base)?;
        let mut journal =
            journal.unwrap_or(Journal { target: base.clone(), base, ..Journal::default() });
        let known = std::mem::replace(&mut journal.patches, index.patches.clone());
        journal.learn_patches([known, patches].concat());
        let work = Work::of(index.build);
        let identity = Identity {
            build: Some(index.full.owner.clone()),
            branch: request.branch.clone(),
            kin: index.kin.clone().unwrap_or_default(),
            is_complete: true,
            product: index.product.clone().or(request.product.clone()),
            is_product_final: index.product.is_some(),
        };
        let (is_preload, arriving) = (false, None);
        Ok(Self {
            site,
            index,
            request,
            is_preload,
            work,
            journal,
            recorded,
            stamps,
            labelled,
            identity,
            arriving,
        })
    }

    /// The index's word comes last, since it is the fleet's of today.
    fn names_of_builds(&self) -> HashMap<BuildId, Name> {
        let held =
            [self.labelled.clone(), self.recorded.clone(), Statement::of_target(&self.journal)];
        let held = held
            .into_iter()
            .flatten()
            .filter_map(|it| Some((it.id, it.part.map(|part| part.owner).or(it.identity.build)?)));
        let patched = self.journal.patches.iter().map(|patch| (patch.to, &patch.part));
        let earlier = self.index.earlier.iter().map(|(id, full)| (*id, full));
        let listed = patched.chain(earlier).chain([(self.index.build, &self.index.full)]);
        held.chain(listed.map(|(id, part)| (id, part.owner.clone()))).collect()
    }

    fn run(&mut self) -> Result<Outcome> {
        let useless = self.leftovers();
        let applied = if self.resume()? { 0 } else { self.by_any_route(Self::travel)? };
        let mut left = Vec::new();
        for repairs in 0.. {
            self.record()?;
            let survey = Survey::take(&mut self.site, &self.journal, Stage::Finishing)?;
            left = survey.left(&self.journal.target);
            match survey.first_fault(&self.journal.target) {
                None => break,
                Some(path) if repairs >= MAX_REPAIRS => return Err(Error::Changed(path)),
                Some(_) => self.travel(&[])?,
            }
        }
        for work in useless {
            let _it_only_takes_room = work.remove(&mut self.site.disk);
        }
        self.site.disk.sync()?;
        Ok(Outcome { patches: applied, is_verified: self.site.stamps.is_none(), left })
    }

    fn preload(&mut self) -> Result<()> {
        let target = self.journal.target.id();
        self.admit()?;
        if self.journal.notes.is_binding {
            self.journal.base = self.journal.target.clone();
        }
        // The record may list a plain patch to the preload, which nobody gets before the release.
        let Index { full, patches, .. } = self.index;
        self.journal.patches.retain(|it| it.part.owner != full.owner || patches.contains(it));
        if self.journal.base.id() == self.index.build {
            return Ok(());
        }
        self.work.make_for_preload(&mut self.site.disk, self.index, target)?;
        self.by_any_route(|this, patches| {
            this.site.source.expect(Labour::Download, length_of(&this.titles(patches)));
            for (_, part) in this.titles(patches) {
                this.start(&part, patches).and_then(|()| this.site.source.finish())?;
            }
            Ok(())
        })
        .map(drop)
    }

    /// Deals with an update that was cut short, and returns whether that has given the wanted build.
    fn resume(&mut self) -> Result<bool> {
        if std::mem::take(&mut self.journal.has_lost_notes) {
            keeping::rescue_taken(&mut self.site, &self.journal)?;
        }
        if !self.journal.notes.pending.is_empty() || !self.journal.notes.is_binding {
            clearing::undo(&mut self.site, &mut self.journal)?;
        }
        if !self.journal.notes.is_binding {
            remove_all(&mut self.site.disk, TAKEN)?;
            return self.admit().map(|()| false);
        }
        self.journal.notes.replaced.iter().for_each(|file| self.site.source.tell(file.clone()));
        self.admit()?;
        let unfinished = self.journal.target.id();
        if unfinished == self.index.build {
            self.work.remove_others(&mut self.site.disk)?;
            let full = Some(&self.index.full);
            return Transaction::resume(&mut self.site, &mut self.journal, full)
                .run()
                .map(|()| true);
        }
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

    /// Tries the cheapest patches, and others or none if those can't be had. Returns how many it took.
    fn by_any_route(
        &mut self,
        mut go: impl FnMut(&mut Self, &[Patch]) -> Result<()>,
    ) -> Result<usize> {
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
        let is_first = !self.journal.notes.is_binding && !self.has_anything()?;
        let titles =
            if is_first || !patches.is_empty() { self.titles(patches) } else { Vec::new() };
        let (download, size) = (length_of(&titles), self.index.size);
        self.site.source.expect(Labour::Download, download);
        let is_quick = self.site.stamps.is_some();
        self.site
            .source
            .expect(Labour::Other, if is_quick { size.min(USUAL_GAIN * download) } else { size });
        if titles.is_empty() {
            let wanted = self.wanted()?;
            self.aim_at(wanted);
        }
        // To check the build that is installed must not end the download of the next.
        if self.journal.base.id() != self.index.build || self.journal.notes.is_binding || is_first {
            self.work.remove_others(&mut self.site.disk)?;
        }
        if self.recorded.as_ref().is_some_and(|held| held.id != self.index.build) {
            let _only_helps_to_tidy = self.work.make_for_update(&mut self.site.disk, self.index);
        }
        let route = Route::new(self.journal.base.clone(), self.work.clone());
        if titles.is_empty() {
            return Transaction::new(&mut self.site, &mut self.journal, route, &self.index.full)
                .run();
        }
        self.work.make(&mut self.site.disk)?;
        let mut to_unpack = u64::MAX;
        if let [(id, part)] = &titles[..]
            && !self.work.stores(&mut self.site.disk, part)?
        {
            match self.travel_unpacking(route, (*id, part), patches.first())? {
                Unpacked::Wholly => return Ok(()),
                Unpacked::ShortOfRoom(needed) => to_unpack = needed,
            }
        }
        if let Some(needed) = self.make_room(&titles, is_first)? {
            let needed = needed + self.room_for_changed_files(patches)?;
            return Err(Error::DiskFull { needed: needed.min(to_unpack) });
        }
        for (_, part) in &titles {
            self.work.remove_unpacking(&mut self.site.disk, part)?;
        }
        self.travel_storing(&titles, patches)
    }

    /// Takes one title, and does not store it.
    fn travel_unpacking(
        &mut self,
        mut route: Route,
        (id, part): (BuildId, &Part),
        patch: Option<&Patch>,
    ) -> Result<Unpacked> {
        self.arriving = patch.cloned();
        let end = if part.length < WORTH_A_CHANNEL { part.length } else { part.frames_at };
        let mut head = self.site.source.fetch(part, slice::from_ref(&(0..end)))?.swap_remove(0);
        let arrived = head.split_off(part.frames_at as usize);
        let head = part.open(0, head);
        let (manifest, table) = head.split_at(part.table_at as usize);
        let build = decode_manifest(manifest, patch.map(|_| &*route.base), id)?;
        route.add((id, build.into()), part, table)?;
        drop(head);
        self.aim_at(route.end().clone());
        let mut transaction =
            Transaction::new(&mut self.site, &mut self.journal, route, &self.index.full);
        if let short @ Unpacked::ShortOfRoom(_) = transaction.unpack_route(&arrived)? {
            return Ok(short);
        }
        self.arriving = None;
        transaction.run().map(|()| Unpacked::Wholly)
    }

    /// Stores all of these titles before the old build loses a byte.
    fn travel_storing(&mut self, titles: &[(BuildId, Part)], patches: &[Patch]) -> Result<()> {
        let mut route = Route::new(self.journal.base.clone(), self.work.clone());
        for (id, part) in titles {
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
        self.aim_at(route.end().clone());
        let mut transaction =
            Transaction::new(&mut self.site, &mut self.journal, route, &self.index.full);
        transaction.stage_while_downloading()?;
        self.arriving = None;
        transaction.run()
    }

    fn aim_at(&mut self, target: Arc<Manifest>) {
        (self.journal.target, self.journal.notes.identity) = (target, Some(self.identity.clone()));
        self.journal.notes.is_quick = self.site.stamps.is_some();
    }

    /// The manifest of the wanted build.
    fn wanted(&mut self) -> Result<Arc<Manifest>> {
        let known = [self.journal.base.clone(), self.journal.target.clone()];
        match known.into_iter().find(|known| known.id() == self.index.build) {
            Some(known) => Ok(known),
            None => self.fetch_manifest(&self.index.full, self.index.build),
        }
    }

    fn fetch_manifest(&mut self, full: &Part, id: BuildId) -> Result<Arc<Manifest>> {
        decode_manifest(&fetch_one(self.site.source, full, 0..full.table_at)?, None, id)
            .map(Arc::new)
    }

    fn has_anything(&mut self) -> Result<bool> {
        Ok(self.site.disk.list("")?.iter().any(|name| name != WORK))
    }

    /// Ends a transaction, after which the folder is the wanted build.
    fn record(&mut self) -> Result<()> {
        self.arrive(Notes::default())?;
        let build = &self.journal.target;
        self.identity.kin.retain(|kin| *kin != self.index.build);
        // The player may have played while the update arrived.
        self.site.stamps.iter_mut().for_each(Stamps::forget_glance);
        let glance = self.site.glance(&self.journal)?;
        let stamps = Vec::from_iter(build.files().map(|file| {
            if let Sight::Settled(stamp) = glance.sight(file) {
                return stamp;
            }
            let Ok(Some(Stat::File(found))) = self.site.disk.stat(file.path) else { return None };
            let differs =
                self.site.differs(file.path, found, &build.hashes()[file.piece_numbers()])?;
            Some(Stamp { size: found.size, marks: found.marks, differs })
        }));
        let (disk, extra) = (&mut self.site.disk, Record::extra(&self.identity, &stamps));
        let new = Record::encode(build, (&self.journal.patches, Some(&self.index.full)), &extra);
        if disk.record()? != new {
            let written = self.work.make(disk).and_then(|()| disk.set_record(&new));
            // To check a folder takes no right to write.
            if self.recorded.as_ref().is_none_or(|it| it.id != self.index.build) {
                written?;
            }
        }
        disk.set_label(&self.identity.label(self.index));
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
            | Error::DiskFull { .. }
            | Error::UnfitDisk { .. } => {
                let held = [self.work.downloads(disk)?, self.work.staged_files(disk)?].concat();
                held.iter().map(|(_, room)| room).sum::<u64>() <= WORTH_KEEPING
                    && !self.work.is_preload(disk)?
            }
            _ => false,
        };
        if is_futile && disk.stat(JOURNAL)?.is_none() { self.work.remove(disk) } else { Ok(()) }
    }
}

fn length_of(titles: &[(BuildId, Part)]) -> u64 {
    titles.iter().map(|(_, part)| part.length).sum()
}

/// Whether the fleet won't give this console one title, though it may give it others.
pub(crate) fn is_withheld(refusal: Refusal) -> bool {
    use Refusal::{Lost, NotEntitled, NotReleased, UnknownTitle, Withdrawn};
    matches!(refusal, Lost | NotEntitled | NotReleased | UnknownTitle | Withdrawn)
}

fn is_unavailable(error: &Error) -> bool {
    matches!(error, Error::Download(tidecast_console::Error::Refused(why)) if is_withheld(*why))
}
