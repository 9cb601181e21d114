//! What a network must provide to carry Tidecast.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::BorrowedFd;

use tidecast_wire::time::Time;

use crate::{Datagram, MulticastPath, Network, Socket, SocketCounters, Waker};

/// Opens sockets on the network that a profile or config names.
pub trait Sockets: Sync {
    /// Opens a console's socket, in the address family of the edge `toward`. The kernel's sends to the other too.
    fn console(&self, network: &Network, toward: SocketAddr) -> io::Result<Socket>;
    /// Opens `shards` sockets on one address. Arrivals are spread over them by source address.
    fn edge(&self, network: &Network, address: SocketAddr, shards: u8) -> io::Result<Vec<Socket>>;
    /// The same, but each socket has an address in both families.
    fn dual_stack_edge(
        &self,
        _: &Network,
        _: [SocketAddr; 2],
        _shards: u8,
    ) -> io::Result<Vec<Socket>> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "this network has one address family"))
    }
    /// Opens a socket that sends to groups from `source`.
    fn sender(&self, network: &Network, source: IpAddr) -> io::Result<Socket>;
}

/// What is under a [`Socket`], which checks the arguments and describes each method.
pub trait Transport: Send {
    /// See [`Socket::send`].
    fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize);
    /// See [`Socket::flush`].
    fn flush(&mut self) {}
    /// The descriptor through which it sends to groups, for [`Socket::set_send_deadline`].
    fn sending_descriptor(&self) -> Option<BorrowedFd<'_>> {
        None
    }
    /// See [`Socket::send_window`].
    fn send_window(&self, _to: SocketAddr) -> Option<u64> {
        None
    }
    /// See [`Socket::is_queueing`].
    fn is_queueing(&self) -> bool {
        false
    }
    /// See [`Socket::discard`].
    fn discard(&mut self) {}
    /// See [`Socket::join`].
    fn join(&mut self, group: SocketAddr, sources: &[IpAddr]) -> io::Result<()>;
    /// See [`Socket::leave`].
    fn leave(&mut self, group: SocketAddr);
    /// See [`Socket::receive`]. Returns whether it stopped for its bound.
    fn receive(
        &mut self,
        waker: &Waker,
        deadline: Time,
        each: &mut dyn FnMut(Datagram<'_>),
    ) -> io::Result<bool>;
    /// See [`Socket::counters`].
    fn counters(&self) -> SocketCounters;
    /// See [`Socket::batches_multicast`].
    fn batches_multicast(&self) -> bool {
        false
    }
    /// See [`Socket::set_dscp`].
    fn set_dscp(&self, _dscp: u8) -> io::Result<()> {
        Ok(())
    }
    /// See [`Socket::receive_buffer`].
    fn receive_buffer(&self) -> Option<usize> {
        None
    }
    /// See [`Socket::router_toward`].
    fn router_toward(&self, _host: IpAddr) -> Option<SocketAddr> {
        None
    }
    /// See [`Socket::network_toward`].
    fn network_toward(&self, _host: IpAddr) -> Option<crate::NetworkId> {
        None
    }
    /// See [`Socket::multicast_path`].
    fn multicast_path(&self) -> MulticastPath {
        MulticastPath::default()
    }
}
