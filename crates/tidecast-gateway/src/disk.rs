//! Calls that may wait for the store's disk, which may hang.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, timeout_at};

use crate::lock;
use crate::problem::Problem;

/// How long a response waits for the disk. That leaves it time to get a block by unicast within its 10 s.
pub(crate) const DISK_PATIENCE: Duration = Duration::from_secs(4);

/// Clones are the same disk.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    /// When each call that is under way began, oldest first.
    calls: Arc<Mutex<BTreeMap<u64, Instant>>>,
}

impl Disk {
    /// Starts nothing while the disk is late, so that a hung one collects no more threads.
    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Problem> {
        if self.is_late() {
            return Err(Problem::LateDisk);
        }
        let done = timeout_at(self.late_at(), self.start(work)).await.or(Err(Problem::LateDisk))?;
        done.map_err(|failed| Problem::Local(failed.to_string()))
    }

    pub fn start<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let (all, mut calls) = (self.calls.clone(), lock(&self.calls));
        let id = calls.last_key_value().map_or(0, |(last, _)| last + 1);
        calls.insert(id, Instant::now());
        drop(calls);
        spawn_blocking(move || {
            let outcome = work();
            lock(&all).remove(&id);
            outcome
        })
    }

    pub fn is_late(&self) -> bool {
        Instant::now() >= self.late_at()
    }

    fn late_at(&self) -> Instant {
        lock(&self.calls).values().next().copied().unwrap_or_else(Instant::now) + DISK_PATIENCE
    }
}
