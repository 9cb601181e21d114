//! A relay's copies. It has no peers, so whoever holds a copy brings its blocks, and it sends no
//! channel, so nothing is precoded.

use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tidecast_wire::block_set::BlockSet;
use tidecast_wire::ids::{BlockIndex, EdgeId};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::studio::CopyId;
use tokio::sync::Semaphore;

use crate::files::proof_offset;
use crate::object::Holding;
use crate::store::Disk;
use crate::{Error, ReadError, Store, StoredObject, lock, scrub};

/// One of a relay's copies, whole or not.
#[derive(Debug)]
pub struct Replica {
    store: Store,
    object: Arc<StoredObject>,
    /// The blocks of a partial copy, once it has been looked through.
    held: Mutex<Option<BlockSet>>,
}

impl Store {
    /// Opens a relay's folder of objects, and the copies in it.
    pub fn of_relay(root: &Path, scrub_every: Option<Duration>) -> Result<Self, Error> {
        Self::on_disk(Disk::open(root)?, (EdgeId(0), root.to_owned(), false), scrub_every)
    }

    /// The copies of which it has any part.
    pub fn copies(&self) -> Vec<CopyId> {
        self.entries().keys().copied().collect()
    }

    /// Opens a relay's copy of an object. A new one gets all its room at once.
    pub fn replica(&self, id: &CopyId) -> Result<Replica, Error> {
        let held = self.copy(id).is_none().then(|| BlockSet::empty(id.layout.blocks()));
        let object = self.hold_now(id, None)?.object.clone();
        Ok(Replica { store: self.clone(), object, held: held.into() })
    }

    /// Deletes the copies on disk that it does not have open, other than those to be `kept`.
    pub fn delete_unopened(&self, kept: &[CopyId]) -> Result<(), Error> {
        let (_reshaping, folder) = (lock(&self.0.reshaping), &self.0.disk.folder);
        let mut strays = folder.list()?;
        strays.retain(|id| !kept.contains(id) && !self.entries().contains_key(id));
        let remove = |it| folder.remove_partial(it).and_then(|()| folder.remove_whole(it));
        // One that still can't be deleted keeps no other there.
        strays.iter().map(remove).fold(Ok(()), Result::and).map_err(Error::at(&folder.path))
    }

    /// Deletes a relay's copy of an object.
    pub fn delete(&self, id: &CopyId) -> Result<(), Error> {
        let _reshaping = lock(&self.0.reshaping);
        let Some(entry) = self.entries().remove(id) else { return Ok(()) };
        entry.object.delete(true).map_err(Error::at(&self.0.disk.folder.path))
    }
}

impl Replica {
    /// What a relay's copy of an object takes on disk.
    pub fn bytes_of(CopyId { layout, .. }: &CopyId) -> u64 {
        layout.length() + proof_offset(layout, layout.blocks())
    }

    /// Whether it has had every block, and has been synced.
    pub fn is_whole(&self) -> bool {
        self.object.is_whole()
    }

    /// Whether its disk would not take it or no longer has it, so that it must be opened again.
    pub fn has_failed(&self) -> bool {
        matches!(self.object.holding(), Holding::Failed(_))
    }

    /// How many of its blocks are known to be bad.
    pub fn damaged_blocks(&self) -> u64 {
        self.object.damage.count()
    }

    /// The blocks that it need not be given. A partial copy that an earlier run left is read
    /// through, since a power cut may have lost any of its blocks.
    pub fn held(&self) -> BlockSet {
        let blocks = self.object.layout().blocks();
        let survey = || {
            let mut held = BlockSet::empty(blocks);
            (0..blocks).filter(|it| self.object.proves(*it)).for_each(|it| _ = held.insert(it));
            held
        };
        let mut held = match self.is_whole() {
            true => BlockSet::full(blocks),
            false => lock(&self.held).get_or_insert_with(survey).clone(),
        };
        self.object
            .damage
            .runs(usize::MAX)
            .into_iter()
            .flatten()
            .for_each(|bad| _ = held.remove(bad));
        held
    }

    /// A block that it holds, if that still proves.
    pub fn read(&self, block: BlockIndex) -> Option<ProvenBlock> {
        self.object.read_in_bulk(block, Vec::new()).ok()
    }

    /// Stores a block.
    pub fn write(&self, block: &ProvenBlock) -> Result<(), Error> {
        self.object.store(block.index(), &mut [block.bytes().to_vec()])?;
        // Otherwise a disk that does not keep what it is given would be mended without a pause.
        if self.object.damage.contains(block.index()) {
            return Err(ReadError::Damaged(block.index()).into());
        }
        lock(&self.held).iter_mut().for_each(|held| _ = held.insert(block.index()));
        Ok(())
    }

    /// Makes a copy that has been given every block durable, and whole.
    pub fn complete(&self) -> Result<(), Error> {
        if self.is_whole() { Ok(()) } else { self.object.complete() }
    }

    /// Looks through the copy whenever a reader meets rot, and from time to time. Each look of the
    /// first kind takes one of `turns`. It never returns.
    pub async fn keep_checking(&self, turns: &Semaphore) {
        let routine = self.store.0.scrubs.keep_checking(&self.object);
        tokio::join!(scrub::follow_readers(&self.object, turns), routine);
    }
}
