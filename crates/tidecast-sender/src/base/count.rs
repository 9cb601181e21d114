//! A number that threads share.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A number that any thread can change.
#[derive(Debug, Default)]
pub struct Count(AtomicU64);

impl Count {
    /// Its value.
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Replaces it.
    pub fn set(&self, value: u64) {
        self.0.store(value, Relaxed);
    }

    /// Adds to it.
    pub fn add(&self, amount: u64) {
        self.0.fetch_add(amount, Relaxed);
    }

    /// Adds one, unless that would take it past `limit`.
    pub fn take_one_of(&self, limit: u64) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |taken| (taken < limit).then_some(taken + 1)).is_ok()
    }

    /// Undoes [`Self::take_one_of`].
    pub fn give_one_back(&self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
