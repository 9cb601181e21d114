//! The sockets at the repeater's end of every tunnel.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

use nix::errno::Errno;
use tidecast_amt::{Batch, Tunnel};
use tidecast_udp::{Sending, options};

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
        self.send_parts(tunnel, &[IoSlice::new(message)], None)
    }

    /// Sends a batch in one call, for the network card or the kernel to cut up.
    pub fn send_batch(&self, Batch { tunnel, parts, size }: Batch<'_>) -> nix::Result<()> {
        match self.send_parts(tunnel, parts, Some(size as u16)) {
            // Linux refuses that through IPsec, and in older versions on a card that makes no checksums.
            Err(Errno::EIO) => {
                let mut messages = parts.iter().flat_map(|part| part.chunks(size));
                messages.try_for_each(|message| self.send(tunnel, message))
            }
            outcome => outcome,
        }
    }

    fn send_parts(
        &self,
        tunnel: Tunnel,
        parts: &[IoSlice<'_>],
        segment_size: Option<u16>,
    ) -> nix::Result<()> {
        let socket = &self.sockets[usize::from(tunnel.relay.is_ipv6())];
        Sending { from: Some(tunnel.relay), to: tunnel.gateway, segment_size }
            .send(socket, parts)
            .map(drop)
    }
}
