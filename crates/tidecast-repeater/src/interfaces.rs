//! What the system says of its network interfaces.

use std::io;

use ipnet::IpNet;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_nametoindex;
use tidecast_udp::socket_address;

/// The interfaces at one moment. On a home's router they change whenever the line reconnects.
#[derive(PartialEq)]
pub(crate) struct Interfaces {
    /// The index of the upstream one, while that exists.
    pub upstream: Option<u32>,
    /// The subnets of the others, each with its interface's index.
    pub subnets: Vec<(u32, IpNet)>,
}

impl Interfaces {
    pub fn read(upstream: &str) -> io::Result<Self> {
        let upstream = if_nametoindex(upstream).ok();
        let subnets = getifaddrs()?.filter_map(|entry| {
            let [address, mask] = [entry.address?, entry.netmask?].map(|it| socket_address(&it));
            let subnet = IpNet::with_netmask(address?.ip(), mask?.ip()).ok()?.trunc();
            let index = if_nametoindex(entry.interface_name.as_str()).ok()?;
            (Some(index) != upstream).then_some((index, subnet))
        });
        Ok(Self { upstream, subnets: subnets.collect() })
    }
}
