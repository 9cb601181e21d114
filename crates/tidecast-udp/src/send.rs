//! Sending with the options that only `sendmsg` takes.

use std::io::IoSlice;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};

/// Where one send goes, and how.
#[derive(Clone, Copy)]
pub struct Sending {
    /// Which of the host's addresses it comes from. With none, the socket or the route decides.
    pub from: Option<IpAddr>,
    /// Its destination.
    pub to: SocketAddr,
    /// The size of the packets that the kernel or the network card cuts it into, unless it is one packet.
    pub segment_size: Option<u16>,
}

impl Sending {
    /// Sends the parts, joined, in one call.
    pub fn send(self, socket: &UdpSocket, parts: &[IoSlice<'_>]) -> nix::Result<usize> {
        let (ipv4, ipv6);
        let source = match self.from {
            None => None,
            Some(IpAddr::V4(own)) => {
                let own = libc::in_addr { s_addr: u32::from_ne_bytes(own.octets()) };
                ipv4 = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: own, ipi_addr: own };
                Some(ControlMessage::Ipv4PacketInfo(&ipv4))
            }
            Some(IpAddr::V6(own)) => {
                let own = libc::in6_addr { s6_addr: own.octets() };
                ipv6 = libc::in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: own };
                Some(ControlMessage::Ipv6PacketInfo(&ipv6))
            }
        };
        let segments = self.segment_size.as_ref().map(ControlMessage::UdpGsoSegments);
        let control: &[_] = match (source, segments) {
            (Some(source), Some(segments)) => &[source, segments],
            (Some(only), None) | (None, Some(only)) => &[only],
            (None, None) => &[],
        };
        let to = SockaddrStorage::from(self.to);
        sendmsg(socket.as_raw_fd(), parts, control, MsgFlags::empty(), Some(&to))
    }
}
