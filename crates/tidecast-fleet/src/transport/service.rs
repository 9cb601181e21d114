//! Opening a bulk stream, which starts with the name of its service.

use quinn::{Connection, RecvStream, SendStream};
use serde::{Deserialize, Serialize};

use crate::error::Error;
use crate::rpc;

/// What a bulk stream is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    /// Filling and healing objects.
    Objects,
    /// The operator's commands.
    Admin,
    /// Copies of what an edge has counted.
    Totals,
    /// The feed of addresses.
    Feed,
}

pub async fn open_stream(
    connection: &Connection,
    service: Service,
) -> Result<(SendStream, RecvStream), Error> {
    let (mut send, receive) = connection.open_bi().await?;
    rpc::send(&mut send, &service).await?;
    Ok((send, receive))
}
