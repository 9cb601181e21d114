//! Reading public keys, in the forms that login services publish them.

use std::path::Path;

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, ED25519, ParsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::{STANDARD_NO_PAD, URL_SAFE_NO_PAD};
use serde_json::{Value, json};
use tidecast_profile::decode_text;
use tidecast_wire::token::{PublicKey, TokenKey};
use x509_parser::oid_registry::OID_SIG_ED25519;
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo, X509Certificate};
use x509_parser::public_key::{PublicKey as Parsed, RSAPublicKey};

use crate::Error;
use crate::token::{ALGORITHMS, algorithm, algorithm_named};

const KINDS: &str = "a token key must be Ed25519, P-256, or RSA of 2,048 to 4,096 bits";
const PRIVATE: &str =
    "this is a private key. Give its public half, such as from `openssl pkey -pubout`";
const NO_KEY: &str =
    "it holds no public key or certificate in PEM, DER, base64, a JWK or a JWK set";

/// What a file of public keys holds.
#[derive(Debug, Default)]
pub struct PublicKeys {
    /// The keys that can sign tokens, each with its `kid` if the file has exactly one for it.
    pub usable: Vec<TokenKey>,
    /// Why each other key in it can't.
    pub skipped: Vec<String>,
}

/// Reads the bytes of the file at `path`. It fails unless one key at least can be used.
pub fn parse_public_keys(path: &Path, bytes: &[u8]) -> Result<PublicKeys, Error> {
    let found = match from_der(bytes) {
        Some(key) => Ok(vec![key]),
        None => {
            decode_text(bytes).map_err(|_| NO_KEY.into()).and_then(|text| from_text(text.trim()))
        }
    };
    let mut keys = PublicKeys::default();
    for key in found.map_err(|cause| Error::invalid(path, cause))? {
        match key {
            Ok(key) => match keys.usable.iter_mut().find(|known| known.public == key.public) {
                // A key with no `kid` is tried whichever a token names.
                Some(known) => _ = known.kid.take_if(|kid| Some(&*kid) != key.kid.as_ref()),
                None => keys.usable.push(key),
            },
            Err(cause) => keys.skipped.push(cause),
        }
    }
    match (keys.usable.is_empty(), keys.skipped.first()) {
        (false, _) => Ok(keys),
        (true, Some(cause)) => Err(Error::invalid(path, cause)),
        (true, None) => Err(Error::invalid(path, NO_KEY)),
    }
}

type Found = Vec<Result<TokenKey, String>>;

fn from_text(text: &str) -> Result<Found, String> {
    match () {
        () if text.starts_with(['{', '[']) => from_json(text),
        () if text.contains("-----BEGIN") => from_pem(text),
        () if text.starts_with("ssh-") || text.starts_with("ecdsa-sha2-") => {
            Err("this is in OpenSSH's form. Give it in PEM, as from `ssh-keygen -e -m PKCS8`"
                .into())
        }
        () => Ok(Vec::from_iter(base64(text).and_then(|der| from_der(&der)))),
    }
}

fn from_pem(text: &str) -> Result<Found, String> {
    let blocks = pem::parse_many(text).map_err(|cause| format!("not PEM: {cause}"))?;
    if blocks.iter().any(|block| block.tag().contains("PRIVATE")) {
        return Err(PRIVATE.into());
    }
    // The later certificates of a chain are its issuers, whose keys must not sign tokens.
    if blocks.iter().filter(|block| block.tag() == "CERTIFICATE").count() > 1 {
        return Err("this is a chain of certificates. Give only the one that signs tokens".into());
    }
    let key = |block: &pem::Pem| {
        let other = || Err(format!("its {} holds no public key that can be read", block.tag()));
        from_der(block.contents()).unwrap_or_else(other)
    };
    Ok(blocks.iter().map(key).collect())
}

/// The key in a SubjectPublicKeyInfo, a certificate, or PKCS #1. It is `None` for other bytes.
fn from_der(der: &[u8]) -> Option<Result<TokenKey, String>> {
    let public = if let Ok((_, info)) = SubjectPublicKeyInfo::from_der(der) {
        from_key_info(&info)
    } else if let Ok((_, certificate)) = X509Certificate::from_der(der) {
        from_key_info(certificate.public_key())
    } else {
        // A private key in PKCS #1 starts with two numbers too, of which the first is its version.
        let (_, key) = RSAPublicKey::from_der(der).ok().filter(|(_, key)| key.modulus.len() > 1)?;
        Some(rsa(key.modulus, key.exponent))
    };
    Some(public.filter(is_sound).map(TokenKey::from).ok_or(KINDS.into()))
}

fn from_key_info(info: &SubjectPublicKeyInfo<'_>) -> Option<PublicKey> {
    match info.parsed().ok()? {
        Parsed::RSA(key) => Some(rsa(key.modulus, key.exponent)),
        Parsed::EC(point) => Some(PublicKey::ES256(point.data().to_vec())),
        _ => (info.algorithm.algorithm == OID_SIG_ED25519)
            .then(|| PublicKey::EdDSA(info.subject_public_key.data.to_vec())),
    }
}

