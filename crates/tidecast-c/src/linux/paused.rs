//! Lists and discards paused downloads.

use std::ffi::{CString, c_char, c_void};
use std::os::unix::ffi::OsStringExt;
use std::time::UNIX_EPOCH;

use tidecast_console::{discard, paused, scratch_folder};

use super::file::failure;
use super::optional_path;
use crate::arguments::required;
use crate::status::{Status, guard};

/// An unfinished download that is not running, and can be resumed.
#[repr(C)]
pub struct Paused {
    /// `sizeof(tidecast_paused)`.
    pub size: usize,
    /// The path that `tidecast_file_open` was given, or else the download's scratch file.
    pub path: *const c_char,
    /// Its title's length in bytes.
    pub length: u64,
    /// The room that discarding it would free.
    pub disk_bytes: u64,
    /// When it last stored anything, in seconds since 1970.
    pub changed: u64,
    /// Its title's BLAKE3 hash.
    pub hash: [u8; 32],
}

/// Calls `each` for every paused download that has files in `folder`, oldest first. With a NULL
/// folder, it lists those of storages that have no `scratch_path`. `context` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_paused_list(
    folder: *const c_char,
    each: Option<unsafe extern "C-unwind" fn(context: *mut c_void, paused: *const Paused)>,
    context: *mut c_void,
) -> Status {
    guard(|| {
        let each = required(each, "each")?;
        // SAFETY: the header's rules.
        let folder = unsafe { optional_path(folder) }.unwrap_or_else(scratch_folder);
        for found in paused(folder).map_err(failure)? {
            let path = CString::new(found.path.into_os_string().into_vec()).expect("it is a path");
            let paused = Paused {
                size: size_of::<Paused>(),
                path: path.as_ptr(),
                length: found.length,
                disk_bytes: found.disk_bytes,
                changed: found.changed.duration_since(UNIX_EPOCH).map_or(0, |it| it.as_secs()),
                hash: found.hash.0,
            };
            // SAFETY: the header's rules.
            unsafe { each(context, &paused) };
        }
        Ok(())
    })
}

/// Deletes the working files of the paused download with this `path`. A finished file that it was to
/// replace stays. While a download or a `tidecast_file` has them, it gives `TIDECAST_STATUS_IN_USE`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn tidecast_paused_discard(path: *const c_char) -> Status {
    // SAFETY: the header's rules.
    guard(|| discard(required(unsafe { optional_path(path) }, "path")?).map_err(failure))
}
