//! What a checkpoint does for the file sink: it syncs blocks, and only then claims them in the record.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use super::record::{Claim, Record};
use crate::checkpoint::Durable;
use crate::work_file::{WorkFile, naming};
use crate::{Layout, lock, page_cache};

pub struct Claims {
    data: Arc<WorkFile>,
    record: Arc<Record>,
    /// Those of the blocks that were written since the last sync.
    waiting: Mutex<Vec<Claim>>,
    is_record_unsynced: AtomicBool,
    /// Whether synced data leaves the page cache.
    bypasses_cache: AtomicBool,
}

impl Claims {
    pub fn new(data: Arc<WorkFile>, record: Arc<Record>) -> Self {
        let (waiting, is_record_unsynced, bypasses_cache) = Default::default();
        Self { data, record, waiting, is_record_unsynced, bypasses_cache }
    }

    pub fn bypass_cache(&self, bypasses: bool) {
        self.bypasses_cache.store(bypasses, Relaxed);
    }

    pub fn add(&self, claim: Claim) {
        lock(&self.waiting).push(claim);
    }
}

impl Durable for Claims {
    fn sync(&self) -> io::Result<()> {
        let claims = std::mem::take(&mut *lock(&self.waiting));
        if claims.is_empty() {
            return Ok(());
        }
        // A failed sync may have dropped later blocks' pages too.
        self.data.sync().inspect_err(|_| lock(&self.waiting).clear())?;
        if self.bypasses_cache.load(Relaxed) {
            page_cache::release(self.data.file());
        }
        self.is_record_unsynced.store(true, Relaxed);
        self.record.claim(&claims).map_err(naming("can't write", self.record.0.path()))
    }

    /// The next decode need not wait for the record, as the hash list proves whole spans without it.
    fn settle(&self) -> io::Result<()> {
        if self.is_record_unsynced.swap(false, Relaxed) { self.record.0.sync() } else { Ok(()) }
    }

    fn start_writing(&self) {
        page_cache::start_writing(self.data.file());
    }

    fn check_in_place(&self) -> io::Result<()> {
        self.data.check_in_place()
    }

    fn room_needed(&self, layout: &Layout) -> u64 {
        layout.length().saturating_sub(self.data.taken())
    }
}
