//! The tokens of Tidecast 0.1, which stay good until they expire. None is issued any more.
//!
//! One is unpadded base64url of the byte 1, its last second since 1970 (8 bytes, big-endian), the identity
//! in UTF-8, and an Ed25519 signature over all that. What a JWT signs is text and can't start with that
//! byte, so a signature for one form is no good for the other.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use tidecast_wire::token::{Claims, PublicKey, TokenKey, TokenKeys};

use crate::{TokenError, console_id};

const VERSION: u8 = 1;
const SIGNATURE_LEN: usize = 64;

/// The verdict on a token, if it has this form.
pub(crate) fn verify(token: &str, keys: &TokenKeys) -> Option<Result<Claims, TokenError>> {
    let bytes = URL_SAFE_NO_PAD.decode(token).ok()?;
    let (signed, signature) = bytes.split_last_chunk::<SIGNATURE_LEN>()?;
    let (last_second, identity) = signed.strip_prefix(&[VERSION])?.split_first_chunk()?;
    let identity = str::from_utf8(identity).ok()?;
    // The form has no audience, platform or titles, so it would get round any limit on a key.
    let has_signed = |key: &TokenKey| {
        *key == TokenKey::from(key.public.clone())
            && matches!(&key.public, PublicKey::EdDSA(public)
                if UnparsedPublicKey::new(&ED25519, public).verify(signed, signature).is_ok())
    };
    let signer = keys.iter().find(|(_, key)| has_signed(key)).ok_or(TokenError::Signature);
    Some(signer.and_then(|(key, _)| {
        let console =
            console_id(identity).map_err(|cause| TokenError::Subject(cause.to_string()))?;
        let expires = u64::from_be_bytes(*last_second).saturating_add(1);
        Ok(Claims { key: *key, expires, ..Claims::unlimited(console) })
    }))
}
