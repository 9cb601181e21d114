//! A download's progress, as C sees it.

use std::mem::offset_of;

use crate::arguments::Growable;

/// How far a download has come.
#[repr(C)]
pub struct Progress {
    /// `sizeof(tidecast_progress)`.
    pub size: usize,
    /// Bytes proven, those from before a resume included. Most are proven near the end.
    pub proven_bytes: u64,
    /// The title's length, or 0 until an edge has told it.
    pub total_bytes: u64,
    /// Bytes that this download has received by multicast.
    pub multicast_bytes: u64,
    /// Bytes that it has received by unicast.
    pub unicast_bytes: u64,
    /// 1 if another of the client's downloads has the line.
    pub waiting_for_turn: u32,
    /// 1 if the storage, and not the network, is holding it up.
    pub waiting_for_storage: u32,
    /// Bytes proven, or received and waiting to be decoded. Show this in a file's progress bar.
    pub received_bytes: u64,
    /// 1 if it is decoding what it has received.
    pub decoding: u64,
    /// For a folder, the bytes of `stage` that are done. The fields above are then of the title that
    /// it is downloading, but the bytes by multicast and unicast are of all.
    pub stage_done_bytes: u64,
    /// All the bytes of `stage`, or 0 while that is not known.
    pub stage_total_bytes: u64,
    /// What a download to a folder is doing.
    pub stage: Stage,
    /// Always 0.
    pub reserved: u32,
    /// 1 once a download to a folder has ended with every file read and found right. It stays 0 after a quick update.
    pub verified: u64,
    /// For a folder, how much of the whole job's time has gone, from 0 to 1. It never falls, and is 1 only once the
    /// job is done. Show this in a folder's progress bar.
    pub fraction: f64,
    /// For a folder, about how long the rest will take once it is not paused. It is negative while that can't be told.
    pub seconds_left: f64,
    /// Of the bytes by unicast, those that came from a mirror.
    pub mirror_bytes: u64,
}

/// What a download to a folder is doing. With several patches, it goes through these for each.
#[repr(u32)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "only downloads have some"))]
pub enum Stage {
    /// Waiting for bytes to arrive.
    Downloading = 0,
    /// Reading what the folder has.
    Checking = 1,
    /// Making the new bytes.
    Applying = 2,
    /// Putting files in their places, and reading them back.
    Finishing = 3,
}

// SAFETY: numbers that fill whole words.
unsafe impl Growable for Progress {
    const FIRST_SIZE: usize = offset_of!(Self, waiting_for_storage) + size_of::<u32>();
}

impl From<tidecast_receiver::Progress> for Progress {
    fn from(progress: tidecast_receiver::Progress) -> Self {
        Self {
            size: size_of::<Self>(),
            proven_bytes: progress.proven_bytes,
            total_bytes: progress.total_bytes,
            multicast_bytes: progress.multicast_bytes,
            unicast_bytes: progress.unicast_bytes,
            waiting_for_turn: 0,
            waiting_for_storage: 0,
            received_bytes: progress.received_bytes,
            decoding: 0,
            stage_done_bytes: 0,
            stage_total_bytes: 0,
            stage: Stage::Downloading,
            reserved: 0,
            verified: 0,
            fraction: 0.0,
            seconds_left: -1.0,
            mirror_bytes: progress.mirror_bytes,
        }
    }
}
