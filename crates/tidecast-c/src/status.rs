//! Turns errors and panics into a status and a message.

use std::cell::RefCell;
use std::ffi::{CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tidecast_wire::refusal::Refusal;

/// How a call ended, or why an edge refused. The numbers never change.
#[repr(i32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code, reason = "only downloads have some"))]
pub enum Status {
    /// It succeeded.
    Ok = 0,
    /// A NULL pointer, text that is not UTF-8, or a bad name, range or `size`.
    InvalidArgument = 1,
    /// The download has already been run, or another program is using the file or the folder.
    InUse = 2,
    /// The profile can't be used.
    BadProfile = 3,
    /// A bug in the library. Free the download and its file. New ones can resume.
    Internal = 4,
    /// `tidecast_download_cancel` was called.
    Cancelled = 5,
    /// The title does not have `expected_hash`. Nothing was stored.
    UnexpectedHash = 6,
    /// The storage has no room.
    DiskFull = 7,
    /// The storage failed in another way.
    Storage = 8,
    /// The system refused a socket or a thread.
    Network = 9,
    /// The edges have no certificate from the profile's authority.
    Untrusted = 10,
    /// The edges speak another version of the protocol.
    Incompatible = 11,
    /// A folder was asked for, and the title is a single file.
    NotABuild = 12,
    /// The build is malformed, or has an entry that no build may have.
    BadBuild = 13,
    /// The build needs a path at which the player keeps something else.
    InTheWay = 14,
    /// The folder holds another product, or files of which nothing says that they are this one. See the options
    /// `product` and `replace`.
    AnotherGame = 15,
    /// The process has too little memory left for a download. A new one resumes once there is more.
    NoMemory = 16,
    /// Kept pieces are of another version of their file. The message names the build to install first.
    NeedsBuild = 17,
    /// The build is not of the option `product`.
    UnexpectedProduct = 18,
    /// The mirror can't be used as it was given, or nothing says which of its builds is the right one.
    BadMirror = 19,
    /// The mirror denies access, so call `tidecast_client_renew_mirror`. Only an event has this.
    MirrorDenied = 20,
    /// The fleet refused, for a reason that has no status of its own, such as a full edge.
    Refused = 100,
    /// The token is malformed, or no key that the fleet trusts has signed it.
    BadToken = 101,
    /// The token has expired.
    TokenExpired = 102,
    /// The token's time has not come. Only an event has this.
    TokenNotYetValid = 103,
    /// The token is for other titles.
    NotEntitled = 104,
    /// The operator has locked this console out.
    Revoked = 105,
    /// No title has this name yet. Only an event has this.
    UnknownTitle = 106,
    /// The title's release time has not come. Only an event has this.
    NotReleased = 107,
    /// The operator took the title down.
    Withdrawn = 108,
    /// No edge has a good copy of the title.
    Lost = 109,
    /// The name has come to stand for other bytes. A new download fetches those.
    Replaced = 110,
    /// The console is outside the network that the fleet serves.
    Outsider = 111,
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// The message of the last call that failed on this thread, in English, or "" if none has. The text
/// lasts until the next failure on this thread, or the thread's end.
#[unsafe(no_mangle)]
pub extern "C" fn tidecast_last_error() -> *const c_char {
    LAST_ERROR.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

#[derive(Clone, Debug)]
pub(crate) struct Failure(Status, String);

pub(crate) type Result<T> = std::result::Result<T, Failure>;

impl Status {
    pub(crate) fn because(self, why: impl Display) -> Failure {
        Failure(self, why.to_string())
    }
}

/// Runs the body of an exported function.
pub(crate) fn guard(body: impl FnOnce() -> Result<()>) -> Status {
    #[cfg(target_os = "linux")]
    crate::linux::crypto_heap::install();
    let outcome = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|panic| {
        let why = panic.downcast_ref::<String>().map(String::as_str);
        let why = why.or(panic.downcast_ref::<&str>().copied()).unwrap_or("no message");
        Err(Status::Internal.because(format!("a bug in Tidecast: {why}")))
    });
    let Err(Failure(status, why)) = outcome else { return Status::Ok };
    let _thread_is_ending = LAST_ERROR.try_with(|last| last.replace(c_text(why)));
    status
}

/// Frees a handle.
pub(crate) fn free<T>(handle: Option<Box<T>>) {
    guard(|| {
        drop(handle);
        Ok(())
    });
}

/// A message may quote its input, zero bytes and all.
pub(crate) fn c_text(text: impl Display) -> CString {
    CString::new(text.to_string().replace('\0', "\\0")).unwrap_or_default()
}

impl From<tidecast_receiver::Failure> for Failure {
    fn from(failure: tidecast_receiver::Failure) -> Self {
        use tidecast_receiver::Failure::{Incompatible, Refused, Untrusted};
        match failure {
            Refused(reason) => Status::from(reason).because(reason),
            Untrusted(why) => {
                Status::Untrusted.because(format!("the edges are not the profile's fleet: {why}"))
            }
            Incompatible => {
                Status::Incompatible.because("the edges speak another version of the protocol")
            }
        }
    }
}

impl From<Refusal> for Status {
    fn from(reason: Refusal) -> Self {
        match reason {
            Refusal::BadToken => Self::BadToken,
            Refusal::TokenExpired => Self::TokenExpired,
            Refusal::TokenNotYetValid => Self::TokenNotYetValid,
            Refusal::NotEntitled => Self::NotEntitled,
            Refusal::Revoked => Self::Revoked,
            Refusal::UnknownTitle => Self::UnknownTitle,
            Refusal::NotReleased => Self::NotReleased,
            Refusal::Withdrawn => Self::Withdrawn,
            Refusal::Lost => Self::Lost,
            Refusal::Replaced => Self::Replaced,
            Refusal::Outsider => Self::Outsider,
            _ => Self::Refused,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::CStr;
    use std::thread;

    use super::*;

    fn last_error() -> String {
        // SAFETY: it is copied before the next call.
        unsafe { CStr::from_ptr(tidecast_last_error()) }.to_str().unwrap().to_owned()
    }

    #[test]
    fn a_panic_becomes_a_status_with_its_message() {
        assert_eq!(guard(|| panic!("fixed")), Status::Internal);
        assert_eq!(last_error(), "a bug in Tidecast: fixed");
        let zero = '\0';
        assert_eq!(guard(|| panic!("with {zero}")), Status::Internal);
        assert_eq!(last_error(), "a bug in Tidecast: with \\0");
    }

    #[test]
    fn a_message_outlasts_successes_and_other_threads_failures() {
        guard(|| Err(Status::InUse.because("mine")));
        assert_eq!(guard(|| Ok(())), Status::Ok);
        thread::spawn(|| guard(|| Err(Status::Lost.because("theirs")))).join().unwrap();
        assert_eq!(last_error(), "mine");
    }
}
