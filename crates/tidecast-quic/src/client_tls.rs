//! A console's TLS, which lets its connection read a packet's number before QUIC takes the packet.

use std::any::Any;
use std::sync::{Arc, OnceLock};

use quinn_proto::crypto::{
    self, ClientConfig, ExportKeyingMaterialError, HeaderKey, KeyPair, Keys, PacketKey,
};
use quinn_proto::transport_parameters::TransportParameters;
use quinn_proto::{ConnectError, ConnectionId, Side, TransportError};

/// What hides the numbers of the peer's packets after the handshake. It never changes (RFC 9001, section 5.4).
#[derive(Clone, Default)]
pub(crate) struct PeersHeaderKey(Arc<OnceLock<Box<dyn HeaderKey>>>);

/// The settings of one connection.
pub(crate) struct ClientTls {
    pub tls: Arc<dyn ClientConfig>,
    pub key: PeersHeaderKey,
}

struct Session {
    tls: Box<dyn crypto::Session>,
    key: PeersHeaderKey,
    has_handshake_keys: bool,
}

impl PeersHeaderKey {
    pub fn get(&self) -> Option<&dyn HeaderKey> {
        self.0.get().map(Box::as_ref)
    }

    fn known(&self) -> &dyn HeaderKey {
        self.get().expect("QUIC gets it only once it is known")
    }
}

impl HeaderKey for PeersHeaderKey {
    fn decrypt(&self, number_offset: usize, packet: &mut [u8]) {
        self.known().decrypt(number_offset, packet);
    }

    fn encrypt(&self, number_offset: usize, packet: &mut [u8]) {
        self.known().encrypt(number_offset, packet);
    }

    fn sample_size(&self) -> usize {
        self.known().sample_size()
    }
}

impl ClientConfig for ClientTls {
    fn start_session(
        self: Arc<Self>,
        version: u32,
        name: &str,
        own: &TransportParameters,
    ) -> Result<Box<dyn crypto::Session>, ConnectError> {
        let tls = self.tls.clone().start_session(version, name, own)?;
        Ok(Box::new(Session { tls, key: self.key.clone(), has_handshake_keys: false }))
    }
}

impl crypto::Session for Session {
    fn write_handshake(&mut self, out: &mut Vec<u8>) -> Option<Keys> {
        let mut keys = self.tls.write_handshake(out)?;
        if std::mem::replace(&mut self.has_handshake_keys, true) {
            let own = std::mem::replace(&mut keys.header.remote, Box::new(self.key.clone()));
            assert!(self.key.0.set(own).is_ok(), "TLS gives keys twice, and no more");
        }
        Some(keys)
    }

    // The rest is passed on.

    fn initial_keys(&self, id: &ConnectionId, side: Side) -> Keys {
        self.tls.initial_keys(id, side)
    }

    fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    fn read_handshake(&mut self, bytes: &[u8]) -> Result<bool, TransportError> {
        self.tls.read_handshake(bytes)
    }

    fn transport_parameters(&self) -> Result<Option<TransportParameters>, TransportError> {
        self.tls.transport_parameters()
    }

    fn next_1rtt_keys(&mut self) -> Option<KeyPair<Box<dyn PacketKey>>> {
        self.tls.next_1rtt_keys()
    }

    fn handshake_data(&self) -> Option<Box<dyn Any>> {
        self.tls.handshake_data()
    }

    fn peer_identity(&self) -> Option<Box<dyn Any>> {
        self.tls.peer_identity()
    }

    fn early_crypto(&self) -> Option<(Box<dyn HeaderKey>, Box<dyn PacketKey>)> {
        self.tls.early_crypto()
    }

    fn early_data_accepted(&self) -> Option<bool> {
        self.tls.early_data_accepted()
    }

    fn is_valid_retry(&self, id: &ConnectionId, header: &[u8], payload: &[u8]) -> bool {
        self.tls.is_valid_retry(id, header, payload)
    }

    fn export_keying_material(
        &self,
        out: &mut [u8],
        label: &[u8],
        context: &[u8],
    ) -> Result<(), ExportKeyingMaterialError> {
        self.tls.export_keying_material(out, label, context)
    }
}
