//! The operator's connection to an edge.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use quinn::{Connection, RecvStream, SendStream};
use tidecast_trust::FleetDir;
use tidecast_wire::ids::EdgeId;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use super::gatekeeper::{peer_certificate, why_shut_out};
use super::quic::{Dialer, HANDSHAKE_TIMEOUT, Kind, bind};
use super::service::{Service, open_stream};
use crate::error::Error;

/// Why the operator refuses an edge that is running.
pub const SHOWS_REVOKED: &str = "its certificate is revoked";
/// How long a second handshake may take, after the first has timed out.
const SLOW_HANDSHAKE: Duration = Duration::from_secs(6);
/// How often a silent edge's host is asked whether anything has its port.
const KNOCK_EVERY: Duration = Duration::from_millis(500);

/// A connection to one edge with the operator's certificate. It closes with its last stream.
#[derive(Clone, Debug)]
pub struct AdminConnection(Connection);

impl AdminConnection {
    /// Opens a stream, which comes out of the edge's [`Inbox`](crate::Inbox).
    pub async fn open(&self, service: Service) -> Result<(SendStream, RecvStream), Error> {
        open_stream(&self.0, service).await
    }

    /// Resolves once nothing has come from the edge for between `span` and twice that.
    pub async fn silence(&self, span: Duration) {
        let mut heard = None;
        while heard.replace(self.0.stats().udp_rx.datagrams) != heard {
            sleep(span).await;
        }
    }

    /// Closes the connection, with all that it has yet to send, if the folder knows the edge's certificate to be revoked.
    pub fn check(&self, fleet: &FleetDir) -> Result<(), Error> {
        if fleet.revocations()?.contains(&peer_certificate(&self.0)?) {
            self.0.close(0u8.into(), SHOWS_REVOKED.as_bytes());
            return Err(Error::ShutOut(SHOWS_REVOKED.into()));
        }
        Ok(())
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
    connect(fleet, edge, false).await
}

/// The same, but it waits eight seconds for an edge that may only be busy, and then fails with
/// [`Error::Unreachable`]. It does not wait for one whose host says that it is not running.
pub async fn admin_connect_patiently(
    fleet: &FleetDir,
    edge: EdgeId,
) -> Result<AdminConnection, Error> {
    connect(fleet, edge, true).await
}

async fn connect(
    fleet: &FleetDir,
    edge: EdgeId,
    is_patient: bool,
) -> Result<AdminConnection, Error> {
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
    let connection = if is_patient {
        dial_patiently(&dialer, any).await?
    } else {
        dialer.dial_briefly().await?
    };
    let connection = AdminConnection(connection);
    connection.check(fleet).map(|()| connection)
}

async fn dial_patiently(dialer: &Dialer, from: IpAddr) -> Result<Connection, Error> {
    let is_refused = async {
        sleep(HANDSHAKE_TIMEOUT).await;
        loop {
            if let Ok(Err(cause)) = timeout(KNOCK_EVERY, knock(from, dialer.address)).await {
                return Error::NotRunning(dialer.edge, cause);
            }
        }
    };
    tokio::select! {
        outcome = dialer.dial_with([HANDSHAKE_TIMEOUT, SLOW_HANDSHAKE]) => outcome,
        error = is_refused => Err(error),
        () = sleep(HANDSHAKE_TIMEOUT + SLOW_HANDSHAKE) => Err(Error::Unreachable(dialer.edge)),
    }
}

/// Sends a byte, which an edge ignores. It ends only if the network refuses that, which quinn does not report.
async fn knock(from: IpAddr, address: SocketAddr) -> io::Result<()> {
    let socket = UdpSocket::bind((from, 0)).await?;
    socket.connect(address).await?;
    socket.send(&[0]).await?;
    socket.ready(Interest::ERROR).await?;
    socket.take_error()?.map_or(Ok(()), Err)
}
