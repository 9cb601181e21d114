//! The fleet's certificate authority.
//!
//! Everything is Ed25519 with short names, to keep a handshake small. Certificates never expire
//! (RFC 5280 section 4.1.2.5), since no console's or edge's wall clock is trusted.

use std::path::Path;

use aws_lc_rs::signature::Ed25519KeyPair;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ED25519, date_time_ymd,
};
use zeroize::Zeroizing;

use crate::files::{read_text, write_private};
use crate::{Authority, Error, FLEET_SERVER_NAME, Role};

/// The authority's private key.
pub(crate) struct Signer(Issuer<'static, KeyPair>);

impl Signer {
    /// Makes a new authority and writes its key.
    pub(crate) fn create(key_path: &Path) -> Result<Authority, Error> {
        let key = create_key(key_path)?;
        let pem = authority_params().self_signed(&key)?.pem();
        pem.try_into().map_err(|cause| Error::invalid(key_path, cause))
    }

    pub(crate) fn load(key_path: &Path) -> Result<Self, Error> {
        Ok(Self(Issuer::new(authority_params(), load_key(key_path)?)))
    }

    /// Writes a new key, and a certificate that gives it a role.
    pub(crate) fn issue(&self, role: Role, certificate: &Path, key: &Path) -> Result<(), Error> {
        let mut params = params_named(&role.name());
        params.subject_alt_names.push(rcgen::SanType::DnsName(role.name().try_into()?));
        match role {
            // With no extended key usage, it serves as both client and server.
            Role::Edge(_) => params
                .subject_alt_names
                .push(rcgen::SanType::DnsName(FLEET_SERVER_NAME.try_into()?)),
            Role::Admin => params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth),
        }
        write_private(certificate, &params.signed_by(&create_key(key)?, &self.0)?.pem())
    }
}

/// The key is in PKCS #8 version 1, since OpenSSL and the libraries built on it can't read version 2.
pub(crate) fn create_key(path: &Path) -> Result<KeyPair, Error> {
    let der = Ed25519KeyPair::generate().and_then(|key| key.to_pkcs8v1());
    let der = der.map_err(|_| rcgen::Error::RingUnspecified)?;
    let key = KeyPair::from_pkcs8_der_and_sign_algo(&der.as_ref().into(), &PKCS_ED25519)?;
    write_private(path, &Zeroizing::new(key.serialize_pem()))?;
    Ok(key)
}

pub(crate) fn load_key(path: &Path) -> Result<KeyPair, Error> {
    // The parser's own message could quote part of the key.
    KeyPair::from_pkcs8_pem_and_sign_algo(&Zeroizing::new(read_text(path)?), &PKCS_ED25519)
        .map_err(|_| Error::invalid(path, "not an Ed25519 private key in PKCS #8 PEM"))
}

fn authority_params() -> CertificateParams {
    let mut params = params_named("authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn params_named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    // Serial numbers of one length give every handshake the same length.
    let mut serial = [0; 16];
    aws_lc_rs::rand::fill(&mut serial).expect("the system has random numbers");
    serial[0] = 1;
    params.serial_number = Some(serial.to_vec().into());
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = date_time_ymd(9999, 12, 31);
    params
}
