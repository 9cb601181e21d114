//! Rules that raft's fixed timers lack, without which a connected majority can stay without a leader.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tokio::time::Instant;

/// The rest after a first vote. It is over before raft's own timeout, so an ordinary election takes no longer.
const FIRST_REST: Duration = Duration::from_millis(150);
/// How often the rest doubles, at most.
const DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct Elections {
    rest: Mutex<Option<Rest>>,
    /// The last call for each edge's vote.
    asked: Mutex<BTreeMap<EdgeId, Weak<()>>>,
    is_silent: AtomicBool,
}

/// A time in which an edge that has voted starts no election, so that slow disks can finish the last one.
struct Rest {
    term: u64,
    /// The terms in which it has voted to no avail.
    failures: u32,
    until: Instant,
}

impl Elections {
    /// Takes note of a vote that `took` so long to sync. The winner must sync about two more.
    pub fn note_vote(&self, term: u64, took: Duration) {
        let mut rest = self.rest.lock().unwrap();
        let failures = rest.as_ref().map_or(0, |rest| rest.failures + u32::from(rest.term != term));
        let backoff = FIRST_REST * (1 << failures.min(DOUBLINGS));
        let pause = (backoff + 2 * took).mul_f64(rand::random_range(1.0..2.0));
        *rest = Some(Rest { term, failures, until: Instant::now() + pause });
    }

    /// Takes note that a leader has a quorum.
    pub fn note_success(&self) {
        *self.rest.lock().unwrap() = None;
    }

    pub fn is_resting(&self) -> bool {
        self.rest.lock().unwrap().as_ref().is_some_and(|rest| Instant::now() < rest.until)
    }

    /// Takes note that an edge has been asked for its vote, until the result is dropped.
    pub fn await_vote(&self, edge: EdgeId) -> Arc<()> {
        let call = Arc::new(());
        self.asked.lock().unwrap().insert(edge, Arc::downgrade(&call));
        call
    }

    /// Such an edge gets no pre-vote. A slow one would grant both at once, and the new term would waste its vote.
    pub fn awaits_vote(&self, edge: EdgeId) -> bool {
        self.asked.lock().unwrap().get(&edge).is_some_and(|call| call.strong_count() > 0)
    }

    /// A leader with no quorum must send nothing, since an edge that hears it votes for no other.
    pub fn set_silent(&self, is_silent: bool) {
        self.is_silent.store(is_silent, Relaxed);
    }

    pub fn is_silent(&self) -> bool {
        self.is_silent.load(Relaxed)
    }
}
