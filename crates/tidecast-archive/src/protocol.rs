//! What `tidecast archive` and its callers say over TLS: a call, then its reply, and so on.
//!
//! A message is its length in four big-endian bytes, and then its fields in postcard's encoding.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::store::MAX_OBJECT;

pub const ALPN: &[u8] = b"tidecast-archive/1";
/// A caller uses no connection that has been idle for this long.
pub const IDLE: Duration = Duration::from_secs(5);
/// Room for an object, its key and the revocation lists.
const MAX_MESSAGE: usize = MAX_OBJECT + (1 << 20);

#[derive(Serialize, Deserialize)]
pub struct Call {
    /// The revoked certificates that the caller knows of, in PEM, for the server to learn.
    pub revoked: String,
    pub key: String,
    pub verb: Verb,
}

/// The reply is a `Result<T, String>`, with the `T` of the method of `Store` that has this name.
#[derive(Serialize, Deserialize)]
pub enum Verb {
    Create(Bytes),
    Get,
    List,
}

pub async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let mut frame = postcard::to_extend(message, vec![0; 4]).map_err(io::Error::other)?;
    let length = within_limit(frame.len() - 4)?;
    frame[..4].copy_from_slice(&length.to_be_bytes());
    stream.write_all(&frame).await?;
    stream.flush().await
}

pub async fn receive<T: DeserializeOwned>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let (length, mut body) = (within_limit(stream.read_u32().await? as usize)?, Vec::new());
    stream.take(length.into()).read_to_end(&mut body).await?;
    postcard::from_bytes(&body).map_err(io::Error::other)
}

fn within_limit(length: usize) -> io::Result<u32> {
    match length {
        ..=MAX_MESSAGE => Ok(length as u32),
        _ => Err(io::Error::other(format!(
            "a message has {length} bytes, and the limit is {MAX_MESSAGE}"
        ))),
    }
}
