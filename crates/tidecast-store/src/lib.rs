//! An edge's copies of the published objects.
//!
//! Nothing on disk or from a peer is trusted: a block is proven against the object's hash each
//! time it is read or received. That one rule is also how a fill resumes and how rot is found.
//! Each whole copy is also precoded for channels, and each row made from that is checked.

mod damage;
mod disk_health;
mod error;
mod files;
mod fill;
mod folder;
mod hashes;
mod heal;
mod hold;
mod index;
mod lost;
mod object;
mod open_files;
mod peers;
mod precode;
mod precoded_file;
mod read_times;
mod replica;
mod retention;
mod scrub;
mod shared;
mod source;
mod store;
mod transfer;
mod turns;
mod upkeep;

use std::sync::{Mutex, MutexGuard};

pub use disk_health::DiskHealth;
pub use error::{Error, ReadError};
pub use files::Wait;
pub use folder::{KEEP_FREE, free_bytes, import, precoded_path};
pub use hold::{CopyCheck, CopyState, Hold};
pub use lost::Missing;
pub use object::StoredObject;
pub use precoded_file::precoded_offset;
pub use replica::Replica;
pub use shared::{Lender, SharedBytes, SharedExtent};
pub use source::{OpenFile, SourceFile};
pub use store::{Store, StoreStatus};
pub use turns::Turn;

/// Runs disk work off the runtime's threads.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await {
        Ok(result) => result,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
