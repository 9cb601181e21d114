//! Console tokens, which are signed JWTs (RFC 7519). `docs/operators/tokens.md` describes their claims.
//!
//! A trusted key fixes its algorithm. A token's header only narrows down which keys are tried, and
//! a key or an address that it carries is never used (RFC 8725 sections 3.1 and 3.10).

use std::path::Path;
use std::time::{Duration, SystemTime};

use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::{Algorithm, DecodingKey, EncodingKey, Header, Validation};
use serde::{Deserialize, Deserializer, Serialize};
use tidecast_wire::ids::{ConsoleId, Name, NameError};
use tidecast_wire::message::MAX_TOKEN_LEN;
use tidecast_wire::token::{Claims, Fingerprint, PublicKey, TokenKey, TokenKeys};

use crate::Error;
use crate::identity::console_id;
use crate::key_file::load_key;

/// The `aud` that names a fleet, unless a key is trusted with another.
pub const DEFAULT_AUDIENCE: &str = "tidecast";

/// Why a token was not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    /// It is over the limit.
    #[error("the token has {0} bytes, and the limit is {MAX_TOKEN_LEN}")]
    TooLong(usize),
    /// It is no JWT, or lacks a claim.
    #[error("the token is malformed: {0}")]
    Malformed(String),
    /// It was altered, or is another fleet's.
    #[error("no key that the fleet trusts has signed the token")]
    Signature,
    /// It is meant for another service.
    #[error("the token's `aud` must include {0:?}")]
    Audience(String),
    /// Another user of the same key made it.
    #[error("the token's `iss` must be {0:?}")]
    Issuer(String),
    /// Its subject is no identity.
    #[error("the token's `sub` can't be an identity: {0}")]
    Subject(String),
}

/// The claims that Tidecast reads. Times may have fractions (RFC 7519 section 2).
#[derive(Deserialize)]
struct Payload {
    sub: String,
    exp: f64,
    nbf: Option<f64>,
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
    let Header { alg, kid, .. } = jsonwebtoken::decode_header(token).map_err(|cause| {
        TokenError::Malformed(format!(
            "it is not a JWT signed with EdDSA, ES256 or RS256 ({cause})"
        ))
    })?;
    let fingerprint = kid.as_ref().and_then(|kid| kid.parse().ok());
    let is_named = |(id, key): &(&Fingerprint, &TokenKey)| {
        kid.is_some() && (key.kid == kid || fingerprint == Some(**id))
    };
    let of_algorithm = || keys.iter().filter(|(_, key)| algorithm(&key.public) == alg);
    let unnamed =
        of_algorithm().filter(|entry| !is_named(entry) && (kid.is_none() || entry.1.kid.is_none()));
    let mut verdicts = of_algorithm().filter(is_named).chain(unnamed).map(|key| check(token, key));
    let signed = verdicts.find(|verdict| *verdict != Err(TokenError::Signature));
    signed.unwrap_or(Err(TokenError::Signature))
}

fn check(token: &str, (id, key): (&Fingerprint, &TokenKey)) -> Result<Claims, TokenError> {
    let audience = key.audience.as_deref().unwrap_or(DEFAULT_AUDIENCE);
    let mut rules = Validation::new(algorithm(&key.public));
    // The library would go by this machine's clock.
    rules.validate_exp = false;
    rules.set_audience(&[audience]);
    rules.required_spec_claims.extend(key.audience.as_ref().map(|_| "aud".to_owned()));
    if let Some(issuer) = &key.issuer {
        rules.set_issuer(&[issuer]);
        rules.required_spec_claims.insert("iss".to_owned());
    }
    let explain = |error: jsonwebtoken::errors::Error| match error.kind() {
        ErrorKind::InvalidSignature => TokenError::Signature,
        ErrorKind::InvalidAudience => TokenError::Audience(audience.to_owned()),
        ErrorKind::MissingRequiredClaim(claim) if claim == "aud" => {
            TokenError::Audience(audience.to_owned())
        }
        ErrorKind::InvalidIssuer => TokenError::Issuer(key.issuer.clone().unwrap_or_default()),
        _ => TokenError::Malformed(error.to_string()),
    };
    let decoded = jsonwebtoken::decode(token, &decoding_key(&key.public), &rules);
    let Payload { sub, exp, nbf, titles } = decoded.map_err(explain)?.claims;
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
