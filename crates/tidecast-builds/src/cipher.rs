//! The encryption of a preload's titles. It is AES-256 in counter mode, so that any frame can be read
//! alone. It needs no tag, as the title's hash proves every byte.

use std::fmt;
use std::io::{self, Read};

use aws_lc_rs::cipher::{AES_256, EncryptingKey, EncryptionContext, UnboundCipherKey};
use minicbor::{Decode, Encode};
use tidecast_wire::ids::Name;

const BLOCK: u64 = 16;

/// The key of one title.
#[derive(Clone, PartialEq, Encode, Decode)]
#[cbor(transparent)]
pub struct PartKey(#[cbor(with = "minicbor::bytes")] [u8; 32]);

/// How a title's key comes from its plain bytes. No key encrypts two titles, and a publish that is run again
/// makes the same one.
#[derive(Clone, Copy)]
pub(crate) enum Derivation {
    /// From the build's name and the bytes themselves, so that no title's hash gives it.
    FromBytes,
    /// From their hash, which is public if another build has them. Only a preload of 0.5 is made again like this.
    FromHash,
}

impl PartKey {
    pub(crate) fn derive(how: Derivation, build: &Name, plain: impl Read) -> io::Result<Self> {
        Ok(Self(match how {
            Derivation::FromBytes => {
                let key = blake3::derive_key("tidecast preload 2", build.as_str().as_bytes());
                blake3::Hasher::new_keyed(&key).update_reader(plain)?.finalize().into()
            }
            Derivation::FromHash => {
                let hash = blake3::Hasher::new().update_reader(plain)?.finalize();
                blake3::derive_key("tidecast preload 1", hash.as_bytes())
            }
        }))
    }

    /// Encrypts or decrypts the bytes that are at `offset` in the title.
    pub(crate) fn apply(&self, offset: u64, bytes: &mut Vec<u8>) {
        let key = UnboundCipherKey::new(&AES_256, &self.0).and_then(EncryptingKey::ctr);
        let counter = EncryptionContext::Iv128(u128::from(offset / BLOCK).to_be_bytes().into());
        let lead = (offset % BLOCK) as usize;
        bytes.splice(..0, std::iter::repeat_n(0, lead));
        key.and_then(|key| key.less_safe_encrypt(bytes, counter)).expect("the lengths are AES's");
        bytes.drain(..lead);
    }
}

impl fmt::Debug for PartKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PartKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_depends_on_its_builds_name_and_only_an_old_one_on_the_plain_hash() {
        let key = |how, name: &str| {
            PartKey::derive(how, &name.parse().unwrap(), &b"plain"[..]).unwrap().0
        };
        let from_hash = blake3::derive_key("tidecast preload 1", blake3::hash(b"plain").as_bytes());
        assert_eq!(key(Derivation::FromHash, "game-2"), from_hash);
        let keyed =
            blake3::keyed_hash(&blake3::derive_key("tidecast preload 2", b"game-2"), b"plain");
        assert_eq!(key(Derivation::FromBytes, "game-2"), *keyed.as_bytes());
        assert_ne!(key(Derivation::FromBytes, "game-2-rc"), *keyed.as_bytes());
    }
}
