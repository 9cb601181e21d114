//! QUIC settings for each end.

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, MtuDiscoveryConfig, ServerConfig, TransportConfig,
    ValidationTokenConfig,
};
use tidecast_wire::layout::MAX_UDP_PAYLOAD;
use tidecast_wire::message::ALPN;

use crate::client_tls::{ClientTls, PeersHeaderKey};
use crate::congestion::SideChannel;
use crate::server_tls::ServerTls;

/// A connection outlives an outage of a minute. An edge closes a silent one sooner when there is none.
const IDLE: Duration = Duration::from_secs(90);
/// Edges are close, and a lost handshake packet should not cost a second.
pub(crate) const INITIAL_RTT: Duration = Duration::from_millis(80);
/// Enough for a gigabit line 100 ms away. A console reads at once, so it is never held.
const CONSOLE_WINDOW: u32 = 16 << 20;
const EDGE_WINDOW: u32 = 64 << 10;
/// Room for a few urgent messages. The oldest make way.
const DATAGRAM_BYTES: usize = 256;
/// A console acknowledges after this many packets, or else this long after the first of them,
/// unless [`crate::acks`] holds that timer.
const PACKETS_PER_ACK: u8 = 255;
pub(crate) const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
/// What fits an MTU of 1,280, which is the least that IPv6 allows. Larger packets may vanish
/// with the acknowledgements and refusals in them, and the console would leave before QUIC saw why.
const LEAST_UDP_PAYLOAD: u16 = 1232;
const SUITE: &str = "the TLS provider has QUIC's initial cipher suite";

/// A console's settings.
pub(crate) struct Client {
    tls: Arc<QuicClientConfig>,
    transport: Arc<TransportConfig>,
}

impl Client {
    /// Those of one connection, which will fill in `key`.
    pub fn sharing(&self, key: PeersHeaderKey) -> ClientConfig {
        let mut config = ClientConfig::new(Arc::new(ClientTls { tls: self.tls.clone(), key }));
        config.transport_config(self.transport.clone());
        config
    }
}

pub(crate) fn client(mut tls: rustls::ClientConfig, side_channel: Arc<SideChannel>) -> Client {
    tls.alpn_protocols = vec![ALPN.to_vec()];
    let mut transport = transport(CONSOLE_WINDOW, side_channel);
    transport.max_concurrent_bidi_streams(0u8.into()).max_concurrent_uni_streams(2u8.into());
    // Prompt acknowledgements let a console time the queues on its path.
    let mut prompt = AckFrequencyConfig::default();
    prompt.ack_eliciting_threshold(0u8.into());
    transport.ack_frequency_config(Some(prompt));
    Client { tls: Arc::new(tls.try_into().expect(SUITE)), transport: Arc::new(transport) }
}

/// An edge's settings.
pub(crate) fn server(
    mut tls: rustls::ServerConfig,
    side_channel: Arc<SideChannel>,
) -> ServerConfig {
    tls.alpn_protocols = vec![ALPN.to_vec()];
    // A console seldom comes back to the same edge, so tickets and tokens would be wasted bytes.
    tls.send_tls13_tickets = 0;
    let mut tokens = ValidationTokenConfig::default();
    tokens.sent(0);
    let mut transport = transport(EDGE_WINDOW, side_channel);
    transport.max_concurrent_bidi_streams(1u8.into()).max_concurrent_uni_streams(0u8.into());
    // Otherwise a console on unicast acknowledges every other packet. A loss is still told at once.
    let mut sparing = AckFrequencyConfig::default();
    sparing.ack_eliciting_threshold(PACKETS_PER_ACK.into()).max_ack_delay(Some(MAX_ACK_DELAY));
    transport.ack_frequency_config(Some(sparing));
    // A connection starts with packets that fit any path, and tries once whether its path takes
    // Ethernet's. Each step of a search would cost every newcomer a full packet.
    let mut discovery = MtuDiscoveryConfig::default();
    discovery
        .upper_bound(MAX_UDP_PAYLOAD as u16)
        .minimum_change(MAX_UDP_PAYLOAD as u16 - LEAST_UDP_PAYLOAD)
        .black_hole_cooldown(Duration::from_secs(5));
    transport.mtu_discovery_config(Some(discovery));
    let crypto = ServerTls::new(tls.into()).expect(SUITE);
    let mut config = ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(Arc::new(transport)).validation_token_config(tokens);
    config
}

fn transport(window: u32, side_channel: Arc<SideChannel>) -> TransportConfig {
    let mut transport = TransportConfig::default();
    transport
        .max_idle_timeout(Some(IDLE.try_into().expect("it is only seconds")))
        .congestion_controller_factory(side_channel)
        .initial_rtt(INITIAL_RTT)
        .initial_mtu(LEAST_UDP_PAYLOAD)
        .mtu_discovery_config(None)
        .stream_receive_window(window.into())
        .datagram_receive_buffer_size(Some(DATAGRAM_BYTES))
        .datagram_send_buffer_size(DATAGRAM_BYTES);
    transport
}
