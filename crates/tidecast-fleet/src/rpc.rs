//! Messages on QUIC streams: a four-byte length, then CBOR with named fields.
//!
//! A receiver skips the fields that it does not know. The ALPN carries the major version.

use std::time::Duration;

use quinn::{RecvStream, SendStream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;
use tokio::time::timeout;

use crate::codec;
use crate::error::Error;

/// The largest message that [`receive`] takes.
pub const MAX_MESSAGE: usize = 4 << 20;

/// How many bytes a message has.
pub fn length<T: Serialize + ?Sized>(message: &T) -> usize {
    codec::encode(message).len()
}

/// Sends one message.
pub async fn send<T: Serialize + ?Sized>(
    stream: &mut SendStream,
    message: &T,
) -> Result<(), Error> {
    let body = codec::encode(message);
    let length = body.len();
    let prefix =
        u32::try_from(length).map_err(|_| Error::TooLarge { length, limit: u32::MAX as usize })?;
    let mut chunks = [prefix.to_be_bytes().to_vec().into(), body.into()];
    stream.write_all_chunks(&mut chunks).await.map_err(|error| Error::Stream(error.into()))
}

/// Receives one message of at most [`MAX_MESSAGE`] bytes.
pub async fn receive<T: DeserializeOwned>(stream: &mut RecvStream) -> Result<T, Error> {
    receive_within(stream, MAX_MESSAGE).await
}

/// Receives one message of at most `limit` bytes however long it takes, unless no byte comes for `stall`.
pub async fn receive_steadily<T: DeserializeOwned>(
    stream: &mut RecvStream,
    limit: usize,
    stall: Duration,
) -> Result<T, Error> {
    let length = timeout(stall, receive_length(stream, limit)).await;
    receive_body(stream, length.map_err(|elapsed| Error::Stream(elapsed.into()))??, stall).await
}

/// Receives one message of at most `limit` bytes.
pub async fn receive_within<T: DeserializeOwned>(
    stream: &mut RecvStream,
    limit: usize,
) -> Result<T, Error> {
    let length = receive_length(stream, limit).await?;
    receive_body(stream, length, Duration::MAX).await
}

/// Receives the start of a message of at most `limit` bytes, which is its length.
pub async fn receive_length(stream: &mut RecvStream, limit: usize) -> Result<usize, Error> {
    let length = stream.read_u32().await.map_err(Error::Stream)? as usize;
    if length > limit { Err(Error::TooLarge { length, limit }) } else { Ok(length) }
}

/// Receives the rest of that message however long it takes, unless no byte comes for `stall`.
pub async fn receive_body<T: DeserializeOwned>(
    stream: &mut RecvStream,
    length: usize,
    stall: Duration,
) -> Result<T, Error> {
    // Memory follows the bytes that arrive, not the length that was claimed.
    let mut bytes = Vec::new();
    while bytes.len() < length {
        let read = timeout(stall, stream.read_chunk(length - bytes.len(), true)).await;
        let read = read.map_err(|elapsed| Error::Stream(elapsed.into()))?;
        let chunk = read.map_err(|error| Error::Stream(error.into()))?;
        let chunk = chunk.ok_or(Error::Stream(std::io::ErrorKind::UnexpectedEof.into()))?;
        bytes.extend_from_slice(&chunk.bytes);
    }
    Ok(codec::decode(&bytes)?)
}
