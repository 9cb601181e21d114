//! The TLS settings of a real fleet.
//!
//! TLS draws its keys from the system, so the bytes of QUIC packets differ from run to run. Their
//! lengths and times, which are all that the simulated network looks at, do not.

use std::rc::Rc;

use tidecast_fabric::edge_address;
use tidecast_trust::units::Size;
use tidecast_trust::{EdgeConfig, EdgeSpec, FleetDir, FleetSpec, RelayConfig, RelayIdentity};
use tidecast_wire::ids::EdgeId;

use crate::Scenario;

struct Tls {
    console: rustls::ClientConfig,
    edge: rustls::ServerConfig,
    relay: Rc<RelayIdentity>,
}

thread_local! {
    /// Each thread has other certificates, so a replay on another shows that they don't matter.
    static TLS: Tls = make().expect("a fleet can be made in a temporary folder");
}

pub(crate) fn console() -> rustls::ClientConfig {
    TLS.with(|tls| tls.console.clone())
}

pub(crate) fn edge() -> rustls::ServerConfig {
    TLS.with(|tls| tls.edge.clone())
}

pub(crate) fn relay() -> Rc<RelayIdentity> {
    TLS.with(|tls| tls.relay.clone())
}

fn make() -> Result<Tls, Box<dyn std::error::Error>> {
    let scratch = tempfile::tempdir()?;
    let (console_address, peer_address) = (edge_address(0), edge_address(1));
    let edges =
        vec![EdgeSpec { console_address, peer_address, metrics_listen: None, ipv6_address: None }];
    let spec =
        FleetSpec { edges, network: Default::default(), provider: Scenario::calm(0).provider };
    let fleet = FleetDir::create(scratch.path().join("fleet"), &spec)?;
    let edge = EdgeConfig::load(fleet.edge_config_path(EdgeId(0)))?.console_tls()?;
    let settings = ((console_address, None), "data".into(), Size(1 << 30));
    let relay =
        RelayConfig::create(&scratch.path().join("relay"), &fleet.console_profile(), settings)?;
    Ok(Tls { console: fleet.console_profile().tls(), edge, relay: relay.identity()?.into() })
}
