//! Reading from a kernel socket: runs of packets, with their source, destination and arrival time.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;
use std::time::{Duration, SystemTime};

use nix::errno::Errno;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg};

use crate::bind::MAX_DATAGRAM;

/// Room for one read.
pub struct Reader {
    buffer: Vec<u8>,
    control: Vec<u8>,
}

/// What one read brought: one packet, or several that GRO joined.
pub struct Run<'a> {
    /// Their source.
    pub from: SocketAddr,
    /// Their destination, on a socket that has asked for that.
    pub to: Option<IpAddr>,
    /// The index of the interface that they came in by, on such a socket.
    pub interface: u32,
    /// How long ago they arrived, on a socket that has asked for that.
    pub age: Duration,
    /// Their payloads.
    pub packets: std::slice::ChunksMut<'a, u8>,
}

/// What the kernel says of a [`Run`].
#[derive(Clone, Copy)]
pub(crate) struct Envelope {
    from: SocketAddr,
    to: Option<IpAddr>,
    interface: u32,
    stamp: Option<Duration>,
    pub len: usize,
    segment_size: usize,
}

impl Default for Reader {
    fn default() -> Self {
        Self { buffer: vec![0; MAX_DATAGRAM], control: control_space() }
    }
}

impl Reader {
    /// Reads once. `None`: nothing is waiting.
    pub fn read(&mut self, socket: &UdpSocket) -> io::Result<Option<Run<'_>>> {
        let envelope = receive(socket, &mut self.buffer, &mut self.control)?;
        Ok(envelope.map(|envelope| envelope.open(&mut self.buffer)))
    }
}

impl Envelope {
    pub fn open(self, buffer: &mut [u8]) -> Run<'_> {
        let Self { from, to, interface, stamp, len, segment_size } = self;
        let packets = buffer[..len].chunks_mut(segment_size.max(1));
        Run { from, to, interface, age: stamp.map_or(Duration::ZERO, age_of), packets }
    }
}

pub(crate) fn control_space() -> Vec<u8> {
    nix::cmsg_space!(libc::timespec, libc::in6_pktinfo, i32)
}

pub(crate) fn receive(
    socket: &UdpSocket,
    buffer: &mut [u8],
    control: &mut [u8],
) -> io::Result<Option<Envelope>> {
    let mut parts = [IoSliceMut::new(buffer)];
    let message = match recvmsg::<SockaddrStorage>(
        socket.as_raw_fd(),
        &mut parts,
        Some(control),
        MsgFlags::empty(),
    ) {
        Ok(message) => message,
        Err(Errno::EAGAIN | Errno::EINTR) => return Ok(None),
        Err(error) => return Err(error.into()),
    };
    let from =
        message.address.as_ref().and_then(socket_address).ok_or(io::ErrorKind::InvalidData)?;
    let (len, mut segment_size, mut to, mut interface) = (message.bytes, message.bytes, None, 0);
    let mut stamp = None;
    for control in message.cmsgs()? {
        match control {
            ControlMessageOwned::UdpGroSegments(size) => segment_size = size as usize,
            ControlMessageOwned::ScmTimestampns(at) => stamp = Some(at.into()),
            ControlMessageOwned::Ipv4PacketInfo(info) => {
                to = Some(info.ipi_addr.s_addr.to_ne_bytes().into());
                interface = info.ipi_ifindex as u32;
            }
            ControlMessageOwned::Ipv6PacketInfo(info) => {
                (to, interface) = (Some(info.ipi6_addr.s6_addr.into()), info.ipi6_ifindex);
            }
            _ => {}
        }
    }
    Ok(Some(Envelope { from, to, interface, stamp, len, segment_size }))
}

/// The kernel stamps packets by the wall clock. Only their age is used, so a step of that clock misdates only the
/// packets that were waiting at the time.
fn age_of(stamp: Duration) -> Duration {
    (SystemTime::UNIX_EPOCH + stamp).elapsed().unwrap_or_default()
}

/// An address that the system has given, if it is of IPv4 or IPv6.
pub fn socket_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|&address| address.into());
    v4.or_else(|| address.as_sockaddr_in6().map(|&address| address.into()))
}
