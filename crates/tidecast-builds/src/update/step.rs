//! Takes a folder from one build to the next.
//!
//! Invariants:
//! - A piece counts as present only by its hash, so no note of progress has to survive a crash.
//! - Nothing outside the work folder changes until the download is whole and checked, no file that
//!   will change is in use, and the journal is durable. Before that, only a player's files are renamed,
//!   and folders that their owner can't enter are opened.
//! - Bytes are freed only once every piece that is made from them is durable.

use super::commit::{Commit, unlock_folders};
use super::obstacles;
use super::pair::Pair;
use super::reclaim::{DISK_BLOCK, Reclaim};
use super::record::Record;
use super::schedule::{Demand, Schedule};
use super::source::{Source, Stage};
use super::supply::{Needs, Supply};
use super::survey::{Place, Standing, Survey};
use super::work::{JOURNAL, Work};
use crate::disk::{Change, Disk, Stat, read_stream, remove_all};
use crate::error::{Error, Result};
use crate::index::Part;
use crate::manifest::{Manifest, OWNER_MAY_ENTER, PIECE, Piece, hash_piece};
use crate::pack::{Buffers, Recipe, Table};

/// Besides its growth, an update takes one part in this many of the build before it frees old bytes.
const ALLOWANCE_SHARE: u64 = 20;
/// It frees at least one part in this many at a time.
const BATCH_SHARE: u64 = 64;
/// The room that a download may take besides its title, for coded rows.
const DOWNLOAD_SCRATCH: u64 = 64 << 20;
/// A download is checked in blocks of up to this length as it is read, so none may be freed in part.
const TITLE_BLOCK: u64 = 1 << *tidecast_wire::layout::BLOCK_LOG2.end();
/// The room that an entry or a piece takes in folders, the journal and the record.
const BOOKKEEPING: u64 = 64;

pub struct Step<'a> {
    pub disk: &'a mut dyn Disk,
    pub source: &'a mut dyn Source,
    pub survey: Survey,
    pair: Pair<'a>,
    work: Work,
    /// The title that is downloaded whole.
    pub download: Option<Part>,
    has_begun: bool,
}

impl<'a> Step<'a> {
    /// Surveys the folder. `presume` may say whether a piece is in place, so that it is not read.
    pub fn new(
        disk: &'a mut dyn Disk,
        source: &'a mut dyn Source,
        (base, target): (&'a Manifest, &'a Manifest),
        work: Work,
        presume: &dyn Fn(Piece) -> Option<bool>,
    ) -> Result<Self> {
        unlock_folders(disk, [base, target], OWNER_MAY_ENTER)?;
        let presume = |piece: Piece, _| presume(piece);
        let mut survey = Survey::take(disk, (source, Stage::Checking), target, &presume)?;
        let pair = Pair::on(disk, base, target)?;
        for entry in obstacles::check_paths(disk, &pair, &survey)? {
            entry.pieces().for_each(|piece| survey.places[piece.number] = Place::Missing);
        }
        obstacles::check_disk_holds(disk, &pair, &survey, &work)?;
        survey.add_staged(disk, source, (target, &work))?;
        Ok(Self { disk, source, survey, pair, work, download: None, has_begun: false })
    }

