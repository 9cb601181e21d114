//! A second process, which leaves a console's groups when the console stops running.
//!
//! The kernel answers a router's queries for a process that is stopped, so its layers would fill the
//! home's line for as long as anyone else wants them. Nothing in that process can act, and no socket
//! option lets a membership expire. So the console lends its sockets to a watchdog, again and again.
//! If it fails to, the watchdog leaves their groups and ends. A console that wakes finds that it has
//! ended, and joins afresh.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::IpAddr;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::process::{CommandExt, parent_id};
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::sockopt::{Timeout, set_socket_timeout};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};

use crate::udp::{MAX_WATCHED, options};

/// How often a console lends its sockets.
pub(super) const HEARTBEAT: Duration = Duration::from_millis(250);
/// So many may be missed by a console that the kernel does not show as stopped.
const PATIENCE: u32 = 8;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_WATCHED));

static COMMAND: OnceLock<fn() -> Command> = OnceLock::new();

/// Gives each of this process's downloads a watchdog, from its first join. `command` must start a
/// program that calls [`run_watchdog`]. Only the first call counts.
///
/// A download whose watchdog can't be started goes on without one.
pub fn use_watchdog(command: fn() -> Command) {
    COMMAND.get_or_init(|| command);
}

/// Watches the download that started this process, until that ends. If it is stopped, or hangs for 2 s,
/// this leaves its groups and returns.
pub fn run_watchdog() -> io::Result<()> {
    let (console, mut text) = (io::stdin(), vec![0; 1 << 16]);
    let (mut sockets, mut length, mut missed) = (Vec::<OwnedFd>::new(), 0, 0);
    loop {
        set_socket_timeout(&console, Timeout::Recv, sockets.first().map(|_| HEARTBEAT))?;
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let into = &mut [IoSliceMut::new(&mut text)];
        length = match recvmsg(&console, into, &mut control, RecvFlags::empty()) {
            Ok(message) if message.bytes == 0 => return Ok(()),
            Ok(message) => message.bytes,
            Err(Errno::AGAIN) if missed == PATIENCE || is_parent_stopped() => break,
            Err(Errno::AGAIN) => {
                missed += 1;
                continue;
            }
            Err(Errno::INTR) => continue,
            Err(error) => return Err(error.into()),
        };
        missed = 0;
        sockets.clear();
        if let Some(RecvAncillaryMessage::ScmRights(lent)) = control.drain().next() {
            sockets.extend(lent);
        }
    }
    let text = String::from_utf8_lossy(&text[..length]);
    let mut words = text.split(' ');
    let interface = words.next().unwrap_or_default().parse().map_err(io::Error::other)?;
    for group in words {
        let group = group.parse().map_err(io::Error::other)?;
        // Only the socket that has the group can leave it.
        let _ = sockets.iter().any(|it| options::leave_group(it, interface, group).is_ok());
    }
    Ok(())
}

fn is_parent_stopped() -> bool {
    let status = std::fs::read_to_string(format!("/proc/{}/status", parent_id()));
    status.is_ok_and(|status| status.contains("\nState:\tT"))
}

pub(super) struct Watchdog {
    process: Child,
    socket: OwnedFd,
}

/// Why a watchdog is gone.
#[derive(PartialEq)]
pub(super) enum Ended {
    LeftGroups,
    Failed,
}

impl Watchdog {
    pub fn start() -> Option<Self> {
        let mut command = COMMAND.get()?();
        let (socket, its) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
                .ok()?;
        // Ctrl-Z stops a whole process group.
        command.process_group(0).stdin(its).stdout(Stdio::null()).stderr(Stdio::null());
        Some(Self { process: command.spawn().ok()?, socket })
    }

    /// Lends it the sockets, in place of any before, and names their groups.
    pub fn lend<'a>(
        &mut self,
        sockets: &[BorrowedFd<'_>],
        interface: u32,
        groups: impl Iterator<Item = &'a IpAddr>,
    ) -> Result<(), Ended> {
        let text = groups.fold(interface.to_string(), |text, group| format!("{text} {group}"));
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(sockets));
        let flags = SendFlags::DONTWAIT | SendFlags::NOSIGNAL;
        match sendmsg(&self.socket, &[IoSlice::new(text.as_bytes())], &mut control, flags) {
            Err(Errno::PIPE | Errno::CONNRESET) => match self.process.wait() {
                Ok(status) if !status.success() => Err(Ended::Failed),
                // An application that ignores SIGCHLD gets no status.
                _ => Err(Ended::LeftGroups),
            },
            _ => Ok(()),
        }
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // Its copies of the sockets would keep their groups joined.
        if matches!(self.process.try_wait(), Ok(None)) {
            let _ = self.process.kill().and_then(|()| self.process.wait());
        }
    }
}

#[cfg(test)]
impl Watchdog {
    /// One that does nothing, and the socket on which it would be told.
    pub fn overheard() -> (Self, std::os::unix::net::UnixDatagram) {
        let (socket, its) = std::os::unix::net::UnixDatagram::pair().unwrap();
        its.set_nonblocking(true).unwrap();
        (Self { process: Command::new("true").spawn().unwrap(), socket: socket.into() }, its)
    }
}
