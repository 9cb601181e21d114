//! Takes a folder along a whole route, as one change.
//!
//! Invariants:
//! - A piece counts as present only by its hash.
//! - The old build is whole until every frame is unpacked, or stored and checked, the room is there, and the way has
//!   been [cleared](clear).
//! - Bytes are freed only once every piece that is made from them is durable.

use std::sync::Arc;

use super::budget::Budget;
use super::claim::KEPT_WHOLE_UP_TO;
use super::clearing::clear;
use super::commit::{Commit, set_modes};
use super::journal::Journal;
use super::needs::{Needs, pieces_of};
use super::obstacles::check_disk_holds;
use super::plan::{Batch, Sources, Staged, batches, find_staged, forecast};
use super::room::{batch, bytes_of};
use super::route::Route;
use super::site::Site;
use super::source::{Labour, Stage, read};
use super::supply::Title;
use super::survey::{Standing, Survey};
use super::unpack::{OldBuild, Stager, Unpacker};
use super::unread;
use crate::disk::{Change, Disk};
use crate::error::{Error, Result};
use crate::index::Part;
use crate::manifest::{Entry, Manifest};
use crate::pack::{Buffers, Frame};

/// How often it looks at the folder afresh, if files keep changing, before it gives up.
const MAX_ROUNDS: usize = 5;
/// The room that a download may take besides its title, for coded rows.
const DOWNLOAD_SCRATCH: u64 = 64 << 20;

pub struct Transaction<'a, 's> {
    site: &'a mut Site<'s>,
    journal: &'a mut Journal,
    route: Route,
    /// The target's full title, which gives whatever the route does not.
    full: Option<&'a Part>,
    /// Whether an earlier run may have freed bytes of this route.
    is_resumed: bool,
    /// It is empty while that is not known.
    staged: Staged,
    /// What this round's frames are made from.
    sources: Sources,
    has_tried_names: bool,
    buffers: Buffers,
}

/// How a try to unpack a title has ended.
#[derive(Clone, Copy, PartialEq)]
pub enum Unpacked {
    Wholly,
    /// It would need so many more bytes beside the old build. A stored title may need fewer, since old bytes can
    /// then make way.
    ShortOfRoom(u64),
}

impl<'a, 's> Transaction<'a, 's> {
    /// `journal` names the target, and is written when the time comes.
    pub fn new(
        site: &'a mut Site<'s>,
        journal: &'a mut Journal,
        route: Route,
        full: &'a Part,
    ) -> Self {
        journal.notes.route = route.legs.iter().map(|it| (it.id, it.title.part.clone())).collect();
        Self::along(site, journal, route, Some(full))
    }

    /// The one that a binding journal stands for.
    pub fn resume(
        site: &'a mut Site<'s>,
        journal: &'a mut Journal,
        full: Option<&'a Part>,
    ) -> Self {
        let route = Route::stored(&mut site.disk, journal);
        Self { is_resumed: !route.legs.is_empty(), ..Self::along(site, journal, route, full) }
    }

    fn along(
        site: &'a mut Site<'s>,
        journal: &'a mut Journal,
        route: Route,
        full: Option<&'a Part>,
    ) -> Self {
        let (is_resumed, staged, sources, has_tried_names, buffers) = Default::default();
        Self { site, journal, route, full, is_resumed, staged, sources, has_tried_names, buffers }
    }

    /// Stages all that a route of one title gives, as that arrives. `arrived` are the first bytes of its frames.
    pub fn unpack_route(&mut self, arrived: &[u8]) -> Result<Unpacked> {
        let [leg] = &self.route.legs[..] else { panic!("a chain of patches must be stored") };
        let title = leg.title.clone();
        let survey = Survey::take(self.site, self.journal, Stage::Checking)?;
        self.find_staged()?;
        let unpacked = self.unpack(&survey, &title, arrived)?;
        if unpacked == Unpacked::Wholly {
            self.route.legs.clear();
        }
        Ok(unpacked)
    }

