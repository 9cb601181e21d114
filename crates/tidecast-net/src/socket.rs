//! The one interface through which edges and consoles reach the network.

use std::io;
use std::net::{IpAddr, SocketAddr};

use tidecast_wire::time::Time;

use crate::attached::AttachedSocket;
use crate::kernel::KernelSocket;
use crate::wait::Waker;
use crate::{Network, now};

/// A datagram socket that can join source-specific groups. It belongs to one thread.
pub struct Socket {
    backend: Backend,
    waker: Waker,
    /// Whether the last receive reached its bound, and so may have left packets waiting.
    behind: bool,
}

enum Backend {
    Kernel(KernelSocket),
    Fabric(AttachedSocket),
}

/// One received packet.
#[derive(Debug)]
pub struct Datagram<'a> {
    /// Who sent it.
    pub from: SocketAddr,
    /// Whether it came through a joined group.
    pub multicast: bool,
    /// When its last bit came off the line, which may be well before it was read.
    pub arrived: Time,
    /// Its payload, which may be decrypted in place.
    pub bytes: &'a mut [u8],
}

/// What the system says of the way that multicast takes to a console. A simulated one says nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MulticastPath {
    /// The interface on which groups are joined.
    pub interface: Option<String>,
    /// The interface that leads to their sources.
    pub toward_edges: Option<String>,
    /// All the multicast that has reached this machine, whether or not its firewall let it in.
    pub multicast_bytes: u64,
}

/// What a socket has had to throw away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SocketCounters {
    /// Packets that could not be sent.
    pub send_failures: u64,
    /// The system's error number for the last of them.
    pub last_send_error: i32,
    /// Datagrams that were malformed, or not meant for this socket.
    pub discarded: u64,
}

impl SocketCounters {
    pub(crate) fn count_failures(&mut self, packets: u64, error: i32) {
        self.send_failures += packets;
        self.last_send_error = error;
    }
}

impl Socket {
    /// Opens a console's socket, in the address family of the edge `toward`.
    pub fn console(network: &Network, toward: SocketAddr) -> io::Result<Self> {
        Self::new(match network {
            Network::Kernel { interface, .. } => {
                Backend::Kernel(KernelSocket::console(interface.as_deref(), toward)?)
            }
            Network::Fabric(attachment) => Backend::Fabric(AttachedSocket::console(attachment)?),
        })
    }

