//! QUIC settings for the two kinds of connection, and dialling.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    ClientConfig, Connection, ConnectionError, ConnectionId, Endpoint, EndpointConfig, Incoming,
    MtuDiscoveryConfig, ServerConfig, TokioRuntime, TransportConfig, TransportErrorCode,
};
use rustix::net::sockopt;
use rustls::AlertDescription;
use tidecast_trust::edge_server_name;
use tidecast_wire::ids::EdgeId;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::error::Error;

/// How long one handshake may take.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// How soon a second handshake starts while none has been answered. The wait doubles each time.
const REDIAL: Duration = Duration::from_millis(200);
/// quinn sends ten packets in one batch, and a batch must fit one UDP datagram.
const MAX_PACKET: u16 = 6400;
const SOCKET_BUFFER: usize = 4 << 20;

/// What a connection carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// The nodes' messages, and datagrams.
    Control,
    /// Objects and the operator's commands.
    Bulk,
}

impl Kind {
    /// The kind that a dialler asks for. The ALPN is only known once a connection has its settings
    /// and its thread, so the first connection ID says it too.
    pub fn of(incoming: &Incoming) -> Self {
        if incoming.orig_dst_cid().first() == Some(&(Self::Control as u8)) {
            Self::Control
        } else {
            Self::Bulk
        }
    }

    pub fn server(self, mut tls: rustls::ServerConfig) -> ServerConfig {
        tls.alpn_protocols = self.alpn();
        let crypto = QuicServerConfig::try_from(tls)
            .expect("the fleet's TLS settings include QUIC's initial suite");
        let mut config = ServerConfig::with_crypto(Arc::new(crypto));
        config.transport_config(self.transport());
        config
    }

    pub fn client(self, mut tls: rustls::ClientConfig) -> ClientConfig {
        tls.alpn_protocols = self.alpn();
        let crypto = QuicClientConfig::try_from(tls)
            .expect("the fleet's TLS settings include QUIC's initial suite");
        let mut config = ClientConfig::new(Arc::new(crypto));
        config.transport_config(self.transport()).initial_dst_cid_provider(Arc::new(move || {
            let mut id: [u8; 20] = rand::random();
            id[0] = self as u8;
            ConnectionId::new(&id)
        }));
        config
    }

    fn alpn(self) -> Vec<Vec<u8>> {
        vec![match self {
            Self::Control => b"tidecast-fleet/4".to_vec(),
            Self::Bulk => b"tidecast-bulk/4".to_vec(),
        }]
    }

    fn transport(self) -> Arc<TransportConfig> {
        let mut config = TransportConfig::default();
        config.max_concurrent_uni_streams(0u8.into()).initial_rtt(Duration::from_millis(100));
        let idle = match self {
            Self::Control => {
                config.max_concurrent_uni_streams(128u8.into());
                config.mtu_discovery_config(None).datagram_send_buffer_size(64 << 10);
                config.datagram_receive_buffer_size(Some(64 << 10));
                // Packets are too sparse to share an acknowledgement, and a delayed one costs a wake-up.
                let mut at_once = quinn::AckFrequencyConfig::default();
                at_once.ack_eliciting_threshold(0u8.into());
                config.ack_frequency_config(Some(at_once));
                Duration::from_secs(5)
            }
            Self::Bulk => {
                let mut discovery = MtuDiscoveryConfig::default();
                discovery.upper_bound(MAX_PACKET);
                config.mtu_discovery_config(Some(discovery)).datagram_receive_buffer_size(None);
                // One stream's window fits a socket buffer, so an upload does not crowd out control packets.
                config
                    .stream_receive_window((3u32 << 20).into())
                    .receive_window((16u32 << 20).into());
                config.send_window(16 << 20).keep_alive_interval(Some(Duration::from_secs(2)));
                Duration::from_secs(8)
            }
        };
        config.max_idle_timeout(Some(idle.try_into().expect("a few seconds fit a varint")));
        Arc::new(config)
    }
}

/// Binds an endpoint, which the current runtime drives.
pub fn bind(address: SocketAddr, server: Option<ServerConfig>) -> Result<Endpoint, Error> {
    let bound = || {
        let socket = UdpSocket::bind(address)?;
        sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER)?;
        sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER)?;
        let mut config = EndpointConfig::default();
        config.max_udp_payload_size(MAX_PACKET).map_err(io::Error::other)?;
        Endpoint::new(config, server, socket, Arc::new(TokioRuntime))
    };
    bound().map_err(|source| Error::Address { address, source })
}

/// Everything needed to connect to one edge, whose certificate must name it.
#[derive(Clone)]
pub struct Dialer {
    pub endpoint: Endpoint,
    pub config: ClientConfig,
    pub edge: EdgeId,
    pub address: SocketAddr,
    /// Ends the back-off, when the edge has shown that it is up.
    pub is_back: Arc<Notify>,
}

impl Dialer {
    /// Dials until the edge answers. An error is a refusal or a failed handshake, never silence.
    ///
    /// Patient handshakes get through to a slow edge, and quick ones find an edge as soon as it is back. The quick
    /// ones back off and stop, or a fleet that is short of CPU would spend the rest on them.
    pub async fn dial(&self) -> Result<Connection, Error> {
        self.dial_with(std::iter::repeat(HANDSHAKE_TIMEOUT)).await
    }

    /// The same, with a patient handshake in each of these periods.
    pub async fn dial_with(
        &self,
        patient: impl IntoIterator<Item = Duration>,
    ) -> Result<Connection, Error> {
        let quick = async {
            let mut delay = REDIAL;
            loop {
                let periods = [1, 2, 4, 8].map(|times| REDIAL * times);
                tokio::select! {
                    outcome = sleep(delay).then(|()| self.dial_for(periods)) => return outcome,
                    () = self.is_back.notified() => delay = Duration::ZERO,
                }
            }
        };
        tokio::select! {
            outcome = self.dial_for(patient) => outcome,
            outcome = quick => outcome,
        }
    }

    /// Tries one handshake in each period. If none is answered, it never resolves.
    async fn dial_for(
        &self,
        periods: impl IntoIterator<Item = Duration>,
    ) -> Result<Connection, Error> {
        let name = edge_server_name(self.edge);
        for period in periods {
            let connecting =
                (self.endpoint.connect_with(self.config.clone(), self.address, &name.to_str()))
                    .map_err(|error| Error::Address {
                        address: self.address,
                        source: io::Error::other(error),
                    })?;
            if let Ok(outcome) = timeout(period, connecting).await {
                return outcome.map_err(|error| self.explain(error));
            }
        }
        std::future::pending().await
    }

    fn explain(&self, error: ConnectionError) -> Error {
        let other_alpn = TransportErrorCode::crypto(AlertDescription::NoApplicationProtocol.into());
        match error {
            ConnectionError::ConnectionClosed(close) if close.error_code == other_alpn => {
                Error::Version(self.edge)
            }
            other => other.into(),
        }
    }

    /// Dials for as long as one handshake may take.
    pub async fn dial_briefly(&self) -> Result<Connection, Error> {
        timeout(HANDSHAKE_TIMEOUT, self.dial()).await.map_err(|_| Error::Unreachable(self.edge))?
    }
}
