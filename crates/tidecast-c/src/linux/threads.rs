//! Starts a download's threads when it is made, since glibc ends the process if one starts with no memory.

use std::sync::{Arc, Mutex, PoisonError, Weak, mpsc};
use std::time::Duration;

use tidecast_threads::{Stack, Standby};

/// Even a download that waits for its turn has one for the network, and one for its storage. An install runs it
/// on a third, and checkpoints its file on a fourth.
const OWN: usize = 4;
/// A launcher's install is steered from another, and checks its fleet from one more in an outage.
const OF_LAUNCHER: usize = 2;
/// The downloads take turns, so they share the rest. These read a file back, report, look up a name or use HTTPS.
static FOR_ANY: Shared = Shared::of(Stack::Usual, 4);
/// Four decode, and two spool packets.
static FOR_CHANNELS: Shared = Shared::of(Stack::Usual, 6);
/// One more syncs what those write.
static FOR_ROWS: Shared = Shared::of(Stack::Small, tidecast_console::ROW_WRITERS + 1);

/// The threads that a handle keeps ready.
pub struct Threads {
    _standing_by: Vec<Arc<Standby>>,
}

struct Shared {
    stack: Stack,
    count: usize,
    standby: Mutex<Weak<Standby>>,
}

impl Threads {
    pub fn for_download(uses_channels: bool, is_a_launchers: bool) -> Self {
        let own = OWN + if is_a_launchers { OF_LAUNCHER } else { 0 };
        let mut all = vec![Standby::new(Stack::Usual, own, warm_up).into(), FOR_ANY.share()];
        if uses_channels {
            all.extend([FOR_CHANNELS.share(), FOR_ROWS.share()]);
        }
        Self { _standing_by: all }
    }

    /// A file keeps one for its checkpoints, which must not be a download's.
    pub fn for_file() -> Self {
        Self { _standing_by: vec![Standby::new(Stack::Usual, 1, warm_up).into()] }
    }
}

impl Shared {
    const fn of(stack: Stack, count: usize) -> Self {
        Self { stack, count, standby: Mutex::new(Weak::new()) }
    }

    fn share(&self) -> Arc<Standby> {
        let mut known = self.standby.lock().unwrap_or_else(PoisonError::into_inner);
        let start = || Standby::new(self.stack, self.count, warm_up).into();
        let standby = known.upgrade().unwrap_or_else(start);
        *known = Arc::downgrade(&standby);
        standby
    }
}

/// glibc also ends the process if it has no memory to note a thread-local value's destructor, which it does at
/// the first use. So this uses each that a download does.
fn warm_up() {
    let (_sender, receiver) = mpsc::sync_channel::<()>(0);
    let _has_waited = receiver.recv_timeout(Duration::ZERO);
    // Quinn draws from another version of `rand`.
    drop((rand::rng(), quinn_proto::EndpointConfig::default()));
}
