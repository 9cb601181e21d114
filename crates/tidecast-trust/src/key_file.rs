//! Private keys on disk: Ed25519 in PKCS #8 PEM.

use std::path::Path;

use aws_lc_rs::signature::Ed25519KeyPair;
use rcgen::{KeyPair, PKCS_ED25519};
use zeroize::Zeroizing;

use crate::files::{read_text, write_private};
use crate::{Error, key_mark};

pub(crate) fn generate_key() -> Result<KeyPair, Error> {
    in_version_1(Ed25519KeyPair::from_seed_unchecked(&*key_mark::generate()).ok())
}

pub(crate) fn create_key(path: &Path) -> Result<KeyPair, Error> {
    let key = generate_key()?;
    write_key(path, &key).map(|()| key)
}

fn write_key(path: &Path, key: &KeyPair) -> Result<(), Error> {
    write_private(path, &Zeroizing::new(key.serialize_pem()))
}

pub(crate) fn load_key(path: &Path) -> Result<KeyPair, Error> {
    // The parser's own message could quote part of the key.
    KeyPair::from_pkcs8_pem_and_sign_algo(&Zeroizing::new(read_text(path)?), &PKCS_ED25519)
        .map_err(|_| Error::invalid(path, "not an Ed25519 private key in PKCS #8 PEM"))
}

/// Rewrites a key that is in version 2 of PKCS #8 in version 1.
pub(crate) fn convert_key(path: &Path) -> Result<(), Error> {
    let key = load_key(path)?;
    let converted =
        in_version_1(Ed25519KeyPair::from_pkcs8_maybe_unchecked(key.serialized_der()).ok())?;
    if converted.serialized_der() == key.serialized_der() {
        Ok(())
    } else {
        write_key(path, &converted)
    }
}

/// OpenSSL, and the libraries built on it, can't read version 2 of PKCS #8.
fn in_version_1(key: Option<Ed25519KeyPair>) -> Result<KeyPair, Error> {
    let der = key.and_then(|key| key.to_pkcs8v1().ok()).ok_or(rcgen::Error::RingUnspecified)?;
    Ok(KeyPair::from_pkcs8_der_and_sign_algo(&der.as_ref().into(), &PKCS_ED25519)?)
}
