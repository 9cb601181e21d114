//! Installs, updates or repairs a folder: chooses the titles to take, and applies each in a step.

mod commit;
mod obstacles;
mod pair;
mod reclaim;
mod recognise;
mod record;
mod schedule;
mod source;
mod step;
mod supply;
mod survey;
mod work;

use record::Record;
pub use source::{Source, Stage};
use source::{fetch_one, read};
use step::Step;
use supply::{Needs, Supply, read_stored};
use tidecast_console::Refusal;
use work::{JOURNAL, Work};

use crate::compression::inflate_within;
use crate::disk::{Disk, Stat, remove_all};
use crate::error::{Error, Result, malformed, require};
use crate::index::{Index, Part, Patch, cheapest_route};
use crate::manifest::{BuildId, MAX_MANIFEST_BYTES, Manifest, Piece, WORK};

/// How often files that changed during an update are mended before it gives up.
const MAX_REPAIRS: usize = 3;
/// An update that is refused keeps its download for the next try only if it is longer than this.
const WORTH_KEEPING: u64 = 64 << 20;

/// Makes the folder the build of `index`, and returns how many patches that took.
pub fn update(disk: &mut dyn Disk, source: &mut dyn Source, index: &Index) -> Result<usize> {
    let mut update = Update::new(disk, source, index)?;
    let outcome = update.run();
    update.source.stop();
    outcome.inspect_err(|error| _ = update.tidy_after(error))
}

/// Downloads the title that an update to the build of `preview` will end with, and changes no file.
pub fn preload(disk: &mut dyn Disk, source: &mut dyn Source, preview: &Index) -> Result<()> {
    let mut update = Update::new(disk, source, preview)?;
    if update.id == preview.build {
        return Ok(());
    }
    let part = update.route().pop().map_or_else(|| preview.full.clone(), |last| last.part);
    let work = update.work;
    work.make_for_preload(disk)?;
    let outcome = source.start(&part, &work.download(&part)).and_then(|()| source.finish());
    source.stop();
    outcome
}

struct Update<'a> {
    disk: &'a mut dyn Disk,
    source: &'a mut dyn Source,
    index: &'a Index,
    /// The build that the record names, which is the empty one if there is none.
    installed: Manifest,
    id: BuildId,
    patches: Vec<Patch>,
    /// The present step's, and the length of its download.
    work: Work,
    downloading: u64,
}

/// What is known of the folder after a step.
enum Verdict {
    /// Every byte has been read, and is that of the build that is wanted.
    Exact,
    Unchecked,
    /// This file was changed meanwhile.
    Changed(String),
}

impl<'a> Update<'a> {
    fn new(disk: &'a mut dyn Disk, source: &'a mut dyn Source, index: &'a Index) -> Result<Self> {
        let record = Record::decode(&disk.record()?);
        let (installed, known) = record.map(|it| (it.manifest, it.patches)).unwrap_or_default();
        let mut patches = index.patches.clone();
        patches.extend(known.into_iter().filter(|patch| !index.patches.contains(patch)));
        patches.truncate(2 * Index::MAX_PATCHES);
        let (id, work) = (installed.id(), Work::of(index.build));
        Ok(Self { disk, source, index, installed, id, patches, work, downloading: 0 })
    }

    fn run(&mut self) -> Result<usize> {
        let (mut verdict, mut applied) = (self.resume()?, 0);
        if self.installed.entries().len() == 0 && self.has_anything()? {
            self.recognise()?;
        }
        while let Some(patch) = self.route().into_iter().next() {
            match self.download(&patch.part, patch.to, true) {
                Ok(next) => (verdict, applied) = (next, applied + 1),
                // No journal is written until the download is whole, so another route is still open.
                Err(error) if is_unavailable(&error) && self.disk.stat(JOURNAL)?.is_none() => {
                    self.source.stop();
                    self.patches.retain(|other| *other != patch);
                }
                Err(error) => return Err(error),
            }
        }
        for repairs in 0.. {
            verdict = match verdict {
                Verdict::Exact => break,
                Verdict::Changed(path) if repairs >= MAX_REPAIRS => {
                    return Err(Error::Changed(path));
                }
                _ => self.take_from_full()?,
            };
        }
        Ok(applied)
    }

