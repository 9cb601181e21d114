//! An HTTP server that gets its files from a Tidecast fleet, so that any HTTP client gets multicast.
//!
//! A request names a title, and its token gives it an `access` to that. `names` asks the fleet which object that is, `answers` says how long its
//! word holds, and `selection` which bytes to send. `store` keeps objects by their hashes, so a response never mixes two.
//! Each `object` has one download, from which every `body` reads, and their `demand` decides what it
//! fetches. Responses that the store or its `disk` can't serve share an object in `memory`.

mod access;
mod answers;
mod bearer;
mod body;
mod demand;
mod disk;
mod first_edge;
mod fleet;
mod hosts;
mod leases;
mod limit;
mod memory;
mod names;
mod object;
mod pace;
mod problem;
mod read_ahead;
mod readers;
mod response;
mod selection;
mod server;
mod status;
mod store;
mod title_tokens;
mod token_source;
mod unread;

pub use fleet::Fleet;
pub use server::{Gateway, MAX_CONNECTIONS};
pub use store::Store;

use std::sync::{Mutex, MutexGuard, PoisonError};

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
