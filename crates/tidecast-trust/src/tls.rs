//! TLS for those who hold a certificate: edges and admin commands. Callers add ALPN.
//!
//! No one machine's wall clock is trusted, so TLS checks here only that the authority signed a
//! certificate. An edge judges expiry by the fleet's clock, along with revocation, once it knows the peer.

use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock};
use std::time::Duration;
use std::{fmt, fs};

use rustls::client::ResolvesClientCert;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    ClientHello, NoServerSessionStorage, ResolvesServerCert, WebPkiClientVerifier,
};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ServerConfig, SignatureScheme};
use serde::{Deserialize, Serialize};
use tidecast_profile::tls::provider;
use zeroize::Zeroizing;

use crate::authority::certified_key;
use crate::files::{read_text, write_private};
use crate::key_file::load_key;
use crate::{Authority, Certificate, Error, Role};

/// A moment at which every certificate of the fleet is good.
const DAWN: UnixTime = UnixTime::since_unix_epoch(Duration::ZERO);

/// A private key and its certificate, both in PEM.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyAndCertificate {
    pub(crate) key: Zeroizing<String>,
    pub(crate) certificate: String,
}

impl KeyAndCertificate {
    /// The certificate, unchecked.
    pub fn certificate(&self) -> Option<Certificate> {
        Certificate::from_der(&CertificateDer::from_pem_slice(self.certificate.as_bytes()).ok()?)
    }

    /// Replaces the two files. Wherever that is cut short, the certificate's key is in its own file
    /// or in the next one, and [`Identity::load`] tries both.
    pub(crate) fn write(&self, certificate: &Path, key: &Path) -> Result<(), Error> {
        let next = next_of(key);
        let adopt = || {
            write_private(key, &Zeroizing::new(read_text(&next)?))?;
            fs::remove_file(&next).map_err(|cause| Error::io(&next, cause))
        };
        let certified =
            CertificateDer::from_pem_file(certificate).ok().and_then(|it| certified_key(&it));
        if load_key(&next).is_ok_and(|it| certified.as_deref() == Some(it.public_key_raw())) {
            adopt()?;
        }
        write_private(&next, &self.key)?;
        write_private(certificate, &self.certificate)?;
        adopt()
    }
}

fn next_of(key: &Path) -> PathBuf {
    key.with_extension("next.key")
}

/// The certificate in a file, if this authority has issued it.
pub(crate) fn issued_by(authority: &Authority, path: &Path) -> Option<Certificate> {
    let der = CertificateDer::from_pem_file(path).ok()?;
    member_verifier(authority).verify_client_cert(&der, &[], DAWN).ok()?;
    Certificate::from_der(&der)
}

impl fmt::Debug for KeyAndCertificate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a key for {:?}", self.certificate())
    }
}

/// A certificate and its key, checked against each other and against the authority.
#[derive(Clone, Debug)]
pub(crate) struct Identity {
    key: Arc<CertifiedKey>,
    pub certificate: Certificate,
}

impl Identity {
    pub(crate) fn load(
        authority: &Authority,
        role: Role,
        certificate_path: &Path,
        key_path: &Path,
    ) -> Result<Self, Error> {
        let with = |key_path: &Path| {
            let certificate = read_text(certificate_path)?;
            let key = Zeroizing::new(load_key(key_path)?.serialize_pem());
            Self::check(
                authority,
                role,
                &KeyAndCertificate { key, certificate },
                &key_path.display(),
            )
            .map_err(|cause| Error::invalid(certificate_path, cause))
        };
        // The first may have met a renewal that has finished since.
        with(key_path).or_else(|_| with(&next_of(key_path))).or_else(|_| with(key_path))
    }

    pub(crate) fn check(
        authority: &Authority,
        role: Role,
        KeyAndCertificate { key, certificate }: &KeyAndCertificate,
        key_name: &dyn fmt::Display,
    ) -> Result<Self, String> {
        let der = CertificateDer::from_pem_slice(certificate.as_bytes())
            .map_err(|cause| format!("not a PEM certificate: {cause}"))?;
        member_verifier(authority)
            .verify_client_cert(&der, &[], DAWN)
            .map_err(|cause| format!("not issued by this fleet's authority: {cause}"))?;
        let certificate = Certificate::from_der(&der).filter(|found| found.role() == Some(role));
        let certificate = certificate.ok_or(format!("not the certificate of {}", role.name()))?;
        // The parser's own message could quote part of the key.
        let key =
            PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(|_| "no private key in PEM")?;
        let key = CertifiedKey::from_der(vec![der], key, &provider())
            .map_err(|cause| format!("doesn't go with {key_name}: {cause}"))?;
        Ok(Self { key: Arc::new(key), certificate })
    }
}

/// The identity that new handshakes show.
#[derive(Debug)]
pub(crate) struct Shown(RwLock<Identity>);

impl Shown {
    pub(crate) fn new(identity: Identity) -> Arc<Self> {
        Arc::new(Self(identity.into()))
    }

    pub(crate) fn certificate(&self) -> Certificate {
        self.0.read().unwrap().certificate.clone()
    }

    pub(crate) fn replace(&self, identity: Identity) {
        *self.0.write().unwrap() = identity;
    }

    fn key(&self) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().unwrap().key.clone())
    }
}

impl ResolvesServerCert for Shown {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        self.key()
    }
}

impl ResolvesClientCert for Shown {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        self.key()
    }

    fn has_certs(&self) -> bool {
        true
    }
}

#[derive(Debug)]
struct StoppedClock;

impl TimeProvider for StoppedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(DAWN)
    }
}

/// Verifies servers against the authority, and shows them an identity.
pub(crate) fn client(authority: &Authority, shown: Arc<Shown>) -> ClientConfig {
    let mut config = tidecast_profile::tls::client(authority);
    config.client_auth_cert_resolver = shown;
    config.time_provider = Arc::new(StoppedClock);
    config
}

/// Shows an identity, and demands a certificate from `clients_from` if there is one.
pub(crate) fn server(
    shown: Arc<dyn ResolvesServerCert>,
    clients_from: Option<&Authority>,
) -> ServerConfig {
    let verifier = clients_from.map_or_else(WebPkiClientVerifier::no_client_auth, member_verifier);
    let mut config = ServerConfig::builder_with_details(provider(), Arc::new(StoppedClock))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has a TLS 1.3 suite")
        .with_client_cert_verifier(verifier)
        .with_cert_resolver(shown);
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

fn member_verifier(authority: &Authority) -> Arc<dyn ClientCertVerifier> {
    WebPkiClientVerifier::builder_with_provider(authority.roots(), provider())
        .build()
        .expect("an authority has one root")
}
