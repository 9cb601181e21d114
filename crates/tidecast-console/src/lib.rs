//! The library that a console embeds to download from a Tidecast fleet.

#[doc(hidden)]
pub mod access_pattern;
mod application;
mod backlog;
#[doc(hidden)]
pub mod checkpoint;
mod control;
mod data_file;
mod diagnosis;
mod disk_speed;
mod download;
mod driver;
mod expiry;
mod file_sink;
mod home;
#[doc(hidden)]
pub mod index_mark;
mod intake;
mod last_report;
#[doc(hidden)]
pub mod lease;
mod line;
mod line_memories;
mod long_call;
mod mirror;
#[doc(hidden)]
pub mod page_cache;
mod paused;
mod progress_throttle;
#[doc(hidden)]
pub mod proof;
mod resolver;
mod room;
mod scratch;
mod shortcut;
mod sink;
/// What a download does with its sink. It is public for tests and benchmarks that need no fleet.
#[doc(hidden)]
pub mod storage;
mod streams;
#[doc(hidden)]
pub mod watch;
mod work_file;
mod worker;

use std::io;
use std::sync::{Mutex, MutexGuard, PoisonError};

pub use control::{Control, Origin};
#[doc(hidden)]
pub use download::Order;
pub use download::{Download, Error, Options, Summary};
#[doc(hidden)]
pub use file_sink::waiting::WaitingBlocks;
pub use file_sink::{FileSink, ProvenReader};
pub use last_report::flush_reports;
pub use line::Line;
#[doc(hidden)]
pub use mirror::{Goal, KnownPart, NamedBy, Relatives};
pub use mirror::{Mirror, MirrorError};
pub use paused::{Paused, discard, paused};
pub use room::Room;
#[doc(hidden)]
pub use room::is_disk_full;
#[doc(hidden)]
pub use scratch::ROW_WRITERS;
#[doc(hidden)]
pub use scratch::temporary::private_scratch_folder;
pub use scratch::temporary::scratch_folder;
pub use scratch::{EachBatch, Need, Scratch, ScratchFile, SymbolCounts, Threads};
pub use sink::{BlockReader, Sink, SinkError, SpanWriter, open_old_version};
pub use tidecast_net::{Sockets, run_watchdog, use_watchdog};
pub use tidecast_profile::{ConsoleProfile, EdgeAddress, InvalidProfile, LoadError};
pub use tidecast_receiver::{
    Event, MirrorFault, NoMulticast, PathEstimate, Progress, Route, Slowness, Supplier, TimeSpent,
    Tokens, Wait,
};
#[doc(hidden)]
pub use tidecast_receiver::{Fallback, Way};
pub use tidecast_wire::block_set::BlockSet;
pub use tidecast_wire::code::{Coding, Generation, HashList, ProvenSpan, ReceivedRow, RowId};
pub use tidecast_wire::ids::{Name, ObjectId};
pub use tidecast_wire::keys::ChannelKey;
pub use tidecast_wire::layout::Layout;
pub use tidecast_wire::mirror::MirrorKey;
pub use tidecast_wire::proof::ProvenBlock;
pub use tidecast_wire::refusal::Refusal;
#[doc(hidden)]
pub use work_file::sync_folder_of;

/// Nothing here is left half changed by a panic, so a poisoned lock is as good as any.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// The system's own words for it are "Resource temporarily unavailable".
#[doc(hidden)]
pub fn no_thread(cause: io::Error) -> io::Error {
    if cause.kind() == io::ErrorKind::OutOfMemory {
        return cause;
    }
    io::Error::other(format!("can't start a thread, as under a limit on processes: {cause}"))
}

/// The usual temporary folder may have no disk under it.
#[cfg(test)]
fn folder_on_disk() -> tempfile::TempDir {
    tempfile::tempdir_in(std::env::current_exe().unwrap().parent().unwrap()).unwrap()
}
