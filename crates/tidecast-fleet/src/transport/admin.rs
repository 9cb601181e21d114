//! The operator's connection to an edge.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use quinn::{Connection, RecvStream, SendStream};
use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;

use super::quic::{Dialer, Kind, bind};
use super::service::{Service, open_stream};
use crate::error::Error;

/// A connection to one edge with the operator's certificate. It closes with its last stream.
#[derive(Clone, Debug)]
pub struct AdminConnection(Connection);

impl AdminConnection {
    /// Opens a stream, which comes out of the edge's [`Inbox`](crate::Inbox).
    pub async fn open(&self, service: Service) -> Result<(SendStream, RecvStream), Error> {
        open_stream(&self.0, service).await
    }
}

/// Connects to an edge as the operator, or gives up after two seconds.
pub async fn admin_connect(fleet: &FleetDir, edge: EdgeId) -> Result<AdminConnection, Error> {
    let (_, address) = fleet
        .admin_addresses()
        .into_iter()
        .find(|(id, _)| *id == edge)
        .ok_or(Error::Unreachable(edge))?;
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let endpoint = bind(SocketAddr::new(any, 0), None)?;
    let dialer = Dialer { endpoint, config: Kind::Bulk.client(fleet.admin_tls()?), edge, address };
    dialer.dial_briefly().await.map(AdminConnection)
}
