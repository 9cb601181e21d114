//! Weighs the room that a route takes against what it frees and what the disk has.

use std::collections::HashSet;
use std::io;

use super::claim::Whose;
use super::guard::is_in_work;
use super::plan::{Batch, Staged};
use super::reclaim::Reclaim;
use super::room::{DISK_BLOCK, allowance, batch, bytes_of};
use super::route::Route;
use super::schedule::{Demand, Schedule};
use super::site::Site;
use super::survey::{Leaver, Survey};
use super::work::Work;
use crate::disk::{Disk, Room, Stat};
use crate::error::{Error, Result, cant};
use crate::manifest::{Entry, Manifest, PIECE};

/// The room that an entry or a piece takes in folders, two journals and the record, but for its path.
pub const BOOKKEEPING: u64 = 160;
/// The files and folders of an update itself, such as its journal.
const OWN_ENTRIES: u64 = 16;
/// An update begins only with this much to spare, so that it still fits if it is cut short.
const SPARE: u64 = 256 << 10;

pub struct Budget {
    pub reclaim: Reclaim,
    demand: Demand,
    allowance: u64,
    /// The room that is needed besides that of the staged pieces.
    pub reserve: u64,
    /// What is needed besides that until the update has begun.
    spare: u64,
    /// The part of the reserve that its journal and the names of its staged files may have taken by then.
    spent: u64,
    /// The room that missing pieces have already, in the gaps of staged files on a disk without holes.
    pub in_gaps: u64,
    /// The files, folders and links that are still to be made.
    entries: u64,
    room: Room,
}

impl Budget {
    pub fn new(
        (site, survey): (&mut Site, &Survey),
        (route, target): (&Route, &Manifest),
        (batches, staged): (&[Batch], &Staged),
    ) -> Result<Self> {
        let room = site.disk.room()?;
        let reclaim = match room.can_punch {
            true => Reclaim::new((site, survey), (route, target), (batches, staged))?,
            false => Reclaim::default(),
        };
        let costs = Vec::from_iter(batches.iter().flat_map(|it| it.needs.costs.iter().copied()));
        let mut gains = reclaim.gains(costs.len());
        // An earlier run has used up some of the allowance, if it staged more than it freed.
        let builds = route.on_the_way().iter().map(|leg| &*leg.build).chain([target]).zip(staged);
        let made =
            builds.flat_map(|(build, it)| build.files().map(|file| bytes_of(file, |at| it[at])));
        let made: u64 = made.sum();
        let growth = (made + costs.iter().sum::<u64>())
            .saturating_sub(reclaim.holes() + gains.iter().sum::<u64>());
        let allowance = (growth + allowance(target.size()))
            .saturating_sub(made.saturating_sub(reclaim.holes()));

        let is_staged = staged.last().expect("the target is the last");
        let mut reserve =
            room_to_commit((site, survey), (target, &route.work, is_staged), &reclaim)?;
        let cluster = room.cluster.max(DISK_BLOCK);
        let (entries, bytes) = new_entries(site, survey, (target, &route.work), cluster)?;
        // The journal and the record have every path. A folder may be half empty, and grows only in the commit.
        let paths: u64 = target.entries().map(|it| 2 * it.path.len() as u64).sum();
        let name = |entry: Entry| entry.path.rsplit('/').next().map_or(0, str::len) as u64;
        let names: u64 = survey.wrong(target).map(|it| 2 * name(it)).sum();
        let bookkeeping =
            (survey.standing.len() + survey.is_kept.len()) as u64 * BOOKKEEPING + paths;
        reserve += bytes + names + bookkeeping + OWN_ENTRIES * DISK_BLOCK;
        reserve += room_to_keep(survey, cluster);
        let spare = SPARE + OWN_ENTRIES * (cluster - DISK_BLOCK);
        if room.moves_by_copy {
            reserve += longest_moved(site, survey, target)?;
        }
        let mut in_gaps = 0;
        if room.can_punch {
            let mut gains = gains[1..].iter_mut();
            for batch in batches {
                let is_shared = batch.title.is_shared(&mut site.disk)?;
                let applied = batch.needs.places.iter().zip(&mut gains).filter(|_| !is_shared);
                applied.for_each(|(frame, gain)| *gain += frame.end - frame.start);
            }
        } else {
            // The gaps between staged pieces take room too.
            for file in survey.wrong(target) {
                let is_missing = |piece: usize| !survey.is_kept[piece] && !is_staged[piece];
                in_gaps += bytes_in_gaps(site, (&route.work, file), is_missing)?;
            }
            for leg in route.on_the_way().iter().filter(|_| !batches.is_empty()) {
                let gaps =
                    leg.build.files().map(|it| (bytes_of(it, |at| leg.is_unchanged[at]), it));
                reserve += gaps.filter(|it| it.0 < it.1.kind.size()).map(|it| it.0).sum::<u64>();
            }
        }
        let demand = Demand { costs, gains, batch: batch(target.size()) };
        Ok(Self {
            reclaim,
            demand,
            allowance,
            reserve,
            spare,
            spent: bookkeeping / 2,
            in_gaps,
            entries,
            room,
        })
    }

