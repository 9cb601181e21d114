//! The fleet's certificate authority.
//!
//! Everything is Ed25519 with short names, to keep a handshake small. Certificates never expire
//! (RFC 5280 section 4.1.2.5), since no console's or edge's wall clock is trusted.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, date_time_ymd,
};

use crate::files::write_private;
use crate::key_file::{create_key, load_key};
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