    /// Stages what it can without harm to the old build while the last title arrives, and waits for the rest.
    pub fn stage_while_downloading(&mut self) -> Result<()> {
        let survey = Survey::take(self.site, self.journal, Stage::Checking)?;
        self.prepare(&survey)?;
        let batches = batches(&self.route, &self.staged, |piece| self.is_missing(&survey, piece))?;
        let download = batches.last().map_or(0, |last| 2 * last.title.part.length);
        let count = self.budget(&survey, &batches)?.frames_beside(download + DOWNLOAD_SCRATCH);
        self.site.enter(Stage::Applying, batches.iter().flat_map(|it| &it.needs.costs).sum());
        for (batch, at, frame) in frames(&batches).take(count) {
            let packed = match batches.last().is_some_and(|last| std::ptr::eq(last, batch)) {
                true => read(self.site.source, &batch.title.part, frame.at.clone()),
                false => batch.title.frame(&mut self.site.disk, frame.at.clone()),
            };
            self.apply(&survey, (batch, at), &frame, packed)?;
        }
        self.site.source.finish().map(|()| self.site.source.stop())
    }

    /// Afterwards the folder is the target. If that took a journal, it is still there.
    pub fn run(mut self) -> Result<()> {
        let outcome = self.rounds();
        let is_long = |file: Entry| file.kind.size() > KEPT_WHOLE_UP_TO;
        let has_long_files = self.journal.builds().flat_map(Manifest::files).any(is_long);
        let (Err(Error::DiskFull { needed }), true) = (&outcome, has_long_files) else {
            return outcome;
        };
        self.site.is_short_of_room = true;
        let outcome = self.rounds();
        self.site.is_short_of_room = false;
        outcome.map_err(|error| match error {
            Error::DiskFull { needed: other } => Error::DiskFull { needed: other.min(*needed) },
            error => error,
        })
    }

    fn rounds(&mut self) -> Result<()> {
        for _ in 1..MAX_ROUNDS {
            match self.round() {
                Err(Error::Changed(_)) => {}
                outcome => return outcome,
            }
        }
        self.round()
    }

    fn round(&mut self) -> Result<()> {
        self.site.source.expect(Labour::Download, 0);
        unread::catch_up(self.site, self.journal)?;
        let target = self.journal.target.clone();
        let mut survey = Survey::take(self.site, self.journal, Stage::Checking)?;
        let is_check = self.journal.builds().count() == 1;
        if survey.first_fault(&target).is_none()
            && (is_check
                || survey.dropped.is_empty() && !survey.standing.contains(&Standing::WrongMode))
        {
            return set_modes(self.site, &target, &survey);
        }
        self.prepare(&survey)?;
        let batches = self.secure(&survey)?;
        let is_clear = self.stage(&mut survey, &batches)?;
        // The route has given all that it can.
        self.staged.drain(..self.route.on_the_way().len());
        (self.route.legs, self.is_resumed) = (Vec::new(), false);
        self.check_none_is_missing(&survey)?;
        if is_clear {
            self.site.disk.sync()?
        } else {
            // Staging may have taken more than was reckoned, and so may other programs meanwhile.
            self.budget(&survey, &[])?.schedule(true)?;
            self.begin(&mut survey)?
        }

        let batch = self.site.disk.room()?.can_punch.then(|| batch(target.size()));
        let (is_staged, work) = (&std::mem::take(&mut self.staged)[0], &self.route.work);
        Commit { site: self.site, target: &target, survey: &survey, is_staged, work, batch }.run()
    }

    fn prepare(&mut self, survey: &Survey) -> Result<()> {
        self.try_names(survey).and_then(|()| self.find_staged())
    }

    fn try_names(&mut self, survey: &Survey) -> Result<()> {
        if !self.has_tried_names {
            self.route.work.make(&mut self.site.disk)?;
            check_disk_holds(self.site, (&self.journal.target, survey), &self.route.work)?;
            self.has_tried_names = true;
        }
        Ok(())
    }

    fn find_staged(&mut self) -> Result<()> {
        if self.staged.is_empty() {
            self.route.work.make(&mut self.site.disk)?;
            self.staged =
                find_staged(self.site, &self.route, &self.journal.target, self.is_resumed)?;
        }
        Ok(())
    }

