//! Gives back the room of old bytes once no later frame reads them, so that an update needs no room
//! for a second copy.

use std::ops::Range;

use super::pair::Pair;
use super::survey::{Place, Standing, Survey};
use crate::disk::{Change, Disk, Stat, Walk};
use crate::error::Result;
use crate::manifest::{Entry, Manifest, PIECE};
use crate::pack::Recipe;

/// The unit in which file systems give out room.
pub const DISK_BLOCK: u64 = 4096;
/// A larger build has larger grains, so that it has about this many at most.
const MOST_GRAINS: u64 = 1 << 22;
/// The last use of bytes that the new build keeps where they are.
const FOR_EVER: u32 = u32::MAX;

/// The old files that will be replaced or removed, cut into *grains*.
pub struct Reclaim<'a> {
    base: &'a Manifest,
    grain: u64,
    /// Each file's number, and its grains' places in `last_use`.
    files: Vec<(u32, Range<u32>)>,
    /// How many frames must be staged before each grain can go.
    last_use: Vec<u32>,
    /// The room that those files lack already, as after an update that was cut short.
    holes: u64,
    /// The grains whose last use is before this have gone.
    released: u32,
}

impl<'a> Reclaim<'a> {
    /// One that frees nothing.
    pub fn nothing(base: &'a Manifest) -> Self {
        let grain = (base.size() / MOST_GRAINS).next_power_of_two().clamp(DISK_BLOCK, PIECE);
        Self { base, grain, files: Vec::new(), last_use: Vec::new(), holes: 0, released: 0 }
    }

    pub fn new(disk: &mut dyn Disk, pair: &Pair<'a>, survey: &Survey) -> Result<Self> {
        let (mut this, mut walk) = (Self::nothing(pair.base), Walk::default());
        for old in pair.base.entries() {
            let new = pair.new_at(old.path);
            let stays = new.is_some_and(|new| survey.standing[new.number] != Standing::Wrong);
            if stays && !old.kind.is_folder() {
                continue;
            }
            let Some(Stat::File(found)) = walk.stat(disk, old)? else { continue };
            if found.is_shared {
                continue;
            }
            let (first, size) = (this.last_use.len() as u32, found.size.min(old.kind.size()));
            let places = new.map_or(&[][..], |new| &survey.places[new.piece_numbers()]);
            this.last_use.extend((0..size).step_by(this.grain as usize).map(|offset| {
                let is_kept = places.get((offset / PIECE) as usize) == Some(&Place::Installed);
                if is_kept { FOR_EVER } else { 0 }
            }));
            this.files.push((old.number as u32, first..this.last_use.len() as u32));
            this.holes += size.saturating_sub(found.allocated);
        }
        Ok(this)
    }

    /// Keeps what a recipe reads until `frames` frames are staged.
    pub fn keep(&mut self, recipe: &Recipe, frames: usize) {
        for mut range in recipe.sources().map(|extent| extent.range()) {
            while !range.is_empty() {
                let file = self.base.file_at(range.start);
                let end = range.end.min(file.start + file.kind.size());
                if let Ok(at) = self.files.binary_search_by_key(&(file.number as u32), |it| it.0) {
                    let grains = &self.files[at].1;
                    let grains = &mut self.last_use[grains.start as usize..grains.end as usize];
                    let read =
                        grains.iter_mut().take((end - file.start).div_ceil(self.grain) as usize);
                    for last in read.skip(((range.start - file.start) / self.grain) as usize) {
                        *last = (*last).max(frames as u32);
                    }
                }
                range.start = end;
            }
        }
    }

    /// The room that can newly be had back once no frames are staged, once one is, and so on.
    pub fn gains(&self, frames: usize) -> Vec<u64> {
        let mut gains = vec![0; frames + 1];
        for (file, grains) in self.files() {
            let room = file.kind.size().next_multiple_of(DISK_BLOCK);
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

    /// Frees what only the first `frames` frames read. Their pieces must be durable.
    pub fn release(&mut self, disk: &mut dyn Disk, frames: usize) -> Result<()> {
        let is_due = |last: &u32| (self.released..=frames as u32).contains(last);
        for (file, grains) in self.files() {
            let mut offset = 0;
            for run in grains.chunk_by(|a, b| is_due(a) == is_due(b)) {
                let end = offset + run.len() as u64 * self.grain;
                if is_due(&run[0]) {
                    disk.change(file.path, Change::Punch(offset..end))?;
                }
                offset = end;
            }
        }
        self.released = frames as u32 + 1;
        Ok(())
    }

    fn files(&self) -> impl Iterator<Item = (Entry<'a>, &[u32])> {
        self.files.iter().map(|(number, grains)| {
            let grains = &self.last_use[grains.start as usize..grains.end as usize];
            (self.base.entry(*number as usize), grains)
        })
    }
}