fn from_json(text: &str) -> Result<Found, String> {
    let file: Value = serde_json::from_str(text).map_err(|cause| format!("not JSON: {cause}"))?;
    if let Some(address) = file["jwks_uri"].as_str() {
        return Err(format!("this describes a login service. Its keys are at {address:?}"));
    }
    let set = file["keys"].as_array().or(file.as_array());
    if set.is_none() && file.get("kty").is_none() {
        return from_pem_by_kid(&file);
    }
    let keys = set.map_or(std::slice::from_ref(&file), Vec::as_slice);
    if keys.iter().any(|key| key.get("d").is_some()) {
        return Err(PRIVATE.into());
    }
    let key = |json: &Value| {
        let name = json["kid"].as_str().map_or("a key".into(), |kid| format!("the key {kid:?}"));
        from_jwk(json).map_err(|cause| format!("{name} can't be used: {cause}"))
    };
    Ok(keys.iter().map(key).collect())
}

/// An object whose members are named by `kid`, and each hold a certificate or a key.
fn from_pem_by_kid(file: &Value) -> Result<Found, String> {
    let mut found = Found::new();
    for (kid, text) in file.as_object().into_iter().flatten() {
        let named = |key| TokenKey { kid: Some(kid.clone()), ..key };
        found.extend(
            from_pem(text.as_str().unwrap_or_default())?.into_iter().map(|key| key.map(named)),
        );
    }
    Ok(found)
}

/// RFC 7517. Many services pad their numbers, or use the other alphabet, which the RFC forbids.
/// A key as a JWK, which [`parse_public_keys`] reads back.
pub fn to_jwk(key: &TokenKey) -> String {
    let text = |bytes: &[u8]| URL_SAFE_NO_PAD.encode(bytes);
    let mut jwk = match &key.public {
        PublicKey::EdDSA(x) => json!({ "kty": "OKP", "crv": "Ed25519", "x": text(x) }),
        PublicKey::ES256(point) => {
            let both = point.get(1..).unwrap_or_default();
            let (x, y) = both.split_at(both.len() / 2);
            json!({ "kty": "EC", "crv": "P-256", "x": text(x), "y": text(y) })
        }
        PublicKey::RS256 { n, e } => json!({ "kty": "RSA", "n": text(n), "e": text(e) }),
    };
    if let Some(kid) = &key.kid {
        jwk["kid"] = kid.as_str().into();
    }
    jwk.to_string()
}

fn from_jwk(jwk: &Value) -> Result<TokenKey, String> {
    let verifies = |operations: &Vec<Value>| operations.contains(&"verify".into());
    if jwk.get("use").is_some_and(|purpose| purpose != "sig")
        || !jwk["key_ops"].as_array().is_none_or(verifies)
    {
        return Err("it is not for signatures".into());
    }
    let member = |name| {
        jwk[name].as_str().and_then(base64).ok_or(format!("its `{name}` is missing, or not base64"))
    };
    let public = match (jwk["kty"].as_str(), jwk["crv"].as_str()) {
        (Some("RSA"), _) => rsa(&member("n")?, &member("e")?),
        (Some("EC"), Some("P-256")) => {
            PublicKey::ES256([vec![4], member("x")?, member("y")?].concat())
        }
        (Some("OKP"), Some("Ed25519")) => PublicKey::EdDSA(member("x")?),
        _ => return Err(KINDS.into()),
    };
    match jwk["alg"].as_str() {
        _ if !is_sound(&public) => Err(KINDS.into()),
        Some(alg) if algorithm_named(alg) != Some(algorithm(&public)) => {
            Err(format!("it is for {alg}, and tokens must use {ALGORITHMS}"))
        }
        _ => Ok(TokenKey { kid: jwk["kid"].as_str().map(String::from), ..public.into() }),
    }
}

/// Decodes either alphabet, with or without padding and line breaks.
fn base64(text: &str) -> Option<Vec<u8>> {
    let text = String::from_iter(text.split_whitespace()).replace('-', "+").replace('_', "/");
    STANDARD_NO_PAD.decode(text.trim_end_matches('=')).ok()
}

fn rsa(modulus: &[u8], exponent: &[u8]) -> PublicKey {
    let trimmed = |number: &[u8]| number.iter().copied().skip_while(|byte| *byte == 0).collect();
    PublicKey::RS256 { n: trimmed(modulus), e: trimmed(exponent) }
}

/// RFC 7518 section 3.3 sets the least size for RSA. The most bounds what a token can cost an edge.
fn is_sound(key: &PublicKey) -> bool {
    match key {
        // A blank key, such as a placeholder, is a point of small order, for which anyone can sign.
        PublicKey::EdDSA(bytes) => {
            bytes.len() == 32
                && bytes[1..31] != [0; 30]
                && ParsedPublicKey::new(&ED25519, bytes).is_ok()
        }
        PublicKey::ES256(point) => {
            point.len() == 65 && ParsedPublicKey::new(&ECDSA_P256_SHA256_FIXED, point).is_ok()
        }
        PublicKey::RS256 { n, e } => {
            let bits = 8 * n.len() - n.first().map_or(0, |top| top.leading_zeros() as usize);
            (2048..=4096).contains(&bits) && (1..=4).contains(&e.len()) && e != &[1]
        }
    }
}
