//! The set of copies that an edge has.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use quinn::{RecvStream, SendStream};
use serde::{Deserialize, Serialize};
use tidecast_fleet::Fleet;
use tidecast_trust::EdgeConfig;
use tidecast_wire::ids::{BlockIndex, EdgeId};
use tidecast_wire::layout::Layout;
use tidecast_wire::studio::CopyId;
use tokio::sync::{Notify, Semaphore, watch};

use crate::files::stored_bytes;
use crate::folder::Folder;
use crate::lost::Searches;
use crate::object::Holding;
use crate::open_files::OpenFiles;
use crate::read_times::ReadTimes;
use crate::retention::Retention;
use crate::turns::Turns;
use crate::{
    DiskHealth, Error, Hold, Missing, StoredObject, disk_health, lock, peers, scrub, upkeep,
};

/// An edge's copies of the published objects.
#[derive(Clone, Debug)]
pub struct Store(pub(crate) Arc<Shared>);

#[derive(Debug)]
pub(crate) struct Shared {
    pub edge: EdgeId,
    pub disk: Arc<Disk>,
    pub disk_health: Mutex<DiskHealth>,
    pub data_dir: PathBuf,
    /// Whether other edges, and whoever imports, use the folder too.
    pub folder_is_shared: bool,
    entries: Mutex<HashMap<CopyId, Entry>>,
    /// Held while a copy is created or removed, so that the two never interleave.
    pub reshaping: Mutex<()>,
    /// Wakes the upkeep.
    pub changed: Notify,
    /// One for each peer that may fill from this edge at once.
    pub fill_slots: Semaphore,
    pub scrubs: scrub::Routine,
}

/// What every copy of one store uses.
#[derive(Debug)]
pub(crate) struct Disk {
    pub folder: Folder,
    pub open_files: OpenFiles,
    pub read_times: ReadTimes,
    pub searches: Searches,
    pub turns: Turns,
    pub healed_blocks: AtomicU64,
    pub mended_generations: AtomicU64,
}

impl Disk {
    pub fn open(root: &Path) -> Result<Self, Error> {
        Ok(Self {
            folder: Folder::open(root)?,
            open_files: OpenFiles::default(),
            read_times: ReadTimes::new(),
            searches: Searches::default(),
            turns: Turns::new(),
            healed_blocks: AtomicU64::new(0),
            mended_generations: AtomicU64::new(0),
        })
    }
}

#[derive(Debug)]
pub(crate) struct Entry {
    pub object: Arc<StoredObject>,
    /// How many publishes are keeping it.
    pub holds: usize,
    pub retention: Retention,
    /// Whether a title that is up had it when the upkeep last looked.
    pub is_listed: bool,
}

/// What a store has, for `status` and metrics.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StoreStatus {
    /// Copies that are whole.
    pub whole_objects: u64,
    /// Copies still being filled.
    pub partial_objects: u64,
    /// The room that they all take.
    pub stored_bytes: u64,
    /// Blocks known to be bad, and not yet mended.
    pub damaged_blocks: u64,
    /// Blocks mended since the edge started.
    pub healed_blocks: u64,
    /// Generations that had rotted and were precoded again, since the edge started.
    pub mended_generations: u64,
}

impl Store {
    /// Opens the edge's folder of objects, and the copies in it.
    pub fn open(config: &EdgeConfig) -> Result<Self, Error> {
        let root = config.shared_objects.clone().unwrap_or_else(|| config.data_dir.join("objects"));
        let owner = (config.id, config.data_dir.clone(), config.shared_objects.is_some());
        Self::on_disk(Disk::open(&root)?, owner, config.scrub_every.map(|span| span.0))
    }

    pub(crate) fn on_disk(
        disk: Disk,
        (edge, data_dir, folder_is_shared): (EdgeId, PathBuf, bool),
        scrub_every: Option<Duration>,
    ) -> Result<Self, Error> {
        let store = Self(Arc::new(Shared {
            edge,
            disk: Arc::new(disk),
            disk_health: Mutex::default(),
            data_dir,
            folder_is_shared,
            entries: Mutex::default(),
            reshaping: Mutex::default(),
            changed: Notify::new(),
            fill_slots: Semaphore::new(peers::FILL_SLOTS),
            scrubs: scrub::Routine::new(scrub_every),
        }));
        for id in store.0.disk.folder.list()? {
            // One unusable copy must not keep the edge from serving the others.
            if let Err(error) = store.hold_now(&id, None) {
                tracing::error!(object = %id.layout.object(), %error, "can't open a stored object");
            }
        }
        Ok(store)
    }

