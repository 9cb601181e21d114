//! A socket on the kernel's UDP and source-specific multicast (RFC 4607), for IPv4 and IPv6.

mod groups;
mod interface;
mod outlet;
mod reply_addresses;
mod router;
mod watchdog;

use std::io::{self, IoSlice};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use tidecast_udp::{Inlet, Reader, Sending, Waker, options};
use tidecast_wire::time::Time;

use self::groups::Groups;
pub use self::interface::{has_route, own_addresses};
use self::outlet::Outlet;
use self::reply_addresses::ReplyAddresses;
pub use self::watchdog::{run_watchdog, use_watchdog};
use crate::{
    Datagram, MulticastPath, Network, Socket, SocketCounters, Sockets, Transport, now, udp,
};

const SOCKET_BUFFER: usize = 8 << 20;
/// The most segments and bytes that every kernel with GSO takes in one send.
const MAX_SEGMENTS: usize = 64;
const MAX_BATCH_BYTES: usize = 65_000;

/// Opens the kernel's sockets.
pub struct KernelSockets;

impl Sockets for KernelSockets {
    fn console(&self, network: &Network, toward: SocketAddr) -> io::Result<Socket> {
        Socket::new(KernelSocket::console(settings(network)?.0, toward)?)
    }

    fn edge(&self, network: &Network, address: SocketAddr, shards: u8) -> io::Result<Vec<Socket>> {
        settings(network)?;
        serving(KernelSocket::edge(address, shards)?)
    }

    fn dual_stack_edge(
        &self,
        network: &Network,
        [one, other]: [SocketAddr; 2],
        shards: u8,
    ) -> io::Result<Vec<Socket>> {
        settings(network)?;
        let others = udp::bind_one_family(other, shards.into(), SOCKET_BUFFER)?;
        let both = |(socket, other): (KernelSocket, _)| {
            Ok(KernelSocket { other_family: Some(prepared(Inlet::from(other))?), ..socket })
        };
        let sockets = KernelSocket::edge(one, shards)?.into_iter().zip(others).map(both);
        serving(sockets.collect::<io::Result<_>>()?)
    }

    fn sender(&self, network: &Network, source: IpAddr) -> io::Result<Socket> {
        let (interface, ttl) = settings(network)?;
        Socket::new(KernelSocket::sender(interface, ttl, source)?)
    }
}

/// A server's sockets. Those that listen on every address answer from the one that was asked.
fn serving(shards: Vec<KernelSocket>) -> io::Result<Vec<Socket>> {
    let reply_addresses = Arc::new(ReplyAddresses::new());
    let serve = |mut shard: KernelSocket| {
        for socket in [&shard.unicast].into_iter().chain(&shard.other_family) {
            let address = socket.local_addr()?.ip();
            if address.is_unspecified() {
                options::receive_destinations(socket, address)?;
                shard.reply_addresses = Some(reply_addresses.clone());
            }
        }
        Socket::new(shard)
    };
    shards.into_iter().map(serve).collect()
}

/// A network's interface and hop limit.
fn settings(network: &Network) -> io::Result<(Option<&str>, u8)> {
    match network {
        Network::Kernel { interface, ttl } => Ok((interface.as_deref(), *ttl)),
        Network::Fabric(_) => Err(io::Error::new(
            io::ErrorKind::Unsupported,
            "the fleet is on a simulated network, which takes `tidecast_fabric::FabricSockets`",
        )),
    }
}

struct KernelSocket {
    unicast: Inlet,
    is_ipv6: bool,
    other_family: Option<Inlet>,
    /// Whether it opens `other_family` on first need.
    is_console: bool,
    groups: Groups,
    /// Only a sender has one.
    outlet: Option<Outlet>,
    reply_addresses: Option<Arc<ReplyAddresses>>,
    reader: Reader,
    /// Cleared once the path has refused a batch and then taken its packets one by one.
    batching: bool,
    counters: SocketCounters,
}

impl KernelSocket {
    fn console(interface: Option<&str>, toward: SocketAddr) -> io::Result<Self> {
        interface::index(interface)?;
        // A system without IPv6 can still reach a profile's later edges.
        let socket =
            bind_console(toward).or_else(|_| bind_console((Ipv4Addr::UNSPECIFIED, 0).into()))?;
        Ok(Self { is_console: true, ..Self::new(socket, interface)? })
    }

    fn edge(address: SocketAddr, shards: u8) -> io::Result<Vec<Self>> {
        udp::bind_shared(address, shards.into(), SOCKET_BUFFER)?
            .into_iter()
            .map(|socket| Self::new(socket.into(), None))
            .collect()
    }