    /// When to free old bytes. It fails if the disk is too small even so.
    pub fn schedule(&self, has_begun: bool) -> Result<Schedule> {
        let reserve = self.reserve + if has_begun { 0 } else { self.spare };
        let free = self.room.free;
        let schedule = self.demand.schedule(self.allowance.min(free.saturating_sub(reserve)));
        self.check_fits(schedule.peak, has_begun).map(|()| schedule)
    }

    /// Fails unless the disk has room for the reserve, and for so many bytes of missing pieces.
    pub fn check_fits(&self, bytes: u64, has_begun: bool) -> Result<()> {
        let (spare, own_entries) = if has_begun { (0, 0) } else { (self.spare, OWN_ENTRIES) };
        let Room { free, entries, .. } = self.room;
        let lacking = entries.map_or(0, |free| (self.entries + own_entries).saturating_sub(free));
        let spent = if has_begun { self.spent } else { 0 };
        match (bytes.saturating_sub(self.in_gaps) + self.reserve + spare - spent)
            .saturating_sub(free)
        {
            0 if lacking == 0 => Ok(()),
            0 => {
                let why = format!("the disk needs {lacking} more inodes");
                Err(cant("add files to", ".")(io::Error::new(io::ErrorKind::StorageFull, why)))
            }
            needed => Err(Error::DiskFull { needed }),
        }
    }

    /// How many frames can be staged with the old build whole, while a download takes so many bytes.
    pub fn frames_beside(&self, download: u64) -> usize {
        let Schedule { frees, peak } = self.demand.schedule(self.allowance);
        let fits = peak + self.reserve + download <= self.room.free;
        frees.iter().take_while(|frees| fits && !**frees).count()
    }
}

/// How many entries are still to be made. Also the room of those that are folders, and what clusters add to the files.
fn new_entries(
    site: &mut Site,
    survey: &Survey,
    (target, work): (&Manifest, &Work),
    cluster: u64,
) -> Result<(u64, u64)> {
    let staged = HashSet::<usize>::from_iter(work.staged_numbers(&mut site.disk)?);
    let room = |entry: Entry| match entry.kind.size() {
        _ if entry.kind.is_folder() => cluster,
        size => size.next_multiple_of(cluster).saturating_sub(size.next_multiple_of(DISK_BLOCK)),
    };
    let new = survey.wrong(target).filter(|entry| !staged.contains(&entry.number));
    Ok(new.fold((0, 0), |(count, bytes), entry| (count + 1, bytes + room(entry))))
}

/// The room of the pieces files. A file that is kept whole takes no more than it did.
fn room_to_keep(survey: &Survey, cluster: u64) -> u64 {
    let room = |leaver: &Leaver| match &leaver.whose {
        Whose::Mixed(difference) => difference.room().next_multiple_of(cluster),
        Whose::Build | Whose::Player => 0,
    };
    survey.leaving.values().map(room).sum()
}

/// Of the files that get their names, and those that would be put back if the update were refused.
fn longest_moved(site: &mut Site, survey: &Survey, target: &Manifest) -> Result<u64> {
    let mut longest = survey.wrong(target).map(|entry| entry.kind.size()).max().unwrap_or(0);
    for place in survey.leaving.keys() {
        if let Some(Stat::File(file)) = site.disk.stat(place)? {
            longest = longest.max(file.size);
        }
    }
    Ok(longest)
}

/// The bytes of those of a file's pieces that count, and whose room its staged file has taken for lack of holes.
fn bytes_in_gaps(
    site: &mut Site,
    (work, file): (&Work, Entry),
    counts: impl Fn(usize) -> bool,
) -> Result<u64> {
    if file.piece_numbers().len() < 2 {
        return Ok(0);
    }
    let Some(Stat::File(staged)) = site.disk.stat(&work.staged(file))? else { return Ok(0) };
    // NFS may have holes that it can't punch.
    let taken = if staged.allocated >= staged.size { staged.size } else { 0 };
    let pieces = file.pieces().filter(|piece| counts(piece.number) && piece.end() <= taken);
    Ok(pieces.map(|piece| piece.len as u64).sum())
}

fn room_to_commit(
    (site, survey): (&mut Site, &Survey),
    (target, work, is_staged): (&Manifest, &Work, &[bool]),
    reclaim: &Reclaim,
) -> Result<u64> {
    let (mut moved, mut copied) = (0, 0);
    let can_punch = site.disk.room()?.can_punch;
    for entry in survey.wrong(target) {
        let kept @ 1.. = bytes_of(entry, |it| survey.is_kept[it]) else { continue };
        let (old, rest) = (survey.old(site, entry.path), entry.kind.size() - kept);
        let is_claimed = survey.leaving.get(&old).is_some_and(|it| it.whose != Whose::Player);
        let may_write = (is_claimed || is_in_work(&old))
            && matches!(site.disk.stat(&old)?, Some(Stat::File(old)) if !old.is_shared);
        let is_mended = survey.is_worth_mending(entry);
        match reclaim.has(&old) || can_punch && may_write && is_mended {
            true => moved += if is_mended { rest } else { kept },
            false => {
                let is_unstaged = |piece: usize| survey.is_kept[piece] && !is_staged[piece];
                copied += bytes_of(entry, is_unstaged);
                if !can_punch {
                    copied -= bytes_in_gaps(site, (work, entry), is_unstaged)?;
                }
            }
        }
    }
    Ok(copied + moved.min(batch(target.size()).max(PIECE)))
}
