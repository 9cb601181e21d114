//! The file that exists while a folder is between two builds, and says how to go on or back.

use std::sync::Arc;

use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

use super::identity::Identity;
use super::record::{Record, pack, unpack};
use super::replaced::Replaced;
use super::work::{DRAFT, JOURNAL};
use crate::disk::{Change, Disk, Spare, Stat, remove_all};
use crate::error::{Error, Result};
use crate::index::{Index, Part, Patch};
use crate::manifest::{BuildId, Manifest};

#[derive(Clone, Default)]
pub struct Journal {
    pub target: Arc<Manifest>,
    /// The build that the route starts from.
    pub base: Arc<Manifest>,
    /// The targets that were given up, of which the folder may still have files.
    pub abandoned: Vec<Arc<Manifest>>,
    /// As in a record, since only the target's index lists the way back from it.
    pub patches: Vec<Patch>,
    pub notes: Notes,
    /// Whether it was read, and its notes were damaged. Nothing then says whose the taken files are.
    pub has_lost_notes: bool,
}

#[derive(Clone, Default, Encode, Decode)]
pub struct Notes {
    /// Whether the old build may have lost bytes. The journal then stays until the folder is a build.
    #[n(0)]
    pub is_binding: bool,
    /// Changes that may have been made, and that the next run undoes.
    #[n(1)]
    pub pending: Vec<Action>,
    /// The downloads that lead to the target, each with the build that it gives.
    #[n(2)]
    pub route: Vec<(BuildId, Part)>,
    #[n(3)]
    pub replaced: Vec<Replaced>,
    /// Whether no record names the base, or the folder does not bear it out.
    #[n(4)]
    pub is_guess: bool,
    /// Whether 0.5 began the update.
    #[n(5)]
    pub was_changed_in_place: bool,
    /// The target's.
    #[n(6)]
    pub identity: Option<Identity>,
    /// Whether the update is a quick one. Every file that it has changed is then in one of the journal's builds.
    #[cbor(n(7), default)]
    pub is_quick: bool,
}

/// A change that can be undone.
///
/// Add no kind. Version 0.6 would take the journal for damaged, and delete the files that were on their way.
#[derive(Clone, Encode, Decode)]
pub enum Action {
    /// Sets a mode, from the first to the second.
    #[n(0)]
    SetMode(#[n(0)] String, #[n(1)] u16, #[n(2)] u16),
    /// Moves a file. A player's goes to the spare name if the disk can't give it the other.
    #[n(1)]
    Move(#[n(0)] String, #[n(1)] String, #[n(2)] Option<Spare>),
    /// Removes an empty folder that has this mode.
    #[n(2)]
    RemoveFolder(#[n(0)] String, #[n(1)] u16),
    /// Moves a file from the work folder to this path, and back.
    #[n(3)]
    Try(#[n(0)] String),
}

impl Journal {
    /// The target, and then the other builds whose files may be in the folder.
    pub fn builds(&self) -> impl Iterator<Item = &Manifest> {
        let others = [&self.base].into_iter().chain(&self.abandoned);
        let others = others.filter(|other| !Arc::ptr_eq(other, &self.target));
        [&self.target].into_iter().chain(others).map(|build| &**build)
    }

    /// Adds those that are new, as far as there is room.
    pub fn learn_patches(&mut self, patches: Vec<Patch>) {
        for patch in patches {
            if !self.patches.contains(&patch) && self.patches.len() < 2 * Index::MAX_PATCHES {
                self.patches.push(patch);
            }
        }
    }

    /// Gives the target up, but keeps its hashes.
    pub fn abandon(&mut self) {
        let id = self.target.id();
        self.abandoned.retain(|other| other.id() != id);
        self.abandoned.push(self.target.clone());
    }

    /// `recorded` is the base of a journal that names none.
    pub fn read(disk: &mut dyn Disk, recorded: &Arc<Manifest>) -> Result<Option<Self>> {
        let mut bytes = match disk.stat(JOURNAL)? {
            None => return Ok(None),
            Some(Stat::File(file)) => vec![0; file.size as usize],
            Some(_) => return Err(Error::InTheWay(JOURNAL.into())),
        };
        disk.read(JOURNAL, 0, &mut bytes)?;
        // A damaged one still says that the folder may be no build.
        let notes = Notes { is_binding: true, ..Notes::default() };
        let mut journal =
            Self { target: recorded.clone(), base: recorded.clone(), notes, ..Self::default() };
        journal.has_lost_notes = true;
        let Some(Record { manifest, title, extra, patches }) = Record::decode(&bytes) else {
            return Ok(Some(journal));
        };
        (journal.target, journal.patches) = (manifest.into(), patches);
        if extra.is_empty() {
            (journal.has_lost_notes, journal.notes.was_changed_in_place) = (false, true);
            let build = title.as_ref().map(|title| title.owner.clone());
            journal.notes.identity = Some(Identity { build, ..Identity::default() });
            journal.notes.route.extend(title.map(|title| (journal.target.id(), title)));
        } else if let Ok((notes, builds)) = minicbor::decode::<(Notes, Vec<ByteVec>)>(&extra) {
            let mut builds = builds.iter().map(|it| Arc::new(unpack(it).unwrap_or_default()));
            journal.base = builds.next().unwrap_or_default();
            (journal.abandoned, journal.notes) = (builds.collect(), notes);
            journal.has_lost_notes = false;
        }
        Ok(Some(journal))
    }

    /// Makes every change so far durable, and then replaces the journal at once.
    pub fn write(&self, disk: &mut dyn Disk) -> Result<()> {
        self.draft(disk).and_then(|()| Self::install_draft(disk))
    }

    /// If it fails, the journal before it still stands.
    pub fn draft(&self, disk: &mut dyn Disk) -> Result<()> {
        let builds = [&self.base].into_iter().chain(&self.abandoned);
        let builds = Vec::from_iter(builds.map(|build| ByteVec::from(pack(build))));
        let extra = minicbor::to_vec((&self.notes, builds)).expect("a vector takes anything");
        // The target's own index has those that lead to it.
        let target = self.target.id();
        let patches = Vec::from_iter(self.patches.iter().filter(|it| it.to != target).cloned());
        remove_all(disk, DRAFT)?;
        disk.change(
            DRAFT,
            Change::Write(0, &Record::encode(&self.target, (&patches, None), &extra)),
        )?;
        disk.sync()
    }

    /// If it fails, the next run may find either journal.
    pub fn install_draft(disk: &mut dyn Disk) -> Result<()> {
        disk.change(DRAFT, Change::Replace(JOURNAL))?;
        disk.sync()
    }

    /// The folder must be a whole build.
    pub fn remove(disk: &mut dyn Disk) -> Result<()> {
        if disk.stat(JOURNAL)?.is_none() {
            return Ok(());
        }
        disk.sync()?;
        disk.change(JOURNAL, Change::Remove)?;
        // If it came back after a power cut, it would keep a launcher from starting the game.
        disk.sync()
    }
}