    /// Stages the missing pieces that a title gives, as it arrives.
    fn unpack(&mut self, survey: &Survey, title: &Title, arrived: &[u8]) -> Result<Unpacked> {
        let has_old_build = self.journal.builds().skip(1).any(|build| build.size() > 0);
        let may_free = has_old_build || !survey.leaving.is_empty() || !survey.moved.is_empty();
        match self.try_unpack((survey, may_free), title, arrived) {
            Err(Error::DiskFull { needed }) if may_free => Ok(Unpacked::ShortOfRoom(needed)),
            outcome => outcome.map(|()| Unpacked::Wholly),
        }
    }

    /// `may_free` says whether there are old bytes that a stored title could free.
    fn try_unpack(
        &mut self,
        (survey, may_free): (&Survey, bool),
        title: &Title,
        arrived: &[u8],
    ) -> Result<()> {
        let stager = self.plan_unpacking((survey, may_free), title)?;
        let unpacker = Arc::new(Unpacker::new(&mut self.site.disk, stager)?);
        let outcome = self.feed(survey, &unpacker, arrived);
        self.site.source.stop();
        let is_staged = self.staged.last_mut().expect("it has the target");
        unpacker.staged().into_iter().for_each(|piece| is_staged[piece] = true);
        match outcome {
            // Another program has taken the room. A new plan says how much is needed.
            Err(error) if error.is_disk_full() => {
                self.plan_unpacking((survey, may_free), title).and(Err(error))
            }
            Err(error) => Err(error),
            Ok(()) => {
                unpacker.save(&mut self.site.disk)?;
                self.route.work.remove_unpacking(&mut self.site.disk, &title.part)
            }
        }
    }

    fn feed(&mut self, survey: &Survey, unpacker: &Arc<Unpacker>, arrived: &[u8]) -> Result<()> {
        self.site.feed(unpacker, unpacker.part().frames_at, arrived)?;
        if unpacker.lacking().is_empty() {
            return Ok(());
        }
        self.site.source.unpack(unpacker.clone())?;
        self.try_names(survey)?;
        // The source counts this work, as it does the frames'.
        while unpacker.copy_ahead(&mut self.site.disk)? {
            self.site.skip(0)?;
        }
        self.site.source.finish()
    }

    /// Fails if the pieces don't fit beside the old bytes, which can make way only once all has arrived.
    fn plan_unpacking(
        &mut self,
        (survey, may_free): (&Survey, bool),
        title: &Title,
    ) -> Result<Stager> {
        let (build, work) = (self.journal.target.clone(), self.route.work.clone());
        let needs = Needs::new(&title.table, &build, |piece| self.is_missing(survey, piece));
        // Rows and fragments give their room to the pieces that they become.
        let held: u64 =
            work.unpacking(&mut self.site.disk, &title.part)?.iter().map(|it| it.1).sum();
        let pieces = needs.costs.iter().sum::<u64>().saturating_sub(held);
        // Once some has arrived, to store the title instead would be to fetch that again. Rows can make way.
        let is_begun = held > 0 || self.staged.last().is_some_and(|it| it.contains(&true));
        let scratch = if may_free && !is_begun { scratch_for(&title.part) } else { 0 };
        let budget = self.budget(survey, &[])?;
        budget.check_fits(pieces + scratch, self.journal.notes.is_binding)?;
        let base = &self.route.base;
        let old = (Some(&title.part) != self.full).then(|| {
            let places = base.files().map(|file| (file, survey.old(self.site, file.path)));
            let moved = places.filter(|(file, place)| file.path != place);
            let elsewhere = moved.map(|(file, place)| (file.number, place)).collect();
            OldBuild { manifest: base.clone(), elsewhere }
        });
        let (part, table) = (title.part.clone(), title.table.clone());
        let has_holes = self.site.disk.room()?.can_punch;
        let useful = Needs::new(&table, &build, |piece| !survey.is_kept[piece]).places;
        Ok(Stager {
            part,
            table,
            build,
            needs,
            useful,
            old,
            work,
            has_holes,
            in_gaps: budget.in_gaps,
        })
    }

