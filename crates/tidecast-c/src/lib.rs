//! The C interface of `tidecast-console` and `tidecast-receiver`. It converts arguments and results, and decides nothing.
//!
//! The comments of exported items become `include/tidecast.h`, so they speak of C.

#![allow(unsafe_code, reason = "every function is exported, and most take pointers from C")]
#![allow(clippy::missing_safety_doc, reason = "the top of the header has the rules for all")]

mod arguments;
mod event;
#[cfg(target_os = "linux")]
mod linux;
mod options;
mod portable;
mod progress;
mod status;
mod title;

use std::ffi::c_char;

/// The library's version, such as "0.2.0". The text lasts for ever.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_version() -> *const c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}
