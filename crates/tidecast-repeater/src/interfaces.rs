//! What the system says of its network interfaces.

use std::io;
use std::net::IpAddr;

use ipnet::IpNet;
use nix::ifaddrs::getifaddrs;
use nix::net::if_::if_nametoindex;
use tidecast_udp::socket_address;

use crate::options::Options;
use crate::routes::toward_the_internet;

/// The interfaces at one moment. On a home's router they change whenever the line reconnects.
#[derive(PartialEq)]
pub(crate) struct Interfaces {
    /// The index of the upstream one, while that exists.
    pub upstream: Option<u32>,
    /// The subnets of those that face the home, each with its interface's index.
    pub subnets: Vec<(u32, IpNet)>,
}

impl Interfaces {
    pub fn read(options: &Options) -> io::Result<Self> {
        let upstream = if_nametoindex(options.upstream.as_str()).ok();
        // A provider's server names its homes, and may have a million routes.
        if !options.serve.is_empty() {
            return Ok(Self { upstream, subnets: Vec::new() });
        }
        let addresses = getifaddrs()?.filter_map(|entry| {
            let [address, mask] = [entry.address?, entry.netmask?].map(|it| socket_address(&it));
            let address = IpNet::with_netmask(address?.ip(), mask?.ip()).ok()?;
            Some((if_nametoindex(entry.interface_name.as_str()).ok()?, address))
        });
        let addresses = Vec::from_iter(addresses);
        let outward = toward_the_internet()?;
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
