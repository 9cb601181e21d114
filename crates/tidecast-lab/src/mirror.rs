//! A stand-in for a platform's mirror. It answers each request with packets of filler, which load the links as a
//! mirror's bytes would. They are no part of any download, so a run's stretches are those of a mirror that is of no use.

use std::net::SocketAddr;
use std::time::Duration;
use std::{io, thread};

use tidecast_fabric::{Fabric, FabricSockets, edge_address};
use tidecast_net::{Sockets, now};
use tidecast_report::Scenario;

const FILLER: [u8; 1400] = [0; 1400];
/// What each packet takes of a line, with its headers.
pub(crate) const PACKET_BITS: u64 = 8 * (FILLER.len() as u64 + 28);

/// The mirror's number among the fabric's servers, if the scenario has one. It follows the relays.
pub(crate) fn server_of(scenario: &Scenario) -> Option<usize> {
    let number = usize::from(scenario.fleet.edges) + scenario.relays.len();
    scenario.crowds.iter().any(|crowd| crowd.mirror).then_some(number)
}

pub(crate) fn address_of(scenario: &Scenario) -> Option<SocketAddr> {
    server_of(scenario).map(edge_address)
}

/// Serves until the process ends, if the mirror is on this host. A request is one byte, with a count of packets.
pub(crate) fn start(scenario: &Scenario, fabric: &Fabric, host: usize) -> io::Result<()> {
    let Some(server) = server_of(scenario).filter(|it| fabric.host_of_edge(*it) == host) else {
        return Ok(());
    };
    let mut socket =
        FabricSockets.edge(&fabric.edge_network(server), edge_address(server), 1)?.remove(0);
    let mut requests = Vec::new();
    let serve = move || {
        while socket
            .receive(now() + Duration::from_secs(1), &mut |it| {
                requests.push((it.from, it.bytes[0]))
            })
            .is_ok()
        {
            for (console, packets) in requests.drain(..) {
                (0..packets).for_each(|_| socket.send(console, &FILLER, 0));
            }
            socket.flush();
        }
    };
    thread::Builder::new().name("lab-mirror".into()).spawn(serve).map(drop)
}
