//! Steering a download and watching it, before its run, during it or after it.

use std::ffi::c_char;
use std::sync::atomic::Ordering::Relaxed;

use tidecast_builds::InstallControl;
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
        let Download { control, install, is_install, is_verified, .. } =
            required(download, "download")?;
        let now = match is_install.load(Relaxed) {
            true => Progress {
                verified: is_verified.load(Relaxed).into(),
                ..super::folder::progress(install)
            },
            false => Progress {
                waiting_for_turn: control.is_waiting_for_turn().into(),
                waiting_for_storage: control.is_waiting_for_sink().into(),
                decoding: control.is_decoding().into(),
                ..control.progress().into()
            },
        };
        // SAFETY: the header's rules.
        unsafe { write_struct(progress, now, "progress") }
    })
}

/// Stops taking anything from the line, and a folder's work on the disk. Blocks that were already asked for still arrive.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_pause(download: Option<&Download>) -> Status {
    guard(|| steer(download, Control::pause, InstallControl::pause))
}

/// Undoes `tidecast_download_pause`.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_resume(download: Option<&Download>) -> Status {
    guard(|| steer(download, Control::resume, InstallControl::resume))
}

/// Makes the run return `TIDECAST_STATUS_CANCELLED`, and does not wait for that. What is stored stays.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_cancel(download: Option<&Download>) -> Status {
    guard(|| steer(download, Control::cancel, InstallControl::cancel))
}

/// Limits this download, in bits a second of whole IP packets. 0 leaves only its client's limit.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_set_cap(
    download: Option<&Download>,
    bits_per_second: u64,
) -> Status {
    let cap = cap(bits_per_second);
    guard(|| steer(download, |it| it.set_cap(cap), |it| it.set_cap(cap)))
}

/// Of a client's downloads, those of the highest priority go first, and among them the one with least
/// left to fetch. The default is 0.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_download_set_priority(
    download: Option<&Download>,
    priority: i32,
) -> Status {
    guard(|| steer(download, |it| it.set_priority(priority), |it| it.set_priority(priority)))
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
        required(download, "download")?.control.want(ranges);
        Ok(())
    })
}

/// Replaces the token, without interrupting the download. Call it before the old one expires, or
/// within 30 seconds of its refusal. A download that has begun outwaits a mere expiry. For a
/// launcher's download, call `tidecast_client_renew_token`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_renew_token(
    download: Option<&Download>,
    token: *const c_char,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        let token = unsafe { text(token, "token") }?;
        steer(download, |it| it.renew_token(token), |it| it.renew_token(token))
    })
}

fn steer(
    download: Option<&Download>,
    file: impl FnOnce(&Control),
    folder: impl FnOnce(&InstallControl),
) -> Result<()> {
    let Download { control, install, .. } = required(download, "download")?;
    file(control);
    folder(install);
    Ok(())
}
