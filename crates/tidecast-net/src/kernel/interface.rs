//! Which interface leads to an address, and what the system knows of it.

use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::{fs, io};

use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::{if_indextoname, if_nametoindex};

use super::{router, wildcard};
use crate::NetworkId;

/// The interface that leads to `host`. If that is on this machine, it is the one with its address.
pub(super) fn toward(host: IpAddr) -> Option<String> {
    // Several interfaces may have one address, so only the route tells which is in use.
    if let Some(index) = router::interface_toward(host) {
        return if_indextoname(index).ok()?.into_string().ok();
    }
    let own = own_address_toward(host)?;
    let found = getifaddrs().ok()?.find(|entry| address_of(entry) == Some(own))?;
    // An IPv4 address may carry a label, as in `eth0:1`.
    found.interface_name.split(':').next().map(str::to_owned)
}

/// The addresses of this machine's interfaces, in order.
pub fn own_addresses() -> Vec<IpAddr> {
    let mut all =
        Vec::from_iter(getifaddrs().into_iter().flatten().filter_map(|it| address_of(&it)));
    all.sort();
    all
}

fn address_of(entry: &InterfaceAddress) -> Option<IpAddr> {
    let address = entry.address?;
    address
        .as_sockaddr_in()
        .map(|it| it.ip().into())
        .or(address.as_sockaddr_in6().map(|it| it.ip().into()))
}

/// Names the network by which `host` is reached. A host on this machine has none.
pub(super) fn network_toward(host: IpAddr) -> Option<NetworkId> {
    let index = router::interface_toward(host)?;
    let name = if_indextoname(index).ok()?.into_string().ok()?;
    let mut own = getifaddrs().ok()?.filter(|entry| entry.interface_name == name);
    let own = own.find_map(|entry| entry.address?.as_link_addr()?.addr());
    // Most homes' routers have one of a few addresses in IPv4. In IPv6 each has its own.
    let router = router::toward(host).map(|router| router.ip());
    let hardware = router.filter(IpAddr::is_ipv4).and_then(|router| neighbour(router, &name));
    Some(NetworkId(format!("{name} {own:?} {} {router:?} {hardware:?}", host.is_ipv6())))
}

/// The hardware address that ARP has found for a host on an interface.
fn neighbour(host: IpAddr, interface: &str) -> Option<String> {
    let (table, host) = (fs::read_to_string("/proc/thread-self/net/arp").ok()?, host.to_string());
    table.lines().find_map(|row| match Vec::from_iter(row.split_whitespace())[..] {
        [ip, _, _, hardware, _, name] if ip == host && name == interface => Some(hardware.into()),
        _ => None,
    })
}

/// Whether this machine has a route to `host`. It sends nothing.
pub fn has_route(host: IpAddr) -> bool {
    own_address_toward(host).is_some()
}

fn own_address_toward(host: IpAddr) -> Option<IpAddr> {
    let host = SocketAddr::new(host, 9);
    // Connecting a UDP socket looks the route up, and sends nothing.
    let socket = UdpSocket::bind(wildcard(host, 0)).ok()?;
    socket.connect(host).ok()?;
    Some(socket.local_addr().ok()?.ip())
}

/// Zero leaves the choice to the routing table.
pub(super) fn index(name: Option<&str>) -> io::Result<u32> {
    let missing = |name| {
        io::Error::new(io::ErrorKind::NotFound, format!("no network interface is named {name:?}"))
    };
    name.map_or(Ok(0), |name| if_nametoindex(name).map_err(|_| missing(name)))
}

/// Bytes of multicast that have reached this machine, counted ahead of its firewall's input rules.
pub(super) fn multicast_bytes(family: IpAddr) -> Option<u64> {
    if family.is_ipv6() {
        return ipv6_counter("snmp6", "Ip6InMcastOctets");
    }
    let table = fs::read_to_string("/proc/thread-self/net/netstat").ok()?;
    let mut rows =
        table.lines().filter(|line| line.starts_with("IpExt:")).map(str::split_whitespace);
    let (names, values) = (rows.next()?, rows.next()?);
    names.zip(values).find(|(name, _)| *name == "InMcastOctets")?.1.parse().ok()
}

/// The MLDv1 reports that an interface has sent. Linux shows in no other way that it speaks that version.
pub(super) fn mld_v1_reports(name: &str) -> Option<u64> {
    ipv6_counter(&format!("dev_snmp6/{name}"), "Icmp6OutGroupMembResponses")
}

fn ipv6_counter(table: &str, name: &str) -> Option<u64> {
    let table = fs::read_to_string(format!("/proc/thread-self/net/{table}")).ok()?;
    table.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

/// Whether an interface has heard a querier older than IGMPv3 (RFC 3376, section 7.2.1), or is set to
/// act as if it had.
pub(super) fn speaks_old_igmp(name: &str) -> bool {
    let table = fs::read_to_string("/proc/thread-self/net/igmp").unwrap_or_default();
    let Ok(index) = if_nametoindex(name).map(|index| format!("{index}\t")) else { return false };
    table.lines().any(|row| row.starts_with(&index) && !row.ends_with("V3"))
}
