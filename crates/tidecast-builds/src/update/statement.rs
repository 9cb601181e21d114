//! What a folder states of the build that it holds.

use std::sync::Arc;

use super::identity::Identity;
use super::journal::Journal;
use super::record::{Record, Stamp};
use crate::disk::{Disk, Traces};
use crate::error::Result;
use crate::index::{Part, Patch};
use crate::manifest::{BuildId, Manifest};

/// The word of a record, a journal or a label that the folder holds a build.
#[derive(Clone)]
pub struct Statement {
    pub id: BuildId,
    pub identity: Identity,
    /// A title that gives the build, by which a fleet can tell which of its own that is.
    pub part: Option<Part>,
    pub manifest: Option<Arc<Manifest>>,
    /// Whether it was beside the folder, and so may be of another folder that had the same path.
    pub is_outside: bool,
}

/// All that a folder states, but for its journal.
pub struct Found {
    pub recorded: Option<Statement>,
    pub labelled: Option<Statement>,
    /// The record's.
    pub patches: Vec<Patch>,
    /// The record's, for each of its files.
    pub stamps: Vec<Option<Stamp>>,
}

impl Statement {
    /// Of a build that an index lists, which says only which title has it.
    pub fn of_title(id: BuildId, full: Part) -> Self {
        let identity = Identity { build: Some(full.owner.clone()), ..Identity::default() };
        Self { id, identity, part: Some(full), manifest: None, is_outside: false }
    }

    /// Of the build that an unfinished update leads to.
    pub fn of_target(journal: &Journal) -> Option<Self> {
        let (id, identity) = (journal.target.id(), journal.notes.identity.clone()?);
        let part = journal.notes.route.last().map(|(_, part)| part.clone());
        Some(Self { id, identity, part, manifest: Some(journal.target.clone()), is_outside: false })
    }

    /// The build and its kin.
    pub fn family(&self) -> impl Iterator<Item = BuildId> {
        [self.id].into_iter().chain(self.identity.kin.iter().copied())
    }

    /// For an error's message.
    pub fn describe(&self) -> String {
        let name = self.identity.build.as_ref().or(self.part.as_ref().map(|part| &part.owner));
        let name = name.map_or("a game".into(), |name| format!("{:?}", name.as_str()));
        match &self.identity.product {
            Some(product) => format!("{name} of the product {product}"),
            None => name,
        }
    }

    fn of_record(record: Record, is_outside: bool) -> (Self, Vec<Patch>) {
        let identity = record.identity();
        let Record { manifest, patches, title: part, .. } = record;
        let (id, manifest) = (manifest.id(), Some(manifest.into()));
        (Self { id, identity, part, manifest, is_outside }, patches)
    }

    fn of_label(label: &[u8]) -> Option<Self> {
        let (id, full, identity): (_, Part, _) = minicbor::decode(label).ok()?;
        full.check().is_ok().then(|| Self { identity, ..Self::of_title(id, full) })
    }
}

impl Found {
    pub fn in_folder(disk: &mut dyn Disk) -> Result<Self> {
        let inside = Record::decode(&disk.record()?);
        let Traces { record, label } =
            if inside.is_some() { Traces::default() } else { disk.traces()? };
        let stamps = inside.as_ref().map(Record::stamps).unwrap_or_default();
        let inside = inside.map(|record| Statement::of_record(record, false));
        let beside = || Record::decode(&record).map(|record| Statement::of_record(record, true));
        let (recorded, patches) = inside.or_else(beside).unzip();
        let labelled = Statement::of_label(&label);
        Ok(Self { recorded, labelled, patches: patches.unwrap_or_default(), stamps })
    }
}
