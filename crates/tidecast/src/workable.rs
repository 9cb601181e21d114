//! Finds the settings that are well formed, and can be seen never to work.
//!
//! Only `init`, `init-relay` and `check` refuse them, so that a folder which has one still opens.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::{Result, ensure};
use tidecast_net::Network;
use tidecast_trust::units::{Rate, Size};
use tidecast_trust::{ChannelSettings, EdgeAddress, EdgeConfig, EdgeSpec, FleetSpec, RelayConfig};
use tidecast_wire::message::LIVE_BPS;

/// The longest name that Linux gives an interface.
const MAX_INTERFACE_NAME: usize = 15;

pub fn check_fleet(spec: &FleetSpec, channels: &ChannelSettings, port: Option<Rate>) -> Result<()> {
    let FleetSpec { edges, network, provider, .. } = spec;
    for (what, rate) in [
        ("the backbone", provider.backbone_bps),
        ("the narrowest link", provider.narrowest_link_bps),
        ("the port rate", port.map_or(u64::MAX, |rate| rate.0)),
    ] {
        let least = Rate(LIVE_BPS);
        ensure!(
            rate >= LIVE_BPS,
            "{what} must be above 0, and at least the {least} that one console needs"
        );
    }
    let Some(first) = edges.first() else { return Ok(()) };
    let source = first.console_address.ip();
    check_groups(channels, source)?;
    let Network::Kernel { ttl, .. } = network else { return Ok(()) };
    check_interface(network)?;
    ensure!(*ttl > 0 || source.is_loopback(), "with a `ttl` of 0, no packet leaves the host");
    for edge in edges {
        check_addresses(edge)?;
        let (one, other) = (first.peer_address.ip(), edge.peer_address.ip());
        ensure!(
            (one.is_loopback(), one.is_ipv4()) == (other.is_loopback(), other.is_ipv4()),
            "edges at {one} and {other} can't reach each other"
        );
    }
    Ok(())
}

pub fn check_edge(config: &EdgeConfig) -> Result<()> {
    let &EdgeConfig { console_address, ipv6_address, peer_listen, metrics_listen, .. } = config;
    let edges = config.peers.iter().map(|peer| {
        let peer_address = peer.peer_address;
        match peer.id == config.id {
            true => EdgeSpec { console_address, ipv6_address, peer_address, metrics_listen },
            false => EdgeSpec {
                console_address: peer.console_address,
                ipv6_address: peer.ipv6_address,
                peer_address,
                metrics_listen: None,
            },
        }
    });
    let (network, provider) = (config.network.clone(), config.provider);
    let spec = FleetSpec { edges: edges.collect(), network, provider };
    check_fleet(&spec, &config.channels, config.port_rate)?;
    ensure!(config.max_connections != Some(0), "with `max_connections` 0, no console is served");
    check_listening("`peer_listen`", peer_listen)?;
    let mut for_consoles = [console_address].into_iter().chain(ipv6_address);
    ensure!(
        !for_consoles.any(|address| covers(peer_listen, address)),
        "`peer_listen` is {peer_listen}, but consoles have that port"
    );
    check_folder(&config.data_dir)
}

pub fn check_relay(config: &RelayConfig) -> Result<()> {
    check_relay_size(config.size)?;
    let mut addresses = [config.listen].into_iter().chain(config.listen_ipv6);
    addresses.try_for_each(|address| check_listening("the relay's address", address))?;
    check_folder(&config.data_dir)
}

pub fn check_relay_size(size: Size) -> Result<()> {
    ensure!(size.0 > 0, "a relay whose size is 0 can hold no title");
    Ok(())
}

pub fn check_profile_edges(edges: &[EdgeAddress]) -> Result<()> {
    edges.iter().filter_map(EdgeAddress::ip).try_for_each(check_reachable)
}

pub fn check_interface(network: &Network) -> Result<()> {
    if let Network::Kernel { interface: Some(name), .. } = network {
        let is_plain = !name.contains(|it: char| it == '/' || it.is_ascii_whitespace());
        ensure!(
            is_plain && (1..=MAX_INTERFACE_NAME).contains(&name.len()),
            "no interface can be named {name:?}"
        );
    }
    Ok(())
}

fn check_groups(channels: &ChannelSettings, source: IpAddr) -> Result<()> {
    let range = channels.group_range(source);
    let group = range.place(1, [], 0);
    ensure!(
        group.is_ok(),
        "the groups {range} have no room for a title, which needs 16 or more outside 232.0.0.0/23 and 232.128.0.0/23"
    );
    // The low four bits of an IPv6 group's second byte are its scope (RFC 4291, section 2.7).
    let stays_on_host = matches!(group, Ok(IpAddr::V6(group)) if group.octets()[1] & 0xf < 2);
    ensure!(
        !stays_on_host || source.is_loopback(),
        "the scope of the groups {range} keeps them on one host"
    );
    Ok(())
}

fn check_addresses(edge: &EdgeSpec) -> Result<()> {
    let mut for_consoles = [edge.console_address].into_iter().chain(edge.ipv6_address);
    for_consoles.clone().chain([edge.peer_address]).try_for_each(check_reachable)?;
    if let Some(metrics) = edge.metrics_listen {
        check_listening("the address for metrics", metrics)?;
        ensure!(
            !for_consoles.any(|address| covers(metrics, address)),
            "the address for metrics is {metrics}, but consoles with no UDP have that TCP port"
        );
    }
    Ok(())
}

fn check_reachable(address: SocketAddr) -> Result<()> {
    let lacks_interface = matches!(address, SocketAddr::V6(it) if it.ip().is_unicast_link_local() && it.scope_id() == 0);
    ensure!(
        is_one_socket(address) && !address.ip().is_unspecified() && !lacks_interface,
        "{address} is not an address at which an edge can be reached"
    );
    Ok(())
}

fn check_listening(what: &str, address: SocketAddr) -> Result<()> {
    ensure!(is_one_socket(address), "{what} is {address}, where nothing can be reached");
    Ok(())
}

fn check_folder(data_dir: &Path) -> Result<()> {
    let file = data_dir.ancestors().find(|path| path.exists() && !path.is_dir());
    file.map_or(Ok(()), |file| {
        anyhow::bail!("`data_dir` must be a folder, and {} is not one", file.display())
    })
}

fn is_one_socket(address: SocketAddr) -> bool {
    let is_broadcast = matches!(address.ip(), IpAddr::V4(ip) if ip.is_broadcast());
    address.port() != 0 && !address.ip().is_multicast() && !is_broadcast
}

/// Whether a socket at `listening` takes the port of one at `address`.
fn covers(listening: SocketAddr, address: SocketAddr) -> bool {
    let is_everywhere =
        listening.ip().is_unspecified() && (listening.is_ipv6() || address.is_ipv4());
    listening == address || is_everywhere && listening.port() == address.port()
}
