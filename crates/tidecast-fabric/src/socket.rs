//! A socket on the fabric: packets travel in frames, to and from this machine's fabric node.

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, recv, sendmsg_addr};
use tidecast_net::{
    Attachment, Datagram, KernelSockets, Network, Socket, SocketCounters, Sockets, Transport,
    Waker, now, udp,
};
use tidecast_wire::time::Time;

use crate::frame::{
    ANY_LINE, Entry, Gaps, Header, Join, Kind, MAX_GROUPS, MAX_PAYLOAD, MAX_SOURCES, Malformed,
    Packets, Party, Table,
};

/// The kernel doubles this, which then holds over 100 ms of a gigabit line.
const SOCKET_BUFFER: usize = 8 << 20;
const FRAMES_PER_RECEIVE: usize = 16;
/// How often joins are repeated until the node confirms them.
const REPEAT_JOINS: Duration = Duration::from_millis(200);
/// A process that leaves a frame unread this long is paused or stalled, and not merely short of CPU.
const STALL: Duration = Duration::from_secs(1);

/// Opens sockets on the fabric if that is the network named, and the kernel's otherwise.
pub struct FabricSockets;

impl Sockets for FabricSockets {
    fn console(&self, network: &Network, toward: SocketAddr) -> io::Result<Socket> {
        let Network::Fabric(_) = network else { return KernelSockets.console(network, toward) };
        Socket::new(AttachedSocket::console(network)?)
    }

    fn edge(&self, network: &Network, address: SocketAddr, shards: u8) -> io::Result<Vec<Socket>> {
        let Network::Fabric(at) = network else {
            return KernelSockets.edge(network, address, shards);
        };
        let address = ipv4(address.ip())?;
        let open = |shard| AttachedSocket::attach(at, Party::Edge { address, shard, shards });
        (0..shards).map(|shard| Socket::new(open(shard)?)).collect()
    }

    fn dual_stack_edge(
        &self,
        network: &Network,
        addresses: [SocketAddr; 2],
        shards: u8,
    ) -> io::Result<Vec<Socket>> {
        if let Network::Fabric(_) = network {
            ipv4(addresses[1].ip())?;
        }
        KernelSockets.dual_stack_edge(network, addresses, shards)
    }

    fn sender(&self, network: &Network, source: IpAddr) -> io::Result<Socket> {
        let Network::Fabric(at) = network else { return KernelSockets.sender(network, source) };
        Socket::new(AttachedSocket::attach(at, Party::Sender(ipv4(source)?))?)
    }
}

/// What is under a socket on the fabric.
pub struct AttachedSocket {
    socket: UdpSocket,
    node: SocketAddr,
    /// The next frame's header, but for its kind and time.
    header: Header,
    table: Table,
    payloads: Vec<u8>,
    incoming: Vec<u8>,
    joins: Vec<Join>,
    /// When to send the joins again, while the node has not confirmed them.
    repeat_joins_at: Option<Time>,
    gaps: Gaps,
    /// Whether the frames now being read piled up during a stall.
    catching_up: bool,
    counters: SocketCounters,
}

impl AttachedSocket {
    /// Attaches to a console's line.
    pub fn console(network: &Network) -> io::Result<Self> {
        let Network::Fabric(at) = network else { return Err(io::ErrorKind::Unsupported.into()) };
        Self::attach(at, Party::Console(at.line.unwrap_or(ANY_LINE)))
    }

