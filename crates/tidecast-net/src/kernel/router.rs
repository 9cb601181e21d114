//! Asks the kernel for the next hop and the interface toward an address, as `ip route get` does (rtnetlink(7)).

use std::net::{IpAddr, SocketAddr, SocketAddrV6};

use rustix::net::{
    AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, recv, send, socket_with,
};

/// The sizes of `struct nlmsghdr` and `struct rtmsg` together, and of `struct rtattr`.
const HEADERS: usize = 16 + 12;
const ATTRIBUTE_HEADER: usize = 4;
/// The place of `rtm_type` in those headers.
const ROUTE_TYPE: usize = 16 + 7;

/// The router through which this machine reaches `host`, with no port. It sends no packet.
///
/// A host on this machine or on its own subnet has none, whatever the default route is.
pub(super) fn toward(host: IpAddr) -> Option<SocketAddr> {
    let attributes = &route(host)?[HEADERS..];
    if let Some(ipv4) = attribute::<4>(attributes, libc::RTA_GATEWAY) {
        return Some((ipv4, 0).into());
    }
    let mut router =
        SocketAddrV6::new(attribute::<16>(attributes, libc::RTA_GATEWAY)?.into(), 0, 0, 0);
    if router.ip().is_unicast_link_local() {
        router.set_scope_id(u32::from_ne_bytes(attribute(attributes, libc::RTA_OIF)?));
    }
    Some(router.into())
}

/// The index of the interface by which packets leave for `host`. A host on this machine has none.
pub(super) fn interface_toward(host: IpAddr) -> Option<u32> {
    let route = route(host).filter(|route| route[ROUTE_TYPE] != libc::RTN_LOCAL)?;
    attribute(&route[HEADERS..], libc::RTA_OIF).map(u32::from_ne_bytes)
}

/// The kernel's answer, with its headers, if there is a route.
fn route(host: IpAddr) -> Option<Vec<u8>> {
    let socket =
        socket_with(AddressFamily::NETLINK, SocketType::RAW, SocketFlags::CLOEXEC, None).ok()?;
    send(&socket, &request(host.to_canonical()), SendFlags::empty()).ok()?;
    let mut reply = [0; 1024];
    // The kernel has answered by the time that the send returns.
    let (len, _) = recv(&socket, &mut reply, RecvFlags::DONTWAIT).ok()?;
    let is_route = len >= HEADERS && reply[4..6] == libc::RTM_NEWROUTE.to_ne_bytes();
    is_route.then(|| reply[..len].to_vec())
}

fn request(host: IpAddr) -> Vec<u8> {
    let (family, address) = match host {
        IpAddr::V4(host) => (libc::AF_INET, host.octets().to_vec()),
        IpAddr::V6(host) => (libc::AF_INET6, host.octets().to_vec()),
    };
    let attribute_len = ATTRIBUTE_HEADER + address.len();
    let fields: [&[u8]; _] = [
        &((HEADERS + attribute_len) as u32).to_ne_bytes(),
        &libc::RTM_GETROUTE.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, 8 * address.len() as u8],
        &[0; 10],
        &(attribute_len as u16).to_ne_bytes(),
        &libc::RTA_DST.to_ne_bytes(),
        &address,
    ];
    fields.concat()
}

/// The value of the attribute of this `kind`, if it has `N` bytes.
fn attribute<const N: usize>(mut attributes: &[u8], kind: u16) -> Option<[u8; N]> {
    loop {
        let &[a, b, c, d] = attributes.first_chunk()?;
        let len = usize::from(u16::from_ne_bytes([a, b]));
        let value = attributes.get(ATTRIBUTE_HEADER..len)?;
        if u16::from_ne_bytes([c, d]) == kind {
            return value.try_into().ok();
        }
        attributes = attributes.get(len.next_multiple_of(4)..)?;
    }
}
