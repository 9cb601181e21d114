//! Works out what an update would take, and changes nothing.

use std::sync::Arc;

use super::Update;
use super::needs::Needs;
use super::outlook::{Need, Plan};
use super::room::{bytes_of, margin};
use super::route::decode_manifest;
use super::source::fetch_one;
use super::supply::Title;
use super::work::JOURNAL;
use crate::disk::{Disk, Stat, Walk};
use crate::error::Result;
use crate::index::Patch;
use crate::manifest::{Manifest, join};

/// For each piece of the wanted build.
struct Lack {
    is_lacking: Vec<bool>,
    /// Whether no patch can give it.
    is_from_full: Vec<bool>,
}

impl Update<'_> {
    /// It fails as the update would, if the folder is another game's.
    pub(super) fn inquire(&mut self) -> Result<Plan> {
        let is_unfinished = self.site.disk.stat(JOURNAL)?.is_some();
        // Steps that a run would undo have left files out of their places, so only the journal can be asked.
        let goes_on = self.journal.notes.is_binding || self.journal.target.id() == self.index.build;
        self.journal.notes.is_binding |= is_unfinished;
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
        plan.installed = (held.entries().len() > 0).then(|| held.id());
        plan.need = match plan.installed {
            _ if is_unfinished => Need::Finish,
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
        let mut lack = Lack { is_lacking: is_changed, is_from_full };
        let gaps =
            if is_unfinished { None } else { self.add_missing(&mut lack, (&base, &target))? };

        let mut plan = Plan {
            need: if gaps.is_some() { Need::Repair } else { Need::Nothing },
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
            let growth = largest.saturating_sub(base.size()) + gaps.unwrap_or(0);
            // With no old bytes to read, nothing is stored.
            let stored = if base.size() == 0 { 0 } else { plan.download_bytes };
            plan.room_bytes = stored + growth + margin(index.size);
        }
        self.deduct_stored(&mut plan, patches)?;
        Ok(plan)
    }

    /// The wanted build's manifest, and the size of the largest build on the way to it.
    fn follow_manifests(&mut self, patches: &[Patch]) -> Result<(Arc<Manifest>, u64)> {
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

    /// Adds the files that are gone, which a patch can't start from. Returns their old bytes, if anything is gone.
    fn add_missing(
        &mut self,
        lack: &mut Lack,
        (base, target): (&Manifest, &Manifest),
    ) -> Result<Option<u64>> {
        let (mut walk, mut gone) = (Walk::default(), None);
        for (old, new) in base.pair_with(target) {
            let Some(old) = old else { continue };
            self.site.advance(0)?;
            if walk.stat(&mut self.site.disk, old)?.is_some() {
                continue;
            }
            *gone.get_or_insert(0) += old.kind.size();
            if let Some(new) = new {
                lack.is_lacking[new.piece_numbers()].fill(true);
                lack.is_from_full[new.piece_numbers()].fill(true);
            }
        }
        Ok(gone)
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
