//! Decides whether the wanted build may take the folder, and which build the update starts from.
//!
//! Two builds whose indexes both state a product are versions of one game exactly when those are equal. Otherwise
//! only a statement about the installed build links them: the fleet's, the studio's in an index, or the folder's own.
//! Names, shared bytes and patches show nothing, since games share engines and old patches were made by guesswork.
//!
//! An application knows which product it wants, but may have been pointed at any folder. So its word counts only for a
//! folder that names no build, and no file there is taken unless it has the bytes of a version.

use std::sync::Arc;

use tidecast_wire::ids::{Name, ObjectId};

use super::quick::Stamps;
use super::recognise::{first_clash, is_likelier, is_there, is_whole};
use super::source::Stage;
use super::statement::Statement;
use super::{Update, is_unavailable};
use crate::error::{Error, Result};
use crate::index::Part;
use crate::manifest::Manifest;

/// What an installed build is to the wanted one.
#[derive(Clone, Copy, PartialEq)]
enum Relation {
    Version,
    AnotherGame,
    Unknown,
}

/// A version of the wanted build that the folder may hold, though it does not say so.
struct Candidate {
    statement: Statement,
    manifest: Arc<Manifest>,
}

impl Update<'_> {
    /// Fails before any download if the update could harm another game. Otherwise it sets the base, unless a
    /// journal binds that.
    pub(super) fn admit(&mut self) -> Result<()> {
        self.site.enter(Stage::Checking, self.index.size);
        self.go_quickly_if(self.journal.notes.is_binding && self.journal.notes.is_quick);
        if self.journal.notes.is_binding {
            return self.admit_under_journal();
        }
        self.start_from(Arc::default(), false);
        if !self.has_anything()? {
            return Ok(());
        }
        if let Some(recorded) = self.believed_record()? {
            let manifest = recorded.manifest.clone().expect("a record has one");
            let (relation, is_there) =
                (self.relation(&recorded)?, is_there(&mut self.site.disk, &manifest));
            if relation == Relation::Version {
                self.identity.inherit(recorded.id, &recorded.identity);
                self.start_from(manifest, !is_there);
                self.go_quickly_if(is_there);
                return if is_there { Ok(()) } else { self.start_from_likeliest() };
            }
            return match is_there {
                true => self.admit_beside(&recorded, relation),
                false => self.admit_despite(&recorded, relation),
            };
        }
        if let Some(labelled) = self.labelled.clone() {
            let relation = self.relation(&labelled)?;
            if relation != Relation::Version {
                return self.admit_despite(&labelled, relation);
            }
        }
        if self.request.vouches_for_folder || self.request.replace {
            return self.start_from_likeliest();
        }
        self.admit_unrecorded()
    }

    /// An update is quick if it starts from the recorded build, unless it has nothing else to do than to check.
    fn go_quickly_if(&mut self, starts_from_record: bool) {
        let recorded = self.recorded.as_ref().filter(|it| it.id != self.index.build);
        let build = recorded.and_then(|it| it.manifest.clone());
        let build = build.filter(|_| starts_from_record && !self.request.checks_fully);
        self.site.stamps = build.map(|build| Stamps::new(build, &self.stamps));
        self.journal.notes.is_quick = self.site.stamps.is_some();
    }

    /// A record or a label outlives a game whose files were deleted. But that game may still be there, changed or
    /// beyond this console's token, so the application's word does not count.
    fn admit_despite(&mut self, other: &Statement, relation: Relation) -> Result<()> {
        if self.request.replace {
            return self.start_from_likeliest();
        }
        self.admit_unrecorded().map_err(|error| match error {
            Error::UnknownGame { .. } => refusal(other, relation),
            error => error,
        })
    }

    /// With nobody's word, only the folder's bytes can show that nothing is harmed.
    fn admit_unrecorded(&mut self) -> Result<()> {
        match self.start_from_whole_version(&Manifest::default())? {
            true => Ok(()),
            false => self.check_nothing_clashes(),
        }
    }

    /// An unfinished update may have been replacing one game with another, so a version of either will do.
    fn admit_under_journal(&mut self) -> Result<()> {
        let mut others = Vec::new();
        for held in Statement::of_target(&self.journal).into_iter().chain(self.recorded.clone()) {
            match self.relation(&held)? {
                Relation::Version => {
                    self.identity.inherit(held.id, &held.identity);
                    return Ok(());
                }
                relation => others.push((held, relation)),
            }
        }
        let another = others.iter().find(|(_, relation)| *relation == Relation::AnotherGame);
        match another.or(others.first()) {
            _ if self.request.replace => Ok(()),
            Some((held, relation)) => Err(refusal(held, *relation)),
            None if self.request.vouches_for_folder => Ok(()),
            None => self.check_nothing_clashes(),
        }
    }

    /// The folder holds a build that is not known to be a version.
    fn admit_beside(&mut self, recorded: &Statement, relation: Relation) -> Result<()> {
        let manifest = recorded.manifest.clone().expect("a record has one");
        // An add-on that is copied into a game brings its own record, in place of the game's.
        if self.start_from_whole_version(&manifest)? {
            return Ok(());
        }
        if !self.request.replace {
            return Err(refusal(recorded, relation));
        }
        self.start_from(manifest, false);
        Ok(())
    }

    /// The record, unless it is one from beside the folder that the folder does not bear out.
    fn believed_record(&mut self) -> Result<Option<Statement>> {
        let Some(recorded) = self.recorded.clone() else { return Ok(None) };
        let manifest = recorded.manifest.as_ref().expect("a record has one");
        let is_believed = match &self.labelled {
            _ if !recorded.is_outside => true,
            Some(labelled) if labelled.id == recorded.id => true,
            Some(_) => is_whole(&mut self.site, manifest)?,
            None => is_there(&mut self.site.disk, manifest),
        };
        Ok(is_believed.then_some(recorded))
    }

    fn relation(&mut self, held: &Statement) -> Result<Relation> {
        let by = |is_same| if is_same { Relation::Version } else { Relation::AnotherGame };
        let products = held.identity.product.as_ref().zip(self.identity.product.as_ref());
        let by_products = products.map(|(old, new)| by(old == new));
        if held.identity.is_product_final && self.identity.is_product_final {
            return Ok(by_products.unwrap_or(Relation::Unknown));
        }
        let part = held.part.clone().or_else(|| self.part_that_gives(held));
        if part.as_ref() == Some(&self.index.full) {
            return Ok(Relation::Version);
        }
        if let Some(relation) = self.ask_fleet(held, part.as_ref())?.map(by).or(by_products) {
            return Ok(relation);
        }
        let is_kin =
            held.family().any(|it| it == self.index.build || self.identity.kin.contains(&it));
        Ok(if is_kin { Relation::Version } else { Relation::Unknown })
    }

    /// Whether the held build, which `part` gives, is a version, if the fleet knows.
    fn ask_fleet(&mut self, held: &Statement, part: Option<&Part>) -> Result<Option<bool>> {
        let installed = match part {
            Some(part) => part.name(),
            None if held.id == self.index.build => return Ok(None),
            None => ObjectId(held.id.0).to_string().parse().expect("a hash in hex is a name"),
        };
        let asked = self.request.branch.as_ref().map(Name::whole);
        let came_by_branch =
            asked.is_some() && asked == held.identity.branch.as_ref().map(Name::as_str);
        if let Some(lineage) = self.site.source.lineage(&installed)? {
            // Only the application may have stated the wanted product, so the fleet can't always compare them.
            let products = lineage.installed_product.as_ref().zip(self.identity.product.as_ref());
            // Otherwise it says only that the branch has named the build, which a slip may have done to any game.
            let by_branch = lineage.replaces_installed.filter(|named| !named || came_by_branch);
            return Ok(products.map(|(old, new)| old == new).or(by_branch));
        }
        // An edge of 0.6 can't say. The folder's word then counts alone, but only at a fleet that has had its very
        // build, since any fleet may have a branch of that name.
        let Some(part) = part.filter(|_| came_by_branch) else { return Ok(None) };
        // After a rollback, a token for the branch covers only the patch from that build.
        let ends = (held.id, self.index.build);
        let patch = self.journal.patches.iter().find(|it| (it.from, it.to) == ends);
        for title in [part].into_iter().chain(patch.map(|it| &it.part)) {
            if self.site.source.has_title(title)? {
                return Ok(Some(true));
            }
        }
        Ok(None)
    }

    /// Version 0.5 recorded no title, but a patch or the index may name one.
    fn part_that_gives(&self, held: &Statement) -> Option<Part> {
        let earlier = self.index.earlier.iter().map(|(id, full)| (*id, full));
        let patches = self.journal.patches.iter().map(|patch| (patch.to, &patch.part));
        earlier.chain(patches).find(|(id, _)| *id == held.id).map(|(_, part)| part.clone())
    }

    /// With no word of what the folder holds, the update may only add to it.
    fn check_nothing_clashes(&mut self) -> Result<()> {
        if self.is_preload {
            return Ok(());
        }
        let wanted = self.wanted()?;
        let Some(path) = first_clash(&mut self.site, &wanted)? else { return Ok(()) };
        let holds = format!("a {path:?} of its own with no record of its game");
        Err(Error::UnknownGame { holds, product: self.identity.product.clone() })
    }

    /// Starts from a version of which the folder has every byte, if there is one that has no file of `other`'s.
    fn start_from_whole_version(&mut self, other: &Manifest) -> Result<bool> {
        for listed in self.listed_builds() {
            let Some(Candidate { statement, manifest }) = self.candidate(listed)? else { continue };
            let is_apart = manifest.files().all(|file| other.find(file.path).is_none());
            if is_apart && is_whole(&mut self.site, &manifest)? {
                self.identity.inherit(statement.id, &statement.identity);
                self.start_from(manifest, true);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The folder is known to be this game. A guess at its version only says which hashes to look for and which
    /// patches to try.
    fn start_from_likeliest(&mut self) -> Result<()> {
        let mut best = Arc::default();
        for listed in self.listed_builds() {
            let Some(Candidate { manifest, .. }) = self.candidate(listed)? else { continue };
            if is_likelier(&mut self.site.disk, &manifest, &best) {
                best = manifest.clone();
                self.start_from(manifest, true);
            }
        }
        Ok(())
    }

    /// Those whose manifests can be asked for, the wanted one first. A preload's is still encrypted.
    fn listed_builds(&self) -> Vec<Statement> {
        let wanted = Statement::of_title(self.index.build, self.index.full.clone());
        let earlier =
            self.index.earlier.iter().map(|(id, full)| Statement::of_title(*id, full.clone()));
        let wanted = Some(wanted).filter(|_| !self.is_preload);
        wanted.into_iter().chain(self.labelled.clone()).chain(earlier).collect()
    }

    fn candidate(&mut self, statement: Statement) -> Result<Option<Candidate>> {
        if self.relation(&statement)? != Relation::Version {
            return Ok(None);
        }
        let full = statement.part.as_ref().expect("it was listed by its title");
        match self.fetch_manifest(full, statement.id) {
            Err(error) if is_unavailable(&error) => Ok(None),
            manifest => Ok(Some(Candidate { statement, manifest: manifest? })),
        }
    }

    fn start_from(&mut self, base: Arc<Manifest>, is_guess: bool) {
        let journal = &mut self.journal;
        (journal.base, journal.target, journal.notes.is_guess) = (base.clone(), base, is_guess);
    }
}

fn refusal(held: &Statement, relation: Relation) -> Error {
    match relation {
        Relation::AnotherGame => Error::AnotherGame(held.describe()),
        _ => Error::UnknownGame { holds: held.describe(), product: None },
    }
}