    /// This edge's copy of an object, once it is whole.
    ///
    /// Don't keep it past the title's withdrawal: publishing it again makes a new copy.
    pub fn object(&self, id: &CopyId) -> Option<Arc<StoredObject>> {
        self.copy(id).filter(|object| object.is_whole())
    }

    /// Fills missing objects, precodes them, heals rot, frees what is not published and watches
    /// the disk. It never returns.
    pub async fn keep_filled(self, fleet: Fleet) {
        tokio::join!(upkeep::run(self.clone(), fleet), disk_health::watch(&self));
    }

    /// What is wrong with the disk, if anything.
    pub fn disk_health(&self) -> DiskHealth {
        lock(&self.0.disk_health).clone()
    }

    /// The objects of which this edge needs a block that no edge can give, as they change.
    pub fn missing_objects(&self) -> watch::Receiver<HashMap<CopyId, Missing>> {
        self.0.disk.searches.missing.subscribe()
    }

    /// Reads a little of each copy from the disk itself, so that those which can't be read stop
    /// counting as sound.
    pub async fn probe_copies(&self) {
        disk_health::probe_all(self).await;
    }

    /// Answers another edge's request for blocks.
    pub async fn serve(&self, send: SendStream, receive: RecvStream) {
        peers::serve(self, send, receive).await;
    }

    /// Makes room for an object that is being published, fills it from any peer that has more of
    /// it, and keeps it while the [`Hold`] lives.
    pub async fn hold(&self, id: CopyId) -> Result<Hold, Error> {
        let store = self.clone();
        self.0.disk.turns.blocking(move || store.hold_now(&id, None)).await
    }

    /// The same for a [title's copy](tidecast_wire::catalogue::Title::copy), which it also precodes for that layout.
    pub async fn hold_precoded(&self, title: CopyId) -> Result<Hold, Error> {
        let store = self.clone();
        self.0
            .disk
            .turns
            .blocking(move || store.hold_now(&title.stored(), Some(title.layout)))
            .await
    }

    /// Counts what the store has.
    pub fn status(&self) -> StoreStatus {
        let healed_blocks = self.0.disk.healed_blocks.load(Relaxed);
        let mended_generations = self.0.disk.mended_generations.load(Relaxed);
        let mut status =
            StoreStatus { healed_blocks, mended_generations, ..StoreStatus::default() };
        for (id, Entry { object, .. }) in self.entries().iter() {
            status.whole_objects += u64::from(object.is_whole());
            status.partial_objects += u64::from(!object.is_whole());
            status.stored_bytes += stored_bytes(&id.layout);
            status.damaged_blocks += object.damage.count();
        }
        status
    }

    /// The copy of an object, whole or not.
    pub fn copy(&self, id: &CopyId) -> Option<Arc<StoredObject>> {
        self.entries().get(id).map(|entry| entry.object.clone())
    }

    /// A copy of an object that has a block, whoever sent it.
    pub(crate) fn any_copy_with(
        &self,
        id: &CopyId,
        block: BlockIndex,
    ) -> Option<Arc<StoredObject>> {
        let entries = self.entries();
        let alike = entries.iter().filter(|(other, _)| other.layout == id.layout);
        let mut copies = alike.map(|(_, entry)| &entry.object);
        copies.find(|copy| block < copy.held_blocks() && !copy.damage.contains(block)).cloned()
    }

    pub(crate) fn entries(&self) -> MutexGuard<'_, HashMap<CopyId, Entry>> {
        lock(&self.0.entries)
    }

    pub(crate) fn hold_now(&self, id: &CopyId, title: Option<Layout>) -> Result<Hold, Error> {
        let _reshaping = lock(&self.0.reshaping);
        let known = self.copy(id).inspect(|object| object.reopen());
        // A publish gets a fresh try at a copy that has failed, without waiting for the upkeep.
        let is_held = self.entries().get(id).is_some_and(|entry| entry.holds > 0);
        let object = match known {
            Some(object) if is_held || !matches!(object.holding(), Holding::Failed(_)) => object,
            _ => {
                let object = Arc::new(StoredObject::open(self.0.disk.clone(), id, title.as_ref())?);
                let retention = Retention::new(object.is_whole());
                let entry = Entry { object: object.clone(), holds: 0, retention, is_listed: false };
                self.entries().insert(*id, entry);
                object
            }
        };
        title.inspect(|title| object.precode_for(title));
        self.entries().entry(*id).and_modify(|entry| entry.holds += 1);
        // The publish is about to bring whatever is lost.
        self.0.disk.searches.end(id);
        self.0.changed.notify_one();
        let rows = title.and_then(|title| object.row_set(&title));
        Ok(Hold { store: self.clone(), object, rows })
    }
}
