//! A server's TLS, which frees a connection's handshake once that is over.
//!
//! QUIC then needs only the secrets of its next keys. quinn's own session keeps the whole of rustls's,
//! with buffers and record keys that are never used again, and those are a fifth of a member's memory.

use std::any::Any;
use std::sync::Arc;

use quinn_proto::crypto::rustls::QuicServerConfig;
use quinn_proto::crypto::{
    self, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey, ServerConfig,
    UnsupportedVersion,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectionId, Side, TransportError, TransportErrorCode};
use rustls::AlertDescription;
use rustls::quic::{KeyChange, Secrets, ServerConnection, Space, Version};

/// The only version of QUIC that a console speaks.
const VERSION: u32 = 1;

pub(crate) struct ServerTls {
    tls: Arc<rustls::ServerConfig>,
    /// Protects the packets that come before a handshake has keys.
    initial: QuicServerConfig,
}

struct Session {
    config: Arc<ServerTls>,
    handshake: Option<Box<ServerConnection>>,
    next_secrets: Option<Secrets>,
}

impl ServerTls {
    /// `None` if the provider lacks QUIC's initial cipher suite.
    pub fn new(tls: Arc<rustls::ServerConfig>) -> Option<Self> {
        Some(Self { initial: tls.clone().try_into().ok()?, tls })
    }
}

impl ServerConfig for ServerTls {
    fn initial_keys(&self, version: u32, id: &ConnectionId) -> Result<Keys, UnsupportedVersion> {
        if version == VERSION {
            self.initial.initial_keys(version, id)
        } else {
            Err(UnsupportedVersion)
        }
    }

    fn retry_tag(&self, version: u32, id: &ConnectionId, packet: &[u8]) -> [u8; 16] {
        self.initial.retry_tag(version, id, packet)
    }

    fn start_session(
        self: Arc<Self>,
        _: u32,
        own: &TransportParameters,
    ) -> Box<dyn crypto::Session> {
        let mut parameters = Vec::new();
        own.write(&mut parameters);
        let handshake = ServerConnection::new(self.tls.clone(), Version::V1, parameters);
        let handshake = Some(handshake.expect("its settings are those of TLS 1.3").into());
        Box::new(Session { config: self, handshake, next_secrets: None })
    }
}

impl crypto::Session for Session {
    fn initial_keys(&self, id: &ConnectionId, _: Side) -> Keys {
        self.config.initial_keys(VERSION, id).expect("that is its version")
    }

    fn is_handshaking(&self) -> bool {
        self.handshake.as_ref().is_some_and(|it| it.is_handshaking())
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        let Some(handshake) = &mut self.handshake else {
            return Err(error(Some(AlertDescription::UnexpectedMessage), "the handshake is over"));
        };
        // quinn passes on only what came in the space that is due.
        let space = if self.next_secrets.is_none() { Space::Initial } else { Space::Handshake };
        handshake
            .read_hs_in_space(bytes, space)
            .map(|()| false)
            .map_err(|why| error(handshake.alert(), why))
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        let bytes = self.handshake.as_ref().and_then(|it| it.quic_transport_parameters());
        Ok(bytes.map(|mut it| TransportParameters::read(Side::Server, &mut it)).transpose()?)
    }

    fn write_handshake(&mut self, out: &mut Vec<u8>) -> Option<Keys> {
        let rustls::quic::Keys { local, remote } = match self.handshake.as_mut()?.write_hs(out) {
            Some(KeyChange::Handshake { keys }) => keys,
            Some(KeyChange::OneRtt { keys, next }) => {
                self.next_secrets = Some(next);
                keys
            }
            None => {
                self.handshake.take_if(|it| !it.is_handshaking());
                return None;
            }
        };
        Some(Keys {
            header: KeyPair { local: Box::new(local.header), remote: Box::new(remote.header) },
            packet: KeyPair { local: Box::new(local.packet), remote: Box::new(remote.packet) },
        })
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        let keys = self.next_secrets.as_mut()?.next_packet_keys();
        Some(KeyPair { local: Box::new(keys.local), remote: Box::new(keys.remote) })
    }

    // The rest is for clients, early data, client certificates and exporters, none of which it has.

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        None
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        None
    }

    fn early_data_accepted(&self) -> Option<bool> {
        None
    }

    fn is_valid_retry(&self, _: &ConnectionId, _: &[u8], _: &[u8]) -> bool {
        false
    }

    fn export_keying_material(
        &self,
        _: &mut [u8],
        _: &[u8],
        _: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        Err(ExportKeyingMaterialError)
    }
}

/// RFC 9001, section 4.8.
fn error(alert: Option<AlertDescription>, why: impl ToString) -> TransportError {
    let of_alert = |alert: AlertDescription| TransportErrorCode::crypto(alert.into());
    let code = alert.map_or(TransportErrorCode::PROTOCOL_VIOLATION, of_alert);
    TransportError { code, frame: None, reason: why.to_string() }
}
