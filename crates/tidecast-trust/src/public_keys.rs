//! Reading the public keys that a login service publishes: PEM, a JWK or a JWK set (RFC 7517).

use std::path::Path;

use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED, ED25519, ParsedPublicKey};
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{DecodingKey, DecodingKeyKind};
use serde_json::Value;
use tidecast_wire::token::{PublicKey, TokenKey};
use x509_parser::oid_registry::OID_SIG_ED25519;
use x509_parser::pem::Pem;
use x509_parser::prelude::{FromDer, SubjectPublicKeyInfo};
use x509_parser::public_key::PublicKey as Parsed;

use crate::Error;
use crate::token::algorithm;

const KINDS: &str = "a token key must be Ed25519, P-256, or RSA of 2,048 to 4,096 bits";
const PRIVATE: &str =
    "this is a private key. Give its public half, such as from `openssl pkey -pubout`";

/// What a file of public keys holds.
#[derive(Debug, Default)]
pub struct PublicKeys {
    /// The keys that can sign tokens, each with its `kid` if the file has one.
    pub usable: Vec<TokenKey>,
    /// Why each other key in it can't.
    pub skipped: Vec<String>,
}

/// Reads the text of the file at `path`. It fails unless one key at least can be used.
pub fn parse_public_keys(path: &Path, text: &str) -> Result<PublicKeys, Error> {
    let found = if text.trim_start().starts_with('{') { from_json(text) } else { from_pem(text) };
    let mut keys = PublicKeys::default();
    for key in found.map_err(|cause| Error::invalid(path, cause))? {
        match key {
            Ok(key) => keys.usable.push(key),
            Err(cause) => keys.skipped.push(cause),
        }
    }
    match (keys.usable.is_empty(), keys.skipped.first()) {
        (false, _) => Ok(keys),
        (true, Some(cause)) => Err(Error::invalid(path, cause)),
        (true, None) => Err(Error::invalid(path, "no public key in PEM, JWK or JWK set")),
    }
}

type Found = Vec<Result<TokenKey, String>>;

fn from_pem(text: &str) -> Result<Found, String> {
    let blocks = Pem::iter_from_buffer(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    let blocks = blocks.map_err(|cause| format!("not PEM: {cause}"))?;
    if blocks.iter().any(|block| block.label.contains("PRIVATE")) {
        return Err(PRIVATE.into());
    }
    let read = |block: &Pem| match block.label.as_str() {
        "PUBLIC KEY" => from_key_info(&SubjectPublicKeyInfo::from_der(&block.contents).ok()?.1),
        "CERTIFICATE" => from_key_info(block.parse_x509().ok()?.public_key()),
        _ => None,
    };
    // The later certificates of a chain are its issuers, whose keys must not sign tokens.
    let is_chain = blocks.iter().filter(|block| block.label == "CERTIFICATE").count() > 1;
    if is_chain {
        return Err("this is a chain of certificates. Give only the one that signs tokens".into());
    }
    let key = |block: &Pem| {
        let unusable = || format!("{KINDS}, as a PUBLIC KEY or a CERTIFICATE");
        read(block).filter(is_sound).map(TokenKey::from).ok_or_else(unusable)
    };
    Ok(blocks.iter().map(key).collect())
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
    let keys = file["keys"].as_array().map_or(std::slice::from_ref(&file), Vec::as_slice);
    if keys.iter().any(|key| key.get("d").is_some()) {
        return Err(PRIVATE.into());
    }
    let key = |json: &Value| {
        let name = json["kid"].as_str().map_or("a key".into(), |kid| format!("the key {kid:?}"));
        from_jwk(json).map_err(|cause| format!("{name} can't be used: {cause}"))
    };
    Ok(keys.iter().map(key).collect())
}

fn from_jwk(json: &Value) -> Result<TokenKey, String> {
    let jwk: Jwk = serde_json::from_value(json.clone()).map_err(|_| KINDS)?;
    if jwk.common.public_key_use.as_ref().is_some_and(|of| *of != PublicKeyUse::Signature) {
        return Err("it is not for signatures".into());
    }
    let decoded = DecodingKey::from_jwk(&jwk).map_err(|_| KINDS)?;
    let public = match (&jwk.algorithm, decoded.kind()) {
        (_, DecodingKeyKind::RsaModulusExponent { n, e }) => Some(rsa(n, e)),
        (AlgorithmParameters::EllipticCurve(_), DecodingKeyKind::SecretOrDer(point)) => {
            Some(PublicKey::ES256(point.clone()))
        }
        (AlgorithmParameters::OctetKeyPair(_), DecodingKeyKind::SecretOrDer(bytes)) => {
            Some(PublicKey::EdDSA(bytes.clone()))
        }
        _ => None,
    };
    let public = public.filter(is_sound).ok_or(KINDS)?;
    match json["alg"].as_str() {
        Some(alg) if alg.parse().ok() != Some(algorithm(&public)) => {
            Err(format!("it is for {alg}, and tokens must use EdDSA, ES256 or RS256"))
        }
        _ => Ok(TokenKey { kid: jwk.common.key_id, ..public.into() }),
    }
}

fn rsa(modulus: &[u8], exponent: &[u8]) -> PublicKey {
    let trimmed = |number: &[u8]| number.iter().copied().skip_while(|byte| *byte == 0).collect();
    PublicKey::RS256 { n: trimmed(modulus), e: trimmed(exponent) }
}

/// RFC 7518 section 3.3 sets the least size for RSA. The most bounds what a token can cost an edge.
fn is_sound(key: &PublicKey) -> bool {
    match key {
        PublicKey::EdDSA(bytes) => {
            bytes.len() == 32 && ParsedPublicKey::new(&ED25519, bytes).is_ok()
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
