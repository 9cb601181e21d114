//! The keys that a fleet trusts to sign tokens, and what a verified token allows.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::ids::{ConsoleId, Name};
use crate::refusal::Refusal;
use crate::tagged;

/// The most token keys in a fleet. A token that names none is tried against each of its algorithm.
pub const MAX_TOKEN_KEYS: usize = 16;

/// An application is warned this long before its token expires.
pub const EXPIRY_WARNING: Duration = Duration::from_secs(60);
/// A token that has longer left is said to have this long.
pub const LONGEST_LIFE: Duration = Duration::from_secs(1 << 32);

/// The longest grace that a key may have.
pub const LONGEST_GRACE: Duration = Duration::from_secs(7 * 24 * 3600);

/// How an edge names a token to its console: the first 8 bytes of its BLAKE3 hash, big-endian.
pub fn token_mark(token: &str) -> u64 {
    u64::from_be_bytes(Fingerprint::of(token.as_bytes()).0)
}

/// The keys that a fleet trusts, each by its [`TokenKey::id`].
pub type TokenKeys = BTreeMap<Fingerprint, TokenKey>;

/// A public key, and what the tokens that it signs must say and may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenKey {
    /// The key, which fixes the algorithm.
    pub public: PublicKey,
    /// The `kid` that its tokens carry, if it is known.
    pub kid: Option<String>,
    /// Its tokens' identities are `PLATFORM/SUBJECT`. Without one, they are the bare subject.
    pub platform: Option<Name>,
    /// The `aud` that its tokens must have. A key that signs only for Tidecast needs none.
    pub audience: Option<String>,
    /// The `iss` that its tokens must have.
    pub issuer: Option<String>,
    /// Its tokens are good only for titles whose names start with this.
    pub title_prefix: Option<Name>,
    /// For so many seconds after one of its tokens has expired, a download that has begun goes on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grace: Option<u64>,
    /// Whether the fleet trusted the same public key for another issuer when this was added.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_shared: bool,
}

impl TokenKey {
    /// Its name in the fleet: its public key's fingerprint, unless another issuer's entry has that.
    pub fn id(&self) -> Fingerprint {
        if self.is_shared { self.shared_id() } else { self.public.fingerprint() }
    }

    /// A digest of all but its public key. With no entry, it is that of a key in an edge's config.
    pub fn settings(key: Option<&Self>) -> Fingerprint {
        let bare = Self::from(PublicKey::EdDSA(Vec::new()));
        let Self { public: _, kid, platform, audience, issuer, title_prefix, grace, is_shared } =
            key.unwrap_or(&bare);
        let mut bytes = Vec::new();
        tagged::put(&mut bytes, &(kid, platform, audience, issuer, title_prefix, grace, is_shared));
        Fingerprint::of(&bytes)
    }

    /// The name that it has if it is shared, as it may have been before a restore.
    pub fn shared_id(&self) -> Fingerprint {
        let own = self.public.fingerprint();
        match &self.issuer {
            Some(issuer) => Fingerprint::of(&[&own.0, issuer.as_bytes()].concat()),
            None => own,
        }
    }
}

impl From<PublicKey> for TokenKey {
    fn from(public: PublicKey) -> Self {
        let (kid, platform, audience, issuer, title_prefix, grace, is_shared) = Default::default();
        Self { public, kid, platform, audience, issuer, title_prefix, grace, is_shared }
    }
}

/// A public key, named after its JWS algorithm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PublicKey {
    /// An Ed25519 key.
    EdDSA(#[serde(with = "hex")] Vec<u8>),
    /// An uncompressed point on P-256.
    ES256(#[serde(with = "hex")] Vec<u8>),
    /// An RSA key. Both numbers are big-endian, with no leading zero.
    RS256 {
        /// The modulus.
        #[serde(with = "hex")]
        n: Vec<u8>,
        /// The exponent.
        #[serde(with = "hex")]
        e: Vec<u8>,
    },
}

impl PublicKey {
    /// The same for a key however it was spelt.
    pub fn fingerprint(&self) -> Fingerprint {
        let (Self::EdDSA(bytes) | Self::ES256(bytes) | Self::RS256 { n: bytes, .. }) = self;
        Fingerprint::of(bytes)
    }
}

/// The name of a token key: the start of its BLAKE3 hash.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Encode,
    Decode,
)]
#[serde(transparent)]
#[cbor(transparent)]
pub struct Fingerprint(
    #[serde(with = "hex")]
    #[cbor(with = "minicbor::bytes")]
    [u8; 8],
);

impl Fingerprint {
    fn of(bytes: &[u8]) -> Self {
        Self(*blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&hex::encode(self.0))
    }
}

impl FromStr for Fingerprint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self).map_err(|_| "a fingerprint is 16 hex digits")
    }
}

/// What a token says, once its signature has been checked. Times are seconds since 1970.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claims {
    /// The identity that limits and revocations go by.
    pub console: ConsoleId,
    /// The key that signed it.
    pub key: Fingerprint,
    /// The first second in which it is good.
    pub not_before: u64,
    /// The first second in which it no longer is.
    pub expires: u64,
    /// The titles that it is limited to.
    pub titles: Option<Vec<String>>,
    /// Its key's limit.
    pub title_prefix: Option<Name>,
}

impl Claims {
    /// Claims that allow every title at any time.
    pub fn unlimited(console: ConsoleId) -> Self {
        let (key, not_before, titles, title_prefix) = Default::default();
        Self { console, key, not_before, expires: u64::MAX, titles, title_prefix }
    }

    /// Whether they are good at `now`. There is no leeway (RFC 7519 sections 4.1.4 and 4.1.5).
    pub fn check_time(&self, now: u64) -> Result<(), Refusal> {
        if now >= self.expires {
            Err(Refusal::TokenExpired)
        } else if now < self.not_before {
            Err(Refusal::TokenNotYetValid)
        } else {
            Ok(())
        }
    }

    /// Whether they allow a title. To name a build is to name its parts too.
    pub fn check_title(&self, name: &Name) -> Result<(), Refusal> {
        let (name, whole) = (name.as_str(), name.whole());
        let names_it = |title: &String| title == name || title == whole;
        let is_named = self.titles.as_ref().is_none_or(|titles| titles.iter().any(names_it));
        let is_within = self.title_prefix.as_ref().is_none_or(|p| name.starts_with(p.as_str()));
        if is_named && is_within { Ok(()) } else { Err(Refusal::NotEntitled) }
    }
}
