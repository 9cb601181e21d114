//! Installing, updating and repairing a folder.

use std::ffi::{CString, c_char, c_void};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use tidecast_builds::{self as builds, Error, Install, InstallControl, Installed, Onto};
use tidecast_console::Event;

use super::download::Download;
use super::optional_path;
use crate::arguments::{self, required};
use crate::progress::{Progress, Stage};
use crate::status::{Failure, Status, guard};

/// Installs, updates or repairs the folder at `path`, and returns once all that it wrote is proven and synced.
/// An update is quick: it leaves the files that it has no need to change. With the option `full_check`, or with
/// nothing to update, it reads and repairs every file, and then sets the progress's `verified`.
/// It keeps trying as `tidecast_download_to_file` does. The options' `expected_hash`
/// is then the build's, as `tidecast publish` printed it, and `old_version` and wanted ranges have no
/// effect. On success it fills the 32 bytes at `hash`, which may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_to_folder(
    download: Option<&Download>,
    path: *const c_char,
    hash: *mut u8,
) -> Status {
    // SAFETY: the header's rules.
    unsafe { run(download, (path, hash), Install::run) }
}

/// Like `tidecast_download_to_folder`, but it only downloads a preload: the build that is named, or the
/// one that the branch is to move to. It waits until there is one, and changes no file of the game.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_preload(
    download: Option<&Download>,
    path: *const c_char,
    hash: *mut u8,
) -> Status {
    // SAFETY: the header's rules.
    unsafe { run(download, (path, hash), Install::preload) }
}

/// Calls `visit` for each changed or damaged file that an install has replaced so far, even one that failed.
/// Tell the player of each, since it may be a save. Both paths start at the top of the folder, and last
/// until `visit` returns. `kept_as` is the whole old file. It is NULL if `tidecast_download_kept_pieces` has that file.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_replaced(
    download: Option<&Download>,
    visit: Option<
        unsafe extern "C-unwind" fn(
            context: *mut c_void,
            path: *const c_char,
            kept_as: *const c_char,
        ),
    >,
    context: *mut c_void,
) -> Status {
    guard(|| {
        let (download, visit) = (required(download, "download")?, required(visit, "visit")?);
        for file in download.install.replaced() {
            let (path, kept_as) = (text(file.path), file.kept_as.map(text));
            let kept_as = kept_as.as_ref().map_or(std::ptr::null(), |path| path.as_ptr());
            // SAFETY: the header's rules.
            unsafe { visit(context, path.as_ptr(), kept_as) };
        }
        Ok(())
    })
}

/// Once a quick update has ended, calls `visit` for each changed file that it had no need to touch, such as the
/// player's settings. The paths are as in `tidecast_download_replaced`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_left(
    download: Option<&Download>,
    visit: Option<unsafe extern "C-unwind" fn(context: *mut c_void, path: *const c_char)>,
    context: *mut c_void,
) -> Status {
    guard(|| {
        let (download, visit) = (required(download, "download")?, required(visit, "visit")?);
        for path in download.install.left().into_iter().map(text) {
            // SAFETY: the header's rules.
            unsafe { visit(context, path.as_ptr()) };
        }
        Ok(())
    })
}

/// Calls `visit` for each file of over 64 MiB of which an install has kept only the pieces that differed from
/// the build's. `pieces` is the file that has them, for `tidecast_put_back`. The paths are as in
/// `tidecast_download_replaced`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_download_kept_pieces(
    download: Option<&Download>,
    visit: Option<
        unsafe extern "C-unwind" fn(
            context: *mut c_void,
            path: *const c_char,
            pieces: *const c_char,
        ),
    >,
    context: *mut c_void,
) -> Status {
    guard(|| {
        let (download, visit) = (required(download, "download")?, required(visit, "visit")?);
        for file in download.install.replaced() {
            let Some(pieces) = file.pieces else { continue };
            let (path, pieces) = (text(file.path), text(pieces));
            // SAFETY: the header's rules.
            unsafe { visit(context, path.as_ptr(), pieces.as_ptr()) };
        }
        Ok(())
    })
}

/// Puts kept `pieces` back into their file in `folder`, and syncs it. It needs no network, and overwrites only
/// bytes of the installed build. If an update has changed that file, it gives `TIDECAST_STATUS_NEEDS_BUILD`.
/// With a nonzero `any_version` it writes them at their old offsets even so, which may break the file.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_put_back(
    folder: *const c_char,
    pieces: *const c_char,
    any_version: u32,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        let (folder, pieces) =
            unsafe { (optional_path(folder), arguments::text(pieces, "pieces")?) };
        let folder = required(folder, "folder")?;
        let onto = if any_version == 0 { Onto::SameVersion } else { Onto::AnyVersion };
        super::reserve::guarding(|| Ok(builds::put_back(folder, pieces, onto)?)).map(drop)
    })
}

fn text(path: String) -> CString {
    CString::new(path).expect("no path has a zero byte")
}

unsafe fn run(
    download: Option<&Download>,
    (path, hash): (*const c_char, *mut u8),
    work: impl FnOnce(Install, PathBuf, &mut dyn FnMut(Event)) -> Result<Installed, Error>,
) -> Status {
    guard(|| {
        // SAFETY: the header's rules.
        let path = required(unsafe { optional_path(path) }, "path")?;
        let handle = required(download, "download")?;
        let (_, install) = handle.start()?;
        handle.is_install.store(true, Relaxed);
        let events = &mut |event| handle.listener.tell(event);
        let installed = super::reserve::guarding(|| Ok(work(install, path, events)?))?;
        handle.is_verified.store(installed.is_verified, Relaxed);
        if !hash.is_null() {
            // SAFETY: it has 32 bytes.
            unsafe { hash.cast::<[u8; 32]>().write(installed.build.0) };
        }
        Ok(())
    })
}

pub(super) fn progress(control: &InstallControl) -> Progress {
    let now = control.progress();
    let stage = match now.stage {
        builds::Stage::Downloading => Stage::Downloading,
        builds::Stage::Checking => Stage::Checking,
        builds::Stage::Applying => Stage::Applying,
        builds::Stage::Finishing => Stage::Finishing,
    };
    Progress {
        waiting_for_storage: control.is_busy().into(),
        stage_done_bytes: now.done_bytes,
        stage_total_bytes: now.total_bytes,
        stage,
        fraction: now.fraction,
        seconds_left: now.time_left.map_or(-1.0, |left| left.as_secs_f64()),
        ..now.download.into()
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match error {
            Error::Download(cause) => return cause.into(),
            Error::NotABuild => Status::NotABuild,
            Error::Malformed(_) | Error::Forbidden { .. } | Error::LinkLeadsOut { .. } => {
                Status::BadBuild
            }
            Error::InTheWay(_) => Status::InTheWay,
            Error::AnotherGame(_) | Error::UnknownGame { .. } => Status::AnotherGame,
            Error::UnexpectedProduct { .. } => Status::UnexpectedProduct,
            Error::NeedsBuild { .. } => Status::NeedsBuild,
            Error::InUse { .. } | Error::Busy => Status::InUse,
            Error::DiskFull { .. } => Status::DiskFull,
            Error::Barred(_) | Error::Changed(_) | Error::UnfitDisk { .. } => Status::Storage,
            Error::Disk { ref cause, .. } => Status::of_storage(cause),
        };
        status.because(error)
    }
}
