//! The operator's connection to an edge.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use quinn::{Connection, RecvStream, SendStream};
use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;

use super::gatekeeper::{peer_certificate, why_shut_out};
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

    /// The edge's reason, if it has closed the connection because of the operator's certificate.
    pub fn why_shut_out(&self) -> Option<Error> {
        why_shut_out(&self.0)
    }
}

/// Connects to an edge as the operator, or gives up after two seconds.
///
/// It refuses an edge whose certificate the folder knows to be revoked. One that has expired will
/// do, so that it can be renewed.
pub async fn admin_connect(fleet: &FleetDir, edge: EdgeId) -> Result<AdminConnection, Error> {
    let (_, address) = fleet
        .admin_addresses()
        .into_iter()
        .find(|(id, _)| *id == edge)
        .ok_or(Error::Unreachable(edge))?;
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let endpoint = bind(SocketAddr::new(any, 0), None)?;
    let dialer = Dialer {
        endpoint,
        config: Kind::Bulk.client(fleet.admin_tls()?),
        edge,
        address,
        is_back: Default::default(),
    };
    let connection = dialer.dial_briefly().await?;
    match fleet.revocations()?.contains(&peer_certificate(&connection)?.serial) {
        true => Err(Error::ShutOut("its certificate is revoked".into())),
        false => Ok(AdminConnection(connection)),
    }
}
