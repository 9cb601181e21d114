//! The sockets at the repeater's end of every tunnel.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use nix::sys::socket::{ControlMessage, MsgFlags, SockaddrStorage, sendmsg};
use tidecast_amt::{Batch, Tunnel};
use tidecast_udp::options;

/// Every tunnel's packets count against the send buffer until they have left the machine.
const BUFFER: usize = 8 << 20;

pub(crate) struct Listener {
    /// For IPv4, and then for IPv6 if the system has that.
    pub sockets: Vec<UdpSocket>,
}

impl Listener {
    pub fn bind(port: u16) -> io::Result<Self> {
        let bind = |any: IpAddr| {
            let socket = tidecast_udp::bind_one_family((any, port).into(), 1, BUFFER)?.remove(0);
            options::receive_own_groups(&socket, any)?;
            options::receive_stamps(&socket)?;
            options::forbid_fragments(&socket, any)?;
            io::Result::Ok(socket)
        };
        let mut sockets = vec![bind(Ipv4Addr::UNSPECIFIED.into())?];
        match bind(Ipv6Addr::UNSPECIFIED.into()) {
            Err(error) if error.raw_os_error() == Some(libc::EAFNOSUPPORT) => {}
            ipv6 => sockets.push(ipv6?),
        }
        Ok(Self { sockets })
    }

    /// Sends one message.
    pub fn send(&self, tunnel: Tunnel, message: &[u8]) -> nix::Result<()> {
        self.send_parts(tunnel, &[IoSlice::new(message)], 0)
    }

    /// Sends a batch in one call, for the network card or the kernel to cut up.
    pub fn send_batch(&self, Batch { tunnel, parts, size }: Batch<'_>) -> nix::Result<()> {
        match self.send_parts(tunnel, parts, size as u16) {
            // Linux refuses that through IPsec, and in older versions on a card that makes no checksums.
            Err(Errno::EIO) => {
                let mut messages = parts.iter().flat_map(|part| part.chunks(size));
                messages.try_for_each(|message| self.send(tunnel, message))
            }
            outcome => outcome,
        }
    }

    fn send_parts(&self, tunnel: Tunnel, parts: &[IoSlice<'_>], cut_at: u16) -> nix::Result<()> {
        let (ipv4, ipv6);
        let source = match tunnel.relay {
            IpAddr::V4(own) => {
                let own = libc::in_addr { s_addr: u32::from_ne_bytes(own.octets()) };
                ipv4 = libc::in_pktinfo { ipi_ifindex: 0, ipi_spec_dst: own, ipi_addr: own };
                ControlMessage::Ipv4PacketInfo(&ipv4)
            }
            IpAddr::V6(own) => {
                let own = libc::in6_addr { s6_addr: own.octets() };
                ipv6 = libc::in6_pktinfo { ipi6_ifindex: 0, ipi6_addr: own };
                ControlMessage::Ipv6PacketInfo(&ipv6)
            }
        };
        let socket = self.sockets[usize::from(tunnel.relay.is_ipv6())].as_raw_fd();
        let control = [source, ControlMessage::UdpGsoSegments(&cut_at)];
        let to = SockaddrStorage::from(tunnel.gateway);
        sendmsg(socket, parts, &control, MsgFlags::empty(), Some(&to)).map(drop)
    }
}
