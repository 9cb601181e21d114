//! Messages on QUIC streams: a four-byte length, then CBOR with named fields.
//!
//! A receiver skips the fields that it does not know. The ALPN carries the major version.

use quinn::{RecvStream, SendStream};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;

use crate::codec;
use crate::error::Error;

/// The largest message that [`receive`] takes.
pub const MAX_MESSAGE: usize = 4 << 20;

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

/// Receives one message of at most `limit` bytes.
pub async fn receive_within<T: DeserializeOwned>(
    stream: &mut RecvStream,
    limit: usize,
) -> Result<T, Error> {
    let length = stream.read_u32().await.map_err(Error::Stream)? as usize;
    if length > limit {
        return Err(Error::TooLarge { length, limit });
    }
    // Memory follows the bytes that arrive, not the length that was claimed.
    let mut bytes = Vec::new();
    if stream.take(length as u64).read_to_end(&mut bytes).await.map_err(Error::Stream)? < length {
        return Err(Error::Stream(std::io::ErrorKind::UnexpectedEof.into()));
    }
    Ok(codec::decode(&bytes)?)
}