    fn sender(interface: Option<&str>, ttl: u8, source: IpAddr) -> io::Result<Self> {
        let socket = udp::bind(SocketAddr::new(source, 0), SOCKET_BUFFER)?;
        let outlet = Some(Outlet::new(&socket, interface, source, ttl)?);
        Ok(Self { outlet, ..Self::new(socket.into(), None)? })
    }

    fn new(unicast: Inlet, interface: Option<&str>) -> io::Result<Self> {
        Ok(Self {
            is_ipv6: unicast.local_addr()?.is_ipv6(),
            unicast: prepared(unicast)?,
            other_family: None,
            is_console: false,
            groups: Groups::new(interface),
            outlet: None,
            reply_addresses: None,
            reader: Reader::default(),
            batching: true,
            counters: SocketCounters::default(),
        })
    }

    /// The socket in the family of `to`. With none, the system reports the failure.
    fn toward(&self, to: SocketAddr) -> &UdpSocket {
        self.other_family.as_ref().filter(|_| to.is_ipv6() != self.is_ipv6).unwrap_or(&self.unicast)
    }

    fn send_once(&self, sending: Sending, bytes: &[u8]) -> io::Result<usize> {
        let send = || Ok(sending.send(self.toward(sending.to), &[IoSlice::new(bytes)])?);
        if self.outlet.is_some() { outlet::despite_icmp(&self.unicast, send) } else { send() }
    }

    /// Replaces sockets that the system has aborted, as some do when the network changes or a device
    /// dozes. They are numbered as in a wait. A server's keeps its port through that, and still works.
    fn reopen(&mut self, aborted: &[usize]) -> io::Result<()> {
        if aborted.is_empty() || !self.is_console {
            return Ok(());
        }
        let has_other_family = self.other_family.is_some();
        if aborted.contains(&0) {
            self.unicast = prepared(bind_console(self.unicast.local_addr()?)?)?;
        }
        // The next send in that family opens another.
        self.other_family.take_if(|_| aborted.contains(&1));
        if aborted.iter().any(|index| *index > usize::from(has_other_family)) {
            self.groups.join_afresh();
        }
        Ok(())
    }
}

/// A repeater's channels come to this socket, so it needs as much room as a group's.
fn bind_console(family: SocketAddr) -> io::Result<Inlet> {
    let socket = udp::bind(wildcard(family, 0), SOCKET_BUFFER)?;
    // Another maker's repeater may leave them out, and every channel packet has its own tag.
    let _or_such_a_tunnel_is_silent = options::receive_without_checksums(&socket);
    Ok(Inlet::with_room(socket, SOCKET_BUFFER))
}

fn prepared(unicast: Inlet) -> io::Result<Inlet> {
    options::forbid_fragments(&unicast, unicast.local_addr()?.ip())?;
    options::receive_stamped_batches(&unicast)?;
    Ok(unicast)
}

impl Transport for KernelSocket {
    fn send(&mut self, to: SocketAddr, packets: &[u8], segment_size: usize) {
        if self.is_console && to.is_ipv6() != self.is_ipv6 && self.other_family.is_none() {
            self.other_family = bind_console(to).and_then(prepared).ok();
        }
        self.outlet.iter_mut().for_each(|outlet| outlet.follow_interface(&self.unicast));
        let from = self.reply_addresses.as_ref().and_then(|addresses| addresses.toward(to));
        let singly = Sending { from, to, segment_size: None };
        let batched = Sending { segment_size: Some(segment_size as u16), ..singly };
        let segments = (MAX_BATCH_BYTES / segment_size).clamp(1, MAX_SEGMENTS);
        for batch in packets.chunks(segments * segment_size) {
            let mut refused = false;
            if self.batching && batch.len() > segment_size {
                match self.send_once(batched, batch) {
                    Ok(_) => continue,
                    Err(error) => {
                        refused = matches!(
                            error.raw_os_error(),
                            Some(libc::EIO | libc::EINVAL | libc::ENOPROTOOPT)
                        )
                    }
                }
            }
            let failures = self.counters.send_failures;
            for packet in batch.chunks(segment_size) {
                if let Err(error) = self.send_once(singly, packet) {
                    self.counters.count_failures(1, error.raw_os_error().unwrap_or(libc::EIO));
                }
            }
            if refused && self.counters.send_failures == failures {
                self.batching = false;
            }
        }
    }

    fn join(&mut self, group: SocketAddr, sources: &[IpAddr]) -> io::Result<()> {
        self.groups.join(group, sources)
    }

    fn leave(&mut self, group: SocketAddr) {
        self.groups.leave(group);
    }

