//! What the taps of one checker share.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use tidecast_wire::ids::ChannelId;

use super::capture::Capture;
use super::findings::Findings;
use super::key_log::KeyLogs;
use super::reference::Published;

/// Faulty packets that are counted. One is enough to fail a run.
const MAX_FAULTS_KEPT: usize = 1 << 18;

pub(super) struct Shared {
    pub published: Published,
    pub keys: Mutex<KeyLogs>,
    /// For each faulty packet, by layer and number, how many of its stream bytes were wrong.
    pub faults: Mutex<HashMap<(ChannelId, u64), u64>>,
    /// From each tap that has ended. Their epochs' times are by this host's clock.
    pub findings: Mutex<Vec<Findings>>,
    pub capture: Option<Mutex<Capture>>,
}

impl Shared {
    /// Counts a faulty packet once, however often it is sent. It is false if there is no more room.
    pub fn note_fault(&self, layer: ChannelId, number: u64, differing: u64) -> bool {
        let mut faults = lock(&self.faults);
        let has_room = faults.len() < MAX_FAULTS_KEPT;
        if has_room {
            let worst = faults.entry((layer, number)).or_default();
            *worst = differing.max(*worst);
        }
        has_room
    }
}

pub(super) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a tap panicked, so its findings can't be trusted")
}