    /// As [`Transport::receive`], with each multicast packet's group, which a repeater needs.
    pub fn receive_with_groups(
        &mut self,
        waker: &Waker,
        deadline: Time,
        each: &mut dyn FnMut(Option<Ipv4Addr>, Datagram<'_>),
    ) -> io::Result<bool> {
        self.flush();
        let deadline = self.repeat_joins_at.map_or(deadline, |repeat| repeat.min(deadline));
        let readable = waker.wait([self.socket.as_fd()].into_iter(), deadline - now())? != 0;
        let mut frames = 0;
        while readable && frames < FRAMES_PER_RECEIVE {
            self.incoming.clear();
            match recv(&self.socket, spare_capacity(&mut self.incoming), RecvFlags::empty()) {
                Ok(_) => self.counters.discarded += u64::from(self.hand_over(each).is_err()),
                Err(Errno::AGAIN | Errno::INTR) => break,
                Err(error) => return Err(error.into()),
            }
            frames += 1;
        }
        if self.repeat_joins_at.is_some_and(|repeat| repeat <= now()) {
            self.send_joins();
        }
        Ok(frames == FRAMES_PER_RECEIVE)
    }

    fn attach(attachment: &Attachment, party: Party) -> io::Result<Self> {
        if !ipv4(attachment.node.ip())?.is_loopback() {
            return Err(io::Error::new(
                io::ErrorKind::InvalidInput,
                "a fabric node's address must be on loopback",
            ));
        }
        let mut socket = Self {
            socket: udp::bind((Ipv4Addr::LOCALHOST, 0).into(), SOCKET_BUFFER)?,
            node: attachment.node,
            header: Header::new(attachment.fabric, Kind::Packets, party, rand::random()),
            table: Table::default(),
            payloads: Vec::new(),
            // Never zeroed, so a slow line's small frames touch only its first pages.
            incoming: Vec::with_capacity(udp::MAX_DATAGRAM),
            joins: Vec::new(),
            repeat_joins_at: None,
            gaps: Gaps::default(),
            catching_up: false,
            counters: SocketCounters::default(),
        };
        if !matches!(party, Party::Sender(_)) {
            socket.joins_changed();
        }
        Ok(socket)
    }

    fn hand_over(
        &mut self,
        each: &mut dyn FnMut(Option<Ipv4Addr>, Datagram<'_>),
    ) -> Result<(), Malformed> {
        let header = Header::decode(&self.incoming, self.header.fabric)?;
        if header.kind != Kind::Packets || header.session != self.header.session {
            return Err(Malformed::Foreign);
        }
        let mut packets = Packets::check(&self.incoming)?;
        if header.joins_version == self.header.joins_version {
            self.repeat_joins_at = None;
        }
        self.account_for_losses(&header, packets.remaining());
        while let Some((entry, payload)) = packets.next(&self.incoming) {
            each(
                entry.group,
                Datagram {
                    from: entry.address.into(),
                    multicast: entry.group.is_some(),
                    arrived: Time(Duration::from_nanos(entry.arrived)),
                    bytes: &mut self.incoming[payload],
                },
            );
        }
        Ok(())
    }

    /// Tells the node of packets that overflowed this socket, and whether the process was reading at the time.
    fn account_for_losses(&mut self, header: &Header, count: usize) {
        let stale = now() - Time(Duration::from_nanos(header.sent)) >= STALL;
        let missing = self.gaps.note(header.sequence, count) as u32;
        let total = if stale || self.catching_up {
            &mut self.header.stalled
        } else {
            &mut self.header.overrun
        };
        *total = total.saturating_add(missing);
        // The gap lies behind all that the socket held, so a stall's account stays open until the gap or a fresh frame.
        let fresh = now() - Time(Duration::from_nanos(header.sent)) < STALL / 20;
        self.catching_up = stale || (self.catching_up && !fresh);
        if missing > 0 {
            self.send_joins();
        }
    }

    fn joins_changed(&mut self) {
        self.header.joins_version = self.header.joins_version.wrapping_add(1);
        self.send_joins();
    }

    fn send_joins(&mut self) {
        let body = postcard::to_stdvec(&self.joins).expect("joins always encode");
        // A failure is made good by the next repeat.
        let _ = self.send_frame(Kind::Joins, &body, &[]);
        self.repeat_joins_at = Some(now() + REPEAT_JOINS);
    }

    fn send_frame(&self, kind: Kind, table: &[u8], payloads: &[u8]) -> rustix::io::Result<usize> {
        let header = Header { kind, sent: crate::frame::nanos_now(), ..self.header }.encode();
        let parts = [IoSlice::new(&header), IoSlice::new(table), IoSlice::new(payloads)];
        sendmsg_addr(
            &self.socket,
            &self.node,
            &parts,
            &mut SendAncillaryBuffer::default(),
            SendFlags::empty(),
        )
    }
}

impl Transport for AttachedSocket {
    fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize) {
        for packet in packets.chunks(segment_size) {
            let (SocketAddr::V4(address), ..=MAX_PAYLOAD) = (to, packet.len()) else {
                self.counters.count_failures(1, Errno::MSGSIZE.raw_os_error());
                continue;
            };
            let entry = Entry {
                address,
                group: Some(*address.ip()).filter(Ipv4Addr::is_multicast),
                arrived: 0,
                len: packet.len() as u16,
            };
            while !self.table.push(entry) {
                self.flush();
            }
            self.payloads.extend_from_slice(packet);
        }
    }

    fn flush(&mut self) {
        let count = self.table.count() as u64;
        if count == 0 {
            return;
        }
        if let Err(error) = self.send_frame(Kind::Packets, self.table.as_bytes(), &self.payloads) {
            self.counters.count_failures(count, error.raw_os_error());
        }
        self.header.sequence += count;
        self.discard();
    }

    fn sending_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.socket.as_fd())
    }

    fn discard(&mut self) {
        self.table.clear();
        self.payloads.clear();
    }

    fn join(&mut self, group: SocketAddr, sources: &[IpAddr]) -> io::Result<()> {
        let group = ipv4(group.ip())?;
        let sources = sources.iter().copied().map(ipv4).collect::<io::Result<Vec<_>>>()?;
        let others = self.joins.iter().filter(|join| join.group != group).count();
        if others >= MAX_GROUPS || sources.len() > MAX_SOURCES {
            return Err(Errno::NOBUFS.into());
        }
        match self.joins.iter_mut().find(|join| join.group == group) {
            Some(join) => join.sources = sources,
            None => self.joins.push(Join { serial: self.header.joins_version, group, sources }),
        }
        self.joins_changed();
        Ok(())
    }

    fn leave(&mut self, group: SocketAddr) {
        if let Some(index) = self.joins.iter().position(|join| join.group == group.ip()) {
            self.joins.remove(index);
            self.joins_changed();
        }
    }

    fn receive(
        &mut self,
        waker: &Waker,
        deadline: Time,
        each: &mut dyn FnMut(Datagram<'_>),
    ) -> io::Result<bool> {
        self.receive_with_groups(waker, deadline, &mut |_, datagram| each(datagram))
    }

    fn batches_multicast(&self) -> bool {
        true
    }

    fn counters(&self) -> SocketCounters {
        self.counters
    }
}

impl Drop for AttachedSocket {
    fn drop(&mut self) {
        self.flush();
        // If this is lost, the node finds the port closed soon after.
        let _ = self.send_frame(Kind::Goodbye, &[], &[]);
    }
}

fn ipv4(address: IpAddr) -> io::Result<Ipv4Addr> {
    match address {
        IpAddr::V4(address) => Ok(address),
        IpAddr::V6(_) => {
            Err(io::Error::new(io::ErrorKind::Unsupported, "the fabric carries only IPv4"))
        }
    }
}
