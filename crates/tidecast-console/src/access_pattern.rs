//! The sizes, places and intervals by which a download uses its disk. `tidecast-disk` models consoles' disks from them.

pub use tidecast_receiver::DiskSpeed;

pub use crate::backlog::Backlog;
pub use crate::checkpoint::{WRITE_OUT, block_interval};
pub use crate::disk_speed::{PROBE, WORTH_PROBING, speed_of};
pub use crate::file_sink::record::slot;
pub use crate::proof::RUN as READ_BACK_RUN;
pub use crate::scratch::format::{Format, MAX_STORED_ROW};
pub use crate::scratch::policy::{DECODE_RUN, DECODER, Run, WritePolicy};
pub use crate::scratch::region_file::RESERVATION;
pub use crate::scratch::regions::WRITERS_LEAD;
pub use crate::scratch::scan::PIECE;
pub use crate::scratch::syncer::INTERVAL as SYNC_INTERVAL;
