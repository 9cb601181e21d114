//! Cancels every download and install of the process, from where no lock may be taken, as in an allocator.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_ON: AtomicBool = AtomicBool::new(false);

/// Each stops when it next looks whether it was cancelled, so keep it on until all have.
pub fn set(is_on: bool) {
    IS_ON.store(is_on, Relaxed);
}

/// Whether they are to stop.
pub fn is_on() -> bool {
    IS_ON.load(Relaxed)
}