    /// Sees to it that frames are stored for every piece that is missing.
    fn secure(&mut self, survey: &Survey) -> Result<Vec<Batch>> {
        let hoped = batches(&self.route, &self.staged, |piece| self.is_missing(survey, piece))?;
        if self.is_resumed {
            // Hashes can't tell what half-freed pieces will give. The next round makes up for any lack.
            return Ok(hoped);
        }
        let (made, sources) =
            forecast((self.site, survey), &self.route, (&hoped, self.staged.clone()))?;
        self.sources = sources;
        let (is_made, build) =
            (made.last().expect("it has the target"), self.journal.target.clone());
        let mut batches =
            batches(&self.route, &self.staged, |it| is_made[it] && self.is_missing(survey, it))?;
        let is_lacking = |piece: usize| !is_made[piece] && !survey.is_kept[piece];
        if (0..is_made.len()).any(is_lacking) {
            let Some(full) = self.full else {
                return self.check_none_is_missing(survey).map(|()| batches);
            };
            if self.journal.notes.is_binding && batches.is_empty() {
                // What an abandoned update has left must not stand in the way of the download.
                self.budget(survey, &[])?.reclaim.release(&mut self.site.disk, survey, 0)?;
            }
            let mut title = Title::full(self.site, full, &build, &self.route.work)?;
            let needs = Needs::new(&title.table, &build, is_lacking);
            if batches.is_empty()
                && self.is_most_of_the_rest(&needs)
                && !self.route.work.stores(&mut self.site.disk, full)?
                && self.unpack(survey, &title, &[])? == Unpacked::Wholly
            {
                return Ok(batches);
            }
            self.route.work.remove_unpacking(&mut self.site.disk, full)?;
            let needs = Needs::new(&title.table, &build, |it| {
                is_lacking(it) && self.is_missing(survey, it)
            });
            match title.store(self.site, &build, &needs) {
                // That figure knows nothing of what the folder holds, and a player should be asked only once.
                Err(Error::DiskFull { needed }) => {
                    let needed = needed + self.budget(survey, &[])?.reserve;
                    return Err(Error::DiskFull { needed });
                }
                outcome => outcome?,
            }
            batches.push(Batch { leg: self.staged.len() - 1, build, title: title.into(), needs });
        }
        Ok(batches)
    }

    /// Whether these frames give most of what is not staged, so that the whole title's channels are worth joining.
    fn is_most_of_the_rest(&self, needs: &Needs) -> bool {
        let is_staged = self.staged.last().expect("it has the target");
        let rest = self.journal.target.files().map(|file| bytes_of(file, |it| !is_staged[it]));
        2 * needs.costs.iter().sum::<u64>() > rest.sum()
    }

    /// Applies every frame. Returns whether it had to clear the way, to free old bytes.
    fn stage(&mut self, survey: &mut Survey, batches: &[Batch]) -> Result<bool> {
        let mut budget = self.budget(survey, batches)?;
        let frees = budget.schedule(self.journal.notes.is_binding)?.frees;
        // For each batch, how many of its frames have been discarded.
        let (mut is_clear, mut discarded) = (false, vec![0; batches.len()]);
        let mut left: u64 = batches.iter().flat_map(|it| &it.needs.costs).sum();
        let total = left;
        self.site.enter(Stage::Applying, total);
        for (count, (batch, at, frame)) in frames(batches).enumerate() {
            if frees[count] {
                if !std::mem::replace(&mut is_clear, true) {
                    frames(batches).skip(count).try_for_each(|it| self.check(it.0, &it.2))?;
                    self.sources.check_unchanged(self.site)?;
                    self.begin(survey)?;
                    self.site.enter(Stage::Applying, total);
                    self.site.source.expect(Labour::Staging, left);
                    self.site.skip(total - left)?;
                }
                self.site.disk.sync()?;
                self.mark_passed(batch.leg)?;
                budget.reclaim.release(&mut self.site.disk, survey, count)?;
                let mut applied = count;
                for (batch, discarded) in batches.iter().zip(&mut discarded) {
                    let places = &batch.needs.places[..applied.min(batch.needs.places.len())];
                    batch.title.discard(&mut self.site.disk, &places[*discarded..])?;
                    (applied, *discarded) = (applied - places.len(), places.len());
                }
            }
            let packed = batch.title.frame(&mut self.site.disk, frame.at.clone());
            self.apply(survey, (batch, at), &frame, packed)?;
            left -= batch.needs.costs[at];
        }
        Ok(is_clear)
    }

