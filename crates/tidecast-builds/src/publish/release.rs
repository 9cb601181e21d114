//! Gathers a build's titles, and the index that lists them.

use std::cmp::Reverse;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use tempfile::TempDir;
use tidecast_wire::ids::Name;
use tidecast_wire::product::Product;

use super::contents::Contents;
use super::draft::{Candidate, Draft};
use super::frames::FrameMap;
use super::packer::{Encoder, Packer};
use super::tally::Report;
use crate::cipher::Derivation;
use crate::error::{Error, Result, cant};
use crate::index::{Index, Part, Patch};
use crate::manifest::BuildId;

/// The titles of one build, as files that last as long as this does.
pub struct Release<'a> {
    build: &'a Contents,
    /// Those of the full title.
    frames: FrameMap,
    draft: Draft,
    /// The builds that it may have followed when it was first published.
    candidates: Vec<Candidate>,
    parts: Vec<(Part, PathBuf)>,
    folder: TempDir,
    encoder: Encoder,
    encryption: Option<Derivation>,
    report: Report<'a>,
}

impl<'a> Release<'a> {
    /// Makes the full title, in a new folder inside `spool`.
    pub fn new(
        (name, product): (&Name, &Product),
        build: &'a impl AsRef<Contents>,
        spool: &Path,
        report: Report<'a>,
    ) -> Result<Self> {
        Self::make(Packer::new(build.as_ref(), name, report), Some(product), spool)
    }

    /// The same for a preload, whose full title and patches are encrypted. Their keys are in the
    /// index, so all but that can be released early, with the index's [preview](Index::preview).
    pub fn encrypted(
        (name, product): (&Name, &Product),
        build: &'a impl AsRef<Contents>,
        spool: &Path,
        report: Report<'a>,
    ) -> Result<Self> {
        let encryption = Some(Derivation::FromBytes);
        let packer = Packer { encryption, ..Packer::new(build.as_ref(), name, report) };
        Self::make(packer, Some(product), spool)
    }

    /// Makes again the full title of a build that has been published, which `is_listed` knows. Its own index
    /// states no product, like those that were ever lost.
    pub fn again(
        (name, is_preload): (&Name, bool),
        is_listed: impl Fn(&Part) -> bool,
        build: &'a impl AsRef<Contents>,
        spool: &Path,
        report: Report<'a>,
    ) -> Result<Self> {
        let ways = [
            (Encoder::V0_7, None),
            (Encoder::V0_6, None),
            (Encoder::V0_7, Some(Derivation::FromBytes)),
            (Encoder::V0_6, Some(Derivation::FromBytes)),
            (Encoder::V0_6, Some(Derivation::FromHash)),
        ];
        for (encoder, encryption) in ways.into_iter().filter(|it| it.1.is_some() == is_preload) {
            let packer =
                Packer { encoder, encryption, ..Packer::new(build.as_ref(), name, report) };
            let release = Self::make(packer, None, spool)?;
            if is_listed(&release.draft.index.full) {
                return Ok(release);
            }
        }
        let why =
            "it was published with other files, or by a version that packs them differently".into();
        Err(Error::Forbidden { path: name.to_string(), why })
    }

    fn make(packer: Packer<'a>, product: Option<&Product>, spool: &Path) -> Result<Self> {
        let Packer { new: build, owner: ref name, encoder, encryption, report } = packer;
        if name.as_str().len() > Part::MAX_OWNER_BYTES || name.is_part() {
            let why = format!(
                "its name may have {} bytes, and may not be that of a part",
                Part::MAX_OWNER_BYTES
            );
            return Err(Error::Forbidden { path: name.to_string(), why });
        }
        let folder = TempDir::with_prefix_in("build-", spool);
        let folder = folder.map_err(cant("write in", spool.display()))?;
        let path = folder.path().join("full");
        let (full, frames) = packer.write_full(&path)?;
        let parts = vec![(full.clone(), path)];
        let (patches, earlier, kin) = Default::default();
        let index = Index {
            build: build.id(),
            size: build.size(),
            serial: 1,
            full,
            patches,
            earlier,
            kin,
            product: product.cloned(),
        };
        Ok(Self {
            build,
            frames,
            draft: Draft::new(index),
            candidates: Vec::new(),
            parts,
            folder,
            encoder,
            encryption,
            report,
        })
    }

    /// Puts this build after an earlier one, whose patches then lead consoles here too. Call it for
    /// the newest first, as an index has room for only so many.
    pub fn follow(&mut self, earlier: &Index) {
        self.draft.follow(earlier);
    }

    /// Only puts it after that build, whose name it does not give away.
    pub fn come_after(&mut self, earlier: &Index) {
        self.draft.come_after(earlier);
    }

