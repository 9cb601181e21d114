//! QUIC between edges, and from the operator, with mutual TLS.
//!
//! Each edge keeps a control connection to every other, for the log and for datagrams. Bulk streams
//! go on connections of their own, which are driven by the application's runtime.

mod admin;
mod datagram;
mod link;
mod listener;
mod mesh;
pub(crate) mod quic;

use bytes::Bytes;
use quinn::{Connection, RecvStream, SendStream};
use serde::{Deserialize, Serialize};
use tidecast_trust::Role;
use tidecast_wire::ids::EdgeId;
use tokio::sync::mpsc;

pub use self::admin::{AdminConnection, admin_connect};
pub use self::datagram::MAX_DATAGRAM;
pub(crate) use self::listener::{Call, listen};
pub(crate) use self::mesh::Mesh;
use crate::{Error, rpc};

/// What other edges and the operator send to this edge.
#[derive(Debug)]
pub struct Inbox {
    /// What other edges broadcast. Datagrams that were held up on the way are dropped.
    pub datagrams: mpsc::Receiver<(EdgeId, Bytes)>,
    /// Streams that were opened to this edge. Only [`Role::Admin`] can open [`Service::Admin`].
    pub streams: mpsc::Receiver<(Role, Service, SendStream, RecvStream)>,
}

/// What a bulk stream is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// Filling and healing objects.
    Objects,
    /// The operator's commands.
    Admin,
}

async fn open_stream(
    connection: &Connection,
    service: Service,
) -> Result<(SendStream, RecvStream), Error> {
    let (mut send, receive) = connection.open_bi().await?;
    rpc::send(&mut send, &service).await?;
    Ok((send, receive))
}
