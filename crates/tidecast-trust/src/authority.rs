//! The fleet's certificate authority.
//!
//! Everything is Ed25519 with short names, to keep a handshake small. Certificates are good from 1970,
//! since a console may boot with no clock. The authority's own never expires (RFC 5280 section 4.1.2.5).

use std::collections::BTreeMap;
use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose,
    RevokedCertParams, SanType, date_time_ymd,
};
use tidecast_wire::serials::Age;
use tidecast_wire::studio::StudioId;
use time::OffsetDateTime;
use zeroize::Zeroizing;

use crate::key_file::{create_key, generate_key, load_key};
use crate::{Authority, Error, FLEET_SERVER_NAME, KeyAndCertificate, Role, Serial};

const NAME: &str = "authority";

/// What a new certificate says besides its holder and its role.
#[derive(Default)]
pub(crate) struct Terms {
    pub age: Age,
    /// With none, it never expires.
    pub end: Option<OffsetDateTime>,
    pub studio_id: Option<StudioId>,
}

/// The authority's private key.
pub(crate) struct Signer(Issuer<'static, KeyPair>);

impl Signer {
    /// Makes a new authority and writes its key.
    pub(crate) fn create(key_path: &Path) -> Result<Self, Error> {
        Ok(Self(Issuer::new(authority_params(), create_key(key_path)?)))
    }

    pub(crate) fn load(key_path: &Path, authority: &Authority) -> Result<Self, Error> {
        let key = load_key(key_path)?;
        let is_its_key = |root: &rustls::pki_types::TrustAnchor<'_>| {
            root.subject_public_key_info.ends_with(key.public_key_raw())
        };
        if !authority.roots().roots.iter().any(is_its_key) {
            return Err(Error::invalid(key_path, "not the key of this fleet's authority"));
        }
        Ok(Self(Issuer::new(authority_params(), key)))
    }

    /// A certificate for the authority itself. Each has the same name and key, so any will do.
    pub(crate) fn own_certificate(&self) -> Result<String, Error> {
        Ok(authority_params().self_signed(self.0.key())?.pem())
    }

    /// A new key, and a certificate that gives it a role. With none, it only names a server.
    pub(crate) fn issue(
        &self,
        holder: &str,
        role: Option<Role>,
        Terms { age, end, studio_id }: Terms,
    ) -> Result<KeyAndCertificate, Error> {
        let mut params = params_named(holder, age);
        if let Some(id) = studio_id {
            params.distinguished_name.push(DnType::OrganizationalUnitName, id.to_string());
        }
        params.use_authority_key_identifier_extension = true;
        params.not_after = end.map_or(never(), |end| end.min(never()));
        let name = role.map_or(holder.to_owned(), Role::name);
        params.subject_alt_names.push(SanType::DnsName(name.try_into()?));
        match role {
            // With no extended key usage, it serves as both client and server.
            Some(Role::Edge(_)) => {
                params.subject_alt_names.push(SanType::DnsName(FLEET_SERVER_NAME.try_into()?))
            }
            None => params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth),
            Some(Role::Admin | Role::Studio) => {
                params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth)
            }
        }
        let key = generate_key()?;
        let certificate = params.signed_by(&key, &self.0)?.pem();
        Ok(KeyAndCertificate { key: Zeroizing::new(key.serialize_pem()), certificate })
    }

    /// A revocation list in PEM. Lists only grow, so its length serves as its number.
    /// An entry has a reason only if it is known to be an admin's or a studio's.
    pub(crate) fn revoke(
        &self,
        revoked: BTreeMap<Serial, OffsetDateTime>,
        is_no_edges: impl Fn(&Serial) -> bool,
    ) -> Result<String, Error> {
        let entry = |(serial, revocation_time): (Serial, _)| RevokedCertParams {
            reason_code: is_no_edges(&serial)
                .then_some(rcgen::RevocationReason::PrivilegeWithdrawn),
            serial_number: serial.0.into(),
            revocation_time,
            invalidity_date: None,
        };
        let params = CertificateRevocationListParams {
            this_update: OffsetDateTime::now_utc(),
            next_update: never(),
            crl_number: (revoked.len() as u64).into(),
            issuing_distribution_point: None,
            revoked_certs: revoked.into_iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(params.signed_by(&self.0)?.pem()?)
    }
}

/// Tells one fleet from any other.
pub(crate) fn fingerprint(authority: &Authority) -> String {
    let key = public_key(authority);
    hex::encode(&key[key.len().saturating_sub(8)..])
}

/// The public key in a certificate, if it names a fleet's authority as its issuer.
pub(crate) fn certified_key(der: &[u8]) -> Option<Vec<u8>> {
    let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
    (certificate.issuer().to_string() == format!("CN={NAME}"))
        .then(|| certificate.public_key().subject_public_key.data.to_vec())
}

/// Its Ed25519 key.
pub(crate) fn public_key(authority: &Authority) -> Vec<u8> {
    let info = &authority.roots().roots[0].subject_public_key_info;
    info[info.len().saturating_sub(32)..].to_vec()
}

fn authority_params() -> CertificateParams {
    let mut params = params_named(NAME, Age::default());
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

fn params_named(name: &str, age: Age) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, name);
    // Serial numbers of one length give every handshake the same length.
    let mut random = [0; 5];
    aws_lc_rs::rand::fill(&mut random).expect("the system has random numbers");
    params.serial_number = Some(age.serial(random).into());
    params.not_before = date_time_ymd(1970, 1, 1);
    params.not_after = never();
    params
}

fn never() -> OffsetDateTime {
    date_time_ymd(9999, 12, 31)
}
