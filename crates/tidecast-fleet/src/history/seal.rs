//! Encrypting what is stored outside an edge's memory.
//!
//! A sealed object is a random nonce of 12 bytes, then CBOR under AES-256-GCM-SIV. Its name is the associated
//! data, so it opens nowhere else. SIV keeps it secret even if a cloned machine repeats a nonce.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM_SIV, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidecast_trust::ArchiveKey;

use crate::codec;

/// The fleet's archive key, ready for use.
#[derive(Clone)]
pub struct Seal(Arc<LessSafeKey>);

/// What is wrong with a sealed object.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    /// The fleet's key does not open it under this name.
    #[error("is damaged, or belongs to another fleet")]
    Damaged,
    /// It holds something that this build does not know.
    #[error("needs a later build of Tidecast ({0})")]
    TooNew(String),
    /// An entry names another than the one before it.
    #[error("belongs to another history of this fleet")]
    Diverges,
    /// Later entries exist, and this one does not.
    #[error("is missing")]
    Missing,
    /// The history would outgrow the limit on this edge's memory.
    #[error("does not fit in the limit on this edge's memory")]
    NoRoom,
}

impl Seal {
    pub fn new(key: &ArchiveKey) -> Self {
        let key = UnboundKey::new(&AES_256_GCM_SIV, key.expose()).expect("the key has 32 bytes");
        Self(Arc::new(LessSafeKey::new(key)))
    }

    pub fn close(&self, name: &str, value: &impl Serialize, nonce: [u8; NONCE_LEN]) -> Bytes {
        self.close_encoded(name, codec::encode(value), nonce)
    }

    pub fn close_encoded(&self, name: &str, mut body: Vec<u8>, nonce: [u8; NONCE_LEN]) -> Bytes {
        (self.0)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::from(name),
                &mut body,
            )
            .expect("an object is far below the cipher's limit");
        [&nonce[..], &body].concat().into()
    }

    pub fn open<T: DeserializeOwned>(&self, name: &str, sealed: &[u8]) -> Result<T, Flaw> {
        read(&self.decrypt(name, sealed)?).map(|(value, _)| value)
    }

    pub fn decrypt(&self, name: &str, sealed: &[u8]) -> Result<Vec<u8>, Flaw> {
        let (nonce, body) = sealed.split_first_chunk().ok_or(Flaw::Damaged)?;
        let mut body = body.to_vec();
        let plain =
            self.0.open_in_place(Nonce::assume_unique_for_key(*nonce), Aad::from(name), &mut body);
        let length = plain.or(Err(Flaw::Damaged))?.len();
        body.truncate(length);
        Ok(body)
    }
}

/// The first value in an object's plain text, and the bytes that follow it.
pub fn read<T: DeserializeOwned>(plain: &[u8]) -> Result<(T, &[u8]), Flaw> {
    codec::decode_exactly(plain).map_err(|error| Flaw::TooNew(error.to_string()))
}
