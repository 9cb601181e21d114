//! Keeps a write to a dead connection from killing an application that has not chosen to ignore SIGPIPE.
//!
//! The TLS stream writes with `writev`, which has no `MSG_NOSIGNAL`.

#![allow(unsafe_code, reason = "no library that we use can take a pending signal without waiting")]

use std::mem::zeroed;
use std::ptr::null_mut;

/// While it lives, this thread's SIGPIPE is blocked. Any that was raised meanwhile is then discarded.
pub struct Shield {
    earlier_mask: libc::sigset_t,
    /// If so, that one is the application's.
    was_pending: bool,
}

impl Shield {
    pub fn raise() -> Self {
        // SAFETY: zeroes are an empty set, and both sets outlive the call.
        let earlier_mask = unsafe {
            let mut earlier = zeroed();
            libc::pthread_sigmask(libc::SIG_BLOCK, &only_sigpipe(), &raw mut earlier);
            earlier
        };
        Self { earlier_mask, was_pending: is_pending() }
    }
}

impl Drop for Shield {
    fn drop(&mut self) {
        // SAFETY: the sets outlive the calls, a time of zeroes does not wait, and the null pointers are optional.
        unsafe {
            if !self.was_pending && is_pending() {
                libc::sigtimedwait(&only_sigpipe(), null_mut(), &zeroed());
            }
            libc::pthread_sigmask(libc::SIG_SETMASK, &raw const self.earlier_mask, null_mut());
        }
    }
}

fn only_sigpipe() -> libc::sigset_t {
    // SAFETY: zeroes are an empty set, and the signal is a valid one.
    unsafe {
        let mut set = zeroed();
        libc::sigaddset(&raw mut set, libc::SIGPIPE);
        set
    }
}

fn is_pending() -> bool {
    // SAFETY: zeroes are an empty set, and each call is given that set alone.
    unsafe {
        let mut set = zeroed();
        libc::sigpending(&raw mut set);
        libc::sigismember(&raw const set, libc::SIGPIPE) == 1
    }
}
