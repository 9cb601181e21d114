//! The sizes, places and intervals by which a download uses its disk. `tidecast-disk` models consoles' disks from them.

pub use crate::backlog::Backlog;
pub use crate::file_sink::checkpoint::{BLOCK_INTERVAL, WRITE_OUT};
pub use crate::file_sink::read_back::RUN as READ_BACK_RUN;
pub use crate::file_sink::record::slot;
pub use crate::scratch::format::{Format, MAX_STORED_ROW};
pub use crate::scratch::rows::{GATHER_TIME, RESERVATION, first_write_len, later_write_len};
pub use crate::scratch::scan::{BUFFER as PIECE_BUFFER, PIECE};
pub use crate::scratch::syncer::INTERVAL as SYNC_INTERVAL;
