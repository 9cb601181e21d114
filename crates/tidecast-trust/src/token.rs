//! Console tokens, which are signed JWTs (RFC 7519). `docs/operators/tokens.md` describes their claims.
//!
//! A trusted key fixes its algorithm. A token's header only narrows down which keys are tried, and
//! a key or an address that it carries is never used (RFC 8725 sections 3.1 and 3.10).

use std::path::Path;
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};
use tidecast_wire::ids::{ConsoleId, Name, NameError};
use tidecast_wire::message::MAX_TOKEN_LEN;
use tidecast_wire::token::{Claims, Fingerprint, PublicKey, TokenKey, TokenKeys};

use crate::Error;
use crate::identity::console_id;
use crate::key_file::load_key;

/// The `aud` that names a fleet, unless a key is trusted with another.
pub const DEFAULT_AUDIENCE: &str = "tidecast";
pub(crate) const ALGORITHMS: &str = "EdDSA, ES256 or RS256";

/// Why a token was not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// It is over the limit.
    #[error("the token has {0} bytes, and the limit is {MAX_TOKEN_LEN}")]
    TooLong(usize),
    /// It is no JWT, or lacks a claim.
    #[error("the token is malformed: {0}")]
    Malformed(String),
    /// No key could be trusted for its `alg`.
    #[error("the token's `alg` is {0:?}, and must be {ALGORITHMS}")]
    Algorithm(String),
    /// It was altered, or is another fleet's.
    #[error("no key that the fleet trusts has signed the token")]
    Signature,
    /// It is meant for another service.
    #[error("the token's `aud` must include {0:?}")]
    Audience(String),
    /// Another user of the same key made it.
    #[error("the token's `iss` must be one of {0:?}")]
    Issuer(Vec<String>),
    /// Its subject is no identity.
    #[error("the token's `sub` can't be an identity: {0}")]
    Subject(String),
}

