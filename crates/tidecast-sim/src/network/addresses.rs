//! The addresses of consoles and edges. One in IPv6 ends with the same machine's in IPv4.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

const FIRST_CONSOLE: u32 = Ipv4Addr::new(10, 0, 0, 0).to_bits();
const IPV6_PREFIX: u128 = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 0).to_bits();

/// A console's address. Its port changes with each new process, and when its gateway forgets it.
pub(crate) fn console_address(console: usize, changes: u16) -> SocketAddr {
    (Ipv4Addr::from_bits(FIRST_CONSOLE + console as u32), 1024 + changes).into()
}

pub(crate) fn console_at(address: SocketAddr) -> usize {
    (v4(address.ip()).to_bits() - FIRST_CONSOLE) as usize
}

pub(crate) fn v4(address: IpAddr) -> Ipv4Addr {
    match address {
        IpAddr::V4(address) => address,
        IpAddr::V6(address) => Ipv4Addr::from_bits(address.to_bits() as u32),
    }
}

pub(crate) fn in_ipv6(address: SocketAddr) -> SocketAddr {
    let ip = Ipv6Addr::from_bits(IPV6_PREFIX | u128::from(v4(address.ip()).to_bits()));
    (ip, address.port()).into()
}

/// A machine's address in the family of its `peer`.
pub(crate) fn facing(address: SocketAddr, peer: SocketAddr) -> SocketAddr {
    if peer.is_ipv6() { in_ipv6(address) } else { (v4(address.ip()), address.port()).into() }
}
