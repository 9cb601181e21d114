//! What the system says of its network interfaces.

use std::net::IpAddr;
use std::{fs, io};

use ipnet::IpNet;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_nametoindex;
use tidecast_udp::socket_address;

/// A route with so short a prefix leads to the Internet. Besides the default, that takes in the two halves that a VPN
/// sets, and IPv6's `2000::/3`.
const WIDEST_LOCAL_PREFIX: u32 = 4;

/// The interfaces at one moment. On a home's router they change whenever the line reconnects.
#[derive(PartialEq)]
pub(crate) struct Interfaces {
    /// The index of the upstream one, while that exists.
    pub upstream: Option<u32>,
    /// The subnets of those that face the home, each with its interface's index.
    pub subnets: Vec<(u32, IpNet)>,
}

impl Interfaces {
    pub fn read(upstream: &str) -> io::Result<Self> {
        let addresses = getifaddrs()?.filter_map(|entry| {
            let [address, mask] = [entry.address?, entry.netmask?].map(|it| socket_address(&it));
            let address = IpNet::with_netmask(address?.ip(), mask?.ip()).ok()?;
            Some((if_nametoindex(entry.interface_name.as_str()).ok()?, address))
        });
        let addresses = Vec::from_iter(addresses);
        let (upstream, outward) = (if_nametoindex(upstream).ok(), toward_the_internet()?);
        let faces_home = |index: u32| {
            let own = || addresses.iter().filter(|it| it.0 == index).map(|it| it.1.addr());
            let is_line =
                Some(index) == upstream || outward.contains(&index) || own().any(is_public_ipv4);
            // The port under a line's VLANs or PPPoE has only a link-local address.
            !is_line && !own().all(is_link_local)
        };
        let subnets = addresses.iter().filter(|(index, _)| faces_home(*index));
        Ok(Self { upstream, subnets: subnets.map(|(index, it)| (*index, it.trunc())).collect() })
    }
}

/// The space that carriers share is public in this sense, since other homes are in it.
fn is_public_ipv4(address: IpAddr) -> bool {
    matches!(address, IpAddr::V4(it) if !(it.is_private() || it.is_loopback() || it.is_link_local()))
}

fn is_link_local(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => address.is_link_local(),
        IpAddr::V6(address) => address.is_unicast_link_local(),
    }
}

/// The interfaces by which a route to the Internet leaves. Linux's `proc_net(5)` has the columns.
fn toward_the_internet() -> io::Result<Vec<u32>> {
    let table = |name| match fs::read_to_string(format!("/proc/thread-self/net/{name}")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound && name == "ipv6_route" => {
            Ok(String::new())
        }
        text => text,
    };
    let (ipv4, ipv6) = (table("route")?, table("ipv6_route")?);
    let column = |line: &str, nth| u32::from_str_radix(line.split_whitespace().nth(nth)?, 16).ok();
    let leads_out = |line: &str, prefix: u32, flags_at, name_at| {
        let is_open = column(line, flags_at)? & u32::from(libc::RTF_REJECT) == 0;
        let name = line.split_whitespace().nth(name_at)?;
        if_nametoindex(name).ok().filter(|_| is_open && prefix < WIDEST_LOCAL_PREFIX)
    };
    let by_ipv4 = ipv4.lines().filter_map(|it| leads_out(it, column(it, 7)?.count_ones(), 3, 0));
    let by_ipv6 = ipv6.lines().filter_map(|it| leads_out(it, column(it, 1)?, 8, 9));
    Ok(by_ipv4.chain(by_ipv6).collect())
}
