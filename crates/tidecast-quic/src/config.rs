//! QUIC settings for each end.

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::{
    AckFrequencyConfig, ClientConfig, ConnectionId, ConnectionIdGenerator, MtuDiscoveryConfig,
    ServerConfig, TransportConfig, ValidationTokenConfig,
};
use rand::Rng;
use tidecast_wire::layout::MAX_UDP_PAYLOAD;
use tidecast_wire::message::ALPN;

use crate::congestion::QueueAware;

/// Several reports must go missing before an edge gives a console's place to another.
const IDLE: Duration = Duration::from_secs(12);
/// Edges are close, and a lost handshake packet should not cost a second.
const INITIAL_RTT: Duration = Duration::from_millis(80);
/// Enough for a gigabit line 100 ms away. A console reads at once, so it is never held.
const CONSOLE_WINDOW: u32 = 16 << 20;
const EDGE_WINDOW: u32 = 64 << 10;
/// Room for a few urgent messages. The oldest make way.
const DATAGRAM_BYTES: usize = 256;
const SUITE: &str = "the TLS provider has QUIC's initial cipher suite";

/// A console's settings.
pub fn client_config(mut tls: rustls::ClientConfig) -> ClientConfig {
    tls.alpn_protocols = vec![ALPN.to_vec()];
    let mut transport = transport(CONSOLE_WINDOW);
    transport.max_concurrent_bidi_streams(0u8.into()).max_concurrent_uni_streams(1u8.into());
    // Prompt acknowledgements let a console time the queues on its path.
    let mut prompt = AckFrequencyConfig::default();
    prompt.ack_eliciting_threshold(0u8.into());
    transport.ack_frequency_config(Some(prompt));
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).expect(SUITE)));
    config.transport_config(Arc::new(transport));
    config
}

/// An edge's settings.
pub fn server_config(mut tls: rustls::ServerConfig) -> ServerConfig {
    tls.alpn_protocols = vec![ALPN.to_vec()];
    // A console seldom comes back to the same edge, so tickets and tokens would be wasted bytes.
    tls.send_tls13_tickets = 0;
    let mut tokens = ValidationTokenConfig::default();
    tokens.sent(0);
    let mut transport = transport(EDGE_WINDOW);
    transport.max_concurrent_bidi_streams(1u8.into()).max_concurrent_uni_streams(0u8.into());
    let crypto = QuicServerConfig::try_from(tls).expect(SUITE);
    let mut config = ServerConfig::with_crypto(Arc::new(crypto));
    config.transport_config(Arc::new(transport)).validation_token_config(tokens);
    config
}

fn transport(window: u32) -> TransportConfig {
    // Channels need this MTU anyway. Discovery only climbs back to it after a black hole.
    let mut discovery = MtuDiscoveryConfig::default();
    discovery.upper_bound(MAX_UDP_PAYLOAD as u16).black_hole_cooldown(Duration::from_secs(5));
    let mut transport = TransportConfig::default();
    transport
        .max_idle_timeout(Some(IDLE.try_into().expect("it is only seconds")))
        .congestion_controller_factory(Arc::new(QueueAware))
        .initial_rtt(INITIAL_RTT)
        .initial_mtu(MAX_UDP_PAYLOAD as u16)
        .mtu_discovery_config(Some(discovery))
        .stream_receive_window(window.into())
        .datagram_receive_buffer_size(Some(DATAGRAM_BYTES))
        .datagram_send_buffer_size(DATAGRAM_BYTES);
    transport
}

/// Which of an edge's `shards` holds the connection that a short-header packet belongs to.
/// After a console's address changes, its packets may arrive at any of them.
pub fn shard_of(packet: &[u8], shards: usize) -> Option<usize> {
    match *packet {
        [flags, first, ..] if flags & 0x80 == 0 => Some(usize::from(first) % shards),
        _ => None,
    }
}

/// Random connection IDs for which [`shard_of`] gives `shard`.
pub(crate) struct ShardIds {
    pub shard: usize,
    pub shards: usize,
    pub len: usize,
}

impl ConnectionIdGenerator for ShardIds {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut rng = rand::rng();
        let mut id: [u8; 8] = rng.random();
        id[0] = (rng.random_range(0..256 / self.shards) * self.shards + self.shard) as u8;
        ConnectionId::new(&id[..self.len])
    }

    fn cid_len(&self) -> usize {
        self.len
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_finds_the_shard_that_issued_its_id() {
        for (shard, shards) in [(0, 1), (2, 3), (6, 7), (31, 32)] {
            let mut ids = ShardIds { shard, shards, len: 8 };
            for _ in 0..500 {
                let packet = [&[0x40], &ids.generate_cid()[..]].concat();
                assert_eq!(shard_of(&packet, shards), Some(shard));
            }
        }
        assert_eq!(shard_of(&[0xc0, 1, 2], 4), None);
    }
}
