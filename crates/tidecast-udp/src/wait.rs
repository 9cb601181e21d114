//! Waiting for sockets, a deadline or another thread.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;

/// The most sockets that one wait can watch.
pub const MAX_WATCHED: usize = 16;

/// Keeps a far deadline within what the kernel's timeout can hold.
const LONGEST_WAIT: Duration = Duration::from_secs(3600);

/// Ends a socket's wait from another thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<OwnedFd>);

impl Waker {
    /// Makes a waker that no one waits on yet.
    pub fn new() -> io::Result<Self> {
        Ok(Self(Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)))
    }

    /// Ends the current wait, or else the next one.
    pub fn wake(&self) {
        // This fails only when the counter is full, and then a wake is pending anyway.
        let _ = rustix::io::write(&self.0, &1u64.to_ne_bytes());
    }

    /// It is readable from a wake until [`Self::clear`].
    pub(crate) fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }

    pub(crate) fn clear(&self) {
        let _fails_if_it_is_clear = rustix::io::read(&self.0, &mut [0; 8]);
    }

    /// Waits for a wake, the timeout, or one of up to 16 `sockets`. Bit `i` of the result: socket `i` is readable.
    pub fn wait<'a>(
        &'a self,
        sockets: impl Iterator<Item = BorrowedFd<'a>>,
        timeout: Duration,
    ) -> io::Result<u32> {
        let mut watched: [PollFd; MAX_WATCHED + 1] =
            std::array::from_fn(|_| PollFd::from_borrowed_fd(self.0.as_fd(), PollFlags::IN));
        let mut count = 1;
        for socket in sockets {
            watched[count] = PollFd::from_borrowed_fd(socket, PollFlags::IN);
            count += 1;
        }
        self.poll(&mut watched[..count], timeout)
    }

    /// Waits for a wake, or until `socket` can be written to or has failed. Returns whether it was the socket.
    pub fn wait_to_write(&self, socket: BorrowedFd<'_>) -> io::Result<bool> {
        let own = PollFd::from_borrowed_fd(self.0.as_fd(), PollFlags::IN);
        let mut watched = [own, PollFd::from_borrowed_fd(socket, PollFlags::OUT)];
        Ok(self.poll(&mut watched, LONGEST_WAIT)? != 0)
    }

    /// The first of `watched` is the waker's own.
    fn poll(&self, watched: &mut [PollFd<'_>], timeout: Duration) -> io::Result<u32> {
        let timeout =
            Timespec::try_from(timeout.min(LONGEST_WAIT)).expect("an hour fits in a timespec");
        match poll(watched, Some(&timeout)) {
            Ok(_) => {}
            Err(Errno::INTR) => return Ok(0),
            Err(error) => return Err(error.into()),
        }
        if !watched[0].revents().is_empty() {
            rustix::io::read(&self.0, &mut [0; 8])?;
        }
        Ok(watched[1..]
            .iter()
            .rev()
            .fold(0, |ready, socket| ready << 1 | u32::from(!socket.revents().is_empty())))
    }
}
