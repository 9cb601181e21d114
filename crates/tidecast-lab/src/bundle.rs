//! The credentials that all of a run's hosts share.
//!
//! A bundle is a fleet's folder whose addresses are placeholders, so it can be made before the
//! hosts exist. Each host works on a copy, into which it puts the real ones.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use tidecast_fabric::edge_address;
use tidecast_net::Network;
use tidecast_report::Scenario;
use tidecast_trust::{EdgeSpec, FleetDir, FleetSpec};
use tidecast_wire::ids::EdgeId;

use crate::error::{At, Error};

/// Writes a bundle for `scenario` into the folder `dir`.
pub fn prepare(scenario: &Scenario, dir: &Path) -> Result<(), Error> {
    let edges = vec![edge_spec(0, (Ipv4Addr::LOCALHOST, 1).into())];
    let spec = FleetSpec { edges, network: Network::default(), provider: scenario.provider() };
    crate::relays::prepare(scenario, &FleetDir::create(dir, &spec)?)
}

/// Makes this host's copy in `dir`, with an edge at each of `peer_addresses`.
pub(crate) fn unpack(
    bundle: &Path,
    dir: &Path,
    scenario: &Scenario,
    peer_addresses: impl Iterator<Item = SocketAddr>,
) -> Result<FleetDir, Error> {
    if FleetDir::open(bundle)?.provider() != scenario.provider() {
        let bundle = bundle.display();
        return Err(Error::Setup(format!("{bundle} was prepared for other links or lines")));
    }
    fs::create_dir(dir).at(dir)?;
    for entry in fs::read_dir(bundle).at(bundle)? {
        let entry = entry.at(bundle)?;
        if entry.path().is_file() {
            let copy = dir.join(entry.file_name());
            fs::copy(entry.path(), &copy).at(&entry.path())?;
            fs::set_permissions(&copy, fs::Permissions::from_mode(0o600)).at(&copy)?;
        }
    }
    let mut fleet = FleetDir::open(dir)?;
    for (edge, address) in (0..).zip(peer_addresses) {
        fleet.put_edge(EdgeId(edge), &edge_spec(edge, address))?;
    }
    Ok(fleet)
}

fn edge_spec(edge: u16, peer_address: SocketAddr) -> EdgeSpec {
    EdgeSpec {
        console_address: edge_address(edge.into()),
        peer_address,
        metrics_listen: None,
        ipv6_address: None,
    }
}
