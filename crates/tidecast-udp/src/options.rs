//! Socket options that no library wraps for both address families.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd};

use libc::c_int;
use socket2::{SockAddr, SockRef};

/// The padding after an interface's index. Valgrind reports it unless it is set.
const PADDING: usize = align_of::<socket2::SockAddrStorage>() - size_of::<u32>();

/// `struct group_source_req` of RFC 3678, section 5.2.2.
#[repr(C)]
struct GroupSourceRequest {
    interface: u32,
    padding: [u8; PADDING],
    group: socket2::SockAddrStorage,
    source: socket2::SockAddrStorage,
}

impl GroupSourceRequest {
    fn new(interface: u32, group: IpAddr, source: IpAddr) -> Self {
        Self { interface, padding: [0; _], group: storage(group), source: storage(source) }
    }
}

/// `struct group_req` of RFC 3678, section 5.1.
#[repr(C)]
struct GroupRequest {
    interface: u32,
    padding: [u8; PADDING],
    group: socket2::SockAddrStorage,
}

/// Joins a group for one more source, on the interface with this index.
pub fn join_source(
    socket: &impl AsFd,
    interface: u32,
    group: IpAddr,
    source: IpAddr,
) -> io::Result<()> {
    let request = GroupSourceRequest::new(interface, group, source);
    set(socket, level(group), libc::MCAST_JOIN_SOURCE_GROUP, &request)
}

/// Leaves a group for one source.
pub fn leave_source(
    socket: &impl AsFd,
    interface: u32,
    group: IpAddr,
    source: IpAddr,
) -> io::Result<()> {
    let request = GroupSourceRequest::new(interface, group, source);
    set(socket, level(group), libc::MCAST_LEAVE_SOURCE_GROUP, &request)
}

/// Leaves a group for every source.
pub fn leave_group(socket: &impl AsFd, interface: u32, group: IpAddr) -> io::Result<()> {
    set(
        socket,
        level(group),
        libc::MCAST_LEAVE_GROUP,
        &GroupRequest { interface, padding: [0; _], group: storage(group) },
    )
}

/// Chooses where multicast leaves, and how far it goes.
pub fn send_multicast(
    socket: &impl AsFd,
    family: IpAddr,
    interface: u32,
    ttl: u8,
) -> io::Result<()> {
    let options = SockRef::from(socket);
    if family.is_ipv6() {
        options.set_multicast_if_v6(interface)?;
        return options.set_multicast_hops_v6(ttl.into());
    }
    let any = libc::in_addr { s_addr: 0 };
    let request =
        libc::ip_mreqn { imr_multiaddr: any, imr_address: any, imr_ifindex: interface as c_int };
    set(socket, libc::IPPROTO_IP, libc::IP_MULTICAST_IF, &request)?;
    options.set_multicast_ttl_v4(ttl.into())
}

/// Makes a send fail when the interface's queue drops it, which is otherwise silent.
pub fn report_dropped_sends(socket: &impl AsFd, family: IpAddr) -> io::Result<()> {
    let name = if family.is_ipv4() { libc::IP_RECVERR } else { libc::IPV6_RECVERR };
    set::<c_int>(socket, level(family), name, &1)
}

/// Asks for only this socket's own groups, and for each packet's destination.
pub fn receive_own_groups(socket: &impl AsFd, family: IpAddr) -> io::Result<()> {
    let name = if family.is_ipv4() { libc::IP_MULTICAST_ALL } else { libc::IPV6_MULTICAST_ALL };
    set::<c_int>(socket, level(family), name, &0)?;
    receive_destinations(socket, family)
}

/// Asks for each packet's destination.
pub fn receive_destinations(socket: &impl AsFd, family: IpAddr) -> io::Result<()> {
    let name = if family.is_ipv4() { libc::IP_PKTINFO } else { libc::IPV6_RECVPKTINFO };
    set::<c_int>(socket, level(family), name, &1)
}

/// Asks for arrival times, and for runs of packets in one read.
pub fn receive_stamped_batches(socket: &impl AsFd) -> io::Result<()> {
    // Without GRO each read brings one packet, which is only slower.
    let _ = set::<c_int>(socket, libc::SOL_UDP, libc::UDP_GRO, &1);
    receive_stamps(socket)
}

/// Asks for arrival times.
pub fn receive_stamps(socket: &impl AsFd) -> io::Result<()> {
    set::<c_int>(socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1)
}

/// Takes IPv6 datagrams that have no checksum, as tunnels may send. IPv4 always does.
pub fn receive_without_checksums(socket: &impl AsFd) -> io::Result<()> {
    set::<c_int>(socket, libc::SOL_UDP, libc::UDP_NO_CHECK6_RX, &1)
}

/// QUIC packets must not be fragmented (RFC 9000, section 14).
pub fn forbid_fragments(socket: &impl AsFd, family: IpAddr) -> io::Result<()> {
    match family {
        IpAddr::V4(_) => {
            set(socket, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, &libc::IP_PMTUDISC_PROBE)
        }
        IpAddr::V6(_) => {
            set(socket, libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, &libc::IPV6_PMTUDISC_PROBE)
        }
    }
}

/// Whether the system still holds any packet that the socket has sent.
#[allow(unsafe_code)]
pub fn has_unsent(socket: &impl AsFd) -> bool {
    let mut bytes: c_int = 0;
    // SAFETY: the descriptor is open, and the kernel writes one `int` to `bytes`, during the call.
    let outcome = unsafe { libc::ioctl(socket.as_fd().as_raw_fd(), libc::TIOCOUTQ, &mut bytes) };
    outcome == 0 && bytes > 0
}

fn level(family: IpAddr) -> c_int {
    if family.is_ipv4() { libc::IPPROTO_IP } else { libc::IPPROTO_IPV6 }
}

fn storage(address: IpAddr) -> socket2::SockAddrStorage {
    SockAddr::from(SocketAddr::new(address, 0)).as_storage()
}

/// Sets any option whose value holds no pointer.
#[allow(unsafe_code)]
pub fn set<T>(socket: &impl AsFd, level: c_int, name: c_int, value: &T) -> io::Result<()> {
    let (pointer, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel reads only the `len` bytes of `value`, during the call.
    match unsafe { libc::setsockopt(socket.as_fd().as_raw_fd(), level, name, pointer, len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
