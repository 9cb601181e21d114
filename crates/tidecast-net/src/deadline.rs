//! Stops a socket from sending after a deadline, wherever its thread was frozen.
//!
//! A thread that reads the clock and then sends can be stopped between the two. But the kernel runs the handler of a
//! signal that came meanwhile before the thread's next instruction. So a timer signals the thread at the deadline,
//! and the handler points the socket's descriptor at a file that is no socket.
#![allow(unsafe_code, reason = "no library wraps a timer whose signal carries a value safely")]

use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::{io, mem, ptr};

use nix::errno::Errno;
use rustix::event::{EventfdFlags, eventfd};
use tidecast_wire::time::Time;

/// It must be used and dropped by the thread that made it, while the socket's descriptor is open.
pub(crate) struct Deadline {
    timer: usize,
    descriptors: Box<Descriptors>,
}

struct Descriptors {
    /// The one that is sent through. It stands for one of the other two.
    used: RawFd,
    socket: OwnedFd,
    no_socket: OwnedFd,
}

impl Deadline {
    pub fn new(socket: BorrowedFd<'_>) -> io::Result<Self> {
        let descriptors = Box::new(Descriptors {
            used: socket.as_raw_fd(),
            socket: socket.try_clone_to_owned()?,
            no_socket: eventfd(0, EventfdFlags::CLOEXEC)?,
        });
        let mut timer = ptr::null_mut();
        // SAFETY: zeroes are valid for these structs, and the handler makes only a call that is safe in one.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = expire as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_RESTART;
            Errno::result(libc::sigaction(libc::SIGRTMIN(), &action, ptr::null_mut()))?;
            // A process inherits its blocked signals from whatever started it.
            let mut signals: libc::sigset_t = mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGRTMIN());
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, ptr::null_mut());
            let mut event: libc::sigevent = mem::zeroed();
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGRTMIN());
            event.sigev_notify_thread_id = libc::gettid();
            event.sigev_value.sival_ptr = (&raw const *descriptors).cast_mut().cast();
            Errno::result(libc::timer_create(libc::CLOCK_BOOTTIME, &mut event, &mut timer))?;
        }
        Ok(Self { timer: timer as usize, descriptors })
    }

    /// Lets the socket send until `deadline`.
    pub fn set(&self, deadline: Time) -> io::Result<()> {
        // Zero stops the timer, so that the last deadline can't undo the next line.
        self.set_timer(Time::default())?;
        self.descriptors.point_at(&self.descriptors.socket);
        self.set_timer(deadline)
    }

    fn set_timer(&self, Time(at): Time) -> io::Result<()> {
        let setting = libc::itimerspec {
            it_interval: libc::timespec { tv_sec: 0, tv_nsec: 0 },
            it_value: libc::timespec { tv_sec: at.as_secs() as _, tv_nsec: at.subsec_nanos() as _ },
        };
        // SAFETY: the timer exists until this is dropped.
        let outcome = unsafe {
            libc::timer_settime(self.timer as _, libc::TIMER_ABSTIME, &setting, ptr::null_mut())
        };
        Ok(Errno::result(outcome).map(drop)?)
    }
}

impl Drop for Deadline {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is not used again.
        unsafe { libc::timer_delete(self.timer as _) };
    }
}

impl Descriptors {
    fn point_at(&self, file: &OwnedFd) {
        // SAFETY: both are open, and `used` stays so for its owner.
        unsafe { libc::dup3(file.as_raw_fd(), self.used, libc::O_CLOEXEC) };
    }
}

extern "C" fn expire(_: libc::c_int, info: &libc::siginfo_t, _: *mut libc::c_void) {
    if info.si_code == libc::SI_TIMER {
        // SAFETY: only a `Deadline` has a timer with this signal, and its descriptors outlive that.
        let descriptors = unsafe { &*info.si_value().sival_ptr.cast::<Descriptors>() };
        descriptors.point_at(&descriptors.no_socket);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Ipv4Addr, UdpSocket};
    use std::time::Duration;

    use crate::{KernelSockets, Network, Sockets, now};

    #[test]
    fn a_deadline_holds_in_a_thread_that_began_with_its_signals_blocked() {
        // SAFETY: the set is filled before it is read, and only this thread's mask changes.
        unsafe {
            let mut signals: libc::sigset_t = std::mem::zeroed();
            libc::sigfillset(&mut signals);
            assert_eq!(libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut()), 0);
        }
        a_thread_that_wakes_after_its_deadline_sends_nothing_until_it_has_another();
    }

    #[test]
    fn a_thread_that_wakes_after_its_deadline_sends_nothing_until_it_has_another() {
        let listener = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let (to, brief) = (listener.local_addr().unwrap(), Duration::from_millis(10));
        let network = Network::Kernel { interface: Some("lo".into()), ttl: 0 };
        let mut sender = KernelSockets.sender(&network, to.ip()).unwrap();
        sender.set_send_deadline(now() + brief).unwrap();
        std::thread::sleep(10 * brief);
        sender.send(to, b"late", 0);
        sender.set_send_deadline(now() + Duration::from_hours(1)).unwrap();
        sender.send(to, b"good", 0);
        assert_eq!(sender.counters().send_failures, 1);
        let mut first = [0; 4];
        listener.recv(&mut first).unwrap();
        assert_eq!(&first, b"good");
    }
}