    /// Finishes the step that a journal names, whichever build is wanted now.
    fn resume(&mut self) -> Result<Verdict> {
        let Some(Stat::File(file)) = self.disk.stat(JOURNAL)? else {
            return Ok(Verdict::Unchecked);
        };
        let Some(journal) = Record::decode(&read_stored(self.disk, JOURNAL, 0..file.size)) else {
            return remove_all(self.disk, JOURNAL).map(|()| Verdict::Unchecked);
        };
        let (target, id) = (&journal.manifest, journal.manifest.id());
        self.work = Work::of(id);
        let builds = (&self.installed, target);
        let mut step = Step::new(self.disk, self.source, builds, self.work.clone(), &|_| None)?;
        if let Some(part) = &journal.applying {
            let path = self.work.download(part);
            let packed = read_stored(step.disk, &path, part.table_at..part.frames_at);
            if let Ok(table) = step.table(part, &part.open(part.table_at, packed)) {
                step.stage(&table, Supply::Stored(part))?;
            }
        }
        let verdict = conclude(step, id, self.index)?;
        self.record(Some((journal.manifest, id))).map(|()| verdict)
    }

    /// Takes the folder for the earlier build that it is most like, if it is much like any.
    fn recognise(&mut self) -> Result<()> {
        if self.index.earlier.is_empty() {
            return Ok(());
        }
        let (target, mut best) = (self.fetch_manifest(&self.index.full, self.index.build)?, 0.5);
        for (id, full) in &self.index.earlier {
            let candidate = match self.fetch_manifest(full, *id) {
                Err(error) if is_unavailable(&error) => continue,
                candidate => candidate?,
            };
            let likeness = recognise::likeness(self.disk, &candidate, &target);
            if likeness > best {
                (self.installed, self.id, best) = (candidate, *id, likeness);
            }
        }
        // A journal is of no use without the record of its base.
        if self.installed.entries().len() > 0 { self.save_record() } else { Ok(()) }
    }

    /// The cheapest patches, or none if the full title is cheaper.
    fn route(&mut self) -> Vec<Patch> {
        let route = cheapest_route(&self.patches, self.id, self.index.build).unwrap_or_default();
        if route.is_empty() {
            return route;
        }
        // What the player has deleted must come from the full title in any case.
        let share = recognise::share_present(self.disk, &self.installed);
        let cost: u64 = route.iter().map(|patch| patch.part.length).sum();
        if (cost as f64) < share * self.index.full.length as f64 { route } else { Vec::new() }
    }

    /// Downloads a whole title that gives the build `id`, and applies it as it arrives.
    fn download(&mut self, part: &Part, id: BuildId, is_patch: bool) -> Result<Verdict> {
        (self.work, self.downloading) = (Work::of(id), part.length);
        self.work.make(self.disk)?;
        self.work.remove_others(self.disk)?;
        if !is_patch && !self.work.has_started(self.disk, part)? {
            // To find this out after the download would waste it.
            if let needed @ 1.. = self.index.size.saturating_sub(self.disk.room()?.free) {
                return Err(Error::DiskFull { needed });
            }
        }
        self.source.start(part, &self.work.download(part))?;
        let base = is_patch.then_some(&self.installed);
        let target = decode_manifest(&read(self.source, part, 0..part.table_at)?, base, id)?;
        let (unchanged, is_last) =
            (target.unchanged_since(&self.installed), id == self.index.build);
        // The last step reads everything, so one on the way need not.
        let presume = |piece: Piece| match unchanged[piece.number] {
            true => (!is_last).then_some(true),
            false => Some(false),
        };
        let builds = (&self.installed, &target);
        let mut step = Step::new(self.disk, self.source, builds, self.work.clone(), &presume)?;
        let packed = read(step.source, part, part.table_at..part.frames_at)?;
        step.stage(&step.table(part, &packed)?, Supply::Arriving(part))?;
        let verdict = conclude(step, id, self.index)?;
        self.record(Some((target, id))).map(|()| verdict)
    }

    /// Keeps the pieces that the folder has in their places, and takes the rest from the full title.
    fn take_from_full(&mut self) -> Result<Verdict> {
        let Index { full, build, .. } = self.index;
        if !self.has_anything()? {
            return self.download(full, *build, false);
        }
        (self.work, self.downloading) = (Work::of(*build), full.length);
        // To check the build that is installed must not end the download of the next.
        let new = match self.id == *build {
            true => None,
            false => {
                self.work.remove_others(self.disk)?;
                Some((self.fetch_manifest(full, *build)?, *build))
            }
        };
        let builds = (&self.installed, new.as_ref().map_or(&self.installed, |new| &new.0));
        let step = Step::new(self.disk, self.source, builds, self.work.clone(), &|_| None)?;
        let verdict = conclude(step, *build, self.index)?;
        self.record(new).map(|()| verdict)
    }

