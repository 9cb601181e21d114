//! The Tidecast relay: a console that shares what it has with the homes below one link.
//!
//! Its `uplink` reports to one edge, which answers with a lease and the titles to hold. Its `stock`
//! decides by their `demand` which of those it has room for, and a `fill` downloads each as a console
//! would. An edge's shards serve the `blocks` to consoles that show a ticket, and `https` serves them
//! too. Both wait for a fill's `arrivals`. It also reports for its `caches`.

mod arrivals;
mod blocks;
mod caches;
mod demand;
mod fill;
mod https;
mod known_edges;
mod repeats;
mod run;
mod stock;
mod uplink;

pub use run::{DOWNLOADS, Error, Networks, run};

/// Nothing here is left half changed by a panic, so a poisoned lock is as good as any.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