    /// Opens `shards` sockets on one address. Arrivals are spread over them by source address.
    pub fn edge(network: &Network, address: SocketAddr, shards: usize) -> io::Result<Vec<Self>> {
        let shards = u8::try_from(shards).ok().filter(|&shards| shards > 0).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidInput, "an edge has from 1 to 255 sockets")
        })?;
        match network {
            Network::Kernel { .. } => KernelSocket::edge(address, shards)?
                .into_iter()
                .map(Backend::Kernel)
                .map(Self::new)
                .collect(),
            Network::Fabric(attachment) => (0..shards)
                .map(|shard| {
                    Self::new(Backend::Fabric(AttachedSocket::edge(
                        attachment, address, shard, shards,
                    )?))
                })
                .collect(),
        }
    }

    /// Opens a socket that sends to groups from `source`.
    pub fn sender(network: &Network, source: IpAddr) -> io::Result<Self> {
        Self::new(match network {
            Network::Kernel { interface, ttl } => {
                Backend::Kernel(KernelSocket::sender(interface.as_deref(), *ttl, source)?)
            }
            Network::Fabric(attachment) => {
                Backend::Fabric(AttachedSocket::sender(attachment, source)?)
            }
        })
    }

    /// Marks what it sends with a Differentiated Services code point. The fabric has no classes.
    pub fn set_dscp(&self, dscp: u8) -> io::Result<()> {
        match &self.backend {
            Backend::Kernel(socket) => socket.set_dscp(dscp),
            Backend::Fabric(_) => Ok(()),
        }
    }

    fn new(backend: Backend) -> io::Result<Self> {
        Ok(Self { backend, waker: Waker::new()?, behind: false })
    }

    /// Sends `packets`, cut every `segment_size` bytes; the last may be shorter.
    ///
    /// They may wait for [`flush`](Self::flush). Failures are counted, as loss is normal.
    pub fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize) {
        let segment_size = if segment_size == 0 { packets.len().max(1) } else { segment_size };
        match &mut self.backend {
            Backend::Kernel(socket) => socket.send(to, packets, segment_size),
            Backend::Fabric(socket) => socket.send(to, packets, segment_size),
        }
    }

    /// Sends whatever is waiting.
    pub fn flush(&mut self) {
        if let Backend::Fabric(socket) = &mut self.backend {
            socket.flush();
        }
    }

    /// Drops whatever is waiting.
    pub fn discard(&mut self) {
        if let Backend::Fabric(socket) = &mut self.backend {
            socket.discard();
        }
    }

    /// Joins `group` for each of `sources` in order, so that the first get what room there is. If
    /// the group is joined already, its sources change, and those that stay are not interrupted.
    ///
    /// Success does not mean that anything will arrive: networks ignore joins silently.
    pub fn join(&mut self, group: SocketAddr, sources: &[IpAddr]) -> io::Result<()> {
        if !group.ip().is_multicast() || sources.is_empty() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "a join needs a multicast group and a source",
            ));
        }
        if sources.iter().any(|source| source.is_ipv4() != group.is_ipv4()) {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "a source is not in its group's address family",
            ));
        }
        let firsts =
            sources.iter().enumerate().filter(|(at, source)| !sources[..*at].contains(source));
        let sources: Vec<_> = firsts.map(|(_, source)| *source).collect();
        match &mut self.backend {
            Backend::Kernel(socket) => socket.join(group, &sources),
            Backend::Fabric(socket) => socket.join(group, &sources),
        }
    }

    /// Leaves `group`. Only packets that had already arrived may still be handed over.
    pub fn leave(&mut self, group: SocketAddr) {
        match &mut self.backend {
            Backend::Kernel(socket) => socket.leave(group),
            Backend::Fabric(socket) => socket.leave(group),
        }
    }

    /// How much memory the kernel lets waiting packets take, if it has such a limit for this socket.
    pub fn receive_buffer(&self) -> Option<usize> {
        match &self.backend {
            Backend::Kernel(socket) => socket.receive_buffer(),
            Backend::Fabric(_) => None,
        }
    }

    /// Asks the system about the way that multicast takes here.
    pub fn multicast_path(&self) -> MulticastPath {
        match &self.backend {
            Backend::Kernel(socket) => socket.multicast_path(),
            Backend::Fabric(_) => MulticastPath::default(),
        }
    }

    /// Flushes, waits for a packet, the deadline or a wake, and hands over a bounded amount of what is waiting.
    ///
    /// It may return early with nothing.
    pub fn receive(
        &mut self,
        deadline: Time,
        each: &mut dyn FnMut(Datagram<'_>),
    ) -> io::Result<()> {
        self.behind = match &mut self.backend {
            Backend::Kernel(socket) => socket.receive(&self.waker, deadline, each)?,
            Backend::Fabric(socket) => socket.receive(&self.waker, deadline, each)?,
        };
        Ok(())
    }

    /// Flushes, and lets packets gather until a time, since a wake costs more than several packets.
    ///
    /// It does not wait if the last [`receive`](Self::receive) left some behind.
    pub fn gather(&mut self, until: Time) {
        self.flush();
        if !self.behind {
            std::thread::sleep(until - now());
        }
    }

    /// Whether multicast already comes in batches, so that [`gather`](Self::gather) would only
    /// add a wake.
    pub fn batches_multicast(&self) -> bool {
        matches!(self.backend, Backend::Fabric(_))
    }

    /// A handle with which another thread ends the current or next [`receive`](Self::receive).
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// What this socket has had to throw away.
    pub fn counters(&self) -> SocketCounters {
        match &self.backend {
            Backend::Kernel(socket) => socket.counters,
            Backend::Fabric(socket) => socket.counters,
        }
    }
}
