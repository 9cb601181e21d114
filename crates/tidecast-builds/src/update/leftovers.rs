//! Finds the files that were downloaded for other builds, and that no update will use.

use tidecast_console::{Name, Refusal};

use super::work::Work;
use super::{Update, is_unavailable};
use crate::error::Error;

impl Update<'_> {
    pub(super) fn leftovers(&mut self) -> Vec<Work> {
        if self.journal.notes.is_binding {
            // A game that can't be played should not wait for the fleet.
            Vec::new()
        } else if self.journal.base.id() == self.index.build {
            self.withdrawn_updates()
        } else {
            self.overtaken_preloads()
        }
    }

    /// A check spares an unfinished update, unless that can never be finished.
    fn withdrawn_updates(&mut self) -> Vec<Work> {
        let mut updates = self.work.other_updates(&mut self.site.disk);
        updates
            .retain(|(_, name)| self.site.source.look_up(name).is_err_and(|it| is_withdrawn(&it)));
        updates.into_iter().map(|it| it.0).collect()
    }

    /// Those of earlier builds that are out or withdrawn, and that the branch is not still to move to. Only the
    /// fleet can tell, since a hotfix too is published after the preload that it comes before.
    fn overtaken_preloads(&mut self) -> Vec<Work> {
        let mut preloads = self.work.preloads_before(&mut self.site.disk, self.index.serial);
        preloads.retain(|(_, name)| {
            self.site.source.look_up(name).err().is_none_or(|error| is_withdrawn(&error))
        });
        let next = self.request.branch.as_ref().and_then(Name::preview);
        let is_passed = |preload: &Work| match next.as_ref().map(|it| self.site.source.look_up(it))
        {
            Some(Ok(next)) => Work::of(next.build) != *preload,
            Some(Err(error)) => is_unavailable(&error),
            None => true,
        };
        preloads.into_iter().map(|it| it.0).filter(is_passed).collect()
    }
}

fn is_withdrawn(error: &Error) -> bool {
    matches!(error, Error::Download(tidecast_console::Error::Refused(Refusal::Withdrawn)))
}
