//! What becomes of the lost and withdrawn patches of a build that is published again.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::Result;
use tidecast_builds::{Build, Gatherer, Index, Part, Release, Report};
use tidecast_edge::admin::{PublishOptions, TitleStatus};
use tidecast_wire::ids::Name;

use super::Publisher;
use super::earlier::{Base, Known, Shelf};
use crate::note;
use crate::titles::{check_taken, put};

impl Publisher<'_> {
    /// Brings back the patches that can be made from `build`, and withdraws the lost ones that were not `sent`.
    ///
    /// The index's entry has edited every part, and the fleet would take that for another command's change. So this
    /// is a command of its own, which begins by seeing that the build is still up.
    pub(super) fn settle_patches(
        &self,
        build: Option<&Build>,
        (index, mut sent): (&Index, BTreeSet<Name>),
        shelf: (&Shelf, &Path),
        report: Report,
    ) -> Result<()> {
        let mut client = self.fleet.client()?;
        client.begin()?;
        let titles = client.committed_titles(Some(self.name))?;
        if titles.iter().any(|title| title.name == *self.name && !title.withdrawn) {
            let later = Publisher { client: &client, ..*self };
            sent.extend(
                build.into_iter().flat_map(|it| later.mend_later_patches(it, shelf, report)),
            );
            later.give_up_lost_patches(index, &sent)?;
        }
        Ok(())
    }

    /// Makes again the patches that later builds' publishes made from `build` and back to it, and returns their names.
    /// So builds may come back in any order.
    fn mend_later_patches(
        &self,
        build: &Build,
        (shelf, spool): (&Shelf, &Path),
        report: Report,
    ) -> BTreeSet<Name> {
        let (mut sent, mut gatherer) = (BTreeSet::new(), Gatherer::new(shelf, build, spool));
        for (later, wanted) in shelf.lacking_patches(self.name, build.id()) {
            let Known { name, index, .. } = &later;
            let mut mend = || -> Result<()> {
                let files = Base::on_fleet(later.clone()).open(&mut gatherer)?;
                let (is_preload, is_full) =
                    (index.full.key.is_some(), |it: &Part| *it == index.full);
                let mut release =
                    Release::again((name, is_preload), is_full, &files, spool, report)?;
                if wanted.iter().any(|part| part.owner == *self.name) {
                    release.patch_back_to(build, self.name)?;
                }
                if wanted.iter().any(|part| part.owner == *name) {
                    release.patch_from(build)?;
                }
                for (part, path) in release.parts().iter().filter(|it| wanted.contains(&it.0)) {
                    check_taken(put(
                        self.client,
                        path.as_path().try_into()?,
                        &part.name(),
                        PublishOptions::default(),
                    ))?;
                    sent.insert(part.name());
                }
                Ok(())
            };
            if let Err(error) = mend() {
                note!("Warning: can't bring back the patches between it and {name}: {error:#}");
            }
        }
        sent
    }

    /// Players do without a withdrawn patch, while a lost one would keep the fleet from being ready.
    fn give_up_lost_patches(&self, index: &Index, sent: &BTreeSet<Name>) -> Result<()> {
        let back = index.patches.iter().filter(|patch| patch.from == index.build);
        let back = BTreeSet::from_iter(back.map(|patch| patch.part.name()));
        let is_own = |name: &Name| name.owner().as_ref() == Some(self.name) || back.contains(name);
        for TitleStatus { name, .. } in self.client.list()?.into_iter().filter(|title| title.lost) {
            if is_own(&name) && !sent.contains(&name) {
                check_taken(self.client.withdraw(name.clone()))?;
                note!(
                    "Withdrew the lost patch {name}, which can't be made without its other build. \
                     To bring it back, publish that build again"
                );
            }
        }
        Ok(())
    }
}
