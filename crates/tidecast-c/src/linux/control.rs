//! Steering a download and watching it, before its run, during it or after it.

use std::ffi::c_char;

use tidecast_console::Control;

use super::download::Download;
use crate::arguments::{required, text, write_struct};
use crate::options::{Range, cap, read_ranges};
use crate::progress::Progress;
use crate::status::{Result, Status, guard};

/// Fills `progress`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_progress(
    download: Option<&Download>,
    progress: *mut Progress,
) -> Status {
    guard(|| {
        let control = control(download)?;
        let now = Progress {
            waiting_for_turn: control.is_waiting_for_turn().into(),
            waiting_for_storage: control.is_waiting_for_sink().into(),
            decoding: control.is_decoding().into(),
            ..control.progress().into()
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
        let ranges = unsafe { read_ranges(ranges, count) }?;
        control(download)?.want(ranges);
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
