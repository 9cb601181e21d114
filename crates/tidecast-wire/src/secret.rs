//! Key material.

use std::fmt;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

/// 32 secret bytes, which are never printed and are wiped when dropped.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, Encode, Decode, ZeroizeOnDrop)]
#[cbor(transparent)]
pub struct Secret(#[cbor(with = "minicbor::bytes")] [u8; 32]);

impl Secret {
    /// Wraps bytes that are already secret and uniformly random.
    pub fn new(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// BLAKE3's key derivation. Parts are not framed, so each context fixes their lengths.
    pub(crate) fn derive(context: &str, parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// The bytes, for deriving a key or sending over an encrypted connection.
    pub fn expose(&self) -> &[u8; 32] {
        &self.0
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}