/// What Tidecast reads of a header. The library's own type lacks the name `Ed25519` (RFC 9864).
#[derive(Deserialize)]
struct ShownHeader {
    alg: String,
    kid: Option<String>,
    crit: Option<IgnoredAny>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`aud` must be a text or a list of texts")]
enum Audience {
    One(String),
    Several(Vec<String>),
}

/// The claims that Tidecast reads. Times may have fractions (RFC 7519 section 2).
#[derive(Deserialize)]
struct Payload {
    sub: String,
    exp: f64,
    nbf: Option<f64>,
    aud: Option<Audience>,
    iss: Option<String>,
    #[serde(default, deserialize_with = "null_as_empty")]
    titles: Option<Vec<String>>,
}

/// Some libraries write an empty list as `null`, which must not grant every title.
fn null_as_empty<'de, D: Deserializer<'de>>(claim: D) -> Result<Option<Vec<String>>, D::Error> {
    Ok(Some(Option::deserialize(claim)?.unwrap_or_default()))
}

/// The claims of a token that one of `keys` signed. The caller judges its times and titles.
pub fn verify_token(token: &str, keys: &TokenKeys) -> Result<Claims, TokenError> {
    if token.len() > MAX_TOKEN_LEN {
        return Err(TokenError::TooLong(token.len()));
    }
    let not_a_jwt = || TokenError::Malformed("it is not a JWT, which has three parts".into());
    let (signed, signature) = token.rsplit_once('.').ok_or_else(not_a_jwt)?;
    let (header, payload) = signed.split_once('.').ok_or_else(not_a_jwt)?;
    let ShownHeader { alg, kid, crit } = decode_part("header", header)?;
    let alg = algorithm_named(&alg).ok_or(TokenError::Algorithm(alg))?;
    if crit.is_some() {
        return Err(TokenError::Malformed(
            "its header has `crit`, and no extension is known".into(),
        ));
    }
    let fingerprint = kid.as_ref().and_then(|kid| kid.parse().ok());
    let is_named = |(id, key): &(&Fingerprint, &TokenKey)| {
        kid.is_some() && (key.kid == kid || fingerprint == Some(**id))
    };
    let of_algorithm = || keys.iter().filter(|(_, key)| algorithm(&key.public) == alg);
    let unnamed =
        of_algorithm().filter(|entry| !is_named(entry) && (kid.is_none() || entry.1.kid.is_none()));
    let mut candidates = of_algorithm().filter(is_named).chain(unnamed).map(|(_, key)| &key.public);
    let has_signed = |public: &&PublicKey| {
        jsonwebtoken::crypto::verify(signature, signed.as_bytes(), &decoding_key(public), alg)
            .unwrap_or(false)
    };
    let signer = candidates.find(has_signed).ok_or(TokenError::Signature)?;
    let payload: Payload = decode_part("claims", payload)?;
    // One login service may sign for several platforms, which its tokens' issuers tell apart.
    let entries = || keys.iter().filter(|(_, key)| key.public == *signer);
    match entries().find(|(_, key)| key.issuer.is_none() || key.issuer == payload.iss) {
        Some(entry) => claims(payload, entry),
        None => {
            Err(TokenError::Issuer(entries().filter_map(|(_, key)| key.issuer.clone()).collect()))
        }
    }
}

fn decode_part<T: DeserializeOwned>(name: &str, part: &str) -> Result<T, TokenError> {
    let malformed =
        |cause: &dyn std::fmt::Display| TokenError::Malformed(format!("in its {name}: {cause}"));
    let json = URL_SAFE_NO_PAD.decode(part).map_err(|cause| malformed(&cause))?;
    // A list would fill the fields in order.
    if !json.trim_ascii_start().starts_with(b"{") {
        return Err(malformed(&"it is not a JSON object"));
    }
    serde_json::from_slice(&json).map_err(|cause| malformed(&cause))
}

fn claims(payload: Payload, (id, key): (&Fingerprint, &TokenKey)) -> Result<Claims, TokenError> {
    let Payload { sub, exp, nbf, aud, titles, .. } = payload;
    let audience = key.audience.as_deref().unwrap_or(DEFAULT_AUDIENCE);
    let is_for_fleet = match aud {
        Some(Audience::One(one)) => one == audience,
        Some(Audience::Several(all)) => all.iter().any(|one| one == audience),
        None => key.audience.is_none(),
    };
    if !is_for_fleet {
        return Err(TokenError::Audience(audience.to_owned()));
    }
    // In milliseconds, as JavaScript and Java give the time, it would never expire.
    if exp > LATEST as f64 {
        return Err(TokenError::Malformed(format!(
            "`exp` must be in seconds, and {exp} is after the year 9999"
        )));
    }
    Ok(Claims {
        console: identity(&sub, key).map_err(|cause| TokenError::Subject(cause.to_string()))?,
        key: *id,
        not_before: nbf.map_or(0, |nbf| nbf.ceil() as u64),
        expires: exp as u64,
        titles,
        title_prefix: key.title_prefix.clone(),
    })
}

/// A platform's name has no slash, so no platform can speak for another's consoles.
fn identity(subject: &str, key: &TokenKey) -> Result<ConsoleId, NameError> {
    let subject = console_id(subject)?;
    match &key.platform {
        Some(platform) => format!("{platform}/{subject}").try_into(),
        None => Ok(subject),
    }
}

/// The only algorithm that a key is used with.
pub fn algorithm(key: &PublicKey) -> Algorithm {
    match key {
        PublicKey::EdDSA(_) => Algorithm::EdDSA,
        PublicKey::ES256(_) => Algorithm::ES256,
        PublicKey::RS256 { .. } => Algorithm::RS256,
    }
}

/// The algorithm that a header or a JWK means by `name`, if a key can have it.
pub(crate) fn algorithm_named(name: &str) -> Option<Algorithm> {
    match name {
        "EdDSA" | "Ed25519" => Some(Algorithm::EdDSA),
        "ES256" => Some(Algorithm::ES256),
        "RS256" => Some(Algorithm::RS256),
        _ => None,
    }
}

fn decoding_key(key: &PublicKey) -> DecodingKey {
    match key {
        PublicKey::EdDSA(bytes) => DecodingKey::from_ed_der(bytes),
        PublicKey::ES256(point) => DecodingKey::from_ec_der(point),
        PublicKey::RS256 { n, e } => DecodingKey::from_rsa_raw_components(n, e),
    }
}

/// Signs tokens with the fleet's own key.
pub struct TokenIssuer {
    key: EncodingKey,
    public: PublicKey,
}

#[derive(Serialize)]
struct Issued<'a> {
    sub: &'a ConsoleId,
    exp: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    titles: Option<&'a [Name]>,
}

impl TokenIssuer {
    pub(crate) fn load(path: &Path) -> Result<Self, Error> {
        let key = load_key(path)?;
        let public = PublicKey::EdDSA(key.public_key_raw().to_vec());
        Ok(Self { key: EncodingKey::from_ed_der(key.serialized_der()), public })
    }

    /// A token for `console` and every title, good from now until `valid_for` has passed.
    pub fn issue(&self, console: &ConsoleId, valid_for: Duration) -> String {
        self.issue_for(console, None, valid_for)
    }

    /// The same, for these titles only if there is a list.
    pub fn issue_for(
        &self,
        console: &ConsoleId,
        titles: Option<&[Name]>,
        valid_for: Duration,
    ) -> String {
        let now = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let exp = now.saturating_add(valid_for).as_secs_f64().ceil() as u64;
        let kid = Some(self.public.fingerprint().to_string());
        let header = Header { typ: None, kid, ..Header::new(Algorithm::EdDSA) };
        jsonwebtoken::encode(
            &header,
            &Issued { sub: console, exp: exp.min(LATEST), titles },
            &self.key,
        )
        .expect("the key was checked when it was loaded")
    }

    /// The public half of its key.
    pub fn public_key(&self) -> &PublicKey {
        &self.public
    }

    /// The keys of a fleet that trusts this issuer alone.
    pub fn sole_key(&self) -> TokenKeys {
        sole_key(self.public.clone())
    }
}

/// The last second of the year 9999.
const LATEST: u64 = 253_402_300_799;

pub(crate) fn sole_key(public: PublicKey) -> TokenKeys {
    TokenKeys::from([(public.fingerprint(), public.into())])
}
