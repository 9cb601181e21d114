//! Keeps a socket that sends to groups working, whatever happens to its interface or comes back to it.

use std::io;
use std::net::{IpAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg};
use tidecast_wire::time::Time;

use super::{interface, options};
use crate::now;

/// How often it looks whether its interface's name stands for another interface.
const INTERFACE_CHECK: Duration = Duration::from_millis(250);
/// Bounds on what a flood of ICMP errors can cost one send: its attempts, and the reads after each.
const MAX_ATTEMPTS: usize = 16;
const MAX_ERRORS_READ: usize = 256;

/// The way by which a sender's multicast leaves.
pub(super) struct Outlet {
    name: Option<String>,
    index: u32,
    source: IpAddr,
    ttl: u8,
    next_check: Time,
}

impl Outlet {
    pub(super) fn new(
        socket: &UdpSocket,
        name: Option<&str>,
        source: IpAddr,
        ttl: u8,
    ) -> io::Result<Self> {
        let index = interface::index(name)?;
        options::report_dropped_sends(socket, source)?;
        options::send_multicast(socket, source, index, ttl)?;
        Ok(Self { name: name.map(str::to_owned), index, source, ttl, next_check: now() })
    }

    /// A VLAN or a bond that is taken down and brought up keeps its name, and gets a new index.
    pub(super) fn follow_interface(&mut self, socket: &UdpSocket) {
        if now() < self.next_check {
            return;
        }
        self.next_check = now() + INTERFACE_CHECK;
        if let Ok(index) = interface::index(self.name.as_deref())
            && index != self.index
            && options::send_multicast(socket, self.source, index, self.ttl).is_ok()
        {
            self.index = index;
        }
    }
}

/// Sends, and sends again if the failure was only the report of an earlier packet's fate.
///
/// A socket that hears of drops in its queue also has its next send failed by each ICMP error. One
/// narrow link far away would then take packets from every member of a channel.
pub(super) fn despite_icmp(
    socket: &UdpSocket,
    send: impl Fn() -> io::Result<usize>,
) -> io::Result<usize> {
    let mut outcome = send();
    for attempt in 1..MAX_ATTEMPTS {
        let Err(error) = &outcome else { break };
        let is_full = matches!(error.raw_os_error(), Some(libc::ENOBUFS | libc::EAGAIN));
        // The kernel may flag an error just after its report was read, so one more try is free.
        if is_full || !(discard_errors(socket) || attempt == 1) {
            break;
        }
        outcome = send();
    }
    outcome
}

/// Empties the socket's error queue, and returns whether any error came from the network.
fn discard_errors(socket: &UdpSocket) -> bool {
    let mut space = nix::cmsg_space!(libc::timespec, libc::sock_extended_err, libc::sockaddr_in6);
    let is_remote = |control| match control {
        ControlMessageOwned::Ipv4RecvErr(error, _) | ControlMessageOwned::Ipv6RecvErr(error, _) => {
            error.ee_origin != libc::SO_EE_ORIGIN_LOCAL
        }
        _ => false,
    };
    let read = |_| {
        let flags = MsgFlags::MSG_ERRQUEUE;
        let report = recvmsg::<()>(socket.as_raw_fd(), &mut [], Some(&mut space), flags).ok()?;
        Some(report.cmsgs().is_ok_and(|mut controls| controls.any(is_remote)))
    };
    (0..MAX_ERRORS_READ).map_while(read).filter(|is_remote| *is_remote).count() > 0
}