    /// Records the studio's word that `old` is a version of the same game, as are those that its index has such
    /// a word of. Either build may then replace the other in a folder that states no product.
    pub fn declare_version_of(&mut self, old: BuildId, its_index: Option<&Index>) {
        let kin = self.draft.index.kin.get_or_insert_default();
        kin.retain(|other| *other != old);
        kin.insert(0, old);
        for further in its_index.iter().flat_map(|index| index.kin.iter().flatten()) {
            if !kin.contains(further) {
                kin.push(*further);
            }
        }
        kin.truncate(Index::MAX_KIN);
    }

    /// Makes a patch for consoles that have `old`, and returns its length. With `None`, it would
    /// have saved them nothing.
    pub fn patch_from(&mut self, old: &impl AsRef<Contents>) -> Result<Option<u64>> {
        self.patch(old.as_ref(), self.build, &self.draft.index.full.owner.clone())
    }

    /// The same for a rollback from this build to `old`, which was published as `name`.
    pub fn patch_back_to(
        &mut self,
        old: &impl AsRef<Contents>,
        name: &Name,
    ) -> Result<Option<u64>> {
        self.patch(self.build, old.as_ref(), name)
    }

    fn patch(&mut self, from: &Contents, to: &Contents, owner: &Name) -> Result<Option<u64>> {
        if from.id() == to.id() {
            return Ok(Some(0));
        }
        let path = self.folder.path().join(format!("patch-{}", self.parts.len()));
        let encryption = self.encryption.filter(|_| to.id() == self.draft.index.build);
        let packer =
            Packer { encoder: self.encoder, encryption, ..Packer::new(to, owner, self.report) };
        let part = packer.write_patch(from, &path)?;
        let length = part.length;
        if to.id() == self.draft.index.build && length >= self.draft.index.full.length {
            return fs::remove_file(&path).map(|()| None).map_err(cant("remove", path.display()));
        }
        self.draft.index.patches.push(Patch { from: from.id(), to: to.id(), part: part.clone() });
        self.parts.push((part, path));
        Ok(Some(length))
    }

    /// Makes every patch that a publish may have made with `old`, if the build's index is lost. Call it for the
    /// newest first, with the index of `old` if the fleet has that.
    pub fn consider(&mut self, old: &impl AsRef<Contents>, index: Option<&Index>) -> Result<()> {
        let listed = self.draft.index.patches.len();
        if let Some(Index { full, .. }) = index {
            let parts = self.parts.len();
            self.patch_back_to(old, &full.owner)?;
            let is_made = self.parts.len() > parts;
            // Version 0.5 made a plain patch back to a preload, which must not be published again.
            if let Some((_, path)) = self.parts.pop_if(|_| full.key.is_some() && is_made) {
                fs::remove_file(&path).map_err(cant("remove", path.display()))?;
            }
        }
        let back = self.draft.index.patches.drain(listed..).next();
        self.patch_from(old)?;
        let forward = self.draft.index.patches.drain(listed..).next();
        self.candidates.push(Candidate { index: index.cloned(), back, forward });
        Ok(())
    }

    /// The lost index, among all that the builds which it has [considered](Self::consider) could have given.
    pub fn find_index(&self, is_it: impl Fn(&Index) -> bool) -> Option<Index> {
        // Version 0.5 took them in the order of their serials, and then of their names.
        let mut by_serial = self.candidates.clone();
        by_serial.sort_by_key(|it| {
            Reverse(it.index.as_ref().map(|it| (it.serial, it.full.owner.clone())))
        });
        [&self.candidates, &by_serial].into_iter().find_map(|it| self.draft.find(it, 0, &is_it))
    }

    /// The full title and the patches, each with its file. Publish them before the index, so that
    /// no console hears of a title that is not there.
    pub fn parts(&self) -> &[(Part, PathBuf)] {
        &self.parts
    }

    /// The bytes of the full title that an earlier build's has too, each range with its offset there. That holds only if
    /// neither is encrypted.
    pub fn shared_with(&self, earlier: &FrameMap) -> Vec<(Range<u64>, u64)> {
        self.frames.shared_with(earlier)
    }

    /// The index for a preview that is published already. It lacks any of its own patches that were not made again.
    pub fn index_for(&self, preview: &Index) -> Index {
        let with_key = |patch: &Patch| match patch.part.owner == self.draft.index.full.owner {
            true => self
                .draft
                .index
                .patches
                .iter()
                .find(|it| it.part.object == patch.part.object)
                .cloned(),
            false => Some(patch.clone()),
        };
        let patches = preview.patches.iter().filter_map(with_key).collect();
        Index { full: self.draft.index.full.clone(), patches, ..preview.clone() }
    }

    /// What to publish under the build's own name.
    pub fn index(&self) -> Index {
        self.draft.index()
    }
}
