//! Steering a download and watching it, before its run, during it or after it.

use std::ffi::c_char;
use std::mem::offset_of;

use tidecast_console::Control;

use crate::arguments::{Growable, array, invalid, required, text, write_struct};
use crate::client::cap;
use crate::download::Download;
use crate::status::{Result, Status, guard};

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
    /// Bytes proven, or received and waiting to be decoded. Show this in a progress bar.
    pub received_bytes: u64,
    /// 1 if it is decoding what it has received.
    pub decoding: u64,
}

// SAFETY: integers that fill whole words.
unsafe impl Growable for Progress {
    const FIRST_SIZE: usize = offset_of!(Self, waiting_for_storage) + size_of::<u32>();
}

/// The bytes from `start` up to, and not including, `end`. This struct never grows.
#[repr(C)]
pub struct Range {
    /// The first offset.
    pub start: u64,
    /// It may be past the title's end.
    pub end: u64,
}

/// Fills `progress`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_progress(
    download: Option<&Download>,
    progress: *mut Progress,
) -> Status {
    guard(|| {
        let control = control(download)?;
        let now = control.progress();
        let now = Progress {
            size: size_of::<Progress>(),
            proven_bytes: now.proven_bytes,
            total_bytes: now.total_bytes,
            multicast_bytes: now.multicast_bytes,
            unicast_bytes: now.unicast_bytes,
            waiting_for_turn: control.is_waiting_for_turn().into(),
            waiting_for_storage: control.is_waiting_for_sink().into(),
            received_bytes: now.received_bytes,
            decoding: control.is_decoding().into(),
        };
        // SAFETY: the header's rules.
        unsafe { write_struct(progress, now, "progress") }
    })
}

/// Stops taking anything from the line. Blocks that were already asked for still arrive.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_pause(download: Option<&Download>) -> Status {
    guard(|| control(download).map(Control::pause))
}

/// Undoes `tidecast_download_pause`.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_resume(download: Option<&Download>) -> Status {
    guard(|| control(download).map(Control::resume))
}

/// Makes the run return `TIDECAST_STATUS_CANCELLED`, and does not wait for that. What is stored stays.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_cancel(download: Option<&Download>) -> Status {
    guard(|| control(download).map(Control::cancel))
}

/// Limits this download, in bits a second of whole IP packets. 0 leaves only its client's limit.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_set_cap(
    download: Option<&Download>,
    bits_per_second: u64,
) -> Status {
    guard(|| control(download).map(|control| control.set_cap(cap(bits_per_second))))
}

/// Of a client's downloads, those of the highest priority go first, and among them the one with least
/// left to fetch. The default is 0.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_set_priority(
    download: Option<&Download>,
    priority: i32,
) -> Status {
    guard(|| control(download).map(|control| control.set_priority(priority)))
}

/// Replaces the ranges to fetch before the rest, the most urgent first. With a `count` of 0 there are
/// none, and `ranges` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_want(
    download: Option<&Download>,
    ranges: *const Range,
    count: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        let ranges = unsafe { array(ranges, count, "ranges") }?;
        if let Some(Range { start, end }) = ranges.iter().find(|range| range.start > range.end) {
            return Err(invalid("ranges", format!("has one that runs back from {start} to {end}")));
        }
        control(download)?.want(ranges.iter().map(|range| range.start..range.end));
        Ok(())
    })
}

/// Replaces the token, without interrupting the download. Call it before the old one expires, or
/// within 30 seconds of its refusal.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_renew_token(
    download: Option<&Download>,
    token: *const c_char,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        control(download)?.renew_token(unsafe { text(token, "token") }?);
        Ok(())
    })
}

fn control(download: Option<&Download>) -> Result<&Control> {
    Ok(&required(download, "download")?.control)
}
