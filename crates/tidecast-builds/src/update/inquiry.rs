//! Works out what an update would take, and changes nothing.

use std::sync::Arc;

use super::Update;
use super::budget::BOOKKEEPING;
use super::needs::Needs;
use super::outlook::{Need, Plan};
use super::room::{DISK_BLOCK, bytes_of, margin};
use super::route::decode_manifest;
use super::source::fetch_one;
use super::supply::Title;
use super::work::JOURNAL;
use crate::disk::{Disk, FileStat, Stat, Walk};
use crate::error::Result;
use crate::index::Patch;
use crate::manifest::{Entry, Manifest, PIECE, PieceHash, join};

/// What a folder lacks of the wanted build.
struct Lack {
    /// For each piece.
    is_lacking: Vec<bool>,
    /// For each piece, whether no patch can give it.
    is_from_full: Vec<bool>,
    /// Whether any entry of the base is missing.
    has_gaps: bool,
    /// The base's bytes whose room the update can't use, as they are gone or must stay until its end.
    unfreed: u64,
    /// The room for the copy by which some disks move a file.
    in_transit: u64,
}

impl Update<'_> {
    /// It fails as the update would, if the folder is another game's.
    pub(super) fn inquire(&mut self) -> Result<Plan> {
        let is_unfinished = self.site.disk.stat(JOURNAL)?.is_some();
        // Steps that a run would undo have left files out of their places, so only the journal can be asked.
        let goes_on = self.journal.notes.is_binding || self.journal.target.id() == self.index.build;
        self.journal.notes.is_binding |= is_unfinished;
        self.request.checks_fully = false;
        self.admit()?;
        let held = self.journal.base.clone();
        if is_unfinished && goes_on {
            self.journal.base = self.journal.target.clone();
        }
        let mut plan = Plan::from_nothing(self.index);
        if is_unfinished || self.has_anything()? {
            self.by_any_route(|this, patches| {
                this.weigh(patches, is_unfinished).map(|found| plan = found)
            })?;
        } else {
            self.deduct_stored(&mut plan, &[])?;
        }
        // A folder that is only much like the wanted build may be any other version.
        let is_alike =
            self.journal.notes.is_guess && held.id() == self.index.build && plan.changed_bytes > 0;
        plan.installed = (held.entries().len() > 0 && !is_alike).then(|| held.id());
        plan.need = match plan.installed {
            _ if is_unfinished => Need::Finish,
            None if is_alike => Need::Update,
            None => Need::Install,
            Some(held) if held != self.index.build => Need::Update,
            Some(_) => plan.need,
        };
        Ok(plan)
    }

    /// The plan by way of these patches. Its need is that of a folder which has the wanted build.
    fn weigh(&mut self, patches: &[Patch], is_unfinished: bool) -> Result<Plan> {
        let (base, index) = (self.journal.base.clone(), self.index);
        let (target, largest) = self.follow_manifests(patches)?;
        let is_changed = Vec::from_iter(target.unchanged_since(&base).into_iter().map(|it| !it));
        let is_from_full = Vec::from_iter(is_changed.iter().map(|it| *it && patches.is_empty()));
        let mut lack = Lack {
            is_lacking: is_changed,
            is_from_full,
            has_gaps: false,
            unfreed: 0,
            in_transit: 0,
        };
        if !is_unfinished {
            self.look_at_files(&mut lack, (&base, &target))?;
        }

        let mut plan = Plan {
            need: if lack.has_gaps { Need::Repair } else { Need::Nothing },
            patches: patches.len(),
            download_bytes: patches.iter().map(|patch| patch.part.length).sum(),
            changed_bytes: target
                .files()
                .map(|file| bytes_of(file, |it| lack.is_lacking[it]))
                .sum(),
            room_bytes: 0,
            ..Plan::from_nothing(index)
        };
        if lack.is_from_full.contains(&true) {
            let title = Title::full(&mut self.site, &index.full, &target, &self.work)?;
            let needs = Needs::new(&title.table, &target, |piece| lack.is_from_full[piece]);
            plan.download_bytes += needs.places.iter().map(|it| it.end - it.start).sum::<u64>();
        }
        if plan.download_bytes > 0 || is_unfinished {
            let growth = (largest + lack.unfreed).saturating_sub(base.size()) + lack.in_transit;
            // With no old bytes to read, nothing is stored.
            let stored = if base.size() == 0 { 0 } else { plan.download_bytes };
            // A build on the way, or one that was given up, may differ by more than the two ends do.
            let is_direct = patches.len() <= 1 && !is_unfinished;
            let most = if is_direct { room_beside(&lack, &target) } else { u64::MAX };
            plan.room_bytes = stored + growth + margin(index.size).min(most);
        }
        self.deduct_stored(&mut plan, patches)?;
        Ok(plan)
    }

    /// The wanted build's manifest, and the size of the largest build on the way to it.
    pub(super) fn follow_manifests(&mut self, patches: &[Patch]) -> Result<(Arc<Manifest>, u64)> {
        if patches.is_empty() {
            return Ok((self.wanted()?, self.index.size));
        }
        let (mut build, mut largest) = (self.journal.base.clone(), 0);
        for patch in patches {
            self.arriving = Some(patch.clone());
            let packed = fetch_one(self.site.source, &patch.part, 0..patch.part.table_at)?;
            build = decode_manifest(&packed, Some(&build), patch.to)?.into();
            largest = build.size().max(largest);
        }
        self.arriving = None;
        Ok((build, largest))
    }

    /// Corrects `lack`, which is that of the base as it was published, by the files that the folder has.
    fn look_at_files(
        &mut self,
        lack: &mut Lack,
        (base, target): (&Manifest, &Manifest),
    ) -> Result<()> {
        let is_guess = self.journal.notes.is_guess || base.entries().len() == 0;
        let (mut walk, can_punch) = (Walk::default(), self.site.disk.is_known_to_punch());
        for (old, new) in base.pair_with(target) {
            let Some(entry) = old.or(new.filter(|_| is_guess)) else { continue };
            self.site.advance(0)?;
            let pieces = new.map_or(0..0, Entry::piece_numbers);
            let found = match walk.stat(&mut self.site.disk, entry)? {
                Some(Stat::File(found)) => found,
                Some(_) => continue,
                None => {
                    lack.is_lacking[pieces.clone()].fill(true);
                    lack.is_from_full[pieces].fill(true);
                    lack.has_gaps |= old.is_some();
                    lack.unfreed += old.map_or(0, |old| old.kind.size());
                    continue;
                }
            };
            let is_changed = match is_guess {
                true => {
                    let known = old.map(|old| &base.hashes()[old.piece_numbers()]);
                    self.compare_by_hashes(
                        lack,
                        (entry.path, found),
                        known,
                        new.map(|it| (target, it)),
                    )?
                }
                false => self.has_changed(entry, found),
            };
            let must_go = new.is_none() || lack.is_lacking[pieces].contains(&true);
            if must_go
                && (is_changed
                    || !can_punch
                    || found.is_shared
                    || self.site.disk.shares_blocks(entry.path))
            {
                lack.unfreed += old.map_or(0, |old| old.kind.size());
            }
            if must_go && !can_punch {
                lack.in_transit =
                    lack.in_transit.max(found.size).max(new.map_or(0, |it| it.kind.size()));
            }
        }
        Ok(())
    }

    /// Whether a file of the recorded build may have been changed. A record from before 0.7 shows only its length.
    fn has_changed(&self, file: Entry, found: FileStat) -> bool {
        match self.site.recall(file.path, found) {
            Some((stamp, _)) => stamp.differs,
            None => found.size != file.kind.size() || !self.stamps.is_empty(),
        }
    }

    /// Notes which pieces a file lacks of the `new` one, and returns whether it differs from the base's `known` hashes.
    fn compare_by_hashes(
        &mut self,
        lack: &mut Lack,
        (path, found): (&str, FileStat),
        known: Option<&[PieceHash]>,
        new: Option<(&Manifest, Entry)>,
    ) -> Result<bool> {
        let hashes = self.site.hashes(path, found)?;
        let is_changed = known != Some(&hashes);
        let Some((target, new)) = new else { return Ok(is_changed) };
        for (at, piece) in new.piece_numbers().enumerate() {
            lack.is_lacking[piece] = hashes.get(at) != Some(&target.hashes()[piece]);
            lack.is_from_full[piece] =
                lack.is_lacking[piece] && (lack.is_from_full[piece] || is_changed);
        }
        Ok(is_changed)
    }

    /// Takes off what earlier runs have downloaded or staged.
    fn deduct_stored(&mut self, plan: &mut Plan, patches: &[Patch]) -> Result<()> {
        let (titles, disk) = (self.titles(patches), &mut self.site.disk);
        let downloads = self.work.downloads(disk)?;
        let stored =
            titles.iter().map(|(_, part)| part.length - self.work.lacking(&downloads, part));
        let (stored, mut staged) = (stored.sum::<u64>(), 0);
        for number in self.work.staged_numbers(disk)? {
            if let Some(Stat::File(file)) =
                disk.stat(&join(self.work.path(), &number.to_string()))?
            {
                staged += file.allocated.min(file.size);
            }
        }
        // A title that was unpacked as it came has left only its pieces.
        let share = staged.min(plan.changed_bytes) as f64 / plan.changed_bytes.max(1) as f64;
        let unpacked = (share * plan.download_bytes as f64) as u64;
        plan.download_bytes = plan.download_bytes.saturating_sub(stored + unpacked);
        let least = plan.room_bytes.min(margin(plan.size));
        plan.room_bytes = plan.room_bytes.saturating_sub(stored + staged).max(least);
        Ok(())
    }
}

/// The most that an update takes if it frees nothing: each new piece twice, and its books, with some to spare.
fn room_beside(lack: &Lack, target: &Manifest) -> u64 {
    let room = |entry: Entry| {
        let new = bytes_of(entry, |piece| lack.is_lacking[piece]);
        // Only a file that has bytes is known not to be new.
        let blocks = if new > 0 || entry.kind.size() == 0 { 2 * DISK_BLOCK } else { 0 };
        let books =
            (1 + entry.piece_numbers().len() as u64) * BOOKKEEPING + 4 * entry.path.len() as u64;
        2 * new + blocks + books
    };
    target.entries().map(room).sum::<u64>() + 2 * PIECE
}
