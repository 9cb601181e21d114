//! Finds room for the titles that an update must store, before it downloads them.

use super::Update;
use super::claim::Whose;
use super::room::check_download_fits;
use super::source::Stage;
use super::survey::{Leaver, Survey};
use crate::disk::remove_all;
use crate::error::{Error, Result};
use crate::index::{Part, Patch};
use crate::manifest::{BuildId, PIECE};

impl Update<'_> {
    /// What an earlier run has staged makes way for the titles, if they fit only then. Returns the room that is still
    /// lacking, if any.
    pub(super) fn make_room(
        &mut self,
        titles: &[(BuildId, Part)],
        is_first: bool,
    ) -> Result<Option<u64>> {
        let needed = match self.check_room(titles, is_first) {
            Err(Error::DiskFull { needed }) if self.journal.notes.is_binding => {
                return Ok(Some(needed));
            }
            Err(Error::DiskFull { needed }) => needed,
            outcome => return outcome.map(|()| None),
        };
        let staged = self.work.staged_files(&mut self.site.disk)?;
        match needed.saturating_sub(staged.iter().map(|(_, room)| room).sum()) {
            0 => staged
                .iter()
                .try_for_each(|(path, _)| remove_all(&mut self.site.disk, path))
                .map(|()| None),
            needed => Ok(Some(needed)),
        }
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

    /// What the player's changes add to the room for these patches, so that the player is asked only once.
    pub(super) fn room_for_changed_files(&mut self, patches: &[Patch]) -> Result<u64> {
        if patches.is_empty() {
            return Ok(0);
        }
        let (target, _) = self.follow_manifests(patches)?;
        self.aim_at(target);
        let survey = Survey::take(&mut self.site, &self.journal, Stage::Checking)?;
        let (spelling, base) = (&self.site.disk.spelling, &self.journal.base);
        let room = |(place, leaver): (&String, &Leaver)| match &leaver.whose {
            Whose::Build => 0,
            // Its pieces are kept, and the full title must give what the patches would have made of them.
            Whose::Mixed(difference) => difference.room() + difference.pieces.len() as u64 * PIECE,
            // None of it can be freed.
            Whose::Player => spelling.entry_at(base, place).map_or(0, |old| old.kind.size()),
        };
        Ok(survey.leaving.iter().map(room).sum())
    }
}
