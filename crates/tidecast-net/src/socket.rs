//! The one interface through which edges and consoles reach the network.

use std::io;
use std::net::{IpAddr, SocketAddr};

use tidecast_wire::time::Time;

use crate::deadline::Deadline;
use crate::{Transport, Waker, now};

/// Tells one network from another, by the interface and the router that lead out of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkId(pub String);

/// A datagram socket that can join source-specific groups. It belongs to one thread.
pub struct Socket {
    /// It comes first, so that it is dropped before the descriptor is closed.
    deadline: Option<Deadline>,
    transport: Box<dyn Transport>,
    waker: Waker,
    /// Whether the last receive reached its bound, and so may have left packets waiting.
    behind: bool,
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
    /// Whether the interface speaks a version of IGMP or MLD that can't ask for a source.
    pub joins_name_no_source: bool,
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
    /// Counts packets that could not be sent, for the system's error number `error`.
    pub fn count_failures(&mut self, packets: u64, error: i32) {
        self.send_failures += packets;
        self.last_send_error = error;
    }
}

impl Socket {
    /// A socket on a transport.
    pub fn new(transport: impl Transport + 'static) -> io::Result<Self> {
        Ok(Self {
            deadline: None,
            transport: Box::new(transport),
            waker: Waker::new()?,
            behind: false,
        })
    }

    /// The same socket, on a transport that is built around its own.
    pub fn wrap<T: Transport + 'static>(
        self,
        around: impl FnOnce(Box<dyn Transport>) -> T,
    ) -> Self {
        Self { transport: Box::new(around(self.transport)), ..self }
    }

    /// Marks what it sends with a Differentiated Services code point.
    pub fn set_dscp(&self, dscp: u8) -> io::Result<()> {
        self.transport.set_dscp(dscp)
    }

    /// Sends `packets`, cut every `segment_size` bytes; the last may be shorter.
    ///
    /// They may wait for [`flush`](Self::flush). Failures are counted, as loss is normal.
    pub fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize) {
        let segment_size = if segment_size == 0 { packets.len().max(1) } else { segment_size };
        self.transport.send(to, packets, segment_size)
    }

    /// The most bytes that should be in flight to an address, if the way there is one that knows.
    pub fn send_window(&self, to: SocketAddr) -> Option<u64> {
        self.transport.send_window(to)
    }

    /// Makes a sender's sends fail after `deadline`, even one that its thread was frozen in the middle of.
    pub fn set_send_deadline(&mut self, deadline: Time) -> io::Result<()> {
        if let Some(timer) = &self.deadline {
            return timer.set(deadline);
        }
        let descriptor = self.transport.sending_descriptor().ok_or(io::ErrorKind::Unsupported)?;
        self.deadline.insert(Deadline::new(descriptor)?).set(deadline)
    }

    /// Sends whatever is waiting.
    pub fn flush(&mut self) {
        self.transport.flush();
    }

    /// Whether packets that it has sent are still in this machine, waiting for the port.
    pub fn is_queueing(&self) -> bool {
        self.transport.is_queueing()
    }

    /// Drops whatever is waiting.
    pub fn discard(&mut self) {
        self.transport.discard();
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
        self.transport.join(group, &sources)
    }

    /// Leaves `group`. Only packets that had already arrived may still be handed over.
    pub fn leave(&mut self, group: SocketAddr) {
        self.transport.leave(group)
    }

    /// How much memory the kernel lets waiting packets take, if it has such a limit for this socket.
    pub fn receive_buffer(&self) -> Option<usize> {
        self.transport.receive_buffer()
    }

    /// The first router on the way to `host`, with no port. A host on this machine or subnet has none.
    pub fn router_toward(&self, host: IpAddr) -> Option<SocketAddr> {
        self.transport.router_toward(host)
    }

    /// The network by which `host` is reached. A host on this machine has none.
    pub fn network_toward(&self, host: IpAddr) -> Option<NetworkId> {
        self.transport.network_toward(host)
    }

    /// Asks the system about the way that multicast takes here.
    pub fn multicast_path(&self) -> MulticastPath {
        self.transport.multicast_path()
    }

    /// Flushes, waits for a packet, the deadline or a wake, and hands over a bounded amount of what is waiting.
    ///
    /// It may return early with nothing.
    pub fn receive(
        &mut self,
        deadline: Time,
        each: &mut dyn FnMut(Datagram<'_>),
    ) -> io::Result<()> {
        self.behind = self.transport.receive(&self.waker, deadline, each)?;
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

    /// Whether the last [`receive`](Self::receive) may have left packets waiting.
    pub fn is_behind(&self) -> bool {
        self.behind
    }

    /// Whether multicast already comes in batches, so that [`gather`](Self::gather) would only
    /// add a wake.
    pub fn batches_multicast(&self) -> bool {
        self.transport.batches_multicast()
    }

    /// A handle with which another thread ends the current or next [`receive`](Self::receive).
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// What this socket has had to throw away.
    pub fn counters(&self) -> SocketCounters {
        self.transport.counters()
    }
}
