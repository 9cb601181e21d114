//! What the taps of one checker share.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use super::capture::Capture;
use super::digest_table::DigestTable;
use super::findings::Unchecked;
use super::key_log::KeyLogs;
use super::streams;
use crate::object_bytes::ObjectBytes;

pub(super) struct Shared {
    pub objects: Vec<ObjectBytes>,
    pub keys: Mutex<KeyLogs>,
    pub digest_table: Mutex<DigestTable>,
    pub conflicts: Mutex<streams::Conflicts>,
    pub unchecked: Mutex<BTreeMap<Unchecked, u64>>,
    pub capture: Option<Mutex<Capture>>,
}

impl Shared {
    pub fn give_up(&self, why: Unchecked, packets: u64) {
        if packets > 0 {
            *lock(&self.unchecked).entry(why).or_default() += packets;
        }
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a tap panicked, so its findings can't be trusted")
}