    fn receive(
        &mut self,
        waker: &Waker,
        deadline: Time,
        each: &mut dyn FnMut(Datagram<'_>),
    ) -> io::Result<bool> {
        self.groups.follow_route(now());
        self.groups.feed_watchdog(now());
        let group_sockets =
            self.groups.sockets.iter().map(|group| (&group.socket, Some(&group.joined)));
        let unicast = std::iter::once(&self.unicast).chain(&self.other_family);
        let sockets = unicast.map(|socket| (socket, None)).chain(group_sockets);
        let ready =
            waker.wait(sockets.clone().map(|(socket, _)| socket.readiness()), deadline - now())?;
        let (mut behind, mut aborted) = (false, Vec::new());
        for (index, (socket, joined)) in
            sockets.enumerate().filter(|(index, _)| ready >> index & 1 == 1)
        {
            let read = socket.read(&mut self.reader, |run| {
                // A group socket also gets unicast sent to its port, and holds packets of groups since left.
                if joined.is_some_and(|joined| !run.to.is_some_and(|to| joined.contains_key(&to))) {
                    self.counters.discarded += 1;
                    return;
                }
                if let Some((addresses, own)) = self.reply_addresses.as_ref().zip(run.to) {
                    addresses.note(run.from, own);
                }
                let arrived = now() - run.age;
                for bytes in run.packets {
                    each(Datagram { from: run.from, multicast: joined.is_some(), arrived, bytes });
                }
            });
            match read {
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {
                    aborted.push(index)
                }
                read => behind |= read?,
            }
        }
        self.reopen(&aborted)?;
        Ok(behind)
    }

    fn sending_descriptor(&self) -> Option<BorrowedFd<'_>> {
        Some(self.unicast.as_fd())
    }

    fn is_queueing(&self) -> bool {
        [&self.unicast].into_iter().chain(&self.other_family).any(options::has_unsent)
    }

    fn set_dscp(&self, dscp: u8) -> io::Result<()> {
        // The two bits below it are for ECN.
        let (socket, class) = (socket2::SockRef::from(&self.unicast), u32::from(dscp) << 2);
        match self.unicast.local_addr()? {
            SocketAddr::V4(_) => socket.set_tos_v4(class),
            SocketAddr::V6(_) => socket.set_tclass_v6(class),
        }
    }

    fn router_toward(&self, host: IpAddr) -> Option<SocketAddr> {
        router::toward(host)
    }

    fn network_toward(&self, host: IpAddr) -> Option<crate::NetworkId> {
        interface::network_toward(host)
    }

    fn multicast_path(&self) -> MulticastPath {
        self.groups.path()
    }

    /// The group sockets ask for as much, and so have as much.
    fn receive_buffer(&self) -> Option<usize> {
        self.unicast.room()
    }

    fn counters(&self) -> SocketCounters {
        self.counters
    }
}

fn wildcard(family: SocketAddr, port: u16) -> SocketAddr {
    if family.is_ipv4() {
        (Ipv4Addr::UNSPECIFIED, port).into()
    } else {
        (Ipv6Addr::UNSPECIFIED, port).into()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn sending_goes_on_unbatched_when_the_kernel_refuses_batches() {
        let mut receiver =
            KernelSocket::edge((Ipv4Addr::LOCALHOST, 0).into(), 1).unwrap().remove(0);
        let to = receiver.unicast.local_addr().unwrap();
        let mut sender = KernelSocket::edge((Ipv4Addr::LOCALHOST, 0).into(), 1).unwrap().remove(0);
        // The kernel segments only what it may checksum.
        options::set::<libc::c_int>(&sender.unicast, libc::SOL_SOCKET, libc::SO_NO_CHECK, &1)
            .unwrap();
        sender.send(to, &[7; 2500], 1000);
        assert!(!sender.batching);

        let (mut lengths, waker, deadline) =
            (Vec::new(), Waker::new().unwrap(), now() + Duration::from_secs(10));
        while lengths.len() < 3 && now() < deadline {
            receiver
                .receive(&waker, deadline, &mut |datagram| lengths.push(datagram.bytes.len()))
                .unwrap();
        }
        assert_eq!(lengths, [1000, 1000, 500]);
        assert_eq!(sender.counters.send_failures, 0);
    }

    #[test]
    fn a_console_hears_ipv6_datagrams_that_have_no_checksum() {
        let console = bind_console("[::1]:1".parse().unwrap()).unwrap();
        let console = console.try_clone().unwrap();
        let (port, no_checksum) = (console.local_addr().unwrap().port(), libc::UDP_NO_CHECK6_TX);
        let send = format!(
            "from socket import *; s = socket(AF_INET6, SOCK_DGRAM); \
             s.setsockopt(IPPROTO_UDP, {no_checksum}, 1); s.sendto(b'data', ('::1', {port}))"
        );
        assert!(
            std::process::Command::new("python3").args(["-c", &send]).status().unwrap().success()
        );
        console.set_nonblocking(false).unwrap();
        console.set_read_timeout(Some(std::time::Duration::from_secs(10))).unwrap();
        assert_eq!(console.recv(&mut [0; 8]).unwrap(), 4);
    }
}
