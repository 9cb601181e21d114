//! Console tokens: an identity and an expiry, signed by the operator.
//!
//! A token is unpadded base64url of: version (1 byte), expiry in seconds since 1970 (8 bytes,
//! big-endian), the identity in UTF-8, and an Ed25519 signature (64 bytes) over all that.
//! The key signs nothing else. Edges hold only its public half, so none can make a token.

use std::path::Path;
use std::time::{Duration, SystemTime};

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::{ConsoleId, Name};

use crate::Error;
use crate::authority::load_key;
use crate::identity::console_id;

const VERSION: u8 = 1;
const SIGNATURE_LEN: usize = 64;

/// The length of the longest token.
pub const MAX_TOKEN_LEN: usize = ((1 + 8 + Name::MAX_BYTES + SIGNATURE_LEN) * 4).div_ceil(3);

/// Why a token was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// It doesn't have a token's form.
    #[error("the token is malformed")]
    Malformed,
    /// It is from another release.
    #[error("the token has version {0}, and this build reads version {VERSION}")]
    Version(u8),
    /// It was altered, or is another fleet's.
    #[error("the token was not signed by this fleet")]
    Signature,
    /// Its time is up.
    #[error("the token has expired")]
    Expired,
}

/// Signs tokens.
pub struct TokenIssuer(Ed25519KeyPair);

impl TokenIssuer {
    pub(crate) fn load(path: &Path) -> Result<Self, Error> {
        Ed25519KeyPair::from_pkcs8(load_key(path)?.serialized_der())
            .map(Self)
            .map_err(|cause| Error::invalid(path, cause))
    }

    /// A token for `console` that is good from now until `valid_for` has passed.
    pub fn issue(&self, console: &ConsoleId, valid_for: Duration) -> String {
        let expiry = since_1970(SystemTime::now()).saturating_add(valid_for).as_secs();
        let mut token =
            [&[VERSION][..], &expiry.to_be_bytes(), console.as_str().as_bytes()].concat();
        token.extend_from_slice(self.0.sign(&token).as_ref());
        URL_SAFE_NO_PAD.encode(token)
    }

    /// What checks this issuer's tokens.
    pub fn verifier(&self) -> TokenVerifier {
        TokenVerifier(self.0.public_key().as_ref().try_into().expect("Ed25519 keys have 32 bytes"))
    }
}

/// Checks tokens. It is a public key, which config files hold as hex.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TokenVerifier(#[serde(with = "hex")] [u8; 32]);

impl TokenVerifier {
    /// The identity that a token vouches for at `now`, as [`console_id`] spells it.
    pub fn verify(&self, token: &str, now: SystemTime) -> Result<ConsoleId, TokenError> {
        if token.len() > MAX_TOKEN_LEN {
            return Err(TokenError::Malformed);
        }
        let bytes = URL_SAFE_NO_PAD.decode(token).map_err(|_| TokenError::Malformed)?;
        let (signed, signature) =
            bytes.split_last_chunk::<SIGNATURE_LEN>().ok_or(TokenError::Malformed)?;
        let (&version, claims) = signed.split_first().ok_or(TokenError::Malformed)?;
        if version != VERSION {
            return Err(TokenError::Version(version));
        }
        let (expiry, identity) = claims.split_first_chunk().ok_or(TokenError::Malformed)?;
        UnparsedPublicKey::new(&ED25519, &self.0)
            .verify(signed, signature)
            .map_err(|_| TokenError::Signature)?;
        if since_1970(now).as_secs() > u64::from_be_bytes(*expiry) {
            return Err(TokenError::Expired);
        }
        str::from_utf8(identity)
            .ok()
            .and_then(|text| console_id(text).ok())
            .ok_or(TokenError::Malformed)
    }
}

fn since_1970(time: SystemTime) -> Duration {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default()
}
