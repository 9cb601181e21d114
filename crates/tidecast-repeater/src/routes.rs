//! Asks Linux for its routes, in every table and with every next hop. `rtnetlink(7)` has the layouts.

use std::io;
use std::os::fd::AsRawFd;

use nix::sys::socket::{
    AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, recv, send, socket,
};

/// A route with a shorter prefix than this leads to the Internet. Besides the default, that takes in the two halves
/// that a VPN sets, and IPv6's `2000::/3`.
const WIDEST_LOCAL_PREFIX: u8 = 4;
/// The lengths of `nlmsghdr` and `rtmsg`, which start a route's message.
const HEADER: usize = 16;
const ROUTE: usize = 12;

/// The interfaces by which a route to the Internet leaves.
pub(crate) fn toward_the_internet() -> io::Result<Vec<u32>> {
    let kernel = socket(
        AddressFamily::Netlink,
        SockType::Raw,
        SockFlag::SOCK_CLOEXEC,
        SockProtocol::NetlinkRoute,
    )?;
    let mut request = [0; HEADER + ROUTE];
    request[..4].copy_from_slice(&((HEADER + ROUTE) as u32).to_ne_bytes());
    request[4..6].copy_from_slice(&libc::RTM_GETROUTE.to_ne_bytes());
    request[6..8].copy_from_slice(&((libc::NLM_F_REQUEST | libc::NLM_F_DUMP) as u16).to_ne_bytes());
    send(kernel.as_raw_fd(), &request, MsgFlags::empty())?;
    let (mut buffer, mut interfaces) = (vec![0; 32 << 10], Vec::new());
    loop {
        let length = recv(kernel.as_raw_fd(), &mut buffer, MsgFlags::empty())?;
        for message in parts(&buffer[..length], |it| Some(u32_at(it, 0)? as usize)) {
            match u16_at(message, 4).map(i32::from) {
                Some(libc::NLMSG_DONE) => return Ok(interfaces),
                Some(libc::NLMSG_ERROR) => {
                    return Err(io::Error::other("Linux would not list its routes"));
                }
                _ => interfaces.extend(ways_out(message).unwrap_or_default()),
            }
        }
    }
}

/// The interfaces of one route, if it leads to the Internet.
fn ways_out(message: &[u8]) -> Option<Vec<u32>> {
    let ([_family, prefix, .., kind], attributes) =
        (*message.get(HEADER..)?.first_chunk::<8>()?, message.get(HEADER + ROUTE..)?);
    if prefix >= WIDEST_LOCAL_PREFIX || kind != libc::RTN_UNICAST {
        return None;
    }
    let (short_length, mut interfaces) = (|it: &[u8]| u16_at(it, 0).map(usize::from), Vec::new());
    for attribute in parts(attributes, short_length) {
        match u16_at(attribute, 2)? {
            libc::RTA_OIF => interfaces.extend(u32_at(attribute, 4)),
            libc::RTA_MULTIPATH => {
                interfaces
                    .extend(parts(&attribute[4..], short_length).filter_map(|hop| u32_at(hop, 4)));
            }
            _ => {}
        }
    }
    Some(interfaces)
}

/// Splits messages, attributes or next hops. Each starts with its length, and is padded to four bytes.
fn parts(mut bytes: &[u8], length_of: fn(&[u8]) -> Option<usize>) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let part = bytes.get(..length_of(bytes).filter(|length| *length >= 4)?)?;
        bytes = bytes.get(part.len().next_multiple_of(4)..).unwrap_or_default();
        Some(part)
    })
}

fn u16_at(bytes: &[u8], at: usize) -> Option<u16> {
    Some(u16::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}

fn u32_at(bytes: &[u8], at: usize) -> Option<u32> {
    Some(u32::from_ne_bytes(*bytes.get(at..)?.first_chunk()?))
}
