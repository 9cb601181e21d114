//! What a connection tells its owner.

use quinn_proto::{ConnectionError, TransportErrorCode};

/// The TLS alert of a server that shares no protocol with its client (RFC 7301, section 3.2).
const NO_APPLICATION_PROTOCOL: u8 = 120;

/// What happened on a connection.
#[derive(Debug)]
pub enum ConnectionEvent {
    /// The handshake finished.
    Connected,
    /// Messages may have arrived: call [`crate::Connection::receive`].
    Readable,
    /// The edge would not even shake hands.
    Refused,
    /// The edge speaks another major version of the protocol.
    Incompatible,
    /// This end's TLS would not accept the peer, for this reason.
    Untrusted(String),
    /// The connection is over.
    Lost(ConnectionError),
    /// The peer has stopped reading, and the connection should be closed.
    Blocked,
}

impl ConnectionEvent {
    pub(crate) fn ended_by(error: ConnectionError) -> Self {
        match error {
            ConnectionError::ConnectionClosed(close)
                if close.error_code == TransportErrorCode::CONNECTION_REFUSED =>
            {
                Self::Refused
            }
            ConnectionError::ConnectionClosed(close)
                if close.error_code == TransportErrorCode::crypto(NO_APPLICATION_PROTOCOL) =>
            {
                Self::Incompatible
            }
            // TLS alerts take these codes (RFC 9001, section 4.8).
            ConnectionError::TransportError(error)
                if (0x100..0x200).contains(&u64::from(error.code)) =>
            {
                Self::Untrusted(error.reason)
            }
            error => Self::Lost(error),
        }
    }
}
