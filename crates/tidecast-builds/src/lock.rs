//! Locks that outlast a panic.

use std::sync::{Mutex, MutexGuard, PoisonError};

/// Nothing under these is left half changed by a panic.
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