    pub fn target(&self) -> &'a Manifest {
        self.pair.target
    }

    pub fn table(&self, part: &Part, packed: &[u8]) -> Result<Table> {
        Table::decode(packed, part.frames_at..part.length, self.pair.base.size(), self.pair.target)
    }

    /// Stages the missing pieces that a title gives. Those that come out wrong, as from a damaged
    /// base, stay missing.
    pub fn stage(&mut self, table: &Table, mut supply: Supply) -> Result<()> {
        let needs = Needs::new(table, self.pair.target, &self.survey);
        if needs.costs.is_empty() {
            return Ok(());
        }
        self.work.make(self.disk)?;
        self.download = supply.download().cloned().or(self.download.take());
        let (mut reclaim, schedule) = self.plan(&needs, &supply)?;
        let (mut done, total) = (0, needs.costs.iter().sum());
        let buffers = &mut Buffers::default();
        let first_free = schedule.frees.iter().position(|frees| *frees);
        for (count, frame) in needs.frames().enumerate() {
            self.source.report(Stage::Applying, done, total)?;
            if schedule.frees[count] {
                if Some(count) == first_free {
                    supply.check(
                        self.source,
                        needs.frames().skip(count),
                        self.pair.target,
                        buffers,
                    )?;
                }
                self.begin()?;
                reclaim.release(self.disk, count)?;
                let end = frame.at.start / TITLE_BLOCK * TITLE_BLOCK;
                if let Some(part) = supply.download().filter(|it| it.frames_at < end) {
                    let applied = Change::Punch(part.frames_at..end);
                    self.disk.change(&self.work.download(part), applied)?;
                }
            }
            let packed = supply.next(self.disk, self.source, &self.work, &needs.places[count..])?;
            let output =
                frame.recipe.follow(&packed, self.pair.target, buffers, |offset, buffer| {
                    let _shows_in_the_hashes =
                        read_stream(self.disk, self.pair.base, offset, buffer);
                });
            match output {
                Ok(output) => self.store(&frame.recipe, output, &needs)?,
                // It was checked before the journal was written, so the disk has damaged it since.
                Err(_) if matches!(supply, Supply::Stored(_)) => {}
                Err(error) => return Err(error),
            }
            done += needs.costs[count];
        }
        if matches!(supply, Supply::Arriving(_)) { self.source.finish() } else { Ok(()) }
    }

    fn store(&mut self, recipe: &Recipe, mut output: &[u8], needs: &Needs) -> Result<()> {
        for number in recipe.piece_numbers() {
            let bytes =
                output.split_off(..self.pair.target.piece(number).len).expect("it has them all");
            let wanting = Vec::from_iter(needs.missing_twins(number, &self.survey));
            if wanting.is_empty() || hash_piece(bytes) != self.pair.target.hashes()[number] {
                continue;
            }
            for piece in wanting.into_iter().map(|number| self.pair.target.piece(number)) {
                let path = self.work.staged(piece.file);
                self.disk.change(&path, Change::Write(piece.offset, bytes))?;
                self.survey.places[piece.number] = Place::Staged;
            }
        }
        Ok(())
    }

    /// Works out when to free old bytes, or fails if the disk is too small even so.
    fn plan(&mut self, needs: &Needs, supply: &Supply) -> Result<(Reclaim<'a>, Schedule)> {
        let room = self.disk.room()?;
        let mut reclaim = match room.can_punch {
            true => Reclaim::new(self.disk, &self.pair, &self.survey)?,
            false => Reclaim::nothing(self.pair.base),
        };
        for (before, frame) in needs.frames().enumerate() {
            reclaim.keep(&frame.recipe, before + 1);
        }
        let (costs, gains) = (needs.costs.clone(), reclaim.gains(needs.costs.len()));
        // An earlier run has used up some of the allowance, if it staged more than it freed.
        let staged: u64 =
            self.pair.target.files().map(|it| self.survey.bytes_at(it, Place::Staged)).sum();
        let growth = (staged + costs.iter().sum::<u64>())
            .saturating_sub(reclaim.holes() + gains.iter().sum::<u64>());
        let allowance = (growth + (self.pair.target.size() / ALLOWANCE_SHARE).max(PIECE))
            .saturating_sub(staged.saturating_sub(reclaim.holes()));

        let mut demand = Demand { costs, gains, batch: self.batch() };
        if room.can_punch && supply.download().is_some() {
            let applied = demand.gains[1..].iter_mut().zip(&needs.places);
            applied.for_each(|(gain, frame)| *gain += frame.end - frame.start);
        }
        let reserve = self.room_to_commit(room.can_punch)?;
        if let Supply::Arriving(part) = supply {
            let schedule = demand.schedule(allowance);
            if schedule.peak + reserve + 2 * part.length + DOWNLOAD_SCRATCH <= room.free {
                return Ok((reclaim, schedule));
            }
            // The two must not race for the last of the room.
            self.source.finish()?;
        }
        let free = self.disk.room()?.free;
        let schedule = demand.schedule(allowance.min(free.saturating_sub(reserve)));
        match (schedule.peak + reserve).saturating_sub(free) {
            0 => Ok((reclaim, schedule)),
            needed => Err(Error::DiskFull { needed }),
        }
    }

    fn batch(&self) -> u64 {
        (self.pair.target.size() / BATCH_SHARE).max(PIECE / 4)
    }

    /// The room that is needed besides that of the staged pieces.
    fn room_to_commit(&mut self, can_punch: bool) -> Result<u64> {
        let (mut folders, mut moved, mut copied) = (0, 0, 0);
        for entry in self.survey.wrong(self.pair.target) {
            let kept = self.survey.bytes_at(entry, Place::Installed);
            folders += u64::from(entry.kind.is_folder());
            let is_shared = kept > 0
                && matches!(self.disk.stat(entry.path)?, Some(Stat::File(old)) if old.is_shared);
            match can_punch && !is_shared {
                true => moved += kept.min(entry.kind.size() - kept),
                false => copied += kept,
            }
        }
        copied += moved.min(self.batch().max(PIECE));
        let items = (self.survey.standing.len() + self.survey.places.len()) as u64;
        Ok(copied + TITLE_BLOCK + (folders + 16) * DISK_BLOCK + items * BOOKKEEPING)
    }

    /// Makes what is staged durable, and allows changes to the old build.
    fn begin(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.has_begun, true) {
            let displacing = obstacles::check_paths(self.disk, &self.pair, &self.survey)?;
            obstacles::check_rights(self.disk, &self.pair, &self.survey)?;
            obstacles::check_users(self.disk, &self.pair, &self.survey)?;
            self.work.make(self.disk)?;
            for entry in &displacing {
                obstacles::set_aside(self.disk, &self.pair, entry.path)?;
            }
            if !displacing.is_empty() {
                // Under a journal, whatever has those names is taken for the build's.
                self.disk.sync()?;
            }
            if self.disk.stat(JOURNAL)?.is_none() {
                let journal = Record::encode(self.pair.target, &[], self.download.as_ref());
                let written = self.disk.change(JOURNAL, Change::Write(0, &journal));
                written.inspect_err(|_| _ = remove_all(self.disk, JOURNAL))?;
            }
        }
        self.disk.sync()
    }

    /// Makes the folder the new build, but for any missing pieces.
    pub fn commit(&mut self) -> Result<()> {
        let is_right = self.survey.standing.iter().all(|it| matches!(it, Standing::Right(_)));
        if is_right && self.pair.base.entries().all(|old| self.pair.new_at(old.path).is_some()) {
            return Ok(());
        }
        self.begin()?;
        let batch = self.disk.room()?.can_punch.then(|| self.batch());
        let Self { disk, source, pair, survey, work, .. } = self;
        Commit { disk: *disk, source: *source, pair, survey, work, batch }.run()
    }

    /// Reads every file that has changed since the survey, and returns the first that is wrong.
    pub fn read_back(self) -> Result<Option<String>> {
        let is_as_it_was = |piece: Piece, stamp| {
            (self.survey.standing[piece.file.number] == Standing::Right(stamp)).then_some(true)
        };
        let progress = (self.source, Stage::Finishing);
        let now = Survey::take(self.disk, progress, self.pair.target, &is_as_it_was)?;
        Ok(now.wrong(self.pair.target).next().map(|entry| entry.path.into()))
    }
}
