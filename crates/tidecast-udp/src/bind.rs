//! Plain UDP sockets, set up as every part of Tidecast and its fabric needs them.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Socket, Type};

use crate::options;

/// Room for the largest UDP datagram.
pub const MAX_DATAGRAM: usize = 1 << 16;

/// Makes an unbound, non-blocking socket for the family of `address`, with buffers of up to `buffer` bytes.
fn open(address: SocketAddr, buffer: usize) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    // Only a privileged process may pass `rmem_max` and `wmem_max`. Any other gets what those allow.
    if setsockopt(&socket, sockopt::RcvBufForce, &buffer).is_err() {
        socket.set_recv_buffer_size(buffer)?;
    }
    if setsockopt(&socket, sockopt::SndBufForce, &buffer).is_err() {
        socket.set_send_buffer_size(buffer)?;
    }
    Ok(socket)
}

/// Binds a non-blocking socket, with buffers of up to `buffer` bytes.
pub fn bind(address: SocketAddr, buffer: usize) -> io::Result<UdpSocket> {
    let socket = open(address, buffer)?;
    bind_to(&socket, address)?;
    Ok(socket.into())
}

/// The same, for a socket that gets only the groups that it joins, with each packet's destination and age.
pub fn bind_for_groups(address: SocketAddr, buffer: usize) -> io::Result<UdpSocket> {
    let socket = open(address, buffer)?;
    // Everything on this machine listens on the groups' one port.
    socket.set_reuse_address(true)?;
    if address.is_ipv6() {
        socket.set_only_v6(true)?;
    }
    options::receive_own_groups(&socket, address.ip())?;
    options::receive_stamped_batches(&socket)?;
    bind_to(&socket, address)?;
    Ok(socket.into())
}

/// Binds `count` sockets that share one address, and fails if anything else holds it.
pub fn bind_shared(address: SocketAddr, count: usize, buffer: usize) -> io::Result<Vec<UdpSocket>> {
    share(address, count, || open(address, buffer))
}

/// The same, beside sockets of the other family on that port. `[::]` would otherwise take IPv4 too.
pub fn bind_one_family(
    address: SocketAddr,
    count: usize,
    buffer: usize,
) -> io::Result<Vec<UdpSocket>> {
    share(address, count, || {
        let socket = open(address, buffer)?;
        address.is_ipv6().then(|| socket.set_only_v6(true)).transpose()?;
        Ok(socket)
    })
}

fn share(
    address: SocketAddr,
    count: usize,
    open: impl Fn() -> io::Result<Socket>,
) -> io::Result<Vec<UdpSocket>> {
    // Sharing is switched on only after the first bind, so a second process can't quietly take half the traffic.
    let first = open()?;
    bind_to(&first, address)?;
    let first = UdpSocket::from(first);
    setsockopt(&first, sockopt::ReusePort, &(count > 1))?;
    let address = first.local_addr()?;
    let mut sockets = vec![first];
    for _ in 1..count {
        let socket = open()?;
        socket.set_reuse_port(true)?;
        bind_to(&socket, address)?;
        sockets.push(socket.into());
    }
    Ok(sockets)
}

fn bind_to(socket: &Socket, address: SocketAddr) -> io::Result<()> {
    socket
        .bind(&address.into())
        .map_err(|error| io::Error::new(error.kind(), format!("cannot bind {address}: {error}")))
}
