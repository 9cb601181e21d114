//! Who can complete a TLS handshake with whom.

mod fixture;

use std::sync::Arc;
use std::time::Duration;

use fixture::fleet;
use rustls::pki_types::{ServerName, UnixTime};
use rustls::quic::{ClientConnection, Connection, ServerConnection, Space, Version};
use rustls::{ClientConfig, ServerConfig};
use tidecast_trust::{
    Credentials, EdgeConfig, FLEET_SERVER_NAME, FleetDir, Role, edge_server_name, role_of,
};
use tidecast_wire::ids::EdgeId;

#[derive(Debug)]
struct Handshake {
    client_role: Option<Role>,
    bytes_from: [usize; 2],
}

fn handshake(
    client: ClientConfig,
    name: ServerName<'static>,
    server: ServerConfig,
) -> Result<Handshake, rustls::Error> {
    let mut ends: [Connection; 2] = [
        ClientConnection::new(Arc::new(client), Version::V1, name, vec![0])?.into(),
        ServerConnection::new(Arc::new(server), Version::V1, vec![0])?.into(),
    ];
    let mut bytes_from = [0; 2];
    let mut space = [Space::Initial; 2];
    for from in [0, 1, 0, 1] {
        loop {
            let mut flight = Vec::new();
            let changed_keys = ends[from].write_hs(&mut flight).is_some();
            bytes_from[from] += flight.len();
            ends[1 - from].read_hs_in_space(&flight, space[from])?;
            if changed_keys {
                space[from] = Space::Handshake;
            } else if flight.is_empty() {
                break;
            }
        }
    }
    assert!(ends.iter().all(|end| !end.is_handshaking()));
    let client_role = ends[1].peer_certificates().and_then(|chain| role_of(&chain[0]));
    Ok(Handshake { client_role, bytes_from })
}

fn edge(fleet: &FleetDir, id: u16) -> EdgeConfig {
    EdgeConfig::load(fleet.edge_config_path(EdgeId(id))).unwrap()
}

fn as_console(client: ClientConfig, edge: &EdgeConfig) -> Result<Handshake, rustls::Error> {
    handshake(client, FLEET_SERVER_NAME.try_into().unwrap(), edge.console_tls().unwrap())
}

fn as_peer(client: ClientConfig, edge: &EdgeConfig) -> Result<Handshake, rustls::Error> {
    handshake(client, edge_server_name(edge.id), edge.peer_tls().unwrap().0)
}

#[test]
fn a_console_handshake_leaves_room_in_one_datagram_each_way() {
    let (_scratch, fleet) = fleet();
    let done = as_console(fleet.console_profile().tls(), &edge(&fleet, 1)).unwrap();
    assert!(done.bytes_from.iter().all(|&bytes| bytes < 700), "{done:?}");
}

#[test]
fn an_edge_learns_the_role_of_its_caller() {
    let (_scratch, fleet) = fleet();
    let role = |client| as_peer(client, &edge(&fleet, 0)).unwrap().client_role;
    assert_eq!(role(fleet.admin_tls().unwrap()), Some(Role::Admin));
    assert_eq!(role(edge(&fleet, 1).peer_tls().unwrap().1), Some(Role::Edge(EdgeId(1))));
}

#[test]
fn the_peer_port_refuses_a_console() {
    let (_scratch, fleet) = fleet();
    let refused = as_peer(fleet.console_profile().tls(), &edge(&fleet, 0));
    assert_eq!(refused.unwrap_err(), rustls::Error::NoCertificatesPresented);
}

#[test]
fn one_edge_cannot_answer_for_another() {
    let (_scratch, fleet) = fleet();
    let server = edge(&fleet, 0).peer_tls().unwrap().0;
    assert!(handshake(fleet.admin_tls().unwrap(), edge_server_name(EdgeId(1)), server).is_err());
}

#[test]
fn fleets_do_not_trust_each_other() {
    let ((_a, ours), (_b, theirs)) = (fleet(), fleet());
    assert!(as_console(ours.console_profile().tls(), &edge(&theirs, 0)).is_err());

    let mut intruder = ours.console_profile().tls();
    intruder.client_auth_cert_resolver = theirs.admin_tls().unwrap().client_auth_cert_resolver;
    assert!(matches!(
        as_peer(intruder, &edge(&ours, 0)),
        Err(rustls::Error::InvalidCertificate(_))
    ));
}

#[test]
fn a_console_accepts_the_fleet_with_any_clock_up_to_the_certificates_end() {
    #[derive(Debug)]
    struct Stuck(u64);
    impl rustls::time_provider::TimeProvider for Stuck {
        fn current_time(&self) -> Option<UnixTime> {
            Some(UnixTime::since_unix_epoch(Duration::from_secs(self.0)))
        }
    }

    let (_scratch, fleet) = fleet();
    let accepts_at = |seconds| {
        let mut client = fleet.console_profile().tls();
        client.time_provider = Arc::new(Stuck(seconds));
        as_console(client, &edge(&fleet, 0)).is_ok()
    };
    let end = Credentials::open(&edge(&fleet, 0)).unwrap().certificate().expires;
    assert!(accepts_at(0) && accepts_at(end) && !accepts_at(end + 1));
    fleet.renew(Role::Edge(EdgeId(0)), Duration::MAX).unwrap();
    assert!(accepts_at(0) && accepts_at(u32::MAX.into()));
}