    fn fetch_manifest(&mut self, full: &Part, id: BuildId) -> Result<Manifest> {
        decode_manifest(&fetch_one(self.source, full, 0..full.table_at)?, None, id)
    }

    fn has_anything(&mut self) -> Result<bool> {
        Ok(self.disk.list("")?.iter().any(|name| name != WORK))
    }

    /// Ends a step, after which the folder may be a new build.
    fn record(&mut self, new: Option<(Manifest, BuildId)>) -> Result<()> {
        if let Some(new) = new {
            (self.installed, self.id) = new;
        }
        // A commit that was killed just before its last sync looks finished.
        self.disk.sync()?;
        self.save_record()?;
        self.work.remove(self.disk)?;
        // A journal that came back after a power cut would keep a launcher from starting the game.
        self.disk.sync()
    }

    fn save_record(&mut self) -> Result<()> {
        let record = Record::encode(&self.installed, &self.patches, None);
        if self.disk.record()? == record {
            return Ok(());
        }
        self.work.make(self.disk)?;
        self.disk.set_record(&record)
    }

    /// An update that was refused before it began leaves no trace, unless that wastes a long download.
    fn tidy_after(&mut self, error: &Error) -> Result<()> {
        let is_futile = match error {
            Error::Malformed(_) | Error::Forbidden { .. } | Error::LinkLeadsOut { .. } => true,
            Error::InTheWay(_)
            | Error::InUse { .. }
            | Error::Barred(_)
            | Error::DiskFull { .. }
            | Error::UnfitDisk { .. } => {
                self.downloading <= WORTH_KEEPING && !self.work.is_preload(self.disk)?
            }
            _ => false,
        };
        match is_futile && self.disk.stat(JOURNAL)?.is_none() {
            true => self.work.remove(self.disk),
            false => Ok(()),
        }
    }
}

/// Commits a step to the build `id`. If that is the one that is wanted, it first takes what is still
/// missing from the full title, and afterwards reads back what it wrote.
fn conclude(mut step: Step, id: BuildId, index: &Index) -> Result<Verdict> {
    step.source.stop();
    if id != index.build {
        return step.commit().map(|()| Verdict::Unchecked);
    }
    if step.survey.first_missing().is_some() {
        mend(&mut step, &index.full, &Work::of(id))?;
    }
    step.commit()?;
    Ok(step.read_back()?.map_or(Verdict::Exact, Verdict::Changed))
}

fn mend(step: &mut Step, full: &Part, work: &Work) -> Result<()> {
    let packed = fetch_one(step.source, full, full.table_at..full.frames_at)?;
    let table = step.table(full, &packed)?;
    // Single frames come by unicast, so for most of a title its channels are the better way.
    let is_most = Needs::new(&table, step.target(), &step.survey).packed_bytes() > full.length / 2;
    let is_at_hand = step.download.as_ref() != Some(full) && work.has_started(step.disk, full)?;
    if is_most || is_at_hand {
        work.make(step.disk)?;
        step.source.start(full, &work.download(full))?;
        step.stage(&table, Supply::Arriving(full))?;
        step.source.stop();
    } else {
        step.stage(&table, Supply::Fetched(full, [].into()))?;
    }
    match step.survey.first_missing().map(|number| step.target().piece(number).file.path) {
        Some(path) => Err(malformed(format!("its bytes for {path:?} don't match its manifest"))),
        None => Ok(()),
    }
}

/// `base` is what a patch's manifest is compressed against.
fn decode_manifest(packed: &[u8], base: Option<&Manifest>, id: BuildId) -> Result<Manifest> {
    let bytes = {
        let base = base.map(Manifest::encode).unwrap_or_default();
        inflate_within(packed, &base, MAX_MANIFEST_BYTES)?
    };
    let manifest = Manifest::decode(&bytes)?;
    drop(bytes);
    require(manifest.id() == id, "a title has the manifest of another build").map(|()| manifest)
}

/// Whether the fleet won't give this console one title, though it may give it others.
pub(crate) fn is_withheld(refusal: Refusal) -> bool {
    use Refusal::{Lost, NotEntitled, NotReleased, Withdrawn};
    matches!(refusal, Lost | NotEntitled | NotReleased | Withdrawn)
}

fn is_unavailable(error: &Error) -> bool {
    matches!(error, Error::Download(tidecast_console::Error::Refused(why)) if is_withheld(*why))
}
