//! Gives back the room of old bytes once no later frame reads them, so that an update needs no room
//! for a second copy.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::claim::Whose;
use super::guard::is_in_work;
use super::plan::{Batch, Staged};
use super::room::DISK_BLOCK;
use super::route::Route;
use super::site::Site;
use super::survey::Survey;
use crate::disk::{Change, Disk, Stat};
use crate::error::Result;
use crate::manifest::{Manifest, PIECE};

/// A longer route has larger grains, so that it has about this many at most.
const MOST_GRAINS: u64 = 1 << 22;
/// The last use of bytes that the new build keeps where they are, or that are not there.
const FOR_EVER: u32 = u32::MAX;

/// The claimed files and the staged files of builds on the way, cut into *grains*.
#[derive(Default)]
pub struct Reclaim {
    grain: u64,
    /// By its path, each file's length, and its grains' places in `last_use`.
    files: BTreeMap<String, (u64, Range<usize>)>,
    /// How many frames must be staged before each grain can go.
    last_use: Vec<u32>,
    /// The room that those files lack already, as after an update that was cut short.
    holes: u64,
    /// The grains whose last use is before this have gone.
    released: u32,
}

impl Reclaim {
    pub fn new(
        (site, survey): (&mut Site, &Survey),
        (route, target): (&Route, &Manifest),
        (batches, staged): (&[Batch], &Staged),
    ) -> Result<Self> {
        let passing = route.on_the_way().iter().map(|leg| leg.build.size()).sum::<u64>();
        let bytes = route.base.size().max(target.size()) + passing;
        let grain = (bytes / MOST_GRAINS).next_power_of_two().clamp(DISK_BLOCK, PIECE);
        let mut this = Self { grain, ..Self::default() };
        this.add_claimed(site, survey, target)?;
        let mut frames = 0;
        for batch in batches {
            for frame in batch.needs.frames(&batch.title.table) {
                frames += 1;
                for span in frame.recipe.sources().flat_map(|it| route.trace(batch.leg, it.range()))
                {
                    this.keep(&route.path_of(&span, site, survey), span.range, frames);
                }
            }
            if batch.leg < route.on_the_way().len() {
                this.add_passing(site, (route, batch.leg), &staged[batch.leg], frames)?;
            }
        }
        Ok(this)
    }

    fn add_claimed(&mut self, site: &mut Site, survey: &Survey, target: &Manifest) -> Result<()> {
        let claimed = survey.leaving.iter().filter(|it| it.1.whose != Whose::Player).map(|it| it.0);
        let taken = survey.moved.values().filter(|path| is_in_work(path));
        for path in BTreeSet::from_iter(claimed.chain(taken)) {
            if let Some(Stat::File(found)) = site.disk.stat(path)?
                && !found.is_shared
                && !site.disk.shares_blocks(path)
            {
                self.add(path.clone(), found.size, 0);
                self.holes += found.size.saturating_sub(found.allocated);
            }
        }
        for file in survey.wrong(target) {
            let old = survey.old(site, file.path);
            for piece in file.pieces().filter(|piece| survey.is_kept[piece.number]) {
                self.keep(&old, piece.offset..piece.end(), FOR_EVER);
            }
            for offset in survey.unreadable.get(&file.number).into_iter().flatten() {
                self.keep(&old, *offset..offset + PIECE, FOR_EVER);
            }
        }
        Ok(())
    }

    /// Adds the files of a build on the way, which is all staged after so many frames.
    fn add_passing(
        &mut self,
        site: &mut Site,
        (route, number): (&Route, usize),
        is_staged: &[bool],
        frames: u32,
    ) -> Result<()> {
        let (leg, work) = (&route.legs[number], route.stage_of(number));
        for file in
            leg.build.files().filter(|it| leg.is_unchanged[it.piece_numbers()].contains(&false))
        {
            let path = work.staged(file);
            self.add(path.clone(), file.kind.size(), frames);
            for piece in file.pieces().filter(|piece| leg.is_unchanged[piece.number]) {
                self.keep(&path, piece.offset..piece.end(), FOR_EVER);
            }
            if let Some(Stat::File(found)) = site.disk.stat(&path)? {
                let staged =
                    file.pieces().filter(|it| is_staged[it.number]).map(|it| it.len as u64);
                self.holes += staged.sum::<u64>().saturating_sub(found.allocated);
            }
        }
        Ok(())
    }

    fn add(&mut self, path: String, size: u64, last_use: u32) {
        let first = self.last_use.len();
        self.last_use.resize(first + size.div_ceil(self.grain) as usize, last_use);
        self.files.insert(path, (size, first..self.last_use.len()));
    }

    /// Keeps some bytes of a file until so many frames are staged.
    fn keep(&mut self, path: &str, bytes: Range<u64>, frames: u32) {
        let Some((_, grains)) = self.files.get(path) else { return };
        let grains = self.last_use[grains.clone()].iter_mut();
        let read = grains.take(bytes.end.div_ceil(self.grain) as usize);
        read.skip((bytes.start / self.grain) as usize).for_each(|last| *last = frames.max(*last));
    }

    /// Whether to free bytes of this file gives room.
    pub fn has(&self, path: &str) -> bool {
        self.files.contains_key(path)
    }

    /// The room that can newly be had back once no frames are staged, once one is, and so on.
    pub fn gains(&self, frames: usize) -> Vec<u64> {
        let mut gains = vec![0; frames + 1];
        for (size, grains) in self.files.values() {
            let (room, grains) =
                (size.next_multiple_of(DISK_BLOCK), &self.last_use[grains.clone()]);
            for (offset, last) in (0..).step_by(self.grain as usize).zip(grains) {
                if let Some(gain) = gains.get_mut(*last as usize) {
                    *gain += self.grain.min(room - offset);
                }
            }
        }
        let mut holes = self.holes;
        for gain in &mut gains {
            (*gain, holes) = (gain.saturating_sub(holes), holes.saturating_sub(*gain));
        }
        gains
    }

    pub fn holes(&self) -> u64 {
        self.holes
    }

    /// Frees what only the first `frames` frames read, of the files that are in the work folder by now.
    /// Those frames' pieces must be durable.
    pub fn release(&mut self, disk: &mut dyn Disk, survey: &Survey, frames: usize) -> Result<()> {
        let is_due = |last: &u32| (self.released..=frames as u32).contains(last);
        for (path, (_, grains)) in &self.files {
            let (path, mut offset) = (survey.moved.get(path).unwrap_or(path), 0);
            for run in self.last_use[grains.clone()].chunk_by(|a, b| is_due(a) == is_due(b)) {
                let end = offset + run.len() as u64 * self.grain;
                if is_due(&run[0]) && is_in_work(path) && disk.stat(path)?.is_some() {
                    disk.change(path, Change::Punch(offset..end))?;
                }
                offset = end;
            }
        }
        self.released = frames as u32 + 1;
        Ok(())
    }
}