    /// Notes that the legs before this one are staged, since their hashes will not show it for long.
    fn mark_passed(&mut self, leg: usize) -> Result<()> {
        for mark in (0..leg).map(|leg| self.route.stage_of(leg).passed_mark()) {
            if self.site.disk.stat(&mark)?.is_none() {
                self.site.disk.change(&mark, Change::Resize(0))?;
                self.site.disk.sync()?;
            }
        }
        Ok(())
    }

    /// Fails if a frame is malformed, which must be known while the old build is whole.
    fn check(&mut self, batch: &Batch, frame: &Frame) -> Result<()> {
        self.site.advance(0)?;
        if self.is_resumed {
            return Ok(());
        }
        let packed = batch.title.frame(&mut self.site.disk, frame.at.clone())?;
        frame.recipe.inflate(&packed, &batch.build, &mut self.buffers, |_, _| {}).map(drop)
    }

    /// Stages those of a frame's pieces that are wanted and come out right.
    fn apply(
        &mut self,
        survey: &Survey,
        (batch, at): (&Batch, usize),
        Frame { recipe, .. }: &Frame,
        packed: Result<Vec<u8>>,
    ) -> Result<()> {
        let Batch { leg, build, needs, .. } = batch;
        let output = packed.and_then(|packed| {
            self.route.follow(
                (self.site, survey),
                (*leg, build),
                (recipe, &packed),
                &mut self.buffers,
            )
        });
        let output = match output {
            // It was checked before the journal was written, so it has been freed or damaged since.
            Err(_) if self.is_resumed => return self.site.advance(needs.costs[at]),
            output => output?,
        };
        let work = self.route.stage_of(*leg);
        for (number, bytes) in pieces_of(build, recipe, output) {
            let Some(bytes) = bytes else { continue };
            for piece in needs.twins(build, number).map(|twin| build.piece(twin)) {
                self.site
                    .disk
                    .change(&work.staged(piece.file), Change::Write(piece.offset, bytes))?;
                self.staged[*leg][piece.number] = true;
            }
        }
        self.site.advance(needs.costs[at])
    }

    /// The player may have gone on playing since the survey, so it is taken once more.
    fn begin(&mut self, survey: &mut Survey) -> Result<()> {
        let now = Survey::take(self.site, self.journal, Stage::Checking)?;
        match survey.first_change(&now, &self.journal.target) {
            Some(path) => Err(Error::Changed(path)),
            None => clear(self.site, self.journal, survey, &self.route.work),
        }
    }

    fn budget(&mut self, survey: &Survey, batches: &[Batch]) -> Result<Budget> {
        Budget::new(
            (self.site, survey),
            (&self.route, &self.journal.target),
            (batches, &self.staged),
        )
    }

    fn is_missing(&self, survey: &Survey, piece: usize) -> bool {
        !survey.is_kept[piece] && !self.staged.last().expect("it has the target")[piece]
    }

    fn check_none_is_missing(&self, survey: &Survey) -> Result<()> {
        let missing = (0..survey.is_kept.len()).find(|piece| self.is_missing(survey, *piece));
        missing.map_or(Ok(()), |it| {
            Err(Error::Changed(self.journal.target.piece(it).file.path.into()))
        })
    }
}

/// The room that a title takes besides its pieces while it is unpacked: rows' overhead, fragments, and two generations.
fn scratch_for(part: &Part) -> u64 {
    part.length / 16 + 2 * DOWNLOAD_SCRATCH
}

/// Every frame in order, with its batch and its number in that.
fn frames(batches: &[Batch]) -> impl Iterator<Item = (&Batch, usize, Frame)> {
    batches.iter().flat_map(|batch| {
        batch
            .needs
            .frames(&batch.title.table)
            .enumerate()
            .map(move |(at, frame)| (batch, at, frame))
    })
}
